//! What a keeper should do, given what the ledgers say. Nothing here sends or waits.

use std::collections::BTreeMap;

use client::{LienWhereabouts, Whereabouts};
use wire::*;

use super::sent::Progress;
use crate::commands::trader::credit::{credit_each, withheld_credit};

/// A smaller top-up is not worth its command, and the venue returns a new lien under a cent.
const TOP_UP_MIN: Usd = Usd::whole(1);

/// When to top up and how far, in multiples of maintenance margin.
#[derive(Clone, Copy, clap::Args)]
pub struct Cover {
    /// Top up when equity falls below this multiple of maintenance margin
    #[arg(long, value_name = "TIMES", default_value = "2", value_parser = multiple)]
    pub below: Rate,
    /// Top up to this multiple
    #[arg(long, value_name = "TIMES", default_value = "3", value_parser = multiple)]
    pub to: Rate,
}

fn multiple(text: &str) -> Result<Rate, String> {
    let rate = text.parse().ok().filter(|it| (Rate::ONE..=Rate::whole(1_000)).contains(it));
    rate.ok_or_else(|| "it must be a number from 1 to 1000".to_owned())
}

/// One look at the account, while the venue answers.
pub struct Situation {
    /// Its `keepers` are only this key's approvals.
    pub all: Whereabouts,
    pub margin: Margin,
    pub assets: Vec<ListedAsset>,
    /// The ledgers from which a lock would soon give credit.
    pub fresh: Vec<LedgerId>,
    pub protocol: Protocol,
    /// The venue's clock.
    pub now: Stamp,
    /// Where the keeper's earlier top-ups are.
    pub own: BTreeMap<AssetId, Progress>,
    /// The ledgers whose credit is expected back, if the venue withholds it after its own power cut.
    pub recent: Vec<LedgerId>,
    /// Whether that of the others still is.
    pub expects_withheld: bool,
}

#[derive(Clone, Copy)]
pub struct TopUp {
    pub asset: AssetId,
    /// `None` if it needs a new one.
    pub lien: Option<LienId>,
    pub amount: Amount,
    pub life: Span,
    pub credit: Usd,
}

impl Cover {
    /// How far `equity` is from the target, once it is below the trigger. An account with no
    /// positions has nothing to save.
    pub fn shortfall(self, equity: Usd, maintenance: Usd) -> Usd {
        let times = |rate: Rate| Usd(maintenance.0 * rate.wide() / MICRO);
        match maintenance > Usd::ZERO && equity < times(self.below) {
            true => times(self.to) - equity,
            false => Usd::ZERO,
        }
    }

    /// Whether equity has fallen over halfway from the trigger to a breach.
    pub fn is_urgent(self, margin: Margin) -> bool {
        let halfway = Self { below: Rate((self.below.0 + Rate::ONE.0) / 2), ..self };
        halfway.shortfall(margin.equity, margin.maintenance) > Usd::ZERO
    }
}

/// A lien is renewed when it has half of the time for which a renewal backs new risk.
pub fn notice(keeper: &Keeper, protocol: Protocol) -> Span {
    Span(keeper.lien_life_max.0.saturating_sub(protocol.span_of(protocol.backing_window()).0) / 2)
}

pub fn due_for_renewal(all: &Whereabouts, keeper: &Keeper, protocol: Protocol) -> Vec<LienId> {
    let least = Span(keeper.lien_life_max.0 - notice(keeper, protocol).0);
    live(all, keeper.asset).filter(|it| it.time_left < Some(least)).map(|it| it.id).collect()
}

/// Orders assets by what they cost their owner if they are seized.
pub fn cost(asset: &Asset) -> (Rate, Rate) {
    (asset.conversion_fee, asset.haircut)
}

pub fn live(all: &Whereabouts, asset: AssetId) -> impl Iterator<Item = &LienWhereabouts> {
    all.liens.iter().filter(move |it| it.asset == asset && it.lien.is_some())
}

impl Situation {
    /// What is on its way over a fresh link counts, so that it is not sent twice. Over a stale one,
    /// only a top-up of a moment ago does. Withheld credit counts while it is expected back.
    pub fn shortfall(&self, cover: Cover) -> Usd {
        self.shortfall_with(
            cover,
            if self.expects_withheld { self.long_withheld() } else { Usd::ZERO },
        )
    }

    /// Whether a top-up would be tried now, but for credit that has long been withheld.
    pub fn awaits_withheld(&self, cover: Cover) -> bool {
        let is_covered = self.shortfall(cover) == Usd::ZERO;
        is_covered && !self.fresh.is_empty() && self.shortfall_with(cover, Usd::ZERO) > Usd::ZERO
    }

    fn shortfall_with(&self, cover: Cover, long_withheld: Usd) -> Usd {
        let on_its_way = |asset: &Asset| match self.fresh.contains(&asset.ledger) {
            true => self.arriving(asset.id),
            false => self.own.get(&asset.id).map_or(0, |it| it.awaited),
        };
        let credit = |it: &ListedAsset| Some(Usd(on_its_way(&it.asset) * credit_each(it)? / MICRO));
        let arriving: Usd = self.assets.iter().filter_map(credit).sum();
        let withheld = long_withheld + self.withheld(|ledger| self.recent.contains(ledger));
        cover.shortfall(self.margin.equity + arriving + withheld, self.margin.maintenance)
    }

    /// The credit that is withheld on links that have long been silent.
    pub fn long_withheld(&self) -> Usd {
        self.withheld(|ledger| !self.recent.contains(ledger))
    }

    fn withheld(&self, on: impl Fn(&LedgerId) -> bool) -> Usd {
        let claims = self.all.liens.iter().filter(|it| on(&it.id.ledger)).filter_map(|it| it.claim);
        withheld_credit(claims, &self.assets)
    }

    /// The millionths of `asset` on their way to the venue. The ledgers are read one after another, so
    /// the keeper's own count is the least.
    pub fn arriving(&self, asset: AssetId) -> i128 {
        let listed = live(&self.all, asset).filter_map(|it| Some(it.in_flight?.locking.wide()));
        let own = self.own.get(&asset).copied().unwrap_or_default();
        own.crossing.max(listed.sum()) + own.awaited
    }

    /// The approvals to top up from: first the asset that costs least if it is seized.
    pub fn cheapest_first(&self) -> Vec<Keeper> {
        let terms = |it: &Keeper| self.assets.get(it.asset.index()).map(|it| &it.asset);
        let mut keepers = self.all.keepers.clone();
        keepers.sort_by_key(|it| terms(it).map(cost));
        keepers
    }

    /// As much toward `short` as one asset's budget and free funds allow, and the `room` under its
    /// cap. What the venue sends back is still taken off the budget.
    pub fn top_up(&self, keeper: &Keeper, short: Usd, room: Amount) -> Option<TopUp> {
        let &Keeper { asset, budget, lien_life_max: life, .. } = keeper;
        let listed = self.assets.get(asset.index())?;
        if short <= Usd::ZERO || !listed.fresh || !self.fresh.contains(&listed.asset.ledger) {
            return None;
        }
        let each = credit_each(listed)?;
        let needed = (short.max(TOP_UP_MIN).0 * MICRO + each - 1) / each;
        let own = self.own.get(&asset).copied().unwrap_or_default();
        // If both ran, one shortfall would be met twice from this asset.
        if own.is_overdue {
            return None;
        }
        let funds = self.free(asset).min(budget).wide() - own.awaited;
        let amount =
            Amount(needed.min(funds).min(room.wide() - self.arriving(asset)).max(0) as u64);
        let credit = Usd(amount.wide() * each / MICRO);

        let height =
            self.all.ledgers.iter().find(|it| it.ledger == listed.asset.ledger)?.at?.height;
        let latest = height.plus(self.protocol.heights_ceil(life));
        let allowed = live(&self.all, asset).filter(|it| it.expiry <= latest);
        let lien = allowed.max_by_key(|it| it.expiry).map(|it| it.id);
        (credit >= TOP_UP_MIN).then_some(TopUp { asset, lien, amount, life, credit })
    }

    fn free(&self, asset: AssetId) -> Amount {
        self.all.free.iter().filter(|it| it.asset == asset).map(|it| it.free).sum()
    }
}

#[test]
fn credit_that_the_venue_withholds_after_a_power_cut_calls_for_no_top_up() {
    let Deployment { assets, protocol, .. } = fixtures::deployment(1);
    let terms = Asset { haircut: Rate::ZERO, ..assets[0].clone() };
    let (id, asset, expiry) = (LienId { ledger: terms.ledger, serial: 1 }, terms.id, Height(9));
    let assets =
        [ListedAsset { asset: terms, price: Some(Price::whole(1)), fresh: true, doubt: None }];
    for (stage, short) in [(Stage::Expiring, 0), (Stage::Lapsed, 300)] {
        let claim =
            Claim { lien: id, asset, amount: Amount::whole(500), expiry, stage, credit: Usd::ZERO };
        let (lien, link_fresh, time_left, renew_within, in_flight) = Default::default();
        let liens = vec![LienWhereabouts {
            id,
            asset,
            expiry,
            end: expiry,
            lien,
            claim: Some(claim),
            link_fresh,
            time_left,
            time_to_end: time_left,
            renew_within,
            in_flight,
        }];
        let (margin, ledgers, free, payouts, keepers, totals) = Default::default();
        let all = Whereabouts {
            account: Key::FUND,
            margin,
            ledgers,
            free,
            liens,
            payouts,
            keepers,
            totals,
        };
        let margin = Margin { maintenance: Usd::whole(100), ..Margin::default() };
        let (fresh, now, own, recent) = Default::default();
        let mut situation = Situation {
            all,
            margin,
            assets: assets.to_vec(),
            fresh,
            protocol,
            now,
            own,
            recent,
            expects_withheld: true,
        };
        let cover = Cover { below: Rate::whole(2), to: Rate::whole(3) };
        assert_eq!(situation.shortfall(cover), Usd::whole(short));

        // Nor does a link that stops being fresh just after a top-up has left.
        let awaited = Amount::whole(300).wide();
        situation.own.insert(asset, Progress { awaited, ..Progress::default() });
        assert_eq!(situation.shortfall(cover), Usd::ZERO);
    }
}
