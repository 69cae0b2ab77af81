//! A member's private state.
//!
//! ```text
//! secret.key     the seed of the identity key and the decryption keys, until `finish` moves it
//! card.json
//! roster.json
//! messages/      bundles of the member's own messages and of those that justify them
//! origin         the creation time of `secret.key`, which a copy of that file does not share
//! restored       exists once the channel has held an own message that `messages/` lacked
//! finished       the path of the validator directory, once its vote log has been created
//! ```

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use morrow_crypto::{Digest, hash_parts};
use morrow_dkg::{Card, MemberSecret, Message, MessageSet, Participant, Roster};
use morrow_keys::create_secret_file;
use morrow_node::read_secret_file;
use morrow_storage::create_directory;
use morrow_types::{ValidatorIndex, read_text_file};

use crate::files::{delete_file, format_json, replace_file};
use crate::genesis::{load_card, load_roster};

/// The name of a founder's card in its member directory.
pub const CARD_FILE_NAME: &str = "card.json";
const SECRET_FILE_NAME: &str = "secret.key";
const ROSTER_FILE_NAME: &str = "roster.json";
const FINISHED_FILE_NAME: &str = "finished";
const ORIGIN_FILE_NAME: &str = "origin";
const RESTORED_FILE_NAME: &str = "restored";
const MESSAGE_DIRECTORY_NAME: &str = "messages";
const BUNDLE_EXTENSION: &str = "bundle";

/// Holds an exclusive lock, because two concurrent steps could sign conflicting messages.
pub struct MemberDirectory {
    path: PathBuf,
    _lock: File,
}

/// A member that has joined, with its stored messages.
pub struct MemberState {
    pub directory: MemberDirectory,
    /// Holds every message of `stored`.
    pub message_set: MessageSet,
    pub stored: BTreeMap<Digest, Message>,
}

impl MemberDirectory {
    pub fn create(path: &Path) -> Result<Self> {
        create_directory(&path.join(MESSAGE_DIRECTORY_NAME), 0o700)?;
        Self::open(path)
    }

    pub fn open(path: &Path) -> Result<Self> {
        let lock = File::open(path.join(MESSAGE_DIRECTORY_NAME)).with_context(|| {
            let path = path.display();
            format!("{path} is not a member directory; `morrow dkg card` creates one")
        })?;
        (lock.try_lock()).with_context(|| format!("another process uses {}", path.display()))?;
        // A killed run may have left files that are visible and whose entries are not yet durable.
        (lock.sync_all().and_then(|()| File::open(path)?.sync_all()))
            .with_context(|| format!("cannot sync {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            _lock: lock,
        })
    }

    pub fn load_or_create_secret(&self) -> Result<MemberSecret> {
        let path = self.path.join(SECRET_FILE_NAME);
        let has_created_secret = !path.exists() && !self.is_finished();
        if has_created_secret {
            create_secret_file(&path, &*MemberSecret::generate().format_line())?;
        }
        // A run that was interrupted before its card may have left the secret without its origin.
        let is_new = [ORIGIN_FILE_NAME, CARD_FILE_NAME]
            .iter()
            .all(|it| !self.path.join(it).exists());
        if has_created_secret || (is_new && path.exists()) {
            replace_file(
                &self.path,
                ORIGIN_FILE_NAME,
                self.describe_origin()?.as_bytes(),
            )?;
        }
        self.load_secret()
    }

    pub fn load_secret(&self) -> Result<MemberSecret> {
        let path = self.path.join(SECRET_FILE_NAME);
        parse_secret(&path, &read_secret_file(&path)?)
    }

    fn has_secret(&self) -> bool {
        self.path.join(SECRET_FILE_NAME).exists()
    }

    pub fn erase_secret(&self) -> Result<()> {
        delete_file(&self.path.join(SECRET_FILE_NAME))
    }

    pub fn load_card(&self) -> Result<Card> {
        load_card(&self.path.join(CARD_FILE_NAME))
    }

    pub fn save_card(&self, card: &Card) -> Result<PathBuf> {
        self.save_once(
            CARD_FILE_NAME,
            &format_json(card)?,
            "another name or address",
        )
    }

    pub fn save_roster(&self, roster: &Roster) -> Result<PathBuf> {
        let text = match roster.get_file() {
            Some(file) => format_json(file)?,
            None => format_json(&roster.get_id())?,
        };
        self.save_once(ROSTER_FILE_NAME, &text, "another ceremony")
    }

    pub fn is_finished(&self) -> bool {
        self.path.join(FINISHED_FILE_NAME).exists()
    }

    /// Returns whether this directory is known to be an outdated copy of the member's state.
    pub fn is_restored(&self) -> bool {
        self.path.join(RESTORED_FILE_NAME).exists()
    }

    /// Returns whether the secret is a copy of the file that `card` created. Releases before 0.4.0
    /// recorded no origin.
    pub fn is_copy(&self) -> Result<bool> {
        let path = self.path.join(ORIGIN_FILE_NAME);
        Ok(path.exists() && read_text_file(&path)?.trim() != self.describe_origin()?)
    }

    /// On a file system without creation times, the inode number takes their role.
    fn describe_origin(&self) -> Result<String> {
        let metadata = self.path.join(SECRET_FILE_NAME).metadata()?;
        Ok(match metadata.created() {
            Ok(time) => time.duration_since(UNIX_EPOCH)?.as_nanos().to_string(),
            Err(_) => metadata.ino().to_string(),
        })
    }

    pub fn mark_finished(&self, output_directory: &Path) -> Result<()> {
        create_secret_file(
            &self.path.join(FINISHED_FILE_NAME),
            output_directory.as_os_str().as_bytes(),
        )
    }

    pub fn read_output_directory(&self) -> Result<PathBuf> {
        Ok(OsString::from_vec(fs::read(self.path.join(FINISHED_FILE_NAME))?).into())
    }

    fn save_once(&self, name: &str, text: &str, difference: &str) -> Result<PathBuf> {
        let path = self.path.join(name);
        if !path.exists() {
            create_secret_file(&path, text.as_bytes())?;
        }
        ensure!(
            fs::read(&path)? == text.as_bytes(),
            "{} is for {difference}; start again with a new member directory or a new change",
            path.display()
        );
        Ok(path)
    }
}

impl MemberState {
    /// Loads a member of the first ceremony. It has no participant once `finish` has moved its secret.
    pub fn load_founder(path: &Path) -> Result<(Self, Option<Participant>)> {
        let directory = MemberDirectory::open(path)?;
        let roster_path = path.join(ROSTER_FILE_NAME);
        ensure!(
            roster_path.exists(),
            "{} has no roster; run `morrow dkg join` first",
            path.display()
        );
        let roster = load_roster(&roster_path)?;
        roster.check_writable()?;
        let participant = if directory.is_finished() && !directory.has_secret() {
            None
        } else {
            Some(Participant::new(&roster, directory.load_secret()?)?)
        };
        Ok((Self::open(directory, roster)?, participant))
    }

    pub fn open(directory: MemberDirectory, roster: Arc<Roster>) -> Result<Self> {
        let path = directory.path.clone();
        let mut member = Self {
            directory,
            message_set: MessageSet::new(roster),
            stored: BTreeMap::new(),
        };
        for entry in fs::read_dir(path.join(MESSAGE_DIRECTORY_NAME))? {
            let path = entry?.path();
            if path.extension() == Some(BUNDLE_EXTENSION.as_ref()) {
                // Skipping a damaged bundle could make the member contradict a message in it.
                (member.load_bundle(&path))
                    .with_context(|| format!("cannot load {}", path.display()))?;
            }
        }
        Ok(member)
    }

    /// Stores the messages of `own_index` that only `received` has, as after a restore from a backup.
    pub fn adopt_messages<'a>(
        &mut self,
        received: impl Iterator<Item = &'a Message>,
        own_index: ValidatorIndex,
    ) -> Result<()> {
        let is_forgotten = |message: &&Message| {
            message.get_author() == own_index && !self.stored.contains_key(&message.get_digest())
        };
        let messages = Vec::from_iter(received.filter(is_forgotten).cloned());
        if !messages.is_empty() && !self.directory.is_restored() {
            create_secret_file(&self.directory.path.join(RESTORED_FILE_NAME), [])?;
        }
        self.store_messages(messages)
    }

    /// Stores durably, all or nothing, and adds to the message set.
    pub fn store_messages(&mut self, mut messages: Vec<Message>) -> Result<()> {
        messages.retain(|message| !self.stored.contains_key(&message.get_digest()));
        if messages.is_empty() {
            return Ok(());
        }
        let bundle = borsh::to_vec(&Vec::from_iter(messages.iter().map(Message::as_bytes)))?;
        let name = format!("{}.{BUNDLE_EXTENSION}", hash_parts(&[&bundle]));
        let path = self.directory.path.join(MESSAGE_DIRECTORY_NAME).join(name);
        create_secret_file(&path, &bundle)?;
        messages.into_iter().for_each(|m| self.add_message(m));
        Ok(())
    }

    fn load_bundle(&mut self, path: &Path) -> Result<()> {
        for bytes in borsh::from_slice::<Vec<Vec<u8>>>(&fs::read(path)?)? {
            self.add_message(Message::decode(self.message_set.get_roster(), &bytes)?);
        }
        Ok(())
    }

    fn add_message(&mut self, message: Message) {
        self.stored.insert(message.get_digest(), message.clone());
        self.message_set.insert(message);
    }
}

/// Parses `text`, the contents of `path`.
pub fn parse_secret(path: &Path, text: &[u8]) -> Result<MemberSecret> {
    MemberSecret::parse_line(text)
        .with_context(|| format!("{} is not a ceremony secret", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rerun_after_a_power_cut_records_the_origin_of_the_secret() {
        let directory = tempfile::tempdir().unwrap();
        let member = MemberDirectory::create(directory.path()).unwrap();
        member.load_or_create_secret().unwrap();
        fs::remove_file(directory.path().join(ORIGIN_FILE_NAME)).unwrap();
        member.load_or_create_secret().unwrap();
        let origin = read_text_file(&directory.path().join(ORIGIN_FILE_NAME));
        assert_eq!(origin.unwrap(), member.describe_origin().unwrap());
    }
}
