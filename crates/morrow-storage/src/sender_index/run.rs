//! A file with the sorted entries of consecutive blocks.
//!
//! Its frames are pages of [`PAGE_ENTRIES`] entries, and then one shorter page. The file's length
//! therefore gives the number of entries, and a truncated file has no valid last page.

use std::ops::RangeInclusive;

use itertools::Itertools;

use super::entry::{ENTRY_BYTES, Entry};
use crate::StorageError;
use crate::directory::{Directory, File};
use crate::error::Result;
use crate::frame::{FRAME_HEADER_BYTES, FrameKind, Location, read_frame};
use crate::log_file::{FIRST_FRAME_OFFSET, LogFile};

const PAGE_ENTRIES: u32 = 256;
const PAGE_FRAME_BYTES: u32 = FRAME_HEADER_BYTES as u32 + PAGE_ENTRIES * ENTRY_BYTES as u32;
const FIRST_PAYLOAD_OFFSET: u32 = FIRST_FRAME_OFFSET + FRAME_HEADER_BYTES as u32;
/// About 2 MB. A sync of more would delay the syncs of votes and blocks on the same disk.
const PAGES_PER_SYNC: u32 = 512;
pub(super) const RUN_NAME_PREFIX: &str = "senders-";
const UNCONFIRMED_SUFFIX: &str = ".unconfirmed";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Run {
    pub first_height: u64,
    pub last_height: u64,
    pub entry_count: u32,
    /// For a file that a start had to truncate and could not read, the highest block at that start. Only
    /// the entries up to it may be used, because other blocks can have taken the later heights.
    pub confirmed_height: Option<u64>,
}

impl Run {
    /// Durably creates the file of `entries`, which are ascending.
    pub fn create(
        directory: &Directory,
        heights: RangeInclusive<u64>,
        mut entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<Self> {
        let mut run = Self {
            first_height: *heights.start(),
            last_height: *heights.end(),
            entry_count: 0,
            confirmed_height: None,
        };
        let (name, salt) = (run.get_name(), run.get_checksum_salt());
        let result = LogFile::create(directory, &name, salt, |file| {
            let mut page = Vec::with_capacity(PAGE_ENTRIES as usize);
            loop {
                page.clear();
                for entry in entries.by_ref().take(PAGE_ENTRIES as usize) {
                    page.push(entry?.encode());
                }
                file.append(FrameKind::SenderPage, &[page.as_flattened()])?;
                run.entry_count += page.len() as u32;
                if page.len() < PAGE_ENTRIES as usize {
                    return Ok(());
                }
                if run
                    .entry_count
                    .is_multiple_of(PAGES_PER_SYNC * PAGE_ENTRIES)
                {
                    file.sync()?;
                }
            }
        });
        if result.is_err() {
            directory.remove_file(&format!("{name}.tmp"))?;
        }
        result.map(|_| run)
    }

    /// Returns a run without entries, or `None` if `name` is not that of a run.
    pub fn from_name(name: &str) -> Option<Self> {
        let (first_height, last_height) = parse_run_name(name)?;
        let run = Self {
            first_height,
            last_height,
            entry_count: 0,
            confirmed_height: None,
        };
        (run.get_name() == name).then_some(run)
    }

    /// Verifies the file's header and last page, and returns the run with its entry count.
    pub fn load(self, directory: &Directory) -> Result<Self> {
        let (run, file) = self.open_file(directory)?;
        match directory.check_header(&file)? {
            true => run.read_page(&file, run.count_pages() - 1).map(|_| run),
            false => Err(file.to_damage_error(0)),
        }
    }

    /// Verifies the page that includes the file offset `offset`.
    pub fn verify_page(self, directory: &Directory, offset: u64) -> Result<()> {
        let (run, file) = self.open_file(directory)?;
        let index = (offset as u32).saturating_sub(FIRST_FRAME_OFFSET) / PAGE_FRAME_BYTES;
        (run.read_page(&file, index.min(run.count_pages() - 1))).map(drop)
    }

    /// Verifies the pages from `first_page` on, at least one, until `remaining_bytes` is 0. Returns
    /// the index of the first page that is left.
    pub fn verify_pages(
        self,
        directory: &Directory,
        first_page: u32,
        remaining_bytes: &mut usize,
    ) -> Result<Option<u32>> {
        let (_, file) = self.open_file(directory)?;
        if !directory.check_header(&file)? {
            return Err(file.to_damage_error(0));
        }
        let page_count = remaining_bytes.div_ceil(PAGE_FRAME_BYTES as usize).max(1);
        let mut indexes = first_page..self.count_pages();
        for index in indexes.by_ref().take(page_count) {
            self.read_page(&file, index)?;
            *remaining_bytes = remaining_bytes.saturating_sub(PAGE_FRAME_BYTES as usize);
        }
        Ok(indexes.next())
    }

    /// Fails if the file is missing, or is too short for `entry_count` entries.
    pub fn check_length(self, directory: &Directory) -> Result<()> {
        let (actual, file) = self.open_file(directory)?;
        let length = file.get_length()?;
        match actual.entry_count < self.entry_count || length < FIRST_PAYLOAD_OFFSET.into() {
            true => Err(file.to_damage_error(length)),
            false => Ok(()),
        }
    }

    fn open_file(self, directory: &Directory) -> Result<(Self, File)> {
        let name = self.get_name();
        let file = directory.open_file(&name)?;
        let file = file.ok_or(StorageError::DamagedFile {
            file: name,
            offset: 0,
        })?;
        let length = u32::try_from(file.get_length()?).unwrap_or(u32::MAX);
        let length = length.saturating_sub(FIRST_PAYLOAD_OFFSET);
        let last_page_count =
            (length % PAGE_FRAME_BYTES / ENTRY_BYTES as u32).min(PAGE_ENTRIES - 1);
        let entry_count = length / PAGE_FRAME_BYTES * PAGE_ENTRIES + last_page_count;
        Ok((
            Self {
                entry_count,
                ..self
            },
            file,
        ))
    }

    pub fn get_heights(self) -> RangeInclusive<u64> {
        self.first_height..=self.last_height
    }

    pub fn get_name(self) -> String {
        match self.confirmed_height {
            Some(height) => format!("{}-{height:010}", self.get_unconfirmed_name()),
            None => self.get_original_name(),
        }
    }

    fn get_original_name(self) -> String {
        let (first, last) = (self.first_height, self.last_height);
        format!("{RUN_NAME_PREFIX}{first:010}-{last:010}.bin")
    }

    /// Returns the name under which the file is kept, unused, if some of its blocks were lost.
    pub fn get_unconfirmed_name(self) -> String {
        self.get_original_name() + UNCONFIRMED_SUFFIX
    }

    /// Also accepts the name of a run with a `confirmed_height`.
    pub fn from_unconfirmed_name(name: &str) -> Option<Self> {
        let (original_name, suffix) = name.split_once(UNCONFIRMED_SUFFIX)?;
        let confirmed_height = match suffix {
            "" => None,
            _ => Some(suffix.strip_prefix('-')?.parse().ok()?),
        };
        Some(Self {
            confirmed_height,
            ..Self::from_name(original_name)?
        })
    }

    /// Durably creates the run of the entries up to `last_height`.
    pub fn write_lower_part(self, directory: &Directory, last_height: u64) -> Result<Self> {
        let truncate_entry = |entry: Entry| match entry.get_group() {
            _ if entry.get_height() <= last_height => Some(entry),
            Some(_) => None,
            // A sender summary also stands for the earlier transfers of its sender.
            None => {
                Some(Entry::from_prefix(entry.get_sender_prefix(), last_height).to_sender_summary())
            }
        };
        let entries = self.load(directory)?.iter_entries(directory, None)?;
        let entries = entries.filter_map(|entry| entry.map(truncate_entry).transpose());
        Self::create(directory, self.first_height..=last_height, entries)
    }

    /// Returns the number of pages that a binary search reads.
    pub fn count_search_reads(self) -> usize {
        self.count_pages().ilog2() as usize + 1
    }

    /// Iterates over the entries from `first` on, or over all of them.
    pub fn iter_entries(
        self,
        directory: &Directory,
        first: Option<Entry>,
    ) -> Result<impl Iterator<Item = Result<Entry>> + use<>> {
        let (run, file) = self.open_file(directory)?;
        let (mut low, mut high) = (0, first.map_or(0, |_| run.count_pages() - 1));
        while low < high {
            let middle = u32::midpoint(low, high);
            match run.read_page(&file, middle)?.pop() < first {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        let pages = (low..run.count_pages()).map(move |index| run.read_page(&file, index));
        Ok((pages.flatten_ok()).filter_ok(move |entry| Some(*entry) >= first))
    }

    fn count_pages(self) -> u32 {
        self.entry_count / PAGE_ENTRIES + 1
    }

    /// Frame checksums cover this value, so a file is invalid under the name of other heights.
    fn get_checksum_salt(self) -> u32 {
        crc32fast::hash(self.get_original_name().as_bytes())
    }

    fn read_page(self, file: &File, index: u32) -> Result<Vec<Entry>> {
        let entry_count = PAGE_ENTRIES.min(self.entry_count - index * PAGE_ENTRIES);
        let location = Location {
            segment: self.get_checksum_salt(),
            offset: FIRST_PAYLOAD_OFFSET + index * PAGE_FRAME_BYTES,
            length: entry_count * ENTRY_BYTES as u32,
        };
        read_frame(file, FrameKind::SenderPage, location, |payload| {
            Some(payload.as_chunks().0.iter().map(Entry::decode).collect())
        })
    }
}

fn parse_run_name(name: &str) -> Option<(u64, u64)> {
    let heights = name.strip_prefix(RUN_NAME_PREFIX)?.strip_suffix(".bin")?;
    let (first, last) = heights.split_once('-')?;
    Some((first.parse().ok()?, last.parse().ok()?))
        .filter(|(first, last)| (1..=*last).contains(first) && *last < u64::MAX)
}
