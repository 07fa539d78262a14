//! What is checked of every request, and done to every answer, whatever its route.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_METHOD,
    CACHE_CONTROL, CONTENT_LENGTH, HOST, ORIGIN, VARY,
};
use axum::http::uri::{Authority, Uri};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use gateway::Permit;
use gateway::limits::UNSENT_BYTES_PAUSE;
use serde_json::Value;
use wire::Refusal;

use crate::problem::{Fault, Problem};

/// The query parameters of each route, as the OpenAPI document declares them.
pub struct Parameters(BTreeMap<String, BTreeSet<String>>);

/// Which names a browser may reach this gateway by, and which sites' pages may call it.
#[derive(Clone, Default)]
pub struct Sites {
    /// Whether it serves TLS, so that browsers check its name themselves.
    pub has_certificate: bool,
    /// Names that count as its own.
    pub allowed: Vec<String>,
}

impl Parameters {
    pub fn of(document: &Value) -> Self {
        let of_route = |operations: &Value| {
            let operations = operations.as_object().into_iter().flat_map(|it| it.values());
            let declared = operations.filter_map(|it| it["parameters"].as_array()).flatten();
            let in_query = declared.filter(|parameter| parameter["in"] == "query");
            in_query.filter_map(|parameter| Some(parameter["name"].as_str()?.to_owned())).collect()
        };
        let routes = document["paths"].as_object().into_iter().flatten();
        let routes = routes.filter(|(route, _)| route.starts_with("/v1/"));
        Self(routes.map(|(route, operations)| (route.clone(), of_route(operations))).collect())
    }
}

/// A filter that the route does not have must not pass for one that was applied.
pub async fn refuse_unknown_parameters(
    State(parameters): State<Arc<Parameters>>,
    route: MatchedPath,
    Query(given): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if let Some(known) = parameters.0.get(route.as_str())
        && let Some((name, _)) = given.iter().find(|(name, _)| !known.contains(name))
    {
        let why = format_args!("unknown query parameter {name:?}; this route takes {known:?}");
        return Err(Problem::malformed(why));
    }
    Ok(next.run(request).await)
}

impl Sites {
    fn admits(&self, headers: &HeaderMap) -> bool {
        let header = |name| headers.get(name).map(HeaderValue::as_bytes);
        let host = header(HOST).map(Authority::try_from).transpose();
        let (Ok(host), Ok(origin)) = (host, header(ORIGIN).map(Uri::try_from).transpose()) else {
            return false;
        };
        host.as_ref().is_none_or(|host| self.admits_host(host))
            && origin.is_none_or(|origin| self.admits_origin(&origin, host.as_ref()))
    }

    /// Another site can point a name of its own at a gateway that has no certificate. It can do so
    /// neither with an address, nor with a name that public DNS cannot hold.
    fn admits_host(&self, host: &Authority) -> bool {
        let name = host.host();
        self.has_certificate
            || name.parse::<IpAddr>().is_ok()
            || !name.contains('.')
            || name.ends_with(".localhost")
            || self.allows(name)
    }

    fn admits_origin(&self, origin: &Uri, host: Option<&Authority>) -> bool {
        let origin = origin.scheme().and(origin.authority());
        origin.is_some_and(|origin| Some(origin) == host || self.allows(origin.host()))
    }

    fn allows(&self, name: &str) -> bool {
        self.allowed.iter().any(|allowed| allowed.eq_ignore_ascii_case(name))
    }
}

/// Keeps other sites' pages from reading a gateway that only their visitor can reach, and tells
/// browsers, by CORS, that an allowed site's pages may.
pub async fn admit_sites(
    State(sites): State<Arc<Sites>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if !sites.admits(request.headers()) {
        return Err(Fault::OtherSite.into());
    }
    let origin = request.headers().get(ORIGIN).cloned();
    let is_preflight = request.method() == Method::OPTIONS
        && request.headers().contains_key(ACCESS_CONTROL_REQUEST_METHOD);
    let mut response = if is_preflight { preflight() } else { next.run(request).await };
    let headers = response.headers_mut();
    headers.append(VARY, HeaderValue::from_name(ORIGIN));
    if let Some(origin) = origin {
        headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        // A page must see the headers that say that a history's answer is incomplete.
        headers.insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
    }
    Ok(response)
}

/// A browser keeps this answer for two hours, which is the most that Chromium allows. That is safe,
/// since every request is still checked.
fn preflight() -> Response {
    let allowed = [
        (ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
        (ACCESS_CONTROL_ALLOW_HEADERS, "*"),
        (ACCESS_CONTROL_MAX_AGE, "7200"),
    ];
    (StatusCode::NO_CONTENT, allowed).into_response()
}

/// Left to itself, a cache on the way may serve an old balance or clock as a new one.
pub async fn forbid_caching(mut response: Response) -> Response {
    response.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}

/// Counts a large answer toward the gateway's bound until its reader has taken it. It leaves in
/// pieces, because a connection keeps a buffer as large as the largest that it was given.
pub async fn bound_large_answers(request: Request, next: Next) -> Result<Response, Problem> {
    let permit: Permit = request.extensions().get().cloned().expect("every connection has one");
    let response = next.run(request).await;
    let length = response.body().size_hint().exact().unwrap_or(0) as usize;
    if length <= UNSENT_BYTES_PAUSE {
        return Ok(response);
    }
    let (room, (mut head, body)) = (permit.room_for(length)?, response.into_parts());
    let whole = to_bytes(body, length).await.map_err(Refusal::unavailable)?;
    let pieces = (0..length).step_by(UNSENT_BYTES_PAUSE).map(move |start| {
        let _held = &room;
        let piece = &whole[start..length.min(start + UNSENT_BYTES_PAUSE)];
        Ok::<_, axum::Error>(Bytes::copy_from_slice(piece))
    });
    head.headers.insert(CONTENT_LENGTH, length.into());
    Ok(Response::from_parts(head, Body::from_stream(futures::stream::iter(pieces))))
}
