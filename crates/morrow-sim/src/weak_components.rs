//! The weakenings that replace a part of a validator from outside: its verifier, the computation of
//! its blocks, or what it outputs and reports.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use morrow_core::{
    AbandonCause, BodyInput, BodyOutput, Event, Input, JobCache, Machine, MemberInput,
    MemberOutput, Now, Output, Status, ViewStage, VotingState,
};
use morrow_crypto::{
    CertificateVerifier, CombinedSignature, ShareJob, ShareOutcome, SignedMessage, SignedShares,
    Statement, Verifier,
};
use morrow_types::{BatchId, DurableBlock, Envelope, KeyLoader, Message, Network, Offense};

use crate::Weakening;

/// Skips the verification that `weakening` names.
pub(crate) struct WeakVerifier<V: ?Sized = dyn Verifier> {
    pub verifier: Arc<V>,
    pub weakening: Weakening,
}

impl<V: CertificateVerifier + ?Sized> CertificateVerifier for WeakVerifier<V> {
    fn verify_certificate(&self, statement: &Statement, signature: &CombinedSignature) -> bool {
        self.weakening == Weakening::UnverifiedCertificates
            || self.verifier.verify_certificate(statement, signature)
    }
}

impl Verifier for WeakVerifier {
    fn verify_signatures(&self, items: &[SignedMessage], entropy: [u8; 32]) -> bool {
        self.weakening == Weakening::UnverifiedTransfers
            || self.verifier.verify_signatures(items, entropy)
    }

    fn check_shares(&self, job: ShareJob) -> ShareOutcome {
        self.verifier.check_shares(job)
    }

    fn verify_shares(&self, signer: u16, statement: &Statement, shares: &SignedShares) -> bool {
        self.verifier.verify_shares(signer, statement, shares)
    }

    fn verify_identity(&self, signer: u16, statement: &Statement, shares: &SignedShares) -> bool {
        self.verifier.verify_identity(signer, statement, shares)
    }
}

/// [`Weakening::AnyListedKey`].
#[derive(Default)]
struct AnyListedKey(Mutex<Vec<Arc<dyn CertificateVerifier>>>);

impl CertificateVerifier for AnyListedKey {
    fn verify_certificate(&self, statement: &Statement, signature: &CombinedSignature) -> bool {
        let keys = self.0.lock().expect("a run has one thread");
        keys.iter()
            .any(|key| key.verify_certificate(statement, signature))
    }
}

/// Returns the loader of one validator's group keys.
pub(crate) fn weaken_key_loader(load_key: KeyLoader, weakening: Option<Weakening>) -> KeyLoader {
    match weakening {
        None => load_key,
        Some(Weakening::AnyListedKey) => {
            let keys = Arc::new(AnyListedKey::default());
            Arc::new(move |key| {
                keys.0
                    .lock()
                    .expect("a run has one thread")
                    .push(load_key(key)?);
                Ok(keys.clone())
            })
        }
        Some(weakening) => Arc::new(move |key| {
            let verifier = load_key(key)?;
            Ok(Arc::new(WeakVerifier {
                verifier,
                weakening,
            }))
        }),
    }
}

/// [`Weakening::UnlimitedLifetime`].
pub(crate) struct UnlimitedLifetime;

impl JobCache for UnlimitedLifetime {
    fn build_body(&mut self, network: &Network, input: BodyInput) -> BodyOutput {
        let mut network = *network;
        network.parameters.transfer_lifetime_ms = u32::MAX.into();
        input.build_body(&network)
    }
}

/// Changes the outputs or the status of `machine` as `weakening` says.
pub(crate) struct WeakMachine {
    machine: Box<dyn Machine>,
    weakening: Weakening,
    added_outputs: Vec<MemberOutput>,
    echoed_ids: Vec<BatchId>,
}

impl WeakMachine {
    pub fn new(machine: Box<dyn Machine>, weakening: Weakening) -> Self {
        Self {
            machine,
            weakening,
            added_outputs: Vec::new(),
            echoed_ids: Vec::new(),
        }
    }

    /// Returns whether `output` reaches the driver.
    fn weaken_output(&mut self, output: &mut MemberOutput) -> bool {
        use Weakening::*;
        match (self.weakening, output) {
            (UnansweredDuplicates, Output::Lookup { .. })
            | (NoBlockService, Output::ServeBlock { .. })
            | (NoAttribution, Output::Event(Event::Offense { .. })) => return false,
            (NoEpochStatus, Output::Broadcast(message) | Output::Send { message, .. }) => {
                return !matches!(message.message, Message::EpochStatus(_));
            }
            (
                CumulativeReports,
                Output::Broadcast(Envelope {
                    message: Message::Report(report),
                    ..
                }),
            ) => {
                self.echoed_ids.extend(&report.available);
                Arc::make_mut(report).available.clone_from(&self.echoed_ids);
            }
            (
                BlamedTimeouts,
                Output::Event(Event::View {
                    stage:
                        ViewStage::Abandoned {
                            proposer,
                            cause: AbandonCause::Timeout(_) | AbandonCause::Inactive,
                            ..
                        },
                    ..
                }),
            ) => {
                self.added_outputs.push(Output::Event(Event::Offense {
                    validator: *proposer,
                    offense: Offense::InvalidBlock,
                }));
            }
            (TruncatedBlocks, Output::Durable { block, receipts }) => {
                receipts.clear();
                change_block(block, |block| block.body.parts.clear());
            }
            (FinalizationReceipts, Output::Durable { block, .. }) => change_block(block, |block| {
                if let Some(finality) = &block.finality {
                    block.certified.certificate = finality.finalization.signature.vote;
                }
            }),
            _ => {}
        }
        true
    }
}

fn change_block(block: &mut Arc<DurableBlock>, change: impl FnOnce(&mut DurableBlock)) {
    let mut copy = DurableBlock {
        certified: block.certified,
        lane_indexes: block.lane_indexes.clone(),
        body: block.body.clone(),
        finality: block.finality.clone(),
    };
    change(&mut copy);
    *block = Arc::new(copy);
}

impl Machine for WeakMachine {
    fn handle(&mut self, now: Now, input: MemberInput) {
        if let (Weakening::EagerExpiry, Input::Submit(submissions)) = (self.weakening, &input) {
            let lookups = submissions
                .iter()
                .cloned()
                .map(|(ticket, transfer)| Output::Lookup { ticket, transfer });
            self.added_outputs.extend(lookups);
        }
        self.machine.handle(now, input);
    }

    fn poll_output(&mut self) -> Option<MemberOutput> {
        while let Some(mut output) = self.machine.poll_output() {
            if self.weaken_output(&mut output) {
                return Some(output);
            }
        }
        self.added_outputs.pop()
    }

    fn get_deadline(&self) -> Duration {
        self.machine.get_deadline()
    }

    fn get_status(&self, now: Now) -> Status {
        let mut status = self.machine.get_status(now);
        if self.weakening == Weakening::RunningMeansWhole {
            (status.has_retained_history, status.voting) = (true, VotingState::Voting);
            status.is_recovered = true;
            let indexes = (0..status.members.len() as u16).map(morrow_types::ValidatorIndex);
            let claim = Arc::new(morrow_types::HealthClaim {
                timely_voters: indexes.collect(),
                ..Default::default()
            });
            for peer in &mut status.peers {
                (peer.is_healthy, peer.is_timely) = (true, true);
                peer.claim = Some(Arc::clone(&claim));
            }
        }
        status
    }
}
