//! Changes to a collateral ledger's gate.

use client::Ledger;
use wire::stream::Consistency;
use wire::*;

use super::assets;
use super::changes::require;
use crate::failure::{Failure, Outcome};
use crate::target::{named, require_once_each};

/// A custodian pays this many in one pass, and a restore spends as many slots.
const WINDOW_USUAL: u16 = 16;

#[derive(Clone, clap::Subcommand)]
pub enum GateChange {
    /// On a collateral ledger: set its gate for deposits and redemptions. Terms that you leave out stay
    /// as they are, so with none this confirms them after a restore
    #[command(
        after_help = "Example:\n  tidewater operator propose … gate --signers KEY --allowance SALT=5000000"
    )]
    Gate(Terms),
    /// On a collateral ledger: credit a parked deposit
    #[command(after_help = "Example:\n  tidewater operator propose … assign SALT 17 --to KEY")]
    Assign {
        /// The asset's name
        asset: String,
        /// The deposit's number, from `tidewater gate backlog`
        deposit: u64,
        /// Who gets it
        #[arg(long, value_name = "KEY")]
        to: Key,
        /// How much of it [default: all that is parked]
        #[arg(long)]
        amount: Option<Amount>,
    },
}

#[derive(Clone, clap::Args)]
pub struct Terms {
    /// The keys that report deposits and payments
    #[arg(long, value_name = "KEY,…", value_delimiter = ',')]
    signers: Vec<Key>,
    /// How many of them must agree [default with --signers: the least majority]
    #[arg(long, value_name = "COUNT")]
    threshold: Option<u8>,
    /// Put an asset behind the gate for good, and park deposits that would take its supply past this
    #[arg(long, value_name = "ASSET=AMOUNT", value_parser = named::<Amount>)]
    allowance: Vec<(String, Amount)>,
    /// The least deposit or redemption [default for a new asset: its minimum balance]
    #[arg(long, value_name = "ASSET=AMOUNT", value_parser = named::<Amount>)]
    minimum: Vec<(String, Amount)>,
    /// What a redemption costs [default for a new asset: 0]
    #[arg(long, value_name = "ASSET=AMOUNT", value_parser = named::<Amount>)]
    fee: Vec<(String, Amount)>,
    /// Who gets the fees
    #[arg(long, value_name = "KEY")]
    fees_to: Option<Key>,
    /// For a new gate: how many payments may be under way at once, up to 256 [default: 16]
    #[arg(long, value_name = "COUNT")]
    window: Option<u16>,
    /// For a new gate: the first slot that the outside has not used [default: 0]
    #[arg(long, value_name = "SLOT")]
    first_slot: Option<u64>,
    /// Go on from this position in the outside's log. Going back credits its deposits again
    #[arg(long, value_name = "POSITION")]
    cursor: Option<u64>,
}

impl GateChange {
    pub async fn operation(self, ledger: &Ledger) -> Outcome<Operation> {
        let cause = "only a collateral ledger has a gate";
        require(Refusal::unless(ledger.id() != LedgerId::VENUE, cause))?;
        match self {
            Self::Gate(terms) => terms.operation(ledger).await,
            Self::Assign { asset: name, deposit, to, amount } => {
                let asset = assets::held(ledger, &name).await?.id;
                let parked = ledger.gate_backlog(None).await?.value.parked;
                let parked = parked.iter().find(|it| (it.asset, it.deposit) == (asset, deposit));
                let left = parked.map_or(Amount::ZERO, |it| it.amount);
                let amount = amount.unwrap_or(left);
                let cause = format_args!("{left} {name} is parked as deposit {deposit}");
                require(Refusal::unless(Amount::ZERO < amount && amount <= left, cause))?;
                require(to.check_genuine())?;
                Ok(Operation::AssignDeposit { asset, deposit, to, amount })
            }
        }
    }
}

impl Terms {
    async fn operation(self, ledger: &Ledger) -> Outcome<Operation> {
        [&self.allowance, &self.minimum, &self.fee]
            .into_iter()
            .try_for_each(|it| require_once_each(it))?;
        let current = ledger.gate_if_any().await?.map(|it| it.terms);
        let cause =
            format_args!("{} has no gate yet; give --signers and --allowance", ledger.name());
        require(Refusal::unless(current.is_some() || !self.signers.is_empty(), cause))?;
        let mut terms = current.clone().unwrap_or(GateTerms {
            signers: vec![],
            threshold: 0,
            window: WINDOW_USUAL,
            first_slot: 0,
            assets: vec![],
            fees_to: None,
        });
        if !self.signers.is_empty() {
            terms.threshold = (self.signers.len() / 2 + 1) as u8;
            terms.signers = self.signers;
        }
        terms.threshold = self.threshold.unwrap_or(terms.threshold);
        terms.window = self.window.unwrap_or(terms.window);
        terms.first_slot = self.first_slot.unwrap_or(terms.first_slot);
        terms.fees_to = self.fees_to.or(terms.fees_to);
        for (name, allowance) in self.allowance {
            let asset = assets::held(ledger, &name).await?.id;
            if terms.of(asset).is_none() {
                let (minimum, fee) = (minimum_balance(ledger, asset).await?, Amount::ZERO);
                terms.assets.push(GateAsset { asset, allowance, minimum, fee });
            }
            gated(&mut terms, ledger, &name).await?.allowance = allowance;
        }
        for (name, minimum) in self.minimum {
            gated(&mut terms, ledger, &name).await?.minimum = minimum;
        }
        for (name, fee) in self.fee {
            gated(&mut terms, ledger, &name).await?.fee = fee;
        }
        terms.assets.sort_by_key(|it| it.asset);
        require(terms.check(current.as_ref()))?;
        require(check_gate_position("cursor", self.cursor.unwrap_or(0)))?;
        Ok(Operation::SetGate { terms: Box::new(terms), cursor: self.cursor })
    }
}

async fn gated<'a>(
    terms: &'a mut GateTerms,
    ledger: &Ledger,
    name: &str,
) -> Outcome<&'a mut GateAsset> {
    let asset = assets::held(ledger, name).await?.id;
    let ungated = || Failure::bad_input("invalid", format!("give {name} an --allowance too"));
    terms.assets.iter_mut().find(|it| it.asset == asset).ok_or_else(ungated)
}

async fn minimum_balance(ledger: &Ledger, asset: AssetId) -> Outcome<Amount> {
    match ledger.query(Query::MinimumBalance { asset }, Consistency::Linearizable).await?.value {
        View::MinimumBalance(minimum) => Ok(minimum),
        _ => Err(client::Error::Protocol { expected: "a minimum balance" }.into()),
    }
}
