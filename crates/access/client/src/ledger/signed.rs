//! Checking that what a gateway passes on is what a replica signed.

use wire::stream::{Consistency, Request, Response};
use wire::*;

use super::Ledger;
use super::signers::Signers;
use crate::{Error, Result};

const BAD_SIGNATURE: &str = "its signature is not for this request and answer";

impl Ledger {
    /// A `View`, whose signature has been checked unless nothing lies between this client and the replica
    /// but what it trusts.
    pub(crate) async fn read(&self, query: Query, consistency: Consistency) -> Result<Response> {
        let Some(signers) = &self.0.signers else {
            return self.ask(&Request::Query { query, consistency }).await;
        };
        self.prepare_signers(signers);
        let question = Question::new(&query, Encoding::Borsh, consistency, self.new_challenge());
        Box::pin(self.read_signed(signers, question)).await
    }

    async fn read_signed(&self, signers: &Signers, question: Question) -> Result<Response> {
        let request = Request::Read(question.clone());
        let Response::SignedAnswer(answer) = self.ask_for_signature(&request).await? else {
            return Err(self.unproven("no replica has signed it"));
        };
        if !question.is_answered_by(self.origin(), &answer) {
            return Err(self.unproven(BAD_SIGNATURE));
        }
        self.require_in_service(signers, answer.replica).await?;
        match Response::read(&answer.body) {
            Ok(Response::Refused(refusal)) => Err(refusal.into()),
            Ok(response) => Ok(response),
            Err(_) => Err(Error::Protocol { expected: "a view that this program can read" }),
        }
    }

    /// Asks a gateway. Its own refusal says nothing of the ledger, except that it is busy.
    pub(super) async fn ask_for_signature(&self, request: &Request) -> Result<Response> {
        self.ask(request).await.map_err(|error| match error {
            Error::Refused(refusal) if refusal != Refusal::Overloaded => {
                self.unproven(format_args!("the gateway refuses, with no signature: {refusal}"))
            }
            error => error,
        })
    }

    /// The receipt in `answer`, if a replica has signed it for this `command`.
    pub(super) async fn verified_receipt(
        &self,
        signers: &Signers,
        command: &Command,
        answer: &SignedAnswer,
    ) -> Result<Receipt> {
        let root = answer.results_root(command.id().digest, Encoding::Borsh);
        if !root.is_some_and(|root| signers.has_signed_results(answer, self.origin(), root)) {
            return Err(self.unproven(BAD_SIGNATURE));
        }
        self.require_in_service(signers, answer.replica).await?;
        decode(&answer.body).map_err(|_| Error::Protocol { expected: "a receipt" })
    }

    /// Its deployment's id, and its own.
    pub fn origin(&self) -> Origin {
        (self.redialer().dialer().deployment, self.id())
    }

    pub(super) fn new_challenge(&self) -> Hash {
        Nonce(self.host().random.bytes()).challenge()
    }
}
