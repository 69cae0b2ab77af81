//! Statements that have no proof, and the signatures that attribute them to an identity key.

use std::ops::Range;

use bytes::Bytes;
use morrow_crypto::{PublicKey, Signature, SignedMessage, SigningKey, verify_signature};
use morrow_types::{Height, LogPosition, Network, TransferId, TransferRef, encode};

use crate::convert::decode_array;
use crate::proto::submit_stream_response::Response;
use crate::{Answer, encode_results, proto};

/// The length of the nonce in a status request.
pub const STATUS_NONCE_BYTES: usize = 32;
const EXPIRY_KEY_BYTES: usize = 48;

/// The sender and then the id of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExpiryKey([u8; EXPIRY_KEY_BYTES]);

impl ExpiryKey {
    /// Names the transfer of `sender` with `id`.
    pub fn new(sender: &PublicKey, id: &TransferId) -> Self {
        let mut bytes = [0; EXPIRY_KEY_BYTES];
        let (sender_bytes, id_bytes) = bytes.split_at_mut(sender.0.len());
        sender_bytes.copy_from_slice(&sender.0);
        id_bytes.copy_from_slice(id.as_bytes());
        Self(bytes)
    }
}

impl From<TransferRef<'_>> for ExpiryKey {
    fn from(transfer: TransferRef) -> Self {
        Self::new(&transfer.get_sender(), &transfer.get_id())
    }
}

/// The encoding of one claim, which starts with its kind.
pub struct Claim(Vec<u8>);

impl Claim {
    fn from_expiries(concatenated_keys: &[u8]) -> Self {
        Self([&[0], concatenated_keys].concat())
    }

    /// States that `range` holds `transfer_count` transfers of `sender`.
    pub fn from_count(sender: &PublicKey, range: Range<LogPosition>, transfer_count: u64) -> Self {
        let bounds = [range.start, range.end].map(|bound| (bound.height.0, bound.position));
        Self(encode(&(1u8, sender, bounds, transfer_count)))
    }

    /// States that the block at `height` has `timestamp_ms`.
    pub fn from_timestamp(height: Height, timestamp_ms: u64) -> Self {
        Self(encode(&(3u8, height.0, timestamp_ms)))
    }

    /// States the readiness and the finalized height of `status`, after the choice of `nonce`.
    pub fn from_status(
        nonce: &[u8; STATUS_NONCE_BYTES],
        status: &proto::GetStatusResponse,
    ) -> Self {
        Self(encode(&(
            2u8,
            nonce,
            status.is_ready,
            status.finalized_height,
        )))
    }

    /// Returns the signer if `signature` is valid. The signer need not be a member.
    pub fn verify_signature(
        &self,
        network: &Network,
        signature: &proto::ClaimSignature,
    ) -> Option<Claimant> {
        let message = SignedMessage {
            key: PublicKey(decode_array("identity", &signature.identity).ok()?),
            signature: Signature(decode_array("signature", &signature.signature).ok()?),
            message: &self.get_signed_bytes(network, signature.epoch),
        };
        verify_signature(&message).then_some(Claimant {
            identity: message.key,
            epoch: signature.epoch,
        })
    }

    fn get_signed_bytes(&self, network: &Network, epoch: u64) -> Vec<u8> {
        [
            &network.get_domain("morrow/v1/claim")[..],
            &epoch.to_le_bytes(),
            &self.0,
        ]
        .concat()
    }
}

/// The verified signer of a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claimant {
    /// Its identity key.
    pub identity: PublicKey,
    /// The epoch that it reports.
    pub epoch: u64,
}

/// Signs the claims of one validator.
pub struct ClaimSigner {
    /// It may describe any epoch.
    pub network: Network,
    /// The validator's epoch.
    pub epoch: u64,
    /// The validator's identity key.
    pub key: SigningKey,
}

impl ClaimSigner {
    /// Signs `claim` together with the epoch.
    pub fn sign_claim(&self, claim: &Claim) -> proto::ClaimSignature {
        let signature = self
            .key
            .sign(&claim.get_signed_bytes(&self.network, self.epoch));
        proto::ClaimSignature {
            identity: Bytes::copy_from_slice(&self.key.public_key().0),
            epoch: self.epoch,
            signature: Bytes::copy_from_slice(&signature.0),
        }
    }

    /// Encodes the result of a unary call. If it is an expiry, `key` is signed.
    pub fn encode_result(&self, answer: Answer, key: Option<ExpiryKey>) -> proto::TransferResult {
        let mut result = proto::TransferResult::from(answer);
        result.expiries = self.sign_expiries(key.filter(|_| result.is_expired()));
        result
    }

    /// Like [`encode_results`], with one signature in each message that has an expiry.
    /// `expired_keys` has one entry for each [`Answer::Expired`], in the same order.
    pub fn encode_results(
        &self,
        answers: impl IntoIterator<Item = (u64, Answer)>,
        expired_keys: impl IntoIterator<Item = ExpiryKey>,
    ) -> Vec<proto::SubmitStreamResponse> {
        let (mut messages, mut expired_keys) = (encode_results(answers), expired_keys.into_iter());
        for message in &mut messages {
            if let Some(Response::Results(results)) = &mut message.response {
                let entries = results.results.iter().flat_map(|entry| &entry.result);
                let expired_count = entries.filter(|result| result.is_expired()).count();
                results.expiries = self.sign_expiries(expired_keys.by_ref().take(expired_count));
            }
        }
        messages
    }

    fn sign_expiries(
        &self,
        keys: impl IntoIterator<Item = ExpiryKey>,
    ) -> Option<proto::SignedExpiries> {
        let transfers: Bytes = keys.into_iter().flat_map(|key| key.0).collect();
        (!transfers.is_empty()).then(|| proto::SignedExpiries {
            signature: Some(self.sign_claim(&Claim::from_expiries(&transfers))),
            transfers,
        })
    }
}

impl proto::TransferResult {
    fn is_expired(&self) -> bool {
        matches!(
            self.result,
            Some(proto::transfer_result::Result::Expired(_))
        )
    }
}

impl proto::SignedExpiries {
    /// Returns the signer if the signature is valid. The signer need not be a member.
    pub fn verify_signature(&self, network: &Network) -> Option<Claimant> {
        Claim::from_expiries(&self.transfers).verify_signature(network, self.signature.as_ref()?)
    }

    /// Iterates over the transfers that the signature covers.
    pub fn iter_keys(&self) -> impl Iterator<Item = ExpiryKey> {
        self.transfers.as_chunks().0.iter().copied().map(ExpiryKey)
    }
}
