//! The scenarios in which a change raises the protocol version.

use morrow_adversary::Behavior;
use morrow_types::get_fault_count;

use super::change::generate_reconfigure;
use super::schedule::ScheduleBuilder;
use super::{Fault, FaultKind, LinkFault, ScheduledChange};

/// Puts an upgrade under the faults of the first change of a `reconfigure` run. The drawn changes
/// follow it, and a second upgrade ends half of the runs.
pub(super) fn generate_upgrade(builder: &mut ScheduleBuilder) {
    generate_reconfigure(builder);
    let changes = &mut builder.scenario.changes;
    changes.insert(0, create_upgrade(changes[0].at_ms));
    if builder.random.bool() {
        changes.push(create_upgrade(changes[changes.len() - 1].at_ms));
    }
}

/// f hostile members give the handover's certificate to at most f honest ones, whose own stored
/// votes do not arrive before they switch. Nobody else can then form that certificate.
pub(super) fn generate_withheld_upgrade(builder: &mut ScheduleBuilder) {
    builder.enable_retries();
    let fault_count = get_fault_count(builder.scenario.validators);
    builder.scenario.byzantine = builder.draw_honest(fault_count);
    // This behavior votes as an honest member does, so the coalition can complete the certificate.
    builder.scenario.behavior = Some(Behavior::WithholdShards.to_string());
    let recipient_count = builder.random.usize(1..=fault_count);
    let recipients = builder.draw_honest(recipient_count);
    let at_ms = builder.random.u64(3_000..6_000);
    builder.scenario.faults.push(Fault {
        at_ms,
        duration_ms: 3_000,
        validators: recipients.clone(),
        kind: FaultKind::Link(LinkFault {
            messages: vec!["stored".into(), "durability".into()],
            loss_percent: 100,
            ..LinkFault::default()
        }),
    });
    builder.scenario.changes.push(ScheduledChange {
        certificate_recipients: recipients,
        ..create_upgrade(at_ms)
    });
}

fn create_upgrade(at_ms: u64) -> ScheduledChange {
    ScheduledChange {
        at_ms,
        keeps_shares: true,
        raises_protocol: true,
        ..ScheduledChange::default()
    }
}
