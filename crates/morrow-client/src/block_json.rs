//! The JSON form of a verified block.

use std::collections::HashSet;

use morrow_crypto::PublicKey;
use morrow_types::{LogHeader, MAX_JSON_NUMBER, Memo, TransferRef};

use crate::VerifiedBlock;

const WRITE_BYTES: usize = 128 * 1024;

impl VerifiedBlock {
    /// Passes one line of JSON to `write_part` in parts of about 128 KiB, with no copy of the whole.
    /// Unless `accounts` is empty, the line has only the transfers from or to one of them.
    pub fn write_json<E>(
        &self,
        accounts: &HashSet<PublicKey>,
        mut write_part: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let header = self.get_header();
        let LogHeader {
            height,
            view,
            timestamp_ms,
            previous,
            ..
        } = *header;
        let digest = header.compute_digest();
        let mut buffer = format!(
        r#"{{"height":{height},"view":{view},"digest":"{digest}","previous":"{previous}","timestamp_ms":{timestamp_ms},"transfers":["#
    )
    .into_bytes();
        let transfers = self.iter().filter(|(_, transfer)| {
            accounts.is_empty()
                || accounts.contains(&transfer.get_sender())
                || accounts.contains(&transfer.get_receiver())
        });
        for (index, (sequence, transfer)) in transfers.enumerate() {
            if index > 0 {
                buffer.push(b',');
            }
            append_transfer_json(&mut buffer, sequence, transfer);
            if buffer.len() >= WRITE_BYTES {
                write_part(&buffer)?;
                buffer.clear();
            }
        }
        buffer.extend_from_slice(b"]}\n");
        write_part(&buffer)
    }
}

/// Appends `text` as a JSON string in ASCII, because some readers also end a line at U+2028 or U+0085.
fn append_ascii_string(buffer: &mut Vec<u8>, text: &str) {
    for unit in serde_json::Value::from(text).to_string().encode_utf16() {
        match u8::try_from(unit).ok().filter(u8::is_ascii) {
            Some(byte) => buffer.push(byte),
            None => buffer.extend_from_slice(format!("\\u{unit:04x}").as_bytes()),
        }
    }
}

/// Only `end_to_end_id` needs escaping. `write!` would cost as much as verifying the transfer.
fn append_transfer_json(buffer: &mut Vec<u8>, sequence: u64, transfer: TransferRef) {
    let id = uuid::Uuid::from_bytes(*transfer.get_id().as_bytes()).hyphenated();
    buffer.extend_from_slice(br#"{"sequence":"#);
    buffer.extend_from_slice(itoa::Buffer::new().format(sequence).as_bytes());
    buffer.extend_from_slice(br#","sender":""#);
    append_hex(buffer, &transfer.get_sender().0);
    buffer.extend_from_slice(br#"","id":""#);
    buffer.extend_from_slice(id.encode_lower(&mut uuid::Uuid::encode_buffer()).as_bytes());
    buffer.extend_from_slice(br#"","amount":"#);
    let quote = (transfer.get_amount() > MAX_JSON_NUMBER).then_some(b'"');
    buffer.extend(quote);
    buffer.extend_from_slice(itoa::Buffer::new().format(transfer.get_amount()).as_bytes());
    buffer.extend(quote);
    buffer.extend_from_slice(br#","receiver":""#);
    append_hex(buffer, &transfer.get_receiver().0);
    buffer.extend_from_slice(br#"","currency":""#);
    buffer.extend_from_slice(transfer.get_currency().as_bytes());
    buffer.extend_from_slice(br#"","memo":""#);
    append_hex(buffer, transfer.get_memo());
    buffer.push(b'"');
    let memo = Memo::decode(transfer.get_memo());
    if let Some(time) = memo.expires_at_ms {
        buffer.extend_from_slice(br#","expires_at_ms":"#);
        buffer.extend_from_slice(itoa::Buffer::new().format(time).as_bytes());
    }
    if let Some(id) = memo.end_to_end_id {
        buffer.extend_from_slice(br#","end_to_end_id":"#);
        append_ascii_string(buffer, id);
    }
    for (prefix, token) in [
        (r#","sender_token":""#, memo.sender_token),
        (r#","receiver_token":""#, memo.receiver_token),
    ] {
        if let Some(token) = token {
            buffer.extend_from_slice(prefix.as_bytes());
            append_hex(buffer, token);
            buffer.push(b'"');
        }
    }
    buffer.push(b'}');
}

fn append_hex(buffer: &mut Vec<u8>, bytes: &[u8]) {
    let start = buffer.len();
    buffer.resize(start + 2 * bytes.len(), 0);
    const_hex::encode_to_slice(bytes, &mut buffer[start..]).expect("two digits for each byte");
}

#[test]
fn text_of_a_member_ends_no_line() {
    let (text, mut buffer) = ("a\"\u{2028}\u{85}\u{1f600}", Vec::new());
    append_ascii_string(&mut buffer, text);
    assert!(buffer.is_ascii());
    assert_eq!(serde_json::from_slice::<String>(&buffer).unwrap(), text);
}
