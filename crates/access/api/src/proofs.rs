//! Evidence that a client can check for itself: certified states, and statements of backing.

use axum::body::Bytes;
use axum::extract::State;
use axum::{Extension, Json};
use backing::{Form, Report};
use gateway::{DailyStatements, Gateway, Permit};
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::{Evidence, Selection};
use wire::{Key, Refusal, Stamp};

use crate::extract::{Params, Path};
use crate::ledger_path::LedgerPath;
use crate::problem::{Answer, Fault, Problem};

pub fn routes(daily: Option<DailyStatements>) -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(backing_days))
        .routes(routes!(backing_of_day))
        .layer(Extension(daily))
        .routes(routes!(state_proof))
        .routes(routes!(backing_report))
        .routes(routes!(backing_statement))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Wanted {
    /// Whose records to prove. Without it, there is only the certified state.
    owner: Option<Key>,
    /// Wait for a state with this stamp or a later one.
    from: Option<Stamp>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Scope {
    /// `short` unless given, or `account` if there is an account.
    #[param(inline)]
    form: Option<Form>,
    account: Option<Key>,
}

#[derive(Serialize, ToSchema)]
struct BackingDays {
    /// Such as `2027-01-31`, oldest first.
    days: Vec<String>,
}

impl Scope {
    fn records(self) -> Result<Selection, Problem> {
        match (self.form, self.account) {
            (None | Some(Form::Short), None) => Ok(Selection::None),
            (None | Some(Form::Account), Some(account)) => Ok(Selection::Owner(account)),
            (Some(Form::Full), None) => Ok(Selection::All),
            _ => Err(Problem::malformed("`account` goes with the form `account`, and no other")),
        }
    }
}

/// A ledger's certified state, with a proof of one owner's records or of their absence
///
/// `docs/state-format.md` says how to read and check it.
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/state",
    params(("ledger" = String, Path, description = "Its id or its name"), Wanted),
    responses((status = OK, body = str, content_type = "application/octet-stream")))]
async fn state_proof(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    LedgerPath(ledger): LedgerPath,
    Params(Wanted { owner, from }): Params<Wanted>,
) -> Result<Bytes, Problem> {
    let records = owner.map_or(Selection::None, Selection::Owner);
    let (upstream, from) = (gateway.upstream(ledger)?.clone(), from.unwrap_or_default());
    if upstream.is_far_ahead(from).await? {
        return Err(Problem::malformed("`from` is more than a minute after the ledger's time"));
    }
    Ok(upstream.evidence(Evidence::State { from, records }, permit.caller).await?)
}

/// Whether the venue's credit is backed, by a statement that this gateway has verified
///
/// This is the gateway's word. To need nobody's, verify `/v1/backing/statement`.
#[utoipa::path(get, path = "/v1/backing", params(Scope), responses((status = OK, body = Report)))]
async fn backing_report(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    Params(scope): Params<Scope>,
) -> Answer<Report> {
    Ok(Json(gateway.statement_for(scope.records()?, &permit.caller).await?.report.clone()))
}

/// A statement of backing, which `tidewater backing verify` checks offline
#[utoipa::path(get, path = "/v1/backing/statement", params(Scope),
    responses((status = OK, body = str, content_type = "application/octet-stream")))]
async fn backing_statement(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    Params(scope): Params<Scope>,
) -> Result<Bytes, Problem> {
    Ok(gateway.statement_for(scope.records()?, &permit.caller).await?.file.clone())
}

/// The days for which this gateway's history has a full statement
#[utoipa::path(get, path = "/v1/backing/days", responses((status = OK, body = BackingDays)))]
async fn backing_days(Extension(daily): Extension<Option<DailyStatements>>) -> Answer<BackingDays> {
    let daily = daily.ok_or(Fault::HistoryOff)?;
    let days = tokio::task::spawn_blocking(move || daily.days()).await;
    let days = days.map_err(Refusal::unavailable)?.map_err(Refusal::unavailable)?;
    Ok(Json(BackingDays { days: days.iter().map(Date::to_string).collect() }))
}

/// The first full statement after a day's end, in UTC
#[utoipa::path(get, path = "/v1/backing/days/{day}",
    params(("day" = String, Path, description = "Such as `2027-01-31`")),
    responses((status = OK, body = str, content_type = "application/octet-stream")))]
async fn backing_of_day(
    Extension(daily): Extension<Option<DailyStatements>>,
    Path(day): Path<String>,
) -> Result<axum::response::Response, Problem> {
    let path = daily.ok_or(Fault::HistoryOff)?.path(day.parse().map_err(Problem::malformed)?);
    let file = tokio::fs::File::open(path).await.map_err(|error| match error.kind() {
        std::io::ErrorKind::NotFound => Problem::from(Fault::NoStatement),
        _ => Refusal::unavailable(error).into(),
    })?;
    let body = axum::body::Body::from_stream(tokio_util::io::ReaderStream::new(file));
    let headers = [(axum::http::header::CONTENT_TYPE, "application/octet-stream")];
    Ok(axum::response::IntoResponse::into_response((headers, body)))
}
