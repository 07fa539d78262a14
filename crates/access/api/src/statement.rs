//! A trader's statements, written only as fast as they are read. A slow reader holds one piece.
//!
//! A proxy may end an answer that broke off as if it were whole. So a client can ask for a mark at
//! the end, and any other that asks in HTTP/1.0, which has no last chunk, is told the length first.

use std::io;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::Version;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::{AppendHeaders, IntoResponse, IntoResponseParts, Response};
use client::At;
use futures::future::{join_all, try_join};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use gateway::limits::UNSENT_BYTES_PAUSE;
use history::{AbsentSegments, Closing, Period, Statement};
use tokio::time::timeout;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::Consistency::Linearizable;
use wire::*;

use crate::archive::{Archive, VENUE_WAIT};
use crate::extract::{Params, Path};
use crate::problem::{Problem, unexpected_view};

/// How many runs of blocks the history lacks, on the ledgers and in the range that the statement covers.
pub const GAPS_HEADER: &str = "tidewater-history-gaps";
/// The segments of that range that the history no longer has. They count among the gaps.
pub const ABSENT_HEADER: &str = "tidewater-history-absent";
/// Whether one of them was silent, so that the statement ends at the last block stored.
pub const HISTORY_ONLY_HEADER: &str = "tidewater-history-only";
/// The names of the silent ledgers, if all are retired and the statement lacks no other.
pub const RETIRED_HEADER: &str = "tidewater-history-retired";
/// With it: the time up to which those ledgers' lines are complete, if the statement goes past that.
pub const COMPLETE_UNTIL_HEADER: &str = "tidewater-history-complete-until";
/// In a request, it asks for [`END_MARK`] after the last line. In the answer, it promises that.
pub const END_MARK_HEADER: &str = "tidewater-end-mark";
pub const END_MARK: &[u8] = b"#end\n";

/// A statement may pass over many entries between its lines, and clients wait only so long.
const START_WITHIN: Duration = Duration::from_secs(2);

/// How the reader tells a whole statement from one that broke off.
#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Mark,
    Length,
    LastChunk,
}

impl<S: Sync> FromRequestParts<S> for Ending {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        match parts.headers.get(END_MARK_HEADER) {
            Some(value) if value == "true" => Ok(Self::Mark),
            Some(value) if value != "false" => {
                Err(Problem::malformed(format!("{END_MARK_HEADER} must be true or false")))
            }
            _ if parts.version < Version::HTTP_11 => Ok(Self::Length),
            _ => Ok(Self::LastChunk),
        }
    }
}

pub fn routes() -> OpenApiRouter<Archive> {
    OpenApiRouter::new().routes(routes!(statement)).routes(routes!(collateral_statement))
}

/// A trader's statement, whose `change` column adds up to the balance
///
/// A long one is sent as it is written. If that fails, the body breaks off without its last chunk.
#[utoipa::path(get, path = "/v1/accounts/{account}/statement",
    params(("account" = Key, Path), Period,
        ("tidewater-end-mark" = Option<bool>, Header, description = "End a whole statement with the line `#end`")),
    responses((status = OK, body = str, content_type = "text/csv", headers(
        ("tidewater-history-gaps" = u32, description = "Runs of blocks not stored"),
        ("tidewater-history-absent" = String, description = "The segments of the range that the history no longer has, if any"),
        ("tidewater-history-only" = bool, description = "The venue was silent, so it ends with the cash"),
    )), (status = UNPROCESSABLE_ENTITY, body = Problem, description = "It would end within a gap")))]
async fn statement(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
    Params(period): Params<Period>,
    ending: Ending,
) -> Result<impl IntoResponse, Problem> {
    let period = period.check()?;
    archive.answer_pinned(move |archive| answer_cash(archive, account, period, ending)).await
}

async fn answer_cash(
    archive: Archive,
    account: Key,
    period: Period,
    ending: Ending,
) -> Result<Response, Problem> {
    let closing = timeout(VENUE_WAIT, closing(&archive, account)).await.ok().transpose()?;
    let headers =
        headers(&archive, period, &[(LedgerId::VENUE, closing.as_ref().map(|it| it.at))], false)
            .await?;
    let statement = archive.read(move |it| it.statement(account, period, closing)).await?;
    Ok((headers, body(archive, statement, ending).await?).into_response())
}

/// An owner's statement of the collateral ledgers, which adds up to what is free and locked
///
/// It is sent as the other statement is.
#[utoipa::path(get, path = "/v1/accounts/{account}/collateral-statement",
    params(("account" = Key, Path), Period,
        ("tidewater-end-mark" = Option<bool>, Header, description = "End a whole statement with the line `#end`")),
    responses((status = OK, body = str, content_type = "text/csv", headers(
        ("tidewater-history-gaps" = u32, description = "Runs of blocks not stored"),
        ("tidewater-history-absent" = String, description = "The segments of the range that the history no longer has, if any"),
        ("tidewater-history-only" = bool, description = "A ledger was silent, so its part ends at the last block stored, or is not in the gateway's deployment file"),
        ("tidewater-history-retired" = String, description = "The silent ledgers, if all are retired and every other ledger's part is current"),
        ("tidewater-history-complete-until" = String, description = "The time up to which those ledgers' lines are complete, if the statement goes past it"),
    )), (status = UNPROCESSABLE_ENTITY, body = Problem, description = "It would end within a gap")))]
async fn collateral_statement(
    State(archive): State<Archive>,
    Path(owner): Path<Key>,
    Params(period): Params<Period>,
    ending: Ending,
) -> Result<impl IntoResponse, Problem> {
    let period = period.check()?;
    archive.answer_pinned(move |archive| answer_collateral(archive, owner, period, ending)).await
}

async fn answer_collateral(
    archive: Archive,
    owner: Key,
    period: Period,
    ending: Ending,
) -> Result<Response, Problem> {
    let homes = Vec::from_iter(archive.gateway.deployment().ledger_ids().skip(1));
    let closings = join_all(homes.iter().map(|home| holdings(&archive, *home, owner)));
    let (closings, may_lack_a_ledger) = tokio::join!(closings, archive.gateway.may_lack_a_ledger());
    let ends = closings.iter().map(|it| it.as_ref().map(|(at, _)| *at));
    let ends = Vec::from_iter(homes.into_iter().zip(ends));
    let headers = headers(&archive, period, &ends, may_lack_a_ledger).await?;
    let silent = Vec::from_iter(ends.iter().filter(|(_, end)| end.is_none()).map(|it| it.0));
    let are_retired = join_all(silent.iter().map(|it| archive.gateway.has_retired(*it))).await;
    let retired = Vec::from_iter(silent.iter().zip(are_retired).filter(|it| it.1).map(|it| *it.0));
    let is_rest_current = !may_lack_a_ledger && retired == silent;
    let of_retired = retired_headers(&archive, period, &retired).filter(|_| is_rest_current);
    let statement =
        archive.read(move |it| it.collateral_statement(owner, period, closings, &retired)).await?;
    Ok((headers, of_retired, body(archive, statement, ending).await?).into_response())
}

/// Names the `retired` ledgers that did not answer, if there are any, and says how far they are known.
fn retired_headers(
    archive: &Archive,
    period: Period,
    retired: &[LedgerId],
) -> Option<AppendHeaders<Vec<(&'static str, String)>>> {
    let (gateway, history) = (&archive.gateway, archive.history().ok()?);
    let (mut names, mut stamps) = (vec![], vec![]);
    for &home in retired {
        names.push(gateway.deployment().ledgers[home.index()].name.as_str());
        stamps.push(history.coverage(home).stamp);
    }
    let complete_until = stamps.into_iter().min()?;
    let mut headers = vec![(RETIRED_HEADER, names.join(", "))];
    if !period.has_ended_by(complete_until) {
        headers.push((COMPLETE_UNTIL_HEADER, complete_until.to_string()));
    }
    Some(AppendHeaders(headers))
}

/// Waits until the history has the block at which each ledger answered, and returns the headers.
async fn headers(
    archive: &Archive,
    period: Period,
    ends: &[(LedgerId, Option<BlockInfo>)],
    may_lack_a_ledger: bool,
) -> Result<impl IntoResponseParts + use<>, Problem> {
    for &(ledger, end) in ends {
        if let Some(at) = end {
            archive.reach_on(ledger, at).await?;
        }
    }
    let history = archive.history()?;
    let gaps: usize = ends.iter().map(|(id, _)| history.gaps_within(*id, period)).sum();
    let is_partial = may_lack_a_ledger || ends.iter().any(|(_, end)| end.is_none());
    let absent = Some(history.absent_within(period)).filter(|it| !it.is_empty());
    let always = [
        (CONTENT_TYPE.as_str(), "text/csv".to_owned()),
        (GAPS_HEADER, gaps.to_string()),
        (HISTORY_ONLY_HEADER, is_partial.to_string()),
    ];
    Ok((always, absent.map(|it| [(ABSENT_HEADER, AbsentSegments::list(&it))])))
}

async fn body(archive: Archive, statement: Statement, ending: Ending) -> Result<Response, Problem> {
    let (mut length, has_mark) = (None, ending == Ending::Mark);
    if ending == Ending::Length {
        let all = pieces(archive.clone(), statement.clone());
        let bytes = all.try_fold(0, async |sum, piece| Ok(sum + piece.len())).await?;
        length = Some([(CONTENT_LENGTH, bytes)]);
    }
    let headers = (length, has_mark.then_some([(END_MARK_HEADER, "true")]));
    let mark = stream::iter(has_mark.then(|| Ok(END_MARK.to_vec())));

    // Most statements are short, and so are checked whole before their status is chosen.
    let (mut rest, mut start) = (pieces(archive, statement).chain(mark).boxed(), vec![]);
    let began = Instant::now();
    while start.len() < UNSENT_BYTES_PAUSE && began.elapsed() < START_WITHIN {
        let Some(piece) = rest.try_next().await? else {
            return Ok((headers, Body::from(start)).into_response());
        };
        start.extend(piece);
    }
    let rest = rest.map_err(|_| io::Error::other("the statement broke off"));
    Ok((headers, Body::from_stream(stream::iter([Ok(start)]).chain(rest))).into_response())
}

async fn closing(archive: &Archive, account: Key) -> Result<Closing, Refusal> {
    let ask = |query| archive.gateway.venue().query(query, Linearizable);
    let part = Query::AccountPart { account, orders: OrderFilter::NONE, claims: LienFilter::NONE };
    match try_join(ask(part), ask(Query::Listings)).await? {
        (At { at, value: View::Account(account) }, At { value: View::Listings(listings), .. }) => {
            let Account { margin, positions, .. } = *account;
            Ok(Closing { at, margin, positions, names: listings.into() })
        }
        _ => Err(unexpected_view()),
    }
}

async fn holdings(archive: &Archive, home: LedgerId, owner: Key) -> Option<(BlockInfo, Holdings)> {
    let upstream = archive.gateway.upstream(home).ok()?;
    let asked = async {
        // A retired ledger may stay silent for good, so it is not waited for again and again.
        if upstream.require_heard().is_err() && archive.gateway.has_retired(home).await {
            return None;
        }
        upstream.query(Query::Holdings { owner }, Linearizable).await.ok()
    };
    let At { at, value } = timeout(VENUE_WAIT, asked).await.ok()??;
    if let View::Holdings(holdings) = value { Some((at, holdings)) } else { None }
}

/// Each piece takes a turn of its own, so a long statement keeps no short one waiting.
fn pieces(archive: Archive, statement: Statement) -> impl Stream<Item = Result<Vec<u8>, Problem>> {
    stream::try_unfold((archive, statement), async |(archive, mut statement)| {
        let reading = archive.read(move |_| Ok((statement.next().transpose()?, statement)));
        let (piece, statement) = reading.await?;
        Ok(piece.map(|piece| (piece, (archive, statement))))
    })
}
