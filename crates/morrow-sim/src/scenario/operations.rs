//! The named scenarios of accidents in operation: clocks, connections, disks and maintenance.

use super::schedule::ScheduleBuilder;
use super::{ChannelKind, Fault, FaultKind, LogKind};

const YEAR_MS: i64 = 365 * 24 * 3_600_000;
const RATE: u64 = 50;
/// Covers the default duplicate window, and the age of any retry.
const RETENTION_MS: u64 = 400_000;
/// Keeps the load running for more than a minute after the clocks are corrected.
const RECOVERY_VIEW_COUNT: u64 = 130;
/// A wiped validator is whole once the leases of its old reports have ended, after 37 views.
const WIPE_TURN_MS: u64 = 45_000;
/// More turns only make a run longer.
const MAX_WIPE_COUNT: usize = 4;

pub(super) fn generate_clock_step(builder: &mut ScheduleBuilder) {
    enable_load(builder);
    builder.scenario.load.stale_percent = 5;
    builder.add_repeatedly(60_000, |builder| add_clock_step(builder, 60_000));
    builder.scenario.views += RECOVERY_VIEW_COUNT;
}

pub(super) fn generate_silent_connection(builder: &mut ScheduleBuilder) {
    enable_load(builder);
    builder.add_repeatedly(6_000, add_silent_connection);
}

pub(super) fn generate_blocked_sync(builder: &mut ScheduleBuilder) {
    enable_load(builder);
    builder.add_repeatedly(5_000, add_blocked_sync);
    let validators = builder.draw_honest(builder.get_fault_count());
    let (at_ms, kind) = (builder.draw_interval().0, draw_blocked_sync(builder));
    builder.scenario.faults.push(Fault {
        at_ms,
        duration_ms: 30_000,
        validators,
        kind,
    });
}

pub(super) fn generate_rolling_wipe(builder: &mut ScheduleBuilder) {
    enable_load(builder);
    let validators = builder.scenario.list_honest();
    add_rolling_wipe(builder, validators);
    // Slow or lost transfers of blocks lengthen the time in which a disk is incomplete.
    builder.add_repeatedly(6_000, ScheduleBuilder::add_link_fault);
}

fn enable_load(builder: &mut ScheduleBuilder) {
    builder.enable_retries();
    builder.scenario.load.rate = RATE;
}

/// Steps the clocks of a quorum or of all, as one bad time source does, with retention on. The step
/// and its correction each happen across a restart in a third of the draws.
pub(super) fn add_clock_step(builder: &mut ScheduleBuilder, max_duration_ms: u64) {
    builder.scenario.protocol.retention_ms = Some(RETENTION_MS);
    let counts = [builder.scenario.get_quorum(), builder.scenario.validators];
    let count = counts[builder.random.usize(..2)];
    let validators = builder.draw_honest(count);
    // The first block has no earlier one that could reveal a step.
    let at_ms = builder.draw_interval().0 + 3_000;
    let random = &mut builder.random;
    let duration_ms = random.u64(1_000..=max_duration_ms);
    let limit_ms = [20_000, 200_000, 8 * 3_600_000, YEAR_MS][random.usize(..4)];
    let offset_ms = random.i64(limit_ms / 2..=limit_ms) * if random.bool() { 1 } else { -1 };
    for step_ms in [at_ms, at_ms + duration_ms] {
        if random.u8(..3) == 0 {
            builder.scenario.faults.push(Fault {
                at_ms: step_ms - 200,
                duration_ms: 400,
                validators: validators.clone(),
                kind: FaultKind::Crash {},
            });
        }
    }
    builder.scenario.faults.push(Fault {
        at_ms,
        duration_ms,
        validators,
        kind: FaultKind::ClockSkew { offset_ms },
    });
}

pub(super) fn add_silent_connection(builder: &mut ScheduleBuilder) {
    let process_count = builder.scenario.count_processes();
    let (validators, to) = if builder.random.bool() {
        ((0..process_count as u16).collect(), Vec::new())
    } else {
        (
            builder.draw_processes(process_count),
            builder.draw_processes(process_count),
        )
    };
    let channel =
        [None, Some(ChannelKind::Control), Some(ChannelKind::Bulk)][builder.random.usize(..3)];
    let at_ms = builder.draw_interval().0;
    let duration_ms = *channel
        .unwrap_or(ChannelKind::Bulk)
        .get_replacement_range_ms()
        .end();
    builder.scenario.faults.push(Fault {
        at_ms,
        duration_ms,
        validators,
        kind: FaultKind::SilentConnection { to, channel },
    });
}

pub(super) fn add_blocked_sync(builder: &mut ScheduleBuilder) {
    let kind = draw_blocked_sync(builder);
    builder.add_fault(kind);
}

fn draw_blocked_sync(builder: &mut ScheduleBuilder) -> FaultKind {
    let log = [None, Some(LogKind::Votes), Some(LogKind::Data)][builder.random.usize(..3)];
    FaultKind::BlockedSync { log }
}

pub(super) fn add_rolling_wipe(builder: &mut ScheduleBuilder, mut validators: Vec<u16>) {
    builder.random.shuffle(&mut validators);
    validators.truncate(MAX_WIPE_COUNT);
    let at_ms = builder.draw_interval().0;
    let kind = FaultKind::RollingWipe {
        downtime_ms: builder.random.u64(20..1_500),
        ignore_signal: false,
    };
    builder.scenario.faults.push(Fault {
        at_ms,
        duration_ms: 5_000 + WIPE_TURN_MS * (validators.len() as u64 - 1),
        validators,
        kind,
    });
}
