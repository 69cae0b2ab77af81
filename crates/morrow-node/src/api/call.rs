//! Applies a client's limits to each call of every service, below tonic, which limits only the
//! size of one message.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{Request, Response};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use morrow_service::bodies::TimedBody;
use morrow_service::http2::copy_uri;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::access::Admission;
use super::client::{Client, Permit};
use super::quota::Reservation;
use super::request_body::limit_request;
use super::response_body::{limit_response, read_ahead, reserve_frame, shorten_message};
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
    fn admit_request(client: &Arc<Client>, request: &Request<Body>) -> Result<Arc<Self>, Status> {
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

/// Admits or refuses `request` at once, and returns the future that serves it. It cancels
/// `write_timeout` if the client leaves a result unread.
pub fn start_call(
    routes: &TowerToHyperService<axum::Router>,
    client: &Arc<Client>,
    admission: &Arc<Admission>,
    write_timeout: CancellationToken,
    mut request: Request<Body>,
) -> impl Future<Output = Result<Response<Body>, Infallible>> + use<> {
    copy_uri(&mut request);
    let admission = admission.clone();
    let path = request.uri().path();
    let is_streaming = STREAMING_METHODS.iter().any(|name| path.ends_with(name));
    // A ledger may stop reading blocks, and such a stream holds only one piece.
    let is_timed = !(path.ends_with("/StreamBlocks") || path.ends_with("/Watch"));
    // One poll of the connection can outlast a revocation, so each call and each frame is checked.
    let check_access =
        move || (admission.check_access()).map_err(|error| Status::unavailable(error.to_string()));
    let admitted = check_access().and_then(|()| Call::admit_request(client, &request));
    let started = admitted.map(|call| {
        request.extensions_mut().insert(client.clone());
        let request = request.map(|body| limit_request(body, call.clone(), is_streaming));
        (routes.call(request), call)
    });
    async move {
        let (response, call) = match started {
            Ok(started) => started,
            Err(status) => return Ok(status.into_http()),
        };
        let mut response = response.await?;
        shorten_message(response.headers_mut());
        Ok(response.map(|body| {
            // An error without a message is only headers, and must end the stream with them.
            if hyper::body::Body::is_end_stream(&body) {
                return body;
            }
            let timeout = call.client.timeout;
            let body = limit_response(body, move |frame| {
                check_access()?;
                reserve_frame(frame, &call)
            });
            let body = if is_streaming {
                read_ahead(body, timeout)
            } else {
                body
            };
            if !is_timed {
                return body;
            }
            // A stream that resumes within this time gets the status of `read_ahead` instead.
            Body::new(TimedBody::new(body, 2 * timeout, write_timeout))
        }))
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;
    use morrow_types::{KeyOrigin, MemberId};

    use super::*;
    use crate::api::Authenticator;
    use crate::api::access::{AccessPolicy, Identity};
    use crate::api::backend::{Health, LogState};
    use crate::metrics::Metrics;
    use crate::{ApiConfig, Limits};

    struct UnusedHealth;

    impl Health for UnusedHealth {
        fn get_log_state(&self) -> LogState {
            unreachable!("the routes of this test read no log")
        }

        fn set_api_problem(&self, _: Option<&'static str>) {}

        fn is_member_excluded(&self, _: Option<MemberId>) -> bool {
            false
        }

        fn has_departure_from(&self, _: MemberId) -> bool {
            false
        }
    }

    #[tokio::test]
    async fn revoked_client_gets_no_further_frame_while_its_connection_is_open() {
        let config = ApiConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            allowed_user_ids: None,
            tls: None,
        };
        let authenticator = Authenticator::from_config(&config, KeyOrigin::Dealer).unwrap();
        let admission = authenticator.admit_client(Identity::Anonymous, Arc::new(UnusedHealth));
        let admission = Arc::new(admission.unwrap());
        let client = Client::create_all(&Limits::default(), 1, &Metrics::new().unwrap()).remove(0);
        let routes = TowerToHyperService::new(axum::Router::new().fallback(async || "block"));
        let start = || {
            start_call(
                &routes,
                &client,
                &admission,
                CancellationToken::new(),
                Request::new(Body::empty()),
            )
        };
        let [before, during] = [start().await, start().await];
        let read_body = async |response: Result<Response<Body>, Infallible>| {
            response.unwrap().collect().await.unwrap().to_bytes()
        };
        assert_eq!(read_body(before).await, "block");
        (authenticator.policy).send_replace(AccessPolicy::LocalUsers(Vec::new()).into());
        assert_eq!(read_body(during).await, "");
        assert_eq!(read_body(start().await).await, "");
    }
}
