//! Which version of the rules a ledger runs, and which its replicas support.

use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tokio::time::timeout;
use wire::stream::{Consistency, Request, Response};
use wire::{Query, View};

use crate::{Endpoint, Ledger};

/// What each of a ledger's replicas says of versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct VersionSurvey {
    /// The version that the ledger runs, if any replica said.
    pub active: Option<u16>,
    /// By seat: the newest version that the replica supports, if it said.
    pub supported: Vec<Option<u16>>,
}

impl VersionSurvey {
    pub fn supported_by(&self, seat: usize) -> Option<u16> {
        *self.supported.get(seat)?
    }

    /// The seats whose replicas are known not to support `version`.
    pub fn lacking(&self, version: u16) -> Vec<usize> {
        let lacks = |seat: &usize| self.supported[*seat].is_some_and(|it| it < version);
        (0..self.supported.len()).filter(lacks).collect()
    }

    /// The next version, if any replica supports it.
    pub fn offered(&self) -> Option<u16> {
        let next = self.active?.checked_add(1)?;
        self.supported.iter().any(|it| *it >= Some(next)).then_some(next)
    }
}

impl Ledger {
    /// Asks every replica at once, and waits at most `within` for them.
    pub async fn survey_versions(&self, within: Duration) -> VersionSurvey {
        if self.uses_gateway() {
            let versions = timeout(within, self.versions()).await.ok().and_then(Result::ok);
            return VersionSurvey { active: versions.map(|it| it.value.active), supported: vec![] };
        }
        let request =
            Request::Query { query: Query::Versions, consistency: Consistency::Committed };
        let ask = async |at: Endpoint| {
            let connection = self.redialer().dialer().open(&at).await.ok()?;
            match connection.call(&request).await? {
                Response::View { view: View::Versions(it), .. } => {
                    Some((Some(it.active), it.supported))
                }
                _ => match connection.call(&Request::Supported).await? {
                    Response::Supported(version) => Some((None, version)),
                    _ => None,
                },
            }
        };
        let answers = join_all(self.endpoints().into_iter().map(|at| timeout(within, ask(at))));
        let answers = Vec::from_iter(answers.await.into_iter().map(|it| it.ok().flatten()));
        VersionSurvey {
            active: answers.iter().flatten().filter_map(|(active, _)| *active).max(),
            supported: answers.iter().map(|it| it.map(|(_, supported)| supported)).collect(),
        }
    }
}
