//! Known issues in which a trader bears a loss that another caused, and that no rule can prevent.

use wire::*;

use crate::desk::*;
use crate::usual::*;

#[test]
#[should_panic(expected = "minted units bought dollars from the pool")]
fn an_issuer_that_mints_worthless_units_takes_nothing_from_another_pool() {
    let mut desk = usual();
    desk.fund_pool(USD, "1000000");
    desk.lock('a', FERRO, "10000000");
    desk.lock('b', USD, "3000000");
    hand_over(&mut desk, 'a', 'b', 200_000);
    _ = desk.payout('b', USD, "200000", "0");
    assert_eq!(risk_of(&desk, USD).pool, n("1000000"), "minted units bought dollars from the pool");
}

#[test]
#[should_panic(expected = "a solvent winner was deleveraged")]
fn a_bankruptcy_beyond_the_fund_costs_a_solvent_winner_nothing() {
    let mut desk = Desk::long(USD, "6000", "1000");
    assert_eq!(desk.position('B'), n("-1000"));
    desk.mark("80");
    assert_eq!(desk.position('B'), n("-1000"), "a solvent winner was deleveraged");
}

#[test]
#[should_panic(expected = "the agent moved its owner's margin to itself")]
fn an_agent_cannot_gain_what_its_owner_loses() {
    let mut desk = Desk::new();
    desk.lock('A', USD, "10000");
    desk.lock('g', USD, "10000");
    let agent = SecretKey::from_phrase("the other key of g").public();
    desk.run('A', Action::ApproveAgent { agent, life: Some(DAY) }).unwrap();
    desk.place('g', limit(Side::Sell, "100", "104")).unwrap();
    let instructions = vec![Instruction::Place { order: limit(Side::Buy, "100", "104") }];
    _ = desk.run_as(agent, Action::Trade { account: Some(key('A')), instructions });
    assert!(desk.margin('g').equity <= n("10000"), "the agent moved its owner's margin to itself");
}
