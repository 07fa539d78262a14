//! An operator command on its way between the three people who must sign it.
//!
//! A proposal file is the command as JSON, with the signatures so far. Signing needs no network.

use std::path::Path;

use client::Ledger;
use ledger::{Basis, latest_keys};
use wire::*;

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
        let basis = read_basis(ledger, &operation).await?;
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

    /// Lists the holder that this proposal is about to seat, for that holder's own start.
    ///
    /// The result must never be saved, or given to a replica that has a seat: its peers would take
    /// its word, and unseat the true holder with no operator's consent. They turn a newcomer away.
    pub fn seat_successor(
        &self,
        deployment: &mut Deployment,
        (ledger, seat): (LedgerId, ReplicaId),
        identity: Key,
    ) -> Result<()> {
        let Operation::ReplaceReplica { replica, with } = self.operation() else {
            return Err(Error::invalid("that proposal replaces no replica"));
        };
        Refusal::unless(
            (self.0.command.ledger, *replica, with.identity) == (ledger, seat, identity),
            "that proposal does not give this seat to these keys; it is for the new machine alone",
        )?;
        let listed = &mut deployment.ledgers[ledger.index()].replicas[seat.index()];
        if listed.generation < with.generation {
            Refusal::unless(
                listed.identity != identity,
                "these keys hold the seat already; submit the proposal, run `tidewater operator refresh`, and start without it",
            )?;
            *listed = with.clone();
        }
        Ok(deployment.check()?)
    }

    /// Runs it, and returns the block that did. Submitting it again gives the same answer.
    pub async fn submit(&self, ledger: &Ledger) -> Result<u64> {
        // 0.1.0 drew proposals up with no basis, so the ledger cannot tell what one would undo.
        if !Basis::is_stamped(self.0.command.request)
            && read_basis(ledger, self.operation()).await?.is_some()
        {
            return Err(client::Error::Refused(Refusal::ProposalOutdated).into());
        }
        let receipt = ledger.submit(self.0.clone()).await?;
        receipt.outcome.map_err(client::Error::Refused)?;
        Ok(receipt.block)
    }
}

/// Reads what `operation` would overwrite now, if it is of a kind that does.
async fn read_basis(ledger: &Ledger, operation: &Operation) -> Result<Option<Basis>> {
    Ok(Some(match operation {
        Operation::SetMarket { market } => {
            let listed = ledger.listings().await?.value.markets;
            let current = listed.iter().map(|it| &it.market).find(|it| it.id == market.id);
            Basis::of_market(current, market)
        }
        Operation::SetAsset { asset } => {
            Basis::of_asset(assets(ledger).await?.iter().find(|it| it.id == asset.id), asset)
        }
        Operation::SetTerms { terms } => Basis::of(&ledger.listings().await?.value.terms, terms),
        Operation::RotateKeys { keys } => {
            Basis::of(&latest_keys(&ledger.overview().await?.value.links), keys)
        }
        Operation::SetOperators { operators } => {
            Basis::of(&ledger.overview().await?.value.operators, operators)
        }
        _ => return Ok(None),
    }))
}

async fn assets(ledger: &Ledger) -> Result<Vec<Asset>> {
    Ok(match ledger.id() {
        LedgerId::VENUE => {
            ledger.listings().await?.value.assets.into_iter().map(|it| it.asset).collect()
        }
        _ => ledger.supply().await?.value.into_iter().map(|it| it.asset).collect(),
    })
}
