//! An operator command on its way between the three people who must sign it.
//!
//! A proposal file is the command as JSON, with the signatures so far. Signing needs no network.

use std::path::Path;

use client::Ledger;
use wire::*;

use crate::basis::Basis;
use crate::{Error, Result, files};

/// An operator command whose signatures are all good.
#[derive(Clone, Debug)]
pub struct Proposal(Signed);

impl Proposal {
    /// A command for `ledger` that can run for `life` from now, signed by its first operator.
    pub async fn draft(
        ledger: &Ledger,
        operation: Operation,
        life: Span,
        key: &SecretKey,
    ) -> Result<Self> {
        let limit = OPERATOR_DEADLINE_MAX;
        Refusal::unless(life <= limit, format_args!("a proposal can last at most {limit}"))?;
        let overview = ledger.overview().await?;
        if !overview.value.operators.0.contains(&key.public()) {
            return Err(Error::NotOperator { key: key.public(), ledger: ledger.name().to_owned() });
        }
        let basis = Basis::read(ledger, &operation).await?;
        let (now, action) = (overview.at.stamp, Action::Operate { operation: Box::new(operation) });
        let mut command =
            Command { deadline: now.after(life), ..ledger.command(key.public(), action, now) };
        basis.iter().for_each(|basis| basis.stamp(&mut command.request));
        Ok(Self(command.sign(key)))
    }

    /// Refuses a file that has been edited, and anything but an operator command for `deployment`,
    /// so that an operator's key is never talked into signing something else.
    pub fn read(path: &Path, deployment: &Deployment) -> Result<Self> {
        let signed: Signed = files::read_json(path)?;
        let check = || {
            let command = &signed.command;
            Refusal::unless(matches!(command.action, Action::Operate { .. }), "it is no proposal")?;
            if command.deployment != deployment.id {
                return Err(Refusal::WrongDeployment);
            }
            deployment.ledger(command.ledger)?;
            Verified::check(signed.clone()).map(drop)
        };
        check().map_err(cluster::bad_config(path))?;
        Ok(Self(signed))
    }

    pub fn signed(&self) -> &Signed {
        &self.0
    }

    pub fn operation(&self) -> &Operation {
        let Action::Operate { operation } = &self.0.command.action else {
            unreachable!("only operator commands become proposals")
        };
        operation
    }

    pub fn signers(&self) -> Vec<Key> {
        self.0.signers().map(|(key, _)| key).collect()
    }

    /// Adds `key`'s signature, unless it is there.
    pub fn sign(&mut self, key: &SecretKey) -> Result<()> {
        let signature = key.sign(&self.0.command.signing_bytes());
        self.add(Cosignature { key: key.public(), signature })
    }

    /// Takes in the signatures on another copy, so that operators can sign at the same time.
    pub fn merge(&mut self, copy: &Self) -> Result<()> {
        Refusal::unless(self.0.command == copy.0.command, "these are different proposals")?;
        copy.0.signers().try_for_each(|(key, signature)| self.add(Cosignature { key, signature }))
    }

    fn add(&mut self, cosignature: Cosignature) -> Result<()> {
        let signers = self.signers();
        if !signers.contains(&cosignature.key) {
            Refusal::unless_within("signatures", signers.len() + 1, KEYS)?;
            self.0.cosignatures.push(cosignature);
        }
        Ok(())
    }

    /// Runs it, and returns the block that did. Submitting it again gives the same answer, until
    /// something else changes what it set.
    pub async fn submit(&self, ledger: &Ledger) -> Result<u64> {
        if let Some(basis) = Basis::read(ledger, self.operation()).await? {
            basis.require_unchanged(self.0.command.request)?;
        }
        let receipt = ledger.submit(self.0.clone()).await?;
        receipt.outcome.map_err(client::Error::Refused)?;
        Ok(receipt.block)
    }
}
