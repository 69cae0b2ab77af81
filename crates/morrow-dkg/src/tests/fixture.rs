//! A roster whose secrets the test holds, and one message set per member.

use std::ops::Range;
use std::sync::Arc;

use morrow_crypto::{
    Bls, CertificateVerifier, Digest, Field, GroupVerifier, KeySet, Scalar, ShareCollector,
    ShareSigner, Signer, Statement, Verifier,
};
use morrow_types::{Genesis, KeyOrigin, Parameters, ValidatorIndex};
use rayon::prelude::*;

use crate::dealing::{Dealing, draw_polynomial, encrypt_share};
use crate::key_exchange::{Disclosure, EphemeralSecret};
use crate::message::{Ballot, Body};
use crate::transcript::Transcript;
use crate::verifiable_encryption::VerifiableShares;
use crate::{
    Card, FORMAT_VERSION, MemberSecret, Message, MessageSet, Offense, Participant, Roster,
    RosterFile, Round, StepOptions,
};

pub struct Ceremony {
    pub roster: Arc<Roster>,
    pub members: Vec<Participant>,
}

pub fn to_index(member: usize) -> ValidatorIndex {
    ValidatorIndex(member as u16)
}

pub fn create_roster_file(secrets: &[MemberSecret]) -> RosterFile {
    let create_card = |(index, secret)| {
        Card::create(
            secret,
            &format!("bank-{index}"),
            &format!("bank-{index}.example:7000"),
        )
        .unwrap()
    };
    RosterFile {
        quorum: None,
        format_version: FORMAT_VERSION,
        lanes: None,
        parameters: Parameters::default(),
        members: secrets.par_iter().enumerate().map(create_card).collect(),
    }
}

pub fn generate_secrets(count: usize) -> Vec<MemberSecret> {
    (0..count).map(|_| MemberSecret::generate()).collect()
}

pub fn get_offense(message_set: &MessageSet, member: usize) -> Option<Offense> {
    (message_set.get_faults().get(&to_index(member))).map(|fault| fault.offense.clone())
}

pub fn list_cheaters(message_set: &MessageSet) -> Vec<usize> {
    message_set
        .get_faults()
        .keys()
        .map(|m| m.as_usize())
        .collect()
}

pub fn list_dealers(message_set: &MessageSet) -> Vec<usize> {
    let transcript =
        &message_set.transcripts[&message_set.get_decision().unwrap().transcript].transcript;
    transcript.dealings.iter().map(|e| e.0.as_usize()).collect()
}

pub fn count_messages(message_set: &MessageSet, kind: &str) -> usize {
    (message_set
        .messages
        .values()
        .filter(|m| m.get_kind() == kind))
    .count()
}

pub fn merge_message_sets(target: &mut MessageSet, source: &MessageSet) {
    (source.messages.values()).for_each(|message| target.insert(message.clone()));
}

impl Ceremony {
    pub fn new(member_count: usize) -> (Self, MessageSet) {
        let secrets = generate_secrets(member_count);
        Self::from_roster(create_roster_file(&secrets), secrets)
    }

    pub fn from_roster(file: RosterFile, secrets: Vec<MemberSecret>) -> (Self, MessageSet) {
        let roster = Arc::new(Roster::new(file).unwrap());
        let members = secrets
            .into_iter()
            .map(|s| Participant::new(&roster, s).unwrap());
        let (members, message_set) = (members.collect(), MessageSet::new(roster.clone()));
        (Self { roster, members }, message_set)
    }

    /// Returns the message as another member parses it.
    pub fn sign(&self, author: usize, body: Body) -> Message {
        let message = self.members[author].sign_message(&self.roster, body);
        Message::decode(&self.roster, message.as_bytes()).unwrap()
    }

    pub fn sign_dealing(&self, dealer: usize, dealing: Dealing) -> Message {
        self.sign(dealer, Body::Dealing(Arc::new(dealing)))
    }

    pub fn disclose_key(
        &self,
        message_set: &MessageSet,
        member: usize,
        dealing: &Digest,
    ) -> Disclosure {
        message_set.dealings[dealing]
            .disclose_key(to_index(member), &self.members[member].secret)
            .unwrap()
    }

    pub fn deal_honestly(&self, dealer: usize) -> Message {
        self.sign_dealing(dealer, Dealing::generate(&self.roster, to_index(dealer)))
    }

    /// Returns a well-formed dealing in which each victim's share is off by `offset`.
    pub fn deal_with_offset(&self, dealer: usize, victims: &[usize], offset: i64) -> Message {
        let (roster, secret) = (&self.roster, draw_polynomial(self.roster.get_quorum()));
        let key = EphemeralSecret::generate();
        let index = to_index(dealer);
        let get_share = |member: ValidatorIndex| {
            let offset = offset * i64::from(victims.contains(&member.as_usize()));
            secret.evaluate_share(member.0) + Scalar::from_i64(offset)
        };
        let shares = (roster.iter_members())
            .map(|member| encrypt_share(roster, index, member, &key, &get_share(member)));
        let verifiable = Some(VerifiableShares::encrypt(roster, index, get_share));
        let dealing =
            Dealing::create_with_shares(roster, index, &secret, &key, shares.collect(), verifiable);
        self.sign_dealing(dealer, dealing)
    }

    /// Signs, as the round's coordinator, a proposal of `dealings`.
    pub fn propose(
        &self,
        message_set: &MessageSet,
        round: Round,
        dealings: &[Message],
    ) -> (Message, Ballot) {
        let entries = dealings.iter().map(|m| (m.author, m.get_digest()));
        self.propose_transcript(
            round,
            Transcript::create(message_set, entries.collect()).unwrap(),
        )
    }

    pub fn propose_transcript(&self, round: Round, transcript: Transcript) -> (Message, Ballot) {
        let ballot = Ballot {
            round,
            transcript: transcript.compute_digest(&self.roster),
        };
        let coordinator = self.roster.get_coordinator(round).as_usize();
        (
            self.sign(coordinator, Body::Proposal(round, Arc::new(transcript))),
            ballot,
        )
    }

    /// Lets each of `members` write one message, and returns whether any did.
    pub fn step_once(
        &self,
        message_set: &mut MessageSet,
        members: Range<usize>,
        options: StepOptions,
    ) -> bool {
        // Without this, every thread would wait for the one that fills the message set's caches.
        (message_set.dealings.par_iter()).for_each(|(_, dealing)| drop(dealing.verify()));
        let messages: Vec<Message> = (self.members[members].par_iter())
            .filter_map(|member| member.step(message_set, &options).message)
            .collect();
        for message in &messages {
            message_set.insert(Message::decode(&self.roster, message.as_bytes()).unwrap());
        }
        !messages.is_empty()
    }

    pub fn step_until_idle(
        &self,
        message_set: &mut MessageSet,
        members: Range<usize>,
        options: StepOptions,
    ) {
        while self.step_once(message_set, members.clone(), options) {}
    }

    /// Acts as operators do: each deadline passes only after the members have done all they can.
    pub fn run_round(&self, message_set: &mut MessageSet, members: Range<usize>, round: Round) {
        for (skip_late_reviews, skip_late_approvals) in
            [(false, false), (true, false), (false, true)]
        {
            let options = StepOptions {
                round,
                skip_late_reviews,
                skip_late_approvals,
            };
            self.step_until_idle(message_set, members.clone(), options);
        }
    }

    /// Checks the genesis, and that the shares of `members` make a certificate under its key.
    pub fn assert_working_key(&self, message_set: &MessageSet, members: Range<usize>) -> Genesis {
        let genesis = message_set
            .build_genesis()
            .expect("the ceremony is complete");
        let group_verifier = GroupVerifier::new(&genesis.threshold.get_group_key()).unwrap();
        genesis.validate(&group_verifier).unwrap();
        message_set.audit_genesis(&genesis).unwrap();
        assert_eq!(genesis.key_origin, KeyOrigin::Ceremony);

        let statement = Statement {
            vote: b"vote".to_vec(),
            seed: Some(b"seed".to_vec()),
        };
        let key_set = KeySet::<Bls>::new(&genesis.threshold, &genesis.get_identities()).unwrap();
        let mut collector = ShareCollector::new(statement.clone(), self.roster.get_quorum());
        for member in &self.members[members] {
            let (index, share) = (member.index.0, member.compute_share(message_set).unwrap());
            let signer =
                ShareSigner::<Bls>::new(&genesis.threshold, index, &share, member.get_identity());
            collector.add(index, Arc::new(signer.unwrap().sign(&statement)), false);
        }
        let outcome = key_set.check_shares(collector.take_job([7; 32]).unwrap());
        let progress = collector.complete(outcome);
        assert_eq!(progress.rejected, []);
        assert!(group_verifier.verify_certificate(&statement, &progress.combined.unwrap()));
        genesis
    }
}
