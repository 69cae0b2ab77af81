//! The validator's state, as JSON for the status page and as Prometheus gauges.

use std::sync::Arc;
use std::time::Duration;

use morrow_core::{Status, VotingState};
use morrow_types::{Genesis, Network};
use prometheus::core::Metric;
use prometheus::{Gauge, IntGaugeVec, Opts, TextEncoder};
use serde_json::{Value, json};

use crate::metrics::Metrics;
use crate::peer::Registry;
use crate::snapshot::{Snapshot, SnapshotCell};

const VERSION: &str = env!("CARGO_PKG_VERSION");
const PROBLEM_LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct Reporter {
    pub genesis: Genesis,
    pub network: Network,
    pub snapshot: SnapshotCell,
    pub registry: Arc<Registry>,
    pub metrics: Arc<Metrics>,
}

impl Reporter {
    /// Logs what the validator is waiting for, while it is not ready or does not vote.
    pub async fn log_problems(self: Arc<Self>) {
        loop {
            tokio::time::sleep(PROBLEM_LOG_INTERVAL).await;
            let snapshot = self.snapshot.get();
            if let Some(reason) = snapshot.describe_abstention() {
                tracing::warn!(reason, "not voting");
            }
            if let Some(reason) = snapshot.get_unready_reason() {
                let votes = self.describe_stall(&snapshot);
                let status = &snapshot.status;
                let (height, network_height) = (status.durable_height.0, status.network_height.0);
                tracing::warn!(reason, height, network_height, votes, "not ready");
            }
        }
    }

    pub fn create_report(&self) -> Value {
        let snapshot = self.snapshot.get();
        let members = self.network.iter_validators().zip(&self.genesis.validators);
        let members = members.map(|(index, member)| {
            json!({
                "name": member.name,
                "is_connected": self.registry.is_connected(index),
                "has_twin": self.registry.has_twin(index),
            })
        });
        let receipts = self.metrics.receipt_seconds.metric();
        let histogram = receipts.get_histogram();
        let buckets = histogram.get_bucket().iter();
        let buckets = buckets.map(|bucket| (bucket.upper_bound(), bucket.cumulative_count()));
        json!({
            "version": VERSION,
            "network_id": self.network.id,
            "key_origin": self.genesis.key_origin,
            "quorum": self.network.quorum,
            "unready_reason": snapshot.get_unready_reason(),
            "stall": self.describe_stall(&snapshot),
            "abstention": snapshot.describe_abstention(),
            "block_age_ms": snapshot.get_block_age().map(|age| age.as_millis() as u64),
            "transfer_count": self.metrics.transfers.get(),
            "receipt_count": histogram.get_sample_count(),
            "receipt_buckets": buckets.collect::<Vec<_>>(),
            "disk_free_bytes": self.metrics.disk_free_bytes.get(),
            "members": members.collect::<Vec<_>>(),
            "status": snapshot.status,
        })
    }

    pub fn encode_metrics(&self) -> prometheus::Result<String> {
        let snapshot = self.snapshot.get();
        let registry = prometheus::Registry::new();
        for (name, help, value) in self.get_gauges(&snapshot) {
            let gauge = Gauge::new(format!("morrow_{name}"), help)?;
            gauge.set(value);
            registry.register(Box::new(gauge))?;
        }
        let options = Opts::new("morrow_info", "The build and the validator. Always 1.");
        let info = IntGaugeVec::new(options, &["version", "network_id", "index"])?;
        let (network_id, index) = (self.network.id, snapshot.status.index);
        let labels = [
            VERSION.to_owned(),
            network_id.to_string(),
            index.to_string(),
        ];
        info.with_label_values(&labels).set(1);
        registry.register(Box::new(info))?;
        let families = [registry.gather(), self.metrics.registry.gather()].concat();
        TextEncoder::new().encode_to_string(&families)
    }

    /// Votes say nothing about a validator that is ready or that the network is ahead of.
    fn describe_stall(&self, snapshot: &Snapshot) -> Option<String> {
        let is_behind = snapshot.status.network_height > snapshot.status.finalized_height;
        (!snapshot.is_ready() && !is_behind)
            .then(|| snapshot.describe_missing_votes(self.network.quorum))
    }

    /// Returns the name, help text and value of each gauge.
    #[rustfmt::skip]
    fn get_gauges(&self, snapshot: &Snapshot) -> Vec<(&'static str, &'static str, f64)> {
        let status: &Status = &snapshot.status;
        let connected = self.network.iter_validators().filter(|i| self.registry.is_connected(*i));
        let twins = self.network.iter_validators().filter(|i| self.registry.has_twin(*i));
        let lane_bytes: usize = status.peers.iter().map(|peer| peer.lane_pending_bytes).sum();
        let block_age = snapshot.get_block_age().map_or(f64::INFINITY, |age| age.as_secs_f64());
        vec![
            ("ready", "1 if /readyz succeeds.", snapshot.is_ready().into()),
            ("voting", "1 if the validator casts votes.", (status.voting == VotingState::Voting).into()),
            ("twin", "1 if another process uses this validator's key.", status.has_twin.into()),
            ("peer_twins", "Peers whose key two processes use.", twins.count() as f64),
            ("view", "The current view.", status.view.0 as f64),
            ("finalized_height", "The highest sequenced block.", status.finalized_height.0 as f64),
            ("durable_height", "The highest durable block.", status.durable_height.0 as f64),
            ("network_height", "The highest block known to be durable anywhere.", status.network_height.0 as f64),
            ("block_age_seconds", "Time since a block became durable.", block_age),
            ("missing_blocks", "Older blocks to be fetched or repaired.", status.missing_block_count as f64),
            ("pending_transfers", "Submissions that await a result.", status.pending_transfer_count as f64),
            ("lane_pending_bytes", "Bytes in all lanes that are not yet durable.", lane_bytes as f64),
            ("window_keys", "Keys in the duplicate window.", status.window_key_count as f64),
            ("offenders", "Validators with at least one offense.", status.offenders.len() as f64),
            ("connected_peers", "Peers with both connections open.", connected.count() as f64),
            ("validators", "The number of validators.", self.network.validator_count as f64),
            ("quorum", "The number of votes in a certificate.", self.network.quorum as f64),
        ]
    }
}
