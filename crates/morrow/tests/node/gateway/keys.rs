//! Derived accounts, and keys in a PKCS#11 token. The latter need SoftHSM, `pkcs11-tool` and `p11tool`.

use morrow_client::get_unix_ms;
use morrow_payments::Timestamp;
use morrow_types::{Address, TransferId};

use super::*;
use crate::client_support::parse_json_lines;
use crate::payments::{SHORT_LIFETIME, wait_for_time};
use crate::support::assert_failure;

const SOFTHSM_MODULE: &str = "/usr/lib/softhsm/libsofthsm2.so";
const SLOT_MS: u64 = 40_001;
/// An Ed25519 key in PKCS#8 is this and its seed.
const PKCS8_PREFIX: &str = "302e020100300506032b657004220420";

fn get_id_time(transfer: &Value) -> u64 {
    let id: TransferId = transfer["id"].as_str().unwrap().parse().unwrap();
    id.get_created_ms()
}

#[test]
fn each_derived_account_pays_a_reference_once_also_after_a_restore() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let mut keys = (0..).map(|index| {
        Account::generate_with_flags(&network, &format!("bank-{index}"), "--accounts")
    });
    let master = keys
        .find(|it| (4000..9000).contains(&it.get_remaining_slot_ms(&network)))
        .unwrap();
    let (backup, slot_end_ms) = (master.read_state(), master.get_slot_end_ms(&network));
    let mut gateway = GatewayProcess::start(&network, &master, "");
    (gateway.client).assert_error(PAYMENT, &format_payment(1), 400, "needs an account");
    (gateway.client).assert_error(LOOKUP, &format_lookup("r1"), 400, "needs an account");
    let payments = Vec::from_iter((0..100).map(|index| {
        let mut payment = create_payment("r1", 1);
        (payment["account"], payment["memo"]) = (format!("a{index}").into(), Value::Null);
        payment["receiver"] = json!(master.key);
        payment
    }));
    let batch = json!({ "payments": payments }).to_string();
    let expected = gateway.client.request_json("POST /v1/batches", &batch).1;
    let receipt = &expected["results"][7]["receipt"];
    let address = network.read_output(&format!("address --key {}.key --account a7", master.name));
    assert_eq!(
        receipt["transfer"]["sender"],
        json!(address.trim().parse::<Address>().unwrap().0)
    );
    wait_for_time(slot_end_ms + 500);
    // Another sender's transfer with an id of the next slot must not count as a payment.
    let id = TransferId::new(get_id_time(&receipt["transfer"]) + SLOT_MS, &[0; 10]);
    let command = Account::generate(&network, "other").format_single("r1", 9);
    network.run_json(&command.replace("--reference r1", &format!("--id {id}")));
    for is_restored in [false, true] {
        gateway.stop(Signal::TERM);
        if is_restored {
            master.restore_state(&backup);
        }
        gateway = GatewayProcess::start(&network, &master, "");
        assert!(gateway.client.request_json("POST /v1/batches", &batch).1 == expected);
        let look_up = |name| {
            gateway.client.request_json(
                LOOKUP,
                &json!({ "account": name, "reference": "r1" }).to_string(),
            )
        };
        assert_eq!((&look_up("a7").1, look_up("A7").0), (receipt, 404));
    }
    assert_failure(
        &network.run_client(&master.format_single("r1", 1)),
        1,
        "needs an account",
    );
    assert_eq!(
        network.run_json(&(master.format_single("r1", 1) + " --account a7"))[0]["sequence"],
        receipt["sequence"]
    );
    let rows = "account,reference,receiver,amount,currency\na7,r1,KEY,1,EUR\nb,r1,KEY,2,EUR\n";
    network.run_json(&master.write_csv(&network, rows));
    assert_eq!(
        network.run_json(&master.format_command("reconcile", ""))[0]["paid_count"],
        101
    );
    let transfers = network.read_ordered_transfers();
    assert_eq!(transfers.iter().filter(|it| it["amount"] != 9).count(), 101);
}

/// A SoftHSM token with the label `bank`, in the directory of a network.
struct Token<'a>(&'a TestNetwork);

impl<'a> Token<'a> {
    fn create(network: &'a TestNetwork) -> Self {
        network.run_script(
            "umask 077; mkdir tokens; echo 1234 > pin; echo 4321 > wrong-pin
             echo directories.tokendir = $PWD/tokens > softhsm.conf
             SOFTHSM2_CONF=softhsm.conf softhsm2-util --init-token --free --label bank --pin 1234 --so-pin 5678",
        );
        Self(network)
    }

    /// Generates a key with the `flags` of `pkcs11-tool`, and returns its URI.
    fn generate_key(&self, label: &str, flags: &str) -> String {
        self.0.run_script(&format!(
            "SOFTHSM2_CONF=softhsm.conf pkcs11-tool --module {SOFTHSM_MODULE} --token-label bank --pin 1234 \
                 --keypairgen --key-type EC:edwards25519 --label '{label} key' {flags}"
        ));
        self.read_key_uri(label)
    }

    /// Imports the seed of `account`, and returns its URI.
    fn import_key(&self, account: &Account, label: &str) -> String {
        let key_file = self.0.read_file(&format!("{}.key", account.name));
        let key_file: Value = serde_json::from_slice(&key_file).unwrap();
        let encoded = PKCS8_PREFIX.to_owned() + key_file["secret_key"].as_str().unwrap();
        self.0.write_file("key.der", hex::decode(encoded).unwrap());
        self.0.run_script(&format!(
            "openssl pkey -inform DER -in key.der -out key.pem
             SOFTHSM2_CONF=softhsm.conf softhsm2-util --import key.pem --token bank --label '{label} key' --id {} --pin 1234",
            hex::encode(label)
        ));
        self.read_key_uri(label)
    }

    /// Returns what `p11tool` prints for the key, with the module and the PIN's file.
    fn read_key_uri(&self, label: &str) -> String {
        self.0.run_script(&format!(
            "SOFTHSM2_CONF=softhsm.conf GNUTLS_PIN=1234 p11tool --provider {SOFTHSM_MODULE} --login \
                 --list-privkeys --only-urls 'pkcs11:token=bank;object={label}%20key' > uri"
        ));
        format!(
            "{}?module-path={SOFTHSM_MODULE}&pin-source={}/pin",
            str::from_utf8(&self.0.read_file("uri")).unwrap().trim(),
            self.0.directory.path().display()
        )
    }

    fn run_client(&self, line: &str) -> std::process::Output {
        let mut command = self.0.create_client_command(&format!("{line} --json"));
        let config_path = self.0.directory.path().join("softhsm.conf");
        command.env("SOFTHSM2_CONF", config_path).output().unwrap()
    }

    /// Runs `keygen_command`, which writes `NAME.key`.
    fn create_account(&self, name: &str, keygen_command: &str) -> Account {
        let key = self.run_json(keygen_command);
        Account {
            name: name.to_owned(),
            key: key[0]["public_key"].as_str().unwrap().parse().unwrap(),
            state_path: self.0.directory.path().join(format!("{name}.key.state")),
        }
    }

    #[track_caller]
    fn run_json(&self, line: &str) -> Vec<Value> {
        let output = self.run_client(line);
        assert!(output.status.success(), "{output:?}");
        parse_json_lines(&output.stdout)
    }
}

/// They would free what a signing thread is using. glibc logs each library's destructor, which is one of them.
#[test]
fn process_with_a_token_runs_no_exit_handlers() {
    let network = TestNetwork::initialize(&[]);
    let uri = Token::create(&network).generate_key("payments", "");
    for (flags, expected) in [
        ("a.key".into(), true),
        (format!("b.key --pkcs11 {uri}"), false),
    ] {
        let mut command = network.create_client_command(&format!("keygen --output {flags}"));
        command.env(
            "SOFTHSM2_CONF",
            network.directory.path().join("softhsm.conf"),
        );
        let output = command.env("LD_DEBUG", "libs").output().unwrap();
        assert!(
            output.status.success() && !output.stdout.is_empty(),
            "{output:?}"
        );
        let log = String::from_utf8_lossy(&output.stderr);
        let is_destructor = |line: &str| line.contains("calling fini") && line.contains("libgcc_s");
        assert_eq!(log.lines().any(is_destructor), expected, "{log}");
    }
}

#[test]
fn token_pays_with_no_key_whose_seed_a_key_file_can_have() {
    let network = TestNetwork::start(&[]);
    let (token, account) = (Token::create(&network), Account::generate(&network, "bank"));
    let imported_uri = token.import_key(&account, "imported");
    let extractable_uri = token.generate_key("extractable", "--extractable");
    for (uri, expected) in [
        (&imported_uri, "lacks CKA_LOCAL"),
        (&extractable_uri, "lacks CKA_NEVER_EXTRACTABLE"),
    ] {
        let output = token.run_client(&format!("keygen --output token.key --pkcs11 {uri}"));
        assert_failure(&output, 1, expected);
    }
    // A key file that `keygen` has not written is refused too, before any payment is in the log.
    let key_file =
        json!({ "format_version": 2, "public_key": account.key, "pkcs11_uri": imported_uri });
    network.run_script("cp -p bank.key token.key; cp -p bank.key.state token.key.state");
    network.write_file("token.key", key_file.to_string());
    let command = account.format_single("r1", 1);
    let output = token.run_client(&command.replace("bank.key", "token.key"));
    assert_failure(&output, 1, "lacks CKA_LOCAL");
    network.run_json(&command);
    account.assert_paid(&network, [1]);
}

#[test]
fn pin_file_can_have_a_byte_order_mark() {
    let network = TestNetwork::initialize(&[]);
    let token = Token::create(&network);
    let uri = token.generate_key("bank", "");
    fs::write(network.directory.path().join("pin"), "\u{feff}1234\r\n").unwrap();
    token.create_account("bank", &format!("keygen --output bank.key --pkcs11 {uri}"));
}

#[test]
fn token_stops_at_a_transfer_whose_id_it_does_not_derive() {
    let network = TestNetwork::start(&[]);
    let token = Token::create(&network);
    let uri = token.generate_key("bank", "");
    let account = token.create_account("bank", &format!("keygen --output bank.key --pkcs11 {uri}"));
    let command = account.format_single("r1", 1);
    let ids = [0, 1].map(|it| TransferId::new(get_unix_ms(), &[it; 10]));
    let id = ids[0];
    let output = token.run_client(&command.replace("--reference r1", &format!("--id {id}")));
    assert_failure(&output, 1, "needs --reference instead of --id");
    // Another program signs with the token.
    let payment = morrow_payments::Payment {
        receiver: account.key,
        amount: 1,
        currency: "EUR".parse().unwrap(),
        memo: Vec::new(),
    };
    for (id, amount) in ids.into_iter().zip(2..) {
        let transfer = payment.to_fields(account.key, id).sign_with(&network.get_network(), |message| {
        network.write_file("message", message);
        network.run_script(&format!(
            "SOFTHSM2_CONF=softhsm.conf pkcs11-tool --module {SOFTHSM_MODULE} --token-label bank --pin 1234 \
                 --sign --mechanism EDDSA --input-file message --output-file signature"
        ));
        morrow_crypto::Signature(network.read_file("signature").try_into().unwrap())
    });
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let outcome =
            runtime.block_on(async { network.create_client().submit(transfer.unwrap()).await });
        assert_eq!(outcome.get_name(), "acknowledged");
        let flag = format!("--ignore-unknown-ids {id}");
        assert_failure(&token.run_client(&command), 1, &flag);
        token.run_json(&account.format_command("reconcile", &flag));
        token.run_json(&account.format_single(&format!("r{amount}"), amount));
    }
    account.assert_paid(&network, [1, 1, 2, 3]);
}

#[test]
fn key_in_a_token_repeats_no_payment_of_its_own_or_of_its_predecessor() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let token = Token::create(&network);
    let old = Account::generate_before_slot_end(&network, "old");
    let old_command = old.write_rows(&network, 1..=300);
    network.run_json(&old.write_rows(&network, 1..=3));
    let keygen = format!(
        "keygen --output new.key --pkcs11 {}",
        token.generate_key("new", "")
    );
    for (text, replacement, expected) in [
        ("/pin", "/wrong-pin", "refused the PIN"),
        ("pin-source", "pin-value", "must not hold the PIN"),
        ("new%20key", "other", "matches 0"),
        ("token=bank", "token=other", "0 tokens"),
        ("model=", "model=other", "0 tokens"),
        ("manufacturer=", "manufacturer=other", "0 tokens"),
        ("serial=", "serial=0", "0 tokens"),
    ] {
        assert_failure(
            &token.run_client(&keygen.replace(text, replacement)),
            1,
            expected,
        );
    }
    let new = token.create_account(
        "new",
        &format!(
            "{keygen} --genesis genesis.json --predecessor {}.key --cutover {}",
            old.name,
            Timestamp(get_unix_ms())
        ),
    );
    let (backup, command) = (
        new.read_state(),
        old_command.replace(&format!("{}.key", old.name), "new.key"),
    );
    wait_for_time(get_id_time(&token.run_json(&command)[299]) + 10_500);
    new.restore_state(&backup);
    assert!(
        token
            .run_json(&command)
            .iter()
            .all(|it| it["is_recorded"] == true)
    );
    old.assert_paid(&network, 1..=3);
    new.assert_paid(&network, 4..=300);
}

fn format_rotation(predecessor: &str) -> String {
    let cutover = Timestamp(get_unix_ms());
    format!("--genesis genesis.json --predecessor {predecessor}.key --cutover {cutover}")
}

#[test]
fn key_that_cannot_sign_gets_no_address_and_retires_no_key() {
    let network = TestNetwork::initialize(&[]);
    let (token, old) = (Token::create(&network), Account::generate(&network, "old"));
    // The label selects the private key of one pair, and the public key of another.
    token.generate_key("mixed", "--id 01");
    let tool = format!(
        "SOFTHSM2_CONF=softhsm.conf pkcs11-tool --module {SOFTHSM_MODULE} --token-label bank --pin 1234"
    );
    network.run_script(&format!(
        "{tool} --keypairgen --key-type EC:edwards25519 --label 'mixed key' --id 02
         {tool} --delete-object --type pubkey --id 01
         {tool} --delete-object --type privkey --id 02"
    ));
    let uri = token.read_key_uri("mixed").replace(";id=%01", "");
    let expected = old.read_state();
    for flags in [String::new(), format_rotation("old")] {
        let output = token.run_client(&format!("keygen --output new.key --pkcs11 {uri} {flags}"));
        assert_failure(&output, 1, "are invalid or not deterministic");
        assert!(output.stdout.is_empty() && !network.directory.path().join("new.key").exists());
        assert!(old.read_state() == expected);
    }
}

#[test]
fn successors_need_no_token_of_a_predecessor() {
    let network = TestNetwork::start(&[]);
    let token = Token::create(&network);
    let uri = token.generate_key("old", "");
    let old = token.create_account("old", &format!("keygen --output old.key --pkcs11 {uri}"));
    let command = old.format_single("r1", 1);
    let expected = token.run_json(&command)[0]["sequence"].take();
    token.run_json(&format!(
        "keygen --output new.key {}",
        format_rotation("old")
    ));
    network.run_script("rm -r tokens");
    token.run_json(&format!(
        "keygen --output next.key {}",
        format_rotation("new")
    ));
    network.run_script("rm old.key.state*");
    let id = network.get_network().id;
    token.run_json(&format!(
        "reconcile --directory . --key next.key --adopt-state {id}"
    ));
    for name in ["new.key", "next.key"] {
        let results = token.run_json(&command.replace("old.key", name));
        assert_eq!(results[0]["sequence"], expected);
    }
}

#[test]
fn successor_announces_the_cutover_of_a_key_in_a_token() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let token = Token::create(&network);
    let uri = token.generate_key("old", "");
    let old = token.create_account("old", &format!("keygen --output old.key --pkcs11 {uri}"));
    token.run_json(&old.format_single("r1", 1));
    network.run_script(
        "for name in listing download; do cp -p old.key $name.key; cp -p old.key.state $name.key.state; done",
    );
    let keygen = format!("keygen --output new.key {}", format_rotation("old"));
    let new = token.create_account("new", &keygen);
    network.run_json(&(new.format_single("r2", 2) + " --timeout 120"));
    for (name, flags) in [
        ("listing.key", String::new()),
        ("download.key", network.get_node_flag(1)),
    ] {
        let command = old.format_single("r2", 2).replace("old.key", name);
        assert_failure(
            &token.run_client(&format!("{command} {flags}")),
            1,
            "has been replaced",
        );
    }
    old.assert_paid(&network, [1]);
}

#[test]
fn stalled_token_fails_a_payment_at_its_timeout() {
    let network = TestNetwork::start(&[]);
    let token = Token::create(&network);
    let uri = token.generate_key("bank", "");
    let account = token.create_account("bank", &format!("keygen --output bank.key --pkcs11 {uri}"));
    // The module blocks when it opens its configuration.
    network.run_script("rm softhsm.conf; mkfifo softhsm.conf");
    let output = token.run_client(&(account.format_single("r1", 1) + " --timeout 2"));
    assert_failure(&output, 1, "the token has not answered within 2s");
}

#[test]
fn gateway_is_unready_during_an_outage_of_its_token_and_then_pays_again() {
    let network = TestNetwork::start(&[]);
    let token = Token::create(&network);
    let uri = token.generate_key("bank", "");
    let account = token.create_account("bank", &format!("keygen --output bank.key --pkcs11 {uri}"));
    network.run_script("mv tokens absent; mkdir tokens");
    let gateway = std::thread::scope(|scope| {
        let start = scope.spawn(|| GatewayProcess::start(&network, &account, ""));
        network.run_script(
            "timeout 60 sh -c 'until grep -qs retrying gateway-0.log; do sleep 0.1; done'",
        );
        network.run_script("mv -T absent tokens");
        start.join().unwrap()
    });
    gateway.client.pay_until_acknowledged(1..=1);
    network.run_script("mv tokens absent");
    (gateway.client).assert_error(PAYMENT, &format_payment(2), 503, "token");
    (gateway.client).assert_error("GET /readyz", "", 503, "token cannot sign");
    network.run_script("mv absent tokens");
    gateway.client.wait_for_status("GET /readyz", 200);
    gateway.client.pay_until_acknowledged(2..=2);
    account.assert_paid(&network, 1..=2);
}
