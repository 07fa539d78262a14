//! Reads that a replica signs, each for its own caller's nonce.
//!
//! Callers who wait together for the same long list still share one read. The replica signs the root
//! over their challenges, and each caller gets its own path to that root.

use std::sync::Arc;

use bytes::Bytes;
use tokio::time::timeout;
use wire::stream::{Request, Response};
use wire::*;

use crate::Upstream;
use crate::limits::PATIENCE;
use crate::sharing::Batched;
use crate::upstream::{is_long_list, is_shared, refusal_in};

/// An answer, and the tree of the challenges that it is for.
type ForAll<T> = (Result<T, Refusal>, Arc<HashTree>);

pub(crate) struct SignedReads {
    /// By the question's bytes, encoding and consistency.
    lists: Batched<(Bytes, Encoding, u8), ForAll<SignedAnswer>, Hash>,
    replicas: Batched<Encoding, ForAll<ReplicaEvidence>, Hash>,
}

impl SignedReads {
    pub fn new() -> Self {
        Self { lists: Batched::new(), replicas: Batched::new() }
    }
}

impl Upstream {
    /// A follower's signed answer, in the form that `copy` gives it. Callers take turns as they do
    /// for an unsigned [query](Self::query_as).
    pub async fn signed_read<T>(
        self: &Arc<Self>,
        question: Question,
        copy: impl FnOnce(SignedAnswer) -> T,
    ) -> Result<T, Refusal> {
        let query = question.parse()?;
        if !is_shared(&query) {
            return self.clone().ask_signed(question).await.map(copy);
        }
        let key = (question.query.clone(), question.encoding, question.consistency as u8);
        let (own, upstream) = (question.challenge, self.clone());
        let ask = move |challenge| upstream.ask_signed(Question { challenge, ..question });
        let (mut answer, path) = self.share(&self.signed_reads.lists, key, own, ask).await?;
        answer.path = path;
        self.copy_in_turn(is_long_list(&query).then(|| encode(&query)), || copy(answer)).await
    }

    /// What shows the caller with this `challenge` which replicas are in service.
    pub async fn replica_evidence(
        self: Arc<Self>,
        encoding: Encoding,
        challenge: Hash,
    ) -> Result<ReplicaEvidence, Refusal> {
        let follower = self.follower.clone();
        let ask = move |root| async move {
            let evidence = follower.replica_evidence(Question::of_replicas(encoding, root)).await;
            evidence.map_err(client::Error::into_refusal)
        };
        let shared = self.share(&self.signed_reads.replicas, encoding, challenge, ask);
        let (mut evidence, path) = shared.await?;
        evidence.answers.iter_mut().for_each(|it| it.path.clone_from(&path));
        Ok(evidence)
    }

    /// Asks once for all who wait together, and gives the path from this caller's `challenge`.
    async fn share<K, T, F>(
        &self,
        batches: &Batched<K, ForAll<T>, Hash>,
        key: K,
        challenge: Hash,
        ask: impl FnOnce(Hash) -> F + Send + 'static,
    ) -> Result<(T, Vec<Hash>), Refusal>
    where
        K: Clone + Eq + std::hash::Hash + Send + Sync + 'static,
        T: Clone + Send + Sync + 'static,
        F: Future<Output = Result<T, Refusal>> + Send + 'static,
    {
        let (place, answer) = batches.join(key, challenge, |challenges| async move {
            let tree = HashTree::new(challenges);
            (ask(tree.root()).await, Arc::new(tree))
        });
        let (answer, tree) = timeout(PATIENCE, answer).await.map_err(|_| self.silent())?;
        Ok((answer?, tree.path(place)))
    }

    async fn ask_signed(self: Arc<Self>, question: Question) -> Result<SignedAnswer, Refusal> {
        match self.read(question.consistency, Request::Read(question)).await? {
            Response::SignedAnswer(answer) => Ok(answer),
            other => Err(refusal_in(other)),
        }
    }
}
