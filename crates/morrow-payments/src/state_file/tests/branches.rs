//! Runs seeded sequences of imports, reads, prunings and recoveries against a model of the network.

use std::ops::Range;

use anyhow::bail;
use morrow_client::SenderHistory;
use morrow_types::{BranchPosition, RecoveryHistory};
use rand::prelude::*;

use super::*;
use crate::LogImport;
use crate::log::continuity::{check_continuity, search_for_lost_blocks};
use crate::log::source::LogSource;

const SEED_COUNT: u64 = 300;
const STEP_COUNT: usize = 16;

#[derive(Clone)]
struct Block {
    header: LogHeader,
    recoveries: RecoveryHistory,
    payment: Option<(Order, Receipt)>,
}

/// How the members answer a request about a pruned block.
#[derive(Clone, Copy, Debug)]
enum IndexAccess {
    Available,
    /// Too few are listed, or they were wiped.
    Unavailable,
    Unreachable,
}

struct Model {
    state_file: StateFile,
    unpaid: Vec<(Order, Transfer)>,
    log: Vec<Block>,
    /// The log before each recovery that has lost blocks.
    abandoned_logs: Vec<Vec<Block>>,
    recoveries: RecoveryHistory,
    pruned_count: usize,
    clock_ms: u64,
    index_access: IndexAccess,
    trace: Vec<String>,
}

impl Model {
    fn new(fixture: &Fixture, payments: &[(Order, Transfer)], seed: u64) -> Self {
        let path = fixture.directory.path().join("model.state");
        let _ = fs::remove_file(&path);
        let mut model = Self {
            state_file: StateFile::open(&path, &fixture.key, &fixture.network, true).unwrap(),
            unpaid: payments.to_vec(),
            log: Vec::new(),
            abandoned_logs: Vec::new(),
            recoveries: RecoveryHistory::default(),
            pruned_count: 0,
            clock_ms: 0,
            index_access: IndexAccess::Available,
            trace: vec![format!("seed {seed}")],
        };
        model.append_block(false);
        model
    }

    fn get_block(&self, height: Height) -> Option<&Block> {
        self.log.get(height.0 as usize - 1)
    }

    fn append_block(&mut self, has_payment: bool) -> Option<Receipt> {
        self.clock_ms += 1;
        let mut header = create_header(Height(self.log.len() as u64 + 1));
        header.timestamp_ms = self.clock_ms;
        if let Some(parent) = self.log.last() {
            header.previous = parent.header.compute_digest();
        }
        let payment = self
            .unpaid
            .pop_if(|_| has_payment)
            .map(|(order, transfer)| {
                self.trace.push(format!("payment at {}", header.height));
                let mut receipt = create_receipt(transfer, header.height);
                receipt.certified.header = header;
                (order, receipt)
            });
        self.log.push(Block {
            header,
            recoveries: self.recoveries.clone(),
            payment: payment.clone(),
        });
        payment.map(|it| it.1)
    }

    fn recover_network(&mut self, lost_count: usize) {
        let height = self.log.len().saturating_sub(lost_count).max(1);
        self.trace.push(format!("recovery from {height}"));
        if height < self.log.len() {
            self.abandoned_logs.push(self.log.clone());
        }
        self.log.truncate(height);
        self.pruned_count = self.pruned_count.min(height);
        self.recoveries = self.log[height - 1].recoveries.clone();
        let mut proposal = Digest([0; 32]);
        proposal.0[..8].copy_from_slice(&self.clock_ms.to_le_bytes());
        self.recoveries
            .add_recovery(Height(height as u64), &proposal);
        self.append_block(false);
    }

    fn prune_blocks(&mut self) {
        self.pruned_count = self.log.len();
        self.trace.push(format!("pruning to {}", self.pruned_count));
        self.append_block(false);
    }

    /// Commits one page as the follower does, which notes the branch only at the end of the log.
    async fn read_log(&mut self, last_height: usize) -> Result<()> {
        self.trace.push(format!("read to {last_height}"));
        check_continuity(self, &self.state_file).await?;
        let cursor = self
            .state_file
            .execute(|it| Ok(it.get_cursor().next_height));
        let first_height = cursor.await?;
        let blocks = self.log.get(first_height.0 as usize - 1..last_height);
        let blocks = blocks.unwrap_or_default().to_vec();
        let last = blocks.last().context("the page is empty")?.clone();
        let is_at_end = last_height == self.log.len();
        let commit = self.state_file.execute(move |tables| {
            for (_, receipt) in blocks.iter().flat_map(|it| &it.payment) {
                tables.settle_transfer(receipt, false)?;
            }
            let header = &last.header;
            tables.advance_cursor(first_height, header.height.plus(1), header.timestamp_ms)?;
            tables.get_cursor().record_last_block(header);
            if is_at_end {
                tables
                    .get_cursor()
                    .anchors
                    .set_branch(header, last.recoveries);
            }
            Ok(())
        });
        commit.await
    }

    /// The receipt arrives before the cursor reaches its block.
    async fn send_payment(&mut self) -> Result<()> {
        self.append_block(false);
        self.read_log(self.log.len()).await?;
        self.append_block(false);
        self.trace.push("own payment".to_owned());
        let receipt = self.append_block(true).unwrap();
        let commit = self
            .state_file
            .execute(move |it| it.settle_transfer(&receipt, false));
        commit.await.map(drop)
    }

    async fn import_receipt(&mut self, receipt: Receipt) -> Result<bool> {
        let LogHeader {
            height,
            timestamp_ms,
            ..
        } = receipt.certified.header;
        self.trace
            .push(format!("receipt of {height} at {timestamp_ms} ms"));
        self.state_file.add_receipt(receipt).await
    }

    async fn import_archives(&mut self, archives: &[&[Block]]) -> Result<()> {
        let mut import = LogImport::new(&self.state_file);
        for blocks in archives {
            let (first, last) = (blocks[0].header, blocks[blocks.len() - 1].header);
            self.trace.push(format!(
                "archive of {} to {} at {} ms",
                first.height, last.height, last.timestamp_ms
            ));
            for block in *blocks {
                let position = BranchPosition {
                    height: block.header.height,
                    view: block.header.view,
                    timestamp_ms: block.header.timestamp_ms,
                    recoveries: block.recoveries.clone(),
                };
                let receipts = Vec::from_iter(block.payment.clone().map(|it| it.1));
                import
                    .add_contents(block.header, position, receipts)
                    .await?;
            }
            import.commit().await?;
        }
        Ok(())
    }

    /// Returns the error of a refused archive.
    async fn run_step(&mut self, rng: &mut StdRng, max_lost_count: usize) -> Result<()> {
        let index = rng.random_range(0..=self.abandoned_logs.len());
        let source = self.abandoned_logs.get(index).unwrap_or(&self.log).clone();
        match rng.random_range(0..16) {
            0..3 => drop(self.append_block(true)),
            3..5 => self.recover_network(rng.random_range(0..=max_lost_count)),
            5 => (0..16).for_each(|_| self.recover_network(0)),
            6 => self.prune_blocks(),
            7 => drop(self.send_payment().await),
            8 => drop(self.read_log(self.log.len() - rng.random_range(0..2)).await),
            9..12 => {
                if let Some((_, receipt)) =
                    source.into_iter().filter_map(|it| it.payment).choose(rng)
                {
                    drop(self.import_receipt(receipt).await);
                }
            }
            _ => {
                let end = rng.random_range(1..=source.len());
                let cursor = self
                    .state_file
                    .execute(|it| Ok(it.get_cursor().next_height));
                let read_count = cursor.await?.0 as usize - 1;
                let starts = [0, read_count.min(end - 1), rng.random_range(0..end)];
                self.import_archives(&[&source[*starts.choose(rng).unwrap()..end]])
                    .await?;
            }
        }
        Ok(())
    }

    fn set_index_access(&mut self, index_access: IndexAccess) {
        self.trace.push(format!("{index_access:?}"));
        self.index_access = index_access;
    }

    async fn assert_no_lost_payment_is_acknowledged(&mut self) {
        self.trace.push("comparison".to_owned());
        if search_for_lost_blocks(self, &self.state_file)
            .await
            .is_err()
        {
            return;
        }
        for block in self.abandoned_logs.iter().flatten() {
            if let Some((order, _)) = &block.payment
                && self.get_block(block.header.height).map(|it| it.header) != Some(block.header)
            {
                let decision = decide_order(&self.state_file, order).await;
                assert!(
                    !matches!(decision, Decision::Paid(_)),
                    "the lost payment at {} is acknowledged: {:?}",
                    block.header.height,
                    self.trace
                );
            }
        }
    }

    async fn assert_payment_without_index(&mut self) {
        self.prune_blocks();
        self.pruned_count -= 1;
        for index_access in [IndexAccess::Unreachable, IndexAccess::Unavailable] {
            self.set_index_access(index_access);
            let result = check_continuity(self, &self.state_file).await;
            assert!(result.is_ok(), "{result:?}: {:?}", self.trace);
        }
    }

    fn answer_from_index(&self, history: SenderHistory) -> Result<SenderHistory> {
        match self.index_access {
            IndexAccess::Available => Ok(history),
            IndexAccess::Unavailable => Ok(SenderHistory::Unavailable),
            IndexAccess::Unreachable => bail!("too few members have answered"),
        }
    }
}

impl LogSource for Model {
    async fn fetch_latest_header(&self) -> Result<LogHeader> {
        Ok(self.log[self.log.len() - 1].header)
    }

    async fn fetch_header(&self, height: Height) -> Option<LogHeader> {
        let header = self.get_block(height)?.header;
        (!self.is_pruned_anywhere(height).await).then_some(header)
    }

    async fn fetch_recoveries(&self, header: &LogHeader) -> Option<RecoveryHistory> {
        Some(self.get_block(header.height)?.recoveries.clone())
    }

    async fn restore_evicted_recoveries(&self, history: &mut RecoveryHistory) {
        while let Some(height) = history.find_first_listed_height()
            && !self.is_pruned_anywhere(height).await
        {
            assert!(history.restore_evicted(&self.get_block(height).unwrap().recoveries));
        }
    }

    async fn is_pruned_anywhere(&self, height: Height) -> bool {
        height.0 as usize <= self.pruned_count
    }

    async fn check_block_timestamp(
        &self,
        height: Height,
        timestamp_ms: u64,
    ) -> Result<SenderHistory> {
        self.answer_from_index(match self.get_block(height) {
            Some(block) if block.header.timestamp_ms == timestamp_ms => SenderHistory::Confirmed,
            Some(_) => SenderHistory::Contradicted,
            None => SenderHistory::Unavailable,
        })
    }

    async fn check_sender_history(
        &self,
        _: PublicKey,
        transfer_height: Option<Height>,
        idle_heights: Range<Height>,
    ) -> Result<SenderHistory> {
        let has_payment = |height| {
            self.get_block(height)
                .is_some_and(|it| it.payment.is_some())
        };
        let mut idle_heights = (idle_heights.start.0..idle_heights.end.0).map(Height);
        self.answer_from_index(match transfer_height.is_none_or(has_payment) {
            false => SenderHistory::Contradicted,
            true if idle_heights.any(has_payment) => SenderHistory::Unavailable,
            true => SenderHistory::Confirmed,
        })
    }
}

fn sign_payments(fixture: &Fixture) -> Vec<(Order, Transfer)> {
    fixture.run_transaction(|tables| {
        Vec::from_iter((1..=STEP_COUNT as u64 + 2).map(|amount| {
            let order = create_order(&format!("model-{amount}"), amount);
            let transfer = send_order(tables, &order).transfer;
            (order, transfer)
        }))
    })
}

#[tokio::test]
async fn lost_payment_is_acknowledged_after_no_sequence_of_imports() {
    use IndexAccess::*;
    let fixture = Fixture::load(4);
    let payments = sign_payments(&fixture);
    for seed in 0..SEED_COUNT {
        let (mut model, mut rng) = (
            Model::new(&fixture, &payments, seed),
            StdRng::seed_from_u64(seed),
        );
        for _ in 0..STEP_COUNT {
            drop(model.run_step(&mut rng, 4).await);
            if rng.random_ratio(1, 6) {
                model.set_index_access(
                    *[Unreachable, Unavailable, Available]
                        .choose(&mut rng)
                        .unwrap(),
                );
                model.assert_no_lost_payment_is_acknowledged().await;
            }
        }
        model.prune_blocks();
        model.pruned_count -= rng.random_range(0..2);
        for index_access in [Unreachable, Unavailable, Available] {
            model.set_index_access(index_access);
            model.assert_no_lost_payment_is_acknowledged().await;
        }
    }
}

/// Random sequences rarely have three imports of which none contradicts another.
#[tokio::test]
async fn lost_payment_is_acknowledged_after_no_order_of_three_imports() {
    const OPERATION_COUNT: usize = 7;
    let fixture = Fixture::load(4);
    let payments = sign_payments(&fixture);
    for index in 0..2 * OPERATION_COUNT.pow(3) {
        let mut model = Model::new(&fixture, &payments, index as u64);
        model.recover_network(0);
        if index < OPERATION_COUNT.pow(3) {
            for has_payment in [false, false, true] {
                model.append_block(has_payment);
            }
        } else {
            model.send_payment().await.unwrap();
        }
        let lost = model.log.clone();
        model.recover_network(2);
        model.append_block(false);
        let current_receipt = model.append_block(true).unwrap();
        let receipts = [lost[4].payment.clone().unwrap().1, current_receipt];
        let current = model.log.clone();
        let archives = [&lost[..], &lost[4..], &current[..4], &current[5..]];
        model.prune_blocks();
        model.set_index_access(IndexAccess::Unavailable);
        for exponent in 0..3 {
            match index / OPERATION_COUNT.pow(exponent) % OPERATION_COUNT {
                operation @ 0..2 => drop(model.import_receipt(receipts[operation].clone()).await),
                operation @ 2..6 => drop(model.import_archives(&[archives[operation - 2]]).await),
                _ => model.assert_no_lost_payment_is_acknowledged().await,
            }
        }
        // The block of the current payment is pruned only in the first comparison.
        for (pruned_count, index_access) in [
            (6, IndexAccess::Unavailable),
            (5, IndexAccess::Unreachable),
            (5, IndexAccess::Available),
        ] {
            model.pruned_count = pruned_count;
            model.set_index_access(index_access);
            model.assert_no_lost_payment_is_acknowledged().await;
        }
    }
}

#[tokio::test]
async fn archive_of_a_log_without_losses_makes_the_index_unnecessary() {
    let fixture = Fixture::load(4);
    let payments = sign_payments(&fixture);
    for seed in 0..SEED_COUNT / 3 {
        let (mut model, mut rng) = (
            Model::new(&fixture, &payments, seed),
            StdRng::seed_from_u64(seed),
        );
        for _ in 0..STEP_COUNT {
            // After an interrupted read, an archive must include the last block that was read.
            if let Err(error) = model.run_step(&mut rng, 0).await {
                assert!(
                    error.to_string().contains("--archive of that height"),
                    "{error}: {:?}",
                    model.trace
                );
            }
        }
        let result = model.import_archives(&[&model.log.clone()]).await;
        assert!(result.is_ok(), "{result:?}: {:?}", model.trace);
        model.assert_payment_without_index().await;
    }
}

#[tokio::test]
async fn unconfirmed_import_outlasts_the_eviction_of_its_branch() {
    let fixture = Fixture::load(4);
    let mut model = Model::new(&fixture, &sign_payments(&fixture), 0);
    model.set_index_access(IndexAccess::Unreachable);
    model.recover_network(0);
    model.append_block(true);
    model.append_block(false);
    model.read_log(model.log.len()).await.unwrap();
    model.pruned_count = model.log.len() - 1;
    let receipt = model.append_block(true).unwrap();
    model.import_receipt(receipt).await.unwrap();
    for _ in 0..40 {
        model.recover_network(0);
        model.read_log(model.log.len()).await.unwrap();
        model.pruned_count = model.log.len() - 1;
    }
}

#[tokio::test]
async fn archives_that_are_many_recoveries_apart_are_imported_together() {
    let fixture = Fixture::load(4);
    let mut model = Model::new(&fixture, &[], 0);
    (0..20).for_each(|_| model.recover_network(0));
    let log = model.log.clone();
    model
        .import_archives(&[&log[..3], &log[20..]])
        .await
        .unwrap();
}

#[tokio::test]
async fn abandoned_archive_that_has_evicted_the_fork_is_refused() {
    let fixture = Fixture::load(4);
    let mut model = Model::new(&fixture, &sign_payments(&fixture), 0);
    (0..20).for_each(|_| model.recover_network(0));
    let abandoned = model.log.clone();
    model.recover_network(18);
    model.send_payment().await.unwrap();
    let error = model
        .import_archives(&[&abandoned[20..]])
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("on different branches"),
        "{error}"
    );
    model.send_payment().await.unwrap();
}
