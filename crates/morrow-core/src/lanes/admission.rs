//! The signature check of submitted transfers.

use morrow_crypto::{SignedMessage, Verifier};
use morrow_types::{Network, Transfer, TransferList, TransferRef};

use crate::{Ticket, Work};

/// After a failed check, groups of this size are checked, and then the members of failed groups.
const GROUP_SIZE: usize = 32;

/// Returns whether every transfer is validly signed. The transfers are fixed before `entropy` is
/// drawn, so it can serve several checks of subsets.
pub(super) fn verify_transfers<'a>(
    network: &Network,
    verifier: &dyn Verifier,
    transfers: impl Iterator<Item = TransferRef<'a>>,
    entropy: [u8; 32],
    work: &mut Work,
) -> bool {
    let domain = network.get_transfer_domain();
    let transfers: Vec<TransferRef<'a>> = transfers.collect();
    let mut buffer = Vec::with_capacity(
        transfers
            .iter()
            .map(|t| domain.len() + t.get_contents().len())
            .sum(),
    );
    for transfer in &transfers {
        buffer.extend_from_slice(&domain);
        buffer.extend_from_slice(transfer.get_contents());
    }
    let mut rest = buffer.as_slice();
    let to_item = |transfer: &TransferRef<'a>| {
        let message;
        (message, rest) = rest.split_at(domain.len() + transfer.get_contents().len());
        SignedMessage {
            key: transfer.get_sender(),
            signature: transfer.get_signature(),
            message,
        }
    };
    let items: Vec<SignedMessage> = transfers.iter().map(to_item).collect();
    work.signature_count += items.len();
    items.is_empty() || verifier.verify_signatures(&items, entropy)
}

pub(crate) struct AdmissionTask {
    pub(super) number: u64,
    pub(super) submissions: Vec<(Ticket, Transfer)>,
    pub(super) entropy: [u8; 32],
}

pub(crate) struct AdmissionOutcome {
    pub(super) number: u64,
    /// The validly signed transfers, and the ticket of each.
    pub(super) transfers: TransferList,
    pub(super) tickets: Vec<Ticket>,
    pub(super) invalid: Vec<Ticket>,
}

impl AdmissionTask {
    pub fn run(
        self,
        network: &Network,
        verifier: &dyn Verifier,
        work: &mut Work,
    ) -> AdmissionOutcome {
        let mut verify = |group: &[(Ticket, Transfer)]| {
            verify_transfers(
                network,
                verifier,
                group.iter().map(|(_, transfer)| transfer.to_ref()),
                self.entropy,
                work,
            )
        };
        let (mut valid, mut invalid) = (Vec::new(), Vec::new());
        let is_all_valid = verify(&self.submissions);
        for group in self.submissions.chunks(GROUP_SIZE) {
            let is_group_valid = is_all_valid || verify(group);
            for submission in group {
                if is_group_valid || verify(std::slice::from_ref(submission)) {
                    valid.push(submission);
                } else {
                    invalid.push(submission.0);
                }
            }
        }
        AdmissionOutcome {
            number: self.number,
            transfers: valid
                .iter()
                .map(|(_, transfer)| transfer.to_ref())
                .collect(),
            tickets: valid.iter().map(|(ticket, _)| *ticket).collect(),
            invalid,
        }
    }
}
