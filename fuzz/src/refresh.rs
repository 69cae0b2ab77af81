//! An approved refresh of a four-member network, with every message of its ceremony.

use std::sync::{Arc, LazyLock};

use morrow_crypto::{Bls, SigningKey};
use morrow_dkg::{
    Card, ChangeCard, ChangeFile, MemberSecret, Message, MessageSet, Participant, ProposedChange,
    Roster,
};
use morrow_types::{AdminSignature, Configuration, Genesis, MemberId, Package, Parameters};

pub struct Refresh {
    pub genesis: Genesis,
    pub identities: Vec<SigningKey>,
    pub file: ChangeFile,
    pub roster: Arc<Roster>,
    pub participants: Vec<Participant>,
    /// In the order in which they were written.
    pub messages: Vec<Message>,
    pub package: Package,
}

pub static REFRESH: LazyLock<Refresh> = LazyLock::new(|| {
    let (genesis, keys) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
    let (current, identities) = (
        Arc::new(Configuration::from_genesis(&genesis)),
        keys.identities,
    );
    let mut change = current.create_change();
    let create_secret = |id: u8| MemberSecret::from_bytes([id; 32].into());
    let cards = Vec::from_iter((0..).zip(&identities).map(|(id, key)| {
        let keys = Card::create_with_identity(
            &create_secret(id),
            key,
            &format!("bank-{id}"),
            &format!("bank-{id}.example:7000"),
        );
        let mut card = ChangeCard::new(
            &current,
            Some(MemberId(id.into())),
            key.public_key(),
            keys.unwrap(),
            create_secret(id + 4).derive_encryption_key(),
        );
        card.sign_with_identity(key);
        card.admin_signature = key.sign(&card.get_signed_bytes());
        card
    }));
    change.set_fresh_key(cards.iter().flat_map(ChangeCard::to_member_cards).collect());
    let sign_message = |message: Vec<u8>| {
        Vec::from_iter((0..).zip(&identities).map(|(id, key)| AdminSignature {
            member: MemberId(id),
            signature: key.sign(&message),
        }))
    };
    let proposed = ProposedChange::new(current, change.clone(), &cards).unwrap();
    let cards_digest = proposed.compute_cards_digest();
    let approvals = sign_message(change.get_approval_message(cards_digest));
    let roster = Arc::new(proposed.create_roster(&approvals).unwrap());
    let participants = Vec::from_iter((0..).zip(&identities).map(|(id, key)| {
        Participant::with_identity(&roster, create_secret(id), key.clone()).unwrap()
    }));

    let mut message_set = MessageSet::new(roster.clone());
    let mut messages = Vec::new();
    while let Some(message) = participants
        .iter()
        .find_map(|member| member.step(&message_set, &Default::default()).message)
    {
        message_set.insert(message.clone());
        messages.push(message);
    }
    let configuration = Arc::new(message_set.build_configuration().unwrap());
    let package = Package {
        skip_list: Default::default(),
        readiness: sign_message(configuration.get_readiness_message()),
        configuration,
        cards_digest,
        approvals,
    };
    Refresh {
        genesis,
        identities,
        file: ChangeFile {
            change,
            parent: None,
            cards,
        },
        roster,
        participants,
        messages,
        package,
    }
});
