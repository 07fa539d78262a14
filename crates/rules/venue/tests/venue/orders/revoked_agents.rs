//! What revoking an agent does to its orders.

use wire::Side::{Buy, Sell};
use wire::*;

use super::authorisation::{agent, approve};
use crate::desk::*;
use crate::order_options::{bracketed, open};
use crate::orders::traders;
use crate::stops::{reducing, stop};

fn with_agents() -> Desk {
    let mut desk = traders();
    (0..2).for_each(|number| _ = desk.run('A', approve(number, Some(minutes(1)))).unwrap());
    desk
}

fn send(desk: &mut Desk, number: usize, action: Action) -> Result<Placed, Refusal> {
    placed(desk.run_as(agent(number), action.on_behalf_of(key('A'))))
}

#[test]
fn revoking_an_agent_cancels_its_plain_orders() {
    for wait in [Span(0), minutes(2)] {
        let mut desk = with_agents();
        send(&mut desk, 0, place(limit(Buy, "1", "105"))).unwrap();
        send(&mut desk, 0, place(stop("103", market_order(Buy, "1")))).unwrap();
        send(&mut desk, 1, place(limit(Buy, "2", "90"))).unwrap();
        desk.place('A', limit(Buy, "3", "90")).unwrap();
        desk.wait(wait);
        desk.venue = reload(&desk.venue);
        desk.run('A', approve(0, None)).unwrap();
        assert!(
            desk.place('B', market_order(Sell, "1")).is_err(),
            "a revoked agent's order filled"
        );
        assert_eq!(open(&desk), ["rest 2", "rest 3"]);
    }
}

#[test]
fn a_revoked_agents_orders_do_not_fill_while_they_wait_to_be_removed() {
    let mut desk = with_agents();
    send(&mut desk, 0, trade([Instruction::Place { order: limit(Buy, "1", "101") }; 100])).unwrap();
    desk.allowance = 0;
    desk.run('A', approve(0, None)).unwrap();
    desk.run('A', approve(0, Some(DAY))).unwrap();
    send(&mut desk, 0, place(limit(Buy, "3", "99"))).unwrap();
    desk.venue = reload(&desk.venue);
    desk.place('B', market_order(Sell, "1")).unwrap();
    assert_eq!(desk.trades(), [(FillKind::Order, n("1"), n("99"))]);
    desk.finish_work();
    assert_eq!(open(&desk), ["rest 2"]);
}

#[test]
fn an_order_ends_with_the_last_agent_that_changed_it() {
    for (price, left) in [("101", 0), ("103", 1)] {
        let mut desk = with_agents();
        desk.place('B', limit(Sell, "1", "102")).unwrap();
        let bid = NewOrder::new(BTC, Buy, n("1"), OrderKind::PostOnly { price: n("90") });
        let ids = [desk.place('A', bid), send(&mut desk, 1, place(bid))].map(|it| it.unwrap().0);
        for order in ids.map(OrderRef::Id) {
            let amend = Instruction::Amend { order, price: n(price), size: n("1") };
            assert_eq!(code(send(&mut desk, 0, trade([amend]))), ["ok", "would_cross"][left]);
        }
        desk.run('A', approve(0, None)).unwrap();
        assert_eq!(open(&desk).len(), 2 * left);
    }
}

#[test]
fn revoking_an_agent_leaves_the_stops_that_protect_a_position() {
    let mut desk = with_agents();
    send(&mut desk, 0, trade([bracketed(limit(Buy, "10", "100"), "", "98")])).unwrap();
    desk.place('B', market_order(Sell, "4")).unwrap();
    send(&mut desk, 0, place(stop("97", reducing(market_order(Sell, "4"))))).unwrap();
    send(&mut desk, 0, place(reducing(limit(Sell, "1", "101")))).unwrap();
    desk.run('A', approve(0, None)).unwrap();
    assert_eq!(open(&desk), ["stop 4 at 98", "stop 4 at 97"]);
}

/// A limit: `journal/bugs/orders/agent-loses-margin-to-itself.md`.
#[test]
#[should_panic = "the agent's own account gained"]
fn an_agent_cannot_pass_margin_to_an_account_of_its_own() {
    let mut desk = with_agents();
    for (side, price) in [(Buy, "105"), (Sell, "95")] {
        desk.place('C', limit(side.opposite(), "10", price)).unwrap();
        _ = send(&mut desk, 0, place(limit(side, "10", price)));
    }
    assert!(desk.margin('C').balance <= Usd::ZERO, "the agent's own account gained");
}
