//! A hostile vote with a valid identity signature never changes the certificate or blames another.

#![no_main]

use std::sync::{Arc, LazyLock};

use morrow_crypto::{CombinedSignature, Forger, ShareCollector, Signer, Verifier, hash_parts};
use morrow_fuzz::{FIXTURE, SUBJECT, apply_edits};
use morrow_types::{Vote, encode};

static HONEST: LazyLock<(Vec<Vote>, CombinedSignature)> = LazyLock::new(|| {
    let statement = SUBJECT.to_vote_statement(&FIXTURE.network);
    let votes = FIXTURE.signers.iter().map(|signer| Vote {
        subject: SUBJECT,
        shares: Arc::new(signer.sign(&statement)),
    });
    let seed = statement
        .seed
        .as_ref()
        .map(|seed| FIXTURE.dealing.sign(seed));
    (
        votes.collect(),
        CombinedSignature {
            vote: FIXTURE.dealing.sign(&statement.vote),
            seed,
        },
    )
});

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let (honest, expected) = &*HONEST;
    let bytes = apply_edits(&encode(&honest[0]), edits);
    let Ok(vote) = borsh::from_slice::<Vote>(&bytes) else {
        return;
    };
    assert_eq!(encode(&vote), bytes);
    let is_signed = FIXTURE.keys.verify_identity(
        0,
        &vote.subject.to_vote_statement(&FIXTURE.network),
        &vote.shares,
    );
    assert_eq!(is_signed, vote == honest[0]);

    let statement = SUBJECT.to_vote_statement(&FIXTURE.network);
    let shares = Arc::new(FIXTURE.signers[0].sign_bytes(&statement, (*vote.shares).clone()));
    let expected_offenders = if shares == honest[0].shares {
        vec![]
    } else {
        vec![0]
    };
    let mut collector = ShareCollector::new(statement, 3);
    let (mut combined, mut offenders) = (None, Vec::new());
    for (signer, shares) in (0..).zip([
        &shares,
        &honest[1].shares,
        &honest[2].shares,
        &honest[3].shares,
    ]) {
        collector.add(signer, Arc::clone(shares), false);
        if let Some(job) = collector.take_job(hash_parts(&[edits]).0) {
            let progress = collector.complete(FIXTURE.keys.check_shares(job));
            combined = combined.or(progress.combined);
            offenders.extend(progress.rejected.iter().map(|rejected| rejected.signer));
        }
    }
    assert_eq!((combined, offenders), (Some(*expected), expected_offenders));
});
