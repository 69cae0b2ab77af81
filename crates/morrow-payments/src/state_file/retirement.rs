//! Stores a key's cutover, so that a process that has already read the key file obeys it too.

use std::time::Instant;

use anyhow::{Result, anyhow};
use morrow_client::get_unix_ms;
use morrow_crypto::PublicKey;

use super::StateFile;
use crate::Timestamp;
use crate::rotation::Retirement;

impl StateFile {
    /// Ends the key's payments at the first possible time from `earliest` on, and returns that time.
    /// [`Self::record_successor`] or [`Self::cancel_cutover`] must follow.
    pub async fn schedule_cutover(&self, mut earliest: Timestamp) -> Result<Timestamp> {
        // A gateway's cursor is ahead of the stored one, and it learns of the cutover only after the
        // commit. Block time must therefore not reach the cutover during this call.
        let stored_ms = self.query(|it| Ok(it.get_cursor().timestamp_ms)).await?;
        let (start_ms, started_at) = (stored_ms.max(get_unix_ms().min(earliest.0)), Instant::now());
        loop {
            let cutover = self.store_cutover(earliest).await?;
            earliest = Timestamp(start_ms + started_at.elapsed().as_millis() as u64);
            if earliest <= cutover {
                return Ok(cutover);
            }
        }
    }

    async fn store_cutover(&self, earliest: Timestamp) -> Result<Timestamp> {
        let job = self.execute(move |engine| {
            if let Some(condition) = engine.find_blocking_condition()? {
                return Ok(Err(anyhow!(condition)));
            }
            if let Some(cutover) = engine.summary.announced_cutover {
                tracing::warn!(
                    "the log already announces a cutover at {cutover}. Unless a thief has sent that, the key has another successor, and only one of the two may be used"
                );
            }
            let cursor = Timestamp(engine.get_cursor().timestamp_ms);
            let retirement = Retirement::new(engine.account.schedule, earliest, cursor);
            Ok(engine
                .set_retirement(retirement)
                .map(|()| retirement.cutover))
        });
        job.await?
    }

    /// Makes the cutover final. Fails if the key has another successor, because two would not know of
    /// each other's payments.
    pub async fn record_successor(&self, successor: PublicKey, cutover: Timestamp) -> Result<()> {
        let retirement = Retirement {
            cutover,
            successor: Some(successor),
        };
        self.execute(move |engine| Ok(engine.set_retirement(retirement)))
            .await?
    }

    /// Returns the cutover if it has no successor, as after an interrupted rotation.
    pub async fn find_unfinished_cutover(&self) -> Result<Option<Timestamp>> {
        self.query(|engine| {
            let retirement = engine.summary.retirement;
            Ok((retirement.filter(|it| it.successor.is_none())).map(|it| it.cutover))
        })
        .await
    }

    /// Removes a cutover that has no successor.
    pub async fn cancel_cutover(&self) -> Result<()> {
        self.execute(|engine| {
            engine
                .summary
                .retirement
                .take_if(|it| it.successor.is_none());
            Ok(())
        })
        .await
    }
}
