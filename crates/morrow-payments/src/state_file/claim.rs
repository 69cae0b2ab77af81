//! Locks the database's inode, so that all of its users have one path to it.
//!
//! SQLite finds its write-ahead log and its shared memory by the path. A hard link, or a container that
//! mounts only the file, has others, and two such writers would damage the file. So each user locks one
//! byte, whose offset identifies its path, and refuses the file if another of those bytes is locked.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Result, ensure};
use morrow_crypto::hash_parts;
use morrow_types::encode;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{F_RDLCK, F_UNLCK, F_WRLCK, SEEK_SET, c_int, flock};

use crate::payment::truncate_digest;

/// Far above the bytes that SQLite locks.
const PATH_BYTES: Range<i64> = 1 << 61..1 << 62;
/// Each user also locks the byte of its random id, so that others notice its end.
const USER_BYTES: Range<i64> = 1 << 59..1 << 60;

/// The device and the inode.
type FileId = (u64, u64);

/// Closing any descriptor of a file releases SQLite's locks on it in the whole process. A claim's
/// descriptor therefore stays open until the process's last claim of that file ends.
static OPEN_FILES: Mutex<BTreeMap<FileId, OpenFile>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct OpenFile {
    claim_count: usize,
    unused_descriptors: Vec<File>,
}

/// It must outlive every connection to the database.
pub struct InodeClaim {
    id: FileId,
    user_id: i64,
    /// `None` only during the drop.
    descriptor: Option<File>,
}

impl InodeClaim {
    /// `path` must have no symbolic link, and `lock_file` be the one beside it.
    pub fn acquire(path: &Path, lock_file: &Metadata) -> Result<Self> {
        let directory = path.with_file_name("").metadata()?;
        let ids = encode(&[&directory, lock_file].map(get_file_id));
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        let hash = i64::from_le_bytes(truncate_digest(hash_parts(&[&ids, name])));
        let offset = PATH_BYTES.start + hash.rem_euclid(PATH_BYTES.end - PATH_BYTES.start);

        let claim = Self::open_descriptor(path)?;
        // The first check keeps a refused user's lock from refusing others. The second decides a race.
        claim.check_other_paths(offset)?;
        claim.set_lock(F_RDLCK, offset..offset + 1)?;
        claim.check_other_paths(offset)?;
        claim.set_lock(F_RDLCK, claim.user_id..claim.user_id + 1)?;
        Ok(claim)
    }

    pub fn get_user_id(&self) -> u64 {
        self.user_id.cast_unsigned()
    }

    /// Returns false only if the claim with `user_id` is known to have ended.
    pub fn has_user(&self, user_id: u64) -> bool {
        let offset = user_id.cast_signed();
        offset == self.user_id || self.is_locked_by_other(offset..offset + 1).unwrap_or(true)
    }

    /// Returns a descriptor from which the database can be read without SQLite.
    pub fn get_descriptor(&self) -> &File {
        self.descriptor.as_ref().expect("the claim is not dropped")
    }

    fn open_descriptor(path: &Path) -> Result<Self> {
        let (id, mut open_files) = (get_file_id(&path.metadata()?), lock_open_files());
        let unused = open_files
            .get_mut(&id)
            .and_then(|it| it.unused_descriptors.pop());
        let descriptor = Some(unused.map_or_else(|| File::open(path), Ok)?);
        open_files.entry(id).or_default().claim_count += 1;
        Ok(Self {
            id,
            user_id: rand::random_range(USER_BYTES),
            descriptor,
        })
    }

    fn check_other_paths(&self, offset: i64) -> Result<()> {
        ensure!(
            !self.is_locked_by_other(PATH_BYTES.start - 1..offset)?
                && !self.is_locked_by_other(offset + 1..PATH_BYTES.end)?,
            "another process has it open under another path, as through a hard link or a container that mounts only the file, and both together would damage it. Use that path, or mount the file's whole directory"
        );
        Ok(())
    }

    fn set_lock(&self, lock_type: c_int, bytes: Range<i64>) -> Result<()> {
        fcntl(
            self.get_descriptor(),
            FcntlArg::F_OFD_SETLK(&describe_lock(lock_type, bytes)),
        )?;
        Ok(())
    }

    fn is_locked_by_other(&self, bytes: Range<i64>) -> Result<bool> {
        let mut lock = describe_lock(F_WRLCK, bytes);
        fcntl(self.get_descriptor(), FcntlArg::F_OFD_GETLK(&mut lock))?;
        Ok(c_int::from(lock.l_type) != F_UNLCK)
    }
}

impl Drop for InodeClaim {
    fn drop(&mut self) {
        // After a failure the locks end with the descriptor.
        let _ = self.set_lock(F_UNLCK, USER_BYTES.start..PATH_BYTES.end);
        let mut open_files = lock_open_files();
        let open_file = open_files.entry(self.id).or_default();
        open_file.unused_descriptors.extend(self.descriptor.take());
        open_file.claim_count -= 1;
        if open_file.claim_count == 0 {
            open_files.remove(&self.id);
        }
    }
}

fn lock_open_files() -> MutexGuard<'static, BTreeMap<FileId, OpenFile>> {
    OPEN_FILES.lock().unwrap_or_else(PoisonError::into_inner)
}

fn get_file_id(metadata: &Metadata) -> FileId {
    (metadata.dev(), metadata.ino())
}

fn describe_lock(lock_type: c_int, bytes: Range<i64>) -> flock {
    flock {
        l_type: lock_type as _,
        l_whence: SEEK_SET as _,
        l_start: bytes.start,
        l_len: bytes.end - bytes.start,
        l_pid: 0,
    }
}
