use std::sync::Arc;
use std::time::{Duration, Instant};

use morrow_crypto::{Digest, SigningKey, hash_parts};
use morrow_dkg::{Card, ChangeCard, ChangeProposal, MemberProgress, SignedReadiness};
use morrow_keys::CardSecret;
use morrow_types::{
    Configuration, Document, DocumentError, Genesis, MemberId, MemberRecord, Parameters,
    SkipStatement, Topic, encode,
};

use super::{DocumentScope, DocumentSet, DocumentStore, RecordCopies};

struct Fixture {
    current: Arc<Configuration>,
    keys: Vec<SigningKey>,
}

impl Fixture {
    fn new() -> Self {
        let (genesis, keys) =
            Genesis::deal::<morrow_crypto::Bls>(4, 3, Parameters::default(), [1; 32]);
        Self {
            current: Configuration::from_genesis(&genesis).into(),
            keys: keys.identities,
        }
    }

    fn create_set(&self) -> DocumentSet {
        DocumentSet::new(DocumentScope::new(self.current.clone(), |_| None))
    }

    fn sign_document(
        &self,
        member: usize,
        topic: Topic,
        version: u64,
        body: Vec<u8>,
    ) -> Arc<Document> {
        Document::sign(
            self.current.change.network,
            topic,
            &self.keys[member],
            version,
            body,
        )
        .into()
    }

    fn sign_record(&self, version: u64, address: &str) -> Arc<Document> {
        let record = MemberRecord {
            peer_address: address.into(),
            ..Default::default()
        };
        self.sign_document(3, Topic::Record, version, encode(&record))
    }

    fn sign_ceremony_message(&self, member: usize, change: Digest, body: Vec<u8>) -> Arc<Document> {
        self.sign_document(
            member,
            Topic::Ceremony {
                epoch: 1,
                change,
                body_digest: hash_parts(&[&body]),
            },
            0,
            body,
        )
    }

    /// Returns a progress document of `member` whose readiness has the signature of `signer`.
    fn sign_readiness(
        &self,
        member: usize,
        signer: usize,
        change: Digest,
        configuration: Digest,
    ) -> Arc<Document> {
        let message = Configuration::encode_readiness_message(configuration);
        let progress = MemberProgress {
            readiness: Some(SignedReadiness {
                configuration,
                signature: self.keys[signer].sign(&message),
            }),
            ..Default::default()
        };
        self.sign_document(
            member,
            Topic::Progress { epoch: 1, change },
            1,
            encode(&progress),
        )
    }

    /// Returns a proposal that gives every member the identity and admin key at its index in `keys`.
    fn create_proposal_with_keys(&self, keys: &[SigningKey]) -> ChangeProposal {
        let (mut change, mut cards) = (self.current.create_change(), Vec::new());
        for (member, key) in change.members.iter_mut().zip(keys) {
            (member.identity, member.admin_key) = (key.public_key(), key.public_key());
            let [secret, next] = [(); 2].map(|()| CardSecret::generate(key.clone()).decryption);
            let keys = Card::create_with_identity(&secret, key, &member.name, "a:1").unwrap();
            let next_key = next.derive_encryption_key();
            let mut card = ChangeCard::new(
                &self.current,
                Some(member.id),
                member.admin_key,
                keys,
                next_key,
            );
            card.admin_signature = key.sign(&card.get_signed_bytes());
            card.sign_with_identity(key);
            cards.push(card);
        }
        change.set_fresh_key(Vec::from_iter(
            cards.iter().map(|it| it.to_member_cards().unwrap()),
        ));
        ChangeProposal { change, cards }
    }

    /// Returns a set with a proposal and `approval_count` approvals, and the digest of its change.
    fn create_proposed_set(&self, approval_count: usize) -> (DocumentSet, Digest) {
        let (mut set, proposal) = (
            self.create_set(),
            ChangeProposal {
                change: self.current.create_change(),
                cards: Vec::new(),
            },
        );
        let change = proposal.change.compute_digest(Digest::ZERO);
        set.insert_document(&self.sign_document(
            0,
            Topic::Proposal { epoch: 1 },
            1,
            encode(&proposal),
        ))
        .unwrap();
        for member in 0..approval_count {
            set.insert_document(&self.sign_document(
                member,
                Topic::Approval { epoch: 1, change },
                0,
                Vec::new(),
            ))
            .unwrap();
        }
        (set, change)
    }
}

#[test]
fn start_that_cannot_read_a_proposal_keeps_its_approvals() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let (set, _) = fixture.create_proposed_set(1);
    let open_store = || DocumentStore::open(directory.path(), set.get_scope().clone());
    let (store, mut documents) = (open_store(), set.iter_documents());
    store.publish_document(documents.next().unwrap()).unwrap();
    let mut entries = directory.path().join("documents").read_dir().unwrap();
    let path = entries.next().unwrap().unwrap().path();
    store.publish_document(documents.next().unwrap()).unwrap();

    // The read of a directory fails for every user.
    let saved_path = directory.path().join("saved");
    std::fs::rename(&path, &saved_path).unwrap();
    std::fs::create_dir(&path).unwrap();
    open_store();
    std::fs::remove_dir(&path).unwrap();
    std::fs::rename(&saved_path, &path).unwrap();
    assert_eq!(open_store().read_set(|it| it.iter_documents().count()), 2);
}

#[test]
fn equivocated_and_replayed_records_leave_the_same_one_in_any_order() {
    let fixture = Fixture::new();
    let records = [(2, "a:1"), (2, "b:1"), (1, "c:1")]
        .map(|(version, address)| fixture.sign_record(version, address));
    let results = [[0, 1, 2], [2, 1, 0]].map(|order| {
        let mut set = fixture.create_set();
        for index in order {
            set.insert_document(&records[index]).unwrap();
        }
        Vec::from_iter(set.iter_documents().cloned())
    });
    assert_eq!(results[0], results[1]);
    assert_eq!((results[0].len(), results[0][0].version), (1, 2));
}

#[test]
fn record_needs_the_current_admin_key_and_this_network() {
    let fixture = Fixture::new();
    let (mut set, record) = (fixture.create_set(), fixture.sign_record(1, "a:1"));
    let other_network = Document::sign(
        Digest::ZERO,
        Topic::Record,
        &fixture.keys[3],
        1,
        record.body.clone(),
    );
    for forged in [
        other_network,
        Document {
            version: 9,
            ..(*record).clone()
        },
    ] {
        assert_eq!(
            set.insert_document(&forged.into()),
            Err(DocumentError::InvalidSignature)
        );
    }
    assert_eq!(set.insert_document(&record), Ok(true));
    let mut next = (*fixture.current).clone();
    next.change.members[3].admin_key = SigningKey::from_seed([9; 32]).public_key();
    assert_eq!(
        set.set_scope(DocumentScope::new(next.into(), |_| None)),
        [record.key]
    );
    assert_eq!(
        set.insert_document(&record),
        Err(DocumentError::UnknownAuthor(record.key.author))
    );
}

#[test]
fn ceremony_message_needs_a_quorum_of_approvals_and_cannot_be_replaced() {
    let fixture = Fixture::new();
    let (mut unapproved, change) = fixture.create_proposed_set(2);
    let message = fixture.sign_ceremony_message(3, change, vec![1]);
    assert!(unapproved.insert_document(&message).is_err());
    let (mut set, _) = fixture.create_proposed_set(3);
    assert_eq!(set.insert_document(&message), Ok(true));
    assert!(
        set.insert_document(&fixture.sign_document(3, message.key.topic, 1, vec![2]))
            .is_err()
    );
}

#[test]
fn flood_is_bounded_and_does_not_displace_an_honest_document() {
    let fixture = Fixture::new();
    let [(mut source, change), (mut target, _)] = [0_u8, 1].map(|variant| {
        let (mut set, change) = fixture.create_proposed_set(3);
        let flood = (0..600_u16).map(|index| {
            fixture.sign_ceremony_message(3, change, encode(&(variant, index)).repeat(500))
        });
        assert_eq!(
            flood.filter(|it| set.insert_document(it).is_ok()).count(),
            512
        );
        (set, change)
    });
    let honest = fixture.sign_ceremony_message(1, change, vec![1]);
    source.insert_document(&honest).unwrap();
    let mut answer = source.select_missing_documents(&target.list_ids(), true);
    assert!(answer.len() < 100);
    answer.retain(|it| target.insert_document(it).is_ok());
    assert_eq!(answer, [honest]);
}

#[test]
fn approval_and_skip_statement_are_accepted_after_their_prerequisites_alone() {
    let fixture = Fixture::new();
    let (mut set, change) = fixture.create_proposed_set(3);
    let configuration = Digest([7; 32]);
    for member in 0..2 {
        let document = fixture.sign_readiness(member, member, change, configuration);
        set.insert_document(&document).unwrap();
    }
    let body = encode(&SkipStatement {
        configuration,
        members: vec![MemberId(3)],
    });
    let skip = Topic::Skip {
        epoch: 1,
        change,
        body_digest: hash_parts(&[&body]),
    };
    let approval = Topic::Approval { epoch: 1, change };
    for (topic, body, expected_count) in [(approval, Vec::new(), 1), (skip, body, 6)] {
        let (mut restored, prerequisites) = (fixture.create_set(), set.list_prerequisites(topic));
        assert_eq!(prerequisites.len(), expected_count);
        for document in prerequisites
            .into_iter()
            .chain([&fixture.sign_document(3, topic, 0, body)])
        {
            assert_eq!(restored.insert_document(document), Ok(true));
        }
    }
}

#[test]
fn withdrawn_proposal_leaves_only_the_approvals_of_current_keys() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let store = DocumentStore::open(directory.path(), fixture.create_set().get_scope().clone());
    for version in 1..=5 {
        let keys = Vec::from_iter((0..4).map(|_| SigningKey::from_seed(rand::random())));
        let proposal = fixture.create_proposal_with_keys(&keys);
        let change = proposal
            .verify(fixture.current.clone())
            .unwrap()
            .compute_digest();
        let topic = Topic::Proposal { epoch: 1 };
        let document = fixture.sign_document(3, topic, version, encode(&proposal));
        store.publish_document(&document).unwrap();
        let (network, topic) = (
            proposal.change.network,
            Topic::Approval { epoch: 1, change },
        );
        for key in keys.iter().chain([&fixture.keys[0]]) {
            let approval = Document::sign(network, topic, key, 0, Vec::new());
            assert_eq!(store.add_copy(&approval.into()), Ok(true));
        }
    }
    // One proposal, the approvals of its four keys, and five of member 0.
    let file_count = directory
        .path()
        .join("documents")
        .read_dir()
        .unwrap()
        .count();
    assert_eq!(
        (store.read_set(DocumentSet::list_ids).len(), file_count),
        (10, 10)
    );
}

#[test]
fn record_from_before_the_current_epoch_is_no_next_record() {
    let fixture = Fixture::new();
    let mut set = DocumentSet::new(
        fixture
            .create_set()
            .get_scope()
            .clone()
            .with_start_ms(1_000),
    );
    for (version, expected) in [(999, false), (1_000, true)] {
        let record = fixture.sign_record(version, "a:1");
        set.insert_document(&record).unwrap();
        assert_eq!(set.find_next_record(record.key.author).is_some(), expected);
    }
}

#[test]
fn key_directory_keeps_the_latest_record_for_a_restored_data_directory() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    for (held_version, expected_version) in [(2, 2), (1, 2), (3, 3), (2, 3)] {
        let data_directory = tempfile::tempdir().unwrap();
        let store = DocumentStore::open(
            data_directory.path(),
            fixture.create_set().get_scope().clone(),
        );
        store
            .add_copy(&fixture.sign_record(held_version, "a:1"))
            .unwrap();
        let mut copies = RecordCopies::open(directory.path(), MemberId(0));
        copies.restore_records(&store);
        copies.save_next_record(&store, Instant::now());
        let version = store.read_set(|set| set.iter_records().next().unwrap().1.version);
        assert_eq!(version, expected_version);
    }
}

#[test]
fn readiness_with_an_invalid_signature_does_not_count() {
    let fixture = Fixture::new();
    let ((mut set, change), configuration) = (fixture.create_proposed_set(3), Digest([7; 32]));
    for member in [0, 3] {
        let document = fixture.sign_readiness(member, 0, change, configuration);
        assert_eq!(set.insert_document(&document), Ok(true));
    }
    let progress = set.list_progress(change);
    assert!(progress[&MemberId(0)].readiness.is_some());
    assert_eq!(progress[&MemberId(3)].readiness, None);
    assert_eq!(set.find_next_configuration(1, change), None);
}

#[test]
fn record_of_another_member_is_saved_once_a_minute() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let store = DocumentStore::open(directory.path(), fixture.create_set().get_scope().clone());
    let mut copies = RecordCopies::open(directory.path(), MemberId(0));
    let start = Instant::now();
    for (version, seconds, expected_version) in [(1, 0, 1), (2, 59, 1), (2, 60, 2)] {
        store
            .add_copy(&fixture.sign_record(version, "a:1"))
            .unwrap();
        copies.save_next_record(&store, start + Duration::from_secs(seconds));
        let bytes = std::fs::read(directory.path().join("member-records/3")).unwrap();
        let (_, saved): (u64, Document) = borsh::from_slice(&bytes).unwrap();
        assert_eq!(saved.version, expected_version);
    }
}

#[test]
fn failed_write_of_a_record_copy_is_repeated() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let store = DocumentStore::open(directory.path(), fixture.create_set().get_scope().clone());
    store.add_copy(&fixture.sign_record(1, "a:1")).unwrap();
    let (path, start) = (directory.path().join("member-records"), Instant::now());
    let mut copies = RecordCopies::open(directory.path(), MemberId(0));
    std::fs::write(&path, "").unwrap();
    copies.save_next_record(&store, start);
    std::fs::remove_file(&path).unwrap();
    copies.save_next_record(&store, start + Duration::from_secs(60));
    assert!(path.join("3").exists());
}
