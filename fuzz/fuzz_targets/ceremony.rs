//! A ceremony message that its author has edited and signed again neither panics another member
//! nor makes an honest member a cheater.

#![no_main]

use morrow_crypto::hash_parts;
use morrow_dkg::{Message, MessageSet};
use morrow_fuzz::apply_edits;
use morrow_fuzz::refresh::REFRESH;
use morrow_types::encode;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((&selector, edits)) = bytes.split_first() else {
        return;
    };
    let position = usize::from(selector) % REFRESH.messages.len();
    let original = &REFRESH.messages[position];
    let (author, member_count) = (original.get_author(), REFRESH.identities.len());
    let mut content = apply_edits(
        original.as_bytes().split_last_chunk::<64>().unwrap().0,
        edits,
    );
    let signed_bytes = encode(&("morrow/v1/dkg-message", hash_parts(&[&content])));
    content.extend(
        REFRESH.identities[author.as_usize() % member_count]
            .sign(&signed_bytes)
            .0,
    );
    let Ok(message) = Message::decode(&REFRESH.roster, &content) else {
        return assert_ne!(content, original.as_bytes());
    };
    let mut message_set = MessageSet::new(REFRESH.roster.clone());
    REFRESH.messages[..position]
        .iter()
        .cloned()
        .chain([message])
        .for_each(|message| message_set.insert(message));
    let member = &REFRESH.participants[(author.as_usize() + 1) % member_count];
    while let Some(message) = member.step(&message_set, &Default::default()).message {
        message_set.insert(message);
    }
    message_set.get_progress(message_set.get_round());
    assert!(
        message_set
            .get_faults()
            .keys()
            .all(|&cheater| cheater == author)
    );
    assert!(
        message_set
            .build_configuration()
            .is_none_or(|next| next == *REFRESH.package.configuration)
    );
});
