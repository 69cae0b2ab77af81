//! The parts that the weakenings of an epoch boundary put in place of Morrow's.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::{
    EpochKeys, EpochMachine, EpochManager, Input, Keyring, Machine, ManagerSetup, MemberInput,
    MemberOutput, NextEpoch, Now, Output, Status, Validator,
};
use morrow_types::{Configuration, Message, Restored};

use crate::weakening::Weakening;

/// Returns a manager with the boundary rules of `weakening`.
pub(crate) fn create_epoch_manager(
    weakening: Option<Weakening>,
    setup: ManagerSetup,
    restored: Restored,
    now: Now,
) -> EpochManager {
    let rules = weakening
        .map(Weakening::to_boundary_rules)
        .unwrap_or_default();
    EpochManager::with_rules(setup, rules, restored, now)
}

/// Returns the member's machine, with the part replaced that is the seam of `weakening`.
pub(crate) fn create_manager(
    weakening: Option<Weakening>,
    mut setup: ManagerSetup,
    restored: Restored,
    now: Now,
) -> Box<dyn Machine> {
    let (mut create_machine, genesis_seed) = (setup.create_machine, setup.network.initial_seed);
    setup.create_machine = match weakening {
        Some(Weakening::UnreportedHandover) => {
            Box::new(move |start| Box::new(UnconditionalVoter(create_machine(start))))
        }
        Some(Weakening::GenesisSeed) => Box::new(move |mut start| {
            start.config.network.initial_seed = genesis_seed;
            create_machine(start)
        }),
        _ => create_machine,
    };
    if weakening == Some(Weakening::ErasureAtPreparation) {
        setup.keyring = Arc::new(EagerKeyring(setup.keyring));
    }
    let manager = create_epoch_manager(weakening, setup, restored, now);
    let intercept_input: Interceptor = match weakening {
        Some(Weakening::UncheckedPreparation) => assume_prepared,
        Some(Weakening::UnrestrictedReads) => serve_any_block,
        _ => return Box::new(manager),
    };
    Box::new(InterceptedManager {
        manager,
        intercept_input,
        outputs: VecDeque::new(),
    })
}

/// Votes for the handover of any package that it holds.
struct UnconditionalVoter(Box<dyn EpochMachine>);

impl EpochMachine for UnconditionalVoter {
    fn get_validator(&self) -> &Validator {
        self.0.get_validator()
    }

    fn get_validator_mut(&mut self) -> &mut Validator {
        self.0.get_validator_mut()
    }

    fn into_validator(self: Box<Self>) -> Validator {
        self.0.into_validator()
    }

    fn set_next_epochs(&mut self, mut next_epochs: Vec<NextEpoch>) {
        next_epochs
            .iter_mut()
            .for_each(|next| next.is_accepted = true);
        self.0.set_next_epochs(next_epochs);
    }
}

/// Erases the current share as soon as the next one has loaded.
struct EagerKeyring(Arc<dyn Keyring>);

impl Keyring for EagerKeyring {
    fn load_keys(&self, configuration: &Configuration) -> Option<EpochKeys> {
        self.0.erase_retired_keys(configuration);
        self.0.load_keys(configuration)
    }

    fn erase_retired_keys(&self, _: &Configuration) {}
}

/// Edits an input, or returns the output that answers it in place of the manager.
type Interceptor = fn(&mut MemberInput) -> Option<MemberOutput>;

/// Counts every member that holds a package as prepared for it.
fn assume_prepared(input: &mut MemberInput) -> Option<MemberOutput> {
    if let Input::Message { message, .. } = input
        && let Message::EpochStatus(status) = &mut message.message
    {
        (Arc::make_mut(status).packages.iter_mut()).for_each(|claim| claim.is_prepared = true);
    }
    None
}

fn serve_any_block(input: &mut MemberInput) -> Option<MemberOutput> {
    if let Input::Message { from, message } = input
        && let Message::GetBlock { height, position } = message.message
    {
        return Some(Output::ServeBlock {
            to: from.member,
            height,
            position,
        });
    }
    None
}

struct InterceptedManager {
    manager: EpochManager,
    intercept_input: Interceptor,
    outputs: VecDeque<MemberOutput>,
}

impl Machine for InterceptedManager {
    fn handle(&mut self, now: Now, mut input: MemberInput) {
        match (self.intercept_input)(&mut input) {
            Some(output) => self.outputs.push_back(output),
            None => self.manager.handle(now, input),
        }
    }

    fn poll_output(&mut self) -> Option<MemberOutput> {
        self.outputs
            .pop_front()
            .or_else(|| self.manager.poll_output())
    }

    fn get_deadline(&self) -> Duration {
        self.manager.get_deadline()
    }

    fn get_status(&self, now: Now) -> Status {
        self.manager.get_status(now)
    }
}
