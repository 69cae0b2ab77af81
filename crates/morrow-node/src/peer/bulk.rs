//! The thread of the bulk channel. It keeps encoding, TLS and copies off the consensus thread.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use crossbeam_channel::Receiver;
use morrow_core::MemberInput;

use super::{Mesh, Wakeup};
use crate::threads::{Supervisor, ThreadClass};

/// Turns that the consensus thread has not yet handled. Past this, TCP slows the senders.
const MAX_INBOUND_TURNS: usize = 16;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Yields the inputs of one turn at a time.
pub type BulkReceiver = Receiver<Vec<MemberInput>>;

pub fn spawn_bulk_thread(
    supervisor: &Supervisor,
    mut mesh: Mesh,
    consensus_wakeup: Arc<Wakeup>,
) -> Result<BulkReceiver> {
    let (inbound, receiver) = crossbeam_channel::bounded(MAX_INBOUND_TURNS);
    supervisor.spawn("bulk", ThreadClass::Data, move || {
        loop {
            mesh.wait(IDLE_TIMEOUT, Duration::ZERO)?;
            let mut inputs = Vec::new();
            mesh.receive(|input| inputs.push(input));
            if !inputs.is_empty() {
                if inbound.send(inputs).is_err() {
                    return Ok(());
                }
                consensus_wakeup.notify();
            }
            mesh.flush();
        }
    })?;
    Ok(receiver)
}
