//! Notices reads that the disk does not complete.

use std::sync::Arc;
use std::time::Duration;

use slab::Slab;

use crate::lock::Mutex;

/// Longer than the limit for writes, because readers run at a low priority and a lookup may scan.
const MAX_READ_SECONDS: u32 = 20;

/// Holds the age of each running read in seconds. Counting them leaves out pauses of the process.
#[derive(Clone, Default)]
pub struct ReadMonitor(Arc<Mutex<Slab<u32>>>);

impl ReadMonitor {
    pub fn track_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let key = self.0.lock().insert(0);
        let value = read();
        self.0.lock().remove(key);
        value
    }

    pub async fn report_stalls(self, set_stalled: impl Fn(bool)) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let mut is_stalled = false;
            for (_, age) in self.0.lock().iter_mut() {
                *age += 1;
                is_stalled |= *age > MAX_READ_SECONDS;
            }
            set_stalled(is_stalled);
        }
    }
}
