//! What admins do in a change that validators carry out: propose, approve, skip and watch it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use morrow_crypto::{Digest, hash_parts};
use morrow_dkg::{ChangeCard, ChangeProposal, ProposedChange};
use morrow_node::{PublishedChange, list_own_client_subjects};
use morrow_types::{Document, EpochMember, MemberId, SkipStatement, Topic, encode};
use serde_json::json;

use super::agent::{find_published_card, is_card_reusable};
use super::approve::check_own_card;
use super::confirmation::check_confirmation_codes;
use super::description::{describe_change, format_member, format_members};
use super::propose::{draft_change, load_cards};
use super::ready::{describe_skip_list, sort_members};
use super::submit::query_unprepared_members;
use super::{
    AdminSigner, Approver, ChangeRequest, ChangeStatus, DocumentAccess, EpochSource, KeyStore,
    RemoteDocuments, RunningNetwork, SigningOutcome,
};
use crate::member_record::find_record;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Publishes the change that `request` makes, in place of this member's earlier proposal. With
/// `card_timeout`, the change has a fresh key, and validators get that long to send their cards.
pub fn publish_change(
    network: RunningNetwork,
    store: &KeyStore,
    request: &ChangeRequest,
    card_timeout: Option<Duration>,
) -> Result<ProposedChange> {
    let network = Arc::new(network);
    let (source, documents) = (
        EpochSource::Network(network.clone()),
        RemoteDocuments::fetch(&network)?,
    );
    let current = documents.read_documents(|set| set.get_scope().get_current().clone());
    let identity = (current
        .change
        .members
        .iter()
        .find_map(|it| store.keys.find_identity(it.identity)))
    .context("no key file of --config belongs to a current member")?;
    let publish_body = |topic, body| {
        let version = documents.choose_version(topic, identity.public_key());
        documents.publish_document(Document::sign(
            current.change.network,
            topic,
            &identity,
            version,
            body,
        ))
    };
    let (epoch, mut cards) = (
        current.change.epoch + 1,
        load_cards(&request.card_paths, &current)?,
    );
    if let Some(timeout) = card_timeout {
        publish_body(Topic::CardRequest { epoch }, Vec::new())?;
        let members = (current.change.members.iter()).filter(|it| {
            !request.removed_members.contains(&it.id)
                && cards.iter().all(|card| card.member != Some(it.id))
        });
        cards.extend(collect_cards(
            &documents,
            &Vec::from_iter(members),
            timeout,
        )?);
    }
    let (file, proposed) = draft_change(&source, request, |_| Ok(cards))?;
    publish_body(
        Topic::Proposal { epoch },
        encode(&ChangeProposal {
            change: file.change,
            cards: file.cards,
        }),
    )?;
    Ok(proposed)
}

fn collect_cards(
    documents: &RemoteDocuments,
    members: &[&EpochMember],
    timeout: Duration,
) -> Result<Vec<ChangeCard>> {
    let start = Instant::now();
    loop {
        let (cards, reusable_count) = documents.read_documents(|set| {
            let cards =
                Vec::from_iter(members.iter().filter_map(|it| find_published_card(set, it)));
            let count = cards.iter().filter(|it| is_card_reusable(set, it)).count();
            (cards, count)
        });
        if reusable_count == members.len() || start.elapsed() >= timeout {
            return Ok(cards.into_iter().map(|(_, card)| card).collect());
        }
        std::thread::sleep(POLL_INTERVAL);
        documents.fetch_updates(false)?;
    }
}

/// A published change that can end the current epoch.
pub struct PendingChange<'a> {
    documents: &'a RemoteDocuments<'a>,
    digest: Digest,
    proposed: ProposedChange,
}

impl<'a> PendingChange<'a> {
    /// Returns every pending change.
    pub fn list(documents: &'a RemoteDocuments<'a>) -> Result<Vec<Self>> {
        let verify_change = |it: &PublishedChange| {
            Ok(Self {
                documents,
                digest: it.digest,
                proposed: it.proposal.verify(it.parent.clone())?,
            })
        };
        documents.read_documents(|set| set.iter_pending_changes().map(verify_change).collect())
    }

    /// Fails unless the change with `digest` is pending.
    pub fn find(documents: &'a RemoteDocuments<'a>, digest: Digest) -> Result<Self> {
        (Self::list(documents)?.into_iter().find(|it| it.digest == digest))
            .with_context(|| format!("change {digest} is not pending: it is active, superseded, withdrawn or mistyped; nothing was signed"))
    }

    /// Lists every difference from the current configuration.
    pub fn describe(&self) -> String {
        describe_change(&self.proposed)
    }

    /// Publishes an approval. A joiner's, or one by the next admin key, counts toward no quorum, and
    /// only lets the member's own validator take part.
    pub fn approve(
        &self,
        confirmation_codes: &[String],
        approver: Approver,
        uses_next_admin_key: bool,
        signer: &AdminSigner,
    ) -> Result<SigningOutcome> {
        let next = &self.proposed.change;
        let member = match approver.find_member(&self.proposed.current.change) {
            Ok(member) if !uses_next_admin_key => member,
            _ => approver.find_member(next)?,
        };
        if let Some(store) = approver.get_store() {
            check_own_card(store, &self.proposed, member.id)?;
        }
        check_confirmation_codes(&self.proposed, confirmation_codes)?;
        let document = Document::new(
            Topic::Approval {
                epoch: next.epoch,
                change: self.digest,
            },
            member.admin_key,
            0,
            Vec::new(),
        );
        self.documents
            .publish_as_admin(document, signer, approver.get_store(), || {
                Ok(format!(
                    "Signed as {}.\n{}{}",
                    format_member(member),
                    self.describe_approvals(),
                    self.describe_remaining_clients(member)
                ))
            })
    }

    /// Only its sponsor knows that a certificate without `OU=morrow-joiner-ID` is another bank's.
    fn describe_remaining_clients(&self, member: &EpochMember) -> String {
        let (current, next) = (&self.proposed.current.change, &self.proposed.change);
        let has_removal = current.iter_member_ids().any(|id| next.has_departed(id));
        let subjects = find_record(self.documents, member.admin_key)
            .filter(|_| has_removal && !next.has_departed(member.id))
            .map_or(Vec::new(), |(_, record)| list_own_client_subjects(&record));
        if subjects.is_empty() {
            return String::new();
        }
        format!(
            "\nThese certificates in your member record keep their access. If a removed member holds one, run `morrow member publish --client` without it:\n  {}",
            subjects.join("\n  ")
        )
    }

    /// States the cost of activating without `skipped`. Fails if they exceed f.
    pub fn describe_skip_list(&self, skipped: &[MemberId]) -> Result<String> {
        describe_skip_list(&self.proposed, skipped)
    }

    /// Publishes a next admin's consent that the change activates without the `skipped` members.
    pub fn sign_skip_list(
        &self,
        skipped: &[MemberId],
        approver: Approver,
        signer: &AdminSigner,
    ) -> Result<SigningOutcome> {
        self.describe_skip_list(skipped)?;
        let (member, epoch) = (
            approver.find_member(&self.proposed.change)?,
            self.proposed.change.epoch,
        );
        let configuration = self.find_configuration().context(
            "at most f next members are ready; `morrow reconfigure status` says what they wait for",
        )?;
        let body = encode(&SkipStatement {
            configuration,
            members: sort_members(skipped),
        });
        let topic = Topic::Skip {
            epoch,
            change: self.digest,
            body_digest: hash_parts(&[&body]),
        };
        self.documents.publish_as_admin(
            Document::new(topic, member.admin_key, 0, body),
            signer,
            approver.get_store(),
            || {
                let count = self.documents.read_documents(|set| {
                    set.iter_documents()
                        .filter(|it| it.key.topic == topic)
                        .count()
                });
                let quorum = self.proposed.current.get_next_quorum(&self.proposed.change);
                Ok(format!(
                    "Signed as {}.\nThis list has {count} signatures, and a quorum is {quorum}.",
                    format_member(member)
                ))
            },
        )
    }

    fn find_configuration(&self) -> Option<Digest> {
        self.documents.read_documents(|set| {
            set.find_next_configuration(self.proposed.change.epoch, self.digest)
        })
    }

    fn list_missing_approvals(&self) -> Vec<&EpochMember> {
        let topic = Topic::Approval {
            epoch: self.proposed.change.epoch,
            change: self.digest,
        };
        let members = self.proposed.current.change.members.iter();
        self.documents.read_documents(|set| {
            members
                .filter(|it| set.find_document(topic, it.admin_key).is_none())
                .collect()
        })
    }

    fn describe_approvals(&self) -> String {
        super::signatures::describe_signatures(
            "approval",
            &self.proposed.current,
            &self.list_missing_approvals(),
        )
    }

    /// Says what the change does, how far it is, and who is missing.
    pub fn read_status(&self) -> Result<ChangeStatus> {
        let (current, next) = (&self.proposed.current, &self.proposed.change);
        let progress = self
            .documents
            .read_documents(|set| set.list_progress(self.digest));
        let (missing_approvals, configuration) =
            (self.list_missing_approvals(), self.find_configuration());
        let unready_ids = self
            .documents
            .read_documents(|set| set.list_unready_members(self.digest));
        let unready = Vec::from_iter(
            unready_ids
                .into_iter()
                .filter_map(|id| next.find_member(id)),
        );
        let unprepared = configuration
            .map(|it| query_unprepared_members(self.documents.network, next, it))
            .transpose()?
            .flatten();
        let is_approved =
            current.change.members.len() - missing_approvals.len() >= current.get_quorum();
        let stage = match configuration {
            _ if !is_approved => "approvals",
            None if next.has_fresh_key() => "resharing",
            _ if unprepared.is_none() => "readiness",
            _ => "submitted",
        };
        let mut lines = vec![self.describe(), self.describe_approvals()];
        lines.extend(unready.iter().filter(|_| is_approved).map(|member| {
            let description = match progress.get(&member.id) {
                None => "silent, or not approved by its admin",
                Some(it) if it.readiness.is_some() => {
                    "it has signed for another configuration than the others"
                }
                Some(it) => &it.description,
            };
            format!(
                "{} is not ready: {}",
                format_member(member),
                description.replace(char::is_control, " ")
            )
        }));
        lines.extend(
            unprepared
                .iter()
                .map(|it| format!("Validators that are not prepared: {}", format_members(it))),
        );
        let list_ids = |members: &[&EpochMember]| Vec::from_iter(members.iter().map(|it| it.id));
        Ok(ChangeStatus {
            text: format!("{}\nStage: {stage}", lines.join("\n")),
            json: json!({
                "digest": self.digest,
                "change": next,
                "stage": stage,
                "missing_approvals": list_ids(&missing_approvals),
                "missing_readiness": list_ids(&unready),
                "unprepared": unprepared.as_deref().map(list_ids),
            }),
        })
    }
}
