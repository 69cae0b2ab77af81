//! Keeps a response field from tonic that would abort the process.
//!
//! `tonic::Status::from_header_map` panics if the status details are not base64. The API has none.

use std::task::{Context, Poll};

use futures::TryFutureExt;
use futures::future::MapOk;
use http_body_util::BodyExt;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::transport::channel::ResponseFuture;
use tonic::transport::{Channel, Error};
use tower::Service;

/// A gRPC channel whose responses have no status details, in headers or in trailers.
#[derive(Clone, Debug)]
pub struct FilteredChannel(pub(super) Channel);

impl Service<Request<Body>> for FilteredChannel {
    type Response = Response<Body>;
    type Error = Error;
    type Future = MapOk<ResponseFuture, fn(Self::Response) -> Self::Response>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        self.0.call(request).map_ok(remove_status_details)
    }
}

fn remove_status_details(mut response: Response<Body>) -> Response<Body> {
    response.headers_mut().remove(Status::GRPC_STATUS_DETAILS);
    response.map(|body| {
        Body::new(body.map_frame(|mut frame| {
            if let Some(trailers) = frame.trailers_mut() {
                trailers.remove(Status::GRPC_STATUS_DETAILS);
            }
            frame
        }))
    })
}
