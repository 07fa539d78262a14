//! The audit reads records that may be wrong in any way. It must report them, and never panic.

use audit::{Auditor, Moment, Observation, saved};
use fixtures::Solo;
use ledger::Rules;
use wire::*;

use crate::ledgers::sequence;
use crate::pair::*;

/// Reads `bytes` as a saved file, and as ledgers' records back to back.
pub(crate) fn audit(bytes: &[u8]) {
    if let Ok((_, mut reader)) = saved::Reader::open(bytes) {
        while let Ok(Some(_)) = reader.read() {}
    }
    let mut auditor = Auditor::new(&DEPLOYMENT);
    for (at_home, record) in sequence::<(bool, Record)>(bytes) {
        auditor.observe(observed(at_home, &record));
    }
    auditor.finish();
}

fn observed(at_home: bool, record: &Record) -> Observation {
    Observation::record(LedgerId(at_home.into()), Moment(record.block.stamp.0), record)
}

/// A trade, a crash and the seizure that follows.
pub(crate) fn examples() -> Vec<Vec<u8>> {
    let mut story = Story { pair: Pair::founded(), records: Vec::new() };
    story.act(HOME, funding().collect());
    story.relay();
    story.act(LedgerId::VENUE, vec![(REPORTER, report(100))]);
    story.relay();
    story.act(LedgerId::VENUE, vec![(LONG, trade(Side::Buy, 80)), (SHORT, trade(Side::Sell, 60))]);
    story.relay();
    story.act(LedgerId::VENUE, vec![(REPORTER, report(80))]);
    story.relay();

    let save = || {
        let mut writer = saved::Writer::start(Vec::new(), &DEPLOYMENT)?;
        writer.write(&observed(true, &story.records[0].1))?;
        writer.finish()
    };
    vec![
        story.records.iter().flat_map(encode).collect(),
        save().expect("writing to memory cannot fail"),
    ]
}

struct Story {
    pair: Pair,
    records: Vec<(bool, Record)>,
}

impl Story {
    fn act(&mut self, ledger: LedgerId, actions: Vec<(u8, Action)>) {
        self.records.push(match ledger {
            HOME => commit(&mut self.pair.home, vec![], actions),
            _ => commit(&mut self.pair.venue, vec![], actions),
        });
    }

    fn relay(&mut self) {
        self.pair.wait(DEPLOYMENT.protocol.pace);
        self.act(LedgerId::VENUE, vec![]);
        let Pair { venue, home } = &mut self.pair;
        let proofs = venue.proofs_for(home, URGENT_LANE);
        self.records.push(commit(home, proofs, vec![]));
        let proofs = home.proofs_for(venue, URGENT_LANE);
        self.records.push(commit(venue, proofs, vec![]));
    }
}

fn commit<R: Rules>(
    solo: &mut Solo<R>,
    proofs: Vec<Proof>,
    actions: Vec<(u8, Action)>,
) -> (bool, Record) {
    let commands =
        Vec::from_iter(actions.into_iter().map(|(by, action)| solo.sign(signer(by), action)));
    let effects = solo.commit(proofs.clone(), commands.clone());
    let BlockInfo { number, term, stamp, height } = solo.now;
    let block = Block { stamp, height, proofs, commands, ..Block::default() };
    (solo.id() == HOME, Record { number, term, block, effects })
}
