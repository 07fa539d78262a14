//! A collateral ledger's statement tells the venue exactly what the ledger holds. Its exported
//! state does the same for the audit.

use std::collections::BTreeSet;

use wire::*;

use super::gate::Gate;
use super::moves::Moves;
use super::top_ups::TopUps;
use super::{Collateral, Stock};
use crate::Check;
use crate::report::Findings;
use crate::wide::wide;

/// A statement is the first thing on a repaired lane, and runs to its `StatementEnd`.
pub fn statement_in(sent: &[Sent]) -> &[Sent] {
    let end = sent.iter().position(|it| matches!(it.message, Message::StatementEnd { .. }));
    &sent[..end.map_or(0, |end| end + 1)]
}

impl Collateral {
    /// Checks a statement against the ledger as it now is. The order of its parts is free.
    pub(super) fn check_statement(&mut self, statement: &[Sent], out: &mut Findings) {
        let liens =
            self.live_liens().map(|&Lien { id, owner, asset, remaining, expiry, .. }| {
                Message::StatedLien { lien: id, owner, asset, remaining, expiry }
            });
        let totals = self.totals.iter().map(|totals| Message::StatedTotals { totals });
        let pools = self.assets.iter().map(|(&asset, stock)| Message::StatedPool {
            asset,
            amount: Amount(stock.pool.0 as u64),
        });
        let end = Message::StatementEnd { height: self.height };
        // An empty pool need not be stated, and what is carried over from the old lane is not kept.
        let counts = |message: &Message| {
            !matches!(
                message,
                Message::StatedPool { amount: Amount::ZERO, .. }
                    | Message::SeizureResult { .. }
                    | Message::SeizuresExecuted { .. }
                    | Message::CountSeizures
                    | Message::Runs { .. }
            )
        };
        let overtime = self.overtime.filter(|it| it.heights > 0);
        let overtime = overtime.map(|overtime| Message::Overtime { overtime });
        let reserves = self.short_reserves().into_iter();
        let reserves = reserves.map(|(asset, backed)| Message::Reserve { asset, backed });
        let due = liens
            .chain(totals)
            .chain(pools)
            .chain(overtime)
            .chain(reserves)
            .chain([end])
            .filter(counts);
        let due: BTreeSet<_> = due.map(|message| encode(&message)).collect();
        // It also tells what each lien has added since a restore.
        let is_top_up = |message: &Message| {
            if let Message::StatedTopUps { lien, added, epoch } = *message {
                return self.liens.contains_key(&lien)
                    && self.top_ups.allows_again(lien, added, epoch);
            }
            let Message::Locked { lien, owner, asset, added, expiry } = *message else {
                return false;
            };
            let lien = self
                .liens
                .get(&lien)
                .filter(|it| added <= it.remaining && self.top_ups.allows(it.id, added));
            lien.is_some_and(|it| (it.owner, it.asset, it.expiry) == (owner, asset, expiry))
        };
        let said =
            statement.iter().map(|sent| &sent.message).filter(|it| counts(it) && !is_top_up(it));
        let said: BTreeSet<_> = said.map(encode).collect();
        for (wrong, fault) in [(due.difference(&said), "omits"), (said.difference(&due), "has")] {
            for message in wrong.flat_map(|bytes| decode::<Message>(bytes)) {
                out.violate(Check::WrongRepair, format_args!("its statement {fault} {message:?}"));
            }
        }
        statement.iter().for_each(|sent| self.send(sent.message.clone()));
        self.counts_payouts = true;
    }

    /// Takes one answer of the state that was exported after block `at`.
    pub fn import(&mut self, at: BlockInfo, query: Query, view: View) {
        (self.block, self.height, self.last_return) = (at.number, at.height, at.height);
        (self.top_ups, self.moves) = (TopUps::default(), Moves::default());
        match (query, view) {
            (_, View::Supply(supplies)) => {
                for Supply { asset, minted, free, pool, .. } in supplies {
                    let [minted, free, pool] = [minted, free, pool].map(wide);
                    let issuer = Some(asset.issuer);
                    self.assets
                        .insert(asset.id, Stock { issuer, minted, free, pool, ..Stock::default() });
                }
            }
            (_, View::Gate(view)) => self.gate = view.map(|it| Gate::import(*it)),
            (_, View::GateBacklog(backlog)) => {
                let short_reserves = self.short_reserves();
                if let Some(gate) = &mut self.gate {
                    gate.import_backlog(&backlog);
                    gate.import_told(short_reserves);
                }
            }
            (_, View::Overtime(overtime)) => self.overtime = Some(overtime),
            (_, View::Totals(page)) => page.into_iter().for_each(|it| self.totals.set(it)),
            (Query::Holdings { owner }, View::Holdings(Holdings { balances, liens, keepers })) => {
                self.keepers.extend(keepers.iter().map(|it| ((owner, it.asset), *it)));
                self.free.extend(balances.iter().map(|it| ((owner, it.asset), wide(it.free))));
                for lien in liens {
                    self.newest_lien = self.newest_lien.max(Some(lien.id));
                    self.store(lien);
                }
                self.changed.liens.clear();
            }
            _ => {}
        }
    }
}
