//! `morrow gateway` as a real process beside real validators.

mod answers;
mod api;
mod conflicts;
mod credentials;
mod deadlines;
mod faults;
mod files;
mod incoming;
mod keys;
mod member_records;
mod node_lists;
pub mod property;
mod readiness;
mod reference_window;
mod rotation;
mod shared_file;
mod slow_clients;
mod state_file;
mod token_member;
mod typing_errors;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::{Child, ExitStatus};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::payments::Account;
use crate::support::{MAX_PROCESS_COUNT, TIMEOUT, TestNetwork, send_signal, wait_until};

const TOKEN: &str = "0123456789abcdef0123456789abcdef";
const PAYMENT: &str = "POST /v1/payments";
const LOOKUP: &str = "POST /v1/lookups";

pub struct GatewayProcess {
    child: Child,
    pub client: HttpClient,
    log_path: PathBuf,
}

impl GatewayProcess {
    /// Waits until the gateway listens. `port_offset` is from 0 to 2.
    fn spawn(network: &TestNetwork, account: &Account, port_offset: u16, flags: &str) -> Self {
        Self::try_spawn(network, account, port_offset, flags).unwrap()
    }

    /// Returns the log if the gateway exits instead.
    fn try_spawn(
        network: &TestNetwork,
        account: &Account,
        port_offset: u16,
        flags: &str,
    ) -> Result<Self, String> {
        let token_path = network.directory.path().join("token");
        if !token_path.exists() {
            morrow_keys::create_secret_file(&token_path, format!("{TOKEN}\n")).unwrap();
        }
        let address = network.get_address(MAX_PROCESS_COUNT - 1, port_offset);
        let flags = format!("--listen {address} --token-file token {flags}");
        let log_path = token_path.with_file_name(format!("gateway-{port_offset}.log"));
        let mut command = network.create_client_command(&account.format_command("gateway", &flags));
        command.env("SOFTHSM2_CONF", token_path.with_file_name("softhsm.conf"));
        let mut process = Self {
            child: command
                .stderr(File::create(&log_path).unwrap())
                .spawn()
                .unwrap(),
            client: HttpClient {
                address,
                token: TOKEN,
            },
            log_path,
        };
        wait_until("the gateway listens", || {
            process.child.try_wait().unwrap().is_some()
                || TcpStream::connect(&process.client.address).is_ok()
        });
        match process.child.try_wait().unwrap() {
            None => Ok(process),
            Some(_) => Err(process.read_log()),
        }
    }

    pub fn start(network: &TestNetwork, account: &Account, flags: &str) -> Self {
        let process = Self::spawn(network, account, 0, flags);
        process.client.wait_for_status("GET /readyz", 200);
        process
    }

    fn stop(&mut self, signal: Signal) -> ExitStatus {
        send_signal(self.child.id(), signal);
        self.wait_for_exit()
    }

    fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the gateway exits", || {
            self.child.try_wait().unwrap().is_some()
        });
        self.child.wait().unwrap()
    }

    fn reload_config(&self) {
        let count_reloads = || self.read_log().matches("configuration reloaded").count();
        let earlier_count = count_reloads();
        send_signal(self.child.id(), Signal::HUP);
        wait_until("the reload is logged", || count_reloads() > earlier_count);
    }

    fn wait_for_log(&self, expected: &str) {
        wait_until(expected, || self.read_log().contains(expected));
    }

    fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap_or_default()
    }
}

impl Drop for GatewayProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("gateway:\n{}", self.read_log());
        }
    }
}

#[derive(Clone)]
pub struct HttpClient {
    address: String,
    token: &'static str,
}

impl HttpClient {
    /// `line` is the method and the path. With HTTP/1.0, a response ends with its connection.
    fn format_request(&self, line: &str, body: &str) -> String {
        let (token, length) = (self.token, body.len());
        format!(
            "{line} HTTP/1.0\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n{body}"
        )
    }

    fn send_bytes(&self, request: &str) -> Option<TcpStream> {
        let mut socket = TcpStream::connect(&self.address).ok()?;
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.write_all(request.as_bytes()).ok()?;
        Some(socket)
    }

    fn start_request(&self, line: &str, body: &str) -> TcpStream {
        self.send_bytes(&self.format_request(line, body)).unwrap()
    }

    fn try_request(&self, line: &str, body: &str) -> Option<(u16, String)> {
        read_response(self.send_bytes(&self.format_request(line, body))?)
    }

    fn request_json(&self, line: &str, body: &str) -> (u16, Value) {
        let (status, body) = self.try_request(line, body).unwrap();
        (status, serde_json::from_str(&body).unwrap())
    }

    fn pay_reference(&self, reference: &str, amount: u64) -> (u16, Value) {
        self.request_json(PAYMENT, &create_payment(reference, amount).to_string())
    }

    fn look_up(&self, reference: &str) -> (u16, Value) {
        self.request_json(LOOKUP, &format_lookup(reference))
    }

    #[track_caller]
    fn wait_for_lookup(&self, reference: &str, expected: u16) {
        wait_until(
            &format!("the lookup of {reference} answers {expected}"),
            || {
                self.try_request(LOOKUP, &format_lookup(reference))
                    .is_some_and(|(status, _)| status == expected)
            },
        );
    }

    /// Repeats the request as a hub would, until it has a receipt for every payment.
    pub fn pay_until_acknowledged(&self, amounts: RangeInclusive<u64>) -> Vec<Value> {
        let is_single = amounts.start() == amounts.end();
        let (line, body) = if is_single {
            (PAYMENT, format_payment(*amounts.end()))
        } else {
            ("POST /v1/batches", format_batch(amounts.clone()))
        };
        let mut receipts = Vec::new();
        wait_until("each payment has a receipt", || {
            let (status, text) = self
                .try_request(line, &body)
                .unwrap_or((503, String::new()));
            assert!(
                matches!(status, 200 | 429 | 503 | 504) && !text.contains("conflict"),
                "{text}"
            );
            let response: Value = serde_json::from_str(&text).unwrap_or_default();
            receipts = match response["results"].as_array() {
                Some(results) => results
                    .iter()
                    .map(|result| result["receipt"].clone())
                    .collect(),
                None => vec![response],
            };
            receipts.iter().all(|receipt| receipt["sequence"].is_u64())
        });
        assert!(receipts.iter().map(get_amount).eq(amounts));
        receipts
    }

    #[track_caller]
    fn assert_error(&self, line: &str, body: &str, status: u16, expected: &str) {
        let (actual, error) = self.request_json(line, body);
        let text = format!("{}: {}", error["error"], error["message"]);
        assert!(
            actual == status && text.contains(expected),
            "{line}: {actual} {error}"
        );
    }

    #[track_caller]
    fn wait_for_status(&self, line: &str, expected: u16) {
        wait_until(&format!("{line} answers {expected}"), || {
            self.try_request(line, "")
                .is_some_and(|(status, _)| status == expected)
        });
    }

    #[track_caller]
    fn wait_for_metric(&self, sample: &str) {
        let line = format!("\nmorrow_gateway_{sample}\n");
        wait_until(sample, || {
            self.try_request("GET /metrics", "")
                .unwrap()
                .1
                .contains(&line)
        });
    }

    fn stream_blocks(&self, query: &str) -> impl Iterator<Item = Value> + use<> {
        let request = self.format_request(&format!("GET /v1/blocks?{query}"), "");
        let socket = self.send_bytes(&request.replace("HTTP/1.0", "HTTP/1.1"));
        let mut reader = BufReader::new(socket.unwrap());
        (reader.by_ref().lines()).find(|line| line.as_ref().unwrap().is_empty());
        let body = std::iter::from_fn(move || read_chunk(&mut reader));
        let mut bytes = body.flatten();
        std::iter::from_fn(move || {
            let line = Vec::from_iter(bytes.by_ref().take_while(|byte| *byte != b'\n'));
            (!line.is_empty()).then(|| serde_json::from_slice(&line).unwrap())
        })
    }
}

/// Reads one chunk of an HTTP/1.1 body. Returns `None` at the end of the body or the connection.
fn read_chunk(reader: &mut impl BufRead) -> Option<Vec<u8>> {
    let length = usize::from_str_radix(&reader.lines().next()?.unwrap(), 16).unwrap();
    let mut chunk = vec![0; length + "\r\n".len()];
    reader.read_exact(&mut chunk).unwrap();
    chunk.truncate(length);
    (length > 0).then_some(chunk)
}

fn read_response(mut socket: impl Read) -> Option<(u16, String)> {
    let mut response = String::new();
    socket.read_to_string(&mut response).ok()?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    Some((head.get(9..12)?.parse().ok()?, body.to_owned()))
}

fn create_payment(reference: &str, amount: u64) -> Value {
    json!({ "reference": reference, "receiver": "ab".repeat(32), "amount": amount, "currency": "EUR", "memo": "é" })
}

fn format_lookup(reference: &str) -> String {
    json!({ "reference": reference }).to_string()
}

/// Reference `rN` has the amount N.
fn format_payment(amount: u64) -> String {
    create_payment(&format!("r{amount}"), amount).to_string()
}

fn format_batch(amounts: impl IntoIterator<Item = u64>) -> String {
    let payments =
        (amounts.into_iter()).map(|amount| create_payment(&format!("r{amount}"), amount));
    json!({ "payments": payments.collect::<Vec<_>>() }).to_string()
}

fn get_amount(receipt: &Value) -> u64 {
    receipt["transfer"]["amount"].as_u64().unwrap()
}

/// Asserts that the log has each amount from 1 to `count` once, where each of `receipts` says.
#[track_caller]
fn assert_paid_once(network: &TestNetwork, account: &Account, count: u64, receipts: &[Value]) {
    let transfers = network.read_ordered_transfers();
    assert_eq!(account.list_amounts(&transfers), Vec::from_iter(1..=count));
    for receipt in receipts {
        let transfer = &transfers[receipt["sequence"].as_u64().unwrap() as usize - 1];
        assert_eq!(transfer["id"], receipt["transfer"]["id"]);
        assert_eq!(transfer["amount"], get_amount(receipt));
    }
}

/// Runs a gateway until its `/readyz` names `expected`.
pub fn wait_for_unready_reason(
    network: &TestNetwork,
    account: &Account,
    flags: &str,
    expected: &str,
) {
    let gateway = GatewayProcess::spawn(network, account, 0, flags);
    wait_until(expected, || {
        let response = gateway.client.try_request("GET /readyz", "");
        response.is_some_and(|(_, body)| body.contains(expected))
    });
}
