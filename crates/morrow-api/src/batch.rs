//! The response to `SubmitBatch`, which collects the messages that a stream would carry.

use prost::Message;

use crate::proto::submit_stream_response::Response;
use crate::{Answer, BusyReason, MAX_BATCH_TRANSFERS, MAX_RESPONSE_BYTES, proto};

/// More than a tagged `busy` takes, with its framing.
const REFUSAL_BYTES: usize = 32;

impl proto::SubmitStreamResponse {
    /// Returns the number of bytes in the encoding.
    pub fn get_encoded_length(&self) -> usize {
        self.encoded_len()
    }
}

/// Collects `messages`, and replaces the results of those that exceed the size limit by `busy`.
pub fn encode_batch_response(
    messages: Vec<proto::SubmitStreamResponse>,
) -> proto::SubmitBatchResponse {
    let mut response = proto::SubmitBatchResponse::default();
    let mut free_bytes = MAX_RESPONSE_BYTES - MAX_BATCH_TRANSFERS * REFUSAL_BYTES;
    let mut refused_tags = Vec::new();
    for message in messages {
        let remaining_bytes = free_bytes.checked_sub(message.encoded_len());
        free_bytes = remaining_bytes.unwrap_or(free_bytes);
        match (message.response, remaining_bytes.is_some()) {
            (Some(Response::Receipts(block)), true) => response.blocks.push(block),
            (Some(Response::Results(results)), true) => response.results.push(results),
            (Some(Response::Receipts(block)), false) => {
                refused_tags.extend(block.entries.iter().map(|it| it.tag))
            }
            (Some(Response::Results(group)), false) => {
                refused_tags.extend(group.results.iter().map(|it| it.tag))
            }
            (Some(Response::Heartbeat(_)) | None, _) => {}
        }
    }
    if !refused_tags.is_empty() {
        let result = Some(Answer::Busy(BusyReason::Overloaded).into());
        let refuse = |tag| proto::TaggedResult {
            tag,
            result: result.clone(),
        };
        response.results.push(proto::TaggedResults {
            results: refused_tags.into_iter().map(refuse).collect(),
            expiries: None,
        });
    }
    response
}

#[test]
fn oversized_results_become_refusals() {
    let answers =
        (0..MAX_BATCH_TRANSFERS as u64).map(|tag| (tag, Answer::Invalid("x".repeat(5000))));
    let response = encode_batch_response(crate::encode_results(answers));
    assert!((MAX_RESPONSE_BYTES / 4..=MAX_RESPONSE_BYTES).contains(&response.encoded_len()));
    let mut tags = Vec::from_iter(
        response
            .results
            .iter()
            .flat_map(|it| &it.results)
            .map(|it| it.tag),
    );
    tags.sort_unstable();
    assert!(tags.into_iter().eq(0..MAX_BATCH_TRANSFERS as u64));
}
