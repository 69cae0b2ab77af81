//! The end of a key's payments.

use anyhow::{Result, anyhow};

use super::Engine;
use crate::Timestamp;
use crate::rotation::Retirement;

impl Engine {
    /// Returns the cutover if the key may sign no id at the cursor's time, or at `min_time` if that is later.
    pub fn find_passed_cutover(&self, min_time: Timestamp) -> Option<Timestamp> {
        let time = Timestamp(self.get_network(self.network_number).timestamp_ms).max(min_time);
        let retirement = self.summary.retirement?;
        (!retirement.permits_slot(self.account.schedule, time)).then_some(retirement.cutover)
    }

    pub fn set_retirement(&mut self, retirement: Retirement) -> Result<()> {
        let other = self.summary.retirement.filter(|it| *it != retirement);
        if let Some(successor) = other.and_then(|it| it.successor) {
            return Err(anyhow!(
                "key {} already has the successor {successor}",
                self.account.sender
            ));
        }
        self.summary.retirement = Some(retirement);
        Ok(())
    }
}
