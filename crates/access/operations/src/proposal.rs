//! An operator command on its way between the three people who must sign it.
//!
//! A proposal file is the command as JSON, with the signatures so far. Signing needs no network.

use std::path::Path;
use std::time::Duration;

use client::{Ledger, Signer};
use wire::*;

use crate::{Error, Result, files};

/// How long each replica has to say which versions it supports.
pub const VERSIONS_WAIT: Duration = Duration::from_secs(2);

/// An operator command whose signatures are all good.
#[derive(Clone, Debug)]
pub struct Proposal(Signed);

impl Proposal {
    /// A command for `ledger` that can run for `life` from now, signed by its first operator.
    pub async fn draft(
        ledger: &Ledger,
        operation: Operation,
        life: Span,
        key: &dyn Signer,
    ) -> Result<Self> {
        let limit = OPERATOR_DEADLINE_MAX;
        Refusal::unless(life <= limit, format_args!("a proposal can last at most {limit}"))?;
        let overview = ledger.overview().await?;
        if !overview.value.operators.0.contains(&key.public()) {
            return Err(Error::NotOperator { key: key.public(), ledger: ledger.name().to_owned() });
        }
        let (now, action) = (overview.at.stamp, ledger.propose(operation).await?);
        let command =
            Command { deadline: now.after(life), ..ledger.command(key.public(), action, now) };
        Ok(Self(client::sign_command(command, key).await?))
    }

    /// Refuses a file that has been edited, and anything but an operator command for `deployment`,
    /// so that an operator's key is never talked into signing something else.
    pub fn read(path: &Path, deployment: &Deployment) -> Result<Self> {
        let signed: Signed = files::read_json(path)?;
        let check = || {
            let command = &signed.command;
            Refusal::unless(command.action.operation().is_some(), "it is no proposal")?;
            if command.deployment != deployment.id {
                return Err(Refusal::WrongDeployment);
            }
            deployment.ledger(command.ledger)?;
            require_all_counted(command, deployment)?;
            Verified::check(signed.clone()).map(drop)
        };
        check().map_err(cluster::bad_config(path))?;
        Ok(Self(signed))
    }

    pub fn signed(&self) -> &Signed {
        &self.0
    }

    pub fn operation(&self) -> &Operation {
        self.0.command.action.operation().expect("only operator commands become proposals")
    }

    pub fn signers(&self) -> Vec<Key> {
        self.0.signers().map(|(key, _)| key).collect()
    }

    /// Adds `key`'s signature, unless it is there.
    pub async fn sign(&mut self, key: &dyn Signer) -> Result<()> {
        ledger::Gate::check_basis(&self.0.command)?;
        let signature = client::signature_on(&self.0.command, key).await?;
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
            Refusal::unless_within("signatures", signers.len() + 1, 2 * KEYS)?;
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

    /// Why `ledger` would refuse it now, whatever it asks for and whoever has signed.
    pub async fn obstacle(&self, ledger: &Ledger) -> Result<Option<Refusal>> {
        if let Err(refusal) = self.require_readable(ledger).await {
            return Ok(Some(refusal));
        }
        let Command { action, deadline, .. } = &self.0.command;
        let changed = ledger.last_change(self.operation().clone().into()).await?.value;
        let client::At { at, value: view } = ledger.overview().await?;
        Ok(if *deadline < at.stamp {
            Some(Refusal::DeadlinePassed)
        } else if changed > action.drawn_at(at.number) || !action.is_drawn_since(&view.restores) {
            Some(Refusal::ProposalOutdated)
        } else {
            ledger::Gate::check_basis(&self.0.command).err()
        })
    }

    /// Names the replicas that are too old for it. A leader that is one of them could not say why.
    async fn require_readable(&self, ledger: &Ledger) -> Result<(), Refusal> {
        let version = self.operation().since();
        if version <= Version::LAST_AUTOMATIC {
            return Ok(());
        }
        let (needed, survey) = (version.number(), ledger.survey_versions(VERSIONS_WAIT).await);
        let old = Vec::from_iter(survey.lacking(needed).iter().map(|it| format!("replica {it}")));
        Refusal::unless(
            old.is_empty() || survey.active >= Some(needed),
            format_args!(
                "version {needed} is not supported by {}; upgrade all five replicas first",
                old.join(", ")
            ),
        )
    }

    /// Runs it, and returns the block that did. Submitting it again gives the same answer.
    pub async fn submit(&self, ledger: &Ledger) -> Result<u64> {
        self.require_readable(ledger).await.map_err(client::Error::Refused)?;
        let receipt = ledger.submit(self.0.clone()).await?;
        receipt.outcome.map_err(client::Error::Refused)?;
        Ok(receipt.block)
    }
}

/// Refuses to reopen the venue, or to repair it under version 5, by a proposal that was drawn up from
/// a file that lacks one of these ledgers.
fn require_all_counted(command: &Command, deployment: &Deployment) -> Result<(), Refusal> {
    let count = match command.action.operation() {
        Some(Operation::Reopen { ledgers, .. }) if command.ledger == LedgerId::VENUE => {
            Some(*ledgers)
        }
        _ => command.action.ledger_count().filter(|it| *it > 0),
    };
    let Some(missing) = count.and_then(|it| deployment.ledgers.get(usize::from(it))) else {
        return Ok(());
    };
    Err(Refusal::invalid(format!(
        "it was drawn up from a deployment file that lacks {}; propose it again with the newest file",
        missing.name
    )))
}

#[test]
fn a_proposal_that_counts_too_few_ledgers_is_not_signed_or_submitted() {
    let mut venue =
        fixtures::Solo::<fixtures::Puppet>::found(&fixtures::deployment(1), LedgerId::VENUE);
    let half = venue.plan_repair(LedgerId(1), 1, Usd::ZERO);
    for (version, operation) in [(Version::V5, half), (Version::V6, venue.plan_reopening(&[]))] {
        venue.version = version;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("change.json");
        files::create(&path, &files::to_json(&venue.sign_operation(operation))).unwrap();
        Proposal::read(&path, &fixtures::deployment(1)).unwrap();
        let refusal = Proposal::read(&path, &fixtures::deployment(2)).unwrap_err().to_string();
        assert!(refusal.contains("a deployment file that lacks ledger2"), "{refusal}");
    }
}
