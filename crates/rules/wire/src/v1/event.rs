//! Events as version 1 wrote them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Amount, AssetId, AssetPrice, Bound, CashReason, Claim, ClaimChange, Delivery, FillKind, Key,
    LedgerId, Lien, LienChange, LienId, MarketId, MarketPrice, OpenOrder, Operation, OrderChange,
    OrderId, Payout, PayoutId, Price, Rate, Receipt, Refusal, Seizure, Sent, Side, Size, Usd,
};

/// [`crate::Effects`], after `previous`.
#[derive(BorshDeserialize)]
pub struct Effects {
    pub receipts: Vec<Receipt>,
    pub deliveries: Vec<Delivery>,
    pub events: Vec<Event>,
    pub sent: Vec<Sent>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    Balance { owner: Key, asset: AssetId, free: Amount },
    Lien { lien: Lien, change: LienChange, amount: Amount },
    Pool { asset: AssetId, amount: Amount },
    Paid { payout: PayoutId, to: Key, asset: AssetId, amount: Amount },
    ReleaseRefused { owner: Key, lien: LienId, refusal: Refusal },
    Operated { operation: Box<Operation> },
    Frozen { peer: LedgerId },
    Bound { ledger: LedgerId, bound: Bound },
    Prices { markets: Vec<MarketPrice>, assets: Vec<AssetPrice> },
    Claim { account: Key, claim: Claim, change: ClaimChange, amount: Amount },
    Order { account: Key, order: OpenOrder, change: OrderChange },
    Level { market: MarketId, side: Side, price: Price, size: Size },
    Trade { market: MarketId, side: Side, price: Price, size: Size, kind: FillKind },
    Fill { account: Key, fill: Fill },
    Funding { market: MarketId, rate: Rate, per_lot: Usd },
    Cash { account: Key, reason: CashReason, change: Usd, cash: Usd },
    Breach { account: Key },
    Seizure { account: Key, seizure: Seizure },
    SeizureSettled { account: Key, seizure: Seizure, executed: bool },
    Payout { account: Key, payout: Payout },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fill {
    pub market: MarketId,
    pub kind: FillKind,
    pub order: Option<OrderId>,
    pub maker: bool,
    pub size: Size,
    pub price: Price,
    pub notional: Usd,
    pub fee: Usd,
    pub realised: Usd,
    pub position: Size,
    pub cash: Usd,
}

/// What version 1 did not record is `None`.
impl From<Event> for crate::Event {
    fn from(event: Event) -> Self {
        match event {
            Event::Balance { owner, asset, free } => Self::Balance { owner, asset, free },
            Event::Lien { lien, change, amount } => Self::Lien { lien, change, amount },
            Event::Pool { asset, amount } => Self::Pool { asset, amount },
            Event::Paid { payout, to, asset, amount } => Self::Paid { payout, to, asset, amount },
            Event::ReleaseRefused { owner, lien, refusal } => {
                Self::ReleaseRefused { owner, lien, refusal }
            }
            Event::Operated { operation } => Self::Operated { operation },
            Event::Frozen { peer } => {
                Self::Frozen { peer, cause: crate::FreezeCause::Contradiction }
            }
            Event::Bound { ledger, bound } => Self::Bound { ledger, bound },
            Event::Prices { markets, assets } => Self::Prices { markets, assets },
            Event::Claim { account, claim, change, amount } => {
                Self::Claim { account, claim, change, amount }
            }
            Event::Order { account, order, change } => Self::Order { account, order, change },
            Event::Level { market, side, price, size } => Self::Level { market, side, price, size },
            Event::Funding { market, rate, per_lot } => {
                Self::Funding { market, rate, per_lot, per_contract: None, open: None }
            }
            Event::Cash { account, reason, change, cash } => {
                Self::Cash { account, reason, change, cash }
            }
            Event::SeizureSettled { account, seizure, executed } => {
                Self::SeizureSettled { account, seizure, executed }
            }
            Event::Payout { account, payout } => Self::Payout { account, payout },
            Event::Trade { market, side, price, size, kind } => {
                Self::Trade { id: None, market, side, price, size, kind }
            }
            Event::Fill { account, fill } => Self::Fill { account, fill: fill.into() },
            Event::Breach { account } => Self::Breach { account, figures: None },
            Event::Seizure { account, seizure } => {
                Self::Seizure { account, seizure, figures: None }
            }
        }
    }
}

impl From<Fill> for crate::Fill {
    fn from(fill: Fill) -> Self {
        let Fill {
            market,
            kind,
            order,
            maker,
            size,
            price,
            notional,
            fee,
            realised,
            position,
            cash,
        } = fill;
        let (trade, client_id) = (None, None);
        Self {
            market,
            kind,
            trade,
            order,
            client_id,
            maker,
            size,
            price,
            notional,
            fee,
            realised,
            position,
            cash,
        }
    }
}
