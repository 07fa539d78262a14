//! A depositor's checks. Tokens that have been sent cannot be called back.

use alloy_sol_types::SolEvent;
use chain::abi::Token::Transfer;
use chain::{Address, Call, Node, Receipt};
use wire::{Amount, AssetId, GateView, Key};

use crate::balances::books;
use crate::cursor::Cursor;
use crate::{Error, Reserve, Result, Vault, require};

impl Vault {
    /// The call that deposits `amount` for `owner`, if the vault is sound and the gate would credit it.
    pub fn deposit(
        &self,
        node: &Node,
        gate: &GateView,
        (asset, amount): (AssetId, Amount),
        owner: Key,
    ) -> Result<Call> {
        owner.check_genuine().map_err(|it| Error::Invalid(it.to_string()))?;
        let (token, books) = (self.token(asset)?, books(gate, asset));
        let ungated = || Error::Invalid("this asset does not go through the gate".into());
        let terms = gate.terms.of(asset).ok_or_else(ungated)?;
        let least = terms.minimum.max(Amount(1));
        require(amount >= least, format_args!("at least {least} must be deposited"))?;
        let room = terms.allowance - terms.allowance.min(books.owed - books.owed.min(books.parked));
        require(amount <= room, format_args!("the gate's allowance has room for {room}"))?;

        let reserve = Reserve::read(self, node)?;
        self.inspect(node, &reserve)?;
        if !reserve.lets_payers_transfer(token.address) {
            return Err(Error::NotReady("the reserve cannot pay this token yet".into()));
        }
        // The gate's mark vouches for this file's contracts, and for its tokens up to that block.
        self.confirm(node, &reserve.at, &gate.into())?;
        let read = Cursor::last_block(self.cursor(gate.progress.cursor));
        if gate.progress.mark.is_empty() || read < token.since {
            return Err(Error::NotReady("the gate's signers have yet to report this token".into()));
        }
        for change in self.changes(&reserve) {
            tracing::warn!("the vault's operators have yet to {}", change.purpose);
        }
        if let short @ Amount(1..) = books.short() {
            tracing::warn!(
                "the reserve is {short} short, and nothing is withdrawn until that is covered"
            );
        }
        Ok(token.transfer(self.reserve, amount).with_memo(&owner.0))
    }

    /// Refuses a deposit that moved nothing, since some tokens fail by returning false.
    pub fn check_deposited(&self, asset: AssetId, receipt: &Receipt) -> Result<()> {
        let (token, hash) = (self.token(asset)?.address, receipt.transaction_hash);
        let logs = receipt.logs.iter().filter(|it| it.address == token);
        let mut transfers = logs.filter_map(|it| Transfer::decode_log_data(it).ok());
        match receipt.succeeded() && transfers.any(|it| it.to == self.reserve) {
            true => Ok(()),
            false => Err(chain::Error::Reverted(format!("transaction {hash} moved no tokens")))?,
        }
    }

    /// Refuses a deposit that would fail, since some tokens let its transaction succeed all the same.
    pub fn check_depositor(
        &self,
        node: &Node,
        from: Address,
        asset: AssetId,
        deposit: &Call,
    ) -> Result<()> {
        let (token, latest) = (self.token(asset)?, node.latest()?);
        let has = token.amount_floor(token.balance(node, from, &latest)?);
        let cause = format_args!("the token refuses this transfer from {from}, which has {has}");
        require(token.allows(node, from, deposit, &latest)?, cause)
    }
}
