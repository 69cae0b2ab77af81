//! Reads the report of a validator on this machine.

use std::net::SocketAddr;

use anyhow::Result;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use axum::http::header::HOST;
use hyper::client::conn::http1::handshake;
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;

const MAX_REPORT_BYTES: usize = 16 << 20;

/// Returns the `/status.json` of the validator whose `http.listen` is `address`. It blocks.
pub fn fetch_status_report<T: DeserializeOwned>(address: SocketAddr) -> Result<T> {
    let fetch = async {
        let socket = TokioIo::new(TcpStream::connect(address).await?);
        let (mut sender, connection) = handshake(socket).await?;
        tokio::spawn(connection);
        let request = Request::get("/status.json").header(HOST, address.to_string());
        let response = sender.send_request(request.body(Body::empty())?).await?;
        let bytes = to_bytes(Body::new(response.into_body()), MAX_REPORT_BYTES).await?;
        Ok(serde_json::from_slice(&bytes)?)
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async { tokio::time::timeout(super::REQUEST_TIMEOUT, fetch).await })?
}
