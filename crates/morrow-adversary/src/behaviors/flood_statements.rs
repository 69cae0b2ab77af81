//! `flood-statements`: the targets get full reports and snapshots of batches that do not exist, and
//! requests for their own snapshots. Every report's number makes a gap.

use std::time::Duration;

use morrow_types::Message;

use super::Attack;
use super::flood::draw_statements;
use crate::Parameter;
use crate::member::Member;
use crate::reports::{MAX_REPORTED_IDS, draw_compact_statements};

/// Selects the targets. It differs from the draw of the muted validators.
const TARGET_DRAW: u64 = 2;

#[derive(Default)]
pub(super) struct FloodStatements {
    send_at: Duration,
}

impl Attack for FloodStatements {
    fn get_deadline(&self) -> Duration {
        self.send_at
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.send_at = member.now.monotonic + member.get_duration(Parameter::StatementPeriod);
        let target_count = member.get_count(Parameter::StatementTargetCount);
        let targets = member.draw_honest(TARGET_DRAW, target_count);
        let statements = draw_statements(member, MAX_REPORTED_IDS);
        let message = if member.network.get_thresholds().uses_tags() && member.random.bool() {
            Message::Report(draw_compact_statements(member))
        } else if member.random.bool() {
            Message::Report(statements)
        } else {
            Message::ReportSnapshot(statements)
        };
        member.count_action("false-statements");
        member.send(targets, message);
        member.send(targets, Message::GetReports);
    }
}
