//! The calls of `morrow.v1.Membership`.

use std::sync::Arc;

use morrow_api::proto::{self, membership_client::MembershipClient};
use morrow_types::{
    BranchPosition, Configuration, Genesis, Handover, LogVerifier, MemberId, Network, Package,
    encode,
};

use super::{Client, ClientError, Connector, await_response};

impl Client {
    /// Returns whether `epoch` has started. One handover proves that it has. That it has not needs
    /// the signed status of a quorum of the current members.
    pub async fn has_epoch_started(&self, epoch: u64) -> Result<bool, ClientError> {
        let result = self.shared.epochs.prove_current_epoch().await;
        if self.shared.epochs.has_reached(epoch) {
            Ok(true)
        } else {
            result.map(|()| false)
        }
    }

    /// Returns whether `member` has left by `epoch`, or by a later epoch that the client has verified.
    pub async fn has_departed(&self, member: MemberId, epoch: u64) -> Result<bool, ClientError> {
        let epochs = &self.shared.epochs;
        epochs.reach_epoch(epoch).await?;
        Ok((epochs.get_latest()).is_some_and(|latest| latest.change.has_departed(member)))
    }
}

impl Connector {
    /// Returns the verified configuration of `epoch`, and the position of its handover. The network id
    /// is the proof for epoch 0.
    pub(super) async fn get_configuration(
        &self,
        epoch: u64,
        network: &Network,
        verifier: &LogVerifier,
    ) -> Result<(Arc<Configuration>, BranchPosition), ClientError> {
        let configuration = if epoch == 0 {
            let response = self.request_handover(Some(epoch)).await?;
            (borsh::from_slice::<Genesis>(&response.genesis).ok())
                .filter(|genesis| genesis.to_network().id == network.id)
                .map(|genesis| {
                    (
                        Arc::new(Configuration::from_genesis(&genesis)),
                        BranchPosition::default(),
                    )
                })
        } else {
            let handover = self.get_handover(Some(epoch), network, verifier).await?;
            handover.map(|it| {
                (
                    it.configuration.clone(),
                    BranchPosition::from_block(network, &it.certified.header, &it.lane_indexes),
                )
            })
        };
        configuration.ok_or_else(|| {
            self.create_error(format!(
                "the node does not prove the members of epoch {epoch}"
            ))
        })
    }

    async fn request_handover(
        &self,
        epoch: Option<u64>,
    ) -> Result<proto::GetHandoverResponse, ClientError> {
        let mut client = MembershipClient::new(self.create_channel());
        let call = client.get_handover(proto::GetHandoverRequest { epoch });
        await_response(call)
            .await
            .map_err(|reason| self.create_error(reason))
    }

    /// Returns the verified handover into `epoch`, or else the latest one, if the validator holds it.
    /// A hostile validator can withhold a handover, but cannot forge one.
    pub async fn get_handover(
        &self,
        epoch: Option<u64>,
        network: &Network,
        verifier: &LogVerifier,
    ) -> Result<Option<Arc<Handover>>, ClientError> {
        let decode = |response: proto::GetHandoverResponse| {
            if response.handover.is_empty() {
                return Ok(None);
            }
            let handover: Handover = borsh::from_slice(&response.handover)
                .map_err(|error| format!("the handover is malformed: {error}"))?;
            handover
                .verify(network, verifier)
                .map_err(|error| error.to_string())?;
            match epoch.filter(|epoch| *epoch != handover.get_epoch()) {
                Some(expected) => Err(format!(
                    "the handover starts epoch {}, expected {expected}",
                    handover.get_epoch()
                )),
                None => Ok(Some(Arc::new(handover))),
            }
        };
        decode(self.request_handover(epoch).await?).map_err(|reason| self.create_error(reason))
    }

    /// Returns once the validator has verified and synced `package`. It passes it to the others.
    pub async fn submit_package(&self, package: &Package) -> Result<(), ClientError> {
        let mut client = MembershipClient::new(self.create_channel());
        let call = client.submit_package(proto::SubmitPackageRequest {
            package: encode(package).into(),
        });
        await_response(call)
            .await
            .map(drop)
            .map_err(|reason| self.create_error(reason))
    }

    /// Asks for the validator's own, unproven report of its epoch and of the pending packages.
    pub async fn get_membership(&self) -> Result<proto::GetMembershipResponse, ClientError> {
        let mut client = MembershipClient::new(self.create_channel());
        let call = client.get_membership(proto::GetMembershipRequest {});
        await_response(call)
            .await
            .map_err(|reason| self.create_error(reason))
    }
}
