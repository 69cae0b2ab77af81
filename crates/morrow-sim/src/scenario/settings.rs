//! The tables of a scenario file: the protocol, the network, the machines and the load.

use morrow_types::{Parameters, get_quorum_range};
use serde::{Deserialize, Serialize};

/// The protocol's settings, with the meanings that they have in genesis.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs)]
pub struct ProtocolSettings {
    pub block_interval_ms: u64,
    pub delay_bound_ms: u64,
    pub transfer_lifetime_ms: u64,
    pub guard_committee_size: u64,
    /// How long validators keep blocks. Without it, memory grows with the length of the run.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retention_ms: Option<u64>,
    /// The bytes per second that all lanes share, if not the default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_budget: Option<u64>,
    /// Pairs of a validator and its lane's weight. Other lanes have weight 1.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lane_weights: Vec<(u16, u16)>,
    /// Whether each group key has the smallest safe quorum, and not n - f.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub uses_min_quorum: bool,
}

impl ProtocolSettings {
    pub(crate) fn get_quorum(&self, member_count: usize) -> usize {
        let (min_quorum, default_quorum) = get_quorum_range(member_count).into_inner();
        if self.uses_min_quorum {
            min_quorum
        } else {
            default_quorum
        }
    }
}

/// The links between validators. Validator i is at site i modulo the number of sites.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkSettings {
    /// The round trip from each site to each site.
    pub round_trip_ms: Vec<Vec<u64>>,
    /// The limit of a random delay that is added to each message.
    pub jitter_us: u64,
    /// The messages per million that get a further delay, as from a busy host.
    pub delay_spike_ppm: u32,
    /// The limit of that delay.
    pub max_delay_spike_ms: u64,
    /// The packets per million that are lost between sites, in each direction, and retransmitted.
    pub packet_loss_ppm: u32,
    /// The time between two reads of an honest validator's connections. The default is the node's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub poll_interval_us: Option<u64>,
    /// The payload of a full packet.
    pub packet_bytes: u64,
    /// Each validator's egress rate per channel, and its ingress rate for bulk data.
    pub bandwidth_mbit_s: u64,
    /// Replaces the ingress rate of an honest machine of nominal speed. A slower one gets less.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ingress_mbit_s: Option<u64>,
    /// The longest wait of a control message behind the bulk data in a network thread.
    pub max_ingress_control_delay_ms: u64,
    /// Gives the Byzantine validators a presence at every site: their links have no delay.
    pub is_adversary_everywhere: bool,
    /// The message kinds that no honest validator ever sends, to show that each one is needed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub disabled_messages: Vec<String>,
}

/// The hardware of an honest validator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MachineSettings {
    /// The number of bulk jobs that run at once. The machine has one more core than this.
    pub worker_count: usize,
    /// The share of the cores' time that the host and the kernel take.
    pub cpu_steal_percent: u8,
    /// The share of its time that the host takes from each thread of the median machine, in pauses
    /// of milliseconds. The other machines' shares are spread around it, and change over time.
    pub preemption_percent: u8,
    /// The network thread's time to send or to receive one packet, with its acknowledgement.
    pub packet_cost_ns: u64,
    /// The network thread's further time per 1,024 bytes.
    pub kibibyte_cost_ns: u64,
    /// Gives the Byzantine validators this hardware and ordinary links, as in a benchmark.
    /// Otherwise their CPU time is free, and they reach each other with no delay.
    pub is_adversary_limited: bool,
    /// The mean time of a small append and its sync.
    pub sync_us: u64,
    /// How much shorter or longer than `sync_us` a sync can be.
    pub sync_jitter_percent: u8,
    /// The share of machines whose CPU is slower than nominal.
    pub slow_machine_percent: u8,
    /// The limit of a slow machine's CPU times, in percent of the nominal ones.
    pub max_cpu_time_percent: u64,
    /// The mean time between two stalls of one disk, or 0 for no stalls.
    pub disk_stall_interval_ms: u64,
    /// The limit of a stall, during which no new sync completes.
    pub max_disk_stall_ms: u64,
    /// The limit of each wall clock's constant error.
    pub clock_error_ms: u32,
}

/// The clients' traffic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoadSettings {
    /// Transfers per second, over all banks.
    pub rate: u64,
    /// The rate before `step_at_ms`.
    pub initial_rate: u64,
    /// The time at which the rate changes from `initial_rate` to `rate`.
    pub step_at_ms: u64,
    /// Transfers of the largest size per second that hostile clients send to honest validators.
    pub flood_rate: u64,
    /// Whether a bank may use other validators than its own.
    pub failover: bool,
    /// The time after which a client gives a transfer up. Without it, a client never does.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    /// Whether clients give up the excess of a lasting overload, which is then no violation.
    pub sheds_overload: bool,
    /// Shortens the time after the load in which transfers and validators must finish.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub drain_timeout_ms: Option<u64>,
    /// The latencies leave out the submissions before this time.
    pub warmup_ms: u64,
    /// The length of the report's `intervals`. Without it, there are none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub report_interval_ms: Option<u64>,
    /// The validator of the busiest bank. The default is an honest one that the seed selects.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub busiest_bank: Option<u16>,
    /// The number of transfers that a bank submits at once.
    pub burst_size: u64,
    /// The length of each memo.
    pub memo_bytes: usize,
    /// The share of the traffic that the busiest bank sends. The others follow a Zipf law.
    pub busiest_bank_percent: u8,
    /// The share of submissions that repeat an earlier transfer, at any bank.
    pub repeat_percent: u8,
    /// The share that reuses an earlier id with other contents.
    pub conflict_percent: u8,
    /// The share whose id is at or past the end of its lifetime.
    pub stale_percent: u8,
    /// The share with an invalid signature.
    pub invalid_percent: u8,
}

impl Default for ProtocolSettings {
    fn default() -> Self {
        let parameters = Parameters::default();
        Self {
            block_interval_ms: parameters.block_interval_ms,
            delay_bound_ms: parameters.delay_bound_ms,
            transfer_lifetime_ms: parameters.transfer_lifetime_ms,
            guard_committee_size: parameters.guard_committee_size,
            retention_ms: None,
            data_budget: None,
            lane_weights: Vec::new(),
            uses_min_quorum: false,
        }
    }
}

impl Default for NetworkSettings {
    fn default() -> Self {
        Self {
            round_trip_ms: vec![vec![1, 30, 60], vec![30, 1, 80], vec![60, 80, 1]],
            jitter_us: 1_000,
            delay_spike_ppm: 10_000,
            max_delay_spike_ms: 20,
            packet_loss_ppm: 0,
            poll_interval_us: None,
            packet_bytes: 1_448,
            bandwidth_mbit_s: 1_000,
            ingress_mbit_s: None,
            max_ingress_control_delay_ms: 45,
            is_adversary_everywhere: false,
            disabled_messages: Vec::new(),
        }
    }
}

impl Default for MachineSettings {
    fn default() -> Self {
        Self {
            worker_count: 3,
            cpu_steal_percent: 20,
            preemption_percent: 8,
            packet_cost_ns: 25_000,
            kibibyte_cost_ns: 1_800,
            is_adversary_limited: false,
            sync_us: 500,
            sync_jitter_percent: 50,
            slow_machine_percent: 50,
            max_cpu_time_percent: 200,
            disk_stall_interval_ms: 10_000,
            max_disk_stall_ms: 30,
            clock_error_ms: 20,
        }
    }
}

impl Default for LoadSettings {
    fn default() -> Self {
        Self {
            rate: 4,
            initial_rate: 0,
            step_at_ms: 0,
            flood_rate: 0,
            failover: true,
            timeout_ms: None,
            sheds_overload: false,
            drain_timeout_ms: None,
            warmup_ms: 0,
            report_interval_ms: None,
            busiest_bank: None,
            burst_size: 1,
            memo_bytes: 13,
            busiest_bank_percent: 30,
            repeat_percent: 0,
            conflict_percent: 0,
            stale_percent: 0,
            invalid_percent: 0,
        }
    }
}
