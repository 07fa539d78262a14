//! The calls that only replicas make: leaving a notice with a linked ledger, and reading their own.

use futures::future::join_all;
use link::Signers;
use wire::stream::Request;
use wire::{Notice, ReplicaInfo};

use crate::line::Route;
use crate::{Endpoint, Ledger};

impl Ledger {
    /// The replicas by the latest news, after asking a linked ledger for notices under the `known`
    /// keys or their successors. Empty through a gateway.
    pub async fn announced_replicas(&self, known: Signers) -> Vec<ReplicaInfo> {
        match self.line().route() {
            Route::Replicas(finder, _) => finder.consult(Some(known)).await,
            Route::Gateway(_) => vec![],
        }
    }

    /// For a replica of a linked ledger: leaves `notice` with each of this one's that answers.
    pub fn announce(&self, notice: Notice) -> impl Future<Output = ()> + use<> {
        let (ledger, request) = (self.clone(), Request::Announce(Box::new(notice)));
        async move {
            if let Route::Replicas(finder, _) = ledger.line().route() {
                finder.survey();
            }
            let dialer = ledger.line().dialer();
            let tell = async |at: Endpoint| dialer.open(&at).await.ok()?.call(&request).await;
            join_all(ledger.endpoints().into_iter().map(tell)).await;
        }
    }
}
