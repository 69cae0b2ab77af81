//! A network of four validators with all of its keys.

use std::sync::Arc;

use morrow_crypto::{
    Bls, CombinedSignature, Dealing, Digest, KeySet, PublicKey, ShareSigner, Signer, SigningKey,
    deal_keys,
};
use morrow_types::{
    BatchId, BlockBody, Certificate, CertifiedHeader, DurableBlock, Genesis, Height, LogHeader,
    MerkleTree, Network, Parameters, Proposal, ProposalVersion, Subject, Transfer, TransferFields,
    TransferId, TransferList, ValidatorIndex, View, Vote, hash_lane_indexes, hash_leaf,
};

pub const CREATED_MS: u64 = 1_800_000_000_000;

pub struct Fixture {
    pub genesis: Genesis,
    pub network: Network,
    pub keys: KeySet<Bls>,
    pub signers: Vec<ShareSigner<Bls>>,
    dealing: Dealing,
}

impl Fixture {
    pub fn new() -> Self {
        let (genesis, secrets) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
        let signers = secrets.shares.iter().zip(&secrets.identities).zip(0..);
        let signers = signers.map(|((share, identity), index)| {
            ShareSigner::new(&genesis.threshold, index, share, identity).unwrap()
        });
        Self {
            network: genesis.to_network(),
            keys: KeySet::new(&genesis.threshold, &genesis.get_identities()).unwrap(),
            signers: signers.collect(),
            dealing: deal_keys::<Bls>(4, 3, [1; 32]),
            genesis,
        }
    }

    /// Returns a network with the same keys and another id.
    pub fn get_other_network(&self) -> Network {
        Network {
            id: Digest([9; 32]),
            generation: Digest([9; 32]),
            ..self.network
        }
    }

    pub fn sign_vote(&self, signer: usize, subject: Subject) -> Vote {
        let statement = subject.to_vote_statement(&self.network);
        let shares = Arc::new(self.signers[signer].sign(&statement));
        Vote { subject, shares }
    }

    pub fn certify(&self, subject: Subject) -> Certificate {
        let statement = subject.to_certificate_statement(&self.network);
        let signature = CombinedSignature {
            vote: self.dealing.sign(&statement.vote),
            seed: statement.seed.map(|seed| self.dealing.sign(&seed)),
        };
        Certificate { subject, signature }
    }

    pub fn sign_transfer(&self, serial: u8) -> Transfer {
        let fields = create_fields(serial);
        fields.sign(&self.network, &create_account()).unwrap()
    }

    pub fn create_proposal(&self) -> Proposal {
        Proposal {
            version: ProposalVersion::V3,
            view: View(7),
            parent_view: View(5),
            parent: Digest([3; 32]),
            timestamp_ms: CREATED_MS,
            witnessed_ms: CREATED_MS,
            seed: self.network.initial_seed,
            cut: vec![BatchId {
                lane: ValidatorIndex(2),
                index: 4,
                digest: Digest([5; 32]),
            }],
        }
    }

    pub fn create_block(&self, transfer_count: u8) -> DurableBlock {
        let transfers: Vec<_> = (0..transfer_count).map(|n| self.sign_transfer(n)).collect();
        let list: TransferList = transfers.iter().map(Transfer::to_ref).collect();
        let tree = MerkleTree::new(list.iter().map(|t| hash_leaf(t.as_bytes())).collect());
        let lane_indexes = vec![0, 1, 4, 0];
        let header = LogHeader {
            height: Height(3),
            view: View(7),
            timestamp_ms: CREATED_MS,
            proposal: self.create_proposal().compute_digest(),
            previous: Digest([6; 32]),
            first_sequence: 100,
            transfer_count: transfer_count.into(),
            transfer_bytes: list.as_bytes().len() as u64,
            transfers_root: tree.get_root(),
            lanes_digest: hash_lane_indexes(&lane_indexes),
        };
        let certificate = self.certify(header.to_subject()).signature.vote;
        DurableBlock {
            certified: CertifiedHeader {
                header,
                certificate,
            },
            lane_indexes,
            body: BlockBody::from_chunks(&header, vec![list]).unwrap(),
            finality: None,
        }
    }
}

pub fn create_account() -> SigningKey {
    SigningKey::from_seed([2; 32])
}

pub fn create_fields(serial: u8) -> TransferFields {
    TransferFields {
        id: TransferId::new(CREATED_MS, &[serial; 10]),
        sender: create_account().public_key(),
        receiver: PublicKey([4; 32]),
        amount: 0x0102 + u64::from(serial),
        currency: "EUR".parse().unwrap(),
        memo: b"memo".to_vec(),
    }
}

/// Returns one subject of each kind.
pub fn create_subjects(number: u64, rank: u8, digest: Digest) -> [Subject; 6] {
    let (view, height, proposal, header) = (View(number), Height(number), digest, digest);
    [
        Subject::Notarize { view, proposal },
        Subject::Nullify { view },
        Subject::Finalize { view, proposal },
        Subject::Endorse {
            view,
            rank,
            proposal,
        },
        Subject::Close { view, rank },
        Subject::Stored { height, header },
    ]
}
