//! JSON over HTTP and WebSocket, as `docs/api.md` describes it.
//!
//! This is a translation and holds no state of its own: commands are the same signed commands as
//! on the binary stream, and everything is answered through a [`Gateway`]. The OpenAPI document is
//! made from the same declarations that route requests, so no route can be missing from it.

mod archive;
mod command_result;
mod commands;
mod explanation;
mod extract;
mod feeds;
mod guards;
mod half_close;
mod issuers;
mod json;
mod ledger_path;
mod lists;
mod market_path;
mod markets;
mod openapi;
mod operations;
mod orders;
mod pages;
mod problem;
mod proofs;
mod queries;
mod relaying;
mod remote;
mod risk_desk;
mod server;
mod signed;
mod socket_commands;
mod statement;
mod webhook;
mod websocket;

use std::sync::Arc;

use axum::Router;
use axum::middleware::{from_fn, from_fn_with_state, map_response};
use axum::routing::get;
use gateway::{DailyStatements, Gateway};
use history::History;
use utoipa_axum::router::OpenApiRouter;

pub use feeds::FeedRequest;
pub use guards::Sites;
pub use json::{parse, parse_exactly};
pub use remote::{Remote, RemoteError, RemoteStatement};
pub use risk_desk::RiskDesk;
pub use server::{Tls, serve};
pub use webhook::{Webhook, private_url};

use crate::archive::Archive;
use crate::guards::Parameters;
use crate::problem::{Fault, Problem};

/// Every route. Without a `history`, those that need one say so.
pub fn router(
    gateway: Gateway,
    history: Option<(History, DailyStatements)>,
    risk: RiskDesk,
    sites: Sites,
) -> Router {
    let (history, daily) = history.unzip();
    let of_history = lists::routes()
        .merge(markets::routes())
        .layer(from_fn_with_state(gateway.clone(), archive::mark_reach))
        .merge(statement::routes())
        .merge(orders::routes())
        .merge(explanation::routes());
    let (routes, declared) = OpenApiRouter::new()
        .merge(queries::routes())
        .merge(signed::routes())
        .merge(risk_desk::routes().with_state(risk))
        .merge(pages::routes())
        .merge(proofs::routes(daily))
        .merge(relaying::listing())
        .merge(of_history.with_state(Archive::new(gateway.clone(), history)))
        // A command's receipt is never refused for want of room, so commands come after this.
        .layer(from_fn(guards::bound_large_answers))
        .merge(commands::routes())
        .merge(feeds::routes())
        .merge(relaying::routes())
        .merge(operations::routes())
        .split_for_parts();
    let document = openapi::complete(declared);
    let parameters = Arc::new(Parameters::of(&document));
    routes
        .route_layer(from_fn_with_state(parameters, guards::refuse_unknown_parameters))
        .route("/openapi.json", get(async || axum::Json(document)))
        .with_state(gateway)
        .merge(dashboard::router())
        .fallback(async || Problem::from(Fault::NoSuchRoute))
        .method_not_allowed_fallback(async || Problem::from(Fault::WrongMethod))
        .layer(from_fn_with_state(Arc::new(sites), guards::admit_sites))
        .layer(map_response(guards::forbid_caching))
}
