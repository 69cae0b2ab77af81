//! The directory through which members exchange messages. Nothing in it is trusted.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use morrow_crypto::Digest;
use morrow_dkg::{MAX_MESSAGE_BYTES, Message, MessageSet, Roster};
use morrow_types::ValidatorIndex;

use crate::files::{read_untrusted_file, replace_file};

/// An honest member of 300 writes about 500 KiB. The limit keeps a flood from displacing others.
const MAX_BYTES_PER_AUTHOR: usize = 4 * 1024 * 1024;
const MAX_WARNING_COUNT: usize = 20;

pub struct Channel {
    path: PathBuf,
    messages: BTreeMap<Digest, Message>,
    bytes_by_author: BTreeMap<ValidatorIndex, usize>,
    /// The files above their author's limit.
    excess_paths: Vec<PathBuf>,
    pub ignored_file_count: usize,
}

impl Channel {
    /// Adds the valid `.dkg` files of `path` to `message_set`, and warns of the invalid ones.
    pub fn read(path: &Path, message_set: &mut MessageSet) -> Result<Self> {
        let mut channel = Self {
            path: path.to_owned(),
            messages: BTreeMap::new(),
            bytes_by_author: BTreeMap::new(),
            excess_paths: Vec::new(),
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
        while channel.read_needed_files(message_set) > 0 {}
        Ok(channel)
    }

    /// Keeps an author from hiding its part of the decision behind its own flood. Returns the number of files added.
    fn read_needed_files(&mut self, message_set: &mut MessageSet) -> usize {
        let add_file = |path: &mut PathBuf| {
            let message = read_message(path, message_set.get_roster()).ok();
            let Some(message) = message.filter(|message| message_set.needs_message(message)) else {
                return false;
            };
            self.messages.insert(message.get_digest(), message.clone());
            message_set.insert(message);
            true
        };
        let count = self.excess_paths.extract_if(.., add_file).count();
        self.ignored_file_count -= count;
        count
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
        let message = read_message(path, roster)?;
        if self.messages.contains_key(&message.get_digest()) {
            return Ok(());
        }
        let total_bytes = self
            .bytes_by_author
            .entry(message.get_author())
            .or_default();
        *total_bytes += message.as_bytes().len();
        if *total_bytes > MAX_BYTES_PER_AUTHOR {
            self.excess_paths.push(path.to_owned());
        }
        ensure!(
            *total_bytes <= MAX_BYTES_PER_AUTHOR,
            "{} wrote more than the limit of {MAX_BYTES_PER_AUTHOR} bytes",
            roster.get_name(message.get_author())
        );
        self.messages.insert(message.get_digest(), message);
        Ok(())
    }
}

fn read_message(path: &Path, roster: &Roster) -> Result<Message> {
    Ok(Message::decode(
        roster,
        &read_untrusted_file(path, MAX_MESSAGE_BYTES + 1)?,
    )?)
}
