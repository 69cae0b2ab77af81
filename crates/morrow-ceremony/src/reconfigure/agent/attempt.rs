//! A next member's part in one approved change, from the approval of its own admin to the package.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use morrow_crypto::SigningKey;
use morrow_dkg::{MemberProgress, Message, ProposedChange, Roster, SignedReadiness};
use morrow_node::PublishedChange;
use morrow_types::{Configuration, Document, EpochMember, Package, Topic, encode};

use super::RETRY_INTERVAL;
use super::backup::run_backup_command;
use super::ceremony::{Ceremony, MessageReader};
use super::package::assemble_packages;
use crate::member_record::find_record;
use crate::reconfigure::addresses::update_addresses;
use crate::reconfigure::finish::store_share;
use crate::reconfigure::key_store::LocalChange;
use crate::reconfigure::ready::check_readiness;
use crate::reconfigure::{DocumentAccess, KeyStore};

enum Phase {
    /// No key file has been read.
    Start,
    AwaitingShare,
    HoldingShare(Arc<Configuration>),
    Ready(Arc<Configuration>),
}

pub struct Attempt {
    config_path: PathBuf,
    change: PublishedChange,
    proposed: ProposedChange,
    /// `None` if the change keeps the group key.
    roster: Option<Arc<Roster>>,
    /// This member in the next epoch.
    member: EpochMember,
    identity: Option<SigningKey>,
    phase: Phase,
    ceremony: Option<Ceremony>,
    complaint_reader: MessageReader,
    progress: MemberProgress,
    assembled_at: Option<Instant>,
    /// When the member last had its share of this change, and no card that loads.
    card_missed_at: Option<Instant>,
}

impl Attempt {
    pub fn new(
        config_path: &Path,
        change: PublishedChange,
        member: EpochMember,
        documents: &impl DocumentAccess,
    ) -> Self {
        let proposed = (change.proposal.verify(change.parent.clone()))
            .expect("the set has verified the proposal");
        let progress =
            documents.read_documents(|set| set.list_progress(change.digest).remove(&member.id));
        Self {
            config_path: config_path.to_owned(),
            roster: proposed.create_roster(&change.approvals).ok().map(Arc::new),
            complaint_reader: MessageReader::new(change.digest),
            progress: progress.unwrap_or_default(),
            identity: None,
            phase: Phase::Start,
            ceremony: None,
            assembled_at: None,
            card_missed_at: None,
            change,
            proposed,
            member,
        }
    }

    pub fn get_change(&self) -> &PublishedChange {
        &self.change
    }

    pub fn get_description(&self) -> &str {
        &self.progress.description
    }

    /// Returns whether the member takes part, which needs its own admin's approval or the handover.
    pub fn has_started(&self) -> bool {
        !matches!(self.phase, Phase::Start)
    }

    pub fn is_ready(&self) -> bool {
        matches!(self.phase, Phase::Ready(_))
    }

    /// Takes every step that is possible now, and publishes the member's progress or its error.
    pub fn advance(&mut self, documents: &impl DocumentAccess) -> Result<()> {
        let (epoch, change) = (self.proposed.change.epoch, self.change.digest);
        let (is_active, has_own_approval) = documents.read_documents(|set| {
            // A member that replaces its admin key may have lost the current one.
            let mut entries = self
                .proposed
                .current
                .change
                .find_member(self.member.id)
                .into_iter()
                .chain([&self.member]);
            (
                set.get_scope().get_current().change.epoch >= epoch,
                entries.any(|it| {
                    set.find_document(Topic::Approval { epoch, change }, it.admin_key)
                        .is_some()
                }),
            )
        });
        if !is_active && !has_own_approval {
            self.progress.description = "waiting for the approval of this member's admin".into();
            return Ok(());
        }
        let result = self.take_steps(documents, is_active);
        if result.is_err() {
            // The cause can name local paths and quote a key service.
            self.progress.description = "a step has failed, and its log names the cause".into();
        }
        if is_active {
            return result;
        }
        result.and(self.publish_progress(documents))
    }

    fn take_steps(&mut self, documents: &impl DocumentAccess, is_active: bool) -> Result<()> {
        if let Phase::Start = self.phase {
            self.load_keys()?;
        }
        if let Some(roster) = self.roster.clone() {
            let is_needed = !is_active
                || matches!(self.phase, Phase::AwaitingShare)
                || self
                    .complaint_reader
                    .read_messages(documents, &roster)
                    .iter()
                    .any(Message::has_complaint);
            if is_needed {
                self.advance_ceremony(documents, roster, is_active)?;
            } else {
                self.ceremony = None;
            }
        }
        if let Phase::HoldingShare(next) = &self.phase {
            let next = next.clone();
            if !is_active {
                self.sign_readiness(documents, &next)?;
            } else if self.roster.is_some() {
                run_backup_command(&KeyStore::open(&self.config_path)?)?;
            }
            self.phase = Phase::Ready(next);
        }
        if self.is_ready() {
            self.progress.description = "ready".into();
        }
        Ok(())
    }

    fn load_keys(&mut self) -> Result<()> {
        let (store, change) = (KeyStore::open(&self.config_path)?, &self.proposed.change);
        self.identity = store.find_any_identity(self.member.identity);
        let latest = store.read_latest_configuration()?;
        self.phase = if !change.has_fresh_key() {
            let threshold = self.proposed.current.threshold.clone();
            Phase::HoldingShare(Arc::new(Configuration {
                change: change.clone(),
                threshold,
            }))
        } else if latest.change.epoch >= change.epoch && store.keys.find_share(&latest).is_some() {
            Phase::Ready(latest)
        } else {
            Phase::AwaitingShare
        };
        Ok(())
    }

    fn advance_ceremony(
        &mut self,
        documents: &impl DocumentAccess,
        roster: Arc<Roster>,
        is_active: bool,
    ) -> Result<()> {
        let mut ceremony = match self.ceremony.take() {
            Some(ceremony) => ceremony,
            None if self
                .card_missed_at
                .is_some_and(|it| it.elapsed() < RETRY_INTERVAL) =>
            {
                return Ok(());
            }
            None => {
                let round = self.progress.requested_round.unwrap_or(0);
                let store = KeyStore::open(&self.config_path)?;
                match Ceremony::open(&store, &self.change, roster, round) {
                    Ok(ceremony) => ceremony,
                    Err(error) => return self.continue_without_card(&store, error),
                }
            }
        };
        // The key service may have failed during the first search for the identity.
        (self.identity).get_or_insert_with(|| ceremony.participant.get_identity().clone());
        self.progress.description = ceremony.advance(documents, &self.change, is_active)?;
        self.progress.requested_round = Some(ceremony.get_requested_round());
        let ceremony = self.ceremony.insert(ceremony);
        let message_set = &ceremony.state.message_set;
        if let Phase::AwaitingShare = self.phase
            && let Some(next) = message_set.get_decided_configuration()
            && (is_active || message_set.is_complete())
            && ceremony.participant.compute_share(message_set).is_ok()
        {
            let store = KeyStore::open(&self.config_path)?;
            let latest_epoch = store.read_latest_configuration()?.change.epoch;
            let change = LocalChange {
                proposed: self.proposed.clone(),
                latest_epoch,
            };
            let mut lines = store_share(
                &store,
                &change,
                message_set,
                (&ceremony.card, &ceremony.participant),
                None,
                documents.get_network(),
            )?;
            lines.extend(update_addresses(&store, &self.proposed, |member| {
                Ok(find_record(documents, member.admin_key)
                    .context("it has no record")?
                    .1
                    .peer_address)
            })?);
            lines.iter().for_each(|line| tracing::info!("{line}"));
            self.phase = Phase::HoldingShare(next.into());
        }
        Ok(())
    }

    /// A card's wrapping key may be destroyed once every member has its share, which is then all that
    /// this member needs. Returns `error` unless that is its cause.
    fn continue_without_card(&mut self, store: &KeyStore, error: anyhow::Error) -> Result<()> {
        let mut stored = store.keys.shares.iter().map(|it| &it.configuration);
        let next = (stored.find(|it| it.change == self.proposed.change))
            .filter(|_| store.card_error.get().is_some())
            .ok_or(error)?;
        if let Phase::AwaitingShare = self.phase {
            self.phase = Phase::HoldingShare(next.clone());
        }
        self.card_missed_at = Some(Instant::now());
        Ok(())
    }

    fn sign_readiness(
        &mut self,
        documents: &impl DocumentAccess,
        next: &Configuration,
    ) -> Result<()> {
        let configuration = next.compute_digest();
        if self
            .progress
            .readiness
            .is_some_and(|it| it.configuration == configuration)
        {
            return Ok(());
        }
        let current_key = (self.proposed.current.change.find_member(self.member.id))
            .map(|it| it.admin_key)
            .filter(|key| *key != self.member.admin_key);
        ensure!(
            documents.read_documents(|set| {
                set.find_next_record(self.member.admin_key).is_some()
                    || current_key.is_none_or(|key| set.find_document(Topic::Record, key).is_none())
            }),
            "the next admin key has signed no member record in this epoch; run `morrow member publish --next-admin-key` with every field of the record"
        );
        let store = KeyStore::open(&self.config_path)?;
        ensure!(
            store.keys.find_share(next).is_some(),
            "this member has no share for epoch {}",
            next.change.epoch
        );
        check_readiness(&store, &self.proposed, self.member.id)?;
        if let Some(config) = documents.get_loaded_api_config() {
            (config.check_client_members(&self.proposed.change, self.member.id))
                .context("the validator has not loaded its edited configuration")?;
        }
        if self.roster.is_some() {
            run_backup_command(&store)?;
        }
        self.identity =
            (self.identity.take()).or_else(|| store.find_any_identity(self.member.identity));
        let identity = self
            .identity
            .as_ref()
            .context("no key file has the next identity key")?;
        let signature = identity.sign(&next.get_readiness_message());
        self.progress.readiness = Some(SignedReadiness {
            configuration,
            signature,
        });
        Ok(())
    }

    fn publish_progress(&self, documents: &impl DocumentAccess) -> Result<()> {
        let (next, body, author) = (
            &self.proposed.change,
            encode(&self.progress),
            self.member.identity,
        );
        let topic = Topic::Progress {
            epoch: next.epoch,
            change: self.change.digest,
        };
        let is_published = documents.read_documents(|set| {
            set.find_document(topic, author)
                .is_some_and(|it| it.body == body)
        });
        let Some(identity) = self.identity.as_ref().filter(|_| !is_published) else {
            return Ok(());
        };
        documents.publish_document(Document::sign(
            next.network,
            topic,
            identity,
            documents.choose_version(topic, author),
            body,
        ))
    }

    /// Returns the complete packages of a pending change, at most once in each retry interval.
    pub fn take_due_packages(&mut self, documents: &impl DocumentAccess) -> Vec<Package> {
        let Phase::Ready(next) = &self.phase else {
            return Vec::new();
        };
        if self
            .assembled_at
            .is_some_and(|time| time.elapsed() < RETRY_INTERVAL)
            || documents.read_documents(|set| set.get_scope().get_current().change.epoch)
                >= self.proposed.change.epoch
        {
            return Vec::new();
        }
        let packages = assemble_packages(
            documents,
            &self.change,
            self.proposed.compute_cards_digest(),
            next,
        );
        self.assembled_at = (!packages.is_empty()).then(Instant::now);
        packages
    }
}
