//! Validators that keep every transfer, and order it as late and as often as the protocol permits.

use std::sync::Arc;

use borsh::BorshDeserialize;
use morrow_crypto::ThresholdSignature;
use morrow_types::{
    CertifiedHeader, Genesis, Height, LogHeader, LogVerifier, Network, Receipt, Transfer,
    TransferId, TrustRow,
};

use crate::account::LogGap;

#[derive(Clone)]
pub struct Block {
    pub header: LogHeader,
    pub receipts: Vec<Receipt>,
}

#[derive(Clone)]
pub struct Validators {
    pub network: Network,
    pub verifier: Arc<LogVerifier>,
    pub log: Vec<Block>,
    pub received: Vec<Transfer>,
    pub gaps: Vec<LogGap>,
    pub clock_ms: u64,
    pub enforces_deadlines: bool,
}

impl Validators {
    pub fn new(genesis: &Genesis) -> Self {
        let mut validators = Self {
            network: genesis.to_network(),
            verifier: genesis.create_verifier().unwrap().into(),
            log: Vec::new(),
            received: Vec::new(),
            gaps: Vec::new(),
            enforces_deadlines: true,
            clock_ms: 1_900_000_000_000,
        };
        validators.append_block(1, || true);
        validators
    }

    pub fn iter_receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.log.iter().flat_map(|it| &it.receipts)
    }

    pub fn find_receipt(&self, id: TransferId) -> Option<&Receipt> {
        self.iter_receipts()
            .find(|it| it.transfer.to_ref().get_id() == id)
    }

    pub fn append_block(&mut self, delay_ms: u64, mut is_included: impl FnMut() -> bool) {
        self.clock_ms += delay_ms;
        let header = LogHeader {
            height: Height(self.log.len() as u64 + 1),
            timestamp_ms: self.clock_ms,
            first_sequence: 1 + self.iter_receipts().count() as u64,
            ..LogHeader::deserialize(&mut &[0; 256][..]).unwrap()
        };
        let certified = CertifiedHeader {
            header,
            certificate: ThresholdSignature([0; 48]),
        };
        self.log.push(Block {
            header,
            receipts: Vec::new(),
        });
        for transfer in &self.received {
            let id = transfer.to_ref().get_id();
            if (self.network.get_id_range(id.get_created_ms())).contains(&self.clock_ms)
                && self.find_receipt(id).is_none()
                && !(self.enforces_deadlines && transfer.to_ref().is_past_deadline(self.clock_ms))
                && is_included()
            {
                let receipts = &mut self.log.last_mut().unwrap().receipts;
                receipts.push(Receipt {
                    certified,
                    position: receipts.len() as u32,
                    path: Vec::new(),
                    transfer: transfer.clone(),
                });
            }
        }
    }

    /// Returns the receipts that it withdraws.
    pub fn start_generation(&mut self, lost_count: usize, delay_ms: u64) -> Vec<Receipt> {
        let kept_count = self.log.len().saturating_sub(lost_count).max(1);
        let lost = self.log.split_off(kept_count);
        self.append_block(delay_ms, || false);
        let (mut table, header) = (self.verifier.get_table(), self.log[kept_count].header);
        self.network.generation = header.compute_digest();
        let row = TrustRow {
            first_height: header.height,
            generation: self.network.generation,
            min_timestamp_ms: self.clock_ms,
            ..table.get_last_row().clone()
        };
        table.add_generation(row).unwrap();
        self.gaps.push(LogGap {
            height: header.height,
            times_ms: self.log[kept_count - 1].header.timestamp_ms + 1..self.clock_ms,
        });
        self.verifier = LogVerifier::new(table).unwrap().into();
        lost.into_iter().flat_map(|it| it.receipts).collect()
    }
}
