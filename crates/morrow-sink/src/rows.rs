//! The rows of the table `transfers`.

use std::error::Error;
use std::pin::Pin;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytes::{BufMut, BytesMut};
use morrow_client::VerifiedBlock;
use morrow_crypto::Digest;
use morrow_types::{Height, Memo};
use tokio_postgres::Transaction;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::{IsNull, ToSql, Type, accepts, to_sql_checked};
use uuid::Uuid;

const COLUMNS: &str = "sequence, height, ordered_at, expires_at, id, sender, receiver, amount, \
    currency, memo, end_to_end_id, sender_token, receiver_token";
const COLUMN_TYPES: &[Type] = &[
    Type::INT8,
    Type::INT8,
    Type::TIMESTAMPTZ,
    Type::TIMESTAMPTZ,
    Type::UUID,
    Type::BYTEA,
    Type::BYTEA,
    Type::NUMERIC,
    Type::TEXT,
    Type::BYTEA,
    Type::TEXT,
    Type::BYTEA,
    Type::BYTEA,
];

/// An amount has 64 unsigned bits, which only `numeric` holds.
#[derive(Debug)]
struct Amount(u64);

impl ToSql for Amount {
    fn to_sql(
        &self,
        _: &Type,
        output: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        // The digit count, the first digit's exponent, the sign and the scale. The base is 10,000.
        let header = [5, 4, 0, 0];
        let digits =
            [4, 3, 2, 1, 0].map(|exponent| (self.0 / 10_000_u64.pow(exponent) % 10_000) as u16);
        header
            .into_iter()
            .chain(digits)
            .for_each(|word| output.put_u16(word));
        Ok(IsNull::No)
    }

    accepts!(NUMERIC);
    to_sql_checked!();
}

pub fn to_system_time(unix_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms)
}

/// One `COPY` into `transfers`.
pub struct RowWriter(Pin<Box<BinaryCopyInWriter>>);

impl RowWriter {
    pub async fn start(transaction: &Transaction<'_>) -> Result<Self> {
        let statement = format!("COPY transfers ({COLUMNS}) FROM STDIN BINARY");
        let sink = transaction.copy_in(&statement).await?;
        Ok(Self(Box::pin(BinaryCopyInWriter::new(sink, COLUMN_TYPES))))
    }

    pub async fn write_block(&mut self, block: &VerifiedBlock) -> Result<()> {
        let header = block.get_header();
        let (height, ordered_at) = (
            header.height.0.cast_signed(),
            to_system_time(header.timestamp_ms),
        );
        for (sequence, transfer) in block.iter() {
            let (memo, currency) = (Memo::decode(transfer.get_memo()), transfer.get_currency());
            let (sender, receiver) = (transfer.get_sender(), transfer.get_receiver());
            let values: [&(dyn ToSql + Sync); COLUMN_TYPES.len()] = [
                &sequence.cast_signed(),
                &height,
                &ordered_at,
                &memo.expires_at_ms.map(to_system_time),
                &Uuid::from_bytes(*transfer.get_id().as_bytes()),
                &sender.0.as_slice(),
                &receiver.0.as_slice(),
                &Amount(transfer.get_amount()),
                &str::from_utf8(currency.as_bytes())?,
                &memo.body,
                &memo.end_to_end_id,
                &memo.sender_token,
                &memo.receiver_token,
            ];
            self.0.as_mut().write(&values).await?;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<()> {
        self.0.as_mut().finish().await?;
        Ok(())
    }
}

/// Moves the rows from `first_height` on to `withdrawn_transfers`. Returns their count.
pub async fn withdraw_rows(
    transaction: &Transaction<'_>,
    first_height: Height,
    generation: Digest,
) -> Result<u64> {
    let statement = format!(
        "WITH moved AS (DELETE FROM transfers WHERE height >= $1 RETURNING {COLUMNS})
         INSERT INTO withdrawn_transfers (withdrawn_by, {COLUMNS}) SELECT $2, * FROM moved"
    );
    Ok(transaction
        .execute(
            &statement,
            &[&first_height.0.cast_signed(), &generation.0.as_slice()],
        )
        .await?)
}

/// Deletes the withdrawn rows whose transfers are in the log again, from `first_sequence` on. A sender
/// can order another transfer under a withdrawn id, so the contents must be equal too.
pub async fn delete_restored_rows(
    transaction: &Transaction<'_>,
    first_sequence: u64,
) -> Result<()> {
    let statement = "DELETE FROM withdrawn_transfers w USING transfers t
        WHERE t.sequence >= $1 AND (w.id, w.sender) = (t.id, t.sender)
        AND (w.receiver, w.amount, w.currency, w.memo) = (t.receiver, t.amount, t.currency, t.memo)
        AND (w.expires_at, w.end_to_end_id, w.sender_token, w.receiver_token)
            IS NOT DISTINCT FROM (t.expires_at, t.end_to_end_id, t.sender_token, t.receiver_token)";
    transaction
        .execute(statement, &[&first_sequence.cast_signed()])
        .await?;
    Ok(())
}
