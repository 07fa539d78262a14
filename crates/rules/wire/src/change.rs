//! The rules that a version changed in code that also runs earlier versions. A logged block must
//! replay as it first ran, so each such rule keeps both forms, and asks [`Version::has`] which applies.
//!
//! The live venue runs versions 6 and 7. Earlier ones run on the frozen venues.

use std::cell::RefCell;
use std::panic::Location;

use crate::Version;

macro_rules! changes {
    ($($version:ident { $($(#[$doc:meta])* $name:ident,)* })*) => {
        /// A rule that some version changed.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Change {
            $($($(#[$doc])* $name,)*)*
        }

        impl Change {
            pub const ALL: &[Self] = &[$($(Self::$name,)*)*];

            /// The first version that has the change.
            #[inline]
            pub const fn since(self) -> Version {
                match self {
                    $($(Self::$name => Version::$version,)*)*
                }
            }
        }
    };
}

changes! {
    // The venue.
    V7 {
        /// The venue's intervals and its least order have upper bounds.
        TermsHaveUpperBounds,
        /// Units that were locked in a doubt count in full as soon as an operators' change ends it.
        OperationsEndFalls,
        /// A repair settles the held units whose seizures their ledger has forgotten.
        RepairsSettleLostHolds,
        /// A retirement lapses every claim, and leaves each lien its own end and the link its own lag.
        RetiredLiensKeepTheirEnds,
        /// Nothing is withdrawn from behind a position that liquidation would let rest on a reserve's missing share.
        ShortReservesBarWithdrawals,
        /// A short reserve holds up no settlement.
        ShortReservesSettle,
        /// Units that were locked since their asset's last report pay no debt until the next.
        NewUnitsAwaitAReport,
        /// A lapsed claim stays in its overtime while positions would otherwise rest on a dark link.
        DarkClaimsFreeNoLien,
        /// A lien that is about to expire, or has, pays last if its account can do without it.
        SpareLiensPayLast,
        /// No debt waits in a run of breaches if paying it could cure the breach.
        DebtsThatCureArePaid,
        /// A reopened market waits for one that was halted with it and returns suspect.
        ReopenedMarketsWait,
    }

    // The venue's write-downs and links.
    V7 {
        /// A bankrupt's claim to repayment passes to those who bear its loss.
        BankruptsPassOnWriteDowns,
        /// A link that stays away after a power cut lapses every claim, and leaves each lien its own end.
        UnansweredLiensKeepTheirEnds,
        /// A grace holds up a write-down for only the wait that follows an outage.
        GracesDelayWriteDownsBriefly,
        /// A transfer leaves behind the cash that a pending correction could take.
        TransfersAwaitCorrections,
    }

    // The gate's queues.
    V7 {
        /// Smaller redemptions pass one that waits for two days at most.
        PassingEnds,
        /// Deposits that are parked together can all be assigned, although an amount cannot count them.
        ParkedTogetherStayWhole,
    }

    // The collateral ledger and its gate.
    V7 {
        /// A debt from a restore takes back the redemptions that wait for its owner's family.
        DebtsCancelRedemptions,
        /// A debt from a restore takes the liens that expire soonest.
        DebtsTakeExpiringLiens,
        /// Units that a debt will burn do not count toward the allowance.
        DebtsLeaveRoom,
        /// A payment of an asset that the ledger does not list is nobody's debt.
        DebtsNeedListedAssets,
        /// A new gate of a ledger that was ever restored begins with a recovery.
        NewGatesRecover,
        /// Operators can reopen a restored ledger while its gate goes on recovering.
        ReopeningWithoutGate,
        /// A repair does not make the ledger forget since when the venue has known of overtime.
        RepairKeepsOvertime,
    }

    // The ledger's frame.
    V7 {
        /// A request id can name any term since the last restore, and after another its outcome is unknown.
        IdsNameTimelines,
    }

    V6 {
        /// A lien ends a fixed time after its owner's expiry.
        Overtime,
        /// A lock backs new risk without waiting for the next price report.
        LocksCountAtOnce,
        /// A restored ledger stays closed until its operators reopen it.
        ClosedUntilReopened,
        /// A due stop gets its try before a liquidation, which spares the stops on what it leaves open.
        StopsProtectPositions,
        /// A fired order gets past any number of its own and its relatives' orders.
        LegsPassRelatives,
        /// A write-down waits for no mark in doubt, and its shares are corrected when that mark returns.
        WriteDownsAreCorrected,
        /// A cancel bars the earlier orders of its session, and nothing is revoked.
        SessionsBarOrders,
        /// In a run of breaches, a debt under a quarter of the collateral waits, even if paying would cure the breach.
        MoreDebtsWait,
    }

    V5 {
        // Commands and orders.
        /// A command is authorised once, as it starts, and gets one result for each instruction.
        AuthorisedOnce,
        /// An approval that is refused holds up no later command of its account.
        RefusedAgentsHoldNothing,
        /// Revoking an agent cancels its groups, even after its approval has ended.
        AgentsEndAlike,
        /// No order of a group fills once the group is cancelled.
        CancelledGroupsStop,
        /// A group's cancellation takes and counts only the orders that it ends.
        GroupsEndLiveOrders,
        /// An entry ends with the stop that protects it, and a stop waits for its entry.
        BracketsStayCovered,
        /// Legs that have yet to open count toward the deposit and the limits on orders.
        LegsAreReserved,
        /// An order that is amended or fired is checked as a new one is.
        OneCheckOfOrders,
        /// A move opens no lien past the limit on an owner's liens.
        MovesCountAsLiens,
        /// A shed order never runs after its signer's next cancel, and a switch that has just fired refuses orders.
        CancelsBarEarlierOrders,
        /// Only an order's signer can revoke it, and distant deadlines have as much room as near ones.
        OnlySignersRevoke,
        /// Revoking an agent cancels the orders that it placed or amended.
        AgentsTakeTheirOrders,
        /// A release or a move takes no later top-up, and a move whose lien ends is refused.
        MovesArrive,
        /// Neither an agent's order nor a leg cancels a relative's by crossing it.
        AgentsSpareRelatives,

        // Seizures.
        /// Units whose price is unsure pay only what sound claims cannot.
        UnsureUnitsPayLast,
        /// What unsure units raise frees nothing until their price is accepted, and is then corrected to it.
        UnsureCashIsHeld,
        /// A claim makes its last seizure as it lapses, and no new loss rests on it afterwards.
        SealedClaims,
        /// No lien goes home while a debt rests on a doubtful seizure elsewhere.
        DoubtfulSeizuresAreCovered,
        /// A retirement pays debts from the collateral that it retires.
        RetiredUnitsPayFirst,

        // Links and clocks.
        /// Any echo of the current term that lowers the bound on a ledger's height is taken.
        EveryEchoBounds,
        /// No minority of reporters times an outage, and no read or order counts credit until its link answers.
        OutagesNeedAgreement,

        // Repairs and restores.
        /// A repair values units at a sure price from after the restore, counts them under any cap, and buys no held ones.
        RepairKeepsValues,
        /// Nothing is withdrawn until the operators decide who bears the bad debt that a repair leaves.
        RepairNamesLosses,
        /// A restored ledger frees nothing that the venue may still count.
        RestoredUnitsWait,
        /// A repair pays no sub-account on a ledger of version 3, and states top-ups to a venue of any version.
        RepairChecksVersions,
        /// A repair hands every link that is not frozen over to its keys.
        KeysStayProvable,
        /// A draw can take the last units of a cheap asset, so that a retirement ends.
        RetirementsEnd,
        /// A restored venue pays nothing out until it has heard from every ledger that it was linked to.
        RestoresAwaitEveryLedger,
        /// A transfer that lost blocks may have refused does not run after a restore.
        RestoresBarOldCommands,

        // Losses and the fund.
        /// A repayment that has begun reaches every account.
        EqualRepayment,
        /// A forced close's fee spends no value that is in doubt.
        FeesSpareDoubt,
        /// The fund's value counts the held units that the price in force requires.
        WriteDownsCountHeldUnits,
        /// Prices that turned old together come back together, and write-downs wait for them and for suspect marks.
        LossesAwaitPrices,
        /// Units that no report has vouched for pay for no close, and free no sound lien.
        UnreportedUnitsCoverNothing,
        /// A write-down takes all gains before the cash that last seizures raised.
        WriteDownsTakeOnlyGains,
        /// A cash transfer opens a parent's account, and a long sweep seizes no loss that it may yet undo.
        SweepsSettleOnce,
        /// A rebate is at most what the taker can pay.
        RebatesArePaidFor,

        // Funding.
        /// Only orders that others could trade with move the funding rate.
        FundingCountsFirmOrders,
        /// Funding is paid on the price that is in force.
        FundingAtPresentPrice,
    }

    V4 {
        /// A statement whose link freezes in the same block proves no height, so it writes off no claim.
        FreezeProvesNothing,
        /// The top-ups since a restore are counted and stated until the venue acknowledges a statement.
        TopUpsAwaitAcknowledgement,
        /// The venue keeps a result for 22 s past its deadline, since orders have short deadlines.
        VenueKeepsResultsLonger,
    }

    // Links, the ledger's frame and the collateral ledger.
    V3 {
        /// A seizure takes its share of the units that have paid for commands.
        SeizuresTakeSpent,
        /// A statement is taken only under a checkpoint that bounds its ledger's present height.
        RepairNeedsEcho,
        /// A statement that is refused proves no height, so it writes off no claim.
        RefusalProvesNothing,
        /// A repair lists a lost top-up even if a later one, or a seizure, has made up for it.
        RepairListsTopUps,
        /// A command whose deadline passed before a restore is not said never to have run.
        RestoreForgetsOutcomes,
        /// A proposal is refused if its setting has changed since it was drawn up, even back again.
        ProposalsExpireOnChange,
        /// A link key that any link has retired is refused for a repair, begins no new link, and leaves every open one.
        /// A replica's identity that was replaced is never seated again.
        KeysRetireEverywhere,
        /// An open link that one repair has handed over to its keys may be repaired with them too.
        RepairsShareKeys,
        /// No other command can use up a proposal's request id.
        ProposalsKeepTheirIds,
    }

    // Only the frozen venue of versions 2 and 3 asks about the rest.
    V3 {
        // Margin and collateral.
        /// A link that has yet to echo a new term is waited for.
        AwaitedLinks,
        /// The benefit of the doubt covers only credit that counts, and holds off only what it could.
        BenefitOfDoubt,
        /// A drop, a reducing fill and a forced close give away only what the worse values leave.
        CoverAtWorseValues,
        /// Every seizure leaves out what is owed only at marks in doubt.
        SureDebt,
        /// What is locked while its price is in doubt counts once, at the reported price if that is lower.
        LocksAfterFall,
        /// A lock that comes before its asset has a cap is judged once there is one.
        EarlyLocks,
        /// Seizures take from dark links last.
        FreshLinksFirst,
        /// Half-way through its window, a lapsed claim pays for what is still unsure.
        LastSeizure,
        /// Only credit that was used counts toward the margin to free, and only once.
        UsedCredit,
        /// A grace excuses a lien that may have expired only just after the outage.
        GraceEndsAtExpiry,
        /// A short outage does not renew the wait that follows an outage.
        WaitsRunOut,
        /// An account that a grace keeps from liquidation is not counted as waiting for it.
        ExcusedDoNotWait,
        /// A lapse on a dark link pays no fee.
        FreeLapseInTheDark,
        /// Cash counts at what the pools would pay with stale links lost and prices at their worse.
        WorstDeficit,
        /// The survey of debts goes on when the last claim on a stale link ends.
        SurveyKeepsItsAim,
        /// A refusal may be retried if, and only if, waiting could cure it.
        TrueCauses,
        /// Each payout lowers the outflow limit to a quarter of what is left.
        ShrinkingOutflow,
        /// No more than a quarter of a pool leaves in any hour, besides what debtors pay in.
        HourlyOutflow,
        /// What a holder releases goes to its reserve first.
        ReservesRefill,
        /// Rounding to whole units neither cuts a payout nor passes a payment's limit.
        ExactPayments,
        /// The drops that a keeper causes cannot use up its owner's commands.
        DropsSpareOwner,

        // Markets, prices and orders.
        /// A halted market's reports set its worse values.
        HaltedReports,
        /// An account in trouble has its delisted positions closed before any other.
        DelistedFirst,
        /// In a sweep, a holder takes all that its gain from the move can pay for.
        WinnersPayFirst,
        /// Settlement waits for both marks and collateral prices.
        SettlementAwaitsPrices,
        /// With no reporter silent, the median is always taken.
        MedianOfAll,
        /// A report that may have waited out an outage is refused.
        OldReports,
        /// A lapse passes over its account's orders, and a post-only order is not refused by its owner's.
        OwnOrders,
        /// An order cancels those of its own account only if it fills or rests.
        RefusalsCancelNothing,
        /// An amendment is refused if it would stop before its first fill, or at a maker that is spared.
        AmendmentsLookAhead,
        /// A trade between two orders adds to their owners' volumes only if the fund gets a fee from it.
        PaidVolume,
        /// For funding, all of an account's orders that only reduce share its position.
        FirmDepth,
        /// A funding sample goes by this block's deficit, and none is taken in a pause.
        TrueSamples,
        /// A price that a pause keeps from moving does not come out of doubt, and in a hold is old.
        HeldPrices,
        /// A stop fires even if the mark has left its level before its turn.
        StopsRememberDips,
        /// A block's assured makers are limited, and an account that must wait is not queued again.
        BoundedWork,
        /// An order that meets a void one takes those behind it out of the book too.
        VoidRuns,
        /// Restaging an account reads its claims in spans of expiries, and is charged for those.
        RestagingBySpans,

        // Repairs and restores.
        /// A statement leaves each owner the units that were counted for it, whatever the supply cap.
        RepairMovesClaims,
        /// A statement is refused if it differs in an asset that is not listed or has no price.
        RepairNeedsPrices,
        /// A repair lists lost renewals, and its row for a pool always adds up.
        RepairListsAll,
        /// A statement sets the deposits that wait for their asset to be listed.
        RepairKeepsUnlistedPools,
    }
}

impl Version {
    /// Whether a block of this version runs under the changed rule.
    #[inline]
    #[cfg_attr(debug_assertions, track_caller)]
    pub fn has(self, change: Change) -> bool {
        self >= change.since()
            || cfg!(debug_assertions)
                && self.number() + 1 == change.since().number()
                && is_forced(change, Location::caller())
    }
}

/// One place in the code that asks about a change.
#[doc(hidden)]
pub type Branch = (Change, &'static Location<'static>);

type Forcing = Box<dyn FnMut(Branch) -> bool>;

thread_local! {
    static FORCED: RefCell<Option<Forcing>> = const { RefCell::new(None) };
}

fn is_forced(change: Change, at: &'static Location<'static>) -> bool {
    FORCED.with_borrow_mut(|forced| forced.as_mut().is_some_and(|it| it((change, at))))
}

/// Runs `work` with the branches that are `forced` taken one version early, to show that
/// the corpus of released blocks would notice that mistake. It has no effect in a release build.
#[doc(hidden)]
pub fn with_forced<T>(forced: impl FnMut(Branch) -> bool + 'static, work: impl FnOnce() -> T) -> T {
    FORCED.set(Some(Box::new(forced)));
    let result = work();
    FORCED.set(None);
    result
}
