//! Splits a transfer's latency into consecutive stages. Times are Unix microseconds.
//!
//! Steps overlap and clocks differ, so each stage gets only the time from the end of the previous
//! one to its own end. A stage without a recorded end is part of the next one.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::Serialize;

use super::index::{BatchTimes, TimelineIndex, ViewTimes};
use crate::load::{AttemptReport, SlowTransfer};

#[derive(Debug, Serialize)]
pub struct Stage {
    pub name: &'static str,
    /// From the transfer's scheduled send.
    pub start_ms: f64,
    pub duration_ms: f64,
    pub detail: String,
}

struct StageList<'a> {
    transfer: &'a SlowTransfer,
    /// The end of the last stage.
    time: u64,
    stages: Vec<Stage>,
}

pub fn split_latency(
    transfer: &SlowTransfer,
    timelines: &BTreeMap<u16, TimelineIndex>,
) -> Vec<Stage> {
    let mut list = StageList {
        transfer,
        time: transfer.scheduled_unix_us,
        stages: Vec::new(),
    };
    let attempts = transfer.attempts.as_slice();
    let height = transfer.height.map(|height| height.0);
    let find_view = |timeline: &TimelineIndex| timeline.views_by_height.get(&height?).copied();
    let owner = timelines.iter().find_map(|(validator, timeline)| {
        let batch = timeline.find_batch(height?, transfer.position?)?;
        Some((*validator, timeline, find_view(timeline)?, batch))
    });
    if let Some((validator, timeline, view, (index, batch))) = owner {
        let is_to_owner = |attempt: &AttemptReport| attempt.validator == validator;
        let is_accepted = |attempt: &AttemptReport| {
            is_to_owner(attempt)
                && !attempt
                    .answer
                    .as_ref()
                    .is_some_and(|it| it.starts_with("busy"))
        };
        // A hostile lane can hold a transfer that was never sent to it.
        let accepted_index = attempts.iter().position(is_accepted).unwrap_or(0);
        list.add_attempts(attempts.get(..=accepted_index).unwrap_or_default());
        list.add_batch(
            timeline,
            view,
            batch,
            format!("validator {validator}, batch {index}"),
        );
        list.add_earlier_views(timeline, view, batch.proposable_at);
        list.add_block(timeline, view);
    } else {
        list.add_attempts(attempts);
        let contacted = attempts
            .iter()
            .rev()
            .filter_map(|attempt| timelines.get(&attempt.validator));
        let mut candidates = contacted.chain(timelines.values());
        if let Some((timeline, view)) = candidates.find_map(|it| Some((it, find_view(it)?))) {
            let proposed_at = find_proposal(&timeline.views[&view]).map(|(time, _)| time);
            list.add_stage(
                "unrecorded",
                proposed_at,
                "no timeline has the transfer's batch",
            );
            list.add_block(timeline, view);
        }
        list.add_stage(
            "unrecorded",
            Some(u64::MAX),
            "no timeline has a block with the transfer",
        );
    }
    list.stages
}

/// Returns the time and the proposer of the last proposal before the view's notarization.
fn find_proposal(view: &ViewTimes) -> Option<(u64, u16)> {
    let notarized_at = view.notarized_at.unwrap_or(u64::MAX);
    view.proposals
        .iter()
        .copied()
        .rfind(|(time, _)| *time <= notarized_at)
}

fn describe_view(number: u64, view: &ViewTimes) -> String {
    match view.leader {
        Some(leader) => format!("view {number}, leader {leader}"),
        None => format!("view {number}"),
    }
}

impl StageList<'_> {
    fn add_stage(&mut self, name: &'static str, end: Option<u64>, detail: impl Into<String>) {
        let end = end.unwrap_or(0).min(self.transfer.finished_unix_us);
        if end > self.time {
            self.stages.push(Stage {
                name,
                start_ms: (self.time - self.transfer.scheduled_unix_us) as f64 / 1000.0,
                duration_ms: (end - self.time) as f64 / 1000.0,
                detail: detail.into(),
            });
            self.time = end;
        }
    }

    /// Adds the time until the last of `attempts` was sent.
    fn add_attempts(&mut self, attempts: &[AttemptReport]) {
        self.add_stage(
            "client",
            attempts.first().map(|attempt| attempt.sent_unix_us),
            "",
        );
        for (attempt, next) in attempts.iter().zip(attempts.iter().skip(1)) {
            let is_answered = attempt
                .answered_unix_us
                .is_some_and(|time| time <= next.sent_unix_us);
            let answer = attempt
                .answer
                .as_deref()
                .filter(|_| is_answered)
                .unwrap_or("no answer");
            let detail = format!("validator {}: {answer}", attempt.validator);
            self.add_stage("failed-attempt", Some(next.sent_unix_us), detail);
        }
    }

    fn add_batch(
        &mut self,
        timeline: &TimelineIndex,
        view: u64,
        batch: &BatchTimes,
        mut detail: String,
    ) {
        let interval = Some(self.time)..=batch.created_at;
        let requeued_count = timeline
            .batches
            .values()
            .filter(|it| interval.contains(&it.requeued_at))
            .count();
        if requeued_count > 0 {
            detail += &format!(", requeued batches: {requeued_count}");
        }
        self.add_stage("queue", batch.created_at, detail);
        // A leader can learn that a batch is confirmed before its owner does.
        let proposed_at = find_proposal(&timeline.views[&view]).map_or(u64::MAX, |(time, _)| time);
        let detail = format!("retransmissions: {}", batch.retransmission_count);
        self.add_stage(
            "dispersal",
            batch.available_at.min(Some(proposed_at)),
            detail,
        );
        self.add_stage(
            "confirmation",
            batch.proposable_at.min(Some(proposed_at)),
            "",
        );
    }

    fn add_earlier_views(
        &mut self,
        timeline: &TimelineIndex,
        block_view: u64,
        proposable_at: Option<u64>,
    ) {
        let mut views = timeline.views.range(..=block_view);
        let current =
            views.rfind(|(_, view)| view.entered_at.is_some_and(|time| time <= self.time));
        let first_view = current.map_or(0, |(number, _)| *number);
        for (&number, view) in timeline.views.range(first_view..block_view) {
            let mut later_views = timeline
                .views
                .range((Bound::Excluded(number), Bound::Included(block_view)));
            let left_at = later_views.find_map(|(_, view)| view.entered_at);
            let mut detail = describe_view(number, view);
            if view.is_nullified && view.sequenced_at.is_none() {
                self.add_stage("waiting-for-block", view.due_at.min(left_at), &detail);
                for (_, proposer, cause) in &view.abandoned_turns {
                    detail += &format!("; proposer {proposer}: {cause}");
                }
                self.add_stage("failed-view", left_at, detail);
                continue;
            }
            if let Some(((proposed_at, _), proposable_at)) = find_proposal(view).zip(proposable_at)
            {
                let order = if proposed_at < proposable_at {
                    "before"
                } else {
                    "after"
                };
                let difference_ms = proposed_at.abs_diff(proposable_at) / 1000;
                detail += &format!("; proposed {difference_ms} ms {order} the confirmation");
            }
            self.add_stage("missed-block", left_at, detail);
        }
    }

    fn add_block(&mut self, timeline: &TimelineIndex, number: u64) {
        let view = &timeline.views[&number];
        let (label, proposal) = (describe_view(number, view), find_proposal(view));
        let proposed_at = proposal.map(|(time, _)| time);
        self.add_stage("waiting-for-block", view.due_at, &label);
        for (time, proposer, cause) in &view.abandoned_turns {
            if proposal.is_some_and(|(_, last_proposer)| last_proposer != *proposer) {
                let detail = format!("{label}; proposer {proposer}: {cause}");
                self.add_stage("failed-turn", proposed_at.min(Some(*time)), detail);
            }
        }
        self.add_stage("late-proposal", proposed_at, &label);
        self.add_stage(
            "notarize-votes",
            view.notarized_at.min(view.sequenced_at),
            &label,
        );
        // The finalization of a later view also finalizes its ancestors.
        let later_views = timeline.views.range(number..);
        let finalizations =
            later_views.filter_map(|(number, view)| Some((view.finalized_at?, number)));
        if let Some((time, number)) = finalizations.min() {
            self.add_stage(
                "finalize-votes",
                view.sequenced_at.min(Some(time)),
                format!("view {number}"),
            );
        }
        self.add_stage(
            "sequencing",
            view.sequenced_at,
            format!("fetched batches: {}", view.fetched_count),
        );
        self.add_stage("stored-votes", view.durable_at, "");
        let mut attempts = self.transfer.attempts.iter();
        let answered = attempts.find(|attempt| attempt.answer.as_deref() == Some("receipt"));
        let detail = answered.map(|attempt| format!("from validator {}", attempt.validator));
        self.add_stage("delivery", Some(u64::MAX), detail.unwrap_or_default());
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const RECORDS: &str = r#"{"unix_ms":0,"step":"entered","view":1,"leader":4,"is_guarded":false}
{"unix_ms":150,"step":"created","batch":9,"queue_ms":40}
{"unix_ms":170,"step":"proposed","view":1,"proposer":4}
{"unix_ms":180,"step":"available","batch":9}
{"unix_ms":200,"step":"proposable","batch":9}
{"unix_ms":210,"step":"entered","view":2,"leader":5,"is_guarded":false}
{"unix_ms":1000,"step":"ready","view":2}
{"unix_ms":1300,"step":"abandoned","view":2,"proposer":5,"cause":"view-timeout"}
{"unix_ms":1340,"step":"nullified","view":2}
{"unix_ms":1340,"step":"entered","view":3,"leader":6,"is_guarded":false}
{"unix_ms":1375,"step":"proposed","view":3,"proposer":6}
{"unix_ms":1420,"step":"notarized","view":3}
{"unix_ms":1600,"step":"finalized","view":4}
{"unix_ms":1670,"step":"sequenced","view":3,"fetched_count":2}
{"unix_ms":1695,"step":"durable","view":3,"height":2}
{"unix_ms":1695,"step":"ordered","batch":9,"height":2,"position":10,"count":5}"#;

    fn explain_position(position: u32) -> Vec<String> {
        let transfer = json!({
            "sender": "00".repeat(32), "id": "01900000-0000-7000-8000-000000000000", "bank": 0,
            "status": "acknowledged", "height": 2, "position": position, "latency_ms": 1700,
            "scheduled_unix_us": 0, "finished_unix_us": 1_700_000,
            "attempts": [
                {"validator": 0, "sent_ms": 1, "sent_unix_us": 1000, "answer": "busy_behind", "answered_unix_us": 5000},
                {"validator": 1, "sent_ms": 100, "sent_unix_us": 100_000, "answer": "receipt"},
            ],
        });
        let mut timeline = TimelineIndex::default();
        RECORDS
            .lines()
            .for_each(|line| timeline.add_record(serde_json::from_str(line).unwrap()));
        let transfer = serde_json::from_str(&transfer.to_string()).unwrap();
        let stages = split_latency(&transfer, &BTreeMap::from([(1, timeline)]));
        stages
            .iter()
            .map(|it| {
                format!("{} {} {}", it.duration_ms, it.name, it.detail)
                    .trim_end()
                    .to_owned()
            })
            .collect()
    }

    #[test]
    fn each_attempt_and_view_gets_its_time() {
        let expected = [
            "1 client",
            "99 failed-attempt validator 0: busy_behind",
            "50 queue validator 1, batch 9",
            "30 dispersal retransmissions: 0",
            "20 confirmation",
            "10 missed-block view 1, leader 4; proposed 30 ms before the confirmation",
            "790 waiting-for-block view 2, leader 5",
            "340 failed-view view 2, leader 5; proposer 5: view-timeout",
            "35 waiting-for-block view 3, leader 6",
            "45 notarize-votes view 3, leader 6",
            "180 finalize-votes view 4",
            "70 sequencing fetched batches: 2",
            "25 stored-votes",
            "5 delivery from validator 1",
        ];
        assert_eq!(explain_position(14), expected);
    }

    #[test]
    fn position_outside_every_recorded_batch_is_unrecorded() {
        for position in [9, 15] {
            assert_eq!(
                explain_position(position)[2],
                "1275 unrecorded no timeline has the transfer's batch"
            );
        }
    }
}
