//! Replaces a handover that was lost together with every data directory.
//!
//! The backups then end in an epoch whose shares are erased. The group key is the same in every
//! epoch, so the current shares can certify a new handover block on top of the last restored block.
//! The same step starts a new epoch if the current one has no recovery view left.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use morrow_crypto::{Bls, KeySet, ShareCollector, ThresholdSignature, Verifier};
use morrow_node::{StoredShare, get_share_label};
use morrow_storage::{FileDisk, Options, VoteLog};
use morrow_types::{
    CertifiedHeader, Checkpoint, ClockState, Configuration, DataRecord, EpochRecord, Handover,
    Height, LogHeader, LogRecord, MemberId, MerkleTree, Network, Restored, View, Vote, encode,
    get_base_index, hash_lane_indexes,
};

use super::key_store::KeyStore;
use crate::files::{read_untrusted_file, replace_file};

const MAX_VOTE_BYTES: usize = 4096;

/// Signs a handover after the block at `height`, and stores it once `channel` holds the votes of a
/// quorum. Returns a description of the result. The validator must be stopped.
/// `share_label` selects the share if the key directory holds several.
pub fn recover_handover(
    store: &KeyStore,
    channel: &Path,
    height: Height,
    share_label: Option<&str>,
) -> Result<String> {
    if let (None, Some(error)) = (share_label, &store.key_error) {
        bail!(
            "a key file did not load, so --share must name the share of the last resharing that activated: {error:#}"
        );
    }
    let share = choose_share(&store.keys.shares, share_label)?;
    let network = store.genesis.to_network();
    let disk = Arc::new(FileDisk::open(&store.config.data_directory)?);
    let address = share.member.to_address();
    let mut opened = morrow_storage::open(disk.clone(), &network, address, Options::default())?;
    let renewed = renew_exhausted_epoch(&opened.restored, &share.configuration);
    let configuration = renewed.as_ref().unwrap_or(&share.configuration);
    let epoch = configuration.change.epoch;
    let completion = format!("Complete: the data directory holds the handover into epoch {epoch}");
    let handovers = EpochRecord::list_handovers(&opened.restored.epochs);
    if let Some(latest) = handovers.last().filter(|it| it.get_epoch() >= epoch) {
        ensure!(
            latest.configuration.threshold == configuration.threshold,
            "epoch {} of the data directory has other shares than {}. If a recovery has abandoned that epoch, use only blocks below height {}; otherwise restore the current keys",
            latest.get_epoch(),
            get_share_label(&share.configuration),
            latest.certified.header.height
        );
    }
    if handovers.iter().any(|stored| stored.get_epoch() == epoch) {
        return Ok(completion);
    }
    let tip = (opened.restored.checkpoint.as_ref())
        .context("the data directory holds no block; fill it from an archive of another member")?;
    let tip_header = &tip.certified.header;
    ensure!(
        tip_header.view.get_epoch() < epoch,
        "no handover is needed: the share of epoch {epoch} is not later than the last stored block"
    );
    ensure!(
        tip_header.height == height,
        "the last stored block has height {}, not {height}",
        tip_header.height
    );

    // The member has voted in `epoch`, which its restored vote log does not show.
    VoteLog::mark_lost(disk)?;
    let (header, lane_indexes) = create_handover_block(&network, tip, configuration);
    write_vote(&network, share, configuration, &header, channel)?;
    let Some(certificate) = combine_votes(&network, configuration, &header, channel)? else {
        return Ok(format!(
            "Waiting for {} valid votes for the handover into epoch {epoch} with {} after height {height}; run this command again",
            configuration.threshold.get_quorum(),
            get_share_label(&share.configuration)
        ));
    };
    let handover = Handover {
        certified: CertifiedHeader {
            header,
            certificate,
        },
        lane_indexes,
        configuration: configuration.clone(),
        earlier_links: Vec::new(),
    };
    let record = DataRecord::Epoch(EpochRecord::Handover(Arc::new(handover)));
    opened.data_log.append(&record)?;
    opened.data_log.sync()?;
    Ok(completion)
}

/// Returns an unchanged successor of the last block's configuration, if its epoch has no recovery
/// view left and uses the shares of `dealt`.
fn renew_exhausted_epoch(
    restored: &Restored,
    dealt: &Arc<Configuration>,
) -> Option<Arc<Configuration>> {
    let tip = &restored.checkpoint.as_ref()?.certified.header;
    let epoch = tip.view.get_epoch();
    let handovers = restored.epochs.iter().filter_map(EpochRecord::get_handover);
    let current = (handovers
        .map(|handover| &handover.configuration)
        .chain([dealt]))
    .find(|it| it.change.epoch == epoch && it.threshold == dealt.threshold)?;
    let mut views = restored
        .log
        .iter()
        .filter_map(LogRecord::get_view)
        .chain([tip.view]);
    let is_exhausted =
        views.any(|view| view.get_epoch() == epoch && view.get_recovery_view(tip.height).is_none());
    is_exhausted.then(|| {
        Arc::new(Configuration {
            change: current.create_change(),
            threshold: current.threshold.clone(),
        })
    })
}

/// A backup from between `finish` and the handover does not show whether its later share is in use.
fn choose_share<'a>(shares: &'a [StoredShare], label: Option<&str>) -> Result<&'a StoredShare> {
    ensure!(!shares.is_empty(), "the key directory holds no share");
    let labels = Vec::from_iter(shares.iter().map(|it| get_share_label(&it.configuration)));
    let index = match label {
        Some(label) => labels.iter().position(|other| other == label),
        None => (shares.len() == 1).then_some(0),
    };
    index.map(|index| &shares[index]).with_context(|| {
        format!(
            "the key directory holds {}; --share must name the share of the last resharing that activated",
            labels.join(", ")
        )
    })
}

/// Returns the header and the lane indexes, which depend only on the arguments.
fn create_handover_block(
    network: &Network,
    tip: &Checkpoint,
    configuration: &Configuration,
) -> (LogHeader, Vec<u64>) {
    let (previous, change) = (&tip.certified.header, &configuration.change);
    let mut lane_indexes = vec![get_base_index(change.epoch); change.members.len()];
    let mut clock = ClockState::decode(network, &tip.lane_indexes);
    (clock.recoveries).add_recovery(previous.height, &configuration.compute_digest());
    clock.encode(&mut lane_indexes);
    let header = LogHeader {
        height: previous.height.plus(1),
        view: View::from_epoch(change.epoch),
        timestamp_ms: previous.timestamp_ms + 1,
        proposal: configuration.compute_digest(),
        previous: previous.compute_digest(),
        first_sequence: previous.get_next_sequence(),
        transfer_count: 0,
        transfer_bytes: 0,
        transfers_root: MerkleTree::new(Vec::new()).get_root(),
        lanes_digest: hash_lane_indexes(&lane_indexes),
    };
    (header, lane_indexes)
}

fn format_file_name(header: &LogHeader, member: MemberId) -> String {
    format!("handover-{}-{member}", header.compute_digest())
}

fn write_vote(
    network: &Network,
    share: &StoredShare,
    configuration: &Configuration,
    header: &LogHeader,
    channel: &Path,
) -> Result<()> {
    let signer = share.create_signer(configuration)?;
    let vote = Vote::sign(header.to_subject(), network, &signer);
    fs::create_dir_all(channel).with_context(|| format!("cannot create {}", channel.display()))?;
    replace_file(
        channel,
        &format_file_name(header, share.member),
        &encode(&vote.shares),
    )
}

/// Anyone can write to `channel`, so a file that is missing or invalid only withholds one vote.
fn combine_votes(
    network: &Network,
    configuration: &Configuration,
    header: &LogHeader,
    channel: &Path,
) -> Result<Option<ThresholdSignature>> {
    let Configuration { change, threshold } = configuration;
    let verifier =
        KeySet::<Bls>::new(threshold, &change.get_identities())?.with_epoch(change.epoch);
    let statement = header.to_subject().to_vote_statement(network);
    let mut collector = ShareCollector::new(statement, threshold.get_quorum());
    for (index, member) in (0..).zip(change.iter_member_ids()) {
        let path = channel.join(format_file_name(header, member));
        if let Ok(bytes) = read_untrusted_file(&path, MAX_VOTE_BYTES)
            && let Ok(shares) = borsh::from_slice(&bytes)
        {
            collector.add(index, shares, false);
        }
    }
    while let Some(job) = collector.take_job(rand::random()) {
        if let Some(signature) = collector.complete(verifier.check_shares(job)).combined {
            return Ok(Some(signature.vote));
        }
    }
    Ok(None)
}
