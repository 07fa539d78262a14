//! Chosen leverage, margin calls, and the asset that is seized first.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::usual::*;

/// USD has no haircut.
fn plain() -> Desk {
    usual_with(2, |it| it.assets[USD.index()].haircut = Rate::ZERO)
}

fn prefer(desk: &mut Desk, name: char, preference: Preference) -> Outcome {
    desk.run(name, Action::Prefer { account: None, preference })
}

fn margin(rate: &str) -> Preference {
    Preference::InitialMargin { market: BTC, rate: Some(n(rate)) }
}

fn call_at(level: &str) -> Preference {
    Preference::MarginCall { level: Some(n(level)) }
}

/// Runs a block each second, and returns the equity in each margin call.
fn calls_in(desk: &mut Desk, seconds: u32) -> Vec<Usd> {
    let equity = |it| if let Event::MarginCall { equity, .. } = it { Some(equity) } else { None };
    let events = (0..seconds).flat_map(|_| {
        desk.block_after(Span::seconds(1), vec![]);
        desk.events.clone()
    });
    events.filter_map(equity).collect()
}

#[test]
fn a_chosen_margin_limits_orders_and_releases_with_or_without_resting_orders() {
    let mut desk = plain().with_long(USD, "1000", "10", DAY);
    prefer(&mut desk, 'A', margin("0.5")).unwrap();
    assert_eq!(desk.margin('A').initial, n("500"));
    assert_eq!(code(desk.place('A', limit(Buy, "10.001", "100"))), "margin_short");
    desk.place('A', limit(Buy, "10", "100")).unwrap();
    assert_eq!(desk.margin('A').free, n("0"));

    desk.run('A', trade([Instruction::CancelAll { market: None }])).unwrap();
    desk.mark("102");
    assert_eq!(desk.margin('A').initial, n("510"));
    let lien = desk.account('A').claims[0].lien;
    desk.run('A', Action::Release { lien, amount: None }).unwrap();
    assert_eq!(desk.dropped(lien), n("490"));
}

#[test]
fn a_margin_that_is_not_covered_or_is_out_of_range_is_refused_and_a_lower_one_never_is() {
    let mut desk = plain().with_long(USD, "1000", "20", DAY);
    assert_eq!(code(prefer(&mut desk, 'A', margin("0.500001"))), "margin_short");
    for rate in ["-1", "0", "0.099999", "1.000001"] {
        assert_eq!(code(prefer(&mut desk, 'A', margin(rate))), "invalid");
    }
    assert_eq!(desk.account('A').preferences, Preferences::NONE);
    prefer(&mut desk, 'A', margin("0.5")).unwrap();
    desk.mark("80");
    prefer(&mut desk, 'A', margin("0.45")).unwrap();
    assert_eq!(desk.margin('A').free, n("-120"));
}

#[test]
fn a_lapse_goes_by_the_markets_own_margin() {
    let mut desk = plain();
    desk.lock_for('A', USD, "700", minutes(50));
    let mut desk = desk.with_long(USD, "300", "10", DAY);
    prefer(&mut desk, 'A', margin("1")).unwrap();
    desk.place('B', limit(Buy, "10", "100")).unwrap();
    desk.pass(minutes(21));
    assert_eq!((desk.position('A'), desk.claimed('A')), (n("10"), n("300")));
}

#[test]
fn an_agent_chooses_only_leverage() {
    let mut desk = plain().with_long(USD, "1000", "10", DAY);
    let agent = SecretKey::from_phrase("agent").public();
    let for_a = |preference| Action::Prefer { account: Some(key('A')), preference };
    assert_eq!(code(desk.run_as(agent, for_a(margin("0.5")))), "not_allowed");
    desk.run('A', Action::ApproveAgent { agent, life: Some(DAY) }).unwrap();
    desk.run_as(agent, for_a(margin("0.5"))).unwrap();
    for preference in [call_at("2"), Preference::SeizeFirst { asset: Some(USD) }] {
        assert_eq!(code(desk.run_as(agent, for_a(preference))), "not_allowed");
    }
    assert_eq!(Vec::from_iter(desk.account('A').preferences.choices()), [margin("0.5")]);
}

#[test]
fn a_parent_is_told_to_fund_a_sub_account_before_it_chooses_for_it() {
    let account = Some(SubAccount::numbered(1).key(&key('A')));
    let outcome = plain().run('A', Action::Prefer { account, preference: margin("0.5") });
    assert!(outcome.unwrap_err().to_string().contains("lock some"));
}

#[test]
fn an_account_that_empties_is_told_that_its_choices_end() {
    let mut desk = plain();
    let lien = desk.lock('A', USD, "1000");
    prefer(&mut desk, 'A', call_at("2")).unwrap();
    desk.run('A', Action::Release { lien, amount: None }).unwrap();
    let preference = Preference::MarginCall { level: None };
    assert!(desk.events.contains(&Event::Preferred { account: key('A'), preference }));
}

#[test]
fn a_margin_call_comes_with_the_price_and_again_each_minute_while_the_account_is_low() {
    let mut desk = plain().with_long(USD, "1900", "100", DAY);
    for level in ["1", "100.000001"] {
        assert_eq!(code(prefer(&mut desk, 'A', call_at(level))), "invalid");
    }
    prefer(&mut desk, 'A', call_at("2")).unwrap();
    let mut calls_at = |mark, seconds| {
        desk.marks[0] = n(mark);
        calls_in(&mut desk, seconds)
    };
    assert_eq!(calls_at("90", 1), []);
    assert_eq!(calls_at("89.99", 1), [n("899")]);
    assert_eq!([calls_at("95", 1), calls_at("88", 58)], [[], []]);
    assert_eq!(calls_at("88", 1), [n("700")]);
    assert_eq!(calls_at("95", 120), []);
    assert_eq!(calls_at("89", 1), [n("800")]);
    assert_eq!(desk.position('A'), n("100"));
}

#[test]
fn a_venue_that_has_forgotten_its_alarms_makes_the_same_margin_calls() {
    let run = |seed, forgets: bool| {
        let (mut desk, mut random) = (plain(), ChaCha8Rng::seed_from_u64(seed));
        desk.lock('Z', USD, "1000000");
        for (name, level) in ('A'..='H').zip(["2.1", "5", "40", "100"].into_iter().cycle()) {
            let credit = n::<Rate>(level).0 * random.random_range(64..80) / 1_000_000;
            desk.lock(name, FERRO, &credit.to_string());
            let (buyer, seller) = if name < 'E' { (name, 'Z') } else { ('Z', name) };
            desk.cross(buyer, seller, "10");
            prefer(&mut desk, name, call_at(level)).unwrap();
        }
        let mut calls = vec![];
        for _ in 0..150 {
            for price in [&mut desk.marks[0], &mut desk.prices[FERRO.index()]] {
                price.0 = price.0 / 1_000 * random.random_range(990..=1_010);
            }
            if forgets {
                desk.venue = desk.venue.clone();
            }
            calls.push(calls_in(&mut desk, 1));
        }
        calls
    };
    let counts = (0..8).map(|seed| {
        let made = run(seed, false);
        assert_eq!(made, run(seed, true), "seed {seed}");
        made.concat().len()
    });
    assert!(counts.sum::<usize>() > 10);
}

/// `A` has liens on FERRO, which ends after `life`, and on USD, which ends later. It owes 100.
fn first_seized(life: Span, first: Option<AssetId>) -> AssetId {
    let mut desk = plain();
    desk.lock_for('A', FERRO, "5000", life);
    let mut desk = desk.with_long(USD, "5000", "10", DAY);
    prefer(&mut desk, 'A', Preference::SeizeFirst { asset: first }).unwrap();
    desk.mark("90");
    let lien = desk.account('A').claims.iter().find(|it| it.asset == USD).unwrap().lien;
    let done = desk.run('A', Action::Release { lien, amount: Some(n("1")) }).unwrap();
    let Done::Released { seizures, .. } = done else { panic!("{done:?}") };
    seizures[0].asset
}

#[test]
fn the_chosen_asset_is_seized_first_unless_another_lien_is_near_its_expiry() {
    assert_eq!(first_seized(minutes(120), None), FERRO);
    assert_eq!(first_seized(minutes(120), Some(USD)), USD);
    assert_eq!(first_seized(minutes(120), Some(ETH)), FERRO);
    assert_eq!(first_seized(minutes(40), Some(USD)), FERRO);
}

#[test]
fn takers_in_two_markets_cannot_share_the_margin_that_their_chosen_leverage_needs() {
    let mut desk = plain();
    desk.join(&[('A', USD, "1000"), ('B', USD, "100000")]);
    let orders = [BTC, SOL].map(|market| {
        let rate = Some(Rate::ONE);
        prefer(&mut desk, 'A', Preference::InitialMargin { market, rate }).unwrap();
        let price = desk.marks[market.index()];
        let size = Size::whole(600_000_000 / price.0 as i64);
        desk.place('B', NewOrder::new(market, Sell, size, OrderKind::Limit { price })).unwrap();
        let order = NewOrder::new(market, Buy, size, OrderKind::ImmediateOrCancel { price });
        Instruction::Place { order }
    });
    desk.run('A', trade(orders)).unwrap();
    assert_eq!((desk.account('A').positions.len(), desk.margin('A').free), (1, n("400")));
}

#[test]
fn chosen_margins_do_not_outlast_their_deposit() {
    let mut desk = plain();
    let lien = desk.lock('A', USD, "1");
    for market in [BTC, SOL] {
        prefer(&mut desk, 'A', Preference::InitialMargin { market, rate: Some(Rate::ONE) })
            .unwrap();
    }
    for (released, kept) in [("0.8", 2), ("0.1", 1), ("0.05", 0)] {
        desk.release('A', lien, Some(released)).unwrap();
        assert_eq!(desk.account('A').preferences.initial_margins.len(), kept);
    }
}
