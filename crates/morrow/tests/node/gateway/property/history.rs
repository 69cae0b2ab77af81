//! What the clients asked and were told, and its comparison with the log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use serde_json::Value;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Answer {
    /// With the id and the sequence number.
    Paid(String, u64),
    NotFound,
    Pending,
    OtherContents,
    /// The same, with the claim that the reference is paid.
    PaidWithOtherContents,
    /// The answer claims nothing.
    Unknown,
}

#[derive(Debug)]
pub struct Operation {
    /// The index of the state file that answered.
    pub copy_index: usize,
    pub reference: String,
    /// `None` for a lookup.
    pub amount: Option<u64>,
    pub period: Range<Instant>,
    /// This block was durable before the operation started.
    pub durable_height: u64,
    pub answer: Answer,
}

/// A transfer of the key. Its memo is its reference.
#[derive(Debug)]
struct Payment {
    answer: Answer,
    amount: u64,
    height: u64,
}

impl Answer {
    pub fn from_position(id: &Value, sequence: &Value) -> Self {
        Self::Paid(id.as_str().unwrap().to_owned(), sequence.as_u64().unwrap())
    }

    pub fn get_kind(&self) -> Self {
        match self {
            Self::Paid(..) => Self::Paid(String::new(), 0),
            other => other.clone(),
        }
    }
}

/// `blocks` is the whole log. No attempt outlasts `max_attempt_age`.
pub fn check_history(operations: &[Operation], blocks: &[Value], max_attempt_age: Duration) {
    let payments = collect_payments(blocks);
    let requests = || operations.iter().filter(|it| it.amount.is_some());
    let requested: BTreeSet<_> = requests().map(|it| (&it.reference, it.amount)).collect();
    for (reference, payment) in &payments {
        assert!(
            requested.contains(&(reference, Some(payment.amount))),
            "{reference}: {payment:?}"
        );
    }
    for operation in operations {
        let Operation {
            reference,
            amount,
            period,
            ..
        } = operation;
        let payment = payments.get(reference);
        let known_payment = payment.filter(|payment| {
            let is_earlier_receipt =
                |it: &Operation| it.period.end <= period.start && it.answer == payment.answer;
            payment.height <= operation.durable_height || operations.iter().any(is_earlier_receipt)
        });
        let earlier_requests = || requests().filter(|it| it.period.start < period.end);
        let mut attempts = earlier_requests().filter(|it| {
            it.reference == *reference && it.period.end + max_attempt_age > period.start
        });
        let is_true = match &operation.answer {
            answer @ Answer::Paid(..) => payment.is_some_and(|it| {
                it.answer == *answer && amount.is_none_or(|amount| amount == it.amount)
            }),
            Answer::NotFound => known_payment.is_none(),
            Answer::Pending => known_payment.is_none() && attempts.next().is_some(),
            Answer::OtherContents => match known_payment {
                Some(payment) => Some(payment.amount) != *amount,
                None => attempts.any(|it| it.amount != *amount),
            },
            Answer::PaidWithOtherContents => payment.is_some_and(|it| Some(it.amount) != *amount),
            Answer::Unknown => true,
        };
        assert!(is_true, "{operation:?} contradicts {payment:?}");
    }
}

fn collect_payments(blocks: &[Value]) -> BTreeMap<String, Payment> {
    let mut payments = BTreeMap::new();
    for block in blocks {
        for transfer in block["transfers"].as_array().unwrap() {
            let memo = hex::decode(transfer["memo"].as_str().unwrap()).unwrap();
            let payment = Payment {
                answer: Answer::from_position(&transfer["id"], &transfer["sequence"]),
                amount: transfer["amount"].as_u64().unwrap(),
                height: block["height"].as_u64().unwrap(),
            };
            let earlier = payments.insert(String::from_utf8(memo).unwrap(), payment);
            assert!(earlier.is_none(), "{transfer} repeats {earlier:?}");
        }
    }
    payments
}
