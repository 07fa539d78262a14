//! Rules that send numbered messages on request, and stop if one arrives twice or out of order.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, Rules};
use wire::*;

const LIEN: LienId = LienId { ledger: LedgerId(1), serial: 1 };

/// The three lanes of a link.
#[derive(Clone, Copy)]
pub enum Flow {
    ToVenue,
    Seizures,
    Drops,
}

impl Flow {
    pub const ALL: [Flow; 3] = [Flow::ToVenue, Flow::Seizures, Flow::Drops];

    /// Its source and its destination.
    pub fn ends(self) -> (LedgerId, LedgerId) {
        match self {
            Flow::ToVenue => (LedgerId(1), LedgerId::VENUE),
            _ => (LedgerId::VENUE, LedgerId(1)),
        }
    }

    /// The command that has its source send `count` more.
    pub fn send(self, count: u64) -> Action {
        Action::FundPool { asset: AssetId(self as u16), amount: Amount(count) }
    }

    fn message(self, number: u64) -> Message {
        let amount = Amount(number);
        match self {
            Flow::ToVenue => Message::PoolFunded { asset: AssetId(0), amount },
            Flow::Seizures => Message::Seize { seizure: SeizureId(number), lien: LIEN, amount },
            Flow::Drops => Message::Drop { lien: LIEN, amount },
        }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Counting {
    sent: [u64; 3],
    received: [u64; 3],
}

impl Rules for Counting {
    fn found(_: &Deployment, _: LedgerId) -> Self {
        Self::default()
    }

    fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        for (_, message) in inbox {
            let is_next = |flow: &Flow| flow.message(self.received[*flow as usize]) == *message;
            self.received
                [Flow::ALL.into_iter().find(is_next).expect("the next of its lane") as usize] += 1;
        }
        for command in commands {
            let Action::FundPool { asset, amount } = command.action else { continue };
            let (flow, sent) = (Flow::ALL[asset.index()], &mut self.sent[asset.index()]);
            (*sent..*sent + amount.0)
                .for_each(|number| context.send(flow.ends().1, flow.message(number)));
            *sent += amount.0;
        }
        vec![Ok(Done::Accepted); commands.len()]
    }

    /// How many of each flow have arrived, as balances.
    fn query(&self, _: Context, _: &Query) -> Result<View, Refusal> {
        let balances =
            self.received.map(|count| Balance { asset: AssetId(0), free: Amount(count) });
        Ok(View::Holdings(Holdings { balances: balances.into(), ..Holdings::default() }))
    }
}
