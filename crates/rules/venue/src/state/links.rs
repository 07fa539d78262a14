//! What the venue knows of each collateral ledger's height, and what that makes of a claim.
//!
//! After an outage the upper bounds have run on, though the ledgers may have been stopped too, and
//! top-ups are waiting. So each link has a grace, until it has delivered them and is fresh again, or
//! for half a seizure window. A lien's replacement may be on any ledger, so a link that is back waits
//! for the others, but only for a tenth of a window. Nothing waits for a retired ledger.

use std::ops::Index;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{Bound, Change, Event, Height, LedgerId, Overtime, Protocol, Refusal, Span, Stage};

use super::awaited::AwaitedLinks;
use super::overtimes::Overtimes;
use super::permits::{Excuse, Health, LinkStatus, Permits};
use super::reporting::{Clocks, Timing};
use super::staleness::Limits;

/// How long after an outage liquidation waits for top-ups, and a lapse for prices. It is cut to a
/// tenth of a short seizure window, which leaves the rest for seizures to arrive.
const OUTAGE_WAIT: Span = Span::seconds(30);

/// A relay finds a new leader, dials it and subscribes in about six round trips. A lag is two.
const LAGS_TO_RECONNECT: u64 = 3;
/// What an upper bound is ahead of the proven height on a link with no lag.
const HEIGHTS_AHEAD: u64 = 2;

/// A retired ledger's staging has this plus the upper bound on its height. Accounts' rows store only that sum.
const RETIRED: u64 = 1 << 62;

/// How near a lien is to its end. It is `Lapsed` from a window before its expiry and throughout its
/// overtime, and `Overdue` once it may have ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Backing,
    Expiring,
    Lapsed,
    Overdue,
}

/// What decides the phases of one ledger's liens.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Staging {
    /// A retirement puts it past every expiry, so that every lien is `Overdue`. Each is still ending only in its turn.
    pub upper: Option<Height>,
    pub overtime: Overtime,
}

impl Staging {
    /// Whether every claim that has lapsed is ending.
    pub fn lapses_are_endings(self) -> bool {
        self.overtime.heights == 0
            && self.upper.is_none_or(|it| it.0 < RETIRED && !it.is_unanswered())
    }

    /// The upper bound that says which liens are ending. After a power cut it is the wall clocks' estimate.
    #[inline]
    pub fn estimate(self) -> Option<Height> {
        self.upper
            .map(|it| if it.0 / RETIRED == 1 { Height(it.0 - RETIRED) } else { it.for_ends() })
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
#[borsh(init = work_out_permits)]
pub(crate) struct Links {
    pub protocol: Protocol,
    /// In heights: how far before expiry the first two phases end, and before the lien's end the third.
    leads: [u64; 3],
    /// One for each collateral ledger.
    links: Vec<Link>,
    /// What is left of the wait that follows an outage.
    outage_wait: Span,
    timing: Timing,
    awaited: AwaitedLinks,
    /// [`stored`](crate::stored) saves them.
    #[borsh(skip)]
    pub overtimes: Overtimes,
    #[borsh(skip)]
    permits: Permits,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Link {
    bound: Bound,
    /// The greatest height that the ledger has signed for. Messages before it may still wait.
    seen: Height,
    /// The upper bound as this block's messages found it, before their own checkpoint lowered it.
    upper_on_arrival: Option<Height>,
    /// What is left of its grace.
    grace: Span,
    /// The upper bound that its staging has in place of a retired one. [`stored`](crate::stored) saves it.
    #[borsh(skip)]
    retired_upper: Option<Height>,
    #[borsh(skip)]
    status: LinkStatus,
}

impl Index<LedgerId> for Links {
    type Output = LinkStatus;

    #[inline]
    fn index(&self, ledger: LedgerId) -> &LinkStatus {
        &self.link(ledger).status
    }
}

impl Links {
    pub fn new(protocol: Protocol, collateral_ledgers: usize) -> Self {
        let mut links = Self {
            protocol,
            leads: [protocol.backing_window(), protocol.window(), 0],
            links: vec![Link::default(); collateral_ledgers],
            outage_wait: Span(0),
            timing: Timing::Settled,
            awaited: AwaitedLinks::default(),
            overtimes: Overtimes::default(),
            permits: Permits::default(),
        };
        links.work_out_permits();
        links
    }

    pub fn grow(&mut self, collateral_ledgers: usize) {
        self.links.resize(collateral_ledgers, Link::default());
    }

    /// Takes the bounds of a block that comes `elapsed` after the last. The time for which a restored
    /// venue is closed counts as part of its outage, so the grace runs only from its reopening.
    pub fn advance(
        &mut self,
        context: &mut Context,
        elapsed: Span,
        was_closed: bool,
        clocks: &Clocks,
    ) {
        let (was_down, wait) = (was_closed || self.is_jump(elapsed), self.full_outage_wait());
        self.timing = clocks.timing(wait);
        for peer in &context.peers {
            let bound = peer.bound;
            let times = (self.protocol.stale_after, self.way_back(peer.ledger));
            let before = (self.bound(peer.ledger).fresh, was_closed);
            self.awaited.follow(context, peer, before, elapsed, times, self.stale_limits());
            self.awaited.await_answer(peer, was_down, elapsed, wait);
            let link = &mut self.links[peer.ledger.index() - 1];
            let run_on = link.bound.upper.map(|it| it.plus(self.protocol.heights_ceil(elapsed)));
            link.upper_on_arrival = run_on.max(bound.upper);
            link.seen = peer.seen.max(bound.proven);
            link.bound = bound;
            link.retired_upper = (peer.upper.map(|it| Height(RETIRED).plus(it.for_ends().0)))
                .filter(|_| {
                    bound.is_retired() && context.version.has(Change::RetiredLiensKeepTheirEnds)
                });
        }
        let window = self.protocol.seizure_window.0;
        let run_down = |left: Span| Span(left.0.saturating_sub(elapsed.0));
        // Short outages do not renew the wait, or a series of them could put off lapses for ever.
        let is_short = !was_closed && elapsed < wait;
        self.outage_wait = match was_down {
            true if is_short && self.follows_outage() => self.outage_wait,
            true => wait,
            false => run_down(self.outage_wait),
        };
        let all_fresh = self.links.iter().all(|it| it.bound.fresh || it.bound.is_retired());
        self.awaited.top_ups = match was_down {
            _ if all_fresh => Span(0),
            true => wait,
            false => run_down(self.awaited.top_ups),
        };
        self.set_graces(context, |link| {
            let left = match link.grace {
                Span(0) if was_down => Span(window / 2),
                // A second outage does not renew it, or a dead link could put off lapses for ever.
                left if was_down => left,
                left => run_down(left),
            };
            let has_waited = left.0 <= window / 2 - window / 10;
            let is_over = all_fresh || link.bound.is_retired() || link.bound.fresh && has_waited;
            if is_over { Span(0) } else { left }
        });
    }

    /// How long a link's relays may need to reach a new leader, going by the lag that its bound shows.
    fn way_back(&self, ledger: LedgerId) -> Span {
        let bound @ Bound { proven, upper, .. } = *self.bound(ledger);
        let upper = if bound.is_retired() { self.estimate(ledger) } else { upper };
        let heights = proven.plus(HEIGHTS_AHEAD).until(upper.unwrap_or_default());
        let lag = heights.saturating_mul(self.protocol.pace.0).min(self.protocol.stale_after.0);
        Span(LAGS_TO_RECONNECT * lag).min(self.full_outage_wait())
    }

    /// For the rest of a block that refuses a statement, as the link itself does from the next.
    pub fn forget_proven(&mut self, ledger: LedgerId) {
        self.links[ledger.index() - 1].bound.proven = Height(0);
    }

    /// Ends every link's grace, and the wait for top-ups, at the operators' word.
    pub fn end_grace(&mut self, context: &mut Context) {
        self.awaited.top_ups = Span(0);
        self.set_graces(context, |_| Span(0));
    }

    fn set_graces(&mut self, context: &mut Context, left: impl Fn(&Link) -> Span) {
        for (ledger, link) in self.ledgers().zip(&mut self.links) {
            let was_running = link.grace > Span(0);
            link.grace = left(link);
            let running = link.grace > Span(0);
            if running != was_running {
                context.emit(Event::Grace { ledger, running });
            }
        }
        self.work_out_permits();
    }

    fn work_out_permits(&mut self) {
        for ledger in self.ledgers() {
            self.links[ledger.index() - 1].status = self.status(ledger);
        }
        let awaited_link = self.awaited.first();
        let (are_known, in_grace) = (awaited_link.is_none(), self.in_grace());
        let clocks_agree = self.timing != Timing::Disputed;
        self.permits = Permits {
            // Makers cannot fill until their links are heard, and the bounds may yet go back.
            // While clocks disagree, no trader can close, and any maker's switch may have run out.
            close_by_force: are_known && clocks_agree,
            // For these two, a top-up may be waiting on a link.
            act_on_lapses: !(in_grace && self.follows_outage()),
            liquidate_early: self.awaited.top_ups == Span(0),
            cancel_any_maker: are_known && !self.links.iter().any(|it| it.status.is_briefly_stale),
            release: are_known,
            rely_on_links: are_known && clocks_agree,
            // A debt or a loss may yet be made good by what waits on a link.
            settle: !in_grace,
            seize_unpriced: !self.follows_outage(),
            awaited_link,
            clocks_agree,
        };
    }

    fn status(&self, ledger: LedgerId) -> LinkStatus {
        let Link { bound, grace, .. } = *self.link(ledger);
        // If it had answered since the outage before, even a short one starts its time again.
        let may_yet_answer = self.follows_outage() || self.awaited.has_time_to_answer(ledger);
        let may_be_mistimed = self.timing != Timing::Settled && self.is_unmeasured(ledger);
        let health = match bound.fresh {
            true => Health::Fresh,
            false if self.awaited.contains(ledger) => Health::Awaited,
            false => Health::Dark,
        };
        LinkStatus {
            health,
            backs_new_risk: bound.fresh,
            is_briefly_stale: !bound.fresh
                && self.awaited.staleness(ledger).is_brief(self.stale_limits()),
            is_unheard: health == Health::Dark || may_yet_answer,
            is_unanswered: bound.upper.is_some_and(Height::is_unanswered),
            excuses: match grace {
                Span(0) => Excuse::Nothing,
                _ if may_yet_answer || may_be_mistimed => Excuse::All,
                _ => Excuse::Unexpired,
            },
        }
    }

    #[inline]
    pub fn permits(&self) -> &Permits {
        &self.permits
    }

    /// Whether so long a gap between two blocks means that the venue was down.
    pub fn is_jump(&self, elapsed: Span) -> bool {
        elapsed > self.protocol.stale_after
    }

    pub fn full_outage_wait(&self) -> Span {
        OUTAGE_WAIT.min(Span(self.protocol.seizure_window.0 / 10))
    }

    /// Whether the venue came back from an outage only moments ago.
    fn follows_outage(&self) -> bool {
        self.outage_wait > Span(0)
    }

    /// Whether some link has yet to answer since an outage that no steady clock measured.
    pub fn any_unmeasured(&self) -> bool {
        self.ledgers().any(|ledger| self.is_unmeasured(ledger))
    }

    /// Whether this one has, so that only wall clocks say that its liens have not expired.
    pub fn is_unmeasured(&self, ledger: LedgerId) -> bool {
        self.bound(ledger).upper.is_some_and(Height::is_unmeasured)
    }

    /// A sick leader, on either ledger, leaves a link stale for under twice `stale_after`.
    fn stale_limits(&self) -> Limits {
        let wait = self.full_outage_wait();
        Limits { brief: Span(2 * self.protocol.stale_after.0).min(wait), extra: wait }
    }

    fn in_grace(&self) -> bool {
        self.links.iter().any(|it| it.grace > Span(0))
    }

    pub fn require_grace(&self) -> Result<(), Refusal> {
        Refusal::unless(self.in_grace(), "no link is in a grace")
    }

    pub fn ledgers(&self) -> impl Iterator<Item = LedgerId> + use<> {
        (1..=self.links.len() as u16).map(LedgerId)
    }

    pub fn first_stale(&self) -> Option<LedgerId> {
        self.ledgers().find(|ledger| !self.bound(*ledger).fresh)
    }

    #[inline]
    fn link(&self, ledger: LedgerId) -> &Link {
        &self.links[ledger.index() - 1]
    }

    #[inline]
    pub fn bound(&self, ledger: LedgerId) -> &Bound {
        &self.link(ledger).bound
    }

    pub fn upper_on_arrival(&self, ledger: LedgerId) -> Option<Height> {
        self.link(ledger).upper_on_arrival
    }

    /// The latest expiry of a lien on `ledger` that has ended at `height`.
    pub fn ended_by(&self, ledger: LedgerId, height: Height) -> Height {
        self.overtimes.of(ledger).ended_by(height)
    }

    /// The least expiry of a lien that is not proven to have ended.
    pub fn first_unended(&self, ledger: LedgerId) -> Height {
        self.ended_by(ledger, self.bound(ledger).proven).plus(1)
    }

    /// The same by the ledger's latest checkpoint, which may be ahead of its messages.
    pub fn first_seizable(&self, ledger: LedgerId) -> Height {
        self.ended_by(ledger, self.link(ledger).seen).plus(1)
    }

    #[inline]
    pub fn staging(&self, ledger: LedgerId) -> Staging {
        let Link { bound, retired_upper, .. } = self.link(ledger);
        Staging { upper: retired_upper.or(bound.upper), overtime: self.overtimes.of(ledger) }
    }

    pub fn retired_uppers(&self) -> Vec<Option<Height>> {
        self.links.iter().map(|it| it.retired_upper).collect()
    }

    pub fn load_retired_uppers(&mut self, uppers: Vec<Option<Height>>) {
        self.links.iter_mut().zip(uppers).for_each(|(link, upper)| link.retired_upper = upper);
    }

    /// The least expiry of a lien that surely has over a window left before its end. The claims below it
    /// are *ending*, and can wait for nothing. Without overtime those are all that have lapsed.
    pub fn ending_below(&self, staging: Staging) -> Height {
        let last = |upper: Height| staging.overtime.ended_by(upper.plus(self.leads[1]));
        staging.estimate().map_or(Height(0), |upper| last(upper).plus(1))
    }

    /// For each phase but the last, the least expiry that is still in it or an earlier one. An
    /// outage that nothing measured makes every claim expiring, and the later phases go by the estimate.
    #[inline]
    pub fn thresholds(&self, Staging { upper, overtime }: Staging) -> [Height; 3] {
        let Some(upper) = upper else { return [Height(0); 3] };
        if upper.0 >= RETIRED {
            return [Height::NEVER; 3];
        }
        let [backing, expiring, lapsed] = self.leads;
        let ended = overtime.ended_by(upper.for_ends().plus(lapsed));
        [upper.plus(backing + 1), upper.estimate().plus(expiring + 1), ended.plus(1)]
    }

    /// The upper bound that seizures go by. After a power cut it is the wall clocks' estimate.
    pub fn estimate(&self, ledger: LedgerId) -> Option<Height> {
        self.staging(ledger).estimate()
    }

    /// The phase of a lien. Without a bound it is `Backing`, though it counts nothing.
    pub fn phase(&self, expiry: Height, staging: Staging) -> Phase {
        let passed = self.thresholds(staging).iter().filter(|least| expiry < **least).count();
        [Phase::Backing, Phase::Expiring, Phase::Lapsed, Phase::Overdue][passed]
    }

    pub fn stage(&self, ledger: LedgerId, expiry: Height) -> Stage {
        let staging = self.staging(ledger);
        match self.phase(expiry, staging) {
            _ if staging.upper.is_none() => Stage::Pending,
            Phase::Backing => Stage::Backing,
            Phase::Expiring => Stage::Expiring,
            Phase::Lapsed | Phase::Overdue => Stage::Lapsed,
        }
    }
}
