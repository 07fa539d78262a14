//! The margin rules: what a claim counts for, what an account owes, and what it must have.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::account::{Book, Held, Holding};
use super::sums::Sums;
use crate::Map;
use crate::wide::{ONE, Wide, ZERO, wide};

/// The units of a fine price in one unit of a price.
pub const FINE: Wide = Wide(FinePrice::PER_MICRO);

/// The terms and conditions that every account is judged under.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct World {
    pub protocol: Protocol,
    pub terms: VenueTerms,
    markets: Vec<Option<Listed>>,
    assets: Map<AssetId, Asset>,
    pub scene: Scene,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Listed {
    terms: Market,
    /// What one contract that was always long has owed in funding, as a fine price.
    funding_index: Wide,
}

/// Prices and bounds at one block. A price that is not known is zero.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Scene {
    marks: Vec<Price>,
    pub prices: Vec<Price>,
    pub bounds: Vec<Bound>,
    #[borsh(skip)]
    pub overtimes: Vec<Overtime>,
    /// From version 7, a retired ledger's liens end by its true height.
    #[borsh(skip)]
    pub retired_uppers: Vec<Option<Height>>,
    #[borsh(skip)]
    revision: u64,
}

/// An account's cash and positions, valued.
pub struct Standing {
    cash: Wide,
    pub unrealised: Wide,
    funding: Wide,
    pub maintenance: Wide,
    /// Initial margin on positions alone, and on the worse of all bids or all asks filling.
    pub initial: Wide,
    pub initial_with_orders: Wide,
    pub notional: Wide,
}

/// Which collateral counts toward a requirement.
#[derive(Clone, Copy, PartialEq)]
pub enum Counting {
    /// As for new risk, a release or a payout.
    Backing,
    /// The same, if every link were fresh.
    BackingIfFresh,
    /// As in the test for a breach.
    Credit,
}

impl Standing {
    /// When negative, what the account owes.
    pub fn balance(&self) -> Wide {
        self.cash + self.unrealised + self.funding
    }

    /// The balance without any net unrealised gain. Unpaid funding may be read as either cash or
    /// an unrealised result, so the larger reading is allowed.
    pub fn without_gain(&self) -> Wide {
        let Self { cash, unrealised, funding, .. } = *self;
        cash + (funding + unrealised.min(ZERO)).max((funding + unrealised).min(ZERO))
    }

    /// The net unrealised loss, or zero.
    pub fn net_loss(&self) -> Wide {
        (-self.unrealised).max(ZERO)
    }

    /// Below this much equity, a breach is deep.
    pub fn deep_margin(&self) -> Wide {
        self.maintenance.share(Wide(2), Wide(3))
    }

    /// The balance without any net unrealised gain, with unpaid funding as cash.
    pub fn without_any_gain(&self) -> Wide {
        self.cash + self.funding + self.unrealised.min(ZERO)
    }
}

impl World {
    pub fn new(deployment: &Deployment) -> Self {
        let mut world = Self {
            protocol: deployment.protocol,
            terms: deployment.venue.clone(),
            markets: vec![],
            assets: deployment.assets.iter().map(|asset| (asset.id, asset.clone())).collect(),
            scene: Scene::default(),
        };
        deployment.markets.iter().for_each(|market| world.list(market));
        world
    }

    pub fn operate(&mut self, operation: &Operation) {
        match operation {
            Operation::SetMarket { market } => self.list(market),
            Operation::SetAsset { asset } => _ = self.assets.insert(asset.id, asset.clone()),
            Operation::SetTerms { terms } => self.terms = terms.clone(),
            _ => {}
        }
    }

    /// Rises whenever a holding's value may change: with a mark, a market's terms, or funding.
    pub fn revision(&self) -> u64 {
        self.scene.revision
    }

    fn list(&mut self, market: &Market) {
        self.scene.revision += 1;
        let listed = slot(&mut self.markets, market.id.index());
        let funding_index = listed.as_ref().map_or(ZERO, |listed| listed.funding_index);
        *listed = Some(Listed { terms: market.clone(), funding_index });
    }

    fn listed(&self, market: MarketId) -> Option<&Listed> {
        self.markets.get(market.index())?.as_ref()
    }

    pub fn market(&self, market: MarketId) -> Option<&Market> {
        self.listed(market).map(|listed| &listed.terms)
    }

    pub fn markets(&self) -> impl Iterator<Item = MarketId> {
        self.markets.iter().flatten().map(|listed| listed.terms.id)
    }

    pub fn assets(&self) -> impl Iterator<Item = AssetId> {
        self.assets.keys().copied()
    }

    pub fn priced(&self) -> impl Iterator<Item = Priced> {
        let assets = self.assets().map(|asset| Priced::Asset { asset });
        self.markets().map(|market| Priced::Market { market }).chain(assets)
    }

    pub fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.assets.get(&asset)
    }

    pub fn add_funding(&mut self, market: MarketId, per_contract: Wide) {
        self.scene.revision += 1;
        if let Some(Some(listed)) = self.markets.get_mut(market.index()) {
            listed.funding_index += per_contract;
        }
    }

    /// Converts the indexes of a state that version 1 saved, which were for each lot.
    pub fn refine_funding(&mut self) {
        self.scene.revision += 1;
        for listed in self.markets.iter_mut().flatten() {
            listed.funding_index = for_each_contract(listed.funding_index, listed.terms.lot);
        }
    }

    /// What `size` would have owed in funding, had it always been held, to the nearest micro-dollar.
    pub fn funding_on(&self, market: MarketId, size: Size) -> Wide {
        let listed = self.listed(market).filter(|listed| listed.funding_index != ZERO);
        let halves =
            listed.map_or(ZERO, |it| wide(size).share(it.funding_index * Wide(2), ONE * FINE));
        (halves + Wide(halves.0.signum())) / Wide(2)
    }

    pub fn accrued_funding(&self, holding: &Holding) -> Wide {
        holding.funding_basis - self.funding_on(holding.market, holding.size)
    }

    pub fn home(&self, asset: AssetId) -> Option<LedgerId> {
        self.assets.get(&asset).map(|asset| asset.ledger)
    }

    pub fn is_home(&self, asset: AssetId, ledger: LedgerId) -> bool {
        self.home(asset) == Some(ledger)
    }

    /// What a seizure of `amount` fetches: its value less the conversion fee.
    pub fn fetches(&self, asset: AssetId, amount: Amount) -> Wide {
        self.fetches_under(&self.scene, asset, amount)
    }

    pub fn fetches_under(&self, scene: &Scene, asset: AssetId, amount: Amount) -> Wide {
        let fee = self.assets.get(&asset).map_or(Rate::ONE, |asset| asset.conversion_fee);
        scene.worth(asset, amount).times(ONE - wide(fee))
    }

    /// Under the current prices and bounds.
    pub fn now(&self) -> Valuer<'_> {
        self.under(&self.scene)
    }

    pub fn under<'a>(&'a self, scene: &'a Scene) -> Valuer<'a> {
        Valuer { world: self, scene }
    }
}

impl Scene {
    pub fn bound(&self, ledger: LedgerId) -> Bound {
        self.bounds.get(ledger.index()).copied().unwrap_or_default()
    }

    /// The upper bound that says which liens are near their ends. After an outage that nothing measured, it is the estimate.
    pub fn upper_for_ends(&self, ledger: LedgerId) -> Option<Height> {
        let retired = self.retired_uppers.get(ledger.index()).copied().flatten();
        retired.or(self.bound(ledger).upper.map(Height::for_ends))
    }

    /// Whether the lien may have ended, or its ledger is retired.
    pub fn may_have_expired(&self, lien: LienId, expiry: Height) -> bool {
        self.bound(lien.ledger).upper.map(Height::for_ends) >= Some(self.end(lien, expiry))
    }

    /// The collateral ledgers.
    pub fn ledgers(&self) -> impl Iterator<Item = LedgerId> + use<> {
        (1..self.bounds.len() as u16).map(LedgerId)
    }

    pub fn mark(&self, market: MarketId) -> Price {
        self.marks.get(market.index()).copied().unwrap_or_default()
    }

    /// An amount of an asset at its full price.
    pub fn worth(&self, asset: AssetId, amount: Amount) -> Wide {
        wide(amount).times(self.price(asset))
    }

    pub fn price_mut(&mut self, priced: Priced) -> &mut Price {
        self.revision += 1;
        match priced {
            Priced::Market { market } => slot(&mut self.marks, market.index()),
            Priced::Asset { asset } => slot(&mut self.prices, asset.index()),
        }
    }

    pub fn price(&self, asset: AssetId) -> Price {
        self.prices.get(asset.index()).copied().unwrap_or_default()
    }
}

/// Values accounts under one scene.
#[derive(Clone, Copy)]
pub struct Valuer<'a> {
    world: &'a World,
    scene: &'a Scene,
}

impl Valuer<'_> {
    pub fn stage(self, lien: LienId, expiry: Height) -> Stage {
        let protocol = &self.world.protocol;
        match self.scene.bound(lien.ledger).upper {
            None => Stage::Pending,
            Some(upper) if upper.estimate().until(expiry) <= protocol.window() => Stage::Lapsed,
            Some(upper) if upper.until(expiry) <= protocol.backing_window() => Stage::Expiring,
            Some(_) => Stage::Backing,
        }
    }

    /// How many heights a claim's lien surely has left before its end.
    pub fn heights_left(self, claim: &Held) -> u64 {
        let upper = self.scene.upper_for_ends(claim.lien.ledger).unwrap_or_default();
        upper.until(self.scene.end(claim.lien, claim.expiry))
    }

    /// Whether a lien may end within a seizure window. With no overtime, that is from its lapse.
    pub fn is_near_end(self, lien: LienId, expiry: Height) -> bool {
        let (end, window) = (self.scene.end(lien, expiry), self.world.protocol.window());
        self.scene.upper_for_ends(lien.ledger).is_some_and(|upper| upper.until(end) <= window)
    }

    /// No record gives a retired ledger's upper bound, so the audit knows only the least that it can be.
    pub fn may_be_near_end(self, lien: LienId, expiry: Height) -> bool {
        self.is_near_end(lien, expiry) || self.scene.bound(lien.ledger).is_retired()
    }

    pub fn has_lapsed_claim(self, book: &Book) -> bool {
        self.lapsed_claims(book).next().is_some()
    }

    pub fn lapsed_claims(self, book: &Book) -> impl Iterator<Item = &Held> {
        book.claims.expiring(move |claim| self.stage(claim.lien, claim.expiry) == Stage::Lapsed)
    }

    pub fn counts(self, lien: LienId, expiry: Height, counting: Counting) -> bool {
        match (self.stage(lien, expiry), counting) {
            (Stage::Backing, Counting::Backing) => self.scene.bound(lien.ledger).fresh,
            (Stage::Backing, _) | (Stage::Expiring, Counting::Credit) => true,
            _ => false,
        }
    }

    pub fn after_haircut(self, asset: AssetId, amount: Amount) -> Wide {
        let haircut = self.world.assets.get(&asset).map_or(Rate::ONE, |asset| asset.haircut);
        self.scene.worth(asset, amount).times(ONE - wide(haircut))
    }

    pub fn credit(self, claim: &Held, counting: Counting) -> Wide {
        let counts = self.counts(claim.lien, claim.expiry, counting);
        if counts { self.after_haircut(claim.asset, claim.amount) } else { ZERO }
    }

    pub fn sums(self, book: &Book) -> Sums {
        let is_present = std::ptr::eq(self.scene, &self.world.scene);
        book.kept_sums(self.world).filter(|_| is_present).unwrap_or_else(|| {
            let terms = book.holdings.iter().map(|holding| self.term(holding));
            terms.fold(Sums::default(), |sums, term| sums.combine(term, std::ops::Add::add))
        })
    }

    /// What one holding adds to its account's sums.
    #[inline]
    pub fn term(self, holding: &Holding) -> Sums {
        let Some(terms) = self.world.market(holding.market) else { return Sums::default() };
        let mark = wide(self.scene.mark(holding.market));
        let value = wide(holding.size) * mark;
        Sums {
            value,
            notional: value.abs(),
            cost: holding.cost,
            funding: self.world.accrued_funding(holding),
            maintenance: value.abs() * wide(terms.maintenance_margin),
            initial: value.abs() * wide(terms.initial_margin),
            with_orders: self.margin_on(holding.market, holding.exposure()),
        }
    }

    /// What a holding with this exposure adds to [`Sums::with_orders`].
    #[inline]
    pub fn margin_on(self, market: MarketId, exposure: Wide) -> Wide {
        let rate = self.world.market(market).map_or(Rate::ZERO, |it| it.initial_margin);
        exposure * wide(self.scene.mark(market)) * wide(rate)
    }

    pub fn standing(self, book: &Book) -> Standing {
        let Sums { value, notional, cost, funding, maintenance, initial, with_orders } =
            self.sums(book);
        Standing {
            cash: book.cash,
            unrealised: value / ONE - cost,
            funding,
            maintenance: maintenance / (ONE * ONE),
            initial: initial / (ONE * ONE),
            initial_with_orders: with_orders / (ONE * ONE),
            notional: notional / ONE,
        }
    }

    /// How much of the cash from unconfirmed seizures does not count.
    pub fn doubtful_cash(self, book: &Book, counting: Counting) -> Wide {
        let doubt = |&(Seizure { lien, asset, amount, value, .. }, expiry): &(Seizure, Height)| {
            let worth = if counting == Counting::Credit {
                let may_be_late = self.scene.may_have_expired(lien, expiry);
                if may_be_late { ZERO } else { wide(value) }
            } else if !self.counts(lien, expiry, counting) {
                ZERO
            } else if book.holdings.is_empty() {
                wide(value)
            } else {
                self.after_haircut(asset, amount)
            };
            wide(value) - worth
        };
        book.seizures.iter().map(doubt).sum()
    }

    /// What the account has toward `needed`, with `balance` as its cash and results. Claims are
    /// only added until there is enough, since the busiest accounts have the most of them.
    pub fn cover(self, book: &Book, balance: Wide, needed: Wide, counting: Counting) -> Wide {
        let mut cover = balance - self.doubtful_cash(book, counting);
        for claim in &book.claims {
            if cover >= needed {
                break;
            }
            cover += self.credit(claim, counting);
        }
        cover
    }

    /// Whether a claim's ledger is known, and its lien is not proven to have ended.
    pub fn is_live(self, claim: &Held) -> bool {
        let Bound { proven, upper, .. } = self.scene.bound(claim.lien.ledger);
        upper.is_some() && proven < self.scene.end(claim.lien, claim.expiry)
    }

    /// The balance plus what seizing all the claims would raise: without those that cannot be
    /// seized now, and with them.
    pub fn solvency(self, book: &Book) -> (Wide, Wide) {
        let balance = self.standing(book).balance();
        book.claims.iter().fold((balance, balance), |(least, most), claim| {
            let fetches = self.world.fetches_under(self.scene, claim.asset, claim.amount);
            (least + if self.is_live(claim) { fetches } else { ZERO }, most + fetches)
        })
    }

    /// Whether equity is below two thirds of maintenance margin, plus `slack`.
    pub fn is_deep_in_breach(self, book: &Book, slack: Wide) -> bool {
        let standing = self.standing(book);
        let needed = standing.deep_margin() + slack;
        self.cover(book, standing.balance(), needed, Counting::Credit) < needed
    }

    /// Whether equity is below maintenance margin plus `slack`.
    pub fn is_in_breach(self, book: &Book, slack: Wide) -> bool {
        let standing = self.standing(book);
        let needed = standing.maintenance + slack;
        self.cover(book, standing.balance(), needed, Counting::Credit) < needed
    }
}

/// Dollars for each lot, as a fine price.
pub fn for_each_contract(per_lot: Wide, lot: Size) -> Wide {
    per_lot.share(ONE * FINE, wide(lot))
}

/// The item at `index` of a list that grows as needed.
pub fn slot<T: Default>(list: &mut Vec<T>, index: usize) -> &mut T {
    if list.len() <= index {
        list.resize_with(index + 1, T::default);
    }
    &mut list[index]
}
