//! What the state of the links permits in a block.
//!
//! [`Links`](super::links::Links) works this out from its timers as the block begins, and again if
//! the operators end a grace. The rules read only the result.

use wire::{LedgerId, Refusal};

/// What may go ahead in the whole venue. With every link fresh, and no recent outage, all is true.
#[derive(Clone, Copy, Default)]
pub(crate) struct Permits {
    /// Liquidating solvent accounts, and closing positions or dropping claims for a lapse.
    pub close_by_force: bool,
    /// Attending to an account that is not deep in breach with its lapsed claims counted, and write-downs.
    pub act_on_lapses: bool,
    /// Liquidating an account that is not deep in breach.
    pub liquidate_early: bool,
    /// Cancelling any maker that cannot fill. Otherwise those that lack only a link are spared.
    pub cancel_any_maker: bool,
    /// Releases that were asked for on a collateral ledger.
    pub release: bool,
    /// Stops, the fund's unwinding, repayments and calls, which would take an awaited link for lost.
    pub rely_on_links: bool,
    /// Settlements, and before version 7 write-downs.
    pub settle: bool,
    /// Seizing a lapsed claim without a current price.
    pub seize_unpriced: bool,
    pub(super) awaited_link: Option<LedgerId>,
    pub(super) clocks_agree: bool,
}

/// What one link permits.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkStatus {
    pub(super) health: Health,
    /// Whether its claims may back new risk.
    pub backs_new_risk: bool,
    /// Whether it went stale so lately that the orders and releases which rest on it wait for it.
    pub is_briefly_stale: bool,
    /// Whether it has yet to answer, so that its claims may only seem to have lapsed.
    pub is_unheard: bool,
    /// Whether no position may rest any longer on the estimate that says its liens have not ended.
    pub is_unanswered: bool,
    pub excuses: Excuse,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Health {
    Fresh,
    /// Stale, but perhaps only because the venue itself was interrupted.
    Awaited,
    #[default]
    Dark,
}

/// The lapsed claims that a link's grace excuses.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Excuse {
    #[default]
    Nothing,
    /// Those whose liens cannot have expired.
    Unexpired,
    /// The others too, and the seizures on them, since the ledger or a reporter has had no time to answer.
    All,
}

impl Permits {
    /// Refuses a trade while the reporters disagree on an outage's length, since any lien or dead-man's
    /// switch may have run out in it.
    #[inline]
    pub fn require_agreed_clocks(&self) -> Result<(), Refusal> {
        if self.clocks_agree { Ok(()) } else { Err(Refusal::PricesStale) }
    }

    /// Refuses what would take an awaited link for lost: cancelling a maker, or cutting a payout.
    pub fn require_none_awaited(&self) -> Result<(), Refusal> {
        self.awaited_link.map_or(Ok(()), |ledger| Err(Refusal::LinkStale { ledger }))
    }
}

impl LinkStatus {
    #[inline]
    pub fn is_fresh(&self) -> bool {
        self.health == Health::Fresh
    }

    /// Whether it is neither fresh nor awaited.
    pub fn is_dark(&self) -> bool {
        self.health == Health::Dark
    }
}
