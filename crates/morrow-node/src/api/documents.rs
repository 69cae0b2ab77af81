//! The proofs from which a reader learns the members, the group keys and the generations.

use std::sync::Arc;

use bytes::Bytes;
use morrow_api::proto;
use morrow_types::{Genesis, Handover, encode};
use tonic::Response;

/// The canonical encodings of a genesis file's contents, which are constant while a node runs.
pub struct GenesisDocuments {
    genesis: Bytes,
    /// Each signed generation after its `min_timestamp_ms`, ascending.
    generations: Vec<(u64, Bytes)>,
}

impl GenesisDocuments {
    pub fn new(genesis: &Genesis) -> Self {
        let generations = genesis.generations.iter();
        Self {
            genesis: encode(genesis).into(),
            generations: generations
                .map(|it| (it.generation.min_timestamp_ms, encode(it).into()))
                .collect(),
        }
    }

    /// Without `epoch`, it returns the latest of `handovers`.
    pub fn find_handover(
        &self,
        handovers: &[Arc<Handover>],
        proto::GetHandoverRequest {
            epoch,
            is_digest_only,
        }: proto::GetHandoverRequest,
    ) -> Response<proto::GetHandoverResponse> {
        let handover = handovers
            .iter()
            .rfind(|it| epoch.is_none_or(|epoch| epoch == it.get_epoch()));
        let digest = handover.map(|it| it.certified.header.compute_digest().0.to_vec());
        Response::new(proto::GetHandoverResponse {
            digest: digest.unwrap_or_default().into(),
            handover: handover
                .filter(|_| !is_digest_only)
                .map(encode)
                .unwrap_or_default()
                .into(),
            genesis: if epoch == Some(0) {
                self.genesis.clone()
            } else {
                Bytes::new()
            },
        })
    }

    pub fn find_generation(&self, after_ms: u64) -> Response<proto::GetGenerationResponse> {
        let entry = self
            .generations
            .iter()
            .find(|(min_timestamp_ms, _)| *min_timestamp_ms > after_ms);
        Response::new(proto::GetGenerationResponse {
            generation: entry.map(|(_, bytes)| bytes.clone()).unwrap_or_default(),
        })
    }
}
