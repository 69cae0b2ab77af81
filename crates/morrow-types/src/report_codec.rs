//! Lossless compression of the reports that one validator broadcasts.
//!
//! A validator names each batch twice, in its report and in its echo. Both ends of a connection
//! therefore keep the same *history* of the latest reported ids, and an echo refers to it. No digest
//! is shortened, so a statement binds exactly what it does without compression.
//!
//! A compressed report starts like an [`Envelope`], with a tag that no [`Message`] has. Then come
//! its number and its two lists. Counts, lanes, differences of indexes and references are LEB128.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchId, Channel, Envelope, Message, Report, ValidatorIndex};

/// The size of a report or an echo without compression.
pub const STATEMENT_BYTES: usize = 42;

const COMPRESSED_REPORT_TAG: u8 = u8::MAX;
/// At the highest rate, all lanes together make this many batches in 0.8 s.
const HISTORY_LENGTH: usize = 512;
/// Precedes an echo's whole id. Any other reference counts back from the end of the history.
const NO_REFERENCE: usize = 0;

/// The positions of the latest reported ids that one connection has carried without a gap.
#[derive(Default)]
pub struct SentIds(Range<u64>);

/// The sender's end of all its connections.
#[derive(Default)]
pub struct ReportEncoder {
    history: VecDeque<BatchId>,
    /// For ids in `history`, how many were recorded before them.
    positions: BTreeMap<BatchId, u64>,
    recorded_count: u64,
}

impl ReportEncoder {
    /// Returns whether a connection that has carried `sent` can resolve references.
    pub fn has_history(&self, sent: &SentIds) -> bool {
        let start = self.recorded_count - self.history.len() as u64;
        sent.0.start <= start && sent.0.end == self.recorded_count
    }

    /// Adds `report` to what one connection has carried. Call it before [`Self::record_report`].
    pub fn record_send(&self, sent: &mut SentIds, report: &Report) {
        if sent.0.end != self.recorded_count {
            sent.0.start = self.recorded_count;
        }
        sent.0.end = self.recorded_count + report.held.len() as u64;
    }

    /// Compresses `report`. Without `has_history`, the result suits any decoder.
    pub fn encode_report(&self, epoch: u16, report: &Report, has_history: bool) -> Vec<u8> {
        let mut writer = IdWriter::default();
        let mut write_fields = || {
            (epoch, COMPRESSED_REPORT_TAG, report.number).serialize(&mut writer.bytes)?;
            writer.write_integer(report.held.len())?;
            report.held.iter().try_for_each(|id| writer.write_id(id))?;
            writer.write_integer(report.available.len())?;
            for id in &report.available {
                if let Some(position) = self.positions.get(id).filter(|_| has_history) {
                    writer.write_integer((self.recorded_count - position) as usize)?;
                } else {
                    writer.write_integer(NO_REFERENCE)?;
                    writer.write_id(id)?;
                }
            }
            io::Result::Ok(())
        };
        write_fields().expect("a Vec accepts every write");
        writer.bytes
    }

    /// Adds the reported ids to the history. Call it once `report` is encoded for all recipients.
    pub fn record_report(&mut self, report: &Report) {
        for id in &report.held {
            if let Some(evicted) = push_id(&mut self.history, *id) {
                self.positions.remove(&evicted);
            }
            self.positions.insert(*id, self.recorded_count);
            self.recorded_count += 1;
        }
    }
}

/// The recipient's end of one connection.
#[derive(Default)]
pub struct EnvelopeDecoder {
    history: VecDeque<BatchId>,
}

impl EnvelopeDecoder {
    /// Decodes the connection's next message, which is an [`Envelope`] or a compressed report.
    pub fn decode_envelope(&mut self, payload: &[u8]) -> io::Result<Envelope> {
        let [epoch_low, epoch_high, COMPRESSED_REPORT_TAG, bytes @ ..] = payload else {
            return borsh::from_slice(payload);
        };
        Ok(Envelope {
            epoch: u16::from_le_bytes([*epoch_low, *epoch_high]),
            message: Message::Report(Arc::new(self.decode_report(bytes)?)),
        })
    }

    fn decode_report(&mut self, mut bytes: &[u8]) -> io::Result<Report> {
        let number = Option::deserialize(&mut bytes)?;
        let mut reader = IdReader { bytes, index: 0 };
        // Compression does not raise the number of statements that one message can hold.
        let max_count = Channel::Control.get_max_message_bytes() / STATEMENT_BYTES;
        let held = reader.read_list(max_count, IdReader::read_id)?;
        let available = reader.read_list(max_count - held.len(), |reader| {
            match reader.read_integer("reference", self.history.len())? {
                NO_REFERENCE => reader.read_id(),
                distance => Ok(self.history[self.history.len() - distance]),
            }
        })?;
        if !reader.bytes.is_empty() {
            let count = reader.bytes.len();
            return Err(io::Error::other(format!("{count} bytes follow a report")));
        }
        for id in &held {
            push_id(&mut self.history, *id);
        }
        Ok(Report {
            number,
            held,
            available,
        })
    }
}

/// Returns the id that `id` evicts.
fn push_id(history: &mut VecDeque<BatchId>, id: BatchId) -> Option<BatchId> {
    let is_full = history.len() == HISTORY_LENGTH;
    let evicted = history.pop_front_if(|_| is_full);
    history.push_back(id);
    evicted
}

#[derive(Default)]
struct IdWriter {
    bytes: Vec<u8>,
    /// The index of the previous id. Batches of one view have nearly the same in every lane.
    index: u64,
}

impl IdWriter {
    fn write_integer(&mut self, value: usize) -> io::Result<()> {
        leb128::write::unsigned(&mut self.bytes, value as u64).map(drop)
    }

    fn write_id(&mut self, id: &BatchId) -> io::Result<()> {
        self.write_integer(id.lane.as_usize())?;
        let difference = id.index.wrapping_sub(self.index).cast_signed();
        leb128::write::signed(&mut self.bytes, difference)?;
        self.index = id.index;
        id.digest.serialize(&mut self.bytes)
    }
}

struct IdReader<'a> {
    bytes: &'a [u8],
    /// The index of the previous id.
    index: u64,
}

impl IdReader<'_> {
    fn read_integer(&mut self, name: &str, limit: usize) -> io::Result<usize> {
        match leb128::read::unsigned(&mut self.bytes).map_err(io::Error::other)? {
            value if value <= limit as u64 => Ok(value as usize),
            value => Err(io::Error::other(format!(
                "a report's {name} is {value}, above the limit of {limit}"
            ))),
        }
    }

    fn read_id(&mut self) -> io::Result<BatchId> {
        let lane = ValidatorIndex(self.read_integer("lane", u16::MAX.into())? as u16);
        let difference = leb128::read::signed(&mut self.bytes).map_err(io::Error::other)?;
        self.index = self.index.wrapping_add_signed(difference);
        Ok(BatchId {
            lane,
            index: self.index,
            digest: BorshDeserialize::deserialize(&mut self.bytes)?,
        })
    }

    fn read_list(
        &mut self,
        max_count: usize,
        mut read_entry: impl FnMut(&mut Self) -> io::Result<BatchId>,
    ) -> io::Result<Vec<BatchId>> {
        let count = self.read_integer("statement count", max_count.min(self.bytes.len()))?;
        let mut ids = Vec::with_capacity(count);
        for _ in 0..count {
            ids.push(read_entry(self)?);
        }
        Ok(ids)
    }
}
