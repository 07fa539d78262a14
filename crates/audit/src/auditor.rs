//! The audit's entry point.

use wire::*;

use crate::chain::Chain;
use crate::commands::Commands;
use crate::report::Findings;
use crate::{Acknowledgement, Fact, Observation, Report};

/// Rechecks every promise of one deployment. It does no I/O and reads no clock.
pub struct Auditor {
    ledgers: Vec<(Chain, Commands, Vec<Acknowledgement>)>,
    findings: Findings,
    facts: Vec<Fact>,
}

impl Auditor {
    /// An auditor of a deployment as it was founded.
    pub fn new(deployment: &Deployment) -> Self {
        let pace = deployment.protocol.pace;
        let ledger = |id| (Chain::new(id, pace), Commands::default(), vec![]);
        let names = deployment.ledgers.iter().map(|ledger| ledger.name.clone()).collect();
        let ledgers = deployment.ledger_ids().map(ledger).collect();
        Self { ledgers, findings: Findings::new(names), facts: vec![] }
    }

    /// Checks all that this observation makes checkable, and returns what that showed about
    /// performance. A record waits for the records of the blocks whose proofs it holds.
    pub fn observe(&mut self, observation: Observation) -> &[Fact] {
        let out = &mut self.findings;
        match observation {
            Observation::Record { ledger, at, encoded } => {
                let (chain, commands, acks) = &mut self.ledgers[ledger.index()];
                if let Some(record) = chain.receive(&encoded, at, out) {
                    out.count().blocks += 1;
                    commands.execute(&record, at, out);
                    for ack in acks.extract_if(.., |ack| ack.block <= record.number) {
                        commands.confirm(&ack, out);
                    }
                }
            }
            Observation::Acknowledged(ack) => self.ledgers[ack.ledger.index()].2.push(ack),
            Observation::Read(_) | Observation::Signed(_) => out.count().unchecked += 1,
        }
        &self.facts
    }

    /// What has been found so far.
    pub fn report(&self) -> &Report {
        &self.findings.report
    }

    /// Ends the audit. Each ledger's records must have been given up to a block that was read
    /// linearizably after the last acknowledgement: one that names a later block is lost.
    pub fn finish(mut self) -> Report {
        for (_, commands, acks) in &self.ledgers {
            for ack in acks {
                commands.confirm(ack, self.findings.at(ack.ledger, ack.block));
            }
        }
        self.findings.report
    }
}
