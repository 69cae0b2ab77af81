//! The layout, limits and key of a transfer.

use morrow_crypto::{PublicKey, SigningKey};
use morrow_types::{
    Currency, MAX_MEMO_BYTES, MAX_TRANSFER_BYTES, Transfer, TransferError, TransferFields,
    TransferId, TransferKey, TransferList,
};

use crate::fixture::{CREATED_MS, Fixture, create_account, create_fields};

#[test]
fn the_layout_is_the_documented_one() {
    let (transfer, fields) = (Fixture::new().sign_transfer(0), create_fields(0));
    let transfer = transfer.to_ref();
    let expected = [
        fields.id.as_bytes(),
        &fields.sender.0[..],
        &[4; 32],
        &[2, 1, 0, 0, 0, 0, 0, 0],
        b"EUR\x04\x00memo",
    ];
    assert_eq!(transfer.get_contents(), expected.concat());
    assert_eq!(transfer.as_bytes()[97..], transfer.get_signature().0);
    let decoded = TransferFields {
        id: transfer.get_id(),
        sender: transfer.get_sender(),
        receiver: transfer.get_receiver(),
        amount: transfer.get_amount(),
        currency: transfer.get_currency(),
        memo: transfer.get_memo().to_vec(),
    };
    assert_eq!(decoded, fields);
    assert_eq!(decoded.id.get_created_ms(), CREATED_MS);
}

#[test]
fn the_longest_memo_passes_and_one_more_byte_is_refused() {
    let network = Fixture::new().network;
    let sign = |length| {
        let memo = vec![0; length];
        TransferFields {
            memo,
            ..create_fields(0)
        }
        .sign(&network, &create_account())
    };
    let mut bytes = sign(MAX_MEMO_BYTES).unwrap().to_bytes().to_vec();
    assert_eq!(bytes.len(), MAX_TRANSFER_BYTES);
    assert!(Transfer::decode(bytes.clone().into()).is_ok());
    let expected = Err(TransferError::MemoTooLong(MAX_MEMO_BYTES + 1));
    assert_eq!(sign(MAX_MEMO_BYTES + 1), expected);
    bytes[91] = 1;
    bytes.push(0);
    assert_eq!(Transfer::decode(bytes.into()), expected);
}

#[test]
fn a_list_decodes_only_at_transfer_boundaries() {
    let fixture = Fixture::new();
    let transfers = [0, 1, 2].map(|serial| fixture.sign_transfer(serial));
    let list: TransferList = transfers.iter().map(Transfer::to_ref).collect();
    let size = transfers[0].to_bytes().len();
    for length in 0..=3 * size {
        let prefix = list.as_bytes().slice(..length);
        assert_eq!(Transfer::decode(prefix.clone()).is_ok(), length == size);
        let count = TransferList::decode(prefix).ok().map(|list| list.len());
        assert_eq!(count, (length % size == 0).then_some(length / size));
    }
    assert_eq!(list.get(2), Some(transfers[2].to_ref()));
    assert_eq!([3, 4, usize::MAX].map(|index| list.get(index)), [None; 3]);
}

#[test]
fn only_version_7_ids_and_three_letter_currencies_parse() {
    let id = create_fields(0xab).id;
    assert_eq!(id.to_string().to_uppercase().parse(), Ok(id));
    let version_4 = "9b1deb4d-3b7d-4bad-9bdd-2b0d7b3dcb6d";
    for text in [version_4, "01a3185c-5000-7000-0000-000000000000", "", "x"] {
        assert!(text.parse::<TransferId>().is_err(), "{text}");
        assert!(serde_json::from_value::<TransferId>(text.into()).is_err());
    }
    assert_eq!("eUr".parse::<Currency>().unwrap().to_string(), "EUR");
    for text in ["", "EU", "EURO", "E1R", "€", "EU "] {
        assert!(text.parse::<Currency>().is_err(), "{text}");
    }
}

#[test]
fn the_key_depends_on_sender_and_id_alone() {
    let (network, fields) = (Fixture::new().network, create_fields(0));
    let key = TransferKey::new(&fields.sender, &fields.id);
    assert_eq!(u64::from(key.second), CREATED_MS / 1000);
    let changed = TransferFields {
        amount: 1,
        ..fields.clone()
    };
    let changed = changed
        .sign(&network, &SigningKey::from_seed([7; 32]))
        .unwrap();
    assert_eq!(changed.to_ref().compute_key(), key);
    assert_eq!(
        changed.to_ref().verify(&network),
        Err(TransferError::InvalidSignature)
    );
    assert_ne!(TransferKey::new(&PublicKey([1; 32]), &fields.id), key);
    assert_ne!(TransferKey::new(&fields.sender, &create_fields(1).id), key);
    assert_eq!(TransferKey::to_second(u64::MAX), u32::MAX);
}
