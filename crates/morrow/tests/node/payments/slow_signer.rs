//! A batch makes progress although its external signer is slow or fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use morrow_crypto::{PublicKey, Signature, SigningKey};
use morrow_payments::{
    ExternalSigner, Order, Origin, Payer, PayerConfig, Payment, PaymentKey, PaymentStatus,
    StateFile, StoredReceipts,
};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::support::{TestNetwork, wait_until};

const TIMEOUT: Duration = Duration::from_secs(10);
const ORDER_COUNT: usize = 40;

/// Runs `fault` before each signature, with the number of earlier ones.
struct FaultySigner {
    key: SigningKey,
    call_count: AtomicUsize,
    fault: fn(usize) -> Result<()>,
    threads: ThreadPool,
}

impl ExternalSigner for FaultySigner {
    fn get_public_key(&self) -> PublicKey {
        self.key.public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature> {
        (self.fault)(self.call_count.fetch_add(1, Ordering::Relaxed))?;
        Ok(self.key.sign(message))
    }

    fn get_thread_pool(&self) -> &ThreadPool {
        &self.threads
    }
}

fn create_payer(network: &TestNetwork, fault: fn(usize) -> Result<()>) -> Payer {
    let signer = FaultySigner {
        key: SigningKey::from_seed([9; 32]),
        call_count: AtomicUsize::new(0),
        fault,
        threads: ThreadPoolBuilder::new().num_threads(1).build().unwrap(),
    };
    let (path, key) = (
        network.directory.path().join("state"),
        PaymentKey::External(Arc::new(signer)),
    );
    let state_file = StateFile::open(&path, key, &network.get_network(), true).unwrap();
    let config = PayerConfig {
        timeout: Some(TIMEOUT),
        stored_receipts: StoredReceipts::None,
    };
    Payer::new(network.create_client(), state_file, config)
}

fn create_orders(count: usize) -> Arc<[Order]> {
    let create_order = |index| Order {
        reference: format!("r{index}").parse().unwrap(),
        payment: Payment {
            receiver: PublicKey([1; 32]),
            amount: 77,
            currency: "EUR".parse().unwrap(),
            memo: Vec::new(),
        },
        origin: Origin::Program,
        is_repeat_allowed: false,
    };
    (0..count).map(create_order).collect()
}

async fn assert_paid(payer: &Payer, count: usize) {
    let statuses = payer.pay_orders(create_orders(count)).await.unwrap();
    let is_paid = |it: &PaymentStatus| matches!(it, PaymentStatus::Paid { .. });
    assert!(statuses.iter().all(is_paid), "{statuses:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn signing_time_does_not_count_toward_the_timeout() {
    let network = TestNetwork::start(&[]);
    let payer = create_payer(&network, |call_count| {
        if call_count == ORDER_COUNT / 2 {
            std::thread::sleep(TIMEOUT + Duration::from_secs(3));
        }
        Ok(())
    });
    assert_paid(&payer, ORDER_COUNT).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transfers_are_sent_before_the_whole_batch_is_signed() {
    let network = TestNetwork::start(&[]);
    let payer = create_payer(&network, |call_count| {
        ensure!(call_count != ORDER_COUNT / 2, "the signer fails");
        Ok(())
    });
    let statuses = payer.pay_orders(create_orders(ORDER_COUNT)).await.unwrap();
    assert!(matches!(statuses[0], PaymentStatus::Paid { .. }));
    assert!(matches!(
        statuses[ORDER_COUNT - 1],
        PaymentStatus::Unknown { .. }
    ));
    let count_payments = || {
        let transfers = network.read_ordered_transfers();
        transfers.iter().filter(|it| it["amount"] == 77).count()
    };
    let wait = || wait_until("a part of the batch is ordered", || count_payments() > 0);
    std::thread::scope(|scope| drop(scope.spawn(wait)));
    assert_paid(&payer, ORDER_COUNT).await;
    assert_eq!(
        std::thread::scope(|it| it.spawn(count_payments).join().unwrap()),
        ORDER_COUNT
    );
}

/// A slot has 35 s, and the signatures take at least 150 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_whose_signatures_take_more_than_four_slots_is_paid() {
    let network = TestNetwork::start(&["--transfer-lifetime-ms", "5000"]);
    let payer = create_payer(&network, |_| {
        std::thread::sleep(Duration::from_millis(100));
        Ok(())
    });
    assert_paid(&payer, 1500).await;
}
