//! Holds a stream's submissions until its connection can carry them, and refuses those that wait long.
//!
//! A validator says `busy` only to what reaches it. Behind a full link, the buffers of HTTP/2 and of
//! the kernel would take megabytes, and deliver them long after their timeout.

use std::collections::VecDeque;
use std::time::Duration;

use morrow_api::proto::{Submission, SubmitStreamRequest};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

/// A request ends once its transfers have this size. It cannot be recalled from the connection.
const FULL_REQUEST_BYTES: usize = 16 * 1024;

pub struct SendQueue {
    input: mpsc::Receiver<Vec<Submission>>,
    output: mpsc::UnboundedSender<SubmitStreamRequest>,
    /// The bytes that were passed to the connection, less those that its socket has taken since.
    unwritten_bytes: watch::Sender<usize>,
    /// Each with the time from which its wait counts.
    submissions: VecDeque<(Instant, Submission)>,
}

impl SendQueue {
    pub fn new(
        input: mpsc::Receiver<Vec<Submission>>,
        output: mpsc::UnboundedSender<SubmitStreamRequest>,
    ) -> Self {
        Self {
            input,
            output,
            unwritten_bytes: watch::Sender::new(0),
            submissions: VecDeque::new(),
        }
    }

    /// Returns the function that the connection calls with the bytes that its socket has taken.
    pub fn create_write_callback(&self) -> impl Fn(&[u8]) + Clone + use<> {
        let unwritten_bytes = self.unwritten_bytes.clone();
        move |bytes: &[u8]| unwritten_bytes.send_modify(|it| *it = it.saturating_sub(bytes.len()))
    }

    /// Discounts the wait so far, which was for the connection to open.
    pub fn restart_waits(&mut self) {
        let now = Instant::now();
        self.submissions.iter_mut().for_each(|it| it.0 = now);
    }

    /// Passes submissions to the connection until some have waited for `max_wait`, and returns their
    /// tags. Those are never sent. Cancelling it loses nothing.
    pub async fn forward_submissions(&mut self, max_wait: Option<Duration>) -> Vec<u64> {
        let mut unwritten_bytes = self.unwritten_bytes.subscribe();
        loop {
            let queued_at = self.submissions.front().map(|(time, _)| *time);
            let deadline = queued_at.zip(max_wait).map(|(time, wait)| time + wait);
            let wait_until_written = async { drop(unwritten_bytes.wait_for(|it| *it == 0).await) };
            tokio::select! {
                biased;
                Some(submissions) = self.input.recv() => {
                    let now = Instant::now();
                    self.submissions.extend(submissions.into_iter().map(|it| (now, it)));
                }
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                    let pop = || self.submissions.pop_front_if(|it| Some(it.0) == queued_at);
                    return std::iter::from_fn(pop).map(|(_, it)| it.tag).collect();
                }
                () = wait_until_written, if queued_at.is_some() => self.send_request(),
                else => std::future::pending().await,
            }
        }
    }

    fn send_request(&mut self) {
        let (mut submissions, mut byte_count) = (Vec::new(), 0);
        while byte_count < FULL_REQUEST_BYTES
            && let Some((_, submission)) = self.submissions.pop_front()
        {
            byte_count += submission.transfer.len();
            submissions.push(submission);
        }
        self.unwritten_bytes.send_replace(byte_count);
        // The submitter retries what a closed stream loses.
        let _ = self.output.send(SubmitStreamRequest { submissions });
    }
}
