//! Writes a card: the public keys with which a member receives its next share.

use anyhow::{Context, Result, ensure};
use morrow_client::NodeList;
use morrow_crypto::{PublicKey, SigningKey};
use morrow_dkg::{Card, CardState, ResharingCard};
use morrow_node::MemberKeys;
use morrow_types::{Change, EpochMember, MemberId};

use super::card_secret::CardSecret;
use super::joiner::save_node_list;
use super::{AdminSigner, KeyStore, RunningNetwork};
use crate::InvalidArgument;

/// What a card changes. Each `None` keeps the member's current value.
pub struct CardRequest {
    /// The member's name.
    pub name: Option<String>,
    /// `HOST:PORT` at which other validators connect.
    pub address: Option<String>,
    /// Whether the other members keep the card for a change in this member's absence.
    pub is_spare: bool,
    /// Whether to replace the identity key.
    pub has_new_identity: bool,
    /// The id of a member that has lost its key files.
    pub member: Option<MemberId>,
    /// The next admin key. The default is the signer's key, and then the current one.
    pub admin_key: Option<PublicKey>,
    /// The validators that a joiner's `finish` will ask whether the change is active.
    pub nodes: NodeList,
}

/// A card whose secret is not yet stored.
pub struct CardDraft<'a> {
    store: &'a KeyStore,
    card: ResharingCard,
    secret: CardSecret,
    epoch: u64,
    nodes: NodeList,
}

impl<'a> CardDraft<'a> {
    /// Creates a card with a new secret. Only a detached signature selects a stored, unused secret:
    /// that of the card which it signs.
    pub fn create(
        store: &'a KeyStore,
        network: &RunningNetwork,
        request: CardRequest,
        signer: &AdminSigner,
    ) -> Result<Self> {
        ensure!(
            store.genesis == network.genesis,
            "--config and the connection flags name different genesis files"
        );
        let current = network.fetch_configuration()?;
        let member = find_own_entry(store, &current.change, request.member)?;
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
        let sign_card = |secret: CardSecret| {
            let keys =
                Card::create_with_identity(&secret.decryption, &secret.identity, &name, &address)
                    .map_err(|error| InvalidArgument(error.to_string()))?;
            let admin_key = separate_admin_key.unwrap_or(keys.identity);
            let default_signer = (admin_key == keys.identity).then(|| secret.identity.clone());
            let mut card =
                ResharingCard::new(&current, member.map(|member| member.id), admin_key, keys);
            card.is_spare = request.is_spare;
            card.epoch = (!request.is_spare).then_some(current.change.epoch);
            card.sign_with_identity(&secret.identity);
            let signature =
                signer.sign_message(admin_key, default_signer, &card.get_signed_bytes())?;
            card.admin_signature = signature.unwrap_or(card.admin_signature);
            anyhow::Ok((card, secret))
        };
        let (card, secret) = match signer {
            AdminSigner::Detached(_) => (store.iter_card_secrets()?)
                .filter(|(file, _)| matches!(file.state, CardState::Unused { .. }))
                .find_map(|(_, secret)| sign_card(secret).ok())
                .with_context(|| store.describe_missing_card("the signature is not that of the admin key over an unused card; pass the same flags as with --write-message"))?,
            _ => sign_card(CardSecret::generate(identity))?,
        };
        Ok(Self {
            store,
            card,
            secret,
            epoch: current.change.epoch,
            nodes: request.nodes,
        })
    }

    /// Stores the secret and returns the card, which lacks its signature for [`AdminSigner::External`].
    pub fn store_secret(self) -> Result<ResharingCard> {
        MemberKeys::reserve_directory(&self.store.config, self.card.network)?;
        self.store.keys.mark_genesis_share(&self.store.config)?;
        if self.card.member.is_none() {
            save_node_list(self.store, self.nodes)?;
        }
        let (config, state) = (&self.store.config, CardState::Unused { epoch: self.epoch });
        let mut file = self.secret.describe_file(config, state);
        if !self.card.is_spare {
            file.mark_ordinary();
        }
        self.secret.save(config, &file)?;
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
