//! `forge-certificate`: after each real certificate, sends one that no quorum signed. Each forgery
//! reuses real points, so that only the pairing check can refuse it.

use std::sync::Arc;

use morrow_core::Event;
use morrow_crypto::{CombinedSignature, ThresholdSignature};
use morrow_types::{Certificate, Height, Message, Subject, View};

use super::Attack;
use crate::member::Member;

pub(super) struct ForgeCertificate;

impl Attack for ForgeCertificate {
    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        if let Event::Certified(real) = event
            && let Some(view) = real.subject.get_view()
            && real.subject.ends_view()
        {
            let (action, forged) = forge_certificate(member, view.plus(1), real.signature);
            member.count_action(action);
            let message = Message::Certificate(Arc::new(forged));
            member.send(member.coalition.honest, message);
        }
    }
}

fn forge_certificate(
    member: &mut Member,
    view: View,
    real: CombinedSignature,
) -> (&'static str, Certificate) {
    // Distinct forgeries, because equal ones share one check and only its sender is blamed.
    let signature = member
        .forger
        .shift_certificate(&real, 1 + i64::from(member.index.0));
    let seedless = CombinedSignature {
        seed: None,
        ..signature
    };
    let mut identity = ThresholdSignature([0; 48]);
    identity.0[0] = 0xc0;
    let identities = CombinedSignature {
        vote: identity,
        seed: Some(identity),
    };
    let proposal = member.draw_digest();
    let (last_view, height, header) = (View(u64::MAX), Height(u64::MAX), proposal);
    let (action, subject, signature) = match member.random.u8(..8) {
        0 => (
            "forged-notarization",
            Subject::Notarize { view, proposal },
            signature,
        ),
        1 => ("forged-nullification", Subject::Nullify { view }, signature),
        2 => (
            "forged-finalization",
            Subject::Finalize { view, proposal },
            signature,
        ),
        3 => (
            "forged-distant-view",
            Subject::Nullify { view: last_view },
            signature,
        ),
        4 => (
            "forged-durability",
            Subject::Stored { height, header },
            seedless,
        ),
        5 => ("forged-closure", Subject::Close { view, rank: 0 }, seedless),
        6 => (
            "replayed-signature",
            Subject::Finalize { view, proposal },
            real,
        ),
        _ => (
            "identity-signature",
            Subject::Finalize { view, proposal },
            identities,
        ),
    };
    (action, Certificate { subject, signature })
}
