//! A ledger in a route's path, by its id or its name.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use gateway::Gateway;
use serde::Deserialize;
use wire::LedgerId;

use crate::extract::Path;
use crate::problem::{Fault, Problem};

pub struct LedgerPath(pub LedgerId);

#[derive(Deserialize)]
struct Segments {
    ledger: String,
}

impl FromRequestParts<Gateway> for LedgerPath {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> Result<Self, Problem> {
        let Path(Segments { ledger }) = Path::from_request_parts(parts, gateway).await?;
        let named = || gateway.deployment().ledger_named(&ledger);
        Ok(Self(ledger.parse().ok().map(LedgerId).or_else(named).ok_or(Fault::UnknownLedger)?))
    }
}
