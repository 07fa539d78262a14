//! A collateral ledger, worked out again from the commands that it accepted and the messages that
//! it applied. Only the moment of a lien's return is taken from its events; the rest are compared.

mod compare;
mod gate;
mod keepers;
mod moves;
mod overtime;
mod repair;
mod top_ups;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use crate::money::Executed;
use crate::report::{Findings, require};
use crate::totals::Tally;
use crate::wide::{Wide, ZERO, wide};
use crate::{Check, Map, family};

/// An ended lien must be returned within this many heights of the last one that was.
const RETURN_HEIGHTS_MAX: u64 = 10;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Collateral {
    id: LedgerId,
    protocol: Protocol,
    block: u64,
    height: Height,
    assets: BTreeMap<AssetId, Stock>,
    free: Map<(Key, AssetId), Wide>,
    liens: Map<LienId, Lien>,
    by_end: BTreeSet<(Height, LienId)>,
    keepers: Map<(Key, AssetId), Keeper>,
    newest_lien: Option<LienId>,
    last_return: Height,
    totals: Tally,
    /// A ledger that was upgraded counts payouts only from the venue's marker on.
    counts_payouts: bool,
    /// The deployment's overtime, and the liens that have it once version 6 has begun.
    #[borsh(skip)]
    pub overtime_term: Span,
    #[borsh(skip)]
    pub overtime: Option<Overtime>,
    #[borsh(skip)]
    pub gate: Option<gate::Gate>,
    #[borsh(skip)]
    top_ups: top_ups::TopUps,
    #[borsh(skip)]
    moves: moves::Moves,
    #[borsh(skip)]
    changed: Changed,
}

/// Where one asset's supply is.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Stock {
    issuer: Option<Key>,
    minted: Wide,
    free: Wide,
    locked: Wide,
    pool: Wide,
}

/// What the current block has changed in the model.
#[derive(Default)]
struct Changed {
    is_v1: bool,
    version: Version,
    stamp: Stamp,
    /// Balances and pools as they were before it.
    free: BTreeMap<(Key, AssetId), Wide>,
    pools: BTreeMap<AssetId, Wide>,
    /// Liens as they are now, including those that have ended.
    liens: BTreeMap<LienId, Lien>,
    due: Vec<(LedgerId, Message)>,
    /// What the gate must have recorded, apart from the slots that it issued.
    entries: Vec<GateEntry>,
    /// Where the block first says that the gate stands. A new gate takes its restore from this.
    first_progress: Option<GateProgress>,
}

impl Collateral {
    pub fn new(deployment: &Deployment, id: LedgerId) -> Self {
        let stock =
            |asset: &Asset| (asset.id, Stock { issuer: Some(asset.issuer), ..Stock::default() });
        Self {
            id,
            protocol: deployment.protocol,
            block: 0,
            height: Height(0),
            assets: deployment.assets.iter().filter(|it| it.ledger == id).map(stock).collect(),
            free: Map::default(),
            liens: Map::default(),
            by_end: BTreeSet::new(),
            keepers: Map::default(),
            newest_lien: None,
            last_return: Height(0),
            totals: Tally::default(),
            counts_payouts: true,
            overtime_term: deployment.overtime(),
            overtime: None,
            top_ups: top_ups::TopUps::founded(),
            gate: None,
            moves: moves::Moves::founded(),
            changed: Changed::default(),
        }
    }

    pub fn read_v1(bytes: &mut &[u8]) -> std::io::Result<Self> {
        let (id, protocol, block, height, assets, free, liens, by_end, newest_lien, last_return) =
            BorshDeserialize::deserialize(bytes)?;
        let (keepers, totals, counts_payouts, top_ups, moves, changed) = Default::default();
        Ok(Self {
            id,
            protocol,
            block,
            height,
            assets,
            free,
            liens,
            by_end,
            keepers,
            newest_lien,
            last_return,
            totals,
            counts_payouts,
            overtime_term: OVERTIME_USUAL,
            overtime: None,
            top_ups,
            gate: None,
            moves,
            changed,
        })
    }

    pub fn id(&self) -> LedgerId {
        self.id
    }

    pub fn height(&self) -> Height {
        self.height
    }

    pub fn has_lien(&self, id: LienId) -> bool {
        self.liens.contains_key(&id)
    }

    /// Checks one block, and returns the messages that it had to send.
    pub fn execute(&mut self, block: &Executed, out: &mut Findings) -> Vec<(LedgerId, Message)> {
        (self.block, self.height) = (block.record.number, block.record.block.height);
        let events = &block.record.effects.events;
        let Block { version, stamp, .. } = block.record.block;
        (self.changed.is_v1, self.changed.stamp) = (version == Version::V1, stamp);
        self.changed.version = version;
        self.counts_payouts &= version != Version::V1;
        self.begin_overtime(version);
        self.check_announced_overtime(&block.record.effects.sent, out);
        self.return_expired(events, out);
        self.begin_block_at_gate(block, out);
        // A link that freezes again in the block of its repair sends no statement.
        let is_repaired = events.iter().rev().find_map(|event| match event {
            Event::Frozen { .. } => Some(false),
            Event::Operated { operation } => {
                matches!(**operation, Operation::RepairLink { .. }).then_some(true)
            }
            _ => None,
        });
        if is_repaired == Some(true) {
            self.check_statement(repair::statement_in(&block.record.effects.sent), out);
        }
        self.top_ups.follow(block.record);
        self.moves.begin_block(block);
        for (_, message) in &block.arrived {
            self.apply_message(message, out);
        }
        for (signed, done) in &block.accepted {
            self.apply_command(&signed.command, done, out);
        }
        self.end_block_at_gate(events, out);
        let changed = std::mem::take(&mut self.changed);
        let ended = changed.liens.values().filter(|it| it.remaining == Amount::ZERO);
        ended.for_each(|lien| self.moves.end(lien.id));
        self.compare_events(&changed, events, out);
        changed.due
    }

    /// Charges violations to this ledger's newest block.
    pub fn stand_at(&self, out: &mut Findings) {
        out.at(self.id, self.block);
    }

    pub fn live_liens(&self) -> impl Iterator<Item = &Lien> {
        self.liens.values().filter(|lien| self.height < lien.ends_at())
    }

    pub fn pools(&self) -> impl Iterator<Item = (AssetId, Wide)> {
        self.assets.iter().map(|(asset, stock)| (*asset, stock.pool))
    }

    fn return_expired(&mut self, events: &[Event], out: &mut Findings) {
        let height = self.height;
        for event in events {
            let Event::Lien { lien: Lien { id, .. }, change: LienChange::Expired, .. } = event
            else {
                continue;
            };
            let Some(lien) = self.liens.get(id).copied() else {
                out.violate(Check::WrongLien, format_args!("lien {id} expired after it had ended"));
                continue;
            };
            let (remaining, end) = (lien.remaining, lien.ends_at());
            require!(
                out,
                height >= end,
                ReleasedWithoutProof,
                "lien {id} returned {remaining} at height {height}, and lives until {end}"
            );
            self.add_free(lien.owner, lien.asset, wide(remaining), out);
            self.store(Lien { remaining: Amount::ZERO, ..lien });
            self.last_return = height;
        }
        if let Some(&(end, id)) = self.by_end.first()
            && end.max(self.last_return).until(height) > RETURN_HEIGHTS_MAX
        {
            out.violate(
                Check::WrongLien,
                format_args!("lien {id} ended at {end}, and is still held"),
            );
            self.last_return = height;
        }
    }

    fn apply_message(&mut self, message: &Message, out: &mut Findings) {
        match *message {
            Message::Seize { seizure, lien, amount } => {
                let lien = self.take_from(lien, amount, out);
                if let Some(lien) = lien {
                    self.store(Lien { seized: plus(lien.seized, amount), ..lien });
                    self.add_to_pool(lien.asset, wide(amount), out);
                    if !self.changed.is_v1 {
                        self.totals.add_seized(lien.owner, lien.asset, amount);
                    }
                }
                // Overtime is for faults. A healthy deployment collects by the owner's expiry.
                out.count().late_seizures +=
                    u64::from(lien.is_none_or(|it| it.expiry <= self.height));
                self.send(Message::SeizureResult { seizure, executed: lien.is_some() });
            }
            Message::Drop { lien, amount } => {
                if let Some(lien) = self.take_from(lien, amount, out) {
                    let lien = Lien { dropped: plus(lien.dropped, amount), ..lien };
                    self.store(lien);
                    self.add_free(lien.owner, lien.asset, wide(amount), out);
                    self.finish_move(lien, amount, out);
                }
            }
            Message::MoveAnswered { lien, deadline, granted } => {
                self.moves.answer(lien, deadline, granted)
            }
            Message::Payout { to, asset, amount, .. } => {
                self.add_to_pool(asset, -wide(amount), out);
                self.add_free(to, asset, wide(amount), out);
                if self.counts_payouts {
                    self.totals.add_paid(to, asset, amount);
                }
            }
            Message::CountPayouts => self.counts_payouts = true,
            _ => {}
        }
    }

    fn apply_command(&mut self, command: &Command, done: &Done, out: &mut Findings) {
        let owner = command.signer;
        match (&command.action, done) {
            (Action::Mint { asset, grants }, _) => self.mint(owner, *asset, grants, out),
            (&Action::Transfer { asset, to, amount }, _) => {
                self.add_free(owner, asset, -wide(amount), out);
                self.add_free(to, asset, wide(amount), out);
            }
            (&Action::FundPool { asset, amount }, _) => {
                self.add_free(owner, asset, -wide(amount), out);
                self.add_to_pool(asset, wide(amount), out);
                self.send(Message::PoolFunded { asset, amount });
            }
            (&Action::Lock { asset, amount, life }, Done::Lien { lien: told }) => {
                self.open_lien(owner, asset, (amount, life), told, out)
            }
            (&Action::TopUp { lien, amount, life }, Done::Lien { lien: told }) => {
                if let Some(lien) = self.owned(lien, owner, out) {
                    self.lock(lien, amount, life, told, out);
                }
            }
            (&Action::Extend { lien, life }, Done::Lien { lien: told }) => {
                if let Some(lien) = self.owned(lien, owner, out) {
                    self.lock(lien, Amount::ZERO, Some(life), told, out);
                }
            }
            (&Action::ApproveKeeper { asset, terms }, _) => {
                self.approve_keeper(owner, asset, terms)
            }
            (&Action::Keep { owner, upkeep }, Done::Lien { lien: told }) => {
                self.check_upkeep(command.signer, upkeep, told, out);
                let as_owner = Command { signer: owner, action: upkeep.into(), ..*command };
                self.apply_command(&as_owner, done, out);
            }
            (Action::ActFor { account, action }, _) => {
                let own = family::as_own(command, *account, Action::clone(action), out);
                self.apply_command(&own, done, out);
            }
            (&Action::FundSubAccount { account, upkeep }, Done::Lien { lien: told }) => {
                if let Upkeep::Lock { amount, .. } | Upkeep::TopUp { amount, .. } = upkeep {
                    self.add_free(owner, told.asset, -wide(amount), out);
                    self.add_free(account, told.asset, wide(amount), out);
                }
                self.apply_command(
                    &family::as_own(command, account, upkeep.into(), out),
                    done,
                    out,
                );
            }
            (Action::Attest { report }, _) => self.attest(owner, report, done, out),
            (&Action::Redeem { asset, amount, ref to, fee_max }, &Done::Redeemed { id, fee }) => {
                self.redeem(
                    Redemption { id, owner, asset, amount, to: to.clone() },
                    (fee, fee_max),
                    out,
                )
            }
            (Action::Endorse { slot, purpose, .. }, _) => self.endorse(owner, *slot, purpose, out),
            (&Action::Cover { asset, amount }, _) => self.cover(owner, asset, amount, out),
            (Action::MoveCollateral { .. }, _) => self.begin_move(command, out),
            (&Action::Release { lien, amount }, _) if self.changed.is_v1 => {
                self.owned(lien, owner, out);
                self.send(Message::ReleaseAsked { lien, owner, amount });
            }
            (&Action::Release { lien, amount }, _) => {
                self.request_release(command, lien, amount, (None, None), out)
            }
            (&Action::ReleaseWithLimits { lien, amount, seize_max, within }, _) => {
                self.request_release(command, lien, amount, (seize_max, within), out)
            }
            (Action::Operate { operation } | Action::Propose { operation, .. }, _) => {
                match **operation {
                    Operation::SetAsset { ref asset } => {
                        self.assets.entry(asset.id).or_default().issuer = Some(asset.issuer);
                    }
                    Operation::SetGate { ref terms, cursor } => self.set_gate(terms, cursor, out),
                    Operation::AssignDeposit { asset, deposit, to, amount } => {
                        self.assign((asset, deposit), to, amount, out)
                    }
                    _ => {}
                }
            }
            (action, _) => out.violate(
                Check::MalformedRecord,
                format_args!("{action:?} cannot give {done:?} here"),
            ),
        }
    }

    fn request_release(
        &mut self,
        command: &Command,
        lien: LienId,
        amount: Option<Amount>,
        (seize_max, within): (Option<Usd>, Option<Span>),
        out: &mut Findings,
    ) {
        let owner = command.signer;
        self.owned(lien, owner, out);
        let deadline = self.deadline_of(command, within);
        self.send(Message::ReleaseRequested { lien, owner, amount, deadline, seize_max });
    }

    fn deadline_of(&self, command: &Command, within: Option<Span>) -> Height {
        let within = within.unwrap_or(command.deadline.since(self.changed.stamp).min(DEADLINE_MAX));
        self.height.plus(self.protocol.heights_ceil(within))
    }

    fn mint(&mut self, signer: Key, asset: AssetId, grants: &[Grant], out: &mut Findings) {
        let is_gated = self.is_gated(asset);
        let stock = self.assets.entry(asset).or_default();
        require!(
            out,
            stock.issuer == Some(signer) && !is_gated,
            Unauthorised,
            "{signer} minted asset {asset}"
        );
        stock.minted += grants.iter().map(|grant| wide(grant.amount)).sum();
        for grant in grants {
            self.add_free(grant.to, asset, wide(grant.amount), out);
        }
    }

    fn open_lien(
        &mut self,
        owner: Key,
        asset: AssetId,
        (amount, life): (Amount, Span),
        told: &Lien,
        out: &mut Findings,
    ) {
        let id = told.id;
        let new = id.ledger == self.id && Some(id) > self.newest_lien;
        require!(out, new, WrongLien, "the lien id {id} is not new");
        self.newest_lien = self.newest_lien.max(Some(id));
        let [locked, remaining, seized, dropped] = [Amount::ZERO; 4];
        let expiry = self.height;
        let empty =
            Lien { id, owner, asset, expiry, end: None, locked, remaining, seized, dropped };
        self.lock(empty, amount, Some(life), told, out);
    }

    /// Adds to a lien and to its life, and checks what its owner was `told`.
    fn lock(
        &mut self,
        old: Lien,
        added: Amount,
        life: Option<Span>,
        told: &Lien,
        out: &mut Findings,
    ) {
        let Lien { id, owner, asset, .. } = old;
        let asked = self.height.plus(life.map_or(0, |life| life.0.div_ceil(self.protocol.pace.0)));
        let expiry = old.expiry.max(asked);
        let (locked, remaining) = (plus(old.locked, added), plus(old.remaining, added));
        let lien = Lien { expiry, end: self.end_after(expiry), locked, remaining, ..old };
        require!(out, *told == lien, WrongLien, "the owner was told {told:?}, and it is {lien:?}");
        let left = self.height.until(expiry);
        let least = if added == Amount::ZERO { 0 } else { self.protocol.backing_window() };
        let allowed = least..=self.protocol.heights_ceil(LIEN_LIFE_MAX);
        require!(
            out,
            allowed.contains(&left),
            WrongLien,
            "lien {id} has {left} heights left, outside {allowed:?}"
        );
        self.add_free(owner, asset, -wide(added), out);
        self.store(lien);
        self.send(Message::Locked { lien: id, owner, asset, added, expiry });
    }

    fn live(&self, id: LienId) -> Option<Lien> {
        self.liens.get(&id).filter(|lien| self.height < lien.ends_at()).copied()
    }

    fn owned(&self, id: LienId, signer: Key, out: &mut Findings) -> Option<Lien> {
        let lien = self.live(id).filter(|lien| lien.owner == signer);
        require!(
            out,
            lien.is_some(),
            WrongLien,
            "{signer} acted on {id}, which is not a live lien of its own"
        );
        lien
    }

    /// The lien without `amount`, if it is live.
    fn take_from(&self, id: LienId, amount: Amount, out: &mut Findings) -> Option<Lien> {
        let lien = self.live(id)?;
        let held = lien.remaining;
        require!(
            out,
            amount <= held,
            NotConserved,
            "the venue named {amount} of lien {id}, which holds {held}"
        );
        Some(Lien { remaining: held - amount.min(held), ..lien })
    }

    fn store(&mut self, lien: Lien) {
        let stock = self.assets.entry(lien.asset).or_default();
        let new = Some(lien).filter(|lien| lien.remaining > Amount::ZERO);
        let old = match new {
            Some(lien) => self.liens.insert(lien.id, lien),
            None => self.liens.remove(&lien.id),
        };
        stock.locked += wide(lien.remaining) - old.map_or(ZERO, |old| wide(old.remaining));
        let [was, is] = [old, new].map(|lien| lien.map(|it| (it.ends_at(), it.id)));
        if was != is {
            if let Some(was) = was {
                self.by_end.remove(&was);
            }
            self.by_end.extend(is);
        }
        self.changed.liens.insert(lien.id, lien);
    }

    fn add_free(&mut self, owner: Key, asset: AssetId, change: Wide, out: &mut Findings) {
        let before = self.free.remove(&(owner, asset)).unwrap_or(ZERO);
        let after = before + change;
        require!(
            out,
            after >= before.min(ZERO),
            NotConserved,
            "{owner} spent {} of asset {asset}, and had {before}",
            -change
        );
        if after != ZERO {
            self.free.insert((owner, asset), after);
        }
        self.assets.entry(asset).or_default().free += change;
        self.changed.free.entry((owner, asset)).or_insert(before);
    }

    fn add_to_pool(&mut self, asset: AssetId, change: Wide, out: &mut Findings) {
        let pool = &mut self.assets.entry(asset).or_default().pool;
        self.changed.pools.entry(asset).or_insert(*pool);
        let covered = change >= ZERO || *pool + change >= ZERO;
        require!(
            out,
            covered,
            UnbackedPayout,
            "{} of asset {asset} is due from a pool of {pool}",
            -change
        );
        *pool += change;
    }

    fn send(&mut self, message: Message) {
        self.changed.due.push((LedgerId::VENUE, message));
    }
}

fn plus(amount: Amount, more: Amount) -> Amount {
    Amount(amount.0.saturating_add(more.0))
}
