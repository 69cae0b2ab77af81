//! The machine that places a behavior between an honest validator and its driver.

use std::sync::Arc;
use std::time::Duration;

use morrow_core::{Config, Event, Input, Machine, Now, Output, Status, Timing, Validator};
use morrow_crypto::{Forger, Verifier};
use morrow_types::{Message, Restored, ValidatorSet};

use crate::Coalition;
use crate::behaviors::Strategy;
use crate::member::Member;

/// Everything that one hostile validator starts with.
pub struct MemberSetup {
    /// The settings of the wrapped validator.
    pub config: Config,
    /// The colluders, among them this validator.
    pub coalition: Arc<Coalition>,
    /// Holds this validator's keys.
    pub forger: Arc<dyn Forger>,
    /// The checks that honest validators run, so that a forgery can be tried before it is sent.
    pub verifier: Arc<dyn Verifier>,
    /// The timings of the honest validators, at which the attacks aim.
    pub timing: Timing,
}

/// Returns a hostile validator that resumes from `restored`.
pub fn create_adversary(setup: MemberSetup, restored: Restored, now: Now) -> Box<dyn Machine> {
    // Its proposal then marks the honest pace time. The attack disturbs its own count of late
    // blocks, so it follows a shorter interval only through the honest validators' `Ready`.
    let timing = Timing {
        batch_wait: 0,
        strict_interval: 0,
        ..setup.timing
    };
    let validator =
        Validator::new(setup.config, setup.forger.clone(), restored, now).with_timing(timing);
    let mut adversary = Adversary {
        validator,
        strategy: setup.coalition.behavior.create_strategy(),
        member: Member::new(setup, now),
    };
    adversary.exchange_messages();
    Box::new(adversary)
}

struct Adversary {
    validator: Validator,
    strategy: Box<dyn Strategy>,
    member: Member,
}

impl Adversary {
    /// Passes the validator's outputs to the strategy and the strategy's inputs to the validator,
    /// until neither has any.
    fn exchange_messages(&mut self) {
        loop {
            while let Some(output) = self.validator.poll_output() {
                self.route_output(output);
            }
            let Some(input) = self.member.inputs.pop_front() else {
                return;
            };
            self.validator.handle(self.member.now, input);
        }
    }

    fn route_output(&mut self, output: Output) {
        let (strategy, member) = (&mut self.strategy, &mut self.member);
        match output {
            Output::Send { to, message } => {
                strategy.intercept_send(member, ValidatorSet::from_iter([to]), message);
            }
            Output::Broadcast(message) => {
                strategy.intercept_send(member, member.coalition.everyone, message);
            }
            Output::Event(event) => {
                if let Event::EnteredView {
                    view,
                    leader,
                    is_guarded,
                } = event
                {
                    (member.view, member.leader, member.is_guarded) = (view, leader, is_guarded);
                }
                strategy.observe_event(member, &event);
                member.outputs.push_back(Output::Event(event));
            }
            Output::Durable { ref block, .. } => {
                strategy.observe_block(member, block);
                member.outputs.push_back(output);
            }
            output => member.outputs.push_back(output),
        }
    }
}

impl Machine for Adversary {
    fn handle(&mut self, now: Now, mut input: Input) {
        let (strategy, member) = (&mut self.strategy, &mut self.member);
        member.now = now;
        let is_passed = match &mut input {
            Input::Message { from, message } => {
                // A forged vote in the answer would make the validator suspect a twin and abstain.
                if let Message::RestartAnswer(answer) = message {
                    Arc::make_mut(answer).vote = None;
                }
                strategy.intercept_receive(member, *from, message)
            }
            Input::Tick => {
                member.send_due_messages();
                if strategy.get_deadline() <= now.monotonic {
                    strategy.handle_deadline(member);
                }
                self.validator.get_deadline() <= now.monotonic
            }
            Input::Submit(_) => strategy.takes_submissions(),
            _ => true,
        };
        if is_passed {
            self.validator.handle(now, input);
        }
        self.exchange_messages();
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.member.outputs.pop_front()
    }

    fn get_deadline(&self) -> Duration {
        self.validator
            .get_deadline()
            .min(self.member.get_next_send_time())
            .min(self.strategy.get_deadline())
    }

    fn get_status(&self, now: Now) -> Status {
        self.validator.get_status(now)
    }
}
