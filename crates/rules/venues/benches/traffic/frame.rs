//! What the ledger's frame adds to a block: remembering results for resends, and putting messages in lanes.
//!
//! The generated messages have no proofs, so the frame cannot run the venue itself. It runs the same commands on
//! rules that only repeat what the venue has answered and sent.

use std::cell::Cell;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{CheckedBlock, Context, Ledger, Rules};
use wire::*;

use crate::timings::{runner, timed};

/// How long a client's command stays valid, and so how long its result is remembered.
const COMMAND_LIFE: Span = Span::seconds(3);

type Answers = (Vec<Outcome>, Vec<(LedgerId, Message)>);

thread_local! {
    static ANSWERS: Cell<Answers> = Cell::default();
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Repeating;

impl Rules for Repeating {
    fn found(_: &Deployment, _: LedgerId) -> Self {
        Self
    }

    fn execute(
        &mut self,
        context: &mut Context,
        _: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        let outcomes;
        (outcomes, context.sent) = ANSWERS.take();
        assert_eq!(outcomes.len(), commands.len(), "the frame refused a command");
        outcomes
    }

    fn query(&self, _: Context, _: &Query) -> Result<View, Refusal> {
        unreachable!("the frame is asked nothing")
    }
}

#[derive(Clone)]
pub struct Frame {
    ledger: Ledger<Repeating>,
    requests: u128,
}

impl Frame {
    pub fn new(deployment: &Deployment) -> Self {
        let ledger = Ledger::found(deployment, LedgerId::VENUE).expect("a sound deployment");
        Self { ledger, requests: 0 }
    }

    /// Returns how long it took for a block of `commands`.
    pub fn run(&mut self, stamp: Stamp, commands: Vec<Command>, answers: Answers) -> Duration {
        let signature = decode(&[0; 64]).expect("any 64 bytes are a signature");
        let verify = |command| {
            self.requests += 1;
            let request = RequestId(self.requests.to_le_bytes());
            let command = Command { request, deadline: stamp.after(COMMAND_LIFE), ..command };
            Ok(Verified::checked_before(Signed { command, signature, cosignatures: vec![] }))
        };
        let block = CheckedBlock {
            version: Version::CURRENT,
            stamp,
            height: Height(stamp.0 / 100_000),
            commands: commands.into_iter().map(verify).collect(),
            ..CheckedBlock::default()
        };
        ANSWERS.set(answers);
        let number = self.ledger.last().number + 1;
        timed(|| self.ledger.apply_on(runner(), number, 1, &block)).1
    }
}
