//! What every interface reports about a refused order.

use morrow_client::ReceiptFile;
use morrow_types::{Network, Receipt};
use serde::Serialize;

use crate::{FieldSet, Payment, ReferenceStatus, Refusal, Settlement};

/// The JSON form of a [`Refusal`].
#[derive(Clone, Debug, Serialize)]
pub struct Conflict {
    cause: &'static str,
    reference_status: ReferenceStatus,
    differing_fields: FieldSet,
    #[serde(skip_serializing_if = "Option::is_none")]
    original: Option<OriginalPayment>,
}

/// It is nested, because a batch's result has a top-level `receipt` only if its own order is paid.
#[derive(Clone, Debug, Serialize)]
struct OriginalPayment {
    #[serde(flatten)]
    settlement: Settlement,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipt: Option<ReceiptFile>,
}

impl From<&Refusal> for Conflict {
    fn from(refusal: &Refusal) -> Self {
        let (cause, reference_status) = refusal.classify_cause();
        Self {
            cause,
            reference_status,
            differing_fields: refusal.get_differing_fields(),
            original: refusal.get_settlement().map(|settlement| OriginalPayment {
                settlement,
                receipt: None,
            }),
        }
    }
}

impl Conflict {
    /// Adds the `receipt` of [`Refusal::get_settlement`], and compares it with the refused `payment`.
    /// That also gives the differing fields of a payment that an earlier release has recorded.
    pub fn add_receipt(&mut self, network: &Network, receipt: &Receipt, payment: &Payment) {
        let paid = Payment::from(receipt.transfer.to_ref()).compute_field_digests();
        self.differing_fields = paid.find_differences(payment);
        self.original = Some(OriginalPayment {
            settlement: receipt.into(),
            receipt: Some(ReceiptFile::new(network, receipt)),
        });
    }
}
