//! Writes the verified log into PostgreSQL exactly once.
//!
//! Rows and the cursor commit together, under the cursor's row lock. So any number of sinks can
//! share a database, and a database that has lost its latest commits gets those blocks again.

mod abandoned;
mod cursor;
mod database;
mod rows;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
pub use database::DatabaseConfig;
use morrow_client::{Connector, FollowConfig, Follower, VerifiedBlock};
use morrow_types::{Height, LogVerifier, Network};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::Client;

use crate::cursor::{Cursor, create_tables, terminate_stalled_sinks};
use crate::database::start_transaction;
use crate::rows::{RowWriter, delete_restored_rows};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The verified blocks that may wait for the database.
const MAX_QUEUED_BLOCKS: usize = 8;
/// A transaction takes no further block after this time.
const MAX_TRANSACTION_TIME: Duration = Duration::from_secs(1);
/// A write of blocks may take this long, or as long as the outage so far. The first transaction of a
/// connection may take `unavailable_timeout` instead, because it can withdraw many rows.
const MIN_TRANSACTION_TIMEOUT: Duration = Duration::from_secs(30);

/// The source and the destination of the log.
pub struct Sink {
    /// The network that genesis defines.
    pub network: Network,
    /// The group keys of the genesis file.
    pub verifier: Arc<LogVerifier>,
    /// The nodes, with the preferred one first.
    pub connectors: Vec<Connector>,
    /// The destination.
    pub database: DatabaseConfig,
    /// The last height, or `None` to run on into live blocks.
    pub to_height: Option<Height>,
    /// How long the database or every node may be unavailable.
    pub unavailable_timeout: Duration,
}

impl Sink {
    /// Runs until the database has `to_height`. The end of the generation is an error.
    pub async fn run(&self) -> Result<()> {
        let mut unavailable_since = None;
        loop {
            let mut started_at = Instant::now();
            match self
                .run_connection(&mut unavailable_since, &mut started_at)
                .await
            {
                Ok(height) if self.is_complete(height) => return Ok(()),
                Ok(height) => tracing::warn!("the database has returned to height {height}"),
                Err(error) if database::is_outage(&error) => {
                    let since = unavailable_since.get_or_insert_with(|| {
                        tracing::warn!("the database is unavailable; retrying: {error:#}");
                        started_at
                    });
                    if since.elapsed() >= self.unavailable_timeout {
                        return Err(error.context("the database is still unavailable"));
                    }
                    sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn is_complete(&self, height: Height) -> bool {
        self.to_height.is_some_and(|to_height| height >= to_height)
    }

    /// Returns the stored height, once that is complete or the stream has passed its successor.
    /// Sets `started_at` to the start of each write.
    async fn run_connection(
        &self,
        unavailable_since: &mut Option<Instant>,
        started_at: &mut Instant,
    ) -> Result<Height> {
        let mut client = self
            .database
            .connect()
            .await
            .context("cannot connect to the database")?;
        let transaction_timeout = self.unavailable_timeout.max(MIN_TRANSACTION_TIMEOUT);
        let mut height = timeout(transaction_timeout, self.prepare_tables(&mut client)).await??;
        let config = FollowConfig {
            from_height: height.plus(1),
            to_height: self.to_height,
            unavailable_timeout: self.unavailable_timeout,
        };
        let mut follower = Follower::new(
            self.network,
            self.verifier.clone(),
            self.connectors.clone(),
            config,
        );
        if self.is_complete(height) {
            // No block is read, which would show that a generation has withdrawn the stored ones.
            follower.confirm_generation().await?;
            return Ok(height);
        }
        tracing::info!("following from height {}", height.plus(1));
        let (sender, mut blocks) = mpsc::channel(MAX_QUEUED_BLOCKS);
        // Dropping the set ends the task.
        let mut reader = tokio::task::JoinSet::new();
        reader.spawn(async move {
            while let Some(block) = follower.next_block().await? {
                sender.send(block).await?;
            }
            anyhow::Ok(())
        });
        let mut idle_since = Instant::now();
        while let Some(block) = blocks.recv().await {
            // The wait for a block is no outage of the database.
            if let Some(since) = unavailable_since {
                *since += idle_since.elapsed();
            }
            let write = self.write_blocks(&mut client, block, &mut blocks);
            let outage_duration = unavailable_since.map_or(Duration::ZERO, |it| it.elapsed());
            let received_height;
            *started_at = Instant::now();
            (height, received_height) =
                timeout(outage_duration.max(MIN_TRANSACTION_TIMEOUT), write).await??;
            (*unavailable_since, idle_since) = (None, Instant::now());
            if height < received_height {
                return Ok(height);
            }
        }
        reader
            .join_all()
            .await
            .into_iter()
            .collect::<Result<()>>()?;
        Ok(height)
    }

    /// Returns the stored height.
    async fn prepare_tables(&self, client: &mut Client) -> Result<Height> {
        let transaction = start_transaction(client).await?;
        create_tables(&transaction, &self.verifier).await?;
        terminate_stalled_sinks(&transaction).await?;
        let cursor = Cursor::lock(&transaction, &self.verifier).await?;
        cursor.commit(transaction, &self.verifier).await?;
        Ok(cursor.get_height())
    }

    /// Commits `block` and the blocks that are already queued. Returns the stored height, and that of
    /// the last received block.
    async fn write_blocks(
        &self,
        client: &mut Client,
        mut block: VerifiedBlock,
        blocks: &mut mpsc::Receiver<VerifiedBlock>,
    ) -> Result<(Height, Height)> {
        let transaction = start_transaction(client).await?;
        let mut cursor = Cursor::lock(&transaction, &self.verifier).await?;
        let first_sequence = cursor.get_next_sequence();
        let (mut writer, started_at) = (RowWriter::start(&transaction).await?, Instant::now());
        loop {
            if block.get_header().height == cursor.get_height().plus(1) {
                cursor.advance(block.get_header())?;
                writer.write_block(&block).await?;
            }
            if started_at.elapsed() >= MAX_TRANSACTION_TIME {
                break;
            }
            let Ok(next_block) = blocks.try_recv() else {
                break;
            };
            block = next_block;
        }
        writer.finish().await?;
        if cursor.get_next_sequence() > first_sequence && self.network.generation != self.network.id
        {
            delete_restored_rows(&transaction, first_sequence).await?;
        }
        cursor.commit(transaction, &self.verifier).await?;
        Ok((cursor.get_height(), block.get_header().height))
    }
}
