//! Gives the calls to a token a timeout. PKCS#11 cannot cancel a call, so its thread is abandoned.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use morrow_service::dependencies::Unavailable;
use rayon::{ThreadPool, ThreadPoolBuilder};

pub struct Workers {
    threads: ThreadPool,
    timeout: Duration,
    activity: Arc<Mutex<Activity>>,
}

struct Activity {
    /// The calls that have not returned, with or without a waiting caller.
    call_count: usize,
    started_at: Instant,
}

fn lock_activity(activity: &Mutex<Activity>) -> MutexGuard<'_, Activity> {
    activity.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Workers {
    pub fn new(thread_count: usize, timeout: Duration) -> Result<Self> {
        Ok(Self {
            threads: ThreadPoolBuilder::new().num_threads(thread_count).build()?,
            timeout,
            activity: Arc::new(Mutex::new(Activity {
                call_count: 0,
                started_at: Instant::now(),
            })),
        })
    }

    /// Fails after the timeout, or at once if every thread has been in one call for that long.
    pub fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let create_error = || {
            Unavailable::wrap_error(anyhow!(
                "the token has not answered within {:?}",
                self.timeout
            ))
        };
        let mut activity = lock_activity(&self.activity);
        if activity.call_count >= self.threads.current_num_threads()
            && activity.started_at.elapsed() >= self.timeout
        {
            return Err(create_error());
        }
        activity.call_count += 1;
        drop(activity);
        let (activity, (sender, receiver)) = (self.activity.clone(), mpsc::channel());
        self.threads.spawn(move || {
            lock_activity(&activity).started_at = Instant::now();
            let result = call();
            lock_activity(&activity).call_count -= 1;
            drop(sender.send(result));
        });
        (receiver.recv_timeout(self.timeout)).map_err(|_| create_error())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_call_times_out_and_queues_no_further_call() {
        let workers = Workers::new(1, Duration::from_millis(50)).unwrap();
        let (release, stall) = mpsc::channel::<()>();
        let error = workers.run_call(move || Ok(stall.recv())).unwrap_err();
        assert!(error.is::<Unavailable>());
        let count_calls = || lock_activity(&workers.activity).call_count;
        let mut previous_count = 0;
        // On a busy machine the first call can start late.
        while std::mem::replace(&mut previous_count, count_calls()) != count_calls() {
            workers.run_call(|| Ok(())).unwrap_err();
        }
        drop(release);
        while workers.run_call(|| Ok(())).is_err() {
            std::thread::yield_now();
        }
    }
}
