//! Starting after the founding: from a model that an earlier audit saved, or from an exported state.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::{ANY_ECHO, Auditor, Followed, Membership};
use crate::bounds::Knowledge;
use crate::chain::Chain;
use crate::closed::Closed;
use crate::commands::Commands;
use crate::money::Money;
use crate::{Check, Moment};

/// What [`Auditor::model`] encodes.
pub(crate) struct Model(Vec<Followed>, Money);

impl Model {
    /// A model that release 0.2.0 saved ends before the held seizures, one of 0.3.0 before the proceeds,
    /// and one of 0.4.0 before the overtimes.
    pub(crate) fn read(bytes: &mut &[u8]) -> io::Result<Self> {
        let (ledgers, mut money): (_, Money) = BorshDeserialize::deserialize(bytes)?;
        if !bytes.is_empty() {
            Vec::deserialize(bytes)?.into_iter().for_each(|it| money.hold(it));
            Vec::deserialize(bytes)?.into_iter().for_each(|it| money.import_preferences(it));
        }
        if !bytes.is_empty() {
            money.read_proceeds(bytes)?;
            money.read_repaired_accounts(bytes)?;
        }
        if !bytes.is_empty() {
            money.read_overtimes(bytes)?;
            money.read_corrections(bytes)?;
            money.read_gates(bytes)?;
        }
        Ok(Self(ledgers, money))
    }

    /// Reads the model that version 1 saved.
    pub(crate) fn read_v1(deployment: &Deployment, bytes: &mut &[u8]) -> io::Result<Self> {
        let mut ledgers = vec![];
        for _ in 0..u32::deserialize(bytes)? {
            let chain = Chain::read_v1(bytes)?;
            let (signers, knowledge, echo, queue, executed) = BorshDeserialize::deserialize(bytes)?;
            let (commands, importing, early) = Default::default();
            ledgers.push(Followed {
                chain,
                commands,
                signers,
                membership: Membership::Linked,
                knowledge,
                echo,
                queue,
                executed,
                importing,
                early,
            });
        }
        Ok(Self(ledgers, Money::read_v1(deployment, bytes)?))
    }
}

impl Auditor {
    /// The model, for a later audit to go on from. There is none once a promise is broken or money
    /// has gone unchecked, so an audit that resumes and is clean speaks for all that came before.
    pub(crate) fn model(&self) -> Option<impl BorshSerialize> {
        let is_sound = self.report().is_clean()
            && self.report().partial.is_empty()
            && self.ledgers.iter().all(|ledger| ledger.importing.is_none());
        let money = self.money.as_ref().filter(|_| is_sound)?;
        Some((
            &self.ledgers,
            money,
            money.held_seizures(),
            money.all_preferences(),
            money.proceeds(),
            money.repaired_accounts(),
            money.overtimes(),
            money.corrections(),
            money.gates(),
        ))
    }

    /// `deployment` may list ledgers that were added since the model was saved.
    pub(crate) fn resume(deployment: &Deployment, Model(mut ledgers, mut money): Model) -> Self {
        let is_left_out =
            |it: &Followed| !it.is_watched() && !money.lanes.is_gone(it.chain.ledger());
        let watched = ledgers.iter().find(|it| it.is_watched()).map(|it| it.chain.ledger());
        let only = watched.filter(|_| ledgers.iter().any(is_left_out));
        for id in deployment.ledger_ids().skip(ledgers.len()) {
            ledgers.push(Followed::new(deployment, id));
            if only.is_some() {
                ledgers[id.index()].unwatch();
            }
            money.add(deployment, id);
        }
        money.set_overtime_term(deployment.overtime());
        let waiting = ledgers.iter_mut().flat_map(|ledger| &mut ledger.queue);
        waiting.for_each(|(_, seen)| *seen = Moment::default());
        Self { ledgers, only, money: Some(money), ..Self::new(deployment) }
    }

    /// Takes a page of an exported state.
    pub(super) fn import(&mut self, id: LedgerId, at: BlockInfo, mut page: &[u8]) {
        let (ledger, out) = (&mut self.ledgers[id.index()], self.findings.at(id, at.number));
        if ledger.importing.replace(at) != Some(at) {
            out.count().unchecked += (ledger.queue.len() + ledger.early.len()) as u64;
            ledger.chain.restart(at);
            (ledger.queue, ledger.early) = Default::default();
            ledger.commands = Commands::after(at.number);
            (ledger.executed, ledger.echo) = (at.number, Some(ANY_ECHO));
            self.money.iter_mut().for_each(|money| money.restart(&self.deployment, id));
        }
        if page.is_empty() {
            ledger.importing = None;
            out.report.states.push(out.place(id, at.number));
            let name = out.name(id);
            out.report.gone.retain(|gone| *gone != name);
            if let Some(money) = &mut self.money {
                money.finish_import(id);
                out.report.partial.retain(|partial| *partial != name);
            }
            return self.advance();
        }
        while !page.is_empty() {
            let Ok((query, view)) = BorshDeserialize::deserialize(&mut page) else {
                return self.findings.violate(Check::MalformedRecord, "its state cannot be read");
            };
            if let View::Ledger(overview) = &view {
                self.import_overview(id, at, overview);
            }
            if let Some(money) = &mut self.money {
                money.import(id, at, query, view, &mut self.findings);
            }
        }
    }

    fn import_overview(&mut self, id: LedgerId, at: BlockInfo, overview: &LedgerView) {
        self.ledgers[id.index()].signers.import(overview);
        self.closed.insert(id, Closed::import(at, overview));
        overview.links.iter().for_each(|link| self.learn_keys(link.peer, link.peer_keys));
        for peer in self.ledgers[1..].iter_mut().filter(|_| id == LedgerId::VENUE) {
            let link = overview.links.iter().find(|link| link.peer == peer.chain.ledger());
            peer.membership = Membership::of(link);
            peer.knowledge = link.map(|link| Knowledge::import(link, at)).unwrap_or_default();
        }
        for restore in &overview.restores {
            let place = self.findings.place(id, restore.kept);
            if !self.findings.report.restores.contains(&place) {
                self.findings.report.restores.push(place);
            }
        }
    }
}
