//! The calls of `morrow.v1.Membership`.

use std::sync::Arc;

use borsh::BorshDeserialize;
use morrow_api::proto::{self, membership_client::MembershipClient};
use morrow_crypto::Digest;
use morrow_types::{
    CertifiedHeader, Genesis, Handover, LogVerifier, MemberId, Network, Package, SignedGeneration,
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
    /// Returns the node's genesis, which the caller must compare with the network id.
    pub(super) async fn get_genesis(&self) -> Result<Genesis, ClientError> {
        let genesis = self.decode_field(
            "genesis",
            &self.request_handover(Some(0), false).await?.genesis,
        )?;
        genesis.ok_or_else(|| self.create_error("the node does not prove the members of epoch 0"))
    }

    /// Returns the node's first generation whose `min_timestamp_ms` exceeds `after_ms`, unverified.
    pub async fn get_generation(
        &self,
        after_ms: u64,
    ) -> Result<Option<SignedGeneration>, ClientError> {
        let mut client = MembershipClient::new(self.create_channel());
        let call = client.get_generation(proto::GetGenerationRequest { after_ms });
        let response = await_response(call)
            .await
            .map_err(|it| self.create_error(it))?;
        self.decode_field("generation", &response.generation)
    }

    /// Fetches the handovers that `verifier` needs for `certified`, if any. A failure proves nothing
    /// against the node, which may have the block before the handover.
    pub async fn fetch_missing_keys(
        &self,
        certified: &CertifiedHeader,
        network: &Network,
        verifier: &LogVerifier,
    ) -> Result<(), ClientError> {
        if !verifier.may_lack_key(certified) {
            return Ok(());
        }
        // The future is large and rarely needed.
        let result = Box::pin(self.get_handover(None, network, verifier)).await;
        if !verifier.may_lack_key(certified) {
            return Ok(());
        }
        let epoch = certified.header.view.get_epoch();
        result.and(Err(self.create_error(format!(
            "the node does not prove the group key of epoch {epoch}"
        ))))
    }

    /// Returns `None` for an empty field.
    fn decode_field<T: BorshDeserialize>(
        &self,
        name: &str,
        bytes: &[u8],
    ) -> Result<Option<T>, ClientError> {
        let value = (!bytes.is_empty())
            .then(|| borsh::from_slice(bytes))
            .transpose();
        value.map_err(|error| self.create_error(format!("the {name} is malformed: {error}")))
    }

    async fn request_handover(
        &self,
        epoch: Option<u64>,
        is_digest_only: bool,
    ) -> Result<proto::GetHandoverResponse, ClientError> {
        let mut client = MembershipClient::new(self.create_channel());
        let call = client.get_handover(proto::GetHandoverRequest {
            epoch,
            is_digest_only,
        });
        await_response(call)
            .await
            .map_err(|reason| self.create_error(reason))
    }

    /// Returns the verified handover into `epoch`, or else the latest one, if the validator holds it.
    /// A hostile validator can withhold a handover, but cannot forge one. `verifier` learns its keys.
    pub async fn get_handover(
        &self,
        epoch: Option<u64>,
        network: &Network,
        verifier: &LogVerifier,
    ) -> Result<Option<Arc<Handover>>, ClientError> {
        let Some(handover) = self.download_handover(epoch).await? else {
            return Ok(None);
        };
        // A handover lists only its latest key links, so a long absence needs earlier handovers.
        while let Err(error) = verifier.add_handover(&handover) {
            let next_epoch = verifier.get_epoch() + 1;
            let has_advanced = next_epoch < handover.get_epoch()
                && (self.download_handover(Some(next_epoch)).await?)
                    .is_some_and(|it| verifier.add_handover(&it).is_ok())
                && verifier.get_epoch() >= next_epoch;
            if !has_advanced {
                return Err(self.create_error(error));
            }
        }
        (handover.verify(network, verifier)).map_err(|error| self.create_error(error))?;
        Ok(Some(Arc::new(handover)))
    }

    /// Returns the digest that the node claims for the header of its latest handover.
    pub(super) async fn get_handover_digest(&self) -> Option<Digest> {
        let response = self.request_handover(None, true).await.ok()?;
        response.digest[..].try_into().ok().map(Digest)
    }

    async fn download_handover(&self, epoch: Option<u64>) -> Result<Option<Handover>, ClientError> {
        let response = self.request_handover(epoch, false).await?;
        let handover: Option<Handover> = self.decode_field("handover", &response.handover)?;
        match handover.as_ref().map(Handover::get_epoch).zip(epoch) {
            Some((actual, expected)) if actual != expected => Err(self.create_error(format!(
                "the handover starts epoch {actual}, expected {expected}"
            ))),
            _ => Ok(handover),
        }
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
