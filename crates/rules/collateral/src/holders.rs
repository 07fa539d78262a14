//! What an owner may make this ledger keep and do, in proportion to what it holds.
//!
//! Commands cost no fee. Instead each one marks a small part of its signer's holding as spent until
//! the hour ends, and spent units stay spent when they are transferred. So neither repetition nor
//! new keys can fill a log or a history for free. The ledger has no prices, so all this is in units.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use table::{Listed, Unordered};
use wire::{
    Amount, AssetId, Key, MINIMUM_BALANCE_USUAL, Refusal, SUB_ACCOUNTS_PER_PAGE, Span, Stamp,
};

/// Transfers leave at most this many owners with less than an asset's minimum balance.
pub const SMALL_HOLDERS_MAX: u64 = 1_000;
/// How many commands an hour each minimum balance pays for.
pub const COMMANDS_PER_MINIMUM: u64 = 10;

const HOUR: Span = Span::hours(1);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Holders {
    holders: Unordered<(Key, AssetId), Holder>,
    minimums: BTreeMap<AssetId, Amount>,
    /// How many holders of each asset are small. No count here is zero.
    small: BTreeMap<AssetId, u64>,
    /// The defaults that the venue has lowered. They apply where operators have set no minimum.
    lowered: BTreeMap<AssetId, Amount>,
    /// How many assets each sub-account holds. No count here is zero.
    #[borsh(skip)]
    sub_accounts: OrdMap<Key, u32>,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Holder {
    /// Free and locked together. It is never zero.
    held: Amount,
    /// The part of `held` that commands have used, and the hour in which they did.
    spent: Amount,
    hour: u32,
    /// Whether `held` was below the minimum balance when it last changed.
    is_small: bool,
}

impl Holder {
    fn spent_by(&self, now: Stamp) -> Amount {
        if self.hour == hour_of(now) { self.spent } else { Amount::ZERO }
    }

    fn spend(&mut self, amount: Amount, now: Stamp) {
        let spent = self.spent_by(now);
        self.spent = spent + amount.min(self.held - spent);
        self.hour = hour_of(now);
    }
}

fn hour_of(stamp: Stamp) -> u32 {
    (stamp.0 / HOUR.0) as u32
}

impl Holders {
    pub fn listed(&mut self) -> Listed<'_> {
        self.holders.listed()
    }

    pub fn reindex(&mut self) -> std::io::Result<()> {
        self.holders.reindex()?;
        self.sub_accounts.clear();
        for ((owner, _), _) in self.holders.unordered().filter(|(it, _)| it.0.is_sub_account()) {
            *self.sub_accounts.entry(*owner).or_default() += 1;
        }
        Ok(())
    }

    pub fn sub_accounts_page(&self, parent: &Key, after: Option<Key>) -> Vec<Key> {
        let holders = self.sub_accounts.range(parent.sub_accounts_after(after));
        holders.map(|(key, _)| *key).take(SUB_ACCOUNTS_PER_PAGE).collect()
    }

    /// In any order.
    pub fn holdings(&self) -> impl Iterator<Item = &(Key, AssetId)> {
        self.holders.unordered().map(|(holding, _)| holding)
    }

    pub fn warm(&self, holdings: &[(Key, AssetId)]) {
        self.holders.warm(holdings.iter().copied());
    }

    pub fn set_minimum(&mut self, asset: AssetId, amount: Amount) {
        self.minimums.insert(asset, amount);
    }

    pub fn minimum(&self, asset: AssetId) -> Amount {
        let minimum = self.minimums.get(&asset).or_else(|| self.lowered.get(&asset));
        minimum.copied().unwrap_or(MINIMUM_BALANCE_USUAL)
    }

    /// Never raises it, and never takes it to zero, which would make commands free.
    pub fn lower_default(&mut self, asset: AssetId, amount: Amount) {
        let default = self.lowered.entry(asset).or_insert(MINIMUM_BALANCE_USUAL);
        *default = amount.clamp(Amount(1), *default);
    }

    /// It is zero only if the minimum balance is.
    fn command_cost(&self, asset: AssetId) -> Amount {
        let Amount(minimum) = self.minimum(asset);
        Amount((minimum / COMMANDS_PER_MINIMUM).max(minimum.min(1)))
    }

    fn get(&self, owner: Key, asset: AssetId) -> Holder {
        self.holders.get(&(owner, asset)).copied().unwrap_or_default()
    }

    /// Refuses a command of an owner whose whole holding is spent.
    pub fn check_command(&self, owner: Key, asset: AssetId, now: Stamp) -> Result<(), Refusal> {
        let (holder, cost) = (self.get(owner, asset), self.command_cost(asset));
        if Amount::ZERO < holder.held.min(cost) && holder.spent_by(now) == holder.held {
            let what = "commands in an hour for a holding of this size".to_owned();
            return Err(Refusal::PastLimit { what, limit: holder.held.0.div_ceil(cost.0) });
        }
        Ok(())
    }

    /// A keeper may spend only half of a holding, so that it can never shut its owner out.
    pub fn check_keepers_command(
        &self,
        owner: Key,
        asset: AssetId,
        now: Stamp,
    ) -> Result<(), Refusal> {
        let (holder, cost) = (self.get(owner, asset), self.command_cost(asset));
        if (holder.spent_by(now) + cost).0 > holder.held.0 / 2 && cost > Amount::ZERO {
            let what = "keeper's commands in an hour for a holding of this size".to_owned();
            return Err(Refusal::PastLimit { what, limit: holder.held.0 / 2 / cost.0 });
        }
        Ok(())
    }

    /// The row of a holding, and how many commands an hour it pays for.
    pub fn weigh(&self, owner: Key, asset: AssetId) -> Option<(u32, u64)> {
        let row = self.holders.row_of(&(owner, asset))?;
        Some((row, self.get(owner, asset).held.0 / self.command_cost(asset).0.max(1)))
    }

    /// Its free and locked units.
    pub fn held(&self, owner: Key, asset: AssetId) -> Amount {
        self.get(owner, asset).held
    }

    pub fn holds(&self, owner: Key, asset: AssetId) -> bool {
        self.get(owner, asset).held > Amount::ZERO
    }

    pub fn charge_command(&mut self, owner: Key, asset: AssetId, now: Stamp) {
        let cost = self.command_cost(asset);
        if let Some(holder) = self.holders.get_mut(&(owner, asset)) {
            holder.spend(cost, now);
        }
    }

    /// Charges a command that a keeper may have caused, and so only within the keeper's half.
    pub fn charge_first_half(&mut self, owner: Key, asset: AssetId, now: Stamp) {
        let cost = self.command_cost(asset);
        if let Some(holder) = self.holders.get_mut(&(owner, asset)) {
            let room = (holder.held.0 / 2).saturating_sub(holder.spent_by(now).0);
            holder.spend(cost.min(Amount(room)), now);
        }
    }

    /// Refuses a transfer that would add to the small holders, once there are too many.
    pub fn check_transfer(
        &self,
        from: Key,
        to: Key,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Refusal> {
        let minimum = self.minimum(asset);
        let (sender, recipient) = (self.get(from, asset), self.get(to, asset));
        let is_small = |held| u64::from(Amount::ZERO < held && held < minimum);
        let before = u64::from(sender.is_small) + u64::from(recipient.is_small);
        let after = is_small(sender.held - amount) + is_small(recipient.held + amount);
        let count = self.small.get(&asset).copied().unwrap_or(0);
        if from != to && after > before && count + after - before > SMALL_HOLDERS_MAX {
            return Err(Refusal::BelowMinimum { minimum });
        }
        Ok(())
    }

    /// Unspent units go first, and a recipient is never left with less to spend than it had.
    pub fn transfer(&mut self, from: Key, to: Key, asset: AssetId, amount: Amount, now: Stamp) {
        let spent = self.get(from, asset).spent_by(now);
        self.remove(from, asset, amount);
        let moved = spent - self.get(from, asset).spent_by(now);
        self.add(to, asset, amount);
        if moved > Amount::ZERO {
            self.holders.get_or_default((to, asset)).spend(moved, now);
        }
    }

    pub fn add(&mut self, owner: Key, asset: AssetId, amount: Amount) {
        self.change(owner, asset, |held| held + amount);
    }

    /// Takes the spent share of `amount` off what is spent, so that losing it uses up no commands.
    pub fn forgive_share(&mut self, owner: Key, asset: AssetId, amount: Amount) {
        if let Some(holder) = self.holders.get_mut(&(owner, asset)) {
            let kept = u128::from(holder.spent.0) * u128::from((holder.held - amount).0);
            holder.spent = Amount((kept / u128::from(holder.held.0)) as u64);
        }
    }

    pub fn remove(&mut self, owner: Key, asset: AssetId, amount: Amount) {
        self.change(owner, asset, |held| held - amount);
    }

    fn change(&mut self, owner: Key, asset: AssetId, to: impl FnOnce(Amount) -> Amount) {
        let old = self.get(owner, asset);
        let held = to(old.held);
        let is_small = Amount::ZERO < held && held < self.minimum(asset);
        let new = Holder { held, spent: old.spent.min(held), is_small, ..old };
        match held {
            Amount::ZERO => self.holders.remove(&(owner, asset)),
            _ => self.holders.insert((owner, asset), new),
        };
        let [had, has] = [old.held, held].map(|it| u32::from(it > Amount::ZERO));
        if had != has && owner.is_sub_account() {
            let count = self.sub_accounts.remove(&owner).unwrap_or(0) + has - had;
            self.sub_accounts.extend((count > 0).then_some((owner, count)));
        }
        if is_small != old.is_small {
            let count = self.small.remove(&asset).unwrap_or(0) + u64::from(is_small);
            let count = count - u64::from(old.is_small);
            self.small.extend((count > 0).then_some((asset, count)));
        }
    }
}
