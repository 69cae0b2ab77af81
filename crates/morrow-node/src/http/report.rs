//! The validator's state, as JSON for the status page and as Prometheus gauges.

use std::sync::Arc;

use morrow_core::{Participation, Status, get_inactivity_timeout};
use morrow_types::{Genesis, Network};
use prometheus::core::Metric;
use prometheus::{Gauge, Histogram, IntCounterVec, IntGaugeVec, Opts, TextEncoder};
use serde_json::{Value, json};

use crate::cpu_time::read_steal_time;
use crate::documents::{ChangeSummary, DocumentStore};
use crate::keyring::FileKeyring;
use crate::metrics::Metrics;
use crate::peer::Registry;
use crate::snapshot::{Snapshot, SnapshotCell};
use crate::storage::Reader;
use crate::upgrade::{ReleaseReports, get_protocol_version};

const VERSION: &str = env!("CARGO_PKG_VERSION");

pub struct Reporter {
    pub genesis: Genesis,
    pub keyring: Arc<FileKeyring>,
    pub network: Network,
    pub snapshot: SnapshotCell,
    pub registry: Arc<Registry>,
    pub metrics: Arc<Metrics>,
    pub reader: Reader,
    pub releases: ReleaseReports,
    pub documents: Arc<DocumentStore>,
}

impl Reporter {
    /// Adds to the reason for not being ready how far behind the validator is, or which votes it lacks.
    pub fn describe_unreadiness(&self, snapshot: &Snapshot) -> Option<String> {
        let (reason, status) = (snapshot.describe_readiness_failure()?, &snapshot.status);
        let network_height = if status.is_network_height_known {
            status.network_height.to_string()
        } else {
            "unknown".to_owned()
        };
        let height = status.durable_height;
        let text =
            format!("{reason}; the height is {height}, and the network's is {network_height}");
        Some(match self.describe_stall(snapshot) {
            Some(votes) => format!("{text}; {votes}"),
            None => text,
        })
    }

    pub fn create_report(&self) -> Value {
        let snapshot = self.snapshot.get();
        let members = snapshot
            .membership
            .configuration
            .change
            .members
            .iter()
            .map(|member| {
                let index = member.id;
                let claim = snapshot.status.peers[index.as_usize()].claim.as_ref();
                json!({
                    "id": member.id,
                    "name": member.name,
                    "is_connected": self.registry.is_connected(index),
                    "relay": self.registry.get_relay(index),
                    "is_in_service": snapshot.is_in_service(index),
                    "is_disk_full": snapshot.is_disk_full(index),
                    "cannot_vote": claim.is_some_and(|it| !it.is_voting && !it.is_disk_full),
                    "has_twin": self.registry.has_duplicate_instance(index),
                })
            });
        let network = Network {
            parameters: snapshot.membership.configuration.change.parameters,
            ..self.network
        };
        let (receipt_count, receipt_buckets) = read_histogram(&self.metrics.receipt_seconds);
        let (timer_count, timer_buckets) = read_histogram(&self.metrics.timer_lateness_seconds);
        json!({
            "version": VERSION,
            "protocol_version": get_protocol_version(),
            "releases": self.releases.list_reports(),
            "network_id": self.network.id,
            "key_origin": self.genesis.key_origin,
            "epoch": snapshot.status.epoch,
            "view_in_epoch": snapshot.status.view.get_offset(),
            "quorum": snapshot.quorum,
            "time_problem": snapshot.describe_unconfirmed_time(),
            "unready_reason": snapshot.describe_unready_reason(),
            "lacks_batch_storage": snapshot.status.lacks_batch_storage,
            "broken_links": snapshot.list_broken_links(),
            "stall": self.describe_stall(&snapshot),
            "abstention": snapshot.get_abstention_reason(),
            "incomplete_reason": snapshot.get_incomplete_reason(),
            "unsafe_reason": snapshot.get_unsafe_reason(),
            "in_service_count": snapshot.count_validators_in_service(),
            "has_local_fault": has_local_fault(&snapshot),
            "silence_timeout_ms": get_inactivity_timeout(&network).as_millis() as u64,
            "first_height": self.metrics.first_height.get(),
            "block_age_ms": snapshot.get_block_age().map(|age| age.as_millis() as u64),
            "transfer_count": self.metrics.transfers.get(),
            "receipt_count": receipt_count,
            "receipt_buckets": receipt_buckets,
            "timer_lateness_count": timer_count,
            "timer_lateness_buckets": timer_buckets,
            "steal_ms": read_steal_time().map(|time| time.as_millis() as u64),
            "disk_free_bytes": self.metrics.disk_free_bytes.get(),
            "members": members.collect::<Vec<_>>(),
            "unsubmitted_changes": self.list_unsubmitted_changes(&snapshot.status),
            "status_age_ms": snapshot.created_at.elapsed().as_millis() as u64,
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
        registry.register(Box::new(create_offender_gauges(&snapshot.status)?))?;
        registry.register(Box::new(create_lane_gauges(&snapshot.status)?))?;
        registry.register(Box::new(create_completion_counters(&snapshot.status)?))?;
        let families = [registry.gather(), self.metrics.registry.gather()].concat();
        TextEncoder::new().encode_to_string(&families)
    }

    /// Returns the approved changes that wait for a key ceremony or for a member's readiness.
    fn list_unsubmitted_changes(&self, status: &Status) -> Vec<ChangeSummary> {
        let mut changes = self.documents.list_approved_changes();
        changes.retain(|change| {
            (status.packages.iter()).all(|it| Some(it.digest) != change.configuration)
        });
        changes
    }

    /// Votes say nothing while blocks are recent, the network is ahead, or the fault is local.
    /// A follower receives none.
    fn describe_stall(&self, snapshot: &Snapshot) -> Option<String> {
        let is_behind = snapshot.status.network_height > snapshot.status.finalized_height;
        let is_local = snapshot.is_disk_stalled() || snapshot.count_connected_peers() == 0;
        let is_stalled = (snapshot.get_block_age()).is_none_or(|age| age > snapshot.max_recent_age);
        let is_member = snapshot.status.participation == Participation::Member;
        (is_member && is_stalled && !is_behind && !is_local)
            .then(|| snapshot.describe_missing_votes())
    }

    /// Returns the name, help text and value of each gauge.
    #[rustfmt::skip]
    fn get_gauges(&self, snapshot: &Snapshot) -> Vec<(&'static str, &'static str, f64)> {
        let status: &Status = &snapshot.status;
        let duplicate_instances = status.members.iter().filter(|id| self.registry.has_duplicate_instance(**id));
        let is_member = status.members.contains(&status.index);
        let changes = self.list_unsubmitted_changes(status);
        let activation_ms = status.packages.iter().map(|package| package.activation_ms).chain(changes.iter().map(|it| it.activation_ms)).min();
        let unprepared_count = status.packages.iter().map(|package| package.unprepared.len()).chain(changes.iter().map(|it| it.unready.len())).min();
        let lane_bytes: usize = status.peers.iter().map(|peer| peer.lane_pending_bytes).sum();
        let block_age = snapshot.get_block_age().map_or(f64::INFINITY, |age| age.as_secs_f64());
        vec![
            ("ready", "1 if /readyz succeeds.", snapshot.describe_readiness_failure().is_none().into()),
            ("healthy", "1 if /healthz succeeds.", snapshot.get_unhealthy_reason().is_none().into()),
            ("voting", "1 if consensus votes have recently left for a quorum.", snapshot.get_abstention_reason().is_none().into()),
            ("whole", "1 if the validator is caught up and no block is missing.", snapshot.get_incomplete_reason().is_none().into()),
            ("safe_to_stop", "1 if /safez?operation=restart succeeds: any one validator may be stopped.", snapshot.get_unsafe_reason().is_none().into()),
            ("validators_in_service", "Validators that are ready, have their blocks and get timely votes from each other, including this one.", snapshot.count_validators_in_service() as f64),
            ("disk_stalled", "1 if the disk does not complete a write or a read.", snapshot.is_disk_stalled().into()),
            ("sync_wait_seconds", "Time that the oldest unsynced write has waited.", snapshot.activity.sync_wait.as_secs_f64()),
            ("twin", "1 if another process uses this validator's key.", status.has_duplicate_instance.into()),
            ("peer_twins", "Peers whose key two processes use.", duplicate_instances.count() as f64),
            ("view", "The current view.", status.view.0 as f64),
            ("backoff_seconds", "What the delay estimate or a series of failed turns adds to the view timeout.", status.backoff_ms as f64 / 1000.0),
            ("delay_estimate_seconds", "The message delay that the quorum round trip suggests, and at least the delay bound.", status.delay_estimate_ms as f64 / 1000.0),
            ("quorum_round_trip_seconds", "The longest round trip to the fastest quorum, with checks and syncs. 0 while no quorum answers.", status.quorum_round_trip_ms.unwrap_or(0) as f64 / 1000.0),
            ("upload_limit_bytes_per_second", "The data budget of all lanes together.", status.flow.upload_bytes_per_second as f64),
            ("data_usage_bytes_per_second", "What recent blocks have used of the data budget.", status.flow.data_usage_bytes_per_second as f64),
            ("work_divided", "1 if a part of the signature checks and shards is left to peers.", status.flow.is_work_divided.into()),
            ("data_credit_bytes_per_second", "The part of the data budget for which the validators grant credit.", status.flow.credit_bytes_per_second as f64),
            ("too_slow", "1 if final blocks take so long to become durable that the load exceeds the capacity.", status.flow.is_too_slow.into()),
            ("skipped_proposers", "Validators whose turns as a proposer are skipped.", status.peers.iter().filter(|peer| peer.is_skipped).count() as f64),
            ("finalized_height", "The highest sequenced block.", status.finalized_height.0 as f64),
            ("durable_height", "The highest durable block.", status.durable_height.0 as f64),
            ("network_height", "The highest block known to be durable anywhere.", status.network_height.0 as f64),
            ("block_age_seconds", "Time since a block became durable.", block_age),
            ("missing_blocks", "Blocks to be fetched or repaired. At least 1 unless the validator is whole.", snapshot.count_missing_blocks() as f64),
            ("unavailable_blocks", "Missing blocks that no reachable peer provides.", status.unavailable_block_count as f64),
            ("peer_pruned_blocks", "Blocks that this validator would retain, but lacks and every peer has pruned.", status.pruned_block_count as f64),
            ("pending_transfers", "Submissions that await a result.", status.pending_transfer_count as f64),
            ("lane_pending_bytes", "Bytes in all lanes that are not yet durable.", lane_bytes as f64),
            ("window_keys", "Keys in the duplicate window.", status.window_key_count as f64),
            ("offenders", "Validators with at least one offense.", status.offenders.len() as f64),
            ("connected_peers", "Peers with both connections open.", snapshot.count_connected_peers() as f64),
            ("relayed_peers", "Peers that are connected through a third validator.", status.members.iter().filter_map(|peer| self.registry.get_relay(*peer)).count() as f64),
            ("validators", "The number of validators.", status.members.len() as f64),
            ("quorum", "The number of votes in a certificate.", snapshot.quorum as f64),
            ("epoch", "The current epoch.", status.epoch as f64),
            ("protocol_version", "The version of the peer protocol that this process speaks.", get_protocol_version().into()),
            ("upgrade_problem", "1 if the binary of a later protocol is required or installed, and cannot take over.", self.releases.find_problem().is_some().into()),
            ("member", "1 if the current epoch lists this validator.", is_member.into()),
            ("missing_share", "1 if the current epoch lists this validator, and no key file holds its share.", (status.participation == Participation::MissingShare).into()),
            ("unconfirmed_members", "Members that have sent no message of the current epoch in this run.", status.unconfirmed_members.len() as f64),
            ("pending_changes", "Approved changes that could end the current epoch.", (status.packages.len() + changes.len()) as f64),
            ("change_activation_timestamp_seconds", "The earliest activation time of a pending change.", activation_ms.map_or(f64::INFINITY, |time| time as f64 / 1000.0)),
            ("unprepared_members", "Next members that a pending change waits for.", unprepared_count.unwrap_or(0) as f64),
            ("retired_keys", "1 if a secret of an earlier sharing is not yet erased.", self.keyring.has_retired_keys().into()),
        ]
    }
}

/// Returns whether the API, the disk or the consensus thread is the reason for not being ready.
fn has_local_fault(snapshot: &Snapshot) -> bool {
    snapshot.api_problem.is_some()
        || snapshot.is_disk_stalled()
        || snapshot.activity.is_disk_full
        || snapshot.is_outdated()
}

/// Returns the number of samples, and each bucket's upper bound and cumulative count.
fn read_histogram(histogram: &Histogram) -> (u64, Vec<(f64, u64)>) {
    let metric = histogram.metric();
    let buckets = metric.get_histogram().get_bucket().iter();
    let buckets = buckets.map(|bucket| (bucket.upper_bound(), bucket.cumulative_count()));
    (metric.get_histogram().get_sample_count(), buckets.collect())
}

fn create_completion_counters(status: &Status) -> prometheus::Result<IntCounterVec> {
    let options = Opts::new(
        "morrow_quorum_completions_total",
        "Rounds in which the vote of this validator was the last of the first quorum.",
    );
    let counters = IntCounterVec::new(options, &["validator"])?;
    for id in &status.members {
        let count = status
            .peers
            .get(id.as_usize())
            .map_or(0, |peer| peer.quorum_completion_count);
        counters.with_label_values(&[id.to_string()]).inc_by(count);
    }
    Ok(counters)
}

/// One series per validator and offense, so that each new one raises an alert of its own.
fn create_offender_gauges(status: &Status) -> prometheus::Result<IntGaugeVec> {
    let options = Opts::new(
        "morrow_offender",
        "An offense of the validator with this index. Always 1.",
    );
    let gauges = IntGaugeVec::new(options, &["validator", "offense"])?;
    for (index, peer) in status.peers.iter().enumerate() {
        for offense in &peer.offenses {
            let labels = [&index.to_string(), offense.get_name()];
            gauges.with_label_values(&labels).set(1);
        }
    }
    Ok(gauges)
}

fn create_lane_gauges(status: &Status) -> prometheus::Result<IntGaugeVec> {
    let options = Opts::new(
        "morrow_lane_bytes_per_second",
        "The guaranteed rate, the current budget and the recent usage of each lane.",
    );
    let gauges = IntGaugeVec::new(options, &["validator", "kind"])?;
    for id in &status.members {
        let Some(peer) = status.peers.get(usize::from(id.0)) else {
            continue;
        };
        for (kind, rate) in [
            ("guaranteed", peer.lane_guaranteed_bytes_per_second),
            ("budget", peer.lane_budget_bytes_per_second),
            ("usage", peer.lane_usage_bytes_per_second),
        ] {
            gauges
                .with_label_values(&[&id.to_string(), kind])
                .set(rate as i64);
        }
    }
    Ok(gauges)
}
