//! Signs with an Ed25519 key in a PKCS#11 token, and notices when the token fails.

mod token;
mod uri;
mod workers;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_crypto::{PublicKey, Signature};
use morrow_payments::ExternalSigner;
use rayon::{ThreadPool, ThreadPoolBuilder};
use token::Token;
use uri::KeyUri;
use workers::Workers;

/// The longest wait for one login or signature.
pub const TOKEN_TIMEOUT: Duration = Duration::from_secs(15);
/// The time without a signature after which a readiness check starts a test signature.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const FAILED_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_MESSAGE: &[u8] = b"morrow/v1/token-probe";

pub struct TokenSigner {
    state: Arc<State>,
    public_key: PublicKey,
    /// They wait for the workers, and so never block beyond the timeout.
    threads: ThreadPool,
}

struct State {
    token: Arc<Token>,
    workers: Workers,
    health: Mutex<Health>,
}

struct Health {
    /// Whether the last signature has failed.
    has_failed: bool,
    checked_at: Instant,
    is_probing: bool,
}

impl TokenSigner {
    /// `timeout` applies to the login, and to each signature.
    pub fn open(uri: &str, timeout: Duration) -> Result<Self> {
        let uri: KeyUri = uri.parse()?;
        let threads = (ThreadPoolBuilder::new().num_threads(uri.session_count)).build()?;
        let workers = Workers::new(uri.session_count, timeout)?;
        let (token, public_key) = workers.run_call(|| Token::open(uri))?;
        let state = State {
            token: Arc::new(token),
            workers,
            health: Mutex::new(Health {
                has_failed: false,
                checked_at: Instant::now(),
                is_probing: false,
            }),
        };
        Ok(Self {
            state: Arc::new(state),
            public_key,
            threads,
        })
    }
}

impl State {
    fn lock_health(&self) -> MutexGuard<'_, Health> {
        self.health.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature> {
        let (token, message) = (self.token.clone(), message.to_vec());
        let result = self.workers.run_call(move || token.sign_message(&message));
        let mut health = self.lock_health();
        match (&result, health.has_failed) {
            (Err(error), false) => tracing::warn!(error = format!("{error:#}"), "the token fails"),
            (Ok(_), true) => tracing::info!("the token signs again"),
            _ => {}
        }
        (health.has_failed, health.checked_at) = (result.is_err(), Instant::now());
        result
    }
}

impl ExternalSigner for TokenSigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature> {
        self.state.sign_message(message)
    }

    fn get_thread_pool(&self) -> &ThreadPool {
        &self.threads
    }

    /// A balancer sends no payment to an unready gateway, so only a test signature can end a failure.
    fn is_available(&self) -> bool {
        let mut health = self.state.lock_health();
        let interval = match health.has_failed {
            true => FAILED_PROBE_INTERVAL,
            false => IDLE_PROBE_INTERVAL,
        };
        if !health.is_probing && health.checked_at.elapsed() >= interval {
            health.is_probing = true;
            let state = self.state.clone();
            self.threads.spawn(move || {
                let _ = state.sign_message(PROBE_MESSAGE);
                state.lock_health().is_probing = false;
            });
        }
        !health.has_failed
    }
}
