//! What a validator's keyring erases, keeps and reports when its files are lost or restored.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use morrow_crypto::SigningKey;
use morrow_keys::{
    CardFile, CardRole, CardSecret, SealingConfig, StoredIdentity, ValidatorKeys, get_share_label,
    save_epoch_keys,
};
use morrow_types::{MemberCards, Parameters};
use tempfile::TempDir;

use super::*;
use crate::NetworkLayout;

/// The key directory of member 0. Each seed selects one sharing and one set of identity keys.
struct TestDirectory {
    directory: TempDir,
    config: Config,
    genesis: Genesis,
}

fn deal_keys(seed: u8) -> (Genesis, ValidatorKeys) {
    let (genesis, keys) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [seed; 32]);
    (
        genesis,
        ValidatorKeys::new(keys.identities[0].clone(), keys.shares[0].clone()),
    )
}

impl TestDirectory {
    fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut config = NetworkLayout::new(4, 7000, None).unwrap().create_config(0);
        config.key_file = directory.path().join("validator.key");
        let script = format!(
            "test ! -e {}/$MORROW_KEY_LABEL.lost && base64 -d",
            directory.path().display()
        );
        config.sealing = Some(SealingConfig {
            seal_command: vec!["base64".into()],
            unseal_command: vec!["sh".into(), "-c".into(), script],
            timeout_seconds: None,
        });
        let (genesis, keys) = deal_keys(0);
        keys.save(&config.key_file, None, "share-0").unwrap();
        Self {
            directory,
            config,
            genesis,
        }
    }

    fn load_keyring(&self) -> FileKeyring {
        FileKeyring::load(&self.config, &self.genesis).unwrap()
    }

    fn create_configuration(&self, epoch: u8) -> Configuration {
        let mut configuration = Configuration::from_genesis(&deal_keys(epoch).0);
        configuration.change.network = self.genesis.to_network().id;
        configuration.change.epoch = epoch.into();
        configuration.change.set_fresh_key(Vec::new());
        configuration
    }

    /// Returns a change in which member 0 keeps its identity key of the previous epoch.
    fn create_missed_configuration(&self, epoch: u8) -> Configuration {
        let mut configuration = self.create_configuration(epoch);
        configuration.change.members[0].identity = deal_keys(epoch - 1).1.identity.public_key();
        configuration
    }

    fn save_share(&self, epoch: u8) -> (Configuration, PathBuf) {
        let configuration = self.create_configuration(epoch);
        let path = save_epoch_keys(
            &self.config.to_key_directory(),
            &configuration,
            &deal_keys(epoch).1,
        )
        .unwrap();
        (configuration, path)
    }

    fn save_card(&self, epoch: u64, identity: &SigningKey) -> CardFile {
        CardSecret::generate(identity.clone())
            .save(&self.config.to_key_directory(), CardRole::Current, epoch)
            .unwrap()
    }

    /// Deleting the returned file restores the wrapping key.
    fn lose_wrapping_key(&self, configuration: &Configuration) -> PathBuf {
        let path = self
            .directory
            .path()
            .join(get_share_label(configuration) + ".lost");
        fs::write(&path, []).unwrap();
        path
    }

    #[track_caller]
    fn assert_retained_identity(&self, current: &Configuration) {
        let stored = StoredIdentity::load(&self.config.to_key_directory())
            .unwrap()
            .unwrap();
        assert_eq!(stored.get_public_key(), current.change.members[0].identity);
    }
}

#[test]
fn lost_wrapping_key_or_configuration_ends_the_preparation() {
    let directory = TestDirectory::create();
    let (next, path) = directory.save_share(1);
    let keyring = directory.load_keyring();
    let marker = directory.lose_wrapping_key(&next);
    assert!(!keyring.is_prepared(&next));
    fs::remove_file(marker).unwrap();
    assert!(keyring.is_prepared(&next));

    fs::write(path.join("configuration.json"), "damaged").unwrap();
    assert!(!keyring.is_prepared(&next));
    directory.save_share(1);
    assert!(keyring.is_prepared(&next));
}

#[test]
fn retired_share_stays_and_is_reported_until_its_replacement_loads() {
    let directory = TestDirectory::create();
    let (current, _) = directory.save_share(1);
    let running = directory.load_keyring();
    let marker = directory.lose_wrapping_key(&current);
    for keyring in [&running, &directory.load_keyring()] {
        keyring.erase_retired_keys(&current);
        assert!(directory.config.key_file.exists() && keyring.has_retired_keys());
    }
    fs::remove_file(marker).unwrap();
    running.repeat_failed_erasure();
    assert!(!directory.config.key_file.exists() && !running.has_retired_keys());
}

#[test]
fn current_and_pending_shares_survive_the_loss_of_their_public_files() {
    for (epoch, has_epoch_file) in [(1, true), (1, false), (2, true), (2, false)] {
        let directory = TestDirectory::create();
        let (current, current_path) = directory.save_share(1);
        let keyring = directory.load_keyring();
        let (_, path) = directory.save_share(epoch);
        fs::remove_file(path.join("configuration.json")).unwrap();
        if !has_epoch_file {
            // Earlier releases wrote the file beside no share.
            for (epoch, path) in BTreeMap::from([(1, &current_path), (epoch, &path)]) {
                fs::remove_file(path.join(format!("epoch-{epoch}"))).unwrap();
            }
        }
        keyring.erase_retired_keys(&current);
        assert!(path.join("validator.key").exists(), "epoch {epoch}");
    }
}

#[test]
fn retained_identity_is_replaced_by_the_current_one() {
    let directory = TestDirectory::create();
    directory
        .load_keyring()
        .erase_retired_keys(&directory.create_missed_configuration(1));
    let (second, path) = directory.save_share(2);
    let marker = directory.lose_wrapping_key(&second);
    let (keyring, third) = (
        directory.load_keyring(),
        directory.create_missed_configuration(3),
    );
    keyring.erase_retired_keys(&third);
    assert!(path.exists());

    fs::remove_file(marker).unwrap();
    keyring.erase_retired_keys(&third);
    assert!(!path.exists());
    directory.assert_retained_identity(&third);
}

#[test]
fn identity_that_only_a_card_holds_is_retained() {
    let directory = TestDirectory::create();
    let keyring = directory.load_keyring();
    let card = directory.save_card(0, &deal_keys(1).1.identity);
    let current = directory.create_missed_configuration(2);
    keyring.erase_retired_keys(&current);
    assert!(!card.get_path().exists());
    directory.assert_retained_identity(&current);
}

#[test]
fn share_is_reported_between_the_handover_and_its_erasure() {
    let directory = TestDirectory::create();
    let (current, _) = directory.save_share(1);
    let keyring = directory.load_keyring();
    assert!(!keyring.has_retired_keys());
    keyring.roster.set_table(Arc::new(morrow_core::PeerTable {
        configuration: Arc::new(current.clone()),
        non_member_peers: Vec::new(),
    }));
    assert!(keyring.has_retired_keys());
    keyring.erase_retired_keys(&current);
    assert!(!keyring.has_retired_keys());
}

#[test]
fn shares_and_cards_of_another_network_are_not_erased() {
    for has_share in [true, false] {
        let directory = TestDirectory::create();
        let path = if has_share {
            directory.save_share(1).1
        } else {
            MemberKeys::reserve_directory(
                &directory.config.to_key_directory(),
                directory.genesis.to_network().id,
            )
            .unwrap();
            directory
                .save_card(0, &deal_keys(1).1.identity)
                .get_path()
                .into()
        };
        let (mut config, (genesis, keys)) = (directory.config.clone(), deal_keys(9));
        config.key_file.set_file_name("other.key");
        keys.save(&config.key_file, None, "share-0").unwrap();
        let keyring = FileKeyring::load(&config, &genesis).unwrap();
        let mut current = Configuration::from_genesis(&genesis);
        current.change = current.create_change();
        current.change.set_fresh_key(Vec::new());
        keyring.erase_retired_keys(&current);
        assert!(path.exists() && keyring.check_erasability().is_err());
    }
}

#[test]
fn key_file_is_erased_only_if_it_holds_the_share_of_genesis() {
    let directory = TestDirectory::create();
    let (current, _) = directory.save_share(1);
    let (keyring, path) = (directory.load_keyring(), &directory.config.key_file);
    for (seed, is_kept) in [(9, true), (1, true), (0, false)] {
        fs::remove_file(path).unwrap();
        deal_keys(seed).1.save(path, None, "share-0").unwrap();
        keyring.erase_retired_keys(&current);
        assert_eq!(path.exists(), is_kept, "seed {seed}");
    }
}

#[test]
fn cards_of_resharings_stay_only_while_they_may_yield_a_missing_share() {
    let used_name = format!("used-1-{}.key", Digest::ZERO);
    let names = [
        "card-0.key",
        "card-0-new.key",
        "card-0-spare.key",
        "card-0-0123456789abcdef.key",
        "card-0-0123456789abcdef-ordinary.key",
        &used_name,
    ];
    for (has_share, has_fresh_key, is_kept) in [
        (true, false, false),
        (false, false, true),
        (false, true, false),
    ] {
        let directory = TestDirectory::create();
        let paths = names.map(|name| {
            let card = directory.save_card(0, &deal_keys(0).1.identity);
            let path = card.get_path().with_file_name(name);
            fs::rename(card.get_path(), &path).unwrap();
            path
        });
        let mut current = directory.create_missed_configuration(1);
        current.change.key.take_if(|_| !has_fresh_key);
        if has_share {
            current.threshold = directory.genesis.threshold.clone();
        }
        let keyring = directory.load_keyring();
        keyring.erase_retired_keys(&current);
        assert_eq!(paths.map(|path| path.exists()), [is_kept; 6]);
        assert_eq!(keyring.has_retired_keys(), is_kept);
    }
}

#[test]
fn share_that_is_linked_with_key_file_is_erased_only_once_it_is_retired() {
    for is_key_file_the_link in [true, false] {
        let directory = TestDirectory::create();
        let (current, path) = directory.save_share(1);
        let (key_file, share_path) = (&directory.config.key_file, path.join("validator.key"));
        fs::remove_file(key_file).unwrap();
        if is_key_file_the_link {
            symlink(&share_path, key_file).unwrap();
        } else {
            fs::rename(&share_path, key_file).unwrap();
            symlink(key_file, &share_path).unwrap();
        }
        let keyring = directory.load_keyring();
        keyring.erase_retired_keys(&current);
        assert!(share_path.exists() && key_file.exists());
        keyring.erase_retired_keys(&directory.save_share(2).0);
        assert!(!key_file.exists() && !keyring.has_retired_keys());
    }
}

#[test]
fn only_recorded_cards_and_those_of_the_current_key_stay_also_after_a_restore() {
    let (directory, identity) = (TestDirectory::create(), deal_keys(1).1.identity);
    let files = [1, 1, 1, 2].map(|epoch| directory.save_card(epoch, &identity));
    let mut current = directory.create_missed_configuration(2);
    current.change.set_fresh_key(vec![MemberCards {
        current: files[0].get_encryption_key().unwrap(),
        next: files[1].get_encryption_key().unwrap(),
    }]);
    let backup = files[2]
        .read_secret(&directory.config.to_key_directory())
        .unwrap();
    // The second pass follows a change that keeps the key, as a cancellation does.
    for _ in 0..2 {
        backup
            .save(&directory.config.to_key_directory(), CardRole::Current, 1)
            .unwrap();
        directory.load_keyring().erase_retired_keys(&current);
        assert_eq!(
            files.each_ref().map(|file| file.get_path().exists()),
            [true, true, false, true]
        );
        current.change = current.create_change();
    }
}

#[test]
fn marked_share_of_genesis_is_erased_without_its_wrapping_key() {
    let directory = TestDirectory::create();
    let config = &directory.config;
    (config.sealing.as_ref().unwrap())
        .seal_file(&config.key_file, "share-0")
        .unwrap();
    (directory.load_keyring().keys.lock())
        .mark_genesis_share(&config.to_key_directory())
        .unwrap();
    let (current, _) = directory.save_share(1);
    directory.lose_wrapping_key(&Configuration::from_genesis(&directory.genesis));
    let keyring = directory.load_keyring();
    keyring.erase_retired_keys(&current);
    assert!(!config.key_file.exists() && !keyring.has_retired_keys());
}

#[test]
fn failed_erasure_behind_a_link_is_repeated_and_blocks_no_other_erasure() {
    // File modes bind root only without its capabilities, which are per thread.
    let mut capabilities = rustix::thread::capabilities(None).unwrap();
    capabilities.effective.remove(capabilities.permitted);
    rustix::thread::set_capabilities(None, capabilities).unwrap();

    let (directory, target_directory) = (TestDirectory::create(), tempfile::tempdir().unwrap());
    let link = directory.save_share(1).1.join("validator.key");
    let target = target_directory.path().join("share.key");
    fs::rename(&link, &target).unwrap();
    symlink(&target, &link).unwrap();
    let (unlinked_share, current) = (directory.save_share(2).1, directory.save_share(3).0);
    let keyring = directory.load_keyring();
    for (mode, is_kept) in [(0o500, true), (0o700, false)] {
        fs::set_permissions(&target_directory, fs::Permissions::from_mode(mode)).unwrap();
        keyring.erase_retired_keys(&current);
        assert_eq!([target.exists(), keyring.has_retired_keys()], [is_kept; 2]);
        assert!(!unlinked_share.exists() && !directory.config.key_file.exists());
    }
}

#[test]
fn start_without_any_key_finishes_an_interrupted_erasure() {
    let directory = TestDirectory::create();
    let path = directory.save_share(1).1;
    let retired_path = path.with_added_extension("retired");
    fs::rename(path, &retired_path).unwrap();
    fs::remove_file(&directory.config.key_file).unwrap();
    assert!(FileKeyring::load(&directory.config, &directory.genesis).is_err());
    assert!(!retired_path.exists());
}

#[test]
fn member_whose_only_share_is_deleted_starts_with_the_identity_of_its_card() {
    let directory = TestDirectory::create();
    fs::remove_file(directory.save_share(1).1.join("validator.key")).unwrap();
    fs::remove_file(&directory.config.key_file).unwrap();
    directory.save_card(0, &deal_keys(2).1.identity);
    let error = FileKeyring::load(&directory.config, &directory.genesis)
        .err()
        .unwrap();
    assert!(error.to_string().contains("cards/card-0-"), "{error}");
    directory.save_card(0, &deal_keys(1).1.identity);
    assert_eq!(directory.load_keyring().member, MemberId(0));
}

#[test]
fn sealing_error_has_no_digit_of_a_secret_that_crosses_the_length_limit() {
    for prefix_bytes in [3960, 3980] {
        let mut directory = TestDirectory::create();
        let script = format!(
            "printf '%{prefix_bytes}s%s' x {} >&2; exit 1",
            "7".repeat(64)
        );
        directory.config.sealing.as_mut().unwrap().seal_command =
            vec!["sh".into(), "-c".into(), script];
        let card = CardSecret::generate(deal_keys(0).1.identity);
        let result = card.save(&directory.config.to_key_directory(), CardRole::Current, 0);
        let message = format!("{:#}", result.err().unwrap());
        assert!(!message.contains("77777777"), "{message}");
    }
}

#[test]
fn failed_write_of_the_group_keys_is_repeated() {
    let directory = TestDirectory::create();
    let (keyring, first) = (
        directory.load_keyring(),
        directory.genesis.to_trust_table().unwrap(),
    );
    let mut row = first.get_last_row().clone();
    (row.first_height, row.epoch) = (morrow_types::Height(9), 1);
    let name = format!("group-keys-{}.json", first.get_network_id());
    let path = directory.directory.path().join(name);
    fs::create_dir(&path).unwrap();
    keyring.store_group_keys(&first.with_later_rows(&[row]).unwrap());
    keyring.write_group_keys(None);
    assert_eq!(
        fs::read_dir(directory.directory.path()).unwrap().count(),
        2,
        "a staged file remains"
    );
    fs::remove_dir(&path).unwrap();
    keyring.write_group_keys(None);
    assert!(path.is_file());
}

#[test]
fn temporary_copy_that_is_too_recent_for_an_erasure_is_erased_later() {
    let directory = TestDirectory::create();
    let (current, _) = directory.save_share(1);
    let path = directory.directory.path().join(".tmpCopy");
    morrow_keys::create_secret_file(&path, "morrow-sealed-1 share-0").unwrap();
    let keyring = directory.load_keyring();
    keyring.erase_retired_keys(&current);
    keyring.repeat_failed_erasure();
    let file = fs::File::open(&path).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    keyring.repeat_failed_erasure();
    assert!(!path.exists());
}
