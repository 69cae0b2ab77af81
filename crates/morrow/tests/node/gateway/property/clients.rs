//! Sends one request through a gateway or `submit`, and classifies the answer.

use serde_json::{Value, json};

use super::history::Answer;
use crate::client_support::parse_json_lines;
use crate::gateway::{HttpClient, LOOKUP, PAYMENT, format_lookup};
use crate::payments::{Account, HEADER};
use crate::support::TestNetwork;

#[derive(Clone, Debug)]
pub struct Request {
    pub copy_index: usize,
    pub reference: String,
    /// `None` for a lookup.
    pub amount: Option<u64>,
    /// Whether to send a batch or a CSV file.
    pub is_batch: bool,
}

impl Request {
    pub fn send_to_gateway(&self, client: &HttpClient, account: &Account) -> Answer {
        let reference = &self.reference;
        let payment = json!({ "reference": reference, "memo": reference, "receiver": account.key, "amount": self.amount, "currency": "EUR" });
        let (line, body) = match (self.amount, self.is_batch) {
            (None, _) => (LOOKUP, format_lookup(reference)),
            (_, false) => (PAYMENT, payment.to_string()),
            (_, true) => (
                "POST /v1/batches",
                json!({ "payments": [payment] }).to_string(),
            ),
        };
        let Some((_, text)) = client.try_request(line, &body) else {
            return Answer::Unknown;
        };
        let body: Value = text.parse().unwrap();
        let result = body.pointer("/results/0").unwrap_or(&body);
        match result["error"].as_str() {
            None => {
                let receipt = result.get("receipt").unwrap_or(result);
                let transfer = &receipt["transfer"];
                assert_eq!(transfer["memo"], hex::encode(reference));
                assert!(
                    self.amount.is_none_or(|it| transfer["amount"] == it),
                    "{receipt}"
                );
                Answer::from_position(&transfer["id"], &receipt["sequence"])
            }
            Some("not_found") => Answer::NotFound,
            Some("pending") => Answer::Pending,
            Some("conflict") if result["reference_status"] == "paid" => {
                Answer::PaidWithOtherContents
            }
            Some("conflict") if result["reference_status"] == "pending" => Answer::OtherContents,
            Some("unavailable" | "receipt_unavailable" | "unknown_result") => Answer::Unknown,
            _ => panic!("{self:?} got {text}"),
        }
    }

    pub fn run_submit(&self, network: &TestNetwork, account: &Account, flags: &str) -> Answer {
        let (reference, amount) = (&self.reference, self.amount.unwrap());
        let command = if self.is_batch {
            account.write_csv(
                network,
                &format!("{HEADER}{reference},KEY,{amount},EUR,{reference}\n"),
            ) + &format!(" --allow-repeat {reference}")
        } else {
            format!(
                "{} --memo {reference}",
                account.format_single(reference, amount)
            )
        };
        let output = network.run_client(&format!("{command} {flags} --json"));
        let error = String::from_utf8_lossy(&output.stderr);
        match output.status.code() {
            Some(0) => {
                let line = parse_json_lines(&output.stdout).remove(0);
                Answer::from_position(&line["id"], &line["sequence"])
            }
            Some(1) if error.contains("is already paid") => Answer::PaidWithOtherContents,
            Some(1) if error.contains("was submitted with other contents") => Answer::OtherContents,
            Some(1) if !error.contains("another spelling") => Answer::Unknown,
            _ => panic!("{self:?} got {output:?}"),
        }
    }
}
