//! Operators who wipe their validators in turn, by the procedure of `docs/operate/operations.md`.

use super::{Action, World};
use crate::scenario::FaultKind;
use crate::time::{MILLISECOND, Micros};

/// Short enough to catch a signal that is true only for a moment.
const POLL_INTERVAL: Micros = 10 * MILLISECOND;

impl World<'_, '_> {
    /// Wipes the validator at `position` of the fault, once it and the previous one are safe to stop.
    pub(super) fn start_wipe(&mut self, index: u32, position: u16) {
        let fault = self.get_fault(index);
        let FaultKind::RollingWipe {
            downtime_ms,
            ignore_signal,
        } = fault.kind
        else {
            return;
        };
        let restart_at = self.now + downtime_ms * MILLISECOND;
        let (earlier, remaining) = fault.validators.split_at(position.into());
        let Some(&process) = remaining
            .first()
            .filter(|_| restart_at <= fault.get_end_ms() * MILLISECOND)
        else {
            return;
        };
        if !ignore_signal {
            let is_safe = |process: &u16| {
                self.get_status(*process)
                    .is_some_and(|status| status.is_safe_to_stop())
            };
            if !(earlier.last().is_none_or(is_safe) && is_safe(&process)) {
                return self.queue.push(
                    self.now + POLL_INTERVAL,
                    Action::StartWipe {
                        fault: index,
                        position,
                    },
                );
            }
        }
        *self
            .counters
            .faults
            .entry(fault.kind.get_name())
            .or_default() += 1;
        self.affect_process(process, &FaultKind::Wipe {});
        self.queue.push(
            restart_at,
            Action::EndWipe {
                fault: index,
                position,
            },
        );
    }

    pub(super) fn end_wipe(&mut self, index: u32, position: u16) {
        let process = self.get_fault(index).validators[usize::from(position)];
        self.release_process(process, &FaultKind::Wipe {});
        self.start_wipe(index, position + 1);
    }
}
