//! The calls of `morrow.v1.Documents`.

use std::sync::Arc;

use morrow_api::proto::{self, documents_client::DocumentsClient};
use morrow_types::{Document, DocumentId, encode};

use super::{ClientError, Connector, await_response};

impl Connector {
    /// Returns once the validator has verified and synced `document`. It passes it to the others.
    pub async fn publish_document(&self, document: &Document) -> Result<(), ClientError> {
        let mut client = DocumentsClient::new(self.create_channel());
        let call = client.publish_document(proto::PublishDocumentRequest {
            document: encode(document).into(),
        });
        (await_response(call).await.map(drop)).map_err(|reason| self.create_error(reason))
    }

    /// Returns the validator's own claim of who holds the records that `request` names.
    pub async fn list_record_holders(
        &self,
        request: proto::ListRecordHoldersRequest,
    ) -> Result<proto::ListRecordHoldersResponse, ClientError> {
        let mut client = DocumentsClient::new(self.create_channel());
        (await_response(client.list_record_holders(request)).await)
            .map_err(|reason| self.create_error(reason))
    }

    /// Returns some of the validator's documents that are not in `held_ids`, unverified.
    pub async fn fetch_documents(
        &self,
        held_ids: &[DocumentId],
        includes_ceremony: bool,
    ) -> Result<Vec<Arc<Document>>, ClientError> {
        let mut client = DocumentsClient::new(self.create_channel());
        let call = client.fetch_documents(proto::FetchDocumentsRequest {
            held_ids: encode(&held_ids).into(),
            includes_ceremony,
        });
        let response = (await_response(call).await).map_err(|reason| self.create_error(reason))?;
        borsh::from_slice(&response.documents)
            .map_err(|error| self.create_error(format!("the documents are malformed: {error}")))
    }
}
