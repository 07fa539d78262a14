//! Deposits and redemptions: what owners and a gate's signers send.

use wire::*;

use crate::trader::UNEXPECTED;
use crate::{Ledger, Result, Signer, Trader};

impl Trader {
    /// Burns free units, for the outside to pay to `to`. Returns the redemption's id, and the fee that
    /// it cost on top, which is at most `fee_max`.
    pub async fn redeem(
        &self,
        asset: AssetId,
        amount: Amount,
        to: &str,
        fee_max: Amount,
    ) -> Result<(u64, Amount)> {
        let action = Action::Redeem { asset, amount, to: to.to_owned(), fee_max };
        match self.execute_as_owner(action).await? {
            Done::Redeemed { id, fee } => Ok((id, fee)),
            _ => Err(UNEXPECTED),
        }
    }

    /// Burns free units for nothing, to make up a short reserve.
    pub async fn cover(&self, asset: AssetId, amount: Amount) -> Result<()> {
        self.execute_as_owner(Action::Cover { asset, amount }).await.map(drop)
    }
}

impl Ledger {
    /// Sends a signer's report, and says whether that made it take effect. It is always safe to send
    /// again, since one that the cursor has passed is refused as `cursor_moved`.
    pub async fn attest(&self, signer: &dyn Signer, report: GateReport) -> Result<bool> {
        match self.execute(signer, Action::Attest { report: Box::new(report) }).await? {
            Done::Attested { applied, .. } => Ok(applied),
            _ => Err(UNEXPECTED),
        }
    }

    /// Stores a signer's `signature` for the outside, if the slot still has that purpose.
    pub async fn endorse(
        &self,
        signer: &dyn Signer,
        slot: &GateSlot,
        signature: &str,
    ) -> Result<()> {
        let (purpose, signature) = (Box::new(slot.purpose.clone()), signature.to_owned());
        self.execute(signer, Action::Endorse { slot: slot.slot, purpose, signature })
            .await
            .map(drop)
    }

    /// Its gate, if it has one.
    pub async fn gate_if_any(&self) -> Result<Option<Box<GateView>>> {
        match self.gate().await {
            Err(error) if error.code() == "wrong_ledger" => Ok(None),
            read => Ok(read?.value),
        }
    }
}
