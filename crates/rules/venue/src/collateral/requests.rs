//! Releases that were asked for on a collateral ledger. One that may be past its deadline is
//! refused on arrival. The rest run with the block's commands, after its losses.

use ledger::Context;
use wire::{Height, Key, LedgerId, LienId, Message, Refusal};

use super::release::Release;
use crate::Venue;

impl Venue {
    pub(crate) fn run_home_releases(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
    ) {
        for (source, message) in inbox {
            let (owner, release, deadline) = match *message {
                Message::ReleaseAsked { lien, owner, amount } => {
                    (owner, Release { lien, amount, seize_max: None }, None)
                }
                Message::ReleaseRequested { lien, owner, amount, deadline, seize_max } => {
                    (owner, Release { lien, amount, seize_max }, Some(deadline))
                }
                _ => continue,
            };
            if release.lien.ledger == *source {
                self.run_home_release(context, owner, release, deadline);
            }
        }
    }

    fn run_home_release(
        &mut self,
        context: &mut Context,
        owner: Key,
        release: Release,
        deadline: Option<Height>,
    ) {
        let lien @ LienId { ledger, .. } = release.lien;
        let outcome = match deadline.zip(self.links.upper_on_arrival(ledger)) {
            Some((deadline, upper)) if upper > deadline => Err(Refusal::ReleaseExpired),
            _ => self.release(context, &owner, release),
        };
        if let Err(refusal) = outcome {
            context.send(ledger, Message::ReleaseRefused { lien, owner, refusal });
        }
    }
}
