//! Reduces a failing scenario to one in which every remaining part is needed for the failure.

use crate::scenario::LoadSettings;
use crate::{Check, FaultKind, Report, Scenario, ScenarioError, run};

/// Shorter faults are not tried.
const MIN_DURATION_MS: u64 = 20;

/// The result of [`shrink`].
#[derive(Clone, Debug)]
pub struct Shrunk {
    /// The smallest failing scenario that was found.
    pub scenario: Scenario,
    /// Its run.
    pub report: Report,
    /// The number of runs that the search took.
    pub run_count: usize,
}

/// Simplifies `scenario` while the check of its first violation keeps failing, in at most
/// `max_run_count` runs. Returns `None` if `scenario` has no violation.
pub fn shrink(scenario: &Scenario, max_run_count: usize) -> Result<Option<Shrunk>, ScenarioError> {
    let report = run(scenario)?;
    let Some(check) = report.violations.first().map(|violation| violation.check) else {
        return Ok(None);
    };
    let best = Shrunk {
        scenario: scenario.clone(),
        report,
        run_count: 1,
    };
    let mut search = Search {
        best,
        check,
        max_run_count,
    };
    loop {
        let before = search.best.scenario.clone();
        search.remove_elements(|scenario| &mut scenario.faults);
        search.simplify_settings();
        (0..search.best.scenario.faults.len()).for_each(|index| search.simplify_fault(index));
        if search.best.scenario == before {
            return Ok(Some(search.best));
        }
    }
}

struct Search {
    best: Shrunk,
    check: Check,
    max_run_count: usize,
}

impl Search {
    /// Keeps `change` if the scenario is still valid and still fails.
    fn try_change(&mut self, change: impl FnOnce(&mut Scenario)) -> bool {
        let mut scenario = self.best.scenario.clone();
        change(&mut scenario);
        if scenario == self.best.scenario || self.best.run_count >= self.max_run_count {
            return false;
        }
        let Ok(report) = run(&scenario) else {
            return false;
        };
        self.best.run_count += 1;
        let still_fails = report
            .violations
            .iter()
            .any(|violation| violation.check == self.check);
        if still_fails {
            (self.best.scenario, self.best.report) = (scenario, report);
        }
        still_fails
    }

    /// Delta debugging: removes runs of elements, from all of them down to single ones.
    fn remove_elements<T>(&mut self, select: impl Fn(&mut Scenario) -> &mut Vec<T>) {
        let mut length = select(&mut self.best.scenario).len();
        let mut run_length = length;
        while run_length > 0 {
            let mut start = 0;
            while start < length {
                let end = length.min(start + run_length);
                if self.try_change(|scenario| drop(select(scenario).drain(start..end))) {
                    length -= end - start;
                } else {
                    start = end;
                }
            }
            run_length /= 2;
        }
    }

    fn simplify_settings(&mut self) {
        while self.try_change(|scenario| scenario.views = (scenario.views / 2).max(1)) {}
        self.try_change(|scenario| {
            scenario.load = LoadSettings {
                rate: 0,
                ..Default::default()
            }
        });
        self.try_change(|scenario| {
            scenario.load = LoadSettings {
                rate: scenario.load.rate.min(1),
                ..Default::default()
            };
        });
        self.try_change(|scenario| {
            (scenario.behavior, scenario.strategy, scenario.byzantine) = (None, None, Vec::new());
        });
        self.remove_elements(|scenario| &mut scenario.byzantine);
        self.remove_elements(|scenario| &mut scenario.crashed);
        self.try_change(|scenario| scenario.twins.clear());
    }

    fn simplify_fault(&mut self, index: usize) {
        self.remove_elements(|scenario| &mut scenario.faults[index].validators);
        while self.try_change(|scenario| {
            let duration_ms = &mut scenario.faults[index].duration_ms;
            *duration_ms = (*duration_ms / 2).max(MIN_DURATION_MS).min(*duration_ms);
        }) {}
        self.try_change(|scenario| {
            if let FaultKind::PowerLoss {
                after_steps,
                after_message,
            } = &mut scenario.faults[index].kind
            {
                (*after_steps, *after_message) = (None, None);
            }
        });
    }
}
