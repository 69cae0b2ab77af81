//! Reads the objects that the store lists, without the coverage, a catalog or the archive's key.

use std::io::{self, Read};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use morrow_client::ChainVerifier;
use morrow_crypto::Digest;
use morrow_storage::{ArchiveError, ArchiveReader};
use morrow_types::{DurableBlock, Handover, Height, LogVerifier, TrustTable};

use crate::archive::intersect_ranges;
use crate::error::{Result, StoreError};
use crate::repair::parse_object_name;
use crate::store::MAX_READ_BYTES;
use crate::{Archive, ObjectStore};

/// An object, with those of its name's heights that the caller has asked for.
#[derive(Clone)]
pub(crate) struct StoredObject {
    name: String,
    pub heights: Range<u64>,
}

/// A prefix of the store whose generation the genesis file lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnknownGeneration {
    /// The generation's id.
    pub id: Digest,
    /// The last height of its objects.
    pub last_height: Height,
}

struct ObjectInput<'a> {
    store: &'a dyn ObjectStore,
    name: &'a str,
    /// The end of `buffer` in the object.
    offset: u64,
    buffer: Bytes,
}

impl ObjectInput<'_> {
    /// As in a scrub, the object ends where the store refuses it twice, and lists its directory after
    /// each refusal. A timeout does not count.
    fn read_next_range(&self) -> io::Result<Bytes> {
        let directory = self.name.rsplit_once('/').map_or("", |it| it.0);
        for _ in 0..2 {
            match (self.store).read_range(self.name, self.offset..self.offset + MAX_READ_BYTES) {
                Err(error) if error.kind() != io::ErrorKind::TimedOut => {
                    self.store.list_directory(directory)?
                }
                result => return result,
            };
        }
        Ok(Bytes::new())
    }
}

impl Read for ObjectInput<'_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        if self.buffer.is_empty() {
            // The reader would take some error kinds for the end of the object.
            self.buffer = self.read_next_range().map_err(io::Error::other)?;
            self.offset += self.buffer.len() as u64;
        }
        let bytes = self.buffer.split_to(output.len().min(self.buffer.len()));
        output[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }
}

/// Turns invalid contents into `None`. A failed request proves no damage.
fn ignore_invalid<T>(result: std::result::Result<T, ArchiveError>) -> Result<Option<T>> {
    match result {
        Err(ArchiveError::Io(error)) => Err(StoreError::Unavailable(error)),
        result => Ok(result.ok()),
    }
}

impl Archive {
    /// Returns the generations of this network that have objects and that `table` lacks, unless their
    /// blocks precede its latest generation, which then prevails.
    pub fn list_unknown_generations(&self, table: &TrustTable) -> Result<Vec<UnknownGeneration>> {
        let min_timestamp_ms = table.get_last_row().min_timestamp_ms;
        let mut generations = Vec::new();
        for name in self.store.list_directory("")?.keys() {
            let Some(id) = name
                .parse()
                .ok()
                .filter(|id| !table.contains_generation(*id))
            else {
                continue;
            };
            let last =
                self.visit_prefix(id, &(1..u64::MAX), &mut |it| Ok(ControlFlow::Break(it)))?;
            let Some(object) = last.break_value() else {
                continue;
            };
            let chunk = self.open_object(&object).and_then(|mut it| it.read_chunk());
            if !matches!(chunk, Err(ArchiveError::WrongNetwork { .. }))
                && (ignore_invalid(chunk)?.flatten())
                    .is_none_or(|it| it.certified.header.timestamp_ms >= min_timestamp_ms)
            {
                let last_height = Height(object.heights.end - 1);
                generations.push(UnknownGeneration { id, last_height });
            }
        }
        Ok(generations)
    }

    /// Returns whether the store has the prefix of any generation.
    pub fn has_any_generation(&self) -> Result<bool> {
        let mut names = self.store.list_directory("")?.into_keys();
        Ok(names.any(|name| name.parse::<Digest>().is_ok()))
    }

    /// Passes each archived block at `heights` that verifies to `visit`, once and by ascending height.
    pub fn visit_verified_blocks(
        &self,
        heights: Range<u64>,
        verifier: &LogVerifier,
        mut visit: impl FnMut(DurableBlock),
    ) -> Result<()> {
        let (mut objects, mut next_height) = (Vec::new(), heights.start);
        self.visit_objects(heights, |object| {
            objects.push(object);
            Ok(ControlFlow::<()>::Continue(()))
        })?;
        objects.sort_by_key(|it| it.heights.start);
        let verifier = Arc::new(verifier.clone());
        for mut object in objects {
            object.heights.start = object.heights.start.max(next_height);
            self.read_object(&object, &verifier, |block| {
                next_height = block.certified.header.height.0 + 1;
                visit(block);
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Passes the objects with some of `heights` to `visit`, by descending last height, until it breaks.
    pub(crate) fn visit_objects<T>(
        &self,
        heights: Range<u64>,
        mut visit: impl FnMut(StoredObject) -> Result<ControlFlow<T>>,
    ) -> Result<Option<T>> {
        let heights = heights.start.max(self.options.first_height)..heights.end;
        for (generation, id) in self.generations.iter().rev() {
            let heights = intersect_ranges(generation, &heights);
            if !heights.is_empty()
                && let ControlFlow::Break(value) = self.visit_prefix(*id, &heights, &mut visit)?
            {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }

    fn visit_prefix<T>(
        &self,
        generation: Digest,
        heights: &Range<u64>,
        visit: &mut impl FnMut(StoredObject) -> Result<ControlFlow<T>>,
    ) -> Result<ControlFlow<T>> {
        let directories = self.store.list_directory(&generation.to_string())?;
        for name in directories.keys().rev() {
            let to_heights =
                |start: u64| start..start.saturating_add(self.options.directory_heights);
            let heights = intersect_ranges(&name.parse().map_or(0..0, to_heights), heights);
            if heights.is_empty() {
                continue;
            }
            let directory = format!("{generation}/{name}");
            let names = self.store.list_directory(&directory)?.into_keys();
            let mut objects = Vec::from_iter(names.filter_map(|name| {
                Some(StoredObject {
                    heights: intersect_ranges(&parse_object_name(&name)?, &heights),
                    name: format!("{directory}/{name}"),
                })
            }));
            objects.retain(|it| !it.heights.is_empty());
            objects.sort_by_key(|it| it.heights.end);
            for object in objects.into_iter().rev() {
                if let flow @ ControlFlow::Break(_) = visit(object)? {
                    return Ok(flow);
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Passes the valid blocks of `object` to `visit`, up to the first invalid one, and returns its valid
    /// handovers, whose keys `verifier` learns.
    pub(crate) fn read_object(
        &self,
        object: &StoredObject,
        verifier: &Arc<LogVerifier>,
        mut visit: impl FnMut(DurableBlock) -> Result<()>,
    ) -> Result<Vec<Arc<Handover>>> {
        let Some(mut reader) = ignore_invalid(self.open_object(object))? else {
            return Ok(Vec::new());
        };
        let Ok(handovers) = reader.verify_handovers(&self.network, verifier) else {
            return Ok(Vec::new());
        };
        let first_height = Height(object.heights.start);
        let mut chain = ChainVerifier::new(self.network, verifier.clone(), first_height);
        while chain.get_next_height().0 < object.heights.end
            && let Some(chunk) = ignore_invalid(reader.read_chunk())?.flatten()
        {
            if chunk.certified.header.height < first_height {
                continue;
            }
            let block = (chain.handle_chunk(chunk))
                .and_then(|block| block.map(|it| it.into_durable_block()).transpose());
            match block {
                Ok(block) => block.map_or(Ok(()), &mut visit)?,
                Err(_) => break,
            }
        }
        Ok(handovers)
    }

    fn open_object<'a>(
        &'a self,
        object: &'a StoredObject,
    ) -> std::result::Result<ArchiveReader<ObjectInput<'a>>, ArchiveError> {
        let input = ObjectInput {
            store: &*self.store,
            name: &object.name,
            offset: 0,
            buffer: Bytes::new(),
        };
        ArchiveReader::new(input, &self.network)
    }
}
