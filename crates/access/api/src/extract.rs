//! Reads a request's parts, and refuses a bad one with a [`Problem`] that names the cause.

use axum::body::to_bytes;
use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::header::CONTENT_LENGTH;
use axum::http::request::Parts;
use gateway::limits::GREETING_TIME_MAX;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use wire::stream::CALL_BYTES_MAX;

use crate::json::parse;
use crate::problem::{Fault, Problem};

/// A JSON body, whatever its content type says, and its size.
pub struct Body<T>(pub T, pub usize);
pub struct Path<T>(pub T);
pub struct Params<T>(pub T);

impl<S: Sync, T: DeserializeOwned + Serialize> FromRequest<S> for Body<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let announced = request
            .headers()
            .get(CONTENT_LENGTH)
            .and_then(|length| length.to_str().ok()?.parse::<usize>().ok());
        if announced.is_some_and(|length| length > CALL_BYTES_MAX) {
            return Err(Fault::BodyTooLarge.into());
        }
        let read = timeout(GREETING_TIME_MAX, to_bytes(request.into_body(), CALL_BYTES_MAX)).await;
        let bytes = read.map_err(|_| Fault::TooSlow)?.map_err(|error| {
            match error.into_inner().downcast::<http_body_util::LengthLimitError>() {
                Ok(_) => Fault::BodyTooLarge.into(),
                Err(broken) => Problem::malformed(broken),
            }
        })?;
        Ok(Self(parse(&bytes)?, bytes.len()))
    }
}

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let path = extract::Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(Problem::malformed)?.0))
    }
}

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Params<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Ok(Self(extract::Query::try_from_uri(&parts.uri).map_err(Problem::malformed)?.0))
    }
}
