//! `extend --all` and `release --all`.

use std::collections::BTreeMap;

use client::{Error, LienWhereabouts, Reading, Trader, Whereabouts};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};
use wire::{Amount, AssetId, LienId, Refusal, Span, Usd};

use super::account::require_answers;
use super::{Labels, READ_WAIT, names, show};
use crate::failure::{Failure, Outcome};
use crate::output::Output;

/// One lien, or all.
#[derive(clap::Args)]
pub struct Selection {
    /// The lien, as `tidewater collateral` lists it
    #[arg(required_unless_present = "all")]
    pub lien: Option<LienId>,
    /// Every lien of yours
    #[arg(long, conflicts_with = "lien")]
    all: bool,
    /// With --all: only the liens on this asset
    #[arg(long, conflicts_with = "lien")]
    asset: Option<String>,
}

/// Commands that failed, in the order that they were sent.
#[derive(Default)]
struct Failures(Vec<(LienId, Error)>);

pub async fn survey(owner: &Trader) -> Whereabouts {
    client::whereabouts(owner.client(), owner.key(), READ_WAIT).await
}

/// The venue cannot release a lock that it has not heard of, so this waits a moment for any such.
pub async fn survey_to_release(owner: &Trader) -> Whereabouts {
    let deadline = Instant::now() + READ_WAIT;
    loop {
        let all = survey(owner).await;
        if require_proven(&all.liens).is_ok() || Instant::now() >= deadline {
            return all;
        }
        sleep(READ_WAIT / 60).await;
    }
}

pub fn require_proven(liens: &[LienWhereabouts]) -> Outcome {
    let locking = liens.iter().find(|it| it.in_flight.is_some_and(|it| it.locking > Amount::ZERO));
    let Some(LienWhereabouts { id, .. }) = locking else { return Ok(()) };
    let why = format!("a lock on lien {id} has not reached the venue, and stays; try again later");
    Err(Failure::new("unreachable", why))
}

impl Selection {
    /// The selected liens, soonest to expire first, and how each ledger answered.
    async fn find(&self, trader: &Trader) -> Outcome<(Vec<LienWhereabouts>, Vec<Reading>)> {
        self.among(trader, survey(trader).await).await
    }

    async fn among(
        &self,
        trader: &Trader,
        mut all: Whereabouts,
    ) -> Outcome<(Vec<LienWhereabouts>, Vec<Reading>)> {
        if let Some(name) = &self.asset {
            let asset = names::held_asset(trader.client(), name).await?;
            all.liens.retain(|it| it.asset == asset.id);
            all.ledgers.retain(|it| it.ledger == asset.ledger || it.ledger.index() == 0);
        }
        all.liens.sort_by_key(|it| it.time_left);
        Ok((all.liens, all.ledgers))
    }

    pub async fn extend(&self, trader: &Trader, life: Span, output: Output) -> Outcome {
        let (mut liens, ledgers) = self.find(trader).await?;
        liens.retain(|it| it.lien.is_some());
        let sooner = liens.iter().filter(|it| it.time_left < Some(life)).map(|it| it.id);
        let (mut extended, mut failures) = (vec![], Failures::default());
        for (lien, result) in trader.extend_each(&Vec::from_iter(sooner), life).await {
            match result {
                Ok(_) => extended.push(lien),
                Err(Error::Refused(Refusal::ExpiryNotLater)) => {}
                Err(error) => failures.0.push((lien, error)),
            }
        }
        let longer = liens.len() - extended.len() - failures.0.len();
        let mut text = format!("Extended {} to {life}.", show::liens(extended.len()));
        if longer > 0 {
            text += &format!(" Left {} with at least that long to live.", show::liens(longer));
        }
        output.show(&json!({ "extended": extended, "failed": failures.json() }), text)?;
        let outcome = failures.require_none().and(require_answers(&ledgers[1..]));
        outcome.map_err(|it| it.after(!extended.is_empty()))
    }

    pub async fn release(
        &self,
        trader: &Trader,
        seize_max: Option<Usd>,
        output: Output,
    ) -> Outcome {
        let (liens, ledgers) = self.among(trader, survey_to_release(trader).await).await?;
        if ledgers[0].at.is_none() {
            require_answers(&ledgers[..1])?;
        }
        let claimed = Vec::from_iter(liens.iter().filter(|it| it.claim.is_some()));
        let ids = Vec::from_iter(claimed.iter().map(|it| it.id));
        let (mut sums, mut failures) = (BTreeMap::<AssetId, Amount>::new(), Failures::default());
        let (mut released, mut seizures) = (vec![], vec![]);
        for ((lien, result), it) in
            super::next_report::release_each(trader, &ids, seize_max).await.into_iter().zip(claimed)
        {
            match result {
                Ok(done) => {
                    let sum = sums.entry(it.asset).or_default();
                    sum.0 = sum.0.saturating_add(done.amount.0);
                    released
                        .push(json!({ "lien": lien, "asset": it.asset, "amount": done.amount }));
                    seizures.extend(done.seizures);
                }
                // Margin needs it, or an earlier release has seized all of it.
                Err(Error::Refused(
                    Refusal::MarginShort { .. }
                    | Refusal::BelowMinimum { .. }
                    | Refusal::UnknownLien { .. },
                )) => {}
                Err(error) => failures.0.push((lien, error)),
            }
        }
        let (left, labels) =
            tokio::join!(self.once_returned(trader), Labels::read(trader.client()));
        let sums = sums.iter().map(|(asset, sum)| format!("{sum} {}", labels.asset_name(*asset)));
        let sums = sums.reduce(|all, sum| format!("{all}, {sum}"));
        let place = match left {
            None => "Some of it is still on its way back to you.".to_owned(),
            Some(count) => format!("That leaves {}.", show::liens(count)),
        };
        let mut sections = vec![match sums {
            Some(sums) => format!("Released {sums} from {}. {place}", show::liens(released.len())),
            None => "Nothing was released.".to_owned(),
        }];
        sections.extend(show::seized_first(&seizures, &labels));
        let data = json!({
            "released": released, "seizures": seizures, "failed": failures.json(), "arrived": left.is_some(),
        });
        output.show(&data, sections.join("\n\n"))?;
        let outcome =
            failures.require_none().and(require_answers(&ledgers[..1])).and(require_proven(&liens));
        outcome.map_err(|it| it.after(!released.is_empty()))
    }

    /// How many liens are left once no release is in flight, if that takes only a moment.
    async fn once_returned(&self, trader: &Trader) -> Option<usize> {
        let returned = async {
            loop {
                let (liens, _) = self.find(trader).await.ok()?;
                if liens.iter().all(|it| it.in_flight == Some(Default::default())) {
                    return Some(liens.len());
                }
                sleep(READ_WAIT / 60).await;
            }
        };
        timeout(READ_WAIT, returned).await.ok()?
    }
}

impl Failures {
    fn json(&self) -> Vec<Value> {
        self.0.iter().map(|(lien, error)| json!({ "lien": lien, "code": error.code() })).collect()
    }

    /// Fails as the first command whose outcome is unknown did, or else as the first.
    fn require_none(self) -> Outcome {
        let count = show::liens(self.0.len());
        let first = self
            .0
            .into_iter()
            .min_by_key(|(_, it)| !matches!(it, Error::Unknown { .. } | Error::Protocol { .. }));
        let Some((lien, error)) = first else { return Ok(()) };
        Err(Failure::from(error).of(format_args!("it failed for {count}, such as {lien}")))
    }
}
