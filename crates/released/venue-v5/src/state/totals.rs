//! All of one asset that the venue counts: in claims, on its way to the pool, and in the pool.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::Amount;

use super::expiries::Expiries;
use super::held::Held;
use super::outflow::Outflow;
use super::supply::Supply;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct AssetTotals {
    pub claimed: Amount,
    /// The part of `claimed` that gives credit, as last announced.
    pub credited: Amount,
    /// `claimed`, by coarse expiry.
    pub expiries: Expiries,
    /// What is proven to be in the pool, less the payouts issued.
    pub pool: Amount,
    /// Seizures whose result has not arrived.
    pub in_flight: Amount,
    /// The part of `pool` and `in_flight` that is not the venue's own.
    pub held: Held,
    pub supply: Supply,
    pub outflow: Outflow,
}
