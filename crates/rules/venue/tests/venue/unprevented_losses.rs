//! Expected failures for losses that no rule can prevent. `borne_losses.rs` has their bounds.

use crate::desk::*;
use crate::usual::*;

#[test]
#[should_panic = "a wrong report cost the position"]
fn a_top_up_that_is_enough_at_the_true_price_keeps_the_position() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.report_price(ETH, "10");
    desk.lock('A', ETH, "500");
    desk.report_marks(&["80"]);
    assert_eq!(desk.position('A'), n("1000"), "a wrong report cost the position");
}

#[test]
#[should_panic = "the winner lost part of its gain"]
fn a_winner_gets_its_whole_gain_although_the_loss_is_beyond_the_fund() {
    let mut desk = Desk::long(USD, "6000", "1000");
    desk.mark("80");
    assert_eq!(desk.margin('B').balance, n("20000"), "the winner lost part of its gain");
}

#[test]
#[should_panic = "a collapse cost another trader"]
fn a_collapse_costs_only_those_who_locked_the_asset() {
    let mut desk = usual();
    desk.join(&[('A', FERRO, "100000"), ('W', USD, "100000")]);
    hand_over(&mut desk, 'A', 'W', 9_750);
    settle_up(&mut desk, 'A');
    let gain = desk.margin('W').balance;
    desk.price(FERRO, "0.000001");
    desk.finish_work();
    assert_eq!(desk.margin('W').balance, gain, "a collapse cost another trader");
}
