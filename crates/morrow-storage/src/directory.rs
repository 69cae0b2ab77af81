//! A [`Disk`] bound to one validator: file names in errors, and the header of each log file.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;
use morrow_types::{ValidatorIndex, encode};
use rustix::io::Errno;

use crate::error::{Result, ignore_damage};
use crate::frame::{CHECKSUM_BYTES, add_checksum, strip_checksum};
use crate::{Disk, DiskFile, DiskSpace, StorageError, StrictDisk};

/// The version of the files that this build writes in a data directory. It reads all earlier ones.
pub const STORAGE_FORMAT_VERSION: u32 = 6;

const MAGIC: [u8; 8] = *b"MORROWDB";
pub(crate) const FILE_HEADER_BYTES: usize = 46 + CHECKSUM_BYTES;
const DIRECTORY_NAME: &str = "the data directory";
/// The errors of a failing device, and of ext4 and XFS for corrupt metadata.
const MEDIUM_ERRORS: [Errno; 3] = [Errno::IO, Errno::UCLEAN, Errno::BADMSG];
/// A network volume can fail a single read of intact data.
const MAX_READ_ATTEMPTS: u32 = 3;

/// Every format version keeps this layout, so that a newer file is not mistaken for a damaged one.
#[derive(BorshSerialize, BorshDeserialize)]
struct FileHeader {
    magic: [u8; 8],
    version: u32,
    network: Digest,
    validator: ValidatorIndex,
}

#[derive(Clone)]
pub(crate) struct Directory {
    disk: Arc<dyn Disk>,
    network: Digest,
    /// `None` for a reader that accepts any validator's directory and writes nothing.
    validator: Option<ValidatorIndex>,
    is_writable: bool,
    read_errors: Arc<ReadErrors>,
}

impl Directory {
    pub fn new(
        disk: impl Disk + 'static,
        network: Digest,
        validator: Option<ValidatorIndex>,
    ) -> Self {
        Self {
            read_errors: ReadErrors::new(&disk),
            disk: Arc::new(disk),
            network,
            validator,
            is_writable: validator.is_some(),
        }
    }

    /// Returns the same directory for a replay that must change nothing.
    pub fn to_read_only(&self) -> Self {
        Self {
            is_writable: false,
            ..self.clone()
        }
    }

    pub fn requires_readable_votes(&self) -> bool {
        self.disk.requires_readable_votes()
    }

    /// Returns the same directory on a [`StrictDisk`].
    pub fn to_strict(&self) -> Self {
        let disk = StrictDisk(self.disk.clone());
        Self {
            is_writable: self.is_writable,
            ..Self::new(disk, self.network, self.validator)
        }
    }

    /// Returns the same directory, with its own record for [`Self::has_read_error`].
    pub fn with_new_error_record(&self) -> Self {
        Self {
            read_errors: ReadErrors::new(&self.disk),
            ..self.clone()
        }
    }

    /// Returns whether any read has ended in [`StorageError::Unreadable`].
    pub fn has_read_error(&self) -> bool {
        self.read_errors.has_occurred.load(Ordering::Relaxed)
    }

    pub fn is_writable(&self) -> bool {
        self.is_writable
    }

    pub fn open_file(&self, name: &str) -> Result<Option<File>> {
        let handle =
            (self.read_errors).retry_read("open", name, 0, || self.disk.open_file(name))?;
        Ok(handle.map(|handle| File::new(name, handle, &self.read_errors)))
    }

    pub fn create_file(&self, name: &str) -> Result<File> {
        let handle = add_context(self.disk.create_file(name), "create", name)?;
        Ok(File::new(name, handle, &self.read_errors))
    }

    /// Atomically and durably replaces the file `name`. A hard link keeps the earlier contents.
    pub fn replace_file(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let temporary_name = format!("{name}.tmp");
        self.remove_file(&temporary_name)?;
        let mut file = self.create_file(&temporary_name)?;
        file.write_at(0, bytes)?;
        file.sync()?;
        self.rename_file(&mut file, name)?;
        self.sync()
    }

    pub fn rename_file(&self, file: &mut File, name: &str) -> Result<()> {
        add_context(self.disk.rename_file(&file.name, name), "replace", name)?;
        file.name = name.into();
        Ok(())
    }

    /// Gives the file `name` the second name `link_name`, which may exist.
    pub fn link_file(&self, name: &str, link_name: &str) -> Result<()> {
        self.remove_file(link_name)?;
        add_context(self.disk.link_file(name, link_name), "link", link_name)
    }

    pub fn remove_file(&self, name: &str) -> Result<()> {
        add_context(self.disk.remove_file(name), "remove", name)
    }

    pub fn list_files(&self) -> Result<Vec<String>> {
        add_context(self.disk.list_files(), "list", DIRECTORY_NAME)
    }

    pub fn sync(&self) -> Result<()> {
        add_context(self.disk.sync_directory(), "sync", DIRECTORY_NAME)
    }

    pub fn get_space(&self) -> Result<DiskSpace> {
        add_context(self.disk.get_space(), "measure", DIRECTORY_NAME)
    }

    pub fn count_free_inodes(&self) -> Result<u64> {
        add_context(self.disk.count_free_inodes(), "measure", DIRECTORY_NAME)
    }

    pub fn encode_header(&self) -> Vec<u8> {
        let header = FileHeader {
            magic: MAGIC,
            version: STORAGE_FORMAT_VERSION,
            network: self.network,
            validator: self.validator.unwrap_or_default(),
        };
        add_checksum(0, encode(&header))
    }

    /// Returns whether the header is intact. An intact header of another owner is an error.
    pub fn check_header(&self, file: &File) -> Result<bool> {
        Ok(self.read_version(file)?.is_some())
    }

    /// Like [`Self::check_header`], and returns the format version of an intact header.
    pub fn read_version(&self, file: &File) -> Result<Option<u32>> {
        let mut bytes = [0; FILE_HEADER_BYTES];
        let header = ignore_damage(file.read_at(0, &mut bytes))?
            .and_then(|()| FileHeader::try_from_slice(strip_checksum(0, &bytes)?).ok())
            .filter(|header| header.magic == MAGIC);
        let Some(header) = header else {
            return Ok(None);
        };
        let file = file.name.to_string();
        if !(1..=STORAGE_FORMAT_VERSION).contains(&header.version) {
            let version = header.version;
            return Err(StorageError::UnsupportedVersion { file, version });
        }
        if header.network != self.network {
            return Err(StorageError::WrongNetwork {
                file,
                actual: header.network,
                expected: self.network,
            });
        }
        match self.validator {
            Some(expected) if expected != header.validator => Err(StorageError::WrongValidator {
                file,
                actual: header.validator,
                expected,
            }),
            _ => Ok(Some(header.version)),
        }
    }
}

/// An open file whose errors carry its name.
#[derive(Clone)]
pub(crate) struct File {
    pub name: Arc<str>,
    handle: Arc<dyn DiskFile>,
    read_errors: Arc<ReadErrors>,
}

impl File {
    fn new(name: &str, handle: Arc<dyn DiskFile>, read_errors: &Arc<ReadErrors>) -> Self {
        Self {
            name: name.into(),
            handle,
            read_errors: read_errors.clone(),
        }
    }

    /// Returns a file of the same name whose operations pass through the result of `wrap`.
    pub fn wrap_handle<T: DiskFile + 'static>(
        &self,
        wrap: impl FnOnce(Arc<dyn DiskFile>) -> T,
    ) -> Self {
        Self::new(
            &self.name,
            Arc::new(wrap(self.handle.clone())),
            &self.read_errors,
        )
    }

    /// Reports a short file as damage.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let read = || self.handle.read_at(offset, buffer);
        match self
            .read_errors
            .retry_read("read", &self.name, offset, read)
        {
            Err(StorageError::Io { cause, .. }) if cause.kind() == ErrorKind::UnexpectedEof => {
                Err(self.to_damage_error(offset))
            }
            result => result,
        }
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        add_context(self.handle.write_at(offset, bytes), "write", &self.name)
    }

    pub fn get_length(&self) -> Result<u64> {
        self.read_errors
            .retry_read("measure", &self.name, 0, || self.handle.get_length())
    }

    pub fn get_creation_time_ns(&self) -> Result<Option<u128>> {
        add_context(self.handle.get_creation_time_ns(), "inspect", &self.name)
    }

    pub fn set_length(&self, length: u64) -> Result<()> {
        add_context(self.handle.set_length(length), "truncate", &self.name)
    }

    /// Durably overwrites `range` with zeros, or truncates the file if `range` reaches its end.
    pub fn erase_range(&self, range: Range<u64>) -> Result<()> {
        match self.get_length()? {
            length if length <= range.start => {}
            length if length <= range.end => self.set_length(range.start)?,
            _ => self.write_at(range.start, &vec![0; (range.end - range.start) as usize])?,
        }
        self.sync()
    }

    pub fn preallocate(&self, length: u64) -> Result<()> {
        add_context(self.handle.preallocate(length), "preallocate", &self.name)
    }

    pub fn sync(&self) -> Result<()> {
        add_context(self.handle.sync(), "sync", &self.name)
    }

    pub fn to_damage_error(&self, offset: u64) -> StorageError {
        let file = self.name.to_string();
        StorageError::DamagedFile { file, offset }
    }
}

/// How a directory and its files treat the [`MEDIUM_ERRORS`].
struct ReadErrors {
    /// See [`Disk::is_strict`].
    is_strict: bool,
    has_occurred: AtomicBool,
}

impl ReadErrors {
    fn new(disk: &impl Disk) -> Arc<Self> {
        Arc::new(Self {
            is_strict: disk.is_strict(),
            has_occurred: AtomicBool::new(false),
        })
    }

    /// Repeats `read` after one of the [`MEDIUM_ERRORS`].
    fn retry_read<T>(
        &self,
        operation: &'static str,
        name: &str,
        offset: u64,
        mut read: impl FnMut() -> io::Result<T>,
    ) -> Result<T> {
        let is_medium_error = |cause: &io::Error| {
            Errno::from_io_error(cause).is_some_and(|errno| MEDIUM_ERRORS.contains(&errno))
        };
        let mut result = read();
        for _ in 1..MAX_READ_ATTEMPTS {
            if result.as_ref().is_err_and(is_medium_error) {
                result = read();
            }
        }
        match result {
            Err(cause) if is_medium_error(&cause) => {
                self.has_occurred.store(true, Ordering::Relaxed);
                let file = name.to_owned();
                Err(match self.is_strict {
                    true => StorageError::ReadFailed {
                        file,
                        offset,
                        cause,
                    },
                    false => StorageError::Unreadable {
                        file,
                        offset,
                        cause,
                    },
                })
            }
            result => add_context(result, operation, name),
        }
    }
}

fn add_context<T>(result: io::Result<T>, operation: &'static str, name: &str) -> Result<T> {
    result.map_err(|cause| StorageError::from_io(operation, name, cause))
}
