//! The methods of `morrow.v1.Documents`, and the listing of member records.

use std::sync::Arc;

use morrow_api::proto::{self, documents_server::Documents};
use morrow_crypto::hash_parts;
use morrow_types::{Document, DocumentError, DocumentId, MemberId, encode};
use tonic::{Request, Response, Result, Status};

use super::Api;
use super::service::get_client;
use crate::MIB;
use crate::documents::{DocumentSet, DocumentStore};

/// A page of records ends with the one that reaches this size.
const FULL_PAGE_BYTES: usize = MIB / 2;

pub struct DocumentService(pub Arc<Api>);

/// Runs `handle` on a thread that may block. Clients take turns, however many calls each has open.
pub async fn call_store<T: Send + 'static, U: Send + 'static>(
    api: &Arc<Api>,
    request: Request<T>,
    handle: impl FnOnce(&DocumentStore, T) -> Result<U> + Send + 'static,
) -> Result<Response<U>> {
    let client = get_client(&request)?;
    let guard = super::membership::acquire_turn(&api.document_lock, &client).await;
    let store = api.document_store.clone();
    let task = tokio::task::spawn_blocking(move || {
        let _guard = guard;
        handle(&store, request.into_inner()).map(Response::new)
    });
    task.await
        .map_err(|_| Status::unavailable("the validator is stopping"))?
}

pub fn list_member_records(
    set: &DocumentSet,
    request: &proto::ListMemberRecordsRequest,
) -> proto::ListMemberRecordsResponse {
    let signatures = Vec::from_iter(set.iter_records().map(|(_, it)| it.signature));
    let mut response = proto::ListMemberRecordsResponse {
        digest: hash_parts(&[&encode(&signatures)]).0.to_vec().into(),
        ..Default::default()
    };
    if response.digest == request.known_digest {
        return response;
    }
    let mut page_bytes = 0;
    for (member, document) in set
        .iter_records()
        .filter(|(id, _)| u32::from(id.0) >= request.first_member)
    {
        if page_bytes >= FULL_PAGE_BYTES {
            response.next_member = Some(member.0.into());
            break;
        }
        page_bytes += document.body.len();
        response.records.push(encode(document).into());
    }
    response
}

fn decode_field<T: borsh::BorshDeserialize>(name: &str, bytes: &[u8]) -> Result<T> {
    borsh::from_slice(bytes)
        .map_err(|error| Status::invalid_argument(format!("{name} is malformed: {error}")))
}

#[tonic::async_trait]
impl Documents for DocumentService {
    async fn publish_document(
        &self,
        request: Request<proto::PublishDocumentRequest>,
    ) -> Result<Response<proto::PublishDocumentResponse>> {
        call_store(&self.0, request, |store, request| {
            let document: Arc<Document> = decode_field("document", &request.document)?;
            store.publish_document(&document).map_err(|error| {
                if error.is::<DocumentError>() {
                    return Status::invalid_argument(error.to_string());
                }
                tracing::warn!("{error:#}");
                Status::unavailable("the validator cannot store the document")
            })?;
            Ok(proto::PublishDocumentResponse {})
        })
        .await
    }

    async fn list_record_holders(
        &self,
        request: Request<proto::ListRecordHoldersRequest>,
    ) -> Result<Response<proto::ListRecordHoldersResponse>> {
        let own_id = self.0.own_sender.member;
        call_store(&self.0, request, move |store, request| {
            let digest = decode_field("digest", &request.digest)?;
            let member = u16::try_from(request.member).map(MemberId).map_err(|_| {
                Status::invalid_argument(format!("member {} is not a member id", request.member))
            })?;
            let (mut holders, mut first_round) = (Vec::new(), 0);
            if member == own_id {
                store.update_record_poll(|poll| {
                    first_round = poll.request_round(request.first_round);
                    holders = poll.list_holders(first_round, digest);
                });
            }
            if store.read_set(|set| set.compute_record_digest(member)) == digest {
                holders.push(own_id);
            }
            Ok(proto::ListRecordHoldersResponse {
                validator_index: own_id.0.into(),
                holders: holders.iter().map(|id| id.0.into()).collect(),
                first_round,
            })
        })
        .await
    }

    async fn fetch_documents(
        &self,
        request: Request<proto::FetchDocumentsRequest>,
    ) -> Result<Response<proto::FetchDocumentsResponse>> {
        call_store(&self.0, request, |store, request| {
            let ids: Vec<DocumentId> = decode_field("held_ids", &request.held_ids)?;
            let documents =
                store.read_set(|set| set.select_missing_documents(&ids, request.includes_ceremony));
            Ok(proto::FetchDocumentsResponse {
                documents: encode(&documents).into(),
            })
        })
        .await
    }
}
