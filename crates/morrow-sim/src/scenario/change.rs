//! The changes of members and keys that a scenario schedules, and the `reconfigure` scenario.

use morrow_adversary::Behavior;
use morrow_types::{MAX_ID_LEAD_MS, MIN_VALIDATORS, get_fault_count};
use serde::{Deserialize, Serialize};

use super::schedule::ScheduleBuilder;
use super::validate::check_range;
use super::{Fault, FaultKind, LinkFault, Scenario, ScenarioError};
use crate::random::draw_subset;

/// In a fifth of the draws, joiners arrive after the founders have pruned their first blocks.
const SHORT_LIFETIME_MS: u64 = 20_000;
const SHORT_RETENTION_MS: u64 = SHORT_LIFETIME_MS + MAX_ID_LEAD_MS;
/// Storage prunes whole segments, which takes this much longer than the retention period.
const FIRST_PRUNING_MS: u64 = SHORT_RETENTION_MS + 30_000;

/// One reconfiguration. Operators submit it shortly before `at_ms`, once the previous one is active.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScheduledChange {
    /// The activation time.
    pub at_ms: u64,
    /// Whether it raises the protocol version by one. It requires `keeps_shares`, and ignores the rate cap.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub raises_protocol: bool,
    /// Unless empty, hostile members give the handover's certificate only to these, and then fall silent.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub certificate_recipients: Vec<u16>,
    /// The number of members that join. They take the next unused ids.
    pub join_count: u16,
    /// The members that leave.
    pub removed: Vec<u16>,
    /// The members that get their share only after the handover.
    pub absent: Vec<u16>,
    /// Whether a second package, with other shares, is approved and submitted at the same time.
    pub has_rival: bool,
    /// Whether the shares stay. It requires the same members.
    pub keeps_shares: bool,
    /// Every lane's rate cap.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_lane_bytes_per_second: Option<u32>,
}

impl Scenario {
    /// Returns the number of validators in genesis. The others join later.
    pub(crate) fn count_founders(&self) -> usize {
        let join_counts = self
            .changes
            .iter()
            .map(|change| usize::from(change.join_count));
        self.validators.saturating_sub(join_counts.sum())
    }

    pub(super) fn validate_changes(&self, max_time_ms: u64) -> Result<(), ScenarioError> {
        let sizes = MIN_VALIDATORS as u64..=self.validators as u64;
        let mut next_id = self.count_founders() as u16;
        check_range(
            "validators less all join_count",
            next_id.into(),
            sizes.clone(),
        )?;
        let mut members = Vec::from_iter(0..next_id);
        for change in &self.changes {
            check_range("at_ms", change.at_ms, 0..=max_time_ms)?;
            check_range(
                "raises_protocol without keeps_shares",
                (change.raises_protocol && !change.keeps_shares).into(),
                0..=0,
            )?;
            let removed_count = change.removed.len() as u64;
            check_range(
                "the length of removed",
                removed_count,
                0..=get_fault_count(members.len()) as u64,
            )?;
            if change.keeps_shares {
                check_range(
                    "the members that join or leave, with keeps_shares",
                    removed_count + u64::from(change.join_count),
                    0..=0,
                )?;
            }
            if let Some(rate) = change.max_lane_bytes_per_second {
                check_range(
                    "max_lane_bytes_per_second",
                    rate.into(),
                    morrow_types::LANE_RATE_CAPS,
                )?;
            }
            let holder_count = self.protocol.get_quorum(members.len()) as u64 - removed_count;
            members.retain(|id| !change.removed.contains(id));
            members.extend(next_id..next_id + change.join_count);
            next_id += change.join_count;
            check_range(
                "f after a change",
                get_fault_count(members.len()) as u64,
                0..=holder_count - 1,
            )?;
            check_range(
                "the number of members after a change",
                members.len() as u64,
                sizes.clone(),
            )?;
        }
        Ok(())
    }
}

/// Draws one to four changes, and more if growth needs them.
/// At most f validators of the smallest epoch are ever faulty.
pub(super) fn generate_reconfigure(builder: &mut ScheduleBuilder) {
    builder.enable_retries();
    let mut at_ms = 0;
    if builder.random.u8(..5) == 0 {
        builder.scenario.protocol.transfer_lifetime_ms = SHORT_LIFETIME_MS;
        builder.scenario.protocol.retention_ms = Some(SHORT_RETENTION_MS);
        at_ms = FIRST_PRUNING_MS;
    }
    let min_count = draw_changes(builder, at_ms);
    let faulty = builder.draw_honest(get_fault_count(min_count));
    let (byzantine, victims): (Vec<_>, Vec<_>) =
        faulty.into_iter().partition(|_| builder.random.bool());
    if !byzantine.is_empty() {
        let behaviors = Vec::from_iter(
            Behavior::ALL
                .iter()
                .filter(|behavior| behavior.is_drawable()),
        );
        builder.scenario.behavior = builder.random.choice(behaviors).map(Behavior::to_string);
        builder.scenario.byzantine = byzantine;
    }
    for change in &mut builder.scenario.changes {
        if builder.random.u8(..5) == 0 {
            change.absent.clone_from(&victims);
        }
    }
    for change in builder.scenario.changes.clone() {
        for _ in 0..builder.random.u8(..3) {
            add_boundary_fault(builder, change.at_ms, &victims);
        }
    }
    for add_fault in [
        ScheduleBuilder::add_partition,
        ScheduleBuilder::add_link_fault,
        ScheduleBuilder::add_power_loss,
        ScheduleBuilder::add_slow_disk,
    ] {
        if builder.random.u8(..3) == 0 {
            builder.add_repeatedly(8_000, add_fault);
        }
    }
    if !victims.is_empty() && builder.random.bool() {
        builder.add_repeatedly(8_000, |builder| builder.add_state_loss(&victims));
    }
}

/// Draws changes after `at_ms`, and returns the number of members in the smallest epoch.
pub(super) fn draw_changes(builder: &mut ScheduleBuilder, mut at_ms: u64) -> usize {
    let (scenario, random) = (&mut builder.scenario, &mut builder.random);
    let total_count = scenario.validators as u16;
    let mut next_id = random.u16((total_count / 3).max(MIN_VALIDATORS as u16)..=total_count);
    let (mut members, mut min_count) = (Vec::from_iter(0..next_id), usize::from(next_id));
    let min_change_count = random.usize(1..=4);
    while scenario.changes.len() < min_change_count || next_id < total_count {
        at_ms += random.u64(2_500..5_000);
        // A network can double in one change.
        let max_join_count = (total_count - next_id).min(members.len() as u16);
        let join_count = if scenario.changes.len() + 1 >= min_change_count {
            max_join_count
        } else {
            random.u16(..=max_join_count)
        };
        let max_count = get_fault_count(members.len())
            .min(members.len() + usize::from(join_count) - MIN_VALIDATORS);
        let keeps_holder = |count: &usize| {
            let next_count = members.len() + usize::from(join_count) - count;
            scenario.protocol.get_quorum(members.len()) - count > get_fault_count(next_count)
        };
        let removed_count = random.usize(..=(0..=max_count).rfind(keeps_holder).unwrap_or(0));
        let removed = draw_subset(random, &members, removed_count);
        members.retain(|id| !removed.contains(id));
        members.extend(next_id..next_id + join_count);
        (next_id, min_count) = (next_id + join_count, min_count.min(members.len()));

        // Under a cap below the clients' load, no correct network could answer them all.
        let load_bytes = scenario.load.rate as u32 * scenario.load.memo_bytes as u32;
        let rate_cap = (2 * load_bytes).max(64 << 10);
        scenario.changes.push(ScheduledChange {
            at_ms,
            raises_protocol: false,
            certificate_recipients: Vec::new(),
            join_count,
            absent: Vec::new(),
            has_rival: random.u8(..5) == 0,
            keeps_shares: join_count == 0 && removed.is_empty() && random.bool(),
            removed,
            max_lane_bytes_per_second: random.bool().then_some(rate_cap),
        });
    }
    min_count
}

/// Adds an attack on the handover that is due at `at_ms`.
fn add_boundary_fault(builder: &mut ScheduleBuilder, at_ms: u64, victims: &[u16]) {
    let everyone = Vec::from_iter(0..builder.scenario.validators as u16);
    let group = builder.draw_processes(everyone.len() - 1);
    let mut honest = builder.scenario.list_honest();
    let (faults, random) = (&mut builder.scenario.faults, &mut builder.random);
    let drop_messages = |labels: &[&str], to: Vec<u16>| {
        let messages = labels.iter().map(|label| (*label).to_owned()).collect();
        FaultKind::Link(LinkFault {
            to,
            messages,
            loss_percent: 100,
            ..LinkFault::default()
        })
    };
    let duration_ms = random.u64(500..3_500);
    let (at_ms, validators, kind) = match (random.u8(..6), random.choice(victims)) {
        // Without its certificate, the old epoch finalizes descendants of the handover.
        (0, _) => (at_ms, everyone, drop_messages(&["stored"], Vec::new())),
        // The block before the handover gets no certificate either.
        (1, _) => (
            at_ms - 1_100,
            everyone,
            drop_messages(&["stored"], Vec::new()),
        ),
        // Only the victim forms the certificate, and it is then wiped.
        (2, Some(&victim)) => {
            let wipe_at_ms = at_ms + random.u64(200..duration_ms);
            faults.push(Fault {
                at_ms: wipe_at_ms,
                duration_ms: 50,
                validators: vec![victim],
                kind: FaultKind::Wipe {},
            });
            let others = everyone
                .iter()
                .copied()
                .filter(|id| *id != victim)
                .collect();
            (
                at_ms,
                everyone,
                drop_messages(&["stored", "durability", "handover"], others),
            )
        }
        (3, _) => (
            at_ms + random.u64(..400),
            group,
            FaultKind::Partition {
                one_way: random.bool(),
            },
        ),
        // Part of the validators can only download the handover.
        (4, _) => (
            at_ms,
            everyone,
            drop_messages(&["propose", "proposal", "stored", "handover"], group),
        ),
        _ => {
            random.shuffle(&mut honest);
            honest.truncate([1, honest.len()][random.usize(..2)]);
            (
                at_ms,
                honest,
                FaultKind::PowerLoss {
                    after_steps: Some(random.u32(..90)),
                    after_message: None,
                },
            )
        }
    };
    faults.push(Fault {
        at_ms,
        duration_ms,
        validators,
        kind,
    });
}
