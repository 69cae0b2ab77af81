//! An object store in memory, with faults.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use crate::ObjectStore;

/// What happens to a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreFault {
    /// It fails without an effect.
    Refusal,
    /// It takes effect, and then times out.
    Timeout,
    /// A write succeeds without an effect, and other requests find nothing.
    Omission,
}

/// An [`ObjectStore`] for tests and the simulator.
#[derive(Default)]
pub struct MemoryStore(Mutex<State>);

#[derive(Default)]
struct State {
    objects: BTreeMap<String, Bytes>,
    request_count: u64,
    /// With the numbers of the requests that it affects.
    fault: Option<(StoreFault, Range<u64>)>,
    unreadable_names: BTreeSet<String>,
}

impl MemoryStore {
    /// Applies `fault` to `requests`, of which the next one is 0. It replaces the previous fault.
    pub fn inject_fault(&self, fault: StoreFault, requests: Range<u64>) {
        let mut state = self.lock_state();
        let count = state.request_count;
        state.fault = Some((
            fault,
            count + requests.start..count.saturating_add(requests.end),
        ));
    }

    /// Fails each read of the object `name` until it is replaced, as a bad sector does.
    pub fn fail_reads(&self, name: &str) {
        self.lock_state().unreadable_names.insert(name.to_owned());
    }

    /// Lets `edit` read, remove and alter the objects.
    pub fn edit_objects<T>(&self, edit: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        edit(&mut self.lock_state().objects)
    }

    /// Returns the number of requests so far.
    pub fn get_request_count(&self) -> u64 {
        self.lock_state().request_count
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn run_request<T>(
        &self,
        request: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T,
    ) -> io::Result<T> {
        let mut state = self.lock_state();
        let fault = state
            .fault
            .clone()
            .filter(|(_, it)| it.contains(&state.request_count));
        state.request_count += 1;
        match fault {
            None => Ok(request(&mut state.objects)),
            Some((StoreFault::Refusal, _)) => Err(io::ErrorKind::ConnectionRefused.into()),
            Some((StoreFault::Timeout, _)) => {
                request(&mut state.objects);
                Err(io::ErrorKind::TimedOut.into())
            }
            Some((StoreFault::Omission, _)) => Ok(request(&mut BTreeMap::new())),
        }
    }
}

impl ObjectStore for MemoryStore {
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.run_request(|objects| objects.get(name).cloned().unwrap_or_default())?;
        if self.lock_state().unreadable_names.contains(name) {
            return Err(io::Error::other("the object is unreadable"));
        }
        let [start, end] = [range.start, range.end].map(|offset| bytes.len().min(offset as usize));
        Ok(bytes.slice(start..end))
    }

    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.run_request(|objects| drop(objects.insert(name.to_owned(), bytes)))?;
        self.lock_state().unreadable_names.remove(name);
        Ok(())
    }

    fn list_directory(&self, directory: &str) -> io::Result<BTreeMap<String, u64>> {
        let prefix = match directory {
            "" => String::new(),
            _ => format!("{directory}/"),
        };
        let to_child = |(name, bytes): (&String, &Bytes)| {
            let path = name.strip_prefix(&prefix)?;
            let (child, size) = path
                .split_once('/')
                .map_or((path, bytes.len()), |it| (it.0, 0));
            Some((child.to_owned(), size as u64))
        };
        self.run_request(|objects| {
            objects
                .range(prefix.clone()..)
                .map_while(to_child)
                .collect()
        })
    }
}
