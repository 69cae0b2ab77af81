//! Copies each proof of misbehavior to every member, so that no wipe loses it.
//!
//! Members compare digests in their health claims, and send random proofs to those that differ.
//! The machine never sees the copies.

use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use morrow_crypto::{Bls, Digest, KeySet, hash_parts};
use morrow_storage::{BlockReader, EvidenceCopyLog};
use morrow_types::{
    Configuration, Envelope, EvidenceCopy, EvidenceKey, MemberId, Message, Network, TrustTable,
    encode,
};
use rand::seq::IteratorRandom;

use crate::Setup;
use crate::lock::Mutex;
use crate::membership::Membership;
use crate::peer::{Destination, MeshHandle};
use crate::snapshot::SnapshotCell;
use crate::threads::{Supervisor, ThreadClass};

/// Each step sends at most one proof, and verifies at most one of a peer.
const STEP_INTERVAL: Duration = Duration::from_millis(100);
/// The steps between two reads of the proofs that the machine has stored.
const STEPS_PER_IMPORT: usize = 10;
const WRITE_FAILURE: &str = "cannot store the copies of proofs";

/// Takes the latest proof of each peer from the consensus thread.
#[derive(Clone, Default)]
pub struct EvidenceInbox(Arc<Mutex<BTreeMap<MemberId, Arc<EvidenceCopy>>>>);

impl EvidenceInbox {
    pub fn receive_copy(&self, peer: MemberId, copy: Arc<EvidenceCopy>) {
        self.0.lock().insert(peer, copy);
    }

    /// The choice is random, so that hostile peers cannot keep the others waiting.
    fn take_copy(&self, is_new: impl Fn(&EvidenceCopy) -> bool) -> Option<Arc<EvidenceCopy>> {
        let mut copies = self.0.lock();
        copies.retain(|_, copy| is_new(copy));
        let peer = *copies.keys().choose(&mut rand::rng())?;
        copies.remove(&peer)
    }
}

/// The inventory of `blocks` has the digest of the stored proofs when this returns.
pub fn spawn_evidence_replicator(
    supervisor: &Supervisor,
    setup: &Setup,
    blocks: BlockReader,
    snapshot: SnapshotCell,
    control: MeshHandle,
) -> Result<EvidenceInbox> {
    let (log, damaged_name) = EvidenceCopyLog::open(&blocks).context(WRITE_FAILURE)?;
    if let Some(name) = damaged_name {
        super::log_quarantined_file(&name);
    }
    let mut replicator = Replicator {
        network: setup.network,
        trust: setup.log_verifier.get_table(),
        genesis: setup.keyring.get_genesis().clone(),
        membership: snapshot.get().membership.clone(),
        key_sets: BTreeMap::new(),
        proofs: BTreeMap::new(),
        imported_count: 0,
        log,
        blocks,
        snapshot,
        control,
    };
    replicator.load_proofs().context(WRITE_FAILURE)?;
    let inbox = EvidenceInbox::default();
    let received = inbox.clone();
    supervisor.spawn("evidence-copy", ThreadClass::Background, move || {
        loop {
            replicator.run_round(&received).context(WRITE_FAILURE)?;
        }
    })?;
    Ok(inbox)
}

struct Replicator {
    network: Network,
    trust: TrustTable,
    genesis: Arc<Configuration>,
    /// The handovers against which `proofs` were verified.
    membership: Arc<Membership>,
    key_sets: BTreeMap<u64, KeySet<Bls>>,
    /// The valid, durable proofs.
    proofs: BTreeMap<EvidenceKey, Arc<EvidenceCopy>>,
    /// The number of the machine's proofs that were tried under `membership`.
    imported_count: usize,
    log: EvidenceCopyLog,
    blocks: BlockReader,
    snapshot: SnapshotCell,
    control: MeshHandle,
}

impl Replicator {
    fn run_round(&mut self, inbox: &EvidenceInbox) -> Result<()> {
        let membership = self.snapshot.get().membership.clone();
        if !Arc::ptr_eq(&membership, &self.membership) {
            self.membership = membership;
            self.load_proofs()?;
        }
        self.import_own_proofs()?;
        for _ in 0..STEPS_PER_IMPORT {
            if let Some(copy) = inbox.take_copy(|copy| !self.proofs.contains_key(&copy.get_key())) {
                self.add_proof(Arc::unwrap_or_clone(copy))?;
            }
            let digest = self.publish_digest();
            self.send_proof(digest);
            std::thread::sleep(STEP_INTERVAL);
        }
        Ok(())
    }

    /// A stored proof of an abandoned epoch must not count, because no peer would accept it.
    fn load_proofs(&mut self) -> Result<()> {
        (self.key_sets, self.proofs, self.imported_count) = Default::default();
        for copy in [self.log.get_copies(), &self.log.search_quarantine()?].concat() {
            self.add_proof(copy)?;
        }
        self.import_own_proofs()?;
        self.publish_digest();
        Ok(())
    }

    fn import_own_proofs(&mut self) -> Result<()> {
        // The next start repairs and reports a damaged log.
        let stored = self.blocks.read_evidence().unwrap_or_default();
        for evidence in stored.into_iter().skip(self.imported_count) {
            self.imported_count += 1;
            if self.proofs.values().any(|copy| copy.evidence == evidence) {
                continue;
            }
            // Only the identity signature shows the epoch.
            let mut epochs = (0..=self.membership.configuration.change.epoch).rev();
            let verify_in_epoch = |epoch| {
                let evidence = evidence.clone();
                Some(EvidenceCopy { epoch, evidence }).filter(|copy| self.is_valid(copy))
            };
            if let Some(copy) = epochs.find_map(verify_in_epoch) {
                self.add_proof(copy)?;
            }
        }
        Ok(())
    }

    /// Keeps `copy` if it is valid and proves something new.
    fn add_proof(&mut self, copy: EvidenceCopy) -> Result<()> {
        if !self.proofs.contains_key(&copy.get_key()) && self.is_valid(&copy) {
            if !self.log.get_copies().contains(&copy) {
                self.log.append_copy(copy.clone())?;
            }
            self.proofs.insert(copy.get_key(), copy.into());
        }
        Ok(())
    }

    fn is_valid(&mut self, copy: &EvidenceCopy) -> bool {
        let handover = (self.membership.handovers.iter()).find(|it| it.get_epoch() == copy.epoch);
        let network = self
            .trust
            .select_epoch_domain(&self.network, handover.map(Arc::as_ref));
        (self.load_key_set(copy.epoch))
            .is_some_and(|keys| copy.evidence.verify(&network, keys).is_ok())
    }

    fn load_key_set(&mut self, epoch: u64) -> Option<&KeySet<Bls>> {
        Some(match self.key_sets.entry(epoch) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let later = self.membership.handovers.iter().map(|it| &it.configuration);
                let configuration = later
                    .chain([&self.genesis])
                    .find(|it| it.change.epoch == epoch)?;
                entry.insert(super::create_key_set(configuration).ok()?)
            }
        })
    }

    fn publish_digest(&self) -> Option<Digest> {
        let keys = self.proofs.keys();
        let keys = Vec::from_iter(
            keys.map(|(epoch, signer, offense)| (epoch, signer, offense.get_name())),
        );
        let digest = (!keys.is_empty()).then(|| hash_parts(&[&encode(&keys)]));
        self.log.set_digest(digest);
        digest
    }

    fn send_proof(&self, digest: Option<Digest>) {
        let (status, mut random) = (&self.snapshot.get().status, rand::rng());
        let has_other_digest = |member: &&MemberId| {
            let claim = (status.peers.get(member.as_usize())).and_then(|peer| peer.claim.as_ref());
            **member != status.index
                && claim.is_some_and(|it| it.inventory.evidence_digest != digest)
        };
        if let Some(copy) = self.proofs.values().choose(&mut random)
            && let Some(peer) = status
                .members
                .iter()
                .filter(has_other_digest)
                .choose(&mut random)
        {
            let envelope = Envelope::new(0, Message::EvidenceCopy(copy.clone()));
            self.control.send(Destination::Peer(*peer), envelope);
            self.control.flush();
        }
    }
}
