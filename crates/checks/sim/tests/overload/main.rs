//! The worst legal activity, against the bounds and shares that `docs/limits.md` promises.
//!
//! The real replicas run the real rules, and a step of work takes [`rig::STEP`]. All times are
//! simulated milliseconds. [`watch`] holds every block to its bound in steps. Shares are percentages
//! of the thread, for messages, background work, cancels and orders, and are a tenth under the weights.

mod exports;
mod followers;
mod locks;
mod proofs;
mod rig;
mod shedding;
mod watch;

use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;
use wire::Side::{Buy, Sell};
use wire::stream::Request;
use wire::*;

use rig::{DAY, MARKET, PLENTY, Rig, each, keys, millis, quiet_trader, send, simulate};
use watch::{wait_for, watch};

/// The deepest queue, the overdraft, a run of a backlog, and a commit.
const WAIT_MAX: u64 = 20 + 16 + 10 + 4;
/// After a sudden turn to sweeps, when blocks of up to 40 ms are cut until the first has overrun the window.
const SURPRISED_WAIT_MAX: u64 = 300;

const CANCEL_ALL: Instruction = Instruction::CancelAll { market: None };
/// It rests, and nothing meets it.
const LOW_BID: Instruction = Instruction::Place { order: limit(Buy, 20, 1) };
const DUST: Instruction = Instruction::Place { order: limit(Sell, 1, 100) };

const fn limit(side: Side, size: i64, price: u64) -> NewOrder {
    let (size, kind) = (Size::whole(size), OrderKind::Limit { price: Price::whole(price) });
    NewOrder {
        market: MARKET,
        side,
        size,
        kind,
        reduce_only: false,
        trigger: None,
        client_id: None,
    }
}

/// An order that takes what it can at the first mark, and never rests.
fn taking(side: Side, size: i64, reduce_only: bool) -> Instruction {
    let kind = OrderKind::ImmediateOrCancel { price: Price::whole(100) };
    Instruction::Place { order: NewOrder { kind, reduce_only, ..limit(side, size, 100) } }
}

fn trade(count: usize, instruction: Instruction) -> Action {
    Action::Trade { account: None, instructions: vec![instruction; count] }
}

/// So many commands of the most instructions.
fn batches(
    signers: &[SecretKey],
    count: usize,
    instruction: Instruction,
) -> impl Iterator<Item = (&SecretKey, Action)> {
    each(signers, count, trade(INSTRUCTIONS_MAX, instruction))
}

async fn rest(rig: &Rig, hundreds: usize, instruction: Instruction) {
    let makers = keys("maker", 4);
    rig.fund(&makers, PLENTY).await;
    // More at once would be shed.
    for sent in (0..hundreds).step_by(800) {
        rig.prepare(batches(&makers, (hundreds - sent).min(800), instruction)).await;
    }
}

/// Rests `count` batches of `size` orders, for `signers` in turn, and returns the commands that cancel them.
async fn real_cancels<'a>(
    rig: &Rig,
    signers: impl Iterator<Item = &'a SecretKey> + Clone,
    (count, size): (usize, usize),
) -> Vec<(&'a SecretKey, Action)> {
    let batch = |(number, signer): (usize, _)| {
        let ids =
            (1..=size).map(|place| ClientOrderId(((number * size + place) as u128).to_le_bytes()));
        let place = |id| NewOrder { client_id: Some(id), ..limit(Buy, 1, 20) };
        let places = ids.clone().map(|id| Instruction::Place { order: place(id) }).collect();
        let cancels = ids.map(|id| Instruction::Cancel { order: OrderRef::ClientId(id) }).collect();
        let command = |instructions| (signer, Action::Trade { account: None, instructions });
        (command(places), command(cancels))
    };
    let (places, cancels): (Vec<_>, _) = signers.cycle().take(count).enumerate().map(batch).unzip();
    for places in places.chunks(400) {
        rig.prepare(places.to_vec()).await;
    }
    cancels
}

async fn go_short(rig: &Rig, traders: &[SecretKey], size: i64) {
    let (buyer, order) = (keys("buyer", 1), limit(Buy, size * traders.len() as i64, 100));
    rig.fund(&buyer, 2 * PLENTY).await;
    rig.prepare(each(&buyer, 1, trade(1, Instruction::Place { order }))).await;
    rig.prepare(each(traders, traders.len(), trade(1, taking(Sell, size, false)))).await;
}

#[test]
fn floods_of_the_largest_batches_of_cancels_and_of_orders_share_four_to_one() {
    simulate(async |rig, traders| {
        let cancels = real_cancels(rig, traders[4..].iter(), (640, INSTRUCTIONS_MAX)).await;
        rig.flood(batches(&traders[..4], 400, LOW_BID)).await;
        rig.flood(cancels).await;
        let watched = watch(rig, 700).await;
        watched.require_shares(100..700, [0, 0, 72, 18]);
        watched.require_blocks(100..700, 6);
        watched.require_waits(WAIT_MAX);
    });
}

#[test]
fn cancels_that_name_no_order_leave_four_fifths_to_orders() {
    let unknown = Instruction::Cancel { order: OrderRef::Id(OrderId(u64::MAX)) };
    for (have_accounts, void) in [(true, CANCEL_ALL), (false, unknown)] {
        simulate(async |rig, traders| {
            let strangers = keys("stranger", 640);
            let flooders = if have_accounts { &traders[4..] } else { &strangers };
            rig.flood(batches(&traders[..4], 640, LOW_BID)).await;
            rig.flood(batches(flooders, 640, void)).await;
            let watched = watch(rig, 700).await;
            watched.require_shares(100..700, [0, 0, 18, 72]);
            watched.require_waits(WAIT_MAX);
        });
    }
}

#[test]
fn real_cancels_stay_first_beside_floods_of_void_ones_and_of_orders() {
    simulate(async |rig, traders| {
        let cancels = real_cancels(rig, traders[..2].iter(), (640, INSTRUCTIONS_MAX)).await;
        rig.flood(batches(&traders[2..4], 400, CANCEL_ALL)).await;
        rig.flood(batches(&traders[4..], 400, LOW_BID)).await;
        rig.flood(cancels).await;
        let watched = watch(rig, 700).await;
        let removed =
            watched.count(|it| matches!(it, Event::Order { change: OrderChange::Cancelled, .. }));
        // Of 70,000 steps, an equal part with the void ones would be 28,000.
        assert!(removed >= 40_000, "{removed}");
        watched.require_waits(WAIT_MAX);
    });
}

#[test]
fn reducing_orders_that_each_meet_ten_makers_leave_other_orders_their_third() {
    simulate(async |rig, traders| {
        go_short(rig, &traders[..4], 30_000).await;
        rest(rig, 600, DUST).await;
        rig.flood(each(&traders[..4], 600, trade(10, taking(Buy, 10, true)))).await;
        rig.flood(batches(&traders[4..], 500, LOW_BID)).await;
        let watched = watch(rig, 900).await;
        watched.require_shares(500..900, [0, 0, 60, 30]);
        watched.require_blocks(300..900, 6);
        watched.require_waits(140);
    });
}

async fn turn_to_sweeps(rig: &Rig, traders: &[SecretKey]) {
    rest(rig, 1_200, DUST).await;
    let sweeps = rig.sign(each(traders, 300, trade(1, taking(Buy, 1_000, false)))).await;
    // Four to a block use all the matching that the rules allow.
    for half in sweeps.chunks(150) {
        send(rig.connect().await, half.to_vec(), millis(1));
    }
}

#[test]
fn orders_that_each_sweep_a_thousand_makers_surprise_the_leader_once() {
    simulate(async |rig, traders| {
        turn_to_sweeps(rig, traders).await;
        let first = watch(rig, 500).await;
        first.require_waits(SURPRISED_WAIT_MAX);
        let then = watch(rig, 200).await;
        then.require_shares(0..200, [0, 0, 0, 45]);
        then.require_blocks(0..200, 6 + 10);
        then.require_waits(WAIT_MAX);
    });
}

#[test]
fn sweeps_by_many_accounts_among_cheap_orders_do_not_pile_up() {
    simulate(async |rig, traders| {
        let sweepers = keys("sweeper", 80);
        rig.fund(&sweepers, 20_000).await;
        rest(rig, 800, DUST).await;
        let sweeps = rig.sign(each(&sweepers, 80, trade(1, taking(Buy, 1_000, false)))).await;
        send(rig.connect().await, sweeps, millis(4));
        rig.flood(each(traders, 1_000, trade(20, taking(Sell, 1, false)))).await;
        let watched = watch(rig, 1_000).await;
        watched.require_blocks(0..1_000, 50);
        watched.require_waits(100);
    });
}

#[test]
fn cheap_batches_that_turn_into_costly_ones_make_blocks_eleven_times_as_long_at_most() {
    simulate(async |rig, traders| {
        rest(rig, 400, DUST).await;
        let cheap = batches(traders, 200, taking(Sell, 1, false));
        rig.flood(cheap.chain(batches(traders, 40, taking(Buy, 10, false)))).await;
        let watched = watch(rig, 700).await;
        assert!(watched.count(|it| matches!(it, Event::Trade { .. })) > 30_000);
        watched.require_blocks(0..700, 11 * 4 + 1);
        watched.require_waits(140);
    });
}

#[test]
fn a_flood_of_expired_cancels_takes_nothing_from_live_cancels() {
    simulate(async |rig, traders| {
        let live = real_cancels(rig, traders.iter(), (400, INSTRUCTIONS_MAX)).await;
        let old = rig.sign(batches(traders, 1, CANCEL_ALL)).await.remove(0).command;
        let old = Command { deadline: Stamp(1), ..old }.sign(&traders[0]);
        for _ in 0..8 {
            send(rig.connect().await, vec![old.clone(); 600], Duration::ZERO);
        }
        rig.flood(live).await;
        let watched = watch(rig, 500).await;
        watched.require_shares(100..500, [0, 0, 45, 0]);
        watched.require_blocks(100..500, 6);
        watched.require_waits(WAIT_MAX);
    });
}

#[test]
fn a_quiet_trader_does_not_wait_for_a_round_of_two_hundred_connections() {
    simulate(async |rig, _| {
        let strangers = keys("stranger", 600);
        let refused = strangers.chunks(3).map(|it| rig.flood(batches(it, 3, LOW_BID)));
        futures::future::join_all(refused).await;
        let watched = watch(rig, 500).await;
        watched.require_shares(100..500, [0, 0, 0, 90]);
        watched.require_waits(WAIT_MAX);
    });
}

#[test]
fn a_stream_of_new_keys_does_not_starve_a_trader_on_the_same_connection() {
    simulate(async |rig, _| {
        let refused = rig.sign(batches(&keys("stranger", 1_000), 1_000, LOW_BID)).await;
        let connection = rig.connect().await;
        let shared = connection.clone();
        let calls = stream::iter(refused).map(move |it| shared.call(&Request::Submit(it)));
        let flood = tokio::spawn(calls.buffered(30).count());
        for action in [trade(2, LOW_BID), trade(1, CANCEL_ALL)].into_iter().cycle().take(12) {
            let wait = wait_for(rig, &connection, &quiet_trader(), action).await;
            assert!(wait <= millis(WAIT_MAX), "{wait:?}");
            sleep(millis(20)).await;
        }
        assert!(!flood.is_finished());
    });
}

#[test]
fn the_most_orders_that_one_account_can_cancel_are_removed_on_a_share() {
    simulate(async |rig, traders| {
        rig.prepare(batches(&traders[..1], venue::ACCOUNT_ORDERS_MAX / 100, DUST)).await;
        rig.flood(each(&traders[..1], 1, trade(1, CANCEL_ALL))).await;
        rig.flood(batches(&traders[4..], 400, LOW_BID)).await;
        let watched = watch(rig, 500).await;
        watched.require_shares(100..500, [0, 36, 0, 54]);
        watched.require_blocks(100..500, 6);
        watched.require_waits(WAIT_MAX);
    });
}

#[test]
fn one_accounts_many_claims_expire_on_a_share() {
    simulate(async |rig, traders| {
        rig.lock(&traders[..1], 10_000, 1, Span::seconds(6)).await;
        let watched = watch(rig, 3_500).await;
        let lapsed =
            watched.count(|it| matches!(it, Event::Claim { change: ClaimChange::Lapsed, .. }));
        assert_eq!(lapsed, 10_000);
        watched.require_blocks(300..3_500, 6);
        watched.require_waits(WAIT_MAX);
    });
}

#[test]
fn a_retired_ledgers_positions_are_closed_on_a_share() {
    simulate(async |rig, traders| {
        let crowd = keys("crowd", 2_000);
        rig.fund(&crowd, 250).await;
        go_short(rig, &crowd, 10).await;
        // Until their fees are settled, which brings long proofs that a block takes whole.
        sleep(millis(1_500)).await;
        rig.flood(batches(traders, 400, LOW_BID)).await;
        rig.operate(Operation::RetireLedger { ledger: LedgerId(1) }).await;
        let watched = watch(rig, 300).await;
        assert!(watched.count(|it| matches!(it, Event::Trade { .. })) > 1_000);
        // The results of its own seizures go first. Of the rest, its weight gives it two fifths.
        let shares @ [_, closing, _, orders] = watched.shares_from(0);
        let retiring = watched.share_from(0, |[results, closing, ..]| results + closing);
        assert!(retiring >= 42 && orders >= 45, "{retiring}, of {shares:?}");
        assert!(100 * closing >= 39 * (closing + orders), "{shares:?}");
        watched.require_blocks(0..300, 6);
        watched.require_waits(WAIT_MAX);
    });
}

#[test]
fn every_class_keeps_its_share_in_a_crash_with_stops_a_backlog_settlement_and_floods() {
    simulate(async |rig, traders| {
        let crowd = keys("crowd", 2_000);
        rig.fund(&crowd[..1_000], 110).await;
        rig.fund(&crowd[1_000..], 250).await;
        go_short(rig, &[&crowd, &traders[..4]].concat(), 10).await;
        let trigger = Some(Trigger::Stop { mark: Price::whole(105) });
        rest(rig, 200, Instruction::Place { order: NewOrder { trigger, ..limit(Buy, 1, 50) } })
            .await;
        rig.stop_relay();
        rig.lock(traders, 24_000, 1, DAY).await;
        rig.flood(batches(&traders[..4], 300, taking(Sell, 1, true))).await;
        rig.flood(batches(&traders[4..], 300, LOW_BID)).await;
        rig.start_relay();
        rig.mark.send_replace(Price::whole(120));

        let watched = watch(rig, 1_000).await;
        assert_eq!(watched.count(|it| matches!(it, Event::Breach { .. })), 2_000);
        let deleveraged =
            |it: &Event| matches!(it, Event::Trade { kind: FillKind::Deleverage, .. });
        assert!(watched.count(deleveraged) >= 1_000);
        assert!(watched.count(|it| matches!(it, Event::Settlement { .. })) > 0);
        // A backlog comes in runs of 10 ms, which are not split, so a window may hold one too few.
        watched.require_shares(200..800, [20, 19, 25, 12]);
        watched.require_blocks_with_a_proof(200..1_000);
        watched.require_waits(100);
    });
}
