//! The signature check of submitted transfers.

use morrow_crypto::SignedMessage;
use morrow_types::{HashedTransfers, Transfer, TransferRef};

use super::outcome::AdmissionOutcome;
use crate::io::{Ticket, Worker};

/// After a failed check, groups of this size are checked, and then the members of failed groups.
const GROUP_SIZE: usize = 32;

/// Returns whether every transfer is validly signed. The transfers are fixed before `entropy` is
/// drawn, so it can serve several checks of subsets.
pub(super) fn verify_transfers<'a>(
    worker: &mut Worker,
    transfers: impl Iterator<Item = TransferRef<'a>>,
    entropy: [u8; 32],
) -> bool {
    let domain = worker.network.get_transfer_domain();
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
    worker.work.signature_count += items.len();
    items.is_empty() || worker.verifier.verify_signatures(&items, entropy)
}

pub(super) fn admit_submissions(
    worker: &mut Worker,
    job_number: u64,
    submissions: &[(Ticket, Transfer)],
    entropy: [u8; 32],
) -> AdmissionOutcome {
    let mut verify = |group: &[(Ticket, Transfer)]| {
        verify_transfers(
            worker,
            group.iter().map(|(_, transfer)| transfer.to_ref()),
            entropy,
        )
    };
    let (mut valid, mut invalid) = (Vec::new(), Vec::new());
    let is_all_valid = verify(submissions);
    for group in submissions.chunks(GROUP_SIZE) {
        let is_group_valid = is_all_valid || verify(group);
        for submission in group {
            if is_group_valid || verify(std::slice::from_ref(submission)) {
                valid.push(submission);
            } else {
                invalid.push(submission.clone());
            }
        }
    }
    AdmissionOutcome {
        job_number,
        transfers: HashedTransfers::new(
            valid
                .iter()
                .map(|(_, transfer)| transfer.to_ref())
                .collect(),
        ),
        tickets: valid.iter().map(|(ticket, _)| *ticket).collect(),
        invalid,
    }
}
