//! What a block is given: its time and bounds, proven messages, and accepted commands. Its events
//! must then account for each of them.

use wire::*;

use super::cash::Asked;
use super::prices::priced;
use super::requests::Request;
use super::{Premiums, Venue, Verdict};
use crate::money::Executed;
use crate::report::{Findings, require};
use crate::wide::wide;
use crate::{Check, family};

/// A block whose allowance of background work is below this may do none for an account that waits.
const ALLOWANCE_MIN: u32 = 64;

impl Venue {
    /// Takes a block's inputs, and returns how long after the last block it came.
    pub(super) fn open(&mut self, block: &Executed, out: &mut Findings) -> Span {
        let Record { number, term, block: Block { stamp, height, .. }, .. } = *block.record;
        let passed = if self.now.number == 0 { Span(0) } else { stamp.since(self.now.stamp) };
        if self.now.number == 0 {
            let ledgers = (1..block.bounds.len() as u16).map(LedgerId);
            self.repairs.applied_epochs = ledgers.map(|ledger| (ledger, 0)).collect();
            self.repairs.shortfalls.rule_out();
        }
        self.follow_interruptions(block.record, passed);
        self.now = BlockInfo { number, term, stamp, height };
        self.unused.follow(&self.world.scene.bounds);
        self.unused.follow(&block.bounds);
        if block.record.block.version.has(Change::RetiredLiensKeepTheirEnds) {
            self.world.scene.retired_uppers.clone_from(&block.retired_uppers);
        }
        if self.world.scene.bounds != block.bounds {
            self.world.scene.bounds.clone_from(&block.bounds);
            self.past.remember(number, &self.world.scene);
        }
        self.take_version(&block.record.block);
        self.pass_time(passed, out);
        self.follow_top_ups();
        self.await_statements(block);
        self.follow_pause(&block.record.effects.events);
        self.block.unaccrued = Some(passed);
        let paying = block.record.effects.events.iter().filter_map(|event| match event {
            Event::Funding { market, .. } => Some(*market),
            _ => None,
        });
        self.block.paying = paying.collect();
        self.reports.start_block(stamp);
        self.orders.start_block();
        self.takeovers.start_block(stamp, self.world.terms.settlement_interval);
        for operation in block.operations() {
            self.repairs.operate(operation);
            if let Operation::RepairLink { repair } = operation {
                self.stated_overtimes.remove(&repair.peer);
            }
        }
        self.recall_requests(block);
        for (source, message) in &block.arrived {
            match self.block.after_statement.get_mut(source) {
                Some(later) => later.push(message.clone()),
                None => self.expect_message(*source, message, out),
            }
        }
        self.discard_frozen_statements(block.record, out);
        for (signed, done) in &block.accepted {
            self.expect_command(&signed.command, done, out);
        }
        passed
    }

    /// A statement gets no verdict if a proof freezes its link in the same block. The claims are then
    /// not the ledger's liens, so from version 4 no height may count as proven.
    fn discard_frozen_statements(&mut self, record: &Record, out: &mut Findings) {
        if self.block.after_statement.is_empty() {
            return;
        }
        for event in &record.effects.events {
            if let Event::Frozen { peer, cause: FreezeCause::Peer | FreezeCause::Contradiction } =
                *event
                && self.block.after_statement.remove(&peer).is_some()
            {
                let proven = self.world.scene.bound(peer).proven;
                require!(
                    out,
                    proven == Height(0) || self.version < Version::V4,
                    BoundUnproven,
                    "{}'s statement was not applied, and its height {proven} counts as proven",
                    out.name(peer)
                );
            }
        }
    }

    fn take_version(&mut self, block: &Block) {
        let was_v1 = self.is_v1();
        if self.version < Version::V4 && block.version >= Version::V4 {
            self.orders.forget_resting_stops();
        }
        self.version = block.version;
        self.block.has_room = self.is_v1() || block.allowance >= ALLOWANCE_MIN;
        if was_v1 != self.is_v1() {
            let ledgers = 1..self.world.scene.bounds.len() as u16;
            self.repairs.uncounted = ledgers.map(LedgerId).collect();
        }
        if was_v1 && !self.is_v1() {
            self.premiums = Premiums::default();
            // At the upgrade every price is old until an event says otherwise.
            for priced in self.world.priced() {
                self.doubts.declare(priced, Some(Doubt::Old), block.stamp);
            }
        }
    }

    pub(super) fn expect_message(
        &mut self,
        source: LedgerId,
        message: &Message,
        out: &mut Findings,
    ) {
        self.follow_overtime(source, message);
        match *message {
            Message::Locked { .. } if self.repairs.is_arriving(source) => {
                self.repairs.take(source, message)
            }
            Message::Locked { lien, owner, expiry, .. } => {
                self.move_seizures(owner, lien, expiry);
                self.block.locks.entry(lien).or_default().push_back(message.clone());
            }
            Message::ReleaseAsked { lien, owner, amount } => self.request_release(Request {
                lien,
                owner,
                amount,
                deadline: None,
                seize_max: None,
            }),
            Message::ReleaseRequested { lien, owner, amount, deadline, seize_max }
            | Message::MoveRequested { lien, owner, amount, deadline, seize_max } => {
                let deadline = Some(deadline);
                self.request_release(Request { lien, owner, amount, deadline, seize_max })
            }
            // A repair sends again the results that were not acknowledged, known here or not.
            Message::SeizureResult { seizure, .. }
                if !self.is_v1() && !self.seized_from.contains_key(&seizure) => {}
            Message::SeizureResult { seizure, executed } => {
                let counts = !self.repairs.uncounted.contains(&source);
                let first =
                    self.block.results.insert(seizure, Verdict { executed, counts }).is_none();
                require!(out, first, SeizureMisapplied, "seizure {seizure} has two results");
            }
            Message::PoolFunded { asset, amount } => {
                *self.deposits.entry((source, asset)).or_default() += wide(amount)
            }
            Message::StatementEnd { .. } => {
                self.expect_stated_results(source);
                self.repairs.take(source, message);
                self.block.after_statement.insert(source, vec![]);
            }
            _ => self.repairs.take(source, message),
        }
    }

    fn expect_command(&mut self, command: &Command, done: &Done, out: &mut Findings) {
        let signer = command.signer;
        match &command.action {
            &Action::Release { lien, amount } => self.allow_release(signer, lien, amount, None),
            &Action::ReleaseWithLimits { lien, amount, seize_max, .. } => {
                self.allow_release(signer, lien, amount, seize_max)
            }
            &Action::PayDebt { lien, value } => self.block.payments.push((signer, lien, value)),
            &Action::Payout { asset, value, cut_max } => self.block.payouts.push(Asked {
                account: signer,
                to: signer,
                asset,
                value,
                cut_max,
            }),
            Action::Report { markets, assets } if self.version < Version::V4 => {
                self.take_report(signer, priced(markets, assets).collect(), self.now.stamp)
            }
            Action::TimedReport { markets, assets, echo, .. } if self.version >= Version::V4 => {
                let taken = self.check_report(signer, priced(markets, assets), *echo, done, out);
                self.note_report_in_pause(&taken);
                self.take_report(signer, taken, echo.stamp)
            }
            Action::Operate { operation } | Action::Propose { operation, .. } => {
                if let Operation::DrawFund { asset, value, to } = **operation {
                    let (account, cut_max) = (Key::FUND, Rate::ZERO);
                    self.block.payouts.push(Asked { account, to, asset, value, cut_max });
                }
                if let Operation::ChargeShortfalls { charges } = &**operation {
                    self.repairs.charges.extend(charges);
                }
                match &**operation {
                    Operation::SetMarkets { changes } => {
                        self.block.operations.extend(changes.iter().map(MarketChange::operation))
                    }
                    whole => self.block.operations.push(whole.clone()),
                }
            }
            Action::Trade { account, instructions } => {
                self.agents.check(signer, *account, self.now.stamp, out);
                if let Done::Traded { results } = done {
                    self.expect_fills(
                        (signer, account.unwrap_or(signer)),
                        instructions,
                        results,
                        out,
                    );
                }
            }
            &Action::DeadMansSwitch { account, .. } => {
                self.agents.check(signer, account, self.now.stamp, out)
            }
            &Action::Prefer { account, preference } => {
                let owner = account.unwrap_or(signer);
                self.agents.check(signer, account, self.now.stamp, out);
                let is_allowed = family::owns(signer, owner) || preference.is_for_agents();
                require!(
                    out,
                    is_allowed,
                    Unauthorised,
                    "{signer} chose {preference:?} for {owner}"
                );
                self.block.preferences.push((owner, preference));
            }
            &Action::ApproveAgent { agent, life } => {
                if !self.agents.has(signer, agent, self.now.stamp) {
                    self.options.forget_agent(signer, agent);
                } else if life.is_none() {
                    self.options.revoke(signer, agent);
                }
                self.agents.approve(signer, agent, life, self.now.stamp)
            }
            Action::ActFor { account, action } => {
                let own = family::as_own(command, *account, Action::clone(action), out);
                self.expect_command(&own, done, out);
            }
            &Action::TransferCash { from, to, value } => {
                [from, to].into_iter().for_each(|it| family::require_owner(signer, it, out));
                self.block.transfers.push((from, to, wide(value)));
            }
            other => {
                out.violate(Check::MalformedRecord, format_args!("the venue accepted {other:?}"))
            }
        }
    }

    pub(super) fn operate(&mut self, operation: &Operation) {
        self.note_loss_terms(operation);
        self.note_unit_credits();
        self.world.operate(operation);
        self.doubts.operate(operation);
        self.stocks.operate(operation);
        self.fees.operate(operation);
        if *operation == Operation::EndGrace {
            self.stop_awaiting_top_ups();
        }
        if *operation == Operation::HaltAll {
            self.reduce_only.clear();
        }
        if let Operation::SetMarketStatus { market, status } = *operation {
            match status {
                MarketStatus::ReduceOnly => self.reduce_only.insert(market),
                _ => self.reduce_only.remove(&market),
            };
        }
    }
}
