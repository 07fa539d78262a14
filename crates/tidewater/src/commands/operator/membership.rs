//! Proposals that add a collateral ledger to the deployment, or retire one.

use std::path::PathBuf;

use client::Client;
use operations::files;
use operations::founding::Charter;
use wire::{LedgerId, LedgerView, Operation, Refusal};

use super::changes::require;
use crate::failure::Outcome;
use crate::target::ledger_named;

#[derive(Clone, clap::Subcommand)]
pub enum MembershipChange {
    /// At the venue: link a new collateral ledger
    #[command(after_help = "Example:\n  tidewater operator propose … add-ledger mossgate.toml")]
    AddLedger {
        /// Its charter, from `tidewater init ledger`
        charter: PathBuf,
    },
    /// At the venue: make every claim on a collateral ledger lapse, now and for good
    #[command(after_help = "Example:\n  tidewater operator propose … retire-ledger ferrow")]
    RetireLedger {
        /// The ledger's name
        name: String,
    },
}

impl MembershipChange {
    /// `venue` is the venue's view of itself.
    pub fn operation(self, client: &Client, venue: &LedgerView) -> Outcome<Operation> {
        let mut deployment = (**client.deployment()).clone();
        deployment.add_ledgers(&venue.added);
        match self {
            Self::AddLedger { charter } => {
                let next = LedgerId(venue.links.len() as u16 + 1);
                Ok(files::read_toml::<Charter>(&charter)?.into_addition(&deployment, next)?)
            }
            Self::RetireLedger { name } => {
                let ledger = ledger_named(&deployment, &name)?;
                require(Refusal::unless(ledger != LedgerId::VENUE, "name a collateral ledger"))?;
                let cause = format_args!("{name} is retired already");
                require(Refusal::unless(!venue.has_retired(ledger), cause))?;
                Ok(Operation::RetireLedger { ledger })
            }
        }
    }
}
