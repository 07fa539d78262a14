//! Reads a request's parts, and refuses a bad one with a [`Problem`] that names the cause.

use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::header::CONTENT_LENGTH;
use axum::http::request::Parts;
use futures::TryStreamExt;
use gateway::Permit;
use gateway::limits::{GREETING_TIME_MAX, UNSENT_BYTES_PAUSE};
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
        let read = receive(request, announced.unwrap_or(CALL_BYTES_MAX));
        let bytes = timeout(GREETING_TIME_MAX, read).await.map_err(|_| Fault::TooSlow)??;
        Ok(Self(parse(&bytes)?, bytes.len()))
    }
}

/// Reads a body of at most `length`. A large one counts toward the gateway's bound until it is whole.
async fn receive(request: Request, length: usize) -> Result<Vec<u8>, Problem> {
    let permit: Permit = request.extensions().get().cloned().expect("every connection has one");
    let (mut pieces, mut bytes, mut room) = (request.into_body().into_data_stream(), vec![], None);
    while let Some(piece) = pieces.try_next().await.map_err(Problem::malformed)? {
        bytes.extend_from_slice(&piece);
        if bytes.len() > CALL_BYTES_MAX {
            return Err(Fault::BodyTooLarge.into());
        }
        if room.is_none() && (UNSENT_BYTES_PAUSE + 1..length).contains(&bytes.len()) {
            room = permit.room_to_receive(length).await;
        }
    }
    Ok(bytes)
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

/// Reads a parameter that has at most `most` items, with commas between them.
pub fn listed<T: std::str::FromStr<Err: std::fmt::Display>, All: FromIterator<T>>(
    what: &str,
    text: &str,
    most: usize,
) -> Result<All, Problem> {
    wire::Refusal::unless_within(what, text.split(',').count(), most)?;
    text.split(',').map(str::parse).collect::<Result<_, _>>().map_err(Problem::malformed)
}
