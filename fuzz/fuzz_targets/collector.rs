//! Hostile shares with a valid identity signature never change the certificate or blame another.

#![no_main]

use std::sync::{Arc, LazyLock};

use morrow_crypto::{
    CombinedSignature, Forger, ShareCollector, SignedShares, Verifier, hash_parts,
};
use morrow_fuzz::{FIXTURE, SUBJECT, apply_edits, sign_certificate, sign_vote};
use morrow_types::encode;

static HONEST: LazyLock<([Arc<SignedShares>; 4], CombinedSignature)> = LazyLock::new(|| {
    let shares = [0, 1, 2, 3].map(|signer| sign_vote(signer, SUBJECT).shares);
    (shares, sign_certificate(SUBJECT).signature)
});

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let (honest, expected) = &*HONEST;
    let Ok(edited) = borsh::from_slice(&apply_edits(&encode(&honest[0]), edits)) else {
        return;
    };
    let statement = SUBJECT.to_vote_statement(&FIXTURE.network);
    let hostile = Arc::new(FIXTURE.signers[0].sign_bytes(&statement, edited));
    if hostile == honest[0] {
        return;
    }
    let mut collector = ShareCollector::new(statement, 3);
    let (mut combined, mut offenders) = (None, Vec::new());
    for (signer, shares) in (0..).zip([&hostile].into_iter().chain(&honest[1..])) {
        collector.add(signer, Arc::clone(shares), false);
        if let Some(job) = collector.take_job(hash_parts(&[edits]).0) {
            let progress = collector.complete(FIXTURE.keys.check_shares(job));
            combined = combined.or(progress.combined);
            offenders.extend(progress.rejected.iter().map(|rejected| rejected.signer));
        }
    }
    assert_eq!((combined, offenders), (Some(*expected), vec![0]));
});
