//! The directory through which members exchange messages. Nothing in it is trusted.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use morrow_crypto::Digest;
use morrow_dkg::{MAX_MESSAGE_BYTES, Message, MessageSet, Roster};
use morrow_types::ValidatorIndex;

use crate::files::{read_untrusted_file, replace_file};

/// An honest member of 300 writes about 200 KiB. The limit keeps a flood from displacing others.
const MAX_BYTES_PER_AUTHOR: usize = 4 * 1024 * 1024;
const MAX_WARNING_COUNT: usize = 20;

pub struct Channel {
    path: PathBuf,
    messages: BTreeMap<Digest, Message>,
    bytes_by_author: BTreeMap<ValidatorIndex, usize>,
    pub ignored_file_count: usize,
}

impl Channel {
    /// Adds the valid `.dkg` files of `path` to `message_set`, and warns of the invalid ones.
    pub fn read(path: &Path, message_set: &mut MessageSet) -> Result<Self> {
        let mut channel = Self {
            path: path.to_owned(),
            messages: BTreeMap::new(),
            bytes_by_author: BTreeMap::new(),
            ignored_file_count: 0,
        };
        let describe_failure = || format!("cannot read the channel {}", path.display());
        for entry in fs::read_dir(path).with_context(describe_failure)? {
            let entry = entry.with_context(describe_failure)?;
            let path = entry.path();
            if path
                .extension()
                .is_some_and(|e| e.eq_ignore_ascii_case("dkg"))
                && let Err(error) = channel.read_file(&path, message_set.get_roster())
            {
                channel.ignored_file_count += 1;
                if channel.ignored_file_count <= MAX_WARNING_COUNT {
                    tracing::warn!(file = ?path, %error, "ignored a file");
                }
            }
        }
        (channel.iter_messages().cloned()).for_each(|message| message_set.insert(message));
        Ok(channel)
    }

    pub fn iter_messages(&self) -> impl Iterator<Item = &Message> {
        self.messages.values()
    }

    /// Writes `message` unless the channel has it, and returns whether it wrote a file.
    pub fn publish(&self, message: &Message) -> Result<bool> {
        if self.messages.contains_key(&message.get_digest()) {
            return Ok(false);
        }
        replace_file(&self.path, &message.get_file_name(), message.as_bytes())?;
        Ok(true)
    }

    fn read_file(&mut self, path: &Path, roster: &Roster) -> Result<()> {
        let bytes = read_untrusted_file(path, MAX_MESSAGE_BYTES + 1)?;
        let message = Message::decode(roster, &bytes)?;
        if self.messages.contains_key(&message.get_digest()) {
            return Ok(());
        }
        let total_bytes = self
            .bytes_by_author
            .entry(message.get_author())
            .or_default();
        *total_bytes += bytes.len();
        ensure!(
            *total_bytes <= MAX_BYTES_PER_AUTHOR,
            "{} wrote more than the limit of {MAX_BYTES_PER_AUTHOR} bytes",
            roster.get_name(message.get_author())
        );
        self.messages.insert(message.get_digest(), message);
        Ok(())
    }
}
