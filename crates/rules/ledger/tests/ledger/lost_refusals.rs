//! A restore loses refusals with their blocks.

use fixtures::{Puppet, Solo, deployment, key};
use wire::*;

/// A known issue: a restored ledger runs a command whose deadline has yet to pass, whatever the lost
/// blocks made of it.
#[test]
#[should_panic = "it got a second receipt"]
fn a_command_that_lost_blocks_had_answered_gets_no_other_answer_after_a_quick_restore() {
    let mut ledger = Solo::<Puppet>::found(&deployment(1), LedgerId::VENUE);
    ledger.commit(vec![], vec![]);
    let backup = ledger.clone();
    let instructions = vec![Instruction::CancelAll { market: None }];
    let action = Action::Trade { account: None, instructions };
    let signed = ledger.sign(&key("trader", LedgerId::VENUE, 0), action);
    ledger.submit(signed.clone()).unwrap();
    ledger.wait(Span::seconds(5));
    ledger.restore(&backup);
    ledger.commit(vec![], vec![]);
    assert_eq!(ledger.submit(signed), Err(Refusal::OutcomeForgotten), "it got a second receipt");
}
