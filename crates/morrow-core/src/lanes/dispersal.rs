//! Erasure-coded broadcast of large batches.
//!
//! The owner sends shard i to validator i, who echoes it to all. Any `threshold` shards restore the
//! batch, so every link carries n / `threshold` times the data, however uneven the lanes are.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{
    Batch, Fragment, MAX_BATCH_BYTES, MerkleTree, Message, Network, Offense, ValidatorIndex,
    ValidatorSet, compute_path_root, encode, hash_leaf,
};

use super::Lanes;
use super::division::is_spare_echo;
use super::erasure::decode_shards;
use super::lane::Usage;
use crate::context::{Context, Load};
use crate::job::Task;
use crate::{JobCache, Work};

/// Room for a batch's fields beside its transfers.
const BATCH_HEADER_BYTES: usize = 128;
/// The limit on the shard bytes of one sender in assemblies that their owner has not confirmed.
const MAX_UNCONFIRMED_BYTES: usize = 4 << 20;
/// What an assembly's bookkeeping adds to the charge for a shard.
const SHARD_OVERHEAD_BYTES: usize = 1024;
/// How long an assembly is kept, in percent of Δ. The owner's resend starts a new one.
const ASSEMBLY_LIFETIME: u32 = 1000;

/// The limit on shards whose echo is held back.
const MAX_SPARE_ECHOES: usize = 2048;

/// What the fragments of one batch have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct AssemblyKey {
    lane: ValidatorIndex,
    root: Digest,
    threshold: usize,
    shard_length: usize,
}

impl AssemblyKey {
    fn new(fragment: &Fragment) -> Self {
        Self {
            lane: fragment.lane,
            root: fragment.root,
            threshold: fragment.threshold.into(),
            shard_length: fragment.data.len(),
        }
    }
}

/// The codec works on 16-bit symbols.
fn get_shard_length(threshold: usize, byte_count: usize) -> usize {
    byte_count.div_ceil(threshold).next_multiple_of(2)
}

fn get_max_shard_length(network: &Network) -> usize {
    get_shard_length(network.quorum, MAX_BATCH_BYTES + BATCH_HEADER_BYTES)
}

/// Returns how many shards should restore `batch`. A quorum costs the fewest bytes, but includes
/// distant validators. Under light load a smaller batch needs only the nearest ones.
pub(super) fn choose_threshold(context: &Context, batch: &Batch) -> usize {
    let network = &context.network;
    if context.load != Load::Light {
        return network.quorum;
    }
    let byte_count = batch.transfers.as_bytes().len() + BATCH_HEADER_BYTES;
    byte_count
        .div_ceil(get_max_shard_length(network))
        .max(network.get_honest_threshold())
}

/// Splits `batch` into one fragment per validator, of which any `threshold` restore it. `None` if
/// the codec refuses those numbers.
pub fn encode_fragments(
    network: &Network,
    batch: &Batch,
    threshold: usize,
) -> Option<Vec<Fragment>> {
    let mut bytes = encode(batch);
    let shard_length = get_shard_length(threshold, bytes.len());
    bytes.resize(shard_length * threshold, 0);
    let recovery_count = network.validator_count - threshold;
    let recovery =
        reed_solomon_simd::encode(threshold, recovery_count, bytes.chunks(shard_length)).ok()?;
    let shards: Vec<Vec<u8>> = bytes
        .chunks(shard_length)
        .map(<[u8]>::to_vec)
        .chain(recovery)
        .collect();
    let tree = MerkleTree::new(shards.iter().map(|shard| hash_leaf(shard)).collect());
    let (lane, root) = (batch.id.lane, tree.get_root());
    let to_fragment = |(index, data): (ValidatorIndex, Vec<u8>)| Fragment {
        lane,
        batch_index: batch.id.index,
        root,
        threshold: threshold as u16,
        index,
        path: tree.get_path(index.as_usize()),
        data,
    };
    Some(
        network
            .iter_validators()
            .zip(shards)
            .map(to_fragment)
            .collect(),
    )
}

#[derive(PartialEq, Eq)]
enum Phase {
    /// Only echoes have arrived, which anyone can invent.
    Unconfirmed,
    /// The owner has sent a shard. The value is charged to its lane's window.
    Collecting(usize),
    Decoding(usize),
    /// Kept so that late shards are ignored.
    Done,
}

struct Assembly {
    phase: Phase,
    indexes: ValidatorSet,
    fragments: Vec<Arc<Fragment>>,
    expires_at: Duration,
}

pub(super) struct Dispersal {
    assemblies: BTreeMap<AssemblyKey, Assembly>,
    /// Confirmed assemblies that are not done, by lane.
    usage: Vec<Usage>,
    /// By sender.
    unconfirmed_bytes: Vec<usize>,
    /// Own shards that are echoed only if their batch is not available at the given time.
    spare_echoes: VecDeque<(Duration, Arc<Fragment>)>,
}

impl Dispersal {
    pub fn new(validator_count: usize) -> Self {
        Self {
            assemblies: BTreeMap::new(),
            usage: vec![Usage::default(); validator_count],
            unconfirmed_bytes: vec![0; validator_count],
            spare_echoes: VecDeque::new(),
        }
    }

    pub fn is_assembling(&self, lane: ValidatorIndex) -> bool {
        self.usage[lane.as_usize()].count > 0
    }

    /// Moves an assembly to `phase`, and refunds what its previous phase was charged.
    fn set_phase(&mut self, key: &AssemblyKey, phase: Phase) {
        let Some(assembly) = self.assemblies.get_mut(key) else {
            return;
        };
        let usage = &mut self.usage[key.lane.as_usize()];
        match assembly.phase {
            Phase::Unconfirmed => {
                for fragment in &assembly.fragments {
                    self.unconfirmed_bytes[fragment.index.as_usize()] -=
                        fragment.data.len() + SHARD_OVERHEAD_BYTES;
                }
            }
            Phase::Collecting(bytes) | Phase::Decoding(bytes) => {
                *usage = Usage {
                    count: usage.count - 1,
                    bytes: usage.bytes - bytes,
                }
            }
            Phase::Done => {}
        }
        if let Phase::Collecting(bytes) | Phase::Decoding(bytes) = phase {
            *usage = Usage {
                count: usage.count + 1,
                bytes: usage.bytes + bytes,
            };
        }
        assembly.phase = phase;
    }

    pub fn expire(&mut self, now: Duration) {
        let is_expired = |assembly: &Assembly| {
            now >= assembly.expires_at && !matches!(assembly.phase, Phase::Decoding(_))
        };
        let keys: Vec<AssemblyKey> = self
            .assemblies
            .iter()
            .filter(|(_, a)| is_expired(a))
            .map(|(key, _)| *key)
            .collect();
        for key in keys {
            self.set_phase(&key, Phase::Done);
            self.assemblies.remove(&key);
        }
    }

    /// Adds a checked fragment, and starts decoding at the threshold.
    fn insert(&mut self, context: &mut Context, fragment: Arc<Fragment>, is_from_owner: bool) {
        let key = AssemblyKey::new(&fragment);
        let assembly = self.assemblies.entry(key).or_insert_with(|| Assembly {
            phase: Phase::Unconfirmed,
            indexes: ValidatorSet::default(),
            fragments: Vec::new(),
            expires_at: context.now + context.get_delay(ASSEMBLY_LIFETIME),
        });
        let (is_unconfirmed, shard_length) =
            (assembly.phase == Phase::Unconfirmed, fragment.data.len());
        assembly.indexes.insert(fragment.index);
        if matches!(assembly.phase, Phase::Decoding(_) | Phase::Done) {
            return;
        }
        if is_unconfirmed {
            self.unconfirmed_bytes[fragment.index.as_usize()] +=
                shard_length + SHARD_OVERHEAD_BYTES;
        }
        assembly.fragments.push(fragment);
        if is_unconfirmed && is_from_owner {
            self.set_phase(&key, Phase::Collecting(shard_length * key.threshold));
        }
        if let Some(assembly) = self.assemblies.get_mut(&key)
            && let Phase::Collecting(bytes) = assembly.phase
            && assembly.fragments.len() >= key.threshold
        {
            assembly.phase = Phase::Decoding(bytes);
            let fragments = std::mem::take(&mut assembly.fragments);
            context.start_job(Task::Decode(DecodeTask { key, fragments }));
        }
    }
}

impl Lanes {
    pub fn receive_fragment(
        &mut self,
        context: &mut Context,
        from: ValidatorIndex,
        fragment: Arc<Fragment>,
    ) {
        let (lane, network) = (fragment.lane, context.network);
        let is_own_shard = from == lane && fragment.index == context.index;
        if !network.contains(lane)
            || (fragment.index != from && !is_own_shard)
            || fragment.data.len() > get_max_shard_length(&network)
            || !(network.get_honest_threshold()..=network.quorum)
                .contains(&fragment.threshold.into())
        {
            return context.blame(from, Offense::MalformedMessage);
        }
        if !self.needs_fragment(context, from, &fragment) {
            return;
        }
        let (index, count) = (u32::from(fragment.index.0), network.validator_count as u32);
        if compute_path_root(hash_leaf(&fragment.data), index, count, &fragment.path)
            != Some(fragment.root)
        {
            return context.blame(from, Offense::InvalidFragment);
        }
        if is_own_shard {
            let byte_count = fragment.data.len() * usize::from(fragment.threshold);
            self.record_arrival(context, lane, fragment.batch_index, byte_count);
            self.echo_shard(context, Arc::clone(&fragment));
        }
        self.dispersal.insert(context, fragment, from == lane);
    }

    fn echo_shard(&mut self, context: &mut Context, fragment: Arc<Fragment>) {
        let spare_echoes = &mut self.dispersal.spare_echoes;
        if is_spare_echo(context, &fragment, self.spare_count)
            && spare_echoes.len() < MAX_SPARE_ECHOES
            && context.timing.spare_echo_delay > 0
        {
            let echo_at = context.now + context.get_delay(context.timing.spare_echo_delay);
            context.is_due(echo_at);
            spare_echoes.push_back((echo_at, fragment));
        } else {
            context.broadcast(Message::Fragment(fragment));
        }
    }

    pub(super) fn send_overdue_echoes(&mut self, context: &mut Context) {
        while let Some((_, fragment)) = self
            .dispersal
            .spare_echoes
            .pop_front_if(|(echo_at, _)| context.is_due(*echo_at))
        {
            if fragment.batch_index > self.lanes[fragment.lane.as_usize()].get_available_index() {
                context.broadcast(Message::Fragment(fragment));
            }
        }
    }

    fn needs_fragment(&self, context: &Context, from: ValidatorIndex, fragment: &Fragment) -> bool {
        let lane = fragment.lane;
        let assembly = self.dispersal.assemblies.get(&AssemblyKey::new(fragment));
        if lane == context.index
            || (fragment.index != context.index && self.is_shedding())
            || assembly.is_some_and(|assembly| assembly.indexes.contains(fragment.index))
            || context
                .peers
                .is_penalized(from, Offense::InvalidFragment, context.now)
            || context
                .peers
                .is_penalized(lane, Offense::InvalidBatch, context.now)
        {
            return false;
        }
        match assembly.map(|assembly| &assembly.phase) {
            Some(Phase::Collecting(_)) => true,
            // Other validators may still need the echo.
            Some(Phase::Decoding(_) | Phase::Done) => fragment.index == context.index,
            _ if from == lane => {
                let (usage, window) = (
                    self.dispersal.usage[lane.as_usize()],
                    self.lanes[lane.as_usize()].get_window(),
                );
                usage.count < 2 * window.count && usage.bytes < 2 * window.bytes
            }
            _ => self.dispersal.unconfirmed_bytes[from.as_usize()] < MAX_UNCONFIRMED_BYTES,
        }
    }

    /// Every shard was under the root that the owner sent, so a failure is the owner's fault.
    pub fn complete_decode(
        &mut self,
        context: &mut Context,
        key: AssemblyKey,
        batch: Option<Batch>,
    ) {
        self.dispersal.set_phase(&key, Phase::Done);
        match batch {
            Some(batch) => self.receive_batch(context, key.lane, Arc::new(batch)),
            None => context.blame(key.lane, Offense::InvalidBatch),
        }
    }
}

pub(crate) struct DecodeTask {
    pub key: AssemblyKey,
    fragments: Vec<Arc<Fragment>>,
}

impl DecodeTask {
    pub fn run(
        self,
        network: &Network,
        cache: &mut dyn JobCache,
        work: &mut Work,
    ) -> Option<Batch> {
        let threshold = self.key.threshold;
        work.hashed_bytes += threshold * self.key.shard_length;
        cache.decode_batch(&self.fragments, &|| {
            let shards = self
                .fragments
                .iter()
                .map(|fragment| (fragment.index.as_usize(), fragment.data.as_slice()));
            let bytes = decode_shards(threshold, network.validator_count, &shards.collect())?;
            borsh::BorshDeserialize::deserialize(&mut bytes.as_slice()).ok()
        })
    }
}
