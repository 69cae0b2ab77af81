//! Real validators cross epoch boundaries. A dealer stands in for the key ceremony.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;

use morrow_api::Node;
use morrow_client::{Connector, Lookup, Outcome, get_unix_ms};
use morrow_crypto::{Bls, SigningKey, deal_keys};
use morrow_dkg::MemberSecret;
use morrow_keys::{ValidatorKeys, save_epoch_keys};
use morrow_node::{Config, initialize_data_directory, write_validator_directory};
use morrow_types::{
    AdminSignature, Change, Configuration, EpochMember, Genesis, LanePolicy, MemberCards, MemberId,
    Package, Receipt, SkipList,
};
use rustix::process::Signal;

use crate::support::*;

const GENESIS_SEED: [u8; 32] = [1; 32];
pub const JOINER: usize = VALIDATOR_COUNT;

pub struct Operators {
    pub network: TestNetwork,
    genesis: Genesis,
    pub current: Arc<Configuration>,
    /// By member id.
    pub identities: Vec<SigningKey>,
    admin_keys: Vec<SigningKey>,
    receipts: Vec<Receipt>,
}

impl Operators {
    pub fn start_network() -> Self {
        let mut network = TestNetwork::initialize(&[]);
        let parameters = network.get_network().parameters;
        let (genesis, secrets) = Genesis::deal::<Bls>(VALIDATOR_COUNT, 3, parameters, GENESIS_SEED);
        fs::write(network.get_genesis_path(), genesis.to_json()).unwrap();
        for (index, share) in secrets.shares.into_iter().enumerate() {
            let (config, directory) = (load_config(&network, index), network.get_path(index, ""));
            fs::remove_dir_all(&directory).unwrap();
            let keys = ValidatorKeys::new(secrets.identities[index].clone(), share);
            write_validator_directory(&directory, &genesis, &config, &keys).unwrap();
        }
        network.start_validators(0..VALIDATOR_COUNT);
        let identities = [secrets.identities, vec![SigningKey::from_seed([4; 32])]].concat();
        Self {
            network,
            current: Arc::new(Configuration::from_genesis(&genesis)),
            genesis,
            admin_keys: identities.clone(),
            identities,
            receipts: Vec::new(),
        }
    }

    /// Returns the configuration of `change`, and its keys by validator index.
    pub fn deal_fresh_key(&self, mut change: Change) -> (Arc<Configuration>, Vec<ValidatorKeys>) {
        let card = MemberSecret::generate().derive_encryption_key();
        change.set_fresh_key(vec![
            MemberCards {
                current: card,
                next: card
            };
            4
        ]);
        let dealing = deal_keys::<Bls>(4, 3, rand::random());
        let keys = change
            .members
            .iter()
            .zip(dealing.shares)
            .map(|(member, share)| {
                ValidatorKeys::new(self.identities[usize::from(member.id.0)].clone(), share)
            })
            .collect();
        (
            Arc::new(Configuration {
                change,
                threshold: dealing.public,
            }),
            keys,
        )
    }

    pub fn sign_package(&self, configuration: &Arc<Configuration>, skipped: &[u16]) -> Package {
        let sign = |signers: &Change, message: Vec<u8>| {
            Vec::from_iter(signers.members.iter().map(|member| AdminSignature {
                member: member.id,
                signature: self.admin_keys[usize::from(member.id.0)].sign(&message),
            }))
        };
        let members = Vec::from_iter(skipped.iter().copied().map(MemberId));
        let signatures = match skipped {
            [] => Vec::new(),
            _ => sign(
                &configuration.change,
                configuration.get_skip_message(&members),
            ),
        };
        Package {
            skip_list: SkipList {
                members,
                signatures,
            },
            cards_digest: morrow_crypto::Digest::ZERO,
            approvals: sign(
                &self.current.change,
                configuration
                    .change
                    .get_approval_message(morrow_crypto::Digest::ZERO),
            ),
            readiness: sign(&configuration.change, configuration.get_readiness_message()),
            configuration: configuration.clone(),
        }
    }

    pub fn connect(&self, id: usize) -> Connector {
        Connector::new(&format!("http://{}", self.network.get_address(id, 1)), None).unwrap()
    }

    /// Submits `configuration`, and sends transfers until it is active at all of its members.
    pub async fn activate_under_load(&mut self, configuration: Arc<Configuration>) {
        self.activate_without_members(configuration, &[]).await;
    }

    async fn activate_without_members(
        &mut self,
        configuration: Arc<Configuration>,
        skipped: &[u16],
    ) {
        self.connect(3)
            .submit_package(&self.sign_package(&configuration, skipped))
            .await
            .unwrap();
        let (network, change) = (&self.network, &configuration.change);
        let has_entered = |member: &EpochMember| {
            network.get_metric(member.id.0.into(), "morrow_epoch") == change.epoch as f64
        };
        let send_load = async {
            while !change.members.iter().all(has_entered) {
                self.receipts.extend(network.submit_transfers(50, 0).await);
            }
        };
        tokio::time::timeout(TIMEOUT, send_load).await.unwrap();
        self.receipts.extend(network.submit_transfers(50, 0).await);
        self.current = configuration;
    }

    async fn replace_first_founder(&mut self) {
        let configuration = self.prepare_replacement();
        (self.network).spawn(JOINER, self.network.create_validator_command(JOINER));
        self.activate_under_load(configuration).await;
    }

    /// Writes the files of a change in which the joiner replaces member 0.
    pub fn prepare_replacement(&mut self) -> Arc<Configuration> {
        let (mut change, identity) = (
            self.current.create_change(),
            self.identities[JOINER].public_key(),
        );
        change.members.remove(0);
        change.members.push(EpochMember {
            id: change.next_member_id,
            name: "joiner".to_owned(),
            identity,
            admin_key: identity,
            lane: LanePolicy::default(),
        });
        change.next_member_id = MemberId(5);
        let (configuration, keys) = self.deal_fresh_key(change);
        let network = &mut self.network;
        for id in 1..JOINER {
            save_epoch_keys(
                &load_config(network, id).to_key_directory(),
                &configuration,
                &keys[id - 1],
            )
            .unwrap();
        }
        let mut config = load_config(network, 1);
        (config.key_file, config.data_directory) = ("validator.key".into(), "data".into());
        [config.peer.listen, config.api.listen, config.http.listen] =
            [0, 1, 2].map(|offset| network.get_address(JOINER, offset).parse().unwrap());
        fs::create_dir(network.get_path(JOINER, "")).unwrap();
        fs::write(
            network.get_path(JOINER, "config.toml"),
            config.to_toml().unwrap(),
        )
        .unwrap();
        let (config, address) = (load_config(network, JOINER), MemberId(4).to_address());
        save_epoch_keys(&config.to_key_directory(), &configuration, &keys[3]).unwrap();
        initialize_data_directory(&config.data_directory, &self.genesis.to_network(), address)
            .unwrap();
        configuration
    }

    /// Checks that member `id` serves exactly the acknowledged transfers, each once.
    fn check_log(&self, id: usize) {
        self.check_stream_and_archive(id, &format!("validator-{id}/data"));
    }

    fn check_stream_and_archive(&self, id: usize, data_directory: &str) {
        let sequences = BTreeSet::from_iter(self.receipts.iter().map(Receipt::get_sequence));
        assert!(sequences.into_iter().eq(1..=self.receipts.len() as u64));
        let height = get_max_height(&self.receipts);
        assert_eq!(
            self.network.read_blocks(id, height),
            self.network.read_blocks(1, height)
        );
        self.network.read_output(&format!("archive export --data-directory {data_directory} --genesis genesis.json --output log.archive"));
        self.network
            .read_output("archive verify log.archive --genesis genesis.json");
        fs::remove_file(
            self.network
                .get_genesis_path()
                .with_file_name("log.archive"),
        )
        .unwrap();
    }
}

fn load_config(network: &TestNetwork, id: usize) -> Config {
    Config::load(&network.get_path(id, "config.toml")).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn joiner_replaces_a_founder_which_erases_its_share_and_is_disconnected() {
    let mut operators = Operators::start_network();
    operators.replace_first_founder().await;
    let network = &operators.network;
    for id in 0..JOINER {
        wait_until("the share of genesis is erased", || {
            !load_config(network, id).key_file.exists()
        });
    }
    network.wait_for_metric(0, "morrow_member", 0.0);
    network.wait_for_metric(0, "morrow_connected_peers", 0.0);
    let status = operators.connect(0).get_status().await.unwrap();
    assert_eq!((status.leader, &*status.participation), (None, "departed"));
    network.wait_until_safe_to_stop(JOINER);
    operators.check_log(JOINER);

    // The joiner's claim counts once the client has verified the handover, and the founder's does not.
    let key = SigningKey::from_seed([7; 32]);
    let fields = create_fields(&key, get_unix_ms() - 3_600_000, 0);
    let (genesis, verifier) = morrow_types::Genesis::load(&network.get_genesis_path()).unwrap();
    let handover = operators
        .connect(1)
        .get_handover(None, &genesis.to_network(), &verifier)
        .await;
    let identities = handover
        .unwrap()
        .unwrap()
        .configuration
        .change
        .get_identities();
    for (id, is_member) in [(0, false), (JOINER, true)] {
        let request = morrow_api::proto::GetReceiptRequest::new(&fields.sender, &fields.id);
        let answer = operators
            .connect(id)
            .open_channel()
            .get_receipt(request)
            .await;
        let expiries = answer.unwrap().into_inner().expiries.unwrap();
        let claimant = expiries.verify_signature(&genesis.to_network()).unwrap();
        assert_eq!(identities.contains(&claimant.identity), is_member);
    }
    for (ids, is_expired) in [
        (&[0, 1][..], false),
        (&[0, 1, 2], false),
        (&[JOINER, 1, 2], true),
    ] {
        let mut nodes = network.read_nodes();
        nodes.nodes = ids
            .iter()
            .map(|&id| Node {
                index: MemberId(id as u16).to_address(),
                url: operators.connect(id).get_url().to_owned(),
                tls: None,
            })
            .collect();
        fs::write(
            network.directory.path().join("nodes.json"),
            serde_json::to_vec(&nodes).unwrap(),
        )
        .unwrap();

        let lookup = network
            .create_client()
            .get_receipt(fields.sender, fields.id)
            .await
            .unwrap();
        assert_eq!(lookup == Lookup::Expired, is_expired);
        // Without enough claims, a submission is retried until the client's timeout.
        let limit = if is_expired {
            TIMEOUT
        } else {
            std::time::Duration::from_secs(5)
        };
        let (client, transfer) = (
            network.create_client(),
            fields.sign(&network.get_network(), &key).unwrap(),
        );
        let outcome = tokio::time::timeout(limit, client.submit(transfer)).await;
        assert_eq!(outcome == Ok(Outcome::Expired), is_expired, "{outcome:?}");
    }

    let network = &mut operators.network;
    network.stop_validator(0, Signal::TERM);
    assert_failure(
        &network.create_validator_command(0).output().unwrap(),
        1,
        "erases its keys",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_identity_late_share_and_lost_disk_all_end_in_service() {
    let mut operators = Operators::start_network();
    let mut stale_change = operators.current.create_change();
    stale_change.parameters.block_interval_ms = 500;
    let stale_package = operators.sign_package(
        &Arc::new(Configuration {
            change: stale_change,
            threshold: operators.current.threshold.clone(),
        }),
        &[],
    );
    operators.replace_first_founder().await;
    let error = operators
        .connect(1)
        .submit_package(&stale_package)
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("the network is in epoch 1"),
        "{error}"
    );

    let mut change = operators.current.create_change();
    operators.identities[1] = SigningKey::from_seed([11; 32]);
    change.members[0].identity = operators.identities[1].public_key();
    let (configuration, keys) = operators.deal_fresh_key(change);
    for id in [1, 3, JOINER] {
        save_epoch_keys(
            &load_config(&operators.network, id).to_key_directory(),
            &configuration,
            &keys[id - 1],
        )
        .unwrap();
    }
    operators
        .activate_without_members(configuration.clone(), &[2])
        .await;
    assert_eq!(operators.network.get_metric(2, "morrow_voting"), 0.0);
    save_epoch_keys(
        &load_config(&operators.network, 2).to_key_directory(),
        &configuration,
        &keys[1],
    )
    .unwrap();
    operators.network.wait_until_safe_to_stop(2);

    let mut change = operators.current.create_change();
    change.parameters.block_interval_ms = 50;
    operators
        .activate_under_load(Arc::new(Configuration {
            change,
            threshold: configuration.threshold.clone(),
        }))
        .await;

    let network = &mut operators.network;
    network.stop_validator(JOINER, Signal::KILL);
    fs::remove_dir_all(network.get_path(JOINER, "data")).unwrap();
    network.start_validators(JOINER..JOINER + 1);
    network.wait_until_safe_to_stop(JOINER);
    assert_eq!(network.get_metric(JOINER, "morrow_epoch"), 3.0);
    for id in 1..=JOINER {
        wait_until("one sharing is left", || {
            fs::read_dir(network.get_path(id, "epochs"))
                .unwrap()
                .count()
                == 1
        });
    }
    operators.check_log(JOINER);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn observer_serves_handovers_and_fills_a_disk_across_them() {
    use crate::observer::OBSERVER;

    let mut operators = Operators::start_network();
    operators.network.start_observer("");
    for block_interval_ms in [50, 80, 100] {
        let mut change = operators.current.create_change();
        change.parameters.block_interval_ms = block_interval_ms;
        let threshold = operators.current.threshold.clone();
        operators
            .activate_under_load(Arc::new(Configuration { change, threshold }))
            .await;
        if block_interval_ms == 50 {
            operators.check_stream_and_archive(OBSERVER, "observer");
            operators.network.stop_validator(OBSERVER, Signal::KILL);
        }
    }
    operators.network.start_observer("");
    operators.check_stream_and_archive(OBSERVER, "observer");
    let (genesis, verifier) = Genesis::load(&operators.network.get_genesis_path()).unwrap();
    let (network, observer) = (genesis.to_network(), operators.connect(OBSERVER));
    for epoch in [Some(1), Some(2), Some(3), None] {
        let handover = observer.get_handover(epoch, &network, &verifier).await;
        assert_eq!(handover.unwrap().unwrap().get_epoch(), epoch.unwrap_or(3));
    }
    let status = observer.get_status().await.unwrap();
    assert_eq!((status.epoch, status.members), (3, vec![0, 1, 2, 3]));

    let (network, height) = (&mut operators.network, get_max_height(&operators.receipts));
    (0..VALIDATOR_COUNT).for_each(|id| assert!(network.stop_validator(id, Signal::TERM).success()));
    fs::remove_dir_all(network.get_path(3, "data")).unwrap();
    network.read_output(&format!(
        "observe --genesis genesis.json --node {} --data-directory validator-3/data --fill-validator 3 --to-height {height}",
        observer.get_url()
    ));
    network.spawn(3, network.create_validator_command(3));
    network.wait_for_metric(3, "morrow_epoch", 3.0);
    network.start_validators(0..3);
    network.wait_until_safe_to_stop(3);
    operators.check_log(3);
}
