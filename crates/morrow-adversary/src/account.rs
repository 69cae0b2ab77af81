//! A member's own account, which signs valid transfers for its lane.

use morrow_core::{Output, Ticket};
use morrow_crypto::{Signature, SigningKey, hash_parts};
use morrow_types::{Network, Transfer, TransferFields, TransferId};

/// Signs a transfer's bytes with the signature scheme of the network.
pub type SignMessage = fn(&SigningKey, &[u8]) -> Signature;

/// Marks the member's own submissions. A driver counts its tickets up, and never reaches this one.
const FIRST_TICKET: Ticket = Ticket(u64::MAX << 40);

pub(crate) struct Account {
    key: SigningKey,
    sign_message: SignMessage,
    transfer_count: u64,
    ticket_count: u64,
    /// The number of issued tickets that have no answer.
    pub pending_count: usize,
}

impl Account {
    pub fn new(seed: &[u8], sign_message: SignMessage) -> Self {
        Self {
            key: SigningKey::from_seed(hash_parts(&[b"account", seed]).0),
            sign_message,
            transfer_count: 0,
            ticket_count: 0,
            pending_count: 0,
        }
    }

    /// Returns a transfer with a new id, or `None` if `memo_bytes` exceeds the limit.
    pub fn sign_transfer(
        &mut self,
        network: &Network,
        unix_ms: u64,
        memo_bytes: usize,
    ) -> Option<Transfer> {
        self.transfer_count += 1;
        let mut id_bytes = [0; 10];
        id_bytes[2..].copy_from_slice(&self.transfer_count.to_be_bytes());
        let sender = self.key.public_key();
        let fields = TransferFields {
            id: TransferId::new(unix_ms, &id_bytes),
            sender,
            receiver: sender,
            amount: 1,
            currency: "XTS".parse().ok()?,
            memo: vec![0; memo_bytes],
        };
        let sign = |message: &[u8]| (self.sign_message)(&self.key, message);
        fields.sign_with(network, sign).ok()
    }

    pub fn issue_ticket(&mut self) -> Ticket {
        self.ticket_count += 1;
        self.pending_count += 1;
        Ticket(FIRST_TICKET.0 | self.ticket_count)
    }

    /// Returns `output` without the answers to this account's tickets, which the driver did not issue.
    pub fn remove_answers(&mut self, mut output: Output) -> Option<Output> {
        let mut answer_count = 0;
        let is_kept = match &mut output {
            Output::Durable { receipts, .. } => {
                answer_count = receipts
                    .extract_if(.., |(ticket, _)| *ticket >= FIRST_TICKET)
                    .count();
                true
            }
            Output::Lookup { ticket, .. } | Output::Refuse { ticket, .. } => *ticket < FIRST_TICKET,
            _ => true,
        };
        self.pending_count = self
            .pending_count
            .saturating_sub(answer_count + usize::from(!is_kept));
        is_kept.then_some(output)
    }
}
