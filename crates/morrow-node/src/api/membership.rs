//! The methods of `morrow.v1.Membership`.

use std::sync::Arc;
use std::time::Duration;

use morrow_api::proto::{self, membership_server::Membership};
use morrow_core::Input;
use morrow_crypto::{Bls, Digest, KeySet};
use morrow_types::{
    Configuration, Envelope, Inventory, MemberId, Message, PROTOCOL_VERSIONS, Package, RangeList,
    encode,
};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tonic::{Request, Response, Result, Status};

use super::Api;
use super::client::Client;
use super::document_service::{call_store, list_member_records};
use super::service::get_client;

const SYNC_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct MembershipService {
    api: Arc<Api>,
    /// One package is verified at a time, which bounds the CPU time that clients can use.
    verification_lock: Arc<Mutex<()>>,
}

impl MembershipService {
    pub fn new(api: Arc<Api>) -> Self {
        Self {
            api,
            verification_lock: Arc::default(),
        }
    }

    /// Returns whether the package with `digest` is synced, or its `configuration` is the latest.
    fn holds_package(&self, digest: Digest, configuration: Digest) -> bool {
        let snapshot = self.api.snapshot.get();
        let latest = snapshot.membership.handovers.last();
        (snapshot.status.packages.iter()).any(|change| change.package_digests.contains(&digest))
            || latest.is_some_and(|handover| handover.certified.header.proposal == configuration)
    }
}

/// Clients take turns at `lock`, however many calls each has open.
pub(super) async fn acquire_turn(lock: &Arc<Mutex<()>>, client: &Client) -> OwnedMutexGuard<()> {
    let _guard = client.package_lock.lock().await;
    lock.clone().lock_owned().await
}

fn verify_package(package: &Package, current: &Configuration) -> anyhow::Result<()> {
    package.verify(current)?;
    let Configuration { change, threshold } = &*package.configuration;
    KeySet::<Bls>::new(threshold, &change.get_identities())?;
    Ok(())
}

pub(super) fn encode_ids(ids: &[MemberId]) -> Vec<u32> {
    ids.iter().map(|id| id.0.into()).collect()
}

#[tonic::async_trait]
impl Membership for MembershipService {
    async fn get_handover(
        &self,
        request: Request<proto::GetHandoverRequest>,
    ) -> Result<Response<proto::GetHandoverResponse>> {
        let snapshot = self.api.snapshot.get();
        Ok(self
            .api
            .documents
            .find_handover(&snapshot.membership.handovers, request.into_inner()))
    }

    async fn get_generation(
        &self,
        request: Request<proto::GetGenerationRequest>,
    ) -> Result<Response<proto::GetGenerationResponse>> {
        Ok(self
            .api
            .documents
            .find_generation(request.get_ref().after_ms))
    }

    async fn submit_package(
        &self,
        request: Request<proto::SubmitPackageRequest>,
    ) -> Result<Response<proto::SubmitPackageResponse>> {
        let package: Package = borsh::from_slice(&request.get_ref().package).map_err(|error| {
            Status::invalid_argument(format!("the package is malformed: {error}"))
        })?;
        let (digest, configuration) = (
            package.compute_digest(),
            package.configuration.compute_digest(),
        );
        let client = get_client(&request)?;
        let guard = acquire_turn(&self.verification_lock, &client).await;
        let (api, snapshot) = (self.api.clone(), self.api.snapshot.get());
        if self.holds_package(digest, configuration) {
            drop(guard);
        } else {
            let submit = move || {
                let _guard = guard;
                verify_package(&package, &snapshot.membership.configuration)?;
                api.inputs.send(Input::Message {
                    from: api.own_sender,
                    message: Envelope::new(
                        snapshot.status.epoch,
                        Message::Package(Arc::new(package)),
                    ),
                });
                anyhow::Ok(())
            };
            let result = tokio::task::spawn_blocking(submit)
                .await
                .map_err(|_| Status::unavailable("the validator is stopping"))?;
            result.map_err(|error| Status::invalid_argument(error.to_string()))?;
        }
        let wait_for_sync = async {
            while !self.holds_package(digest, configuration) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(SYNC_TIMEOUT, wait_for_sync).await;
        result.map_err(|_| {
            Status::unavailable(format!(
                "the package was not synced within {SYNC_TIMEOUT:?}"
            ))
        })?;
        Ok(Response::new(proto::SubmitPackageResponse {}))
    }

    async fn list_member_records(
        &self,
        request: Request<proto::ListMemberRecordsRequest>,
    ) -> Result<Response<proto::ListMemberRecordsResponse>> {
        call_store(&self.api, request, |store, request| {
            Ok(store.read_set(|set| list_member_records(set, &request)))
        })
        .await
    }

    async fn get_membership(
        &self,
        _: Request<proto::GetMembershipRequest>,
    ) -> Result<Response<proto::GetMembershipResponse>> {
        let snapshot = self.api.snapshot.get();
        let change = &snapshot.membership.configuration.change;
        let encode_heights = |id: MemberId, select: fn(&Inventory) -> RangeList| {
            let peer = snapshot.status.peers.get(id.as_usize())?;
            let claim = peer.claim.as_ref().filter(|_| peer.is_healthy)?;
            Some(encode(&select(&claim.inventory)).into())
        };
        let members = change.members.iter().map(|member| proto::Member {
            id: member.id.0.into(),
            name: member.name.clone(),
            indexed_heights: encode_heights(member.id, |it| it.indexed.clone()).unwrap_or_default(),
            stored_heights: encode_heights(member.id, Inventory::list_stored_heights)
                .unwrap_or_default(),
        });
        let packages = snapshot
            .status
            .packages
            .iter()
            .map(|package| proto::PendingPackage {
                digest: package.digest.0.to_vec().into(),
                activation_ms: package.activation_ms,
                unprepared: encode_ids(&package.unprepared),
                skipped: encode_ids(&package.skipped),
                reported: encode_ids(&package.reported),
            });
        Ok(Response::new(proto::GetMembershipResponse {
            epoch: change.epoch,
            members: members.collect(),
            min_protocol_version: *PROTOCOL_VERSIONS.start(),
            max_protocol_version: crate::upgrade::get_protocol_version(),
            packages: packages.collect(),
        }))
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;

    use super::*;
    use crate::Limits;
    use crate::metrics::Metrics;

    #[tokio::test]
    async fn package_waits_for_one_queued_package_of_another_client() {
        let clients = Client::create_all(&Limits::default(), 32, &Metrics::new().unwrap());
        let lock = Arc::default();
        let guard = acquire_turn(&lock, &clients[0]).await;
        let mut calls = [0, 0, 0, 1].map(|index| Box::pin(acquire_turn(&lock, &clients[index])));
        for call in &mut calls {
            assert!(poll!(call).is_pending());
        }
        drop(guard);
        for index in [0, 3, 1, 2] {
            assert!(poll!(&mut calls[index]).is_ready(), "index={index}");
        }
    }
}
