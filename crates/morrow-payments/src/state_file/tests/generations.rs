//! Runs seeded sequences of imports, reads, prunings and generations against a model of the network.

use std::ops::Range;

use anyhow::bail;
use morrow_client::SenderHistory;
use morrow_types::{KeptSegment, LogVerifier, TrustRow, TrustTable};
use rand::prelude::*;

use super::*;
use crate::LogImport;
use crate::log::continuity::check_continuity;
use crate::log::source::LogSource;

const SEED_COUNT: u64 = 300;
const STEP_COUNT: usize = 16;

#[derive(Clone)]
struct Block {
    header: LogHeader,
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
    lost_orders: Vec<Order>,
    table: TrustTable,
    path: PathBuf,
    key: SigningKey,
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
            lost_orders: Vec::new(),
            table: Genesis::load(&path.with_file_name("genesis.json"))
                .unwrap()
                .1
                .get_table(),
            path,
            key: fixture.key.clone(),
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
            payment: payment.clone(),
        });
        payment.map(|it| it.1)
    }

    /// Withdraws the last blocks, and opens the state file as a process with the new genesis file does.
    async fn start_generation(
        &mut self,
        lost_count: usize,
        kept_segments: Vec<KeptSegment>,
    ) -> Result<()> {
        let height = self.log.len().saturating_sub(lost_count).max(1);
        self.trace.push(format!("generation from {height}"));
        self.lost_orders.extend(
            self.log
                .drain(height..)
                .filter_map(|it| Some(it.payment?.0)),
        );
        self.pruned_count = self.pruned_count.min(height);
        self.append_block(false);
        let generation = self.log[height].header.compute_digest();
        self.table.add_generation(TrustRow {
            first_height: Height(height as u64 + 1),
            generation,
            min_timestamp_ms: self.clock_ms,
            kept_segments,
            ..*self.table.get_last_row()
        })?;
        let network = Network {
            generation,
            ..*self.state_file.get_network()
        };
        self.state_file = StateFile::open(&self.path, &self.key, &network, true)?;
        self.state_file
            .synchronize_trust(self.create_verifier())
            .await
    }

    fn create_verifier(&self) -> Arc<LogVerifier> {
        Arc::new(LogVerifier::new(self.table.clone()).unwrap())
    }

    fn prune_blocks(&mut self) {
        self.pruned_count = self.log.len();
        self.trace.push(format!("pruning to {}", self.pruned_count));
        self.append_block(false);
    }

    /// Commits one page as the follower does.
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
        let commit = self.state_file.execute(move |engine| {
            for (_, receipt) in blocks.iter().flat_map(|it| &it.payment) {
                engine.settle_transfer(receipt, false)?;
            }
            let header = &last.header;
            engine.advance_cursor(first_height, header.height.plus(1), header.timestamp_ms)?;
            engine.get_cursor().record_last_block(header);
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
                let receipts = Vec::from_iter(block.payment.clone().map(|it| it.1));
                import.add_contents(block.header, receipts).await?;
            }
            import.commit().await?;
        }
        Ok(())
    }

    /// Returns the error of a refused archive.
    async fn run_step(&mut self, rng: &mut StdRng, max_lost_count: usize) -> Result<()> {
        let source = self.log.clone();
        match rng.random_range(0..16) {
            0..3 => drop(self.append_block(true)),
            3..6 => self
                .start_generation(rng.random_range(0..=max_lost_count), Vec::new())
                .await
                .unwrap(),
            6 => self.prune_blocks(),
            7 if self.pruned_count == 0 => self.send_payment().await?,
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

    async fn assert_no_lost_payment_is_acknowledged(&self) {
        for order in &self.lost_orders {
            let decision = decide_order(&self.state_file, order).await;
            assert!(!matches!(decision, Decision::Paid(_)), "{:?}", self.trace);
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
    fixture.run_transaction(|engine| {
        Vec::from_iter((1..=STEP_COUNT as u64 + 2).map(|amount| {
            let order = create_order(&format!("model-{amount}"), amount);
            let transfer = send_order(engine, &order).transfer;
            (order, transfer)
        }))
    })
}

#[tokio::test]
async fn lost_payment_is_acknowledged_after_no_sequence_of_imports() {
    let fixture = Fixture::load(4);
    let payments = sign_payments(&fixture);
    for seed in 0..SEED_COUNT {
        let (mut model, mut rng) = (
            Model::new(&fixture, &payments, seed),
            StdRng::seed_from_u64(seed),
        );
        for _ in 0..STEP_COUNT {
            let result = model.run_step(&mut rng, 4).await;
            assert!(result.is_ok(), "{result:?}: {:?}", model.trace);
            model.assert_no_lost_payment_is_acknowledged().await;
        }
        model.import_archives(&[&model.log.clone()]).await.unwrap();
        let expected = model.log.iter().flat_map(|it| &it.payment).count() as u64;
        assert_eq!(
            model.state_file.count_paid_references().await.unwrap(),
            expected,
            "{:?}",
            model.trace
        );
        model.assert_payment_without_index().await;
    }
}

#[tokio::test]
async fn lost_payment_is_listed_until_the_log_has_it_again() {
    let fixture = Fixture::load(4);
    let payments = sign_payments(&fixture);
    let mut model = Model::new(&fixture, &payments[..2], 0);
    model.send_payment().await.unwrap();
    model.send_payment().await.unwrap();
    model.start_generation(1, Vec::new()).await.unwrap();
    let lost = model
        .state_file
        .list_lost_payments(Vec::new())
        .await
        .unwrap();
    assert!(
        lost.iter()
            .map(|it| it.id)
            .eq([payments[0].1.to_ref().get_id()])
    );
    model.unpaid.push(payments[0].clone());
    model.send_payment().await.unwrap();
    assert_eq!(
        model
            .state_file
            .list_lost_payments(Vec::new())
            .await
            .unwrap(),
        []
    );
}

#[tokio::test]
async fn process_of_the_previous_generation_cannot_use_the_file() {
    let fixture = Fixture::load(4);
    let mut model = Model::new(&fixture, &[], 0);
    let (running, verifier) = (model.state_file.clone(), model.create_verifier());
    running.synchronize_trust(verifier.clone()).await.unwrap();
    model.start_generation(0, Vec::new()).await.unwrap();
    let restarted = StateFile::open(&model.path, &model.key, &fixture.network, false).unwrap();
    for result in [
        running.get_next_height().await.map(drop),
        restarted.synchronize_trust(verifier).await,
    ] {
        assert!(
            result
                .unwrap_err()
                .to_string()
                .contains("the current genesis file")
        );
    }
}

#[tokio::test]
async fn file_keeps_its_keys_and_its_epoch_and_refuses_a_conflicting_key() {
    let fixture = Fixture::load(4);
    let model = Model::new(&fixture, &[], 0);
    let [learned, conflicting] = [1, 2].map(|seed| {
        let (mut table, mut header) = (model.table.clone(), create_header(Height(5)));
        header.view = morrow_types::View::from_epoch(1);
        table
            .add_key(
                &header,
                morrow_crypto::deal_keys::<Bls>(4, 3, [seed; 32])
                    .public
                    .get_group_key(),
            )
            .unwrap();
        Arc::new(LogVerifier::new(table).unwrap())
    });
    learned.restore_epoch(3);
    let outdated = model.create_verifier();
    for verifier in [&learned, &outdated] {
        model
            .state_file
            .synchronize_trust(verifier.clone())
            .await
            .unwrap();
    }
    assert_eq!(
        (outdated.get_table(), outdated.get_epoch()),
        (learned.get_table(), 3)
    );
    let error = model
        .state_file
        .synchronize_trust(conflicting)
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("contradict the genesis file"),
        "{error}"
    );
}

/// Release 0.4.0 replaces the block of the payment, and the first generation keeps the whole log.
#[tokio::test]
async fn payment_outside_the_kept_segments_is_listed_as_lost() {
    let fixture = Fixture::load(4);
    let payments = sign_payments(&fixture);
    for is_replaced in [false, true] {
        let mut model = Model::new(&fixture, &payments[..2], 0);
        model.send_payment().await.unwrap();
        model.send_payment().await.unwrap();
        let abandoned = model.log.pop_if(|_| is_replaced);
        model.append_block(false);
        let (kept, recovered) = model.log.split_at(model.log.len() - 1);
        let segments = [kept, recovered].map(create_segment);
        model.start_generation(0, segments.into()).await.unwrap();
        let lost_payments = model
            .state_file
            .list_lost_payments(Vec::new())
            .await
            .unwrap();
        assert!(
            (lost_payments.iter().map(|it| it.height.unwrap()))
                .eq(abandoned.map(|it| it.header.height))
        );
        for ((order, _), is_paid) in payments.iter().zip([!is_replaced, true]) {
            let decision = decide_order(&model.state_file, order).await;
            assert_eq!(matches!(decision, Decision::Paid(_)), is_paid);
        }
        model.read_log(model.log.len()).await.unwrap();
    }
}

/// Returns a generation's segments for a log that has resumed from its first `kept_count` blocks.
fn split_log(log: &[Block], kept_count: usize) -> Vec<KeptSegment> {
    let (kept, recovered) = log.split_at(kept_count);
    [kept, recovered].map(create_segment).into()
}

impl Model {
    /// Pays twice at heights 3 and 4, and leaves the rows without their times, as a conversion does.
    async fn add_converted_payments(&mut self, has_anchors: bool) -> [Receipt; 2] {
        self.clock_ms = self.unpaid[0].1.to_ref().get_id().get_created_ms();
        self.log[0].header.timestamp_ms = self.clock_ms;
        self.append_block(false);
        let receipts = [(); 2].map(|()| self.append_block(true).unwrap());
        let copies = receipts.clone();
        let conversion = self.state_file.execute(move |engine| {
            for receipt in &copies {
                let id = receipt.transfer.to_ref().get_id();
                let payment = Payment::from(receipt.transfer.to_ref());
                engine.insert_entry(crate::engine::Entry {
                    reference: Some(format!("model-{}", payment.amount).parse()?),
                    is_exact: true,
                    settlement: Some(receipt.into()),
                    ..crate::engine::Entry::from_payment(engine.network_number, id, &payment)
                });
            }
            if has_anchors {
                let header = &copies[1].certified.header;
                engine.advance_cursor(Height(1), header.height.plus(1), header.timestamp_ms)?;
            }
            Ok(())
        });
        conversion.await.unwrap();
        receipts
    }

    async fn list_lost_heights(&self) -> Vec<Option<Height>> {
        let payments = self.state_file.list_lost_payments(Vec::new()).await;
        Vec::from_iter(payments.unwrap().iter().map(|it| it.height))
    }
}

#[tokio::test]
async fn row_without_an_anchor_is_lost_only_once_the_log_lacks_it() {
    let fixture = Fixture::load(4);
    let payments = sign_payments(&fixture);
    for is_skipped in [false, true] {
        let mut model = Model::new(&fixture, &payments[..2], 0);
        model.add_converted_payments(false).await;
        model.log.pop();
        model.append_block(false);
        (model.start_generation(0, split_log(&model.log, 3)).await).unwrap();
        let decision = decide_order(&model.state_file, &payments[0].0).await;
        assert!(!matches!(decision, Decision::Paid(_)));
        if is_skipped {
            let skip = model.state_file.execute(|it| it.skip_blocks(Height(5)));
            assert!(skip.await.unwrap());
            assert_eq!(model.list_lost_heights().await, []);
        } else {
            model.read_log(model.log.len()).await.unwrap();
            assert_eq!(model.list_lost_heights().await, [Some(Height(4))]);
        }
    }
}

#[tokio::test]
async fn abandoned_row_without_an_anchor_is_withdrawn_after_a_read_of_the_log() {
    let fixture = Fixture::load(4);
    let payments = sign_payments(&fixture);
    let mut model = Model::new(&fixture, &payments[..2], 0);
    model.add_converted_payments(false).await;
    let (abandoned, _) = model.log.pop().unwrap().payment.unwrap();
    (0..2).for_each(|_| drop(model.append_block(false)));
    model.read_log(model.log.len()).await.unwrap();
    (model.start_generation(0, split_log(&model.log, 3)).await).unwrap();
    model.read_log(model.log.len()).await.unwrap();
    let decision = decide_order(&model.state_file, &abandoned).await;
    assert!(matches!(decision, Decision::Send(it) if it.needs_proof));
    assert_eq!(model.list_lost_heights().await, []);
    let (kept, receipt) = model.log[2].payment.clone().unwrap();
    model.import_receipt(receipt).await.unwrap();
    let decision = decide_order(&model.state_file, &kept).await;
    assert!(matches!(decision, Decision::Paid(_)));
}

#[tokio::test]
async fn stored_receipt_proves_that_a_converted_row_is_kept() {
    let fixture = Fixture::load(4);
    let payments = sign_payments(&fixture);
    let mut model = Model::new(&fixture, &payments[..2], 0);
    let [kept, _] = model.add_converted_payments(true).await;
    let settlement = Settlement::from(&kept);
    let connection = rusqlite::Connection::open(&model.path).unwrap();
    let row = (settlement.sequence, borsh::to_vec(&kept).unwrap());
    (connection.execute("INSERT INTO receipts VALUES (0, ?, ?, NULL)", row)).unwrap();
    model.log.pop();
    model.append_block(false);
    (model.start_generation(0, split_log(&model.log, 3)).await).unwrap();
    assert_eq!(model.list_lost_heights().await, [Some(Height(4))]);
    let stored = model
        .state_file
        .execute(move |it| it.get_receipt(settlement));
    assert!(stored.await.unwrap().is_some());
}

/// A quorum has lost the block of the payment without a generation, and has then pruned its height.
#[tokio::test]
async fn rollback_is_noticed_after_an_import_or_a_later_generation() {
    let fixture = Fixture::load(4);
    let payments = sign_payments(&fixture);
    for is_imported in [false, true] {
        let mut model = Model::new(&fixture, &payments[..2], 0);
        model.send_payment().await.unwrap();
        if !is_imported {
            (0..8).for_each(|_| drop(model.append_block(false)));
            model.read_log(model.log.len()).await.unwrap();
        }
        model.log.truncate(3);
        model.append_block(false);
        let later_receipt = model.append_block(is_imported);
        model.prune_blocks();
        match later_receipt {
            Some(receipt) => drop(model.import_receipt(receipt).await.unwrap()),
            None => model.start_generation(0, Vec::new()).await.unwrap(),
        }
        let error = check_continuity(&model, &model.state_file)
            .await
            .unwrap_err();
        assert!(
            format!("{error:#}").contains("replaced blocks"),
            "{error:#}"
        );
    }
}

fn create_segment(blocks: &[Block]) -> KeptSegment {
    KeptSegment {
        first: (&blocks[0].header).into(),
        last: (&blocks[blocks.len() - 1].header).into(),
    }
}
