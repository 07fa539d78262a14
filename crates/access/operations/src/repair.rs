//! Draws up both halves of a link's repair, from public information alone.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use client::{Client, Ledger};
use ledger::{TotalsByOwner, count_between};
use serde_json::Value;
use wire::stream::Consistency;
use wire::*;

use crate::{Card, Error, Result, files};

/// How long a ledger has to say which keys are retired or how its links stand.
const KEYS_WAIT: Duration = Duration::from_secs(3);
/// How long a venue that has just started has to hear its reporters. No report lasts longer by default.
const PRICE_WAIT: Duration = Duration::from_secs(10);
const PRICE_POLL: Duration = Duration::from_millis(100);
/// A repair of another link may rotate this one before the venue runs its half. That must not use up
/// this repair's epoch, or the peer would take the old lanes for the new.
const EPOCHS_AHEAD: u32 = 100;
/// After restores, epochs count the seconds since 2026, up to half of those that a repair may name.
const EPOCHS_DATED_FROM: Stamp = Stamp(1_767_225_600_000_000);
const DATED_EPOCH_MAX: u64 = 1 << 30;
/// The field of a half's file that names its ledger. Every collateral ledger's half has the same peer.
const LEDGER: &str = "ledger";

/// One ledger's end of the link.
pub struct End {
    pub ledger: Ledger,
    pub view: Box<LedgerView>,
    pub link: LinkView,
}

impl End {
    /// Reads both ends of the link between `venue` and `home`.
    pub async fn both(venue: &Ledger, home: &Ledger) -> Result<[Self; 2]> {
        Refusal::unless(home.id() != LedgerId::VENUE, "name a link by its collateral ledger")?;
        Ok([Self::read(venue, home.id()).await?, Self::read(home, venue.id()).await?])
    }

    async fn read(ledger: &Ledger, peer: LedgerId) -> Result<Self> {
        let view = ledger.overview().await?.value;
        let link = view.links.iter().find(|link| link.peer == peer).cloned();
        let link = link.ok_or(Refusal::UnknownLedger { ledger: peer })?;
        Ok(Self { ledger: ledger.clone(), view, link })
    }

    async fn totals(&self) -> Result<TotalsByOwner> {
        let (mut totals, mut after) = (TotalsByOwner::default(), None);
        loop {
            let page = self.ledger.totals(self.link.peer, after).await?.value;
            page.iter().for_each(|it| totals.set(*it));
            if page.len() < PAGE_MAX {
                return Ok(totals);
            }
            after = page.last().copied();
        }
    }

    /// What their owners' liens leave of the debts at a collateral ledger's gate, once that has recovered.
    async fn debts(&self) -> Result<Vec<GateDebt>> {
        crate::reopening::require_recovered(&self.ledger).await?;
        if self.ledger.gate_if_any().await?.is_none() {
            return Ok(vec![]);
        }
        let mut debts = self.ledger.gate_backlog(None).await?.value.debts;
        for GateDebt { owner, asset, amount } in &mut debts {
            let liens = self.ledger.holdings(*owner).await?.value.liens;
            let own = liens.iter().filter(|it| it.asset == *asset);
            own.for_each(|it| *amount -= it.remaining.min(*amount));
        }
        Ok(debts)
    }

    /// The two checkpoints that froze it, if a conflict did.
    pub async fn conflict(&self) -> Result<Option<wire::Conflict>> {
        // Before version 6 there is none, and a replica may not know the query.
        let has_evidence = self.link.frozen.as_ref().is_some_and(|it| it.evidence.is_some());
        if !has_evidence || self.ledger.versions().await?.value.active < wire::Version::V6.number()
        {
            return Ok(None);
        }
        let query = Query::Conflict { peer: self.link.peer };
        match self.ledger.query(query, Consistency::Linearizable).await?.value {
            View::Conflict(conflict) => Ok(conflict.map(|it| *it)),
            _ => Err(Error::invalid("the ledger answered with another view".to_owned())),
        }
    }

    /// Its keys, with those of its own replicas' `cards` in their seats.
    fn keys_with(&self, cards: &[Card]) -> Result<KeySet> {
        let own = cards.iter().filter(|it| it.seat_in(&self.view).is_some());
        Card::seat_keys(&Vec::from_iter(own.cloned()), &self.view, self.link.own_keys)
    }

    /// Whether both ends have run a half with the same keys, but from plans that differ.
    pub fn is_at_odds_with(&self, peer: &Self) -> bool {
        let (own, its) = (&self.link, &peer.link);
        (own.own_keys, own.peer_keys) == (its.peer_keys, its.own_keys)
            && own.lane_epoch != its.lane_epoch
    }

    fn last_epoch(&self) -> u32 {
        self.link.own_epoch.max(self.link.peer_epoch)
    }

    /// Whether it has run its half of a repair to these keys, and `peer` still can. Keys that it
    /// has been handed over to since are not those of that half.
    fn awaits(&self, peer: &Self, own_keys: KeySet, peer_keys: KeySet) -> bool {
        (self.link.own_keys, self.link.peer_keys) == (own_keys, peer_keys)
            && self.link.frozen.is_none()
            && self.link.own_epoch == self.link.lane_epoch
            && self.link.lane_epoch > peer.last_epoch()
    }

    /// Its last half, if repairs of other links have since handed this one over, and nothing else has.
    /// The peer can still run the other half, and then follows those handovers.
    async fn overtaken_half(&self) -> Option<Repair> {
        let handovers = (self.link.own_epoch - self.link.lane_epoch) as usize;
        (handovers > 0 && self.link.lane_epoch > 0 && self.link.frozen.is_none()).then_some(())?;
        let mandates = tokio::time::timeout(KEYS_WAIT, self.ledger.mandates()).await.ok()?.ok()?;
        let repairs =
            mandates.value.iter().filter_map(|it| match it.command.action.operation()? {
                Operation::RepairLink { repair } => Some(**repair),
                _ => None,
            });
        let own = (self.link.peer, self.link.lane_epoch);
        let mut since = Vec::from_iter(repairs.skip_while(|it| (it.peer, it.epoch) != own));
        since.dedup_by_key(|it| it.own_keys);
        (since.len() == 1 + handovers).then(|| since[0])
    }

    /// Refuses own `keys` that either end would refuse, because it has them in force already.
    fn require_new(&self, peer: &Self, keys: &KeySet) -> Result<()> {
        let used = |(end, in_force): (&Self, KeySet)| {
            let seat = keys.0.iter().position(|key| in_force.0.contains(key));
            seat.filter(|_| end.link.shared_keys(&end.view.links) != Some(*keys))
        };
        let ends = [(self, self.link.own_keys), (peer, peer.link.peer_keys)];
        let Some(seat) = ends.into_iter().find_map(used) else { return Ok(()) };
        let (name, how) = (self.ledger.name(), "`tidewater operator new-link-key` makes one");
        Err(Error::invalid(format!(
            "{name} replica {seat} needs a card with a new link key; {how}"
        )))
    }
}

/// The venue's half and the collateral ledger's. `cards` hold a new link key for all ten replicas.
/// The plan is the same after one end has run its half, so the parties need not draw it up together.
pub async fn plan(ends: &[End; 2], cards: &[Card], cash_max: Usd) -> Result<[Repair; 2]> {
    let [venue, home] = ends;
    Refusal::unless(cash_max >= Usd::ZERO, "the limit on cash cannot be negative")?;
    let (venue_keys, home_keys) = (venue.keys_with(cards)?, home.keys_with(cards)?);
    let is_overtaken = venue.overtaken_half().await.is_some_and(|it| {
        (it.own_keys, it.peer_keys) == (venue_keys, home_keys) && it.epoch > home.last_epoch()
    });
    let epoch = if is_overtaken || venue.awaits(home, venue_keys, home_keys) {
        venue.link.lane_epoch
    } else if home.awaits(venue, home_keys, venue_keys) {
        home.link.lane_epoch
    } else {
        venue.require_new(home, &venue_keys)?;
        home.require_new(venue, &home_keys)?;
        let forgotten = epoch_of_restores([&venue.view.restores, &home.view.restores]);
        venue.last_epoch().max(home.last_epoch()).max(forgotten).saturating_add(EPOCHS_AHEAD)
    };
    let half = |end: &End, own_keys, peer_keys| Repair {
        peer: end.link.peer,
        epoch,
        own_keys,
        peer_keys,
        cash_max,
    };
    let halves = [half(venue, venue_keys, home_keys), half(home, home_keys, venue_keys)];
    require_unretired([&venue.ledger, &home.ledger], &halves[0]).await.map(|()| halves)
}

/// If both ends were restored, both may have forgotten a repair. Its epoch still names the lanes in
/// receipts, so the next one counts on from the time of the later restore.
fn epoch_of_restores(restores: [&[Restore]; 2]) -> u32 {
    let [Some(one), Some(other)] = restores.map(<[_]>::last) else { return 0 };
    let elapsed = Duration::from(one.stamp.max(other.stamp).since(EPOCHS_DATED_FROM));
    elapsed.as_secs().min(DATED_EPOCH_MAX) as u32
}

/// Refuses a half that names a key which either end has retired. Each ledger checks its own keys, but
/// cannot know which of its peer's were retired on another link.
pub async fn require_unretired(ends: [&Ledger; 2], half: &Repair) -> Result<()> {
    let ask = async |ledger: &Ledger| {
        let answer = tokio::time::timeout(KEYS_WAIT, ledger.link_keys()).await;
        let keys = answer.ok().and_then(Result::ok).map(|it| *it.value).unwrap_or_default();
        [keys.retired, keys.retired_by_peers].concat()
    };
    let retired = futures::future::join_all(ends.map(ask)).await.concat();
    let is_under_way = async || {
        let [venue, home] = if half.peer == LedgerId::VENUE { [ends[1], ends[0]] } else { ends };
        let end = tokio::time::timeout(KEYS_WAIT, End::read(venue, home.id())).await.ok()?.ok()?;
        let (ran, named) = (end.overtaken_half().await?, [half.own_keys, half.peer_keys]);
        let has_its_keys = named.contains(&ran.own_keys) && named.contains(&ran.peer_keys);
        Some(ran.epoch == half.epoch && has_its_keys)
    };
    let mut keys = half.own_keys.0.iter().chain(&half.peer_keys.0);
    match keys.find(|key| retired.contains(key)) {
        Some(key) if is_under_way().await != Some(true) => Err(Error::invalid(format!(
            "the link key {key} is retired; make a new one with `tidewater operator new-link-key`"
        ))),
        _ => Ok(()),
    }
}

/// Refuses a half whose epoch the other end has used up since the plan was made, so that it can never
/// run its own. Its old lanes would then be signed in this epoch, and be taken for a forgery.
pub async fn require_epoch_free(client: &Client, ledger: LedgerId, half: &Repair) -> Result<()> {
    let peer = client.ledger(half.peer)?;
    let Ok(Ok(other)) = tokio::time::timeout(KEYS_WAIT, End::read(peer, ledger)).await else {
        return Ok(());
    };
    let (name, epoch) = (peer.name(), half.epoch);
    let cause = format_args!(
        "{name} has used epoch {epoch} since this plan was made, and cannot run its half; run \
         `plan-repair` again"
    );
    Ok(Refusal::unless(other.last_epoch() < epoch || other.link.lane_epoch == epoch, cause)?)
}

/// Refuses the venue's `half` if it would rotate another link onto the epoch of a repair whose other
/// half has run, which a plan from under version 2 allows. That peer would take it for a forgery.
pub async fn require_no_epoch_taken(
    client: &Client,
    venue: &LedgerView,
    half: &Repair,
) -> Result<()> {
    let waits = async |link: &LinkView| {
        let home = client.ledger(link.peer).ok()?;
        let view = tokio::time::timeout(KEYS_WAIT, home.overview()).await.ok()?.ok()?.value;
        (view.links.first()?.lane_epoch == link.own_epoch + 1).then(|| home.name())
    };
    let open = venue.links.iter().filter(|it| it.peer != half.peer && it.frozen.is_none());
    let waiting = futures::future::join_all(open.map(waits)).await;
    let Some(name) = waiting.into_iter().flatten().next() else { return Ok(()) };
    let cause = format_args!(
        "{name} has run its half of a repair whose epoch this one would use up; first run the \
         venue's half of that repair, or propose `suspend-link {name}`"
    );
    Err(Refusal::invalid(cause).into())
}

/// Writes a half to a new file. It names its `ledger`.
pub fn write_half(path: &Path, ledger: &Ledger, half: &Repair) -> Result<()> {
    let mut fields = serde_json::to_value(half).expect("every field has a JSON form");
    fields[LEDGER] = ledger.name().into();
    files::create(path, &files::to_json(&fields))
}

/// Reads a half, unless it is another ledger's. One that was written by hand need not say whose it is.
pub fn read_half(path: &Path, ledger: &Ledger, view: &LedgerView) -> Result<Repair> {
    let mut fields: serde_json::Map<String, Value> = files::read_json(path)?;
    let named = fields.remove(LEDGER);
    let half: Repair = serde_json::from_value(fields.into()).map_err(cluster::bad_config(path))?;
    let is_ours = named.is_none_or(|it| it == ledger.name())
        && view.links.iter().any(|link| link.peer == half.peer);
    Refusal::unless(is_ours, "that is another ledger's half of a repair")?;
    Ok(half)
}

/// The most cash that a statement would move, going by both ends' totals and pools at present
/// prices. It is too high by any results and payouts in flight, which a repair only sends again, and
/// may be when a supply cap is nearly full. Relatives may pay any part of a debt at the gate.
///
/// It is [`Error::Invalid`] if the venue has no sure price for units that differ, as after a restore
/// that no report has followed. The venue would refuse the statement.
pub async fn cash_at_stake([venue, home]: &[End; 2]) -> Result<Usd> {
    let (debts, supplies) = (home.debts().await?, home.ledger.supply().await?.value);
    let differences = venue.totals().await?.differences(&home.totals().await?);
    let (listings, risk) = (venue.ledger.listings().await?.value, venue.ledger.risk().await?.value);
    let ignores_caps = runs(&venue.ledger, Change::RepairKeepsValues).await?;
    let held_seizures =
        venue.ledger.query(Query::HeldSeizures { after: None }, Consistency::Linearizable).await;
    // Version 3 holds none, and refuses the query.
    let holds_units = held_seizures.is_ok_and(|it| it.value != View::HeldSeizures(vec![]));
    let listed = listings.assets.iter().filter(|it| it.asset.ledger == home.ledger.id());
    // Either ledger may have forgotten an asset that the other knows.
    let assets = supplies.iter().map(|it| &it.asset).chain(listed.clone().map(|it| &it.asset));
    let mut cash = 0_i128;
    for (id, name) in BTreeMap::from_iter(assets.map(|it| (it.id, &it.name))) {
        let (listed, held) = (
            listed.clone().find(|it| it.asset.id == id),
            supplies.iter().find(|it| it.asset.id == id),
        );
        if let Some(Supply { asset, .. }) = held {
            let cause =
                format_args!("asset {id} is {name} at the venue, and {} on its ledger", asset.name);
            Refusal::unless(asset.name == *name, cause)?;
        }
        let booked = listed.and(risk.assets.get(id.index()));
        let (mut units, mut owed, mut unseized) = (0, 0, 0);
        let debts = debts.iter().filter(|it| it.asset == id).map(|it| (it.owner, it.amount.wide()));
        let mut debts = BTreeMap::from_iter(debts);
        let unpooled = (debts.values().sum::<i128>() - held.map_or(0, |it| it.pool.wide())).max(0);
        for (own, stated) in differences.iter().filter(|(own, _)| own.asset == id) {
            let seized = count_between(own.seized, stated.seized);
            let unpaid = count_between(stated.paid, own.paid);
            let debt = debts.remove(&own.owner).unwrap_or(0);
            units += seized.abs() + unpaid.abs().max((unpaid - debt).abs());
            owed += seized + unpaid;
            unseized += (-seized).max(0);
        }
        units += debts.values().sum::<i128>();
        // Held units whose seizure the ledger forgot are listed twice, as not seized and as not returned.
        units += if holds_units { unseized } else { 0 };
        // An asset with no cap yet counts nothing of its pool.
        if let Some(booked) = booked.filter(|it| {
            it.supply_cap > Amount::ZERO || listed.is_some_and(|it| it.price.is_some())
        }) {
            let unexplained = held.map_or(0, |it| it.pool.wide()) - booked.pool.wide() - owed;
            // Before version 5, the fund is charged for what finds no room, once seizures that never
            // ran are claims again.
            let no_room = if ignores_caps { 0 } else { owed + unseized - booked.room.wide() };
            units += unexplained.abs().max((unexplained + unpooled).abs()).max(no_room);
        }
        if units > 0 {
            let price = repair_price(&venue.ledger, name, listed).await?;
            cash = cash.saturating_add(units.saturating_mul(price.wide()) / MICRO);
        }
    }
    Ok(Usd(cash))
}

/// The price at which a repair would value an asset.
async fn repair_price(venue: &Ledger, name: &str, listed: Option<&ListedAsset>) -> Result<Price> {
    let unvalued = "so it cannot value the lost seizures and payouts";
    let Some(id) = listed.filter(|it| it.price.is_some()).map(|it| it.asset.id) else {
        return Err(Error::invalid(format!(
            "the venue has no price for {name}, {unvalued}; list it, and report its price"
        )));
    };
    let is_exact = runs(venue, Change::RepairKeepsValues).await?;
    let deadline = Instant::now() + PRICE_WAIT;
    loop {
        let price = if is_exact {
            venue.repair_prices().await?.value.iter().find(|it| it.asset == id).map(|it| it.price)
        } else {
            // Earlier versions would apply the statement at a backup's price, or a suspect one.
            let assets = venue.listings().await?.value.assets;
            assets.get(id.index()).filter(|it| it.doubt.is_none()).and_then(|it| it.price)
        };
        match price {
            Some(price) => return Ok(price),
            None if Instant::now() >= deadline => break,
            None => tokio::time::sleep(PRICE_POLL).await,
        }
    }
    let first = if is_exact { "" } else { "activate the newest version of the rules, " };
    Err(Error::invalid(format!(
        "the venue's price for {name} is suspect, or only its backup's, {unvalued}; {first}start \
         its reporters, and propose `confirm-price` if it has moved far"
    )))
}

/// The last statement of `ledger` that `venue` received, with all its differences.
pub async fn last_statement(venue: &Ledger, ledger: LedgerId) -> Result<StatementPage> {
    let mut whole = venue.statement(ledger, 0).await?.value;
    while whole.statement.is_some_and(|it| it.differences > whole.differences.len() as u64) {
        let page = venue.statement(ledger, whole.differences.len() as u64).await?.value;
        let is_same = page.statement == whole.statement && !page.differences.is_empty();
        Refusal::unless(is_same, "another repair ended meanwhile; ask again")?;
        whole.differences.extend(page.differences);
    }
    Ok(whole)
}

/// All the shortfalls that await the operators of `venue`.
pub async fn shortfalls(venue: &Ledger) -> Result<ShortfallPage> {
    let mut all = ShortfallPage::default();
    let mut has_more = runs(venue, Change::RepairNamesLosses).await?;
    while has_more {
        let page = venue.shortfalls(all.shortfalls.last().map(|it| it.account)).await?.value;
        (has_more, all.unrepaired) = (page.shortfalls.len() == PAGE_MAX, page.unrepaired);
        all.shortfalls.extend(page.shortfalls);
    }
    Ok(all)
}

async fn runs(ledger: &Ledger, change: Change) -> Result<bool> {
    Ok(ledger.versions().await?.value.active >= change.since().number())
}
