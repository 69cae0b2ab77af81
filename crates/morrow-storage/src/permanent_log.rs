//! The small files that retention never touches. Each is created with its first record.

use std::collections::BTreeSet;
use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::{EpochRecord, Evidence, encode};

use crate::StorageError;
use crate::directory::Directory;
use crate::error::{Result, ignore_damage};
use crate::frame::FrameKind;
use crate::log_file::{LogFile, read_values, search_frames};

pub(crate) trait PermanentRecord: BorshSerialize + BorshDeserialize {
    const FILE_NAME: &str;
    const FRAME_KIND: FrameKind;
}

impl PermanentRecord for Evidence {
    const FILE_NAME: &str = "evidence.log";
    const FRAME_KIND: FrameKind = FrameKind::Evidence;
}

impl PermanentRecord for EpochRecord {
    const FILE_NAME: &str = "epochs.log";
    const FRAME_KIND: FrameKind = FrameKind::Epoch;
}

/// The result of one read of a permanent log.
pub(crate) struct Contents<T> {
    /// The intact records that precede the first damaged frame header.
    pub records: Vec<T>,
    is_damaged: bool,
}

impl<T: PermanentRecord> Contents<T> {
    pub fn read(directory: &Directory) -> Result<Self> {
        let values = read_values(directory, T::FILE_NAME, T::FRAME_KIND)?;
        let (records, is_damaged) = match values.zip(directory.open_file(T::FILE_NAME)?) {
            Some(((records, scan), file)) => {
                let has_tail = directory.is_writable() && scan.has_unexplained_tail(&file)?;
                (records, scan.is_damaged || has_tail)
            }
            None => Default::default(),
        };
        Ok(Self {
            records,
            is_damaged,
        })
    }

    /// Replaces a damaged file with its intact records, and returns its new name. It is renamed,
    /// because a copy would lack the sectors that are only temporarily unreadable.
    pub fn quarantine_damage(&self, directory: &Directory) -> Result<Option<String>> {
        if !self.is_damaged {
            return Ok(None);
        }
        let names = directory.list_files()?;
        let name = (0..=names.len())
            .map(|number| format!("{}{number}", get_quarantine_prefix::<T>()))
            .find(|name| !names.contains(name))
            .expect("there are more candidates than files");
        LogFile::create(directory, T::FILE_NAME, 0, |replacement| {
            append_records(replacement, &self.records)?;
            replacement.sync()?;
            if let Some(mut file) = directory.open_file(T::FILE_NAME)? {
                directory.rename_file(&mut file, &name)?;
            }
            directory.sync()
        })?;
        Ok(Some(name))
    }

    /// Returns what looks like a further record in the quarantined files. A member can have placed
    /// such bytes inside another record, so the caller must verify each one.
    pub fn search_quarantine(&self, directory: &Directory) -> Result<Vec<T>> {
        let mut names = directory.list_files()?;
        names.retain(|name| name.starts_with(&get_quarantine_prefix::<T>()));
        let mut payloads: BTreeSet<Vec<u8>> = self.records.iter().map(encode).collect();
        let mut records = Vec::new();
        for name in names {
            let Some(file) = ignore_damage(directory.open_file(&name))?.flatten() else {
                continue;
            };
            ignore_damage(search_frames(&file, 0, |kind, _, payload| {
                if kind == T::FRAME_KIND
                    && let Ok(record) = T::try_from_slice(payload)
                    && payloads.insert(encode(&record))
                {
                    records.push(record);
                }
            }))?;
        }
        Ok(records)
    }
}

fn get_quarantine_prefix<T: PermanentRecord>() -> String {
    format!("{}.damaged-", T::FILE_NAME)
}

fn append_records<T: PermanentRecord>(file: &mut LogFile, records: &[T]) -> Result<()> {
    (records.iter()).try_for_each(|record| file.append_value(T::FRAME_KIND, record).map(drop))
}

/// Returns all records, or fails if one is damaged. The validator may be running.
pub(crate) fn read_records<T: PermanentRecord>(directory: &Directory) -> Result<Vec<T>> {
    let contents = Contents::read(&directory.to_read_only())?;
    match contents.is_damaged {
        true => Err(StorageError::DamagedLog(T::FILE_NAME)),
        false => Ok(contents.records),
    }
}

pub(crate) struct PermanentLog<T> {
    file: Option<LogFile>,
    record_type: PhantomData<T>,
}

impl<T: PermanentRecord> PermanentLog<T> {
    /// Continues after `records`, which are durable on return.
    pub fn resume(directory: &Directory, records: &[T]) -> Result<Self> {
        let file = (!records.is_empty()).then(|| Self::write_file(directory, records));
        Ok(Self {
            file: file.transpose()?,
            record_type: PhantomData,
        })
    }

    pub fn append(&mut self, directory: &Directory, record: &T) -> Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(Self::write_file(directory, &[])?),
        };
        file.append_value(T::FRAME_KIND, record).map(drop)
    }

    pub fn sync(&mut self) -> Result<()> {
        self.file.as_mut().map_or(Ok(()), LogFile::sync)
    }

    pub fn write_file(directory: &Directory, records: &[T]) -> Result<LogFile> {
        LogFile::create(directory, T::FILE_NAME, 0, |file| {
            append_records(file, records)
        })
    }
}
