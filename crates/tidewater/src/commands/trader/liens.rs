//! Commands on liens: `lock`, `top-up`, `extend` and `release`.
//!
//! Each waits a moment for the other ledger to hear of it, so that the next command can count on it.

use client::{LienWhereabouts, Released, Trader};
use serde_json::json;
use tokio::time::timeout;
use wire::{Action, Amount, Lien, LienId, Span, Usd};

use super::arrival::{Arrival, Watch, settled};
use super::bulk::Selection;
use super::preview::preview;
use super::{Labels, READ_WAIT, Signer, names, show};
use crate::failure::{Failure, Outcome};
use crate::output::Output;

/// The venue's bound on a ledger's height runs several ahead, even on a sound link. At a slow pace, a
/// command's deadline would leave a home release fewer than that.
const ARRIVAL_HEIGHTS_MIN: u64 = 10;

/// Lock collateral on its own ledger, to be given credit for it at the venue
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater lock SALT 5000 --life 3days")]
pub struct Lock {
    /// The asset's name
    asset: String,
    /// How much of it
    amount: Amount,
    /// How long until it expires, by when the venue sends back whatever is left. If the venue cannot,
    /// it comes back by itself after a further overtime, usually 24 hours
    #[arg(long, value_name = "DURATION", default_value = "7days")]
    life: Span,
    #[command(flatten)]
    signer: Signer,
}

impl Lock {
    pub async fn run(self, output: Output) -> Outcome {
        let trader = self.signer.trader()?.starting_now();
        let asset = names::held_asset(trader.client(), &self.asset).await?;
        let watch = Watch::start(&trader, None).await;
        let lien = trader.lock(asset.id, self.amount, self.life).await?;
        report(&trader, lien, watch.arrival(&trader, lien, self.amount), output).await
    }
}

/// Add collateral to a lien
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater top-up 1-42 500 --life 3days")]
pub struct TopUp {
    /// The lien, as `tidewater collateral` lists it
    lien: LienId,
    /// How much to add
    amount: Amount,
    /// Also make it last at least this long from now
    #[arg(long, value_name = "DURATION")]
    life: Option<Span>,
    #[command(flatten)]
    signer: Signer,
}

impl TopUp {
    pub async fn run(self, output: Output) -> Outcome {
        let trader = self.signer.trader()?.starting_now();
        let watch = Watch::start(&trader, Some(self.lien)).await;
        let lien = trader.top_up(self.lien, self.amount, self.life).await?;
        report(&trader, lien, watch.arrival(&trader, lien, self.amount), output).await
    }
}

/// Move a lien's expiry later
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater extend 1-42 --life 14days\n  tidewater extend --all --life 14days"
)]
pub struct Extend {
    #[command(flatten)]
    liens: Selection,
    /// How long from now it is to last
    #[arg(long, value_name = "DURATION")]
    life: Span,
    #[command(flatten)]
    signer: Signer,
}

impl Extend {
    pub async fn run(self, output: Output) -> Outcome {
        let trader = self.signer.trader()?;
        let Some(lien) = self.liens.lien else {
            return self.liens.extend(&trader, self.life, output).await;
        };
        let lien = trader.extend(lien, self.life).await?;
        report(&trader, lien, Arrival::of(&trader, lien.id), output).await
    }
}

/// Get collateral back. What you owe is seized first
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater release 1-42 1000 --preview\n  tidewater release 1-42\n  tidewater release --all --asset SALT"
)]
pub struct Release {
    #[command(flatten)]
    liens: Selection,
    /// How much [default: all that your margin can spare]
    amount: Option<Amount>,
    /// Only show what it would do to your margin
    #[arg(long, conflicts_with = "all")]
    preview: bool,
    /// Ask on the lien's own ledger. The venue then judges it when the request arrives
    #[arg(long, conflicts_with_all = ["preview", "all"])]
    at_home: bool,
    /// With --at-home: how long the request may take to arrive [default: the command's deadline, or ten paces if that is longer]
    #[arg(long, value_name = "DURATION", requires = "at_home")]
    within: Option<Span>,
    /// Refuse the release if more than this would be seized first [default: no limit]
    #[arg(long, value_name = "DOLLARS")]
    seize_max: Option<Usd>,
    #[command(flatten)]
    signer: Signer,
}

impl Release {
    pub async fn run(self, output: Output) -> Outcome {
        let trader = self.signer.trader()?;
        let Self { amount, seize_max, within, .. } = self;
        let Some(lien) = self.liens.lien else {
            return self.liens.release(&trader, seize_max, output).await;
        };
        let action = Action::ReleaseWithLimits { lien, amount, seize_max, within };
        if self.preview {
            return preview(&trader, action, output).await;
        }
        if self.at_home {
            let within = within.or(time_to_arrive(&trader.client().deployment().protocol));
            trader.release_at_home(lien, amount, seize_max, within).await?;
            let text = match find(&trader, lien).await {
                (true, _) => "Asked. `tidewater collateral` shows what comes back.".to_owned(),
                (false, found) => format!(
                    "Asked, but the venue does not answer. Nothing comes back unless it hears of \
                     this before the request's deadline.{}",
                    expiry_note(found)
                ),
            };
            return output.show(&json!({ "lien": lien, "asked": amount }), text);
        }
        let release = || trader.release_with_limit(lien, amount, seize_max);
        let Released { amount, seizures } =
            match super::next_report::retry(&trader, action, release).await {
                Ok(released) => released,
                Err(error @ client::Error::Refused(_)) => return Err(error.into()),
                Err(error) => {
                    let (failure, note) =
                        (Failure::from(error), expiry_note(find(&trader, lien).await.1));
                    return Err(Failure {
                        message: format!("{}.{note}", failure.message),
                        ..failure
                    });
                }
            };
        let settled = timeout(READ_WAIT, settled(&trader, lien));
        let (settled, labels) = tokio::join!(settled, Labels::read(trader.client()));
        let arrived = settled.is_ok();
        let place = if arrived { "It is free again" } else { "It is on its way back to you" };
        let data =
            json!({ "lien": lien, "released": amount, "seizures": seizures, "arrived": arrived });
        let mut sections = vec![format!("Released {amount} of lien {lien}. {place}.")];
        sections.extend(show::seized_first(&seizures, &labels));
        output.show(&data, sections.join("\n\n"))
    }
}

/// Whether the venue answers, and what is known of a lien.
async fn find(trader: &Trader, id: LienId) -> (bool, Option<LienWhereabouts>) {
    let all = client::whereabouts_of(trader.client(), trader.key(), id, READ_WAIT).await;
    (all.margin.is_some(), all.liens.into_iter().find(|lien| lien.id == id))
}

/// A lien's end is the only way out that does not need the venue.
fn expiry_note(lien: Option<LienWhereabouts>) -> String {
    let note = |it: LienWhereabouts| {
        Some(format!(" Lien {} returns by itself in {}.", it.id, show::roughly(it.time_to_end?)))
    };
    lien.and_then(note).unwrap_or_default()
}

async fn report(
    trader: &Trader,
    lien: Lien,
    arrival: impl Future<Output = Arrival>,
    output: Output,
) -> Outcome {
    let (Arrival { claim, returned, remaining }, labels) =
        tokio::join!(arrival, Labels::read(trader.client()));
    let credit = match (claim, returned.filter(|it| *it > Amount::ZERO), remaining) {
        (Some(claim), Some(returned), _) => format!(
            "The venue returned {returned} for want of room under the asset's supply cap, \
             and gives ${} of credit for the rest",
            claim.credit
        ),
        (Some(claim), None, _) => format!("The venue gives ${} of credit for it", claim.credit),
        (None, Some(returned), None) => format!("The venue is sending {returned} of that back"),
        (None, Some(returned), Some(_)) => format!(
            "It gives no credit: the venue returned {returned} because that is too small, or the \
             asset is unlisted or at its supply cap"
        ),
        (None, None, Some(_)) => "It gives no credit: the venue has seized it for a debt, or sent \
                                  it back. `tidewater collateral` shows what is free"
            .to_owned(),
        (None, None, None) => {
            "The venue has not heard yet; `tidewater status` shows the link".to_owned()
        }
    };
    let remaining = remaining.unwrap_or(lien.remaining);
    let dates = dates_of(&lien, &trader.client().deployment().protocol);
    let (id, asset) = (lien.id, labels.asset_name(lien.asset));
    let data =
        json!({ "lien": lien, "claim": claim, "returned": returned, "remaining": remaining });
    output.show(&data, format!("Lien {id} holds {remaining} {asset}. {credit}.\n{dates}"))
}

/// A lien's expiry and its end, in words.
fn dates_of(lien: &Lien, protocol: &wire::Protocol) -> String {
    let (expiry, end) = (lien.expiry, lien.ends_at());
    match protocol.span_of(expiry.until(end)) {
        Span(0) => format!("It expires at height {expiry}, and then returns by itself."),
        overtime => format!(
            "It expires at height {expiry}. If the venue has not freed it, it returns by itself \
             {overtime} later, at height {end}."
        ),
    }
}

/// How long a home release may take, where the command's deadline would be too short.
fn time_to_arrive(protocol: &wire::Protocol) -> Option<Span> {
    Some(protocol.span_of(ARRIVAL_HEIGHTS_MIN)).filter(|it| *it > crate::target::DEADLINE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_home_release_gets_ten_paces_once_those_outlast_its_deadline() {
        let at = |pace| time_to_arrive(&wire::Protocol { pace, ..Default::default() });
        assert_eq!(at(Span::seconds(1)), None);
        assert_eq!(at(Span::seconds(2)), Some(Span::seconds(20)));
    }
}
