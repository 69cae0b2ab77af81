//! A validator's part for a member that cannot start one without a share: a joiner, or a member
//! that has lost its keys.

use std::collections::btree_map::{BTreeMap, Entry};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use morrow_crypto::Digest;
use morrow_node::PublishedChange;
use morrow_types::EpochMember;

use super::STEP_INTERVAL;
use super::attempt::Attempt;
use crate::reconfigure::{DocumentAccess, KeyStore, RemoteDocuments};

/// Each check downloads a handover from every listed validator.
const EPOCH_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Takes part in the change with `digest`, or else in every approved change that has a card of this
/// member. Passes each new state to `report`, and returns once the member is ready for all that its
/// admin has approved.
pub fn receive_share(
    documents: &RemoteDocuments,
    config_path: &Path,
    digest: Option<Digest>,
    mut report: impl FnMut(&str) -> Result<()>,
) -> Result<()> {
    let store = KeyStore::open(config_path)?;
    let mut attempts = BTreeMap::<Digest, Attempt>::new();
    let (mut members, mut reported) = (BTreeMap::new(), Vec::new());
    let mut epoch_checked_at = Instant::now();
    loop {
        if epoch_checked_at.elapsed() >= EPOCH_CHECK_INTERVAL {
            documents.update_scope()?;
            epoch_checked_at = Instant::now();
        }
        documents.fetch_updates(true)?;
        let changes = list_own_changes(documents, &store, digest, &mut members)?;
        attempts.retain(|digest, _| changes.iter().any(|(it, _)| it.digest == *digest));
        let mut states = Vec::new();
        for (change, member) in changes {
            let digest = change.digest;
            let attempt = (attempts.entry(digest))
                .or_insert_with(|| Attempt::new(config_path, change, member, documents));
            attempt.advance(documents)?;
            states.push(format!("{} (change {digest})", attempt.get_description()));
        }
        if states.is_empty() {
            states.push("waiting for a quorum of approvals".to_owned());
        }
        (states.iter().filter(|it| !reported.contains(*it))).try_for_each(|it| report(it))?;
        reported = states;
        if attempts.values().any(Attempt::is_ready)
            && attempts
                .values()
                .all(|it| it.is_ready() || !it.has_started())
        {
            return Ok(());
        }
        std::thread::sleep(STEP_INTERVAL);
    }
}

/// Returns the approved changes that send this member a share, without those of an earlier epoch
/// than another. `members` remembers each result of the search for a card, which can unseal a file.
fn list_own_changes(
    documents: &RemoteDocuments,
    store: &KeyStore,
    digest: Option<Digest>,
    members: &mut BTreeMap<Digest, Option<EpochMember>>,
) -> Result<Vec<(PublishedChange, EpochMember)>> {
    let (epoch, mut changes) = documents.read_documents(|set| {
        let epoch = set.get_scope().get_current().change.epoch;
        (epoch, Vec::from_iter(set.iter_changes().cloned()))
    });
    changes.retain(|it| {
        it.proposal.change.has_fresh_key() && digest.is_none_or(|digest| digest == it.digest)
    });
    members.retain(|digest, _| changes.iter().any(|it| it.digest == *digest));
    let mut own_changes = Vec::new();
    for change in changes {
        let next = &change.proposal.change;
        if let Entry::Vacant(entry) = members.entry(change.digest) {
            let card = store.find_card(next)?;
            entry.insert(card.and_then(|card| next.find_member(card.member)).cloned());
        }
        own_changes.extend(
            members[&change.digest]
                .clone()
                .map(|member| (change, member)),
        );
    }
    ensure!(
        !own_changes.is_empty(),
        store.describe_missing_card(&format!(
            "no proposed change has a card of these key files in epoch {epoch}. If another change has ended or replaced yours, have it proposed again, and repeat this command"
        ))
    );
    own_changes.retain(|(change, _)| change.is_approved());
    let get_epoch = |change: &PublishedChange| change.proposal.change.epoch;
    let last_epoch = own_changes.iter().map(|(it, _)| get_epoch(it)).max();
    own_changes.retain(|(it, _)| Some(get_epoch(it)) == last_epoch);
    Ok(own_changes)
}
