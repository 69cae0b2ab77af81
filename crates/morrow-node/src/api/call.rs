//! Applies a client's limits to each call of every service, below tonic, which limits only the
//! size of one message.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{Request, Response};
use hyper::body::Incoming;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tonic::Status;

use super::client::{Client, Permit};
use super::quota::Reservation;
use super::request_body::limit_request;
use super::response_body::{limit_response, read_ahead};
use crate::lock::Mutex;

/// The initial decode and encode buffers of 8 KiB each, the tasks, and the HTTP/2 stream.
const CALL_BYTES: usize = 24 * 1024;
/// The bookkeeping of one header field.
const HEADER_OVERHEAD_BYTES: usize = 128;
/// The methods that take a stream of requests.
const STREAMING_METHODS: [&str; 2] = ["/SubmitStream", "/ServerReflectionInfo"];

/// An open call. It lasts until its last response has been written to the connection.
pub struct Call {
    pub client: Arc<Client>,
    pub decode_buffer: Mutex<Reservation>,
    pub encode_buffer: Mutex<Reservation>,
    _permit: Permit,
    _reservation: Reservation,
}

impl Call {
    fn admit_request(
        client: &Arc<Client>,
        request: &Request<Incoming>,
    ) -> Result<Arc<Self>, Status> {
        let headers = request.headers().iter();
        let header_bytes: usize = headers
            .map(|(name, value)| name.as_str().len() + value.len() + HEADER_OVERHEAD_BYTES)
            .sum();
        let uri = request.uri();
        let uri_bytes = uri.authority().map_or(0, |part| part.as_str().len())
            + uri.path_and_query().map_or(0, |part| part.as_str().len());
        Ok(Arc::new(Self {
            client: client.clone(),
            decode_buffer: Mutex::new(client.memory.reserve(0)?),
            encode_buffer: Mutex::new(client.memory.reserve(0)?),
            _permit: client.admit_call()?,
            _reservation: (client.memory).reserve(CALL_BYTES + header_bytes + uri_bytes)?,
        }))
    }
}

/// Admits or refuses `request` at once, and returns the future that serves it.
pub fn start_call(
    routes: &TowerToHyperService<axum::Router>,
    client: &Arc<Client>,
    mut request: Request<Incoming>,
) -> impl Future<Output = Result<Response<Body>, Infallible>> + use<> {
    let path = request.uri().path();
    let is_streaming = STREAMING_METHODS.iter().any(|name| path.ends_with(name));
    let started = Call::admit_request(client, &request).map(|call| {
        request.extensions_mut().insert(client.clone());
        let request = request.map(|body| limit_request(body, call.clone(), is_streaming));
        (routes.call(request), call)
    });
    async move {
        let (response, call) = match started {
            Ok(started) => started,
            Err(status) => return Ok(status.into_http()),
        };
        Ok(response.await?.map(|body| {
            // An error without a message is only headers, and must end the stream with them.
            if hyper::body::Body::is_end_stream(&body) {
                return body;
            }
            let timeout = call.client.timeout;
            match (limit_response(body, call), is_streaming) {
                (body, true) => read_ahead(body, timeout),
                (body, false) => body,
            }
        }))
    }
}
