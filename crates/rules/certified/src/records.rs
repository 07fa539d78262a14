//! What each tree's records hold. A record is an owner, an id, and a list of numbers.
//!
//! These are public formats. They must stay as they are however a ledger comes to store its state.

use wire::{
    Amount, AssetId, FinePrice, Height, LedgerId, Lien, LienId, MarketId, Seizure, SeizureId, Size,
    Usd,
};

use crate::numbers::Numbers;
use crate::{Draft, Fault, Owner, Record};

/// The venue's trees.
pub const ACCOUNTS: usize = 0;
pub const CLAIMS: usize = 1;
pub const SEIZURES: usize = 2;
/// A collateral ledger's trees.
pub const BALANCES: usize = 0;
pub const LIENS: usize = 1;

pub fn trees_of(ledger: LedgerId) -> usize {
    1 + if ledger == LedgerId::VENUE { SEIZURES } else { LIENS }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub market: MarketId,
    pub size: Size,
    pub cost: Usd,
    /// The market's funding index when funding was last moved to cash.
    pub funded_to: FinePrice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    pub lien: LienId,
    pub asset: AssetId,
    pub amount: Amount,
    pub expiry: Height,
}

impl Draft {
    /// Begins an account's record, to which its positions are then added.
    pub fn account(&mut self, owner: wire::Key, cash: Usd) {
        self.begin(Owner::Key(owner), 0);
        self.write([cash.0]);
    }

    #[inline]
    pub fn position(&mut self, Position { market, size, cost, funded_to }: Position) {
        self.write([market.0.into(), size.wide(), cost.0, funded_to.0]);
    }

    /// The same, if its size, cost and funding index are already `written` as a record has them.
    #[inline]
    pub fn written_position(&mut self, market: MarketId, written: &[u8]) {
        self.write([market.0.into()]);
        self.numbers.extend_from_slice(written);
    }

    /// An owner's claims must come together, and make one record.
    pub fn claim(&mut self, owner: Owner, Claim { lien, asset, amount, expiry }: Claim) {
        self.go_on_with(owner);
        let (ledger, serial) = (lien.ledger.0.into(), lien.serial.into());
        self.write([ledger, serial, asset.0.into(), amount.wide(), expiry.0.into()]);
    }

    /// So must its unconfirmed seizures, each on a lien with this `expiry`.
    pub fn seizure(&mut self, owner: Owner, seizure: Seizure, expiry: Height) {
        let Seizure { id, lien, asset, amount, value, reason } = seizure;
        self.go_on_with(owner);
        self.write([id.0.into(), lien.ledger.0.into(), lien.serial.into(), asset.0.into()]);
        self.write([amount.wide(), value.0, reason as i128, expiry.0.into()]);
    }

    pub fn balance(&mut self, owner: wire::Key, asset: AssetId, free: Amount) {
        self.begin(Owner::Key(owner), asset.0.into());
        self.write([free.wide()]);
    }

    pub fn lien(&mut self, lien: &Lien) {
        self.begin(Owner::Key(lien.owner), lien.id.serial);
        self.write([lien.asset.0.into(), lien.expiry.0.into()]);
        self.write([lien.locked, lien.remaining, lien.seized, lien.dropped].map(Amount::wide));
        if let Some(end) = lien.end {
            self.write([end.0.into()]);
        }
    }
}

impl<'a> Record<'a> {
    /// An account's cash and positions.
    pub fn account(
        &self,
    ) -> Result<(Usd, impl Iterator<Item = Result<Position, Fault>> + use<'a>), Fault> {
        let mut numbers = Numbers(self.numbers);
        let cash = Usd(numbers.read()?);
        let positions = list(numbers, |it| {
            let (market, size) = (MarketId(it.read()?), Size(it.read()?));
            Ok(Position { market, size, cost: Usd(it.read()?), funded_to: FinePrice(it.read()?) })
        });
        Ok((cash, positions))
    }

    pub fn claims(&self) -> impl Iterator<Item = Result<Claim, Fault>> + use<'a> {
        list(Numbers(self.numbers), |it| {
            let (lien, asset) = (lien_id(it)?, AssetId(it.read()?));
            Ok(Claim { lien, asset, amount: Amount(it.read()?), expiry: Height(it.read()?) })
        })
    }

    /// Each with its lien's expiry.
    pub fn seizures(&self) -> impl Iterator<Item = Result<(Seizure, Height), Fault>> + use<'a> {
        list(Numbers(self.numbers), |it| {
            let (id, lien, asset) = (SeizureId(it.read()?), lien_id(it)?, AssetId(it.read()?));
            let (amount, value) = (Amount(it.read()?), Usd(it.read()?));
            let reason = wire::decode(&[it.read()?]).map_err(Fault::malformed)?;
            Ok((Seizure { id, lien, asset, amount, value, reason }, Height(it.read()?)))
        })
    }

    pub fn balance(&self) -> Result<wire::Balance, Fault> {
        let asset = AssetId(self.id.try_into().map_err(Fault::malformed)?);
        Ok(wire::Balance { asset, free: Amount(Numbers(self.numbers).read()?) })
    }

    /// A lien of `ledger`, which may have ended and not been returned yet.
    pub fn lien(&self, ledger: LedgerId) -> Result<Lien, Fault> {
        let mut numbers = Numbers(self.numbers);
        Ok(Lien {
            id: LienId { ledger, serial: self.id },
            owner: self.owner,
            asset: AssetId(numbers.read()?),
            expiry: Height(numbers.read()?),
            locked: Amount(numbers.read()?),
            remaining: Amount(numbers.read()?),
            seized: Amount(numbers.read()?),
            dropped: Amount(numbers.read()?),
            end: (!numbers.0.is_empty()).then(|| numbers.read().map(Height)).transpose()?,
        })
    }
}

fn lien_id(numbers: &mut Numbers) -> Result<LienId, Fault> {
    Ok(LienId { ledger: LedgerId(numbers.read()?), serial: numbers.read()? })
}

fn list<'a, T, F: Fn(&mut Numbers) -> Result<T, Fault>>(
    mut numbers: Numbers<'a>,
    item: F,
) -> impl Iterator<Item = Result<T, Fault>> + use<'a, T, F> {
    std::iter::from_fn(move || (!numbers.0.is_empty()).then(|| item(&mut numbers)))
}
