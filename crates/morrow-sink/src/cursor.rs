//! The position in the log, which commits in the same transaction as the rows before it.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use morrow_types::{Height, LogHeader, LogVerifier, TrustRow};
use tokio_postgres::Transaction;

use crate::abandoned::find_abandoned_height;
use crate::rows::{to_system_time, withdraw_rows};

const FORMAT_VERSION: i32 = 1;
/// The advisory lock that serializes the creation of the tables.
const SCHEMA_LOCK: i64 = i64::from_be_bytes(*b"\0\0morrow");

/// Ends the session of another sink that has been silent for 30 s while it holds the cursor, as when it
/// is paused. PostgreSQL's own timeouts do not interrupt a `COPY` that waits for its client.
pub async fn terminate_stalled_sinks(transaction: &Transaction<'_>) -> Result<()> {
    // Without this right, the statement fails even if it selects no session.
    let query = "SELECT WHERE has_function_privilege('pg_terminate_backend'::regproc, 'EXECUTE')";
    if transaction.query(query, &[]).await?.is_empty() {
        return Ok(());
    }
    let statement =
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_locks USING (pid)
        WHERE relation = 'sink_cursor'::regclass AND mode = 'RowShareLock'
        AND (datname, usename) = (current_database(), session_user)
        AND application_name = current_setting('application_name')
        AND wait_event = 'ClientRead' AND query_start < now() - interval '30 s'";
    if transaction.execute(statement, &[]).await? > 0 {
        tracing::warn!("ended the session of a stalled sink that held the cursor");
    }
    Ok(())
}

/// Creates the tables, unless the cursor's exists. Another table of the same name is an error.
pub async fn create_tables(transaction: &Transaction<'_>, verifier: &LogVerifier) -> Result<()> {
    // Any member could otherwise stop the sink with one character in an end-to-end id.
    let row = transaction.query_one("SHOW server_encoding", &[]).await?;
    let encoding: &str = row.try_get(0)?;
    ensure!(
        matches!(encoding, "UTF8" | "SQL_ASCII"),
        "the database has the encoding {encoding}, expected UTF8"
    );
    let query = "SELECT FROM pg_tables WHERE tablename = 'sink_cursor' AND schemaname = ANY (current_schemas(false))";
    // A later start takes no lock here, so that it cannot block others if it is paused.
    if !transaction.query(query, &[]).await?.is_empty() {
        return Ok(());
    }
    transaction
        .execute("SELECT pg_advisory_xact_lock($1)", &[&SCHEMA_LOCK])
        .await?;
    if transaction.query(query, &[]).await?.is_empty() {
        transaction
            .batch_execute(include_str!("schema.sql"))
            .await
            .context("cannot create the tables")?;
        // The first header names the network id as its predecessor.
        let statement =
            "INSERT INTO sink_cursor (format_version, network_id, digest) VALUES ($1, $2, $2)";
        let network_id = verifier.get_table().get_network_id();
        transaction
            .execute(statement, &[&FORMAT_VERSION, &network_id.0.as_slice()])
            .await?;
    }
    Ok(())
}

pub struct Cursor {
    height: Height,
    /// `None` after a withdrawal. The genesis file then lets only one block of the next height verify.
    digest: Option<Vec<u8>>,
    ordered_at: Option<SystemTime>,
    next_sequence: u64,
}

impl Cursor {
    /// Locks and reads the cursor, and gives `verifier` the stored group keys. If `verifier` has a
    /// later generation, this withdraws the rows that the generation has abandoned.
    pub async fn lock(transaction: &Transaction<'_>, verifier: &LogVerifier) -> Result<Self> {
        transaction
            .batch_execute("SET LOCAL lock_timeout = '10 s'")
            .await?;
        let row = (transaction
            .query_opt("SELECT * FROM sink_cursor FOR UPDATE", &[])
            .await?)
            .context("the table sink_cursor is empty")?;
        let get_number = |column: &str| row.try_get(column).map(i64::cast_unsigned);
        let (version, table) = (
            row.try_get::<_, i32>("format_version")?,
            verifier.get_table(),
        );
        ensure!(
            version == FORMAT_VERSION,
            "the tables have format version {version}, expected {FORMAT_VERSION}"
        );
        let (network_id, generation) = (table.get_network_id(), table.get_generation());
        ensure!(
            row.try_get::<_, &[u8]>("network_id")? == network_id.0,
            "the database holds the log of another network than {network_id}"
        );
        let rows: Vec<TrustRow> = serde_json::from_str(row.try_get("trust")?)?;
        let (stored, mut merged) = (table.with_later_rows(&rows)?, table);
        merged
            .merge(&stored)
            .context("the database's group keys contradict the genesis file")?;
        ensure!(
            merged.get_generation() == generation,
            "the database is in generation {}, which the genesis file lacks; run `morrow genesis update`",
            merged.get_generation()
        );
        verifier.merge_table(&merged)?;
        if merged == stored {
            verifier.restore_epoch(get_number("epoch")?);
        }
        let mut cursor = Self {
            height: Height(get_number("height")?),
            digest: row.try_get("digest")?,
            ordered_at: row.try_get("ordered_at")?,
            next_sequence: get_number("next_sequence")?,
        };
        cursor.check_last_row(transaction).await?;
        let changed_height = stored.find_generation_change(&merged);
        let abandoned_height =
            find_abandoned_height(transaction, &merged, cursor.get_block()).await?;
        if let Some(height) = (changed_height.into_iter().chain(abandoned_height).min())
            .filter(|it| *it <= cursor.height)
        {
            let row_count = withdraw_rows(transaction, height, generation).await?;
            tracing::warn!(
                "generation {generation} abandons {row_count} transfers from height {height} on; the table withdrawn_transfers has them"
            );
            (cursor.height, cursor.digest, cursor.ordered_at) = (height.minus(1), None, None);
            cursor.next_sequence -= row_count;
        }
        Ok(cursor)
    }

    /// A dump has the cursor before the rows, and `psql` restores a truncated one without an error.
    async fn check_last_row(&self, transaction: &Transaction<'_>) -> Result<()> {
        let query = "SELECT coalesce(max(sequence), 0) FROM transfers";
        let last_sequence: i64 = transaction.query_one(query, &[]).await?.try_get(0)?;
        ensure!(
            last_sequence.cast_unsigned() + 1 == self.next_sequence,
            "the table transfers ends at sequence {last_sequence}, but sink_cursor expects {}; restore a whole backup, or fill an empty database",
            self.next_sequence - 1
        );
        Ok(())
    }

    /// Returns the height and the time of the last block, unless it was withdrawn.
    fn get_block(&self) -> Option<(Height, SystemTime)> {
        Some((self.height, self.ordered_at?))
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Moves past the block of `header`, which has the next height.
    pub fn advance(&mut self, header: &LogHeader) -> Result<()> {
        ensure!(
            (self.digest.as_ref()).is_none_or(|digest| *digest == header.previous.0)
                && self.next_sequence == header.first_sequence,
            "block {} does not follow the stored block {}, so the log has forked",
            header.height,
            self.height
        );
        *self = Self {
            height: header.height,
            digest: Some(header.compute_digest().0.to_vec()),
            ordered_at: Some(to_system_time(header.timestamp_ms)),
            next_sequence: header.get_next_sequence(),
        };
        Ok(())
    }

    /// Stores the cursor with the group keys of `verifier`, and commits.
    pub async fn commit(&self, transaction: Transaction<'_>, verifier: &LogVerifier) -> Result<()> {
        // The verifier learns concurrently. In this order, the table has the key of the epoch.
        let (epoch, table) = (verifier.get_epoch(), verifier.get_table());
        let [height, next_sequence, epoch] =
            [self.height.0, self.next_sequence, epoch].map(u64::cast_signed);
        let trust = serde_json::to_string(table.get_later_rows())?;
        let statement = "UPDATE sink_cursor
            SET (height, digest, ordered_at, next_sequence, trust, epoch) = ($1, $2, $3, $4, $5, $6)";
        transaction
            .execute(
                statement,
                &[
                    &height,
                    &self.digest,
                    &self.ordered_at,
                    &next_sequence,
                    &trust,
                    &epoch,
                ],
            )
            .await?;
        Ok(transaction.commit().await?)
    }
}
