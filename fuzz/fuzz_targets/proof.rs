//! Transfers, receipts and evidence have one encoding each, and no edited one verifies.

#![no_main]

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{PublicKey, SigningKey};
use morrow_fuzz::{FIXTURE, SUBJECT, apply_edits, create_chain, sign_vote};
use morrow_types::{
    Evidence, Receipt, Subject, Transfer, TransferFields, TransferId, TransferList, ValidatorIndex,
    View, encode,
};

/// A transfer, a receipt, and evidence against a validator that signed two proposals.
static VALID: LazyLock<[Vec<u8>; 3]> = LazyLock::new(|| {
    let key = SigningKey::from_seed([1; 32]);
    let fields = TransferFields {
        id: TransferId::new(1, &[2; 10]),
        sender: key.public_key(),
        receiver: PublicKey([3; 32]),
        amount: 4,
        currency: "EUR".parse().unwrap(),
        memo: vec![5; 6],
    };
    let other = Subject::Notarize {
        view: View(7),
        proposal: Default::default(),
    };
    let [first, second] = [SUBJECT, other].map(|subject| sign_vote(1, subject));
    let signer = ValidatorIndex(1);
    [
        encode(&fields.sign(&FIXTURE.network, &key).unwrap()),
        encode(&create_chain().0.get_block(3).get_receipt(9).unwrap()),
        encode(&Evidence::ConflictingVotes {
            signer,
            first,
            second,
        }),
    ]
});

/// Decodes `input` both as it is and as edits of `valid`.
fn check_value<T: BorshSerialize + BorshDeserialize>(
    valid: &[u8],
    input: &[u8],
    is_accepted: impl Fn(&T) -> bool,
) {
    for bytes in [input, &apply_edits(valid, input)] {
        if let Ok(value) = T::try_from_slice(bytes) {
            assert_eq!(encode(&value), bytes);
            assert_eq!(is_accepted(&value), bytes == valid);
        }
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (network, keys) = (&FIXTURE.network, &FIXTURE.keys);
    match bytes.split_first() {
        Some((0, input)) => check_value(&VALID[0], input, |t: &Transfer| {
            t.to_ref().verify(network).is_ok()
        }),
        Some((1, input)) => check_value(&VALID[1], input, |r: &Receipt| {
            r.verify(network, keys).is_ok()
        }),
        Some((2, input)) => check_value(&VALID[2], input, |e: &Evidence| {
            e.verify(network, keys).is_ok()
        }),
        _ => {
            if let Ok(list) = TransferList::decode(bytes.to_vec().into()) {
                assert_eq!(list.iter().collect::<TransferList>(), list);
            }
        }
    }
});
