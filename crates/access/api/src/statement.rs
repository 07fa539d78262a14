//! A trader's statement, written only as fast as it is read. A slow reader holds one piece of it.

use std::io;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use client::At;
use futures::future::try_join;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use gateway::limits::UNSENT_BYTES_PAUSE;
use history::{Closing, Statement};
use tokio::time::timeout;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::Consistency::Linearizable;
use wire::*;

use crate::archive::{Archive, VENUE_WAIT};
use crate::extract::Path;
use crate::problem::{Problem, unexpected_view};

/// How many runs of the venue's blocks the history lacks.
pub const GAPS_HEADER: &str = "tidewater-history-gaps";
/// Whether the venue was silent, so that the statement ends at the last block stored.
pub const HISTORY_ONLY_HEADER: &str = "tidewater-history-only";

pub fn routes() -> OpenApiRouter<Archive> {
    OpenApiRouter::new().routes(routes!(statement))
}

/// A trader's statement, whose `change` column adds up to the balance
///
/// A long one is sent as it is written. If that fails, the body breaks off without its last chunk.
#[utoipa::path(get, path = "/v1/accounts/{account}/statement",
    params(("account" = Key, Path)),
    responses((status = OK, body = str, content_type = "text/csv", headers(
        ("tidewater-history-gaps" = u32, description = "Runs of blocks not stored"),
        ("tidewater-history-only" = bool, description = "The venue was silent, so it ends with the cash"),
    ))))]
async fn statement(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
) -> Result<impl IntoResponse, Problem> {
    let history = archive.history()?;
    let closing = timeout(VENUE_WAIT, closing(&archive, account)).await.ok().transpose()?;
    let history_only = closing.is_none();
    if let Some(closing) = &closing {
        archive.reach(closing.at).await?;
    }
    let headers = [
        (CONTENT_TYPE.as_str(), "text/csv".to_owned()),
        (GAPS_HEADER, history.coverage(LedgerId::VENUE).gaps.len().to_string()),
        (HISTORY_ONLY_HEADER, history_only.to_string()),
    ];
    let statement = archive.read(move |history| history.statement(account, closing)).await?;

    // Most statements are short, and so are checked whole before their status is chosen.
    let (mut rest, mut start) = (pieces(archive, statement).boxed(), vec![]);
    while start.len() < UNSENT_BYTES_PAUSE {
        let Some(piece) = rest.try_next().await? else { return Ok((headers, start.into())) };
        start.extend(piece);
    }
    let rest = rest.map_err(|_| io::Error::other("the statement broke off"));
    Ok((headers, Body::from_stream(stream::iter([Ok(start)]).chain(rest))))
}

async fn closing(archive: &Archive, account: Key) -> Result<Closing, Refusal> {
    let ask = |query| archive.gateway.venue().query(query, Linearizable);
    match try_join(ask(Query::Account { account }), ask(Query::Listings)).await? {
        (At { at, value: View::Account(account) }, At { value: View::Listings(listings), .. }) => {
            let Account { margin, positions, .. } = *account;
            Ok(Closing { at, margin, positions, names: listings.into() })
        }
        _ => Err(unexpected_view()),
    }
}

/// Each piece takes a turn of its own, so a long statement keeps no short one waiting.
fn pieces(archive: Archive, statement: Statement) -> impl Stream<Item = Result<Vec<u8>, Problem>> {
    stream::try_unfold((archive, statement), async |(archive, mut statement)| {
        let reading = archive.read(move |_| Ok((statement.next().transpose()?, statement)));
        let (piece, statement) = reading.await?;
        Ok(piece.map(|piece| (piece, (archive, statement))))
    })
}
