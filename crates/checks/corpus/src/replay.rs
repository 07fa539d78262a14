//! Runs a case, and digests all that a replica would store, sign or send.

use std::marker::PhantomData;

use ledger::{CheckedBlock, Ledger, Recorder, Rules};
use wire::{Hash, LedgerId, Record, decode, encode};

use crate::{Case, Start, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restarts {
    Never,
    /// The state is saved and loaded, so that whatever is not stored is lost.
    AfterEachStep,
}

/// Replays cases with these rules for the venue and for collateral ledgers.
pub struct Replay<Venue, Collateral>(PhantomData<(Venue, Collateral)>);

/// The bytes that each step comes to.
type Outputs<'a> = Box<dyn Iterator<Item = Vec<u8>> + 'a>;

impl<Venue: Rules, Collateral: Rules> Replay<Venue, Collateral> {
    /// One digest for each step. Each covers the earlier steps as well.
    pub fn digests(case: &Case, restarts: Restarts) -> impl Iterator<Item = u32> {
        let outputs = match case.start {
            Start::VenueRules => run_rules::<Venue>(case, restarts),
            Start::Ledger(LedgerId::VENUE) | Start::LedgerV1(LedgerId::VENUE, _) => {
                run_ledger::<Venue>(case, restarts)
            }
            _ => run_ledger::<Collateral>(case, restarts),
        };
        outputs.scan([0; 32], |chain, output| {
            *chain = Hash::of(&[&chain[..], &output]).0;
            chain.first_chunk().copied().map(u32::from_le_bytes)
        })
    }

    /// The first step that does not come to what the release made of it.
    pub fn first_difference(case: &Case, restarts: Restarts) -> Option<usize> {
        assert_eq!(case.digests.len(), case.steps.len(), "the release has not run this case");
        Self::digests(case, restarts).zip(&case.digests).position(|(now, then)| now != *then)
    }
}

fn run_ledger<R: Rules>(case: &Case, restarts: Restarts) -> Outputs<'_> {
    let mut ledger: Ledger<R> = match &case.start {
        Start::Ledger(id) => Ledger::found(&case.deployment, *id).expect("a sound deployment"),
        Start::LedgerV1(id, rules) => Ledger::found_v1(&case.deployment, *id, rules),
        Start::VenueRules => unreachable!("rules alone are no ledger"),
    };
    Box::new(case.steps.iter().map(move |step| {
        let Step::Block { number, term, ref block } = *step else { panic!("a ledger runs blocks") };
        let checked = CheckedBlock::check(block.clone(), ledger.links());
        let ledger::Executed { effects, checkpoints, .. } = ledger.apply(number, term, &checked);
        let record = Record { number, term, block: block.clone(), effects };
        let (mut recorder, mut whole) = (Recorder::default(), vec![]);
        let cut = ledger.cut(&mut recorder);
        ledger.save(&mut whole).expect("writing to memory cannot fail");
        if restarts == Restarts::AfterEachStep {
            (ledger, _) = Ledger::load_parts(vec![&cut[..]]).expect("a sound cut");
        }
        encode(&(record, checkpoints, recorder.hash(), whole))
    }))
}

fn run_rules<R: Rules>(case: &Case, restarts: Restarts) -> Outputs<'_> {
    let mut rules = R::found(&case.deployment, LedgerId::VENUE);
    Box::new(case.steps.iter().map(move |step| {
        let (input, mut context) = match step {
            Step::RulesV2(input) => (input, input.context(&Default::default())),
            Step::Rules(input, interruption) => (input, input.context(interruption)),
            Step::Block { .. } => panic!("rules run no blocks"),
        };
        let outcomes = rules.execute(&mut context, &input.inbox, &Vec::from_iter(&input.commands));
        let state = encode(&rules);
        if restarts == Restarts::AfterEachStep {
            rules = decode(&state).expect("a sound state");
            rules.reindex().expect("a sound state");
        }
        encode(&(outcomes, context.events, context.sent, context.work.steps(), state))
    }))
}
