//! The card with which a validator answers a proposer's request.

use anyhow::{Context, Result};
use morrow_client::get_unix_ms;
use morrow_crypto::{PublicKey, Signature};
use morrow_dkg::{Card, ChangeCard};
use morrow_keys::{CardFile, CardRole, CardSecret, list_card_files};
use morrow_node::{DocumentSet, LocalValidator};
use morrow_types::{Configuration, Document, EpochMember, Topic, encode};

use crate::member_record::find_record;
use crate::reconfigure::{DocumentAccess, KeyStore};

/// A card answers every request for this long, so that requests cannot fill the key directory.
const CARD_REUSE_MS: u64 = 24 * 3600 * 1000;

#[derive(Default)]
pub struct CardWriter {
    answered_requests: Vec<Signature>,
    /// The epoch and the secrets of a card whose publication has failed. New ones for each retry would
    /// add a file and a wrapping key each time.
    unpublished_secrets: Option<(u64, [CardSecret; 2])>,
}

/// Returns the valid card that the validator of `member` has published, after its time of creation.
pub fn find_published_card(set: &DocumentSet, member: &EpochMember) -> Option<(u64, ChangeCard)> {
    let current = set.get_scope().get_current();
    let document = set.find_document(
        Topic::Card {
            epoch: current.change.epoch + 1,
        },
        member.identity,
    )?;
    let card: ChangeCard = document.decode_body().ok()?;
    let is_valid = (
        card.network,
        card.member,
        card.keys.identity,
        card.admin_key,
        &card.keys.name,
    ) == (
        current.change.network,
        Some(member.id),
        member.identity,
        member.admin_key,
        &member.name,
    ) && card.is_fresh(current)
        && card.validate(current).is_ok();
    is_valid.then_some((document.version, card))
}

/// Returns whether a validator answers a request with its `card` of `created_ms`. Once an approved
/// change has used a card, its wrapping key may be destroyed.
pub fn is_card_reusable(set: &DocumentSet, (created_ms, card): &(u64, ChangeCard)) -> bool {
    let mut approved = set.iter_pending_changes().filter(|it| it.is_approved());
    get_unix_ms().saturating_sub(*created_ms) < CARD_REUSE_MS
        && !approved.any(|it| it.proposal.cards.contains(card))
}

impl CardWriter {
    pub fn answer_requests(&mut self, validator: &LocalValidator) -> Result<()> {
        let (current, requests) = validator.read_documents(|set| {
            let current = set.get_scope().get_current().clone();
            let topic = Topic::CardRequest {
                epoch: current.change.epoch + 1,
            };
            let find_request =
                |identity: PublicKey| Some(set.find_document(topic, identity)?.signature);
            let requests = Vec::from_iter(
                current
                    .change
                    .get_identities()
                    .into_iter()
                    .filter_map(find_request),
            );
            (current, requests)
        });
        if requests
            .iter()
            .any(|it| !self.answered_requests.contains(it))
            && let Some(member) = current.change.find_member(validator.get_member())
            && !has_usable_card(validator, member)?
        {
            publish_card(validator, &current, member, &mut self.unpublished_secrets)?;
        }
        self.unpublished_secrets = None;
        self.answered_requests = requests;
        Ok(())
    }
}

/// A restored key directory can lack the secrets of a card that peers still hold.
fn has_usable_card(validator: &LocalValidator, member: &EpochMember) -> Result<bool> {
    let published = validator.read_documents(|set| {
        find_published_card(set, member).filter(|it| is_card_reusable(set, it))
    });
    let Some((_, card)) = published else {
        return Ok(false);
    };
    let directory = validator.get_setup().config.to_key_directory();
    let files = list_card_files(&directory)?;
    let has_secret = |key: &[u8]| {
        let has_key = |file: &&CardFile| file.get_encryption_key().is_some_and(|it| it.0 == key);
        (files.iter().filter(has_key)).any(|it| it.read_secret(&directory).is_ok())
    };
    Ok(has_secret(&card.keys.encryption_keys) && has_secret(&card.next_encryption_key.0))
}

fn publish_card(
    validator: &LocalValidator,
    current: &Configuration,
    member: &EpochMember,
    secrets: &mut Option<(u64, [CardSecret; 2])>,
) -> Result<()> {
    let identity = validator
        .find_identity(member.identity)
        .context("the current identity key is not loaded")?;
    let store = KeyStore::open(&validator.get_setup().config_path)?;
    let peer = &store.config.peer;
    let address = (find_record(validator, member.admin_key).map(|(_, record)| record.peer_address))
        .or_else(|| {
            peer.addresses
                .get(member.id.as_usize())
                .filter(|it| !it.is_empty())
                .cloned()
        })
        .unwrap_or_else(|| peer.listen.to_string());
    let epoch = current.change.epoch;
    secrets.take_if(|(it, _)| *it != epoch);
    let generate_secrets = || {
        (
            epoch,
            [(); 2].map(|()| CardSecret::generate(identity.clone())),
        )
    };
    let (_, [secret, next_secret]) = secrets.get_or_insert_with(generate_secrets);
    let keys = Card::create_with_identity(&secret.decryption, &identity, &member.name, &address)?;
    let next_key = next_secret.decryption.derive_encryption_key();
    let mut card = ChangeCard::new(current, Some(member.id), member.admin_key, keys, next_key);
    card.sign_with_identity(&identity);
    store.reserve_directory()?;
    secret.save(
        &store.key_directory,
        CardRole::Current,
        current.change.epoch,
    )?;
    next_secret.save(&store.key_directory, CardRole::Next, current.change.epoch)?;
    let topic = Topic::Card {
        epoch: current.change.epoch + 1,
    };
    let version = validator.choose_version(topic, member.identity);
    validator.publish_document(Document::sign(
        card.network,
        topic,
        &identity,
        version,
        encode(&card),
    ))
}
