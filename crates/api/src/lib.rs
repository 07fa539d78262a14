//! JSON over HTTP and WebSocket, as `docs/api.md` describes it.
//!
//! This is a translation and holds no state of its own: commands are the same signed commands as
//! on the binary stream, and everything is answered through a [`Gateway`]. The OpenAPI document is
//! made from the same declarations that route requests, so no route can be missing from it.

mod commands;
mod extract;
mod feeds;
mod json;
mod lists;
mod openapi;
mod operations;
mod pages;
mod problem;
mod queries;
mod remote;
mod server;

use axum::Router;
use axum::routing::get;
use gateway::Gateway;
use history::History;
use utoipa_axum::router::OpenApiRouter;

pub use feeds::FeedRequest;
pub use json::parse;
pub use remote::{Remote, RemoteError};
pub use server::{Tls, serve};

use crate::problem::{Fault, Problem};

/// Every route. Without a `history`, those that need one say so.
pub fn router(gateway: Gateway, history: Option<History>) -> Router {
    let (routes, declared) = OpenApiRouter::new()
        .merge(commands::routes())
        .merge(queries::routes())
        .merge(pages::routes())
        .merge(feeds::routes())
        .merge(operations::routes())
        .merge(lists::routes().with_state(lists::Archive::new(gateway.clone(), history)))
        .split_for_parts();
    let document = axum::Json(openapi::complete(declared));
    routes
        .route("/openapi.json", get(async || document))
        .with_state(gateway)
        .merge(dashboard::router())
        .fallback(async || Problem::from(Fault::NoSuchRoute))
        .method_not_allowed_fallback(async || Problem::from(Fault::WrongMethod))
}
