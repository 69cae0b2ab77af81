//! The Prometheus metrics. No label value comes from a peer or a client.

use morrow_types::{Channel, Message};
use prometheus::{
    CounterVec, Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGauge,
    IntGaugeVec, Opts, Registry,
};

use crate::cpu_time::{TimeCollector, read_cpu_time, read_steal_time};

/// For latencies near the block interval.
const LATENCY_BUCKETS: &[f64] = &[
    0.025, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.8, 1.0, 1.1, 1.2, 1.3, 1.4, 1.5, 1.75, 2.0, 2.5,
    3.0, 5.0, 10.0, 30.0,
];
/// For single operations.
const DURATION_BUCKETS: &[f64] = &[
    0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5,
];

/// Declares [`Metrics`]. Each entry is `field: Type = constructor("name", "help", arguments);`.
macro_rules! define_metrics {
    ($($field:ident: $type:ty = $create:ident($($argument:expr),*);)*) => {
        pub struct Metrics {
            pub registry: Registry,
            $(pub $field: $type,)*
        }

        impl Metrics {
            pub fn new() -> prometheus::Result<Self> {
                let registry = Registry::new();
                #[cfg(target_os = "linux")]
                registry.register(Box::new(prometheus::process_collector::ProcessCollector::for_self()))?;
                registry.register(Box::new(TimeCollector::new("morrow_cpu_seconds_total", "User and system CPU time.", read_cpu_time)?))?;
                registry.register(Box::new(TimeCollector::new("morrow_steal_seconds_total", "Time that the hypervisor has withheld, as the mean of the cores.", read_steal_time)?))?;
                $(let $field: $type = $create($($argument),*)?;
                registry.register(Box::new($field.clone()))?;)*
                Ok(Self { registry, $($field,)* })
            }
        }
    };
}

define_metrics! {
    receipt_seconds: Histogram = create_histogram("morrow_receipt_seconds", "Time from a submission to its receipt.", LATENCY_BUCKETS);
    stage_seconds: HistogramVec = create_stage_histograms("morrow_stage_seconds", "Time from a block's previous stage to this one.");
    turn_seconds: Histogram = create_histogram("morrow_turn_seconds", "Time of one turn of the consensus thread.", DURATION_BUCKETS);
    timer_lateness_seconds: Histogram = create_histogram("morrow_timer_lateness_seconds", "Time from the expiry of a timer until the consensus thread ran.", DURATION_BUCKETS);
    job_seconds: HistogramVec = create_histograms("morrow_job_seconds", "Run time of a job.", "priority");
    job_wait_seconds: HistogramVec = create_histograms("morrow_job_wait_seconds", "Time that a job waited for a thread.", "priority");
    sync_seconds: HistogramVec = create_histograms("morrow_sync_seconds", "Time of one group commit.", "log");
    archive_failing: IntGauge = create_gauge("morrow_archive_failing", "1 if the latest upload, poll or verification of the archive has failed.");
    archive_pending_blocks: IntGauge = create_gauge("morrow_archive_pending_blocks", "Stored blocks that the archive lacks, and that retention therefore keeps.");
    archive_missing_blocks: IntGauge = create_gauge("morrow_archive_missing_blocks", "Blocks that the archive must get from other nodes.");
    archive_damaged_blocks: IntGauge = create_gauge("morrow_archive_damaged_blocks", "Archived blocks whose objects are missing or altered.");
    archive_failed_reads: IntCounter = create_counter("morrow_archive_failed_reads_total", "Reads of the archive that have failed.");
    transfers: IntCounter = create_counter("morrow_transfers_total", "Transfers in durable blocks.");
    certificates: IntCounterVec = create_counters("morrow_certificates_total", "Certificates formed or verified.", &["kind"]);
    guarded_views: IntCounter = create_counter("morrow_guarded_views_total", "Guarded views entered.");
    mode: IntGaugeVec = create_gauges("morrow_mode", "1 for the current mode, which decides how often a block is expected.", &["mode"]);
    mode_seconds: CounterVec = create_float_counters("morrow_mode_seconds_total", "Time spent in each mode.", &["mode"]);
    dropped_timeline_records: IntCounter = create_counter("morrow_dropped_timeline_records_total", "Records that the timeline file did not accept in time.");
    offenses: IntCounterVec = create_counters("morrow_offenses_total", "Offenses, once per validator and kind.", &["offense"]);
    pauses: IntCounter = create_counter("morrow_pauses_total", "Times that the consensus thread did not run for 2 s or more.");
    dropped_log_lines: IntCounter = create_counter("morrow_dropped_log_lines_total", "Log lines that standard error did not accept in time.");
    failed_reads: IntCounter = create_counter("morrow_failed_reads_total", "Reads of stored blocks that the operating system refused.");
    arithmetic_faults: IntCounter = create_counter("morrow_arithmetic_faults_total", "Quorums of valid shares that combined to an invalid certificate.");
    damaged_reads: IntCounter = create_counter("morrow_damaged_reads_total", "Reads that found a damaged block, plus 1 if the start found damage.");
    results: IntCounterVec = create_counters("morrow_results_total", "Results of submissions and lookups.", &["result"]);
    block_read_bytes: IntCounterVec = create_counters("morrow_block_read_bytes_total", "Transfer bytes read from stored blocks.", &["reader"]);
    peer_messages: IntCounterVec = create_counters("morrow_peer_messages_total", "Peer messages.", &["direction", "kind"]);
    peer_bytes: IntCounterVec = create_counters("morrow_peer_bytes_total", "Peer message bytes, without TLS and TCP headers.", &["direction", "kind"]);
    peer_dropped_messages: IntCounterVec = create_counters("morrow_peer_dropped_messages_total", "Messages for a disconnected or slow peer.", &["channel"]);
    peer_disconnects: IntCounterVec = create_counters("morrow_peer_disconnects_total", "Closed peer connections.", &["channel"]);
    peer_polls: IntCounterVec = create_counters("morrow_peer_polls_total", "Polls of the peer connections.", &["channel"]);
    peer_writes: IntCounterVec = create_counters("morrow_peer_writes_total", "Writes to peer connections.", &["channel"]);
    peer_copies: IntCounterVec = create_counters("morrow_peer_copies_total", "Control messages that were sent twice because of packet loss, and received copies that overtook their originals.", &["result"]);
    tunnel_requests: IntCounter = create_counter("morrow_tunnel_requests_total", "Attempts to reach a peer through a relay.");
    relayed_tunnels: IntGauge = create_gauge("morrow_relayed_tunnels", "Connections between other validators that run through this one.");
    relayed_bytes: IntCounter = create_counter("morrow_relayed_bytes_total", "Bytes that this validator has relayed for others.");
    handshake_failures: IntCounterVec = create_counters("morrow_handshake_failures_total", "Inbound connections closed before authentication.", &["listener"]);
    pending_handshakes: IntGaugeVec = create_gauges("morrow_pending_handshakes", "Inbound connections that are not yet authenticated.", &["listener"]);
    client_connections: IntGauge = create_gauge("morrow_client_connections", "Open gRPC connections.");
    client_streams: IntGauge = create_gauge("morrow_client_streams", "Open gRPC calls.");
    client_memory_bytes: IntGauge = create_gauge("morrow_client_memory_bytes", "Memory reserved for gRPC clients.");
    first_height: IntGauge = create_gauge("morrow_first_height", "The lowest stored block. Older ones are pruned or not yet fetched.");
    clock_offset_seconds: IntGauge = create_gauge("morrow_clock_offset_seconds", "This machine's wall clock minus the network clock.");
    clock_skewed: IntGauge = create_gauge("morrow_clock_skewed", "1 if this machine's wall clock is further than clock_skew_ms from the network clock.");
    block_time_lag_seconds: IntGauge = create_gauge("morrow_block_time_lag_seconds", "The network clock minus block time.");
    certificate_expiry: IntGaugeVec = create_gauges("morrow_certificate_expiry_timestamp_seconds", "The Unix time at which a certificate file of the API expires.", &["role", "path"]);
    config_reload_failed: IntGauge = create_gauge("morrow_config_reload_failed", "1 if the latest reload of the configuration failed.");
    disk_free_bytes: IntGauge = create_gauge("morrow_disk_free_bytes", "Free space on the data directory's volume.");
    disk_stop_bytes: IntGauge = create_gauge("morrow_disk_stop_bytes", "Free space below which the process stops.");
    disk_total_bytes: IntGauge = create_gauge("morrow_disk_total_bytes", "Size of the data directory's volume.");
}

impl Metrics {
    pub fn get_listener_metrics(&self, listener: &str) -> ListenerMetrics {
        ListenerMetrics {
            pending: self.pending_handshakes.with_label_values(&[listener]),
            failures: self.handshake_failures.with_label_values(&[listener]),
        }
    }

    pub fn get_relay_metrics(&self) -> RelayMetrics {
        RelayMetrics {
            requests: self.tunnel_requests.clone(),
            tunnels: self.relayed_tunnels.clone(),
            bytes: self.relayed_bytes.clone(),
        }
    }

    pub fn get_traffic_metrics(&self, channel: Channel) -> TrafficMetrics {
        let labels = [["control", "bulk"][channel as usize]];
        let create_kind_counters = |direction| KindCounters {
            direction,
            messages: self.peer_messages.clone(),
            bytes: self.peer_bytes.clone(),
            cache: Vec::new(),
        };
        TrafficMetrics {
            sent: create_kind_counters("sent"),
            received: create_kind_counters("received"),
            dropped_messages: self.peer_dropped_messages.with_label_values(&labels),
            disconnects: self.peer_disconnects.with_label_values(&labels),
            sent_copies: self.peer_copies.with_label_values(&["sent"]),
            delivered_copies: self.peer_copies.with_label_values(&["delivered"]),
            polls: self.peer_polls.with_label_values(&labels),
            writes: self.peer_writes.with_label_values(&labels),
        }
    }
}

pub struct ListenerMetrics {
    pub pending: IntGauge,
    pub failures: IntCounter,
}

/// The metrics of tunnels, as their requester and as their relay.
pub struct RelayMetrics {
    pub requests: IntCounter,
    pub tunnels: IntGauge,
    pub bytes: IntCounter,
}

/// The metrics of one channel.
pub struct TrafficMetrics {
    pub sent: KindCounters,
    pub received: KindCounters,
    pub dropped_messages: IntCounter,
    pub disconnects: IntCounter,
    pub sent_copies: IntCounter,
    pub delivered_copies: IntCounter,
    pub polls: IntCounter,
    pub writes: IntCounter,
}

/// Counts messages and bytes by kind, without a label lookup for each message.
pub struct KindCounters {
    direction: &'static str,
    messages: IntCounterVec,
    bytes: IntCounterVec,
    cache: Vec<(&'static str, [IntCounter; 2])>,
}

impl KindCounters {
    pub fn record(&mut self, message: &Message, frame_bytes: usize, count: usize) {
        let kind = message.get_kind_name();
        let index = self.cache.iter().position(|(name, _)| *name == kind);
        let index = index.unwrap_or_else(|| {
            let families = [&self.messages, &self.bytes];
            let counters = families.map(|family| family.with_label_values(&[self.direction, kind]));
            self.cache.push((kind, counters));
            self.cache.len() - 1
        });
        let [messages, bytes] = &self.cache[index].1;
        messages.inc_by(count as u64);
        bytes.inc_by((count * frame_bytes) as u64);
    }
}

/// Adds 1 to a gauge until it is dropped.
pub struct GaugeGuard(IntGauge);

impl GaugeGuard {
    pub fn new(gauge: &IntGauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for GaugeGuard {
    fn drop(&mut self) {
        self.0.dec();
    }
}

/// Returns the serialized name of an enum variant without fields.
pub fn get_variant_name(variant: impl serde::Serialize) -> String {
    serde_json::json!(variant)
        .as_str()
        .unwrap_or_default()
        .to_owned()
}

fn create_float_counters(
    name: &str,
    help: &str,
    labels: &[&str],
) -> prometheus::Result<CounterVec> {
    CounterVec::new(Opts::new(name, help), labels)
}

fn create_counter(name: &str, help: &str) -> prometheus::Result<IntCounter> {
    IntCounter::new(name, help)
}

fn create_counters(name: &str, help: &str, labels: &[&str]) -> prometheus::Result<IntCounterVec> {
    IntCounterVec::new(Opts::new(name, help), labels)
}

fn create_gauge(name: &str, help: &str) -> prometheus::Result<IntGauge> {
    IntGauge::new(name, help)
}

fn create_gauges(name: &str, help: &str, labels: &[&str]) -> prometheus::Result<IntGaugeVec> {
    IntGaugeVec::new(Opts::new(name, help), labels)
}

fn create_histogram(name: &str, help: &str, buckets: &[f64]) -> prometheus::Result<Histogram> {
    Histogram::with_opts(HistogramOpts::new(name, help).buckets(buckets.to_vec()))
}

fn create_histograms(name: &str, help: &str, label: &str) -> prometheus::Result<HistogramVec> {
    let options = HistogramOpts::new(name, help).buckets(DURATION_BUCKETS.to_vec());
    HistogramVec::new(options, &[label])
}

/// One stage includes the block interval, and the others take milliseconds.
fn create_stage_histograms(name: &str, help: &str) -> prometheus::Result<HistogramVec> {
    let short = DURATION_BUCKETS
        .iter()
        .filter(|bound| **bound < LATENCY_BUCKETS[0]);
    let buckets = short.chain(LATENCY_BUCKETS).copied().collect();
    HistogramVec::new(HistogramOpts::new(name, help).buckets(buckets), &["stage"])
}
