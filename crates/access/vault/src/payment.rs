//! A slot as a transaction of the float. Signers build it themselves, and never sign one that they are given.
//!
//! A payment's call ends with its whole redemption, so that the chain alone can tell a restored ledger of it.

use chain::abi::Safe::{SafeMultiSigTransaction, execTransactionCall};
use chain::{Address, Bytes, Call, U256};
use wire::{GateItem, GateReport, Redemption, SlotPurpose, Stamp};

use crate::maintenance::Maintenance;
use crate::{Error, Result, Vault};

/// The Safe refuses to start a call with less gas, so a carrier cannot make one fail. Being above zero,
/// it also lets a call that fails use up its nonce.
const CALL_GAS: u64 = 300_000;
/// That, with the Safe's own work for nine signatures.
pub(crate) const TRANSACTION_GAS: u64 = CALL_GAS + 200_000;

pub(crate) const NOTHING: Call = Call { to: Address::ZERO, data: Bytes::new() };

/// Takes `0x` and 40 hex digits. If their case is mixed, it must be the address's checksum.
pub fn parse_address(text: &str) -> Result<Address> {
    let digits = text.strip_prefix("0x").filter(|it| it.len() == 40);
    let is_plain = |it: &str| it == it.to_lowercase() || it == it.to_uppercase();
    let address = digits.and_then(|it| match is_plain(it) {
        true => text.parse().ok(),
        false => Address::parse_checksummed(text, None).ok(),
    });
    // It is not repeated, since it could be a secret key.
    address.ok_or_else(|| Error::Invalid("that is not 0x and 40 hex digits, or has a typo".into()))
}

fn memo(redemption: &Redemption) -> Vec<u8> {
    let mut memo = borsh::to_vec(redemption).expect("writing to memory cannot fail");
    memo.extend((memo.len() as u16).to_be_bytes());
    memo
}

/// Whether a ledger would take it in a report. One that it refused would hold up the cursor for ever.
fn is_reportable(redemption: &Redemption) -> bool {
    let (redemption, reference) = (Some(redemption.clone()), String::new());
    let items = vec![GateItem::Used { slot: 0, redemption, succeeded: true, reference }];
    let (mark, reserves) = Default::default();
    let report =
        GateReport { restore: Stamp(0), after: 0, upto: 1, mark, at_end: false, items, reserves };
    report.check().is_ok()
}

impl Vault {
    /// Where a redemption to `text` goes, unless tokens that were sent there would be lost.
    pub fn payee(&self, text: &str) -> Result<Address> {
        let payee = parse_address(text)?;
        let own = self.floats().chain(self.tokens.iter().map(|it| it.address));
        match own.chain([self.reserve, Address::ZERO]).any(|it| it == payee) {
            true => Err(Error::Invalid(format!("tokens that are sent to {payee} would be lost"))),
            false => Ok(payee),
        }
    }

    /// It has no signatures yet.
    pub(crate) fn transaction(
        &self,
        float: Address,
        purpose: &SlotPurpose,
    ) -> Result<execTransactionCall> {
        let Call { to, data } = match purpose {
            SlotPurpose::Empty => NOTHING,
            SlotPurpose::Call { call } => {
                Maintenance::parse(call).and_then(|it| it.call(self, float)).unwrap_or(NOTHING)
            }
            // A payment that moves nothing is reported as failed, and so is refunded.
            SlotPurpose::Pay { redemption: it } => {
                let token = self.token(it.asset)?;
                let call = self.payee(&it.to).map_or(NOTHING, |to| token.transfer(to, it.amount));
                call.with_memo(&memo(it))
            }
        };
        Ok(execTransactionCall {
            to,
            value: U256::ZERO,
            data,
            operation: 0,
            safeTxGas: U256::from(CALL_GAS),
            baseGas: U256::ZERO,
            gasPrice: U256::ZERO,
            gasToken: Address::ZERO,
            refundReceiver: Address::ZERO,
            signatures: Bytes::new(),
        })
    }

    /// The redemption that the float set out to pay in `block`, if it ran exactly one's call.
    pub(crate) fn redemption_in(
        &self,
        ran: &SafeMultiSigTransaction,
        block: u64,
    ) -> Option<Redemption> {
        let (rest, length) = ran.data.split_last_chunk()?;
        let start = rest.len().checked_sub(u16::from_be_bytes(*length).into())?;
        let it: Redemption = borsh::from_slice(&rest[start..]).ok()?;
        let token = self.token(it.asset).ok().filter(|token| token.since <= block)?;
        // Not by `payee`, whose answer may have changed with the file.
        let transfer = parse_address(&it.to).ok().map(|to| token.transfer(to, it.amount));
        let call = Call { to: ran.to, data: ran.data[..start].to_vec().into() };
        let is_its_call = ran.operation == 0 && (call == NOTHING || Some(call) == transfer);
        (is_its_call && is_reportable(&it)).then_some(it)
    }
}
