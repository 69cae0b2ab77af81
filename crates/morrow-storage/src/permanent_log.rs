//! The small files that retention never touches. Each is created with its first record.

use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::{EpochRecord, Evidence};

use crate::directory::Directory;
use crate::error::{Result, ignore_damage};
use crate::frame::FrameKind;
use crate::log_file::{LogFile, read_values};

/// A damaged file is copied in parts of this size, so that an unreadable sector costs only itself.
const SECTOR_BYTES: usize = 4096;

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

/// Returns the intact records.
pub(crate) fn read_records<T: PermanentRecord>(directory: &Directory) -> Result<Vec<T>> {
    let values = read_values(directory, T::FILE_NAME, T::FRAME_KIND)?;
    Ok(values.map(|(values, _)| values).unwrap_or_default())
}

/// If the file is damaged, copies it and then replaces it with its intact records. Returns the name
/// of the copy, which may hold the last trace of the other records.
pub(crate) fn quarantine_damage<T: PermanentRecord>(
    directory: &Directory,
) -> Result<Option<String>> {
    let values = read_values::<T>(directory, T::FILE_NAME, T::FRAME_KIND)?;
    let Some(((records, scan), file)) = values.zip(directory.open_file(T::FILE_NAME)?) else {
        return Ok(None);
    };
    if !scan.is_damaged && !scan.has_unexplained_tail(&file)? {
        return Ok(None);
    }
    let names = directory.list_files()?;
    let name = (0..=names.len())
        .map(|number| format!("{}.damaged-{number}", T::FILE_NAME))
        .find(|name| !names.contains(name))
        .expect("there are more candidates than files");
    let (copy, length) = (directory.create_file(&name)?, file.get_length()?);
    for offset in (0..length).step_by(SECTOR_BYTES) {
        let mut sector = vec![0; SECTOR_BYTES.min((length - offset) as usize)];
        ignore_damage(file.read_at(offset, &mut sector))?;
        copy.write_at(offset, &sector)?;
    }
    copy.sync()?;
    directory.sync()?;
    PermanentLog::write_file(directory, &records)?;
    Ok(Some(name))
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

    fn write_file(directory: &Directory, records: &[T]) -> Result<LogFile> {
        LogFile::create(directory, T::FILE_NAME, 0, 0, |file| {
            for record in records {
                file.append_value(T::FRAME_KIND, record)?;
            }
            Ok(())
        })
    }
}
