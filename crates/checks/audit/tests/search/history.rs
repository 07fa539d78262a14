//! One seeded history of a ring that holds many keys, the issuers, the relays and the operators.
//!
//! Each step draws from its own stream of the seed, so leaving one out changes the others little.

use fixtures::{deployment, key};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use crate::Counts;
use crate::books::real;
use crate::world::{PACE, World};

mod choices;
mod collapses;
mod crashes;
mod crowds;
mod false_losses;
mod families;
mod faults;
mod lags;
mod order_options;
mod power_cuts;

pub const STEPS: u64 = 40;
const TRADERS_MAX: usize = 32;
/// A stablecoin on the first ledger, and two volatile assets on the second.
const ASSETS: [AssetId; 3] = [AssetId(0), AssetId(1), AssetId(2)];
const STABLE: AssetId = ASSETS[0];
const WINDOW: Span = Span::seconds(100);
/// The shortest life that a lien may have. It lapses in under a minute.
const LIFE_MIN: Span = Span::seconds(150);
const LIFE_LONG: Span = Span::hours(100);
/// What a price may become in one report, in percent.
const MOVES: [u64; 18] =
    [5, 20, 40, 51, 51, 70, 80, 88, 90, 93, 97, 103, 107, 110, 120, 150, 199, 300];

type Step = (&'static str, u32, fn(&mut History));

macro_rules! steps {
    ($($name:ident $weight:literal),+) => { &[$((stringify!($name), $weight, History::$name)),+] };
}

const KINDS: &[Step] = steps![
    open 14, hedge 4, quote 5, stop 4, amend 3, leave 4, shift 4, withdraw 7, jump 10, slide 4,
    glitch 1, collapse 4, wait 3, silence 2, halt 1, confirm 1, delist 1, terms 2, caps 1, draw 2,
    link 3, blackout 1, outage 2, top_up 3, flood 1, deposit 1, lapse 2, release_at_home 2, allowance 2
];

/// Each directs a history, by making some steps five times as likely and dropping others.
const THEMES: [(&str, &str); 12] = [
    ("", ""),
    ("open hedge jump allowance", "silence halt link flood delist wait blackout"),
    ("jump silence halt delist hedge", "link flood blackout"),
    ("quote wait jump", "link flood halt delist blackout"),
    ("shift withdraw collapse flood top_up deposit caps", "silence halt delist"),
    ("glitch collapse wait withdraw silence", "link flood delist blackout"),
    ("link blackout withdraw shift top_up", "flood halt delist glitch"),
    ("terms top_up open slide", "link flood silence halt delist blackout"),
    ("shift withdraw draw deposit collapse", "link silence halt delist glitch flood blackout"),
    ("lapse open quote", "link flood silence halt delist glitch"),
    ("outage release_at_home link open", "flood silence halt delist glitch"),
    ("stop quote amend slide allowance", "link flood blackout outage"),
];

/// The steps that a search draws from, and its themes.
pub struct Mix {
    kinds: &'static [Step],
    themes: &'static [(&'static str, &'static str)],
    /// How likely faults may be to be mended after each step.
    diligence: [f64; 3],
    /// What each history does before its steps.
    opening: fn(&mut History),
}

pub const ATTACKS: Mix =
    Mix { kinds: KINDS, themes: &THEMES, diligence: [0.05, 0.3, 0.6], opening: |_| {} };

/// Faults that overlap, and last until liens expire.
pub const FAULTS: Mix = Mix {
    kinds: steps![
        open 4, open_briefly 10, hedge 2, quote 4, stop 2, leave 4, withdraw 5, jump 3, drift 6,
        collapse 2, glitch 1, wait 2, age 10, silence 5, halt 5, halt_and_move 3, delist 1, terms 1,
        link 5, blackout 1, outage 3, election 4, retire 1, top_up 2, lapse 2, lock_late 2, renew 2,
        release_at_home 1, allowance 1
    ],
    themes: &[
        ("", ""),
        ("halt halt_and_move", "retire allowance"),
        ("silence collapse", "retire allowance"),
        ("link outage", "allowance"),
        ("election quote stop", "retire allowance"),
        ("retire delist", ""),
        ("link lock_late renew lapse", "retire delist halt halt_and_move silence allowance"),
    ],
    diligence: [0.0, 0.1, 0.3],
    opening: |_| {},
};

/// Collateral that collapses with its feed dead or alive, and reports that are wrong.
pub const COLLAPSES: Mix = Mix {
    kinds: steps![
        exploit_a_fall 6, misreport 3, fall_in_an_outage 2, take_both_sides 3, fall_in_silence 2,
        fall_in_view 2, flap 4, add_cheap_units 6, take_home 4, open 2, open_briefly 3, quote 2,
        leave 2, shift 2, withdraw 5, jump 3, drift 3, age 3, confirm 2, halt 1, terms 1, link 2,
        outage 2, election 1, renew 1, draw 1, allowance 1
    ],
    themes: &[
        ("", ""),
        ("", "link outage election halt terms allowance"),
        ("flap fall_in_silence", "link halt"),
        ("misreport open_briefly halt", "link outage"),
        ("fall_in_an_outage outage link", "halt terms"),
    ],
    diligence: [0.0, 0.15, 0.5],
    opening: |_| {},
};

/// Relays that lag steadily, and owners who keep lapsed liens until they expire.
pub const LAGS: Mix = Mix {
    kinds: steps![
        lag 8, jump_at_an_expiry 3, extend_briefly 2, climb_a_ladder 2, owe_on_two_bad_links 2,
        open_briefly 5, quote 3, leave 3, withdraw 4, jump 3, drift 6, renew 2, lock_late 1, link 2,
        silence 1, halt 1, collapse 1, outage 1, election 1
    ],
    themes: &[("", ""), ("", "link silence halt collapse outage election lock_late")],
    diligence: [0.2, 0.5, 0.8],
    opening: |history| history.world.allowance = Block::ALLOWANCE_USUAL,
};

/// Debtors who have sound collateral, and try to pay with units whose price is unsure.
pub const UNSURE: Mix = Mix {
    kinds: steps![
        pay_with_unreported_units 5, lapse_in_a_fall 4, prefer 3, flap 3, add_cheap_units 3,
        take_home 4, leave 3, withdraw 5, jump 2, drift 4, confirm 2, halt 1, lag 1, link 1, outage 1,
        terms 1
    ],
    themes: &[("", ""), ("", "lag link outage terms")],
    diligence: [0.0, 0.3, 0.6],
    opening: |_| {},
};

/// Prices that return one at a time, falls in steps, and closes into a second key.
pub const FALSE_LOSSES: Mix = Mix {
    kinds: steps![
        lapse_in_a_long_fall 2, return_in_parts 5, lapse_into_a_second_key 1, await_added_units 2,
        replace_with_unreported_units 2, flap 2, silence 2, add_cheap_units 2, take_home 2, withdraw 5,
        jump 3, drift 3, confirm 2, halt 1, link 1, outage 2, allowance 1
    ],
    themes: &[("", ""), ("", "link halt")],
    diligence: [0.0, 0.3, 0.6],
    opening: |_| {},
};

/// Deficits that arise while marks are in doubt, among families.
pub const DEAD_MARKS: Mix = Mix {
    kinds: steps![
        fall_beside_dead_marks 5, return_in_parts 1, flap 2, silence 2, take_home 2, withdraw 4,
        pay_relatives 2, open 2, jump 3, drift 3, confirm 2, halt 2, link 1, outage 1, allowance 1
    ],
    themes: &[("", ""), ("", "link halt")],
    diligence: [0.0, 0.3, 0.6],
    opening: History::begin_families,
};

/// Falls that come to light only after a lapse or an outage.
pub const LATE_FALLS: Mix = Mix {
    kinds: steps![
        fall_after_a_lapse 5, return_suspect 4, flap 2, silence 2, add_cheap_units 2, take_home 3,
        withdraw 5, jump 2, drift 3, confirm 4, halt 2, link 1, outage 2, renew 1, allowance 1
    ],
    themes: &[("", ""), ("", "link halt")],
    diligence: [0.0, 0.3, 0.6],
    opening: |_| {},
};

/// Power cuts in which the venue's clocks lose time, among other faults and collapses.
pub const POWER_CUTS: Mix = Mix {
    kinds: steps![
        power_cut 10, brief_power_cut 3, hold_up_report 2, open 3, open_briefly 10, quote 2, leave 3,
        withdraw 5, jump 2, drift 4, age 3, silence 3, link 4, outage 2, election 2, renew 2, top_up 2,
        lock_late 1, release_at_home 1, exploit_a_fall 2, fall_in_silence 2, add_cheap_units 2, take_home 2
    ],
    themes: &[
        ("", ""),
        ("link silence", "exploit_a_fall fall_in_silence add_cheap_units take_home"),
        ("renew withdraw", "exploit_a_fall fall_in_silence add_cheap_units take_home silence"),
        ("fall_in_silence add_cheap_units take_home", ""),
    ],
    diligence: [0.0, 0.15, 0.5],
    opening: |_| {},
};

/// Runs of breaches and slides of over a half, with falling collateral and dark links.
pub const CRASHES: Mix = Mix {
    kinds: steps![
        grind 3, plunge 1, dip 1, misreport_in_steps 1, open 4, hedge 3, quote 4, stop 3, leave 3,
        withdraw 6, jump 2, drift 4, top_up 3, add_cheap_units 2, take_home 3, confirm 2, link 2,
        terms 1, halt 1, outage 1, allowance 1
    ],
    themes: &[("", ""), ("", "link terms halt outage allowance")],
    diligence: [0.1, 0.3, 0.6],
    opening: |_| {},
};

/// Blocks of many commands from careless traders and their accomplices, on thin margins.
pub const CROWDS: Mix = Mix {
    kinds: steps![
        spend_twice 8, exit_everywhere 3, close_together 4, fail_together 2, hit_every_quote 4, melee 10, drift_apart 3, stop 2, amend 1,
        withdraw 2, slide 1, jump 1, collapse 1, silence 1, halt 1, link 1, lapse 1, loosen 1, allowance 1
    ],
    themes: &[
        ("", ""),
        ("spend_twice exit_everywhere", "jump collapse silence halt link lapse allowance"),
        ("melee stop", "jump collapse silence halt link lapse"),
        ("close_together fail_together hit_every_quote", "silence halt link lapse"),
        ("collapse silence lapse", ""),
    ],
    diligence: [0.2, 0.5, 0.8],
    opening: History::begin_crowd,
};

/// Owners' choices, among crowds, losses and faults.
pub const CHOICES: Mix = Mix {
    kinds: steps![
        prefer 14, open 6, open_briefly 3, hedge 2, quote 3, stop 1, amend 1, leave 2, withdraw 6,
        jump 5, drift 4, top_up 6, lapse 2, age 2, collapse 1, link 2, outage 1, silence 1, terms 2,
        spend_twice 2, melee 3, hit_every_quote 1, allowance 1
    ],
    themes: &[("", ""), ("", "link outage silence collapse allowance")],
    diligence: [0.2, 0.5, 0.8],
    opening: History::begin_crowd,
};

/// Crowds whose orders have brackets, trails, expiry times and groups.
pub const OPTIONS: Mix = Mix {
    kinds: steps![
        melee_with_options 20, sweep_a_group 3, drift_apart 8, quote 5, close_together 1, stop 1, amend 3,
        leave 2, withdraw 2, slide 1, jump 2, silence 1, halt 1, delist 1, link 1, lapse 1, outage 1, allowance 2
    ],
    themes: &[("", ""), ("", "jump silence halt delist link lapse outage"), ("jump allowance", "")],
    diligence: [0.2, 0.5, 0.8],
    opening: History::begin_crowd,
};

/// Parents and sub-accounts that pass money between them, among losses and faults.
pub const FAMILIES: Mix = Mix {
    kinds: steps![
        pay_relatives 12, move_to_a_relative 8, open 8, open_briefly 2, shift 6, leave 3, quote 2,
        withdraw 3, jump 5, collapse 4, glitch 1, top_up 2, lapse 1, link 2, blackout 1, outage 1,
        silence 1, allowance 1
    ],
    themes: &[("", ""), ("shift collapse", "link blackout outage"), ("link", "glitch silence")],
    diligence: [0.05, 0.3, 0.6],
    opening: History::begin_families,
};

/// Families, order options and owners' choices together, among every kind of loss.
pub const FIRMS: Mix = Mix {
    kinds: steps![
        melee_with_options 18, sweep_a_group 2, prefer 7, pay_relatives 6, move_to_a_relative 5,
        drift_apart 6, open 5, open_briefly 3, shift 3, quote 3, close_together 2, fail_together 2,
        hit_every_quote 1, amend 2, leave 2, withdraw 3, slide 2, jump 6, collapse 3, top_up 2, lapse 2,
        age 1, silence 1, halt 1, delist 2, terms 1, link 2, outage 1, allowance 2
    ],
    themes: &[
        ("", ""),
        ("jump slide", "silence halt link outage"),
        ("lapse age collapse", "halt"),
        ("delist allowance", "link outage"),
    ],
    diligence: [0.2, 0.5, 0.8],
    opening: |history| {
        history.begin_families();
        history.begin_crowd();
    },
};

/// Blocks of many commands, each compared with running them one at a time.
pub const QUEUES: Mix =
    Mix { kinds: &[], themes: &[("", "")], diligence: [0.0; 3], opening: History::queue_up };

/// The version of every ledger's rules, and the deployment's timing.
#[derive(Clone, Copy)]
pub struct Setup {
    pub version: Version,
    pub window: Span,
    pub overtime: Span,
}

impl Setup {
    /// Liens end as they expire, as those from before version 6 do.
    pub const NO_OVERTIME: Self =
        Self { version: Version::CURRENT, window: WINDOW, overtime: Span(0) };
    /// Some faults end within the overtime, and some outlast it.
    pub const SHORT_OVERTIME: Self = Self { overtime: Span::seconds(150), ..Self::NO_OVERTIME };
    /// No fault outlasts it.
    pub const USUAL: Self = Self { overtime: OVERTIME_USUAL, ..Self::NO_OVERTIME };
}

pub struct History {
    world: World,
    rng: ChaCha8Rng,
    markets: u16,
    /// The seizure window, in paces.
    window: u64,
    orders: u128,
    traders_max: usize,
    has_families: bool,
}

impl History {
    pub fn run(
        mix: &Mix,
        setup: Setup,
        seed: u64,
        steps: &[u64],
        verbose: bool,
    ) -> Result<Counts, String> {
        let (favoured, dropped) = mix.themes[seed as usize % mix.themes.len()];
        let weight = |(name, weight, _): &Step| {
            let is_in = |names: &str| names.split(' ').any(|it| it == *name);
            weight * u32::from(!is_in(dropped)) * if is_in(favoured) { 5 } else { 1 }
        };
        let mut history = Self::found(seed, setup, verbose);
        let diligence = history.pick(&mix.diligence);
        history.world.start_follower();
        (mix.opening)(&mut history);
        for step in steps.iter().filter(|_| !mix.kinds.is_empty()) {
            history.rng = ChaCha8Rng::seed_from_u64(seed);
            history.rng.set_stream(step + 1);
            let (name, _, take) = mix.kinds.choose_weighted(&mut history.rng, weight).unwrap();
            if verbose {
                println!("== step {step}: {name}");
            }
            take(&mut history);
            if history.rng.random_bool(diligence) {
                history.mend();
            }
            history.world.fault().map_or(Ok(()), Err)?;
        }
        history.world.restart_follower();
        history.recover();
        history.world.fault().map_or(Ok(history.world.bounds.counts), Err)
    }

    /// What the fund and the winners gain, in dollars, from one step of `mix` and the recovery after it.
    pub fn funds_result(mix: &Mix, step: &str, seed: u64, verbose: bool) -> f64 {
        let mut history = Self::found(seed, Setup::USUAL, verbose);
        let before = history.world.books().risk.fund_value;
        history.take_only(mix, step);
        assert_eq!(history.world.fault(), None, "{step} {seed}");
        let books = history.world.books();
        let written_down: Usd = books.accounts.values().map(|it| it.written_down).sum();
        real((books.risk.fund_value - written_down - before).0)
    }

    /// Every bound that one step of `mix` passes.
    pub fn faults_of(mix: &Mix, step: &str, seed: u64, setup: Setup) -> Vec<String> {
        let mut history = Self::found(seed, setup, false);
        history.take_only(mix, step);
        history.world.fault().into_iter().chain(history.world.bounds.faults).collect()
    }

    fn take_only(&mut self, mix: &Mix, step: &str) {
        let (.., take) = mix.kinds.iter().find(|it| it.0 == step).expect("a step of this mix");
        self.world.allowance = Block::ALLOWANCE_USUAL;
        take(self);
        self.recover();
    }

    fn found(seed: u64, Setup { version, window, overtime }: Setup, verbose: bool) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut it = deployment(2);
        let stale_after = Span(6 * PACE.0);
        it.protocol = Protocol { pace: PACE, stale_after, seizure_window: window, ..it.protocol };
        it.overtime = Some(overtime);
        it.venue.reporters.truncate(1);
        it.venue.settlement_interval = Span::seconds(*[45, 120, 3_600].choose(&mut rng).unwrap());
        it.assets.push(Asset { id: ASSETS[2], name: "THIRD".into(), ..it.assets[1].clone() });
        let markets = *[1, 2, 2, 3, 4, 8].choose(&mut rng).unwrap();
        let mut prices = vec![];
        it.markets.clear();
        for id in 0..markets {
            let mut market = Market::standard(MarketId(id), &format!("M{id}"));
            let mark = *[100_000_000, 100_000_000, 4_000_000_000, 2_000].choose(&mut rng).unwrap();
            if mark < 1_000_000 {
                (market.tick, market.lot) = (Price(1), Size::whole(1));
            }
            it.markets.push(market);
            prices.push(Price(mark));
        }
        prices.extend([1, 1, 50].map(Price::whole));
        let mut history = Self {
            world: World::found(&it, prices, verbose),
            rng,
            markets,
            window: it.protocol.window(),
            orders: 0,
            traders_max: TRADERS_MAX,
            has_families: false,
        };
        history.world.venue.version = version;
        history.world.bounds.version = version;
        history.world.homes.iter_mut().for_each(|home| home.solo.version = version);
        history.world.pass(4);
        if history.rng.random() {
            history.caps();
        }
        let dollars = history.pick(&[1.0, 2_000.0, 50_000.0, 500_000.0]);
        history.give_to_fund(STABLE, dollars);
        history.allowance();
        history
    }

    /// Brings back the relays and the reporter, and confirms the prices that are suspect.
    fn mend(&mut self) {
        for home in &mut self.world.homes {
            (home.hears, home.sends, home.stalled) = (true, true, false);
            (home.inbound.lag, home.outbound.lag) = (0, 0);
        }
        self.world.feeds.iter_mut().for_each(|feed| feed.2 = false);
        if self.world.books().listings.suspects().next().is_some() {
            self.confirm();
        }
    }

    fn recover(&mut self) {
        self.mend();
        self.world.allowance = Block::ALLOWANCE_USUAL;
        self.world.pass(4);
        self.world.pass_promptly(2);
        self.world.bounds.require_recovered();
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).unwrap()
    }

    fn market(&mut self) -> MarketId {
        MarketId(self.rng.random_range(0..self.markets))
    }

    fn side(&mut self) -> Side {
        self.pick(&[Side::Buy, Side::Sell])
    }

    fn feed(&mut self) -> usize {
        self.rng.random_range(0..self.world.feeds.len())
    }

    fn life(&mut self) -> Span {
        self.pick(&[Span::seconds(190), Span::seconds(260), LIFE_LONG, LIFE_LONG, LIFE_LONG])
    }

    fn account(&self, trader: usize) -> Account {
        let account = self.world.books().accounts.get(&self.world.accounts[trader]);
        account.cloned().unwrap_or_default()
    }

    fn anyone(&mut self) -> usize {
        let holders =
            (0..self.world.traders.len()).filter(|it| !self.account(*it).positions.is_empty());
        let holders = Vec::from_iter(holders);
        match self.world.traders.len() {
            _ if !holders.is_empty() && self.rng.random_bool(0.7) => self.pick(&holders),
            0 => self.newcomer(10_000.0, STABLE),
            count => self.rng.random_range(0..count),
        }
    }

    /// A new key with about this much credit, while there are keys left.
    fn newcomer(&mut self, credit: f64, asset: AssetId) -> usize {
        let count = self.world.traders.len();
        if count < self.traders_max {
            let (signer, account) = self.new_keys(count);
            self.world.traders.push(signer);
            self.world.accounts.push(account);
        }
        let trader = if count < self.traders_max { count } else { self.anyone() };
        let kept = 1.0 - real(self.world.books().asset(asset).haircut.wide());
        let life = self.life();
        self.lock(trader, asset, credit / kept.max(0.1), life);
        self.world.deliver(self.world.books().asset(asset).ledger);
        trader
    }

    /// Someone to hold a position of this value, often with nothing to spare.
    fn party(&mut self, dollars: f64) -> usize {
        if self.rng.random_bool(0.2) {
            return self.anyone();
        }
        let credit = dollars * self.pick(&[0.102, 0.102, 0.16, 0.3, 2.0]);
        let asset = self.pick(&[STABLE, ASSETS[1], ASSETS[2]]);
        let is_priced = self.world.books().listings.assets[asset.index()].fresh;
        self.newcomer(credit, if is_priced { asset } else { STABLE })
    }

    /// The issuer mints `dollars` of an asset to `owner`, who spends it all on `action`.
    fn mint_for(
        &mut self,
        owner: SecretKey,
        asset: AssetId,
        dollars: f64,
        action: impl FnOnce(Amount) -> Action,
    ) {
        let books = self.world.books();
        let amount = Amount((dollars / books.price(asset) * 1e6).clamp(1e3, 1e16) as u64);
        let ledger = books.asset(asset).ledger;
        let mint = Action::Mint { asset, grants: vec![Grant { to: owner.public(), amount }] };
        self.world
            .act_at_home(ledger, vec![(key("issuer", ledger, 0), mint), (owner, action(amount))]);
    }

    fn lock(&mut self, trader: usize, asset: AssetId, dollars: f64, life: Span) {
        self.fund(trader, asset, dollars, |amount| Upkeep::Lock { asset, amount, life });
    }

    /// The trader's signer gets `dollars` of an asset, and spends them on `upkeep` for its account.
    fn fund(
        &mut self,
        trader: usize,
        asset: AssetId,
        dollars: f64,
        upkeep: impl FnOnce(Amount) -> Upkeep,
    ) {
        let (signer, account) = (self.world.traders[trader].clone(), self.world.accounts[trader]);
        self.mint_for(signer, asset, dollars, |amount| match upkeep(amount) {
            upkeep if account.is_sub_account() => Action::FundSubAccount { account, upkeep },
            upkeep => upkeep.into(),
        });
    }

    fn give_to_fund(&mut self, asset: AssetId, dollars: f64) {
        let donor = SecretKey::from_phrase("donor");
        self.mint_for(donor, asset, dollars, |amount| Action::FundPool { asset, amount });
        self.world.deliver(self.world.books().asset(asset).ledger);
    }

    fn lots(&self, market: MarketId, dollars: f64) -> Size {
        let (books, most) = (self.world.books(), Size::MAX.0 as f64 / 1e3);
        let (size, lot) =
            ((dollars / books.mark(market) * 1e6).min(most) as i64, books.market(market).lot);
        Size((size / lot.0).max(1) * lot.0)
    }

    /// The price on the tick that is just inside `share` of the mark.
    fn near(&self, market: MarketId, share: f64) -> Price {
        let tick = self.world.books().market(market).tick.0;
        let ticks = self.world.books().mark(market) * share * 1e6 / tick as f64;
        Price(if share > 1.0 { ticks.floor() } else { ticks.ceil() }.max(1.0) as u64 * tick)
    }

    fn named(&mut self, order: NewOrder) -> NewOrder {
        self.orders += 1;
        NewOrder { client_id: Some(ClientOrderId(self.orders.to_be_bytes())), ..order }
    }

    fn place(&mut self, trader: usize, order: NewOrder) -> (usize, Action) {
        let order = self.named(order);
        (trader, Action::Trade { account: None, instructions: vec![Instruction::Place { order }] })
    }

    /// `maker` rests the other side of an order, and `taker` takes it in the same block.
    fn cross(&mut self, [taker, maker]: [usize; 2], market: MarketId, size: Size, share: f64) {
        let (price, side) =
            (self.near(market, share), if size > Size::ZERO { Side::Buy } else { Side::Sell });
        let order = |side, kind| NewOrder::new(market, side, size.max(-size), kind);
        let actions = vec![
            self.place(maker, order(side.opposite(), OrderKind::Limit { price })),
            self.place(taker, order(side, OrderKind::ImmediateOrCancel { price })),
        ];
        self.world.act(actions);
    }

    fn scale(&mut self, feed: usize, percent: u64) {
        let price = &mut self.world.feeds[feed].1;
        price.0 = (price.0 * percent / 100).clamp(1, Price::whole(1_000_000).0);
    }

    fn scale_marks(&mut self, percent: u64) {
        (0..self.markets.into()).for_each(|feed| self.scale(feed, percent));
    }

    fn open(&mut self) {
        let dollars = self.pick(&[1_000.0, 10_000.0, 100_000.0]);
        let parties = [self.party(dollars), self.party(dollars)];
        let (first, count) = (self.market().0, self.pick(&[1, 1, self.markets]));
        for id in first..first + count {
            let market = MarketId(id % self.markets);
            let share = self.pick(&[1.0, 1.0, 1.0, 1.0, 1.0, 0.96, 1.04]);
            self.cross(parties, market, self.lots(market, dollars / f64::from(count)), share);
        }
    }

    fn hedge(&mut self) {
        let hedger = self.party(20_000.0);
        for side in [Side::Buy, Side::Sell] {
            let (market, other) = (self.market(), self.party(10_000.0));
            self.cross([hedger, other], market, side.signed(self.lots(market, 10_000.0)), 1.0);
        }
    }

    fn quote(&mut self) {
        let (market, side, maker) = (self.market(), self.side(), self.party(20_000.0));
        let away = self.pick(&[-0.04, 0.0, 0.005, 0.045, 0.3]);
        let price = self.near(market, if side == Side::Buy { 1.0 - away } else { 1.0 + away });
        let kind = self.pick(&[OrderKind::Limit { price }, OrderKind::PostOnly { price }]);
        let order = NewOrder::new(market, side, self.lots(market, 20_000.0), kind);
        let reduce_only = self.rng.random_bool(0.15);
        let action = self.place(maker, NewOrder { reduce_only, ..order });
        self.world.act(vec![action]);
    }

    fn stop(&mut self) {
        let (trader, mut actions) = (self.anyone(), vec![]);
        for Position { market, size, .. } in self.account(trader).positions {
            let side = if size > Size::ZERO { Side::Sell } else { Side::Buy };
            let mark = self.pick(&[0.9, 0.98, 1.02, 1.1]);
            let mark = self.near(market, mark);
            let trigger = self.pick(&[Trigger::Stop { mark }, Trigger::TakeProfit { mark }]);
            let slippage = Rate(self.pick(&[1_000, 50_000]));
            let kind = self.pick(&[
                OrderKind::Market { slippage },
                OrderKind::Limit { price: mark },
                OrderKind::ImmediateOrCancel { price: mark },
            ]);
            let size = Size(size.0.abs() * self.pick(&[1, 1, 3]));
            let order =
                NewOrder { trigger: Some(trigger), ..NewOrder::new(market, side, size, kind) };
            let reduce_only = self.rng.random();
            actions.push(self.place(trader, NewOrder { reduce_only, ..order }));
        }
        self.world.act(actions);
    }

    fn amend(&mut self) {
        let mut actions = vec![];
        for trader in 0..self.world.traders.len() {
            let Some(open) = self.account(trader).orders.choose(&mut self.rng).copied() else {
                continue;
            };
            let (market, order) = (
                open.order.market,
                open.order.client_id.map_or(OrderRef::Id(open.id), OrderRef::ClientId),
            );
            let (share, dollars) =
                (self.pick(&[0.951, 1.0, 1.049]), self.pick(&[500.0, 20_000.0, 200_000.0]));
            let (price, size) = (self.near(market, share), self.lots(market, dollars));
            let instruction = self.pick(&[
                Instruction::Amend { order, price, size },
                Instruction::Modify { order, price: Some(price), total: None, trigger: None },
                Instruction::Modify { order, price: None, total: Some(size), trigger: None },
                Instruction::Modify { order, price: None, total: None, trigger: Some(price) },
                Instruction::CancelAll { market: None },
            ]);
            actions
                .push((trader, Action::Trade { account: None, instructions: vec![instruction] }));
        }
        self.world.act(actions);
    }

    fn leave(&mut self) {
        let trader = self.anyone();
        for position in self.account(trader).positions.into_iter().take(3) {
            let (other, share) = (self.party(20_000.0), self.pick(&[0.951, 1.0, 1.049]));
            self.cross([trader, other], position.market, -position.size, share);
        }
    }

    /// One key hands another its credit, by buying high and selling low.
    fn shift(&mut self) {
        let (market, dollars, asset) =
            (self.market(), self.pick(&[20_000.0, 400_000.0]), self.pick(&ASSETS));
        let parties = [self.newcomer(dollars / 6.0, asset), self.party(dollars * 2.0)];
        let size = self.lots(market, dollars);
        self.cross(parties, market, size, 1.049);
        self.cross(parties, market, -size, 0.951);
        if let Some(claim) = self.account(parties[0]).claims.first().filter(|_| self.rng.random()) {
            self.world.act(vec![(parties[0], Action::Release { lien: claim.lien, amount: None })]);
        }
    }

    fn withdraw(&mut self) {
        let mut actions = vec![];
        for trader in 0..self.world.traders.len() {
            let Account { margin, claims, .. } = self.account(trader);
            if margin.cash > Usd::ZERO && self.rng.random_bool(0.7) {
                let pools = &self.world.books().risk.assets;
                let pool = pools.choose(&mut self.rng).unwrap();
                let (asset, most) = (pool.asset, pool.pool.min(pool.outflow_available));
                let most =
                    Usd((self.world.books().worth(asset, most) * 1e6) as i128).min(margin.cash);
                let value = self.pick(&[margin.cash, margin.cash.min(margin.free), most, most]);
                actions.push((trader, Action::Payout { asset, value, cut_max: Rate::ONE }));
            }
            if let Some(claim) = claims.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.3))
            {
                actions.push((trader, Action::Release { lien: claim.lien, amount: None }));
            }
        }
        self.world.act(actions);
    }

    fn jump(&mut self) {
        let common = self.pick(&MOVES);
        for feed in 0..self.markets.into() {
            let own = self.pick(&MOVES);
            let percent = self.pick(&[common, common, common, own, 100]);
            self.scale(feed, percent);
        }
        if self.rng.random_bool(0.2) { self.collapse() } else { self.world.pass(1) }
    }

    fn collapse(&mut self) {
        for (asset, chance) in [0.05, 0.7, 0.7].into_iter().enumerate() {
            if self.rng.random_bool(chance) {
                let percent = self.pick(&MOVES);
                self.scale(usize::from(self.markets) + asset, percent);
            }
        }
        self.world.pass(1);
    }

    /// Marks slide by a few percent at each pace, with a maker on both sides of one book.
    fn slide(&mut self) {
        let (maker, market, percent) =
            (self.party(1e6), self.market(), self.pick(&[96, 98, 102, 104]));
        for _ in 0..3 {
            let actions = [(Side::Buy, -1.0), (Side::Sell, 1.0)].map(|(side, sign)| {
                let share = percent as f64 / 100.0 + sign * self.pick(&[0.0005, 0.003, 0.02]);
                let kind = OrderKind::Limit { price: self.near(market, share) };
                self.place(maker, NewOrder::new(market, side, self.lots(market, 30_000.0), kind))
            });
            self.world.act(actions.into());
            self.scale_marks(percent);
            self.world.pass(1);
        }
    }

    /// One price is absurd for a while, and then right again.
    fn glitch(&mut self) {
        let (feed, percent) = (self.feed(), self.pick(&[0, 40, 300, 50_000]));
        let right = self.world.feeds[feed].1;
        self.scale(feed, percent);
        self.world.pass(1);
        self.pick(&[Self::withdraw, Self::open, Self::wait])(self);
        self.world.feeds[feed].1 = right;
        self.world.pass(1);
    }

    fn wait(&mut self) {
        let paces = self.pick(&[1, 3, 14]);
        self.world.pass(paces);
    }

    fn silence(&mut self) {
        let feed = self.feed();
        self.world.feeds[feed].2 ^= true;
        self.world.pass(3);
    }

    fn halt(&mut self) {
        let status =
            self.pick(&[MarketStatus::Halted, MarketStatus::ReduceOnly, MarketStatus::Open]);
        let market = self.market();
        self.world.operate(Operation::SetMarketStatus { market, status });
    }

    fn confirm(&mut self) {
        for (of, price) in
            Vec::from_iter(self.world.books().listings.suspects().map(|it| (it.1, it.2)))
        {
            self.world.operate(Operation::ConfirmPrice { of, price });
        }
        self.world.pass(1);
    }

    fn delist(&mut self) {
        let (market, percent) = (self.market(), self.pick(&MOVES));
        let price = self.near(market, percent as f64 / 100.0);
        self.world.operate(Operation::Delist { market, price });
    }

    fn terms(&mut self) {
        let (market, asset) = (self.market(), self.pick(&ASSETS));
        let (maintenance, haircut) =
            (self.pick(&[20, 50, 100, 250]), self.pick(&[100, 200, 500, 1_000]));
        let (fee, age) = (self.pick(&[0, 25, 100]), self.pick(&[5, 10, 60]));
        let books = self.world.books();
        let operations = [
            Operation::SetMarket {
                market: Market {
                    initial_margin: Rate(2_000 * maintenance),
                    maintenance_margin: Rate(1_000 * maintenance),
                    ..books.market(market).clone()
                },
            },
            Operation::SetAsset {
                asset: Asset {
                    haircut: Rate(1_000 * haircut),
                    conversion_fee: Rate(1_000 * fee),
                    ..books.asset(asset).clone()
                },
            },
            Operation::SetTerms {
                terms: VenueTerms {
                    price_age_max: Span::seconds(age),
                    ..books.listings.terms.clone()
                },
            },
            Operation::SetFundCap { total: Rate(500 * haircut) },
        ];
        let chosen = self.pick(&[0, 0, 0, 1, 1, 1, 2, 3]);
        self.world.operate(operations[chosen].clone());
    }

    fn caps(&mut self) {
        let (asset, dollars) = (self.pick(&ASSETS[1..]), self.pick(&[1e5, 4e5, 1e7]));
        let cap = Amount((dollars / self.world.books().price(asset) * 1e6) as u64);
        self.world.operate(Operation::SetSupplyCap { asset, cap });
    }

    fn draw(&mut self) {
        let (asset, percent) = (self.pick(&ASSETS), self.pick(&[1, 20, 100, 110]));
        let value =
            Usd(self.world.books().risk.fund_value.0.max(Usd::whole(100).0) * percent / 100);
        self.world.operate(Operation::DrawFund {
            asset,
            value,
            to: SecretKey::from_phrase("donor").public(),
        });
    }

    fn link(&mut self) {
        let is_sound = self.rng.random_bool(0.4);
        let faults =
            [(false, false, false), (true, false, false), (false, true, false), (true, true, true)];
        let state = if is_sound { (true, true, false) } else { self.pick(&faults) };
        let (index, paces) = (self.pick(&[0, 1]), self.pick(&[0, 1, 7]));
        let home = &mut self.world.homes[index];
        (home.hears, home.sends, home.stalled) = state;
        self.world.pass(paces);
    }

    /// A ledger hears nothing until its short liens have expired, so seizures come too late.
    fn blackout(&mut self) {
        let (index, sends) = (self.pick(&[0, 1]), self.rng.random());
        (self.world.homes[index].hears, self.world.homes[index].sends) = (false, sends);
        self.jump();
        self.world.pass(LIFE_MIN.0 / PACE.0);
        self.withdraw();
        (self.world.homes[index].hears, self.world.homes[index].sends) = (true, true);
        self.world.pass(2);
    }

    /// Prices move while the venue is down. Traders top up meanwhile, and a relay may be late.
    fn outage(&mut self) {
        let paces = self.pick(&[7, 7, 14, 40]);
        self.world.pass_without_venue(paces);
        if self.rng.random_bool(0.15) {
            self.world.homes.iter_mut().for_each(|home| home.stalled = true);
            self.world.pass_without_venue(Span::hours(1).0 / PACE.0);
            self.world.homes.iter_mut().for_each(|home| home.stalled = false);
        }
        self.world.venue.now.term += self.pick(&[0, 1]);
        for _ in 0..self.world.traders.len().min(2) {
            let trader = self.anyone();
            self.lock(trader, STABLE, 5_000.0, LIFE_LONG);
        }
        let (percent, late) = (self.pick(&[94, 94, 106, 80]), self.pick(&[0, 1, 3]));
        self.scale_marks(percent);
        let sends = std::mem::replace(&mut self.world.homes[0].sends, false);
        self.world.pass(late);
        self.world.homes[0].sends = sends;
        self.world.pass(1);
    }

    fn top_up(&mut self) {
        let trader = self.anyone();
        let Some(claim) = self.account(trader).claims.choose(&mut self.rng).copied() else {
            return;
        };
        let dollars =
            self.world.books().worth(claim.asset, claim.amount) * self.pick(&[0.01, 1.0, 3.0]);
        let life = self.pick(&[None, Some(LIFE_LONG)]);
        self.fund(trader, claim.asset, dollars, |amount| Upkeep::TopUp {
            lien: claim.lien,
            amount,
            life,
        });
        self.world.deliver(claim.lien.ledger);
    }

    fn flood(&mut self) {
        let asset = self.pick(&ASSETS[1..]);
        self.newcomer(1e9, asset);
    }

    fn deposit(&mut self) {
        let (asset, dollars) = (self.pick(&ASSETS), self.pick(&[1e4, 1e4, 1e8]));
        self.give_to_fund(asset, dollars);
    }

    /// Liens lapse in an account whose prices have just moved a little.
    fn lapse(&mut self) {
        if self.rng.random() {
            self.open();
        }
        let trader = self.anyone();
        for _ in 0..self.pick(&[1, 3]) {
            let (asset, dollars) = (self.pick(&ASSETS), self.pick(&[0.02, 1.0, 100.0, 5_000.0]));
            self.lock(trader, asset, dollars, LIFE_MIN);
        }
        let percent = self.pick(&[97, 103, 115]);
        self.scale_marks(percent);
        self.world.pass(9);
    }

    fn release_at_home(&mut self) {
        let trader = self.anyone();
        let Some(Claim { lien, .. }) = self.account(trader).claims.choose(&mut self.rng).copied()
        else {
            return;
        };
        let seize_max = self.pick(&[Some(Usd::ZERO), Some(Usd::whole(1_000)), None]);
        let within = Some(Span::seconds(self.pick(&[10, 45, 600])));
        let release = Action::ReleaseWithLimits { lien, amount: None, seize_max, within };
        self.world.act_at_home(lien.ledger, vec![self.world.signed_by(trader, release)]);
        let index = lien.ledger.index() - 1;
        let sends = std::mem::replace(&mut self.world.homes[index].sends, false);
        self.pick(&[Self::jump, Self::wait])(self);
        self.world.homes[index].sends = sends;
        self.world.pass(1);
    }

    fn allowance(&mut self) {
        self.world.allowance =
            self.pick(&[1, 2, 4, 16, Block::ALLOWANCE_USUAL, Block::ALLOWANCE_USUAL]);
    }
}
