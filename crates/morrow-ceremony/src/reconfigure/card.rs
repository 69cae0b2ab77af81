//! Writes a card: the public keys with which a member receives its next share.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use morrow_client::NodeList;
use morrow_crypto::{PublicKey, SigningKey};
use morrow_dkg::{Card, ChangeCard, MemberSecret};
use morrow_keys::{CardRole, CardSecret, list_card_files};
use morrow_types::{Change, Configuration, EpochMember, MemberId};

use super::joiner::save_node_list;
use super::{AdminSigner, EpochSource, KeyStore};
use crate::InvalidArgument;

const CARD_ROLES: [CardRole; 2] = [CardRole::Current, CardRole::Next];

/// What a card changes. Each `None` keeps the member's current value.
pub struct CardRequest {
    /// The member's name.
    pub name: Option<String>,
    /// `HOST:PORT` at which other validators connect.
    pub address: Option<String>,
    /// Whether to replace the identity key.
    pub has_new_identity: bool,
    /// The id of a member that has lost its key files.
    pub member: Option<MemberId>,
    /// The next admin key. The default is the signer's key, and then the current one.
    pub admin_key: Option<PublicKey>,
    /// The validators that a joiner's `finish` will ask whether the change is active.
    pub nodes: Option<NodeList>,
}

/// A card whose secrets are not yet stored.
pub struct CardDraft<'a> {
    store: &'a KeyStore,
    card: ChangeCard,
    /// In the order of [`CARD_ROLES`].
    secrets: [CardSecret; 2],
    epoch: u64,
    /// The configuration that an offline change replaces.
    offline_parent: Option<Arc<Configuration>>,
    nodes: Option<NodeList>,
}

impl<'a> CardDraft<'a> {
    /// Creates a card with new secrets. Only a detached signature selects stored ones:
    /// those of the card which it signs.
    pub fn create(
        store: &'a KeyStore,
        source: &EpochSource,
        request: CardRequest,
        signer: &AdminSigner,
    ) -> Result<Self> {
        ensure!(
            store.genesis.to_network().generation == source.get_genesis().to_network().generation,
            "--config and the connection flags name different genesis files"
        );
        let current = source.fetch_configuration()?;
        let member = find_own_entry(store, &current.change, request.member)?;
        ensure!(
            member.is_some() || matches!(source, EpochSource::Network(_)),
            InvalidArgument(format!(
                "no key file belongs to a member of epoch {}, the latest in the data directory; a member that lost its keys passes --member and --new-identity, and a joiner needs a running network",
                current.change.epoch
            ))
        );
        if let (None, Some(nodes)) = (member, &request.nodes) {
            check_joiner_certificates(nodes, &current.change)?;
        }
        let (name, address) = request.resolve_name_and_address(store, member)?;
        let identity = match member {
            _ if request.has_new_identity => None,
            Some(member) => Some(find_identity(store, member)?),
            None => find_pending_identity(store, &current.change),
        };
        let separate_admin_key = request.admin_key.or(match signer {
            AdminSigner::Key(key) => Some(key.public_key()),
            // An identity key that is also the admin key passes that role to its replacement.
            _ => member
                .filter(|member| member.admin_key != member.identity)
                .map(|member| member.admin_key),
        });
        let sign_card = |secret: &CardSecret, next_secret: &CardSecret| {
            let keys =
                Card::create_with_identity(&secret.decryption, &secret.identity, &name, &address)
                    .map_err(|error| InvalidArgument(error.to_string()))?;
            let admin_key = separate_admin_key.unwrap_or(keys.identity);
            let default_signer = (admin_key == keys.identity).then(|| secret.identity.clone());
            let mut card = ChangeCard::new(
                &current,
                member.map(|member| member.id),
                admin_key,
                keys,
                next_secret.decryption.derive_encryption_key(),
            );
            card.sign_with_identity(&secret.identity);
            let signature =
                signer.sign_message(admin_key, default_signer, &card.get_signed_bytes())?;
            card.admin_signature = signature.unwrap_or(card.admin_signature);
            anyhow::Ok((card, [secret.clone(), next_secret.clone()]))
        };
        let (card, secrets) = if let AdminSigner::Detached(_) = signer {
            let files = list_card_files(&store.key_directory)?;
            let [current_secrets, next_secrets] = CARD_ROLES.map(|role| {
                let files = files.iter().filter(|file| file.get_role() == role);
                Vec::from_iter(files.filter_map(|file| store.load_card_secret(file)))
            });
            (current_secrets.iter())
                .find_map(|secret| next_secrets.iter().find_map(|next| sign_card(secret, next).ok()))
                .with_context(|| store.describe_missing_card("the signature is not that of the admin key over a stored card; pass the same flags as with --write-message"))?
        } else {
            let identity = identity.unwrap_or_else(|| MemberSecret::generate().derive_identity());
            let generate_secret = || CardSecret::generate(identity.clone());
            sign_card(&generate_secret(), &generate_secret())?
        };
        Ok(Self {
            store,
            card,
            secrets,
            epoch: current.change.epoch,
            offline_parent: matches!(source, EpochSource::DataDirectory { .. })
                .then(|| current.clone()),
            nodes: request.nodes,
        })
    }

    /// Stores the secrets and returns the card, which lacks its signature for [`AdminSigner::External`].
    pub fn store_secrets(self) -> Result<ChangeCard> {
        self.store.reserve_directory()?;
        if let Some(parent) = self.offline_parent {
            self.store
                .record_offline_change(parent, self.card.to_member_cards()?.current)?;
        }
        if let (None, Some(nodes)) = (self.card.member, self.nodes) {
            save_node_list(self.store, nodes)?;
        }
        for (secret, role) in self.secrets.iter().zip(CARD_ROLES) {
            secret.save(&self.store.key_directory, role, self.epoch)?;
        }
        Ok(self.card)
    }
}

impl CardRequest {
    fn resolve_name_and_address(
        &self,
        store: &KeyStore,
        member: Option<&EpochMember>,
    ) -> Result<(String, String), InvalidArgument> {
        let name = (self.name.as_ref().or(member.map(|member| &member.name)))
            .ok_or_else(|| InvalidArgument("no key file belongs to a current member: a joiner passes --name and --address, and a member that lost its keys --member and --new-identity".into()))?;
        let configured_address =
            member.and_then(|member| store.config.peer.addresses.get(usize::from(member.id.0)));
        let address = (self
            .address
            .as_ref()
            .or(configured_address)
            .filter(|address| !address.is_empty()))
        .ok_or_else(|| {
            InvalidArgument("peer.addresses has no entry for this member; pass --address".into())
        })?;
        Ok((name.clone(), address.clone()))
    }
}

/// Returns `None` for a joiner. It is recognized by identity, because the id in the share of its
/// failed attempt may since have gone to another joiner.
fn find_own_entry<'a>(
    store: &KeyStore,
    current: &'a Change,
    claimed_id: Option<MemberId>,
) -> Result<Option<&'a EpochMember>> {
    let Some(id) = claimed_id else {
        return Ok(current
            .members
            .iter()
            .find(|member| store.keys.find_identity(member.identity).is_some()));
    };
    let owner = store.keys.get_member().unwrap_or(id);
    ensure!(
        owner == id,
        "--member differs from member {owner}, which owns the key files"
    );
    (current.find_member(id).map(Some))
        .with_context(|| format!("member {id} is not in epoch {}", current.epoch))
}

/// Returns a joiner's identity key in an earlier attempt that can still activate. Its validator has
/// one connection to each peer, so it can be prepared for both attempts only under one identity.
fn find_pending_identity(store: &KeyStore, current: &Change) -> Option<SigningKey> {
    let share = store.keys.shares.last()?;
    (share.configuration.change.epoch > current.epoch).then(|| share.keys.identity.clone())
}

fn find_identity(store: &KeyStore, member: &EpochMember) -> Result<SigningKey> {
    (store.keys.find_identity(member.identity)).with_context(|| {
        format!(
            "no key file has identity key {}; pass --new-identity",
            member.identity
        )
    })
}

fn check_joiner_certificates(list: &NodeList, current: &Change) -> Result<()> {
    let listed = (list.nodes.iter()).filter_map(|it| Some(&it.tls.as_ref()?.certificate));
    let discovered =
        (list.member_records.iter()).filter_map(|it| Some(&it.tls.as_ref()?.certificate));
    (std::collections::BTreeSet::from_iter(listed.chain(discovered)).into_iter())
        .try_for_each(|path| morrow_node::check_joiner_certificate(path, current))
}
