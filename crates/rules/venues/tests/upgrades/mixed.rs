//! Random orders with every option, on version 5 and across its upgrade.

use ledger::{Context, Rules};
use tidewater_venues::Versioned;
use wire::*;

use crate::desk::*;
use crate::traffic::{CAREFUL, POOR, RICH, Traffic, assert_covered};

const SEEDS: u64 = 12;
const BLOCKS: usize = 100;

fn upgraded(old: &Versioned) -> venue::Venue {
    let mut copy = old.clone();
    copy.convert_to(Version::V6);
    let Versioned::V6(venue) = copy else { panic!("it was not converted") };
    *venue
}

/// Runs a block on `old`, and on the desk as if version 6 were activated in it. Then the desk gets
/// `old`'s state, which must show the same orders and positions.
fn run_on_both(desk: &mut Desk, old: &mut Versioned, after: Span, actions: Vec<(Key, Action)>) {
    desk.block_after(after, actions);
    let Input { context, inbox, commands } = desk.input.clone();
    let context = Context { version: Version::V5, ..context };
    old.execute(&mut context.clone(), &inbox, &Vec::from_iter(&commands));
    desk.venue = upgraded(old);
    let queries = POOR.into_iter().chain(RICH).map(|it| Query::Account { account: key(it) });
    for query in queries.chain([BTC, SOL].map(|market| Query::Book { market, depth: u32::MAX })) {
        assert_eq!(old.query(context.clone(), &query), desk.query(query));
    }
}

#[test]
fn mixed_commands_stop_no_venue_on_version_5_or_after_its_upgrade() {
    let mut old_orders_filled = 0;
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut traffic = Traffic::new(seed);
        let desk = &mut traffic.desk;
        let mut old = Versioned::found(&desk.deployment, LedgerId::VENUE);
        old.convert_to(Version::V5);
        (desk.venue, desk.shadow) = (upgraded(&old), None);
        desk.inbox.push((ledger_of(USD), Message::PoolFunded { asset: USD, amount: n("10000") }));
        RICH.iter().for_each(|name| _ = desk.queue_lock(key(*name), USD, n("10000"), DAY));
        (0..2).for_each(|_| run_on_both(desk, &mut old, PACE, vec![]));
        for _ in 0..BLOCKS {
            let (after, actions) = traffic.draw();
            run_on_both(&mut traffic.desk, &mut old, after, actions);
            assert_covered(&traffic.desk.account(CAREFUL));
        }

        let orders = POOR.into_iter().chain(RICH).flat_map(|it| traffic.desk.account(it).orders);
        let old_orders = Vec::from_iter(orders.map(|it| it.id));
        let mut restarted = reload(&traffic.desk.venue);
        for _ in 0..BLOCKS / 2 {
            let (after, actions) = traffic.draw();
            let desk = &mut traffic.desk;
            desk.block_after(after, actions);
            let Input { mut context, inbox, commands } = desk.input.clone();
            restarted.execute(&mut context, &inbox, &Vec::from_iter(&commands));
            assert!(context.events == desk.events && encode(&restarted) == encode(&desk.venue));
            assert_covered(&desk.account(CAREFUL));
            let is_old = |event: &&Event| matches!(event, Event::Fill { fill: Fill { order: Some(id), .. }, .. } if old_orders.contains(id));
            old_orders_filled += desk.events.iter().filter(is_old).count();
        }
    }
    assert!(old_orders_filled > 100, "only {old_orders_filled} orders of version 5 filled later");
}
