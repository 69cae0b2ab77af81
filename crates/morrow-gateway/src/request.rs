//! Parses the bodies of requests.

use std::fmt;
use std::marker::PhantomData;
use std::str::FromStr;

use morrow_payments::{Order, Origin, Payment, Reference, parse_decimal_amount};
use morrow_types::{Address, Amount, MAX_MEMO_BYTES, Memo};
use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeOwned, Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::error::ApiError;
use crate::error::ErrorCode::InvalidRequest;

/// The most payments in one request.
pub const MAX_BATCH_COUNT: usize = 10_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PaymentBody {
    reference: String,
    account: Option<String>,
    created_at: Option<String>,
    receiver: String,
    amount: Option<Amount>,
    decimal_amount: Option<String>,
    currency: String,
    memo: Option<String>,
    end_to_end_id: Option<String>,
    sender_token: Option<String>,
    receiver_token: Option<String>,
    expires_at_ms: Option<u64>,
    allow_repeat: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LookupBody {
    reference: String,
    account: Option<String>,
    created_at: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchBody {
    payments: OrderList,
}

/// Parses the body of a single payment.
pub fn parse_order(body: &[u8]) -> Result<Order, ApiError> {
    parse_json::<PaymentBody>(body)?.into_order()
}

/// Parses the body of a lookup.
pub fn parse_lookup(body: &[u8]) -> Result<(Reference, Origin), ApiError> {
    let body = parse_json::<LookupBody>(body)?;
    Ok((
        parse_reference(&body.reference, body.account)?,
        parse_origin(body.created_at)?,
    ))
}

/// Parses the body of a batch. One malformed payment fails all of it.
pub fn parse_batch(body: &[u8]) -> Result<Vec<Order>, ApiError> {
    Ok(parse_json::<BatchBody>(body)?.payments.0)
}

fn parse_reference(text: &str, account: Option<String>) -> Result<Reference, ApiError> {
    let account = account
        .map(|name| parse_field("account", &name))
        .transpose()?;
    Ok(parse_field::<Reference>("reference", text)?.with_account(account.as_ref()))
}

fn parse_origin(created_at: Option<String>) -> Result<Origin, ApiError> {
    let created = created_at
        .map(|text| parse_field("created_at", &text))
        .transpose()?;
    Ok(created.map_or(Origin::Program, |created| Origin::Request { created }))
}

pub(crate) fn parse_field<T: FromStr<Err: fmt::Display>>(
    name: &str,
    text: &str,
) -> Result<T, ApiError> {
    text.parse()
        .map_err(|error| InvalidRequest.with_message(format_args!("{name} is invalid: {error}")))
}

fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let mut parser = serde_json::Deserializer::from_slice(body);
    let Object(value) = serde_path_to_error::deserialize(&mut parser)
        .map_err(|error| InvalidRequest.with_message(error))?;
    parser
        .end()
        .map_err(|error| InvalidRequest.with_message(error))?;
    Ok(value)
}

impl PaymentBody {
    fn into_order(self) -> Result<Order, ApiError> {
        let memo = self.memo.unwrap_or_default().into_bytes();
        if memo.len() > MAX_MEMO_BYTES {
            return Err(InvalidRequest.with_message(format_args!(
                "memo has {} bytes, above the limit of {MAX_MEMO_BYTES}",
                memo.len()
            )));
        }
        let envelope = Memo {
            expires_at_ms: self.expires_at_ms,
            end_to_end_id: self.end_to_end_id.as_deref(),
            sender_token: self.sender_token.as_deref().map(str::as_bytes),
            receiver_token: self.receiver_token.as_deref().map(str::as_bytes),
            body: &memo,
        };
        let memo = envelope
            .encode()
            .map_err(|error| InvalidRequest.with_message(error))?;
        let currency = parse_field("currency", &self.currency)?;
        let amount = match (self.amount, self.decimal_amount) {
            (Some(Amount(minor_units)), None) => minor_units,
            (None, Some(text)) => parse_decimal_amount(&text, currency).map_err(|error| {
                InvalidRequest.with_message(format_args!("decimal_amount is invalid: {error}"))
            })?,
            _ => {
                return Err(InvalidRequest.with_message("expected either amount or decimal_amount"));
            }
        };
        Ok(Order {
            reference: parse_reference(&self.reference, self.account)?,
            payment: Payment {
                receiver: parse_field::<Address>("receiver", &self.receiver)?.0,
                amount,
                currency,
                memo,
            },
            origin: parse_origin(self.created_at)?,
            is_repeat_allowed: self.allow_repeat.unwrap_or(false),
        })
    }
}

/// Accepts only a JSON object. A derived parser also accepts an array of the fields' values.
struct Object<T>(T);

struct ObjectVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(ObjectVisitor(PhantomData))
    }
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for ObjectVisitor<T> {
    type Value = Object<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<Object<T>, A::Error> {
        T::deserialize(MapAccessDeserializer::new(fields)).map(Object)
    }
}

/// Stops parsing at the first payment above the limit.
struct OrderList(Vec<Order>);

impl<'de> Deserialize<'de> for OrderList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for OrderList {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "an array of at most {MAX_BATCH_COUNT} payments")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut payments: A) -> Result<Self, A::Error> {
        while let Some(Object(body)) = payments.next_element::<Object<PaymentBody>>()? {
            let index = self.0.len();
            if index == MAX_BATCH_COUNT {
                return Err(Error::invalid_length(index + 1, &self));
            }
            let order = body
                .into_order()
                .map_err(|error| Error::custom(format_args!("index {index}: {}", error.message)))?;
            self.0.push(order);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_body(fields: &str) -> String {
        format!(
            r#"{{"reference":"r","receiver":"{}","currency":"eur",{fields}}}"#,
            "Ab".repeat(32)
        )
    }

    fn parse_body(body: &str) -> Result<Order, ApiError> {
        parse_order(body.as_bytes())
    }

    #[test]
    fn payment_keeps_all_64_bits_and_ignores_a_byte_order_mark() {
        let body = format_body(r#""amount":18446744073709551615,"memo":null"#);
        let payment = parse_body(&format!("\u{feff}{body}\r\n")).unwrap().payment;
        assert_eq!(
            (payment.amount, payment.currency.as_bytes()),
            (u64::MAX, b"EUR")
        );
        assert_eq!((payment.receiver.0, payment.memo), ([0xab; 32], Vec::new()));
    }

    #[test]
    fn malformed_payment_names_the_cause() {
        let long_memo = format!(r#""amount":1,"memo":"{}""#, "é".repeat(2049));
        for (fields, expected) in [
            (r#""amount":12.50"#, "amount: invalid type: floating point"),
            (r#""amount":1e2"#, "amount: invalid type: floating point"),
            (r#""amount":-1"#, "amount: invalid type: integer `-1`"),
            (r#""amount":18446744073709551616"#, "amount: invalid type"),
            (r#""amount":1,"amount":2"#, "duplicate field `amount`"),
            (r#""amount":1,"fee":2"#, "unknown field `fee`"),
            (r#""amount":1}{"amount":2"#, "trailing characters"),
            (
                r#""amount":1,"reference":"s""#,
                "duplicate field `reference`",
            ),
            (r#""memo":"""#, "either amount or decimal_amount"),
            (&long_memo, "memo has 4098 bytes"),
        ] {
            let message = parse_body(&format_body(fields)).unwrap_err().message;
            assert!(message.contains(expected), "{message}");
        }
        assert!(
            parse_batch(b"[[]]")
                .unwrap_err()
                .message
                .contains("expected an object")
        );
    }

    #[test]
    fn batch_is_limited_in_count() {
        let payment = format_body(r#""amount":1"#);
        let parse_copies = |count| {
            let payments = vec![payment.as_str(); count].join(",");
            parse_batch(format!(r#"{{"payments":[{payments}]}}"#).as_bytes())
        };
        assert_eq!(
            parse_copies(MAX_BATCH_COUNT).unwrap().len(),
            MAX_BATCH_COUNT
        );
        let message = parse_copies(MAX_BATCH_COUNT + 1).unwrap_err().message;
        assert!(message.contains("at most 10000 payments"), "{message}");
    }
}
