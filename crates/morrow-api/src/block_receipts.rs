//! Many receipts from one block, with the shared parts of their Merkle paths sent once.

use morrow_crypto::Digest;
use morrow_types::{CertifiedHeader, DurableBlock, Transfer, count_shared_siblings};
use prost::Message;

use crate::convert::{
    FULL_MESSAGE_BYTES, check_limit, copy_field, decode_certified, decode_path, encode_path,
};
use crate::proto::submit_stream_response::Response;
use crate::{DecodeError, Inclusion, MAX_MESSAGE_ENTRIES, MAX_PATH_LENGTH, proto};

/// A submission whose sender and id are in a durable block.
#[derive(Clone, Debug)]
pub struct OrderedSubmission {
    /// The client's tag.
    pub tag: u64,
    /// The position in the block.
    pub position: u32,
    /// The submitted bytes, which may differ from the ordered ones.
    pub submitted: Transfer,
}

/// Encodes the receipts and conflicts of `submissions` as stream messages within the limits.
pub fn encode_block_receipts(
    block: &DurableBlock,
    mut submissions: Vec<OrderedSubmission>,
) -> Vec<proto::SubmitStreamResponse> {
    submissions.sort_unstable_by_key(|submission| submission.position);
    let mut messages = Vec::new();
    let mut remaining = &submissions[..];
    while !remaining.is_empty() {
        let entries = encode_entries(block, remaining);
        remaining = &remaining[entries.len()..];
        let certified = Some((&block.certified).into());
        messages.push(Response::Receipts(proto::BlockReceipts { certified, entries }).into());
    }
    messages
}

/// Encodes the first of `submissions`, as many as fit in one message.
fn encode_entries(
    block: &DurableBlock,
    submissions: &[OrderedSubmission],
) -> Vec<proto::ReceiptEntry> {
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    let mut previous_path = Vec::new();
    for submission in submissions.iter().take(MAX_MESSAGE_ENTRIES) {
        let path = block.body.tree.get_path(submission.position as usize);
        let ordered = block.body.get(submission.position);
        let different = ordered.filter(|ordered| *ordered != submission.submitted.to_ref());
        let entry = proto::ReceiptEntry {
            tag: submission.tag,
            transfer: different
                .map(|ordered| ordered.to_transfer().to_bytes())
                .unwrap_or_default(),
            ..encode_entry(submission.position, &path, &previous_path)
        };
        byte_count += entry.encoded_len();
        entries.push(entry);
        previous_path = path;
        if byte_count >= FULL_MESSAGE_BYTES {
            break;
        }
    }
    entries
}

/// Returns an entry without a tag or a transfer. `previous_path` is that of the entry before it.
pub(crate) fn encode_entry(
    position: u32,
    path: &[Digest],
    previous_path: &[Digest],
) -> proto::ReceiptEntry {
    let shared_count = count_shared_siblings(path, previous_path);
    proto::ReceiptEntry {
        position,
        path_prefix: encode_path(&path[..path.len() - shared_count]),
        shared_sibling_count: shared_count as u32,
        ..Default::default()
    }
}

/// Returns the header and each tag's inclusion, with its whole path.
pub fn decode_block_receipts(
    message: proto::BlockReceipts,
) -> Result<(CertifiedHeader, Vec<(u64, Inclusion)>), DecodeError> {
    check_limit("entries", message.entries.len(), MAX_MESSAGE_ENTRIES)?;
    let mut inclusions: Vec<(u64, Inclusion)> = Vec::with_capacity(message.entries.len());
    for entry in message.entries {
        let previous_path: &[Digest] = inclusions.last().map_or(&[], |(_, last)| &last.path);
        let shared_count = entry.shared_sibling_count as usize;
        check_limit("shared_sibling_count", shared_count, previous_path.len())?;
        let shared = previous_path[previous_path.len() - shared_count..]
            .iter()
            .copied();
        let path: Vec<Digest> = decode_path(&entry.path_prefix)?.chain(shared).collect();
        check_limit("path", path.len(), MAX_PATH_LENGTH)?;
        let transfer = Some(copy_field(&entry.transfer)).filter(|bytes| !bytes.is_empty());
        let transfer = transfer.map(Transfer::decode).transpose()?;
        inclusions.push((
            entry.tag,
            Inclusion {
                position: entry.position,
                path,
                transfer,
            },
        ));
    }
    Ok((decode_certified(message.certified)?, inclusions))
}
