//! Damaged, foreign and oversized files.

use super::fixture::*;
use crate::dealing::draw_scalar;
use crate::message::{Body, Complaint, MAX_ENTRY_COUNT, Review};
use crate::verifiable_encryption::FullEncryption;
use crate::{
    Card, MAX_MESSAGE_BYTES, MemberSecret, Message, MessageError, Participant, Roster, RosterError,
    RosterFile,
};

#[test]
fn every_changed_byte_and_every_truncation_is_refused() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    ceremony.run_round(&mut message_set, 0..4, 0);
    for message in message_set.iter_messages_of(to_index(0)) {
        let bytes = message.as_bytes();
        for offset in 0..bytes.len() {
            let mut changed = bytes.to_vec();
            changed[offset] ^= 1;
            assert!(Message::decode(&ceremony.roster, &changed).is_err());
            assert!(Message::decode(&ceremony.roster, &bytes[..offset]).is_err());
        }
    }
}

#[test]
fn decode_names_the_cause() {
    let ((ceremony, _), (other, _)) = (Ceremony::new(4), Ceremony::new(4));
    let get_error = |bytes: &[u8]| Message::decode(&ceremony.roster, bytes).err().unwrap();
    let expected = MessageError::OtherCeremony(other.roster.get_id());
    assert_eq!(get_error(other.deal_honestly(0).as_bytes()), expected);
    let mut bytes = ceremony.deal_honestly(0).as_bytes().to_vec();
    bytes[10] = 3;
    assert_eq!(get_error(&bytes), MessageError::Version(3));
    assert_eq!(
        get_error(&vec![0; MAX_MESSAGE_BYTES + 1]),
        MessageError::TooLarge
    );
    let (identity, body) = (ceremony.members[1].get_identity(), Body::Reveal(Vec::new()));
    let forged = Message::sign(&ceremony.roster, to_index(0), identity, body);
    assert_eq!(get_error(forged.as_bytes()), MessageError::InvalidSignature);
}

#[test]
fn largest_honest_messages_are_within_the_limit() {
    let (ceremony, mut message_set) = Ceremony::new(300);
    let dealing = ceremony.deal_honestly(299);
    message_set.insert(dealing.clone());
    let complaint = Complaint {
        dealing: dealing.get_digest(),
        key: ceremony.disclose_key(&message_set, 0, &dealing.get_digest()),
    };
    let review = Review {
        accepted: Vec::new(),
        complaints: vec![complaint; MAX_ENTRY_COUNT],
    };
    let (small_ceremony, _) = Ceremony::new(4);
    let mut encryption =
        FullEncryption::encrypt(&small_ceremony.roster, to_index(0), |_| draw_scalar());
    encryption.ciphertexts = vec![encryption.ciphertexts[0].clone(); 300];
    assert!(
        dealing.as_bytes().len() + morrow_types::encode(&encryption).len() <= MAX_MESSAGE_BYTES
    );
    for message in [dealing, ceremony.sign(0, Body::Review(review))] {
        assert!(message.as_bytes().len() <= MAX_MESSAGE_BYTES);
    }
}

#[test]
fn roster_refuses_invalid_cards() {
    let secrets = generate_secrets(4);
    let file = create_roster_file(&secrets);
    let get_error = |change: &dyn Fn(&mut RosterFile)| {
        let mut file = file.clone();
        change(&mut file);
        Roster::new(file).unwrap_err().to_string()
    };
    let replace_card = |secret: &MemberSecret, name, address| {
        let card = Card::create(secret, name, address).unwrap();
        get_error(&|file| file.members[3] = card.clone())
    };
    assert!(replace_card(&secrets[0], "new", "new:1").contains("the identity"));
    assert!(replace_card(&secrets[3], "BANK-0", "new:1").contains("the name bank-0"));
    assert!(replace_card(&secrets[3], "new", "bank-0.example:7000").contains("the address"));
    assert!(get_error(&|file| file.members.truncate(3)).contains("3 members"));
    assert!(get_error(&|file| file.format_version = 3).contains("format_version is 3"));
    assert!(get_error(&|file| file.parameters.delay_bound_ms = 0).contains("delay_bound_ms"));
    assert!(get_error(&|file| file.members[1].encryption_keys[0] ^= 1).contains("signature"));
    assert!(get_error(&|file| file.members[1].encryption_keys.clear()).contains("encryption keys"));
    assert!(get_error(&|file| file.members[1].name = "a\nb".into()).contains(r#""a\nb""#));
    assert!(get_error(&|file| file.members[1].address = "a".into()).contains("HOST:PORT"));

    let non_member = Participant::new(&Roster::new(file).unwrap(), MemberSecret::generate());
    assert!(matches!(non_member.err(), Some(RosterError::NotMember(_))));
}
