//! Finds a seizure or a breach in an account's history, and says why it happened.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

use crate::working::{Calculation, passes_debt, working};
use crate::{Entry, Error, Filter, History, Kind, Names};

/// What to explain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Incident {
    Seizure(SeizureId),
    Breach {
        block: u64,
    },
    /// The account's latest seizure or breach.
    Latest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The venue's block.
    pub block: u64,
    pub stamp: Stamp,
    /// `None` for a breach.
    pub seizure: Option<Seizure>,
    /// Whether the seizure reached its lien in time, once that is known.
    pub executed: Option<bool>,
    pub figures: Option<Box<Figures>>,
    /// What happened and why, a sentence at a time.
    pub summary: Vec<String>,
    pub steps: Vec<Calculation>,
}

impl History {
    /// `None` if the history has no such incident.
    pub fn explain(&self, account: Key, incident: Incident) -> Result<Option<Explanation>, Error> {
        let (mut seizure, mut breach, mut results) = (None, None, vec![]);
        if !matches!(incident, Incident::Breach { .. }) {
            seizure = self.newest(account, Filter::of_kind(Kind::Seizure), |entry| match entry
                .event
            {
                Event::Seizure { seizure, .. } => {
                    !matches!(incident, Incident::Seizure(id) if id < seizure.id)
                }
                Event::SeizureSettled { seizure, executed, .. } => {
                    if incident == Incident::Latest || incident == Incident::Seizure(seizure.id) {
                        results.push((seizure.id, executed));
                    }
                    false
                }
                _ => false,
            })?;
        }
        if !matches!(incident, Incident::Seizure(_)) {
            breach = self.newest(account, Filter::of_kind(Kind::Breach), |entry| {
                matches!(entry.event, Event::Breach { .. })
                    && !matches!(incident, Incident::Breach { block } if block < entry.block)
            })?;
        }
        let Some(Entry { block, stamp, event, .. }) =
            seizure.into_iter().chain(breach).max_by_key(|entry| entry.id)
        else {
            return Ok(None);
        };
        let (found, seizure, figures) = match event {
            Event::Seizure { seizure, figures, .. } => {
                (Incident::Seizure(seizure.id), Some(seizure), figures)
            }
            Event::Breach { figures, .. } => (Incident::Breach { block }, None, figures),
            _ => unreachable!("only those were looked for"),
        };
        if incident != found && incident != Incident::Latest {
            return Ok(None);
        }
        let result = results.iter().find(|(id, _)| Incident::Seizure(*id) == found);
        let (executed, names) = (result.map(|(_, executed)| *executed), self.names()?);
        let steps = figures.as_ref().map(|it| working(it, seizure.as_ref(), &names));
        let mut summary = summary(seizure, executed, figures.as_deref(), &names);
        if let Some(held) = seizure.filter(|it| it.reason == SeizureReason::Held) {
            summary.extend(self.end_of_hold(account, &held, &names)?);
        } else if seizure.is_some() && self.was_bankrupt_in(account, block)? {
            summary.push(format!(
                "The account was bankrupt, so in block {block} its positions were closed at their \
                 bankruptcy prices. The explanation of its breach has the figures from before that."
            ));
        }
        Ok(Some(Explanation {
            block,
            stamp,
            seizure,
            executed,
            figures,
            summary,
            steps: steps.unwrap_or_default(),
        }))
    }

    /// What became of a held seizure's units, if their price is known by now.
    fn end_of_hold(
        &self,
        account: Key,
        held: &Seizure,
        names: &Names,
    ) -> Result<Option<String>, Error> {
        let found =
            self.newest(account, Filter::of_kind(Kind::Seizure), |entry| match entry.event {
                Event::HeldSettled { seizure: id, .. }
                | Event::Seizure { seizure: Seizure { id, .. }, .. } => id == held.id,
                _ => false,
            })?;
        let Some(Entry { block, event: Event::HeldSettled { kept, returned, .. }, .. }) = found
        else {
            return Ok(None);
        };
        let name = names.asset(held.asset);
        Ok(Some(format!(
            "In block {block}, the venue kept {kept} {name} and sent {returned} back."
        )))
    }

    fn was_bankrupt_in(&self, account: Key, block: u64) -> Result<bool, Error> {
        let found = self.newest(account, Filter::of_kind(Kind::Breach), |entry| {
            entry.block <= block && matches!(entry.event, Event::Bankruptcy { .. })
        })?;
        Ok(found.is_some_and(|entry| entry.block == block))
    }
}

fn summary(
    seizure: Option<Seizure>,
    executed: Option<bool>,
    figures: Option<&Figures>,
    names: &Names,
) -> Vec<String> {
    let mut sentences = match seizure {
        None => vec!["The account was found in breach.".to_owned()],
        Some(Seizure { id, lien, asset, amount, reason: reason @ SeizureReason::Held, .. }) => {
            let name = names.asset(asset);
            let taken = format!(
                "Seizure {id} took {amount} {name} of lien {lien}, to hold for the account."
            );
            let mut sentences = vec![taken, why(reason).to_owned()];
            if executed == Some(false) {
                sentences.push("The lien had expired, so nothing left it.".to_owned());
            }
            return sentences;
        }
        Some(it @ Seizure { id, lien, asset, amount, value, .. })
            if figures.is_some_and(|figures| passes_debt(&it, figures)) =>
        {
            let name = names.asset(asset);
            vec![
                format!(
                    "Seizure {id} took {amount} {name} of lien {lien}, and added ${value} to the account's cash."
                ),
                "The claim had lapsed, so it also paid for positions that could not be closed \
                 or for seizures that may be late. What is not owed stays the account's."
                    .to_owned(),
            ]
        }
        Some(Seizure { id, lien, asset, amount, value, reason }) => vec![
            format!(
                "Seizure {id} took {amount} {} of lien {lien}, and paid ${value} of debt.",
                names.asset(asset)
            ),
            why(reason).to_owned(),
        ],
    };
    sentences.push(match figures {
        Some(Figures { equity, requirement, debt, .. }) => format!(
            "It owed ${debt}, and had {}${} of equity against ${requirement} of maintenance margin.",
 if *equity < Usd::ZERO { "-" } else { "" }, Usd(equity.0.abs())
        ),
        None => "It ran under version 1 of the rules, which recorded no figures.".to_owned(),
    });
    if executed == Some(false) {
        sentences
            .push("The lien had expired, so nothing left it and the debt came back.".to_owned());
    }
    sentences
}

fn why(reason: SeizureReason) -> &'static str {
    match reason {
        SeizureReason::Breach => {
            "The account was in breach, and liquidation first seizes what is owed."
        }
        SeizureReason::Release => {
            "The account asked for a release, which first seizes what is owed."
        }
        SeizureReason::Lapse => {
            "One of the account's claims had lapsed, which seizes what is owed."
        }
        SeizureReason::Settlement => {
            "Settlement seizes what each account owes, losses on open positions included."
        }
        SeizureReason::PoolShort => {
            "The pool was short of a payout, and called in the account's debt without a fee."
        }
        SeizureReason::Held => {
            "A fall in its price had been reported, and not yet confirmed. At that price, the \
             seizure before this one needed these units too. Those that the true price does not \
             require are sent back."
        }
        SeizureReason::Chosen => "The account chose to pay from this lien.",
    }
}
