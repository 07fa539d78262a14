//! Where each asset's supply is. Every move keeps minted = free + locked + pool (P6), and a burn
//! comes off what is minted.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use table::{Listed, Unordered};
use wire::{
    Amount, Asset, AssetId, Balance, Change, Event, Grant, Key, Lien, Refusal, Supply,
    TransferKind, Version,
};

use crate::holders::Holders;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Funds {
    supplies: BTreeMap<AssetId, Supply>,
    /// No balance here is zero.
    free: Unordered<(Key, AssetId), Amount>,
    pub holders: Holders,
}

impl Funds {
    /// Reads format 1, which kept no holders. The caller adds what they have locked.
    pub fn load_v1(reader: &mut impl io::Read) -> io::Result<Self> {
        let supplies = BTreeMap::deserialize_reader(reader)?;
        let mut funds = Self {
            supplies,
            free: Unordered::deserialize_reader(reader)?,
            holders: Holders::default(),
        };
        for &((owner, asset), free) in funds.free.sorted() {
            funds.holders.add(owner, asset, free);
        }
        Ok(funds)
    }

    pub fn tables(&mut self) -> [Listed<'_>; 2] {
        [self.free.listed(), self.holders.listed()]
    }

    pub fn reindex(&mut self) -> io::Result<()> {
        self.free.reindex().and_then(|()| self.holders.reindex())
    }

    /// Adds an asset, or changes the terms of one.
    pub fn list(&mut self, asset: &Asset) {
        let [minted, free, locked, pool] = [Amount::ZERO; 4];
        let empty = Supply { asset: asset.clone(), minted, free, locked, pool };
        self.supplies.entry(asset.id).or_insert(empty).asset = asset.clone();
    }

    pub fn supply(&self, asset: AssetId) -> Result<&Supply, Refusal> {
        self.supplies.get(&asset).ok_or(Refusal::UnknownAsset { asset })
    }

    /// In any order.
    pub fn owners(&self) -> impl Iterator<Item = Key> {
        self.free.unordered().map(|((owner, _), _)| *owner)
    }

    pub fn supplies(&self) -> impl Iterator<Item = &Supply> {
        self.supplies.values()
    }

    pub fn balances_of(&self, owner: &Key) -> impl Iterator<Item = Balance> {
        let balance = |&asset| Some(Balance { asset, free: *self.free.get(&(*owner, asset))? });
        self.supplies.keys().filter_map(balance)
    }

    pub fn warm_balances(&self, holdings: &[(Key, AssetId)]) {
        self.free.warm(holdings.iter().copied());
    }

    pub fn mint(
        &mut self,
        context: &mut Context,
        asset: AssetId,
        grants: &[Grant],
    ) -> Result<(), Refusal> {
        let minted = self.supply(asset)?.minted.wide();
        if minted + grants.iter().map(|grant| grant.amount.wide()).sum::<i128>()
            > Amount::MAX.wide()
        {
            return Err(Refusal::out_of_range("asset's supply"));
        }
        for grant in grants {
            self.create(context, grant.to, asset, grant.amount);
            self.record(context, grant.to, asset, TransferKind::Minted, grant.amount);
        }
        Ok(())
    }

    /// The caller has checked that the supply has room.
    pub fn create(&mut self, context: &mut Context, to: Key, asset: AssetId, amount: Amount) {
        self.totals(asset).minted += amount;
        self.credit(context, to, asset, amount);
        self.holders.add(to, asset, amount);
    }

    /// The caller has checked that `amount` is free, and more than zero.
    pub fn burn(&mut self, context: &mut Context, owner: Key, asset: AssetId, amount: Amount) {
        self.debit(context, owner, asset, amount).expect("the units are free");
        self.totals(asset).minted -= amount;
        self.holders.remove(owner, asset, amount);
    }

    /// Burns as much of `amount` as the pool holds, and returns how much that is.
    pub fn burn_pooled(&mut self, context: &mut Context, asset: AssetId, amount: Amount) -> Amount {
        let amount = self.supply(asset).map_or(Amount::ZERO, |it| it.pool.min(amount));
        if amount > Amount::ZERO {
            self.totals(asset).minted -= amount;
            self.change_pool(context, asset, |pool| pool - amount);
        }
        amount
    }

    /// It is zero for an asset that is not listed.
    pub fn minted(&self, asset: AssetId) -> Amount {
        self.supply(asset).map_or(Amount::ZERO, |it| it.minted)
    }

    pub fn transfer(
        &mut self,
        context: &mut Context,
        from: Key,
        to: Key,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Refusal> {
        self.debit(context, from, asset, amount)?;
        self.record(context, from, asset, TransferKind::Sent { to }, amount);
        self.credit(context, to, asset, amount);
        self.record(context, to, asset, TransferKind::Received { from }, amount);
        self.holders.transfer(from, to, asset, amount, context.block.stamp);
        Ok(())
    }

    pub fn lock(
        &mut self,
        context: &mut Context,
        owner: Key,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Refusal> {
        self.debit(context, owner, asset, amount)?;
        self.totals(asset).locked += amount;
        Ok(())
    }

    pub fn unlock(&mut self, context: &mut Context, owner: Key, asset: AssetId, amount: Amount) {
        self.totals(asset).locked -= amount;
        self.credit(context, owner, asset, amount);
    }

    pub fn seize(&mut self, context: &mut Context, lien: &Lien, amount: Amount) {
        self.totals(lien.asset).locked -= amount;
        if context.version.has(Change::SeizuresTakeSpent) {
            self.holders.forgive_share(lien.owner, lien.asset, amount);
        }
        self.holders.remove(lien.owner, lien.asset, amount);
        self.change_pool(context, lien.asset, |pool| pool + amount);
    }

    pub fn fund_pool(
        &mut self,
        context: &mut Context,
        from: Key,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Refusal> {
        self.debit(context, from, asset, amount)?;
        self.record(context, from, asset, TransferKind::PoolFunded, amount);
        self.holders.remove(from, asset, amount);
        self.change_pool(context, asset, |pool| pool + amount);
        Ok(())
    }

    pub fn pay(
        &mut self,
        context: &mut Context,
        to: Key,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Refusal> {
        require(amount, self.supply(asset)?.pool)?;
        self.change_pool(context, asset, |pool| pool - amount);
        self.credit(context, to, asset, amount);
        self.holders.add(to, asset, amount);
        Ok(())
    }

    /// Refuses unless `owner` has `amount` of a listed asset free.
    pub fn require_free(&self, owner: Key, asset: AssetId, amount: Amount) -> Result<(), Refusal> {
        self.supply(asset)?;
        require(amount, self.balance(owner, asset))
    }

    /// Tells an owner's history of funds that have just moved.
    fn record(
        &self,
        context: &mut Context,
        owner: Key,
        asset: AssetId,
        kind: TransferKind,
        amount: Amount,
    ) {
        if context.version != Version::V1 {
            let free = self.balance(owner, asset);
            context.emit(Event::Transfer { owner, asset, kind, amount, free });
        }
    }

    fn totals(&mut self, asset: AssetId) -> &mut Supply {
        self.supplies.get_mut(&asset).expect("only listed assets are held")
    }

    fn change_pool(
        &mut self,
        context: &mut Context,
        asset: AssetId,
        to: impl Fn(Amount) -> Amount,
    ) {
        let pool = &mut self.totals(asset).pool;
        *pool = to(*pool);
        context.emit(Event::Pool { asset, amount: *pool });
    }

    pub fn balance(&self, owner: Key, asset: AssetId) -> Amount {
        self.free.get(&(owner, asset)).copied().unwrap_or_default()
    }

    fn credit(&mut self, context: &mut Context, owner: Key, asset: AssetId, amount: Amount) {
        self.totals(asset).free += amount;
        self.set_balance(context, owner, asset, self.balance(owner, asset) + amount);
    }

    fn debit(
        &mut self,
        context: &mut Context,
        owner: Key,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Refusal> {
        self.supply(asset)?;
        let balance = self.balance(owner, asset);
        require(amount, balance)?;
        self.totals(asset).free -= amount;
        self.set_balance(context, owner, asset, balance - amount);
        Ok(())
    }

    fn set_balance(&mut self, context: &mut Context, owner: Key, asset: AssetId, free: Amount) {
        match free {
            Amount::ZERO => self.free.remove(&(owner, asset)),
            _ => self.free.insert((owner, asset), free),
        };
        context.emit(Event::Balance { owner, asset, free });
    }
}

/// Requires `needed` to be positive, and no more than `available`.
pub(crate) fn require(needed: Amount, available: Amount) -> Result<(), Refusal> {
    Refusal::unless(needed > Amount::ZERO, "the amount must be more than zero")?;
    if needed > available { Err(Refusal::FundsShort { needed, available }) } else { Ok(()) }
}
