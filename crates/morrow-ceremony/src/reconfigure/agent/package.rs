//! Assembles the packages of a change from the published signatures.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_node::{DocumentSet, PublishedChange};
use morrow_types::{
    AdminSignature, Configuration, MemberId, Package, SkipList, SkipStatement, Topic,
};

use crate::reconfigure::DocumentAccess;

/// Returns a package without a skip list if every member is ready, and one for each sufficient list.
pub fn assemble_packages(
    documents: &impl DocumentAccess,
    change: &PublishedChange,
    cards_digest: Digest,
    next: &Arc<Configuration>,
) -> Vec<Package> {
    let (progress, mut skip_lists) = documents.read_documents(|set| {
        (
            set.list_progress(change.digest),
            collect_skip_lists(set, change, next),
        )
    });
    skip_lists
        .retain(|members, signatures| !members.is_empty() && signatures.len() >= next.get_quorum());
    skip_lists.insert(Vec::new(), Vec::new());
    let mut readiness = Vec::from_iter(progress.into_iter().filter_map(|(member, it)| {
        Some(AdminSignature {
            member,
            signature: it.readiness?.signature,
        })
    }));
    skip_lists.retain(|members, _| members.len() + readiness.len() >= next.change.members.len());
    if skip_lists.is_empty() {
        return Vec::new();
    }
    let message = next.get_readiness_message();
    readiness.retain(|it| it.verify_readiness(&next.change, &message));
    let packages = skip_lists.into_iter().map(|(members, signatures)| Package {
        configuration: next.clone(),
        cards_digest,
        approvals: change.approvals.clone(),
        readiness: readiness.clone(),
        skip_list: SkipList {
            members,
            signatures,
        },
    });
    packages
        .filter(|package| package.verify(&change.parent).is_ok())
        .collect()
}

fn collect_skip_lists(
    set: &DocumentSet,
    change: &PublishedChange,
    next: &Configuration,
) -> BTreeMap<Vec<MemberId>, Vec<AdminSignature>> {
    let (mut lists, configuration) = (BTreeMap::<_, Vec<_>>::new(), next.compute_digest());
    for document in set.iter_documents() {
        if matches!(document.key.topic, Topic::Skip { change: digest, .. } if digest == change.digest)
            && let Ok(statement) = document.decode_body::<SkipStatement>()
            && statement.configuration == configuration
            && let Some(member) = next
                .change
                .members
                .iter()
                .find(|it| it.admin_key == document.key.author)
        {
            let signature = AdminSignature {
                member: member.id,
                signature: document.signature,
            };
            lists.entry(statement.members).or_default().push(signature);
        }
    }
    lists
}
