//! The payments that a gate has made and that a backup lacks, by what the ledger's observers say.
//!
//! A replica shows a payment only once some observer has it, so all of them together know of each one.
//! A restore that loses a payment revives its units, and the gate's recovery must then find them again.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use client::{Endpoint, Summary};
use futures::future::join_all;
use ledger::{Ledger, Rules};
use serde::Serialize;
use tokio::time::timeout;
use wire::{
    Amount, AssetId, Event, GateEntry, GateEntryKind, GatePhase, GateView, Key, LedgerId, Query,
    Redemption, Restore, View,
};

use crate::observers::{ANSWER_TIME_MAX, overview, query};

/// A message names this many payments, and counts the rest.
const NAMED_MAX: usize = 50;

/// A redemption that the outside has paid, or may pay. A restore makes it its owner's debt.
#[derive(Clone, Debug, Serialize)]
pub struct LostPayment {
    pub redemption: u64,
    pub owner: Key,
    pub asset: AssetId,
    pub amount: Amount,
}

impl From<&Redemption> for LostPayment {
    fn from(&Redemption { id, owner, asset, amount, .. }: &Redemption) -> Self {
        Self { redemption: id, owner, asset, amount }
    }
}

/// What a restore would lose of its ledger's gate.
#[derive(Debug, Default, Serialize)]
pub struct GateLoss {
    /// Whether the ledger has a gate and the backup has none.
    pub lacks_gate: bool,
    pub payments: Vec<LostPayment>,
    /// The address of the observer that knows of the most.
    pub newest_copy: Option<String>,
    /// The observers that may know of more: they did not answer, lack some records, or are in a recovery.
    pub unheard: Vec<String>,
    /// Whether there is a gate, and the list of servers has no observer to ask.
    pub lists_no_observer: bool,
    #[serde(skip)]
    asset_names: BTreeMap<AssetId, String>,
}

/// What a backup knows of its gate.
struct Known<'a> {
    last: u64,
    restores: &'a [Restore],
    /// It has the outcome of every earlier slot.
    next_slot: u64,
    /// The redemptions that it has burned, and not seen paid.
    unpaid: BTreeSet<u64>,
}

/// What one observer knows that the backup does not.
#[derive(Default)]
struct Heard {
    has_gate: bool,
    payments: BTreeMap<u64, LostPayment>,
    is_whole: bool,
}

impl GateLoss {
    pub(crate) async fn find<R: Rules>(ledger: &client::Ledger, backup: &Ledger<R>) -> Self {
        if ledger.id() == LedgerId::VENUE {
            return Self::default();
        }
        let gate = if let Ok(View::Gate(gate)) = backup.query(&Query::Gate) { gate } else { None };
        let mut unpaid =
            BTreeSet::from_iter(gate.iter().flat_map(|it| issued(it, 0)).map(|it| it.id));
        if let Ok(View::GateBacklog(backlog)) = backup.query(&Query::GateBacklog { owner: None }) {
            unpaid.extend(backlog.queued.iter().map(|it| it.id));
        }
        let next_slot = gate.as_ref().map_or(0, |it| it.progress.next_slot);
        let known =
            Known { last: backup.last().number, restores: backup.restores(), next_slot, unpaid };

        let observers = ledger.observers().await;
        let heard = join_all(observers.iter().map(|it| known.ask(ledger, it))).await;
        let has_gate = gate.is_some() || heard.iter().any(|it| it.has_gate);
        let all = || observers.iter().map(|it| it.address.clone()).zip(&heard);
        let newest =
            all().filter(|it| !it.1.payments.is_empty()).max_by_key(|it| it.1.payments.len());
        let payments = BTreeMap::from_iter(heard.iter().flat_map(|it| it.payments.clone()));
        let supplies = match backup.query(&Query::Supply) {
            Ok(View::Supply(supplies)) => supplies,
            _ => vec![],
        };
        Self {
            lacks_gate: has_gate && gate.is_none(),
            payments: payments.into_values().collect(),
            newest_copy: newest.map(|it| it.0),
            unheard: all().filter(|it| has_gate && !it.1.is_whole).map(|it| it.0).collect(),
            lists_no_observer: has_gate && observers.is_empty(),
            asset_names: supplies.into_iter().map(|it| (it.asset.id, it.asset.name)).collect(),
        }
    }

    /// Whether no payment is lost, and every observer has said so.
    pub fn is_harmless(&self) -> bool {
        self.payments.is_empty() && self.unheard.is_empty() && !self.lists_no_observer
    }
}

impl fmt::Display for GateLoss {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        if let Some(observer) = &self.newest_copy {
            writeln!(
                out,
                "The backup lacks {} of the gate's payments, which the observer at {observer} has. Each \
                 becomes its owner's debt, and others bear whatever that owner cannot pay:",
                self.payments.len()
            )?;
        }
        for LostPayment { redemption, owner, asset, amount } in self.payments.iter().take(NAMED_MAX)
        {
            let name = self.asset_names.get(asset).cloned().unwrap_or(format!("of asset {asset}"));
            writeln!(out, "  {owner} owes {amount} {name} for redemption {redemption}")?;
        }
        if let more @ 1.. = self.payments.len().saturating_sub(NAMED_MAX) {
            writeln!(out, "  and {more} more")?;
        }
        if self.lists_no_observer {
            writeln!(
                out,
                "The list of servers beside the deployment file has no observer to ask about payments."
            )?;
        }
        self.unheard.iter().try_for_each(|observer| {
            writeln!(
                out,
                "The observer at {observer} may have payments that the backup lacks, but it does not \
                 answer, lacks some records or has yet to recover from an earlier restore."
            )
        })
    }
}

impl Known<'_> {
    async fn ask(&self, ledger: &client::Ledger, observer: &Endpoint) -> Heard {
        let mut heard = Heard::default();
        heard.is_whole = self.hear(ledger, observer, &mut heard).await == Some(true);
        heard.payments.retain(|id, _| !self.unpaid.contains(id));
        heard
    }

    /// Gives `None` if the observer falls silent, and otherwise says whether it had every record.
    async fn hear(
        &self,
        ledger: &client::Ledger,
        observer: &Endpoint,
        heard: &mut Heard,
    ) -> Option<bool> {
        let (at, View::Gate(gate)) = query(ledger, observer, Query::Gate).await? else {
            return None;
        };
        let Some(gate) = gate else { return Some(true) };
        heard.has_gate = true;
        heard.payments.extend(issued(&gate, self.next_slot).map(|it| (it.id, it.into())));
        // An earlier restore has taken back the slots of payments that may have run, and that the gate has
        // yet to read of. So may it have lost some altogether.
        let has_read = !matches!(gate.progress.phase, GatePhase::Unconfirmed | GatePhase::Reading);
        if gate.progress.phase.is_recovering() {
            let backlog = query(ledger, observer, Query::GateBacklog { owner: None }).await?.1;
            let View::GateBacklog(backlog) = backlog else { return None };
            heard.payments.extend(backlog.queued.iter().map(|it| (it.id, it.into())));
        }
        if gate.progress.next_slot <= self.next_slot.max(gate.terms.first_slot) {
            return Some(has_read);
        }
        let restores = overview(ledger, observer).await?.restores;
        let reader = ledger.summaries(self.last_shared(&restores), restores.last().copied());
        let (mut reader, mut is_whole) = (reader.only_from(observer.clone()), has_read);
        while reader.position() < at.number {
            match timeout(ANSWER_TIME_MAX, reader.next()).await.ok()? {
                Ok(Summary::Record(record, _)) => {
                    let paid = record.effects.events.iter().filter_map(|it| self.payment_in(it));
                    heard.payments.extend(paid.map(|it| (it.redemption, it)));
                }
                Err(client::Error::Refused(wire::Refusal::RecordsGone { oldest }))
                    if oldest > reader.position() =>
                {
                    is_whole = false;
                    reader.skip_to(oldest);
                }
                _ => return None,
            }
        }
        Some(is_whole)
    }

    /// The backup's last block that a history with these `restores` has too.
    fn last_shared(&self, restores: &[Restore]) -> u64 {
        let is_shared = |it: &&Restore| self.restores.contains(it) && restores.contains(it);
        let unshared = self.restores.iter().chain(restores).filter(|it| !is_shared(it));
        unshared.map(|it| it.kept).fold(self.last, u64::min)
    }

    fn payment_in(&self, event: &Event) -> Option<LostPayment> {
        let Event::Gate { entry } = event else { return None };
        let GateEntry { kind, owner, asset, amount, number, slot, .. } = **entry;
        let is_paid =
            matches!(kind, GateEntryKind::RedemptionPaid | GateEntryKind::RedemptionForgotten);
        let payment = LostPayment { redemption: number?, owner: owner?, asset, amount };
        (is_paid && slot? >= self.next_slot).then_some(payment)
    }
}

/// The redemptions that have the slot `first`, or a later one.
fn issued(gate: &GateView, first: u64) -> impl Iterator<Item = &Redemption> {
    gate.slots.iter().filter(move |it| it.slot >= first).filter_map(|it| it.purpose.redemption())
}
