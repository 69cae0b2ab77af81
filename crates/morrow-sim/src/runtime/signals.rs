//! Samples the validators' disks and statuses for the signal checker.

use super::World;
use crate::check::Observation;

impl World<'_, '_> {
    /// A sample is quadratic in n, and finds nothing in a run that neither has faults nor prunes.
    pub(super) fn check_signals(&mut self) {
        if self.scenario.faults.is_empty() && self.scenario.protocol.retention_ms.is_none() {
            return;
        }
        let (observations, checkers) = (self.observe_validators(), &mut self.checkers);
        checkers
            .signals
            .check_sample(self.now, &observations, &mut checkers.violations);
        if observations.len() == self.scenario.list_honest().len() {
            checkers
                .signals
                .check_no_block_lost(self.now, &observations, &mut checkers.violations);
        }
    }

    fn observe_validators(&self) -> Vec<Observation> {
        let observe_validator = |process: u16| {
            let instance = self.processes[usize::from(process)].instance.as_ref()?;
            Some(Observation {
                started_at: instance.started_at,
                blocks: instance.storage.blocks.list_blocks(),
                status: self.get_status(process)?,
            })
        };
        self.scenario
            .list_honest()
            .into_iter()
            .filter_map(observe_validator)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::Keys;
    use crate::time::SECOND;
    use crate::{RunOptions, Scenario};

    /// Returns the checks that fail on the last sample of a healthy run, after `change_sample`.
    fn list_failed_checks(change_sample: fn(&mut Vec<Observation>)) -> Vec<&'static str> {
        let mut scenario = Scenario::generate("honest", 1, 4, 10).unwrap();
        scenario.protocol.retention_ms = Some(400_000);
        let keys = Keys::new(&scenario);
        let mut world = World::new(&scenario, &keys, RunOptions::default(), false).unwrap();
        world.run_to_end();
        let (mut sample, checkers) = (world.observe_validators(), &mut world.checkers);
        change_sample(&mut sample);
        checkers
            .signals
            .check_sample(world.now + 20 * SECOND, &sample, &mut checkers.violations);
        checkers
            .violations
            .list
            .iter()
            .map(|violation| violation.check)
            .collect()
    }

    #[test]
    fn each_check_fails_on_a_false_sample() {
        assert!(list_failed_checks(|_| {}).is_empty());
        assert_eq!(
            list_failed_checks(|sample| sample[0].blocks.first_height = 2),
            ["early-pruning"]
        );
        assert_eq!(
            list_failed_checks(|sample| sample[0].blocks.heights.remove(3..=3)),
            ["false-whole", "false-safe-to-stop"]
        );
        assert_eq!(
            list_failed_checks(|sample| sample.truncate(3)),
            ["false-safe-to-stop"]
        );
    }
}
