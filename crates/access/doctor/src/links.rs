//! Checks of the link between the venue and one collateral ledger.

use client::{At, LinkState};
use wire::*;

use super::{Facts, Finding};

/// For how long a repair's differences are reported.
const DIFFERENCES_SHOWN: Span = Span::hours(24);
const REPAIR: &str = "the runbook's \"Repair a link\"";

/// A link's two ends. One whose ledger does not answer is absent.
struct Ends<'a> {
    venue: &'a str,
    home: &'a str,
    at_venue: Option<&'a LinkView>,
    at_home: Option<&'a LinkView>,
    protocol: Protocol,
}

pub(super) fn check(facts: &Facts, home: LedgerId) -> Vec<Finding> {
    let ends = Ends {
        venue: &facts.ledgers[LedgerId::VENUE.index()].name,
        home: &facts.ledgers[home.index()].name,
        at_venue: facts.link(LedgerId::VENUE, home),
        at_home: facts.link(home, LedgerId::VENUE),
        protocol: facts.deployment.protocol,
    };
    let state =
        match LinkState::of(ends.at_venue, ends.at_home, facts.has_left(home), &ends.protocol) {
            LinkState::Frozen | LinkState::Stale if facts.has_left(home) => {
                Some(ends.abandoned(facts.ledgers[LedgerId::VENUE.index()].reopening.is_some()))
            }
            LinkState::Frozen => Some(ends.frozen()),
            LinkState::Stale | LinkState::Unknown if facts.only.is_some() => ends.alone(),
            LinkState::Stale => ends.stale(),
            LinkState::Stuck => Some(ends.stuck()),
            LinkState::Fresh | LinkState::Retired | LinkState::Unknown => None,
        };
    let left = ends.at_venue.filter(|link| link.retired).and_then(|_| facts.left_on(home));
    let others = [left.map(|left| ends.retiring(&left)), differences(facts, home)];
    state.into_iter().chain(ends.backlogs()).chain(others.into_iter().flatten()).collect()
}

/// Readers follow one set of the venue's keys, so they can prove nothing while open links differ.
pub(super) fn differing_keys(facts: &Facts) -> Option<Finding> {
    let venue = facts.ledgers[LedgerId::VENUE.index()].view.as_ref()?;
    let mut keys = venue.links.iter().filter(|it| it.frozen.is_none()).map(|it| it.own_keys);
    let first = keys.next()?;
    keys.any(|it| it != first).then(|| {
        Finding::error(
            "link_keys_differ",
            "the venue signs its links with different keys, so `backing` cannot be proven",
            "have the venue's operators propose `rotate-keys`",
        )
    })
}

impl Ends<'_> {
    /// Each end that answered, with the names of its ledger and of the other.
    fn each(&self) -> impl Iterator<Item = (&LinkView, &str, &str)> {
        let ends = [(self.at_venue, self.venue, self.home), (self.at_home, self.home, self.venue)];
        ends.into_iter().filter_map(|(link, own, peer)| Some((link?, own, peer)))
    }

    fn frozen(&self) -> Finding {
        let causes = self.each().filter_map(|(link, own, peer)| {
            Some(match link.frozen.as_ref()?.cause {
                FreezeCause::Contradiction => format!("{own} holds evidence against {peer}"),
                FreezeCause::Peer => format!("{own} has heard that {peer} froze it"),
                FreezeCause::Suspended => format!("the operators of {own} suspended it"),
                FreezeCause::Restored => format!("{own} was restored or overridden"),
                FreezeCause::PastLimit => {
                    format!("{peer} stated more than the repair allowed or could value")
                }
            })
        });
        let (home, causes) = (self.home, causes.collect::<Vec<_>>().join(", and "));
        Finding::error(
            "link_frozen",
            format!(
                "the link with {home} is frozen, so its collateral backs no new risk: {causes}"
            ),
            format!(
                "read `tidewater operator evidence {home}`, then have both parties follow {REPAIR}"
            ),
        )
    }

    /// A repair needs both ledgers, and one that has left may be off for good.
    fn abandoned(&self, is_closed: bool) -> Finding {
        let (home, step) =
            (self.home, if is_closed { "reopen-ledger --abandon" } else { "suspend-link" });
        Finding::error(
            "link_frozen",
            format!("{home} is retired, and the venue still waits for its link to be repaired"),
            format!(
                "if {home} is off for good, have the venue's operators propose `{step} \
                 {home}`. Otherwise follow {REPAIR}"
            ),
        )
    }

    /// `None` if the collateral ledger does not answer, since its own finding explains the link.
    fn stale(&self) -> Option<Finding> {
        let (at_venue, at_home, home) = (self.at_venue?, self.at_home?, self.home);
        if at_venue.restating || at_venue.lane_epoch != at_home.lane_epoch {
            return Some(Finding::error(
                "repair_unfinished",
                format!("the link with {home} is being repaired, and backs no new risk until then"),
                "submit both ledgers' halves of the same plan, and keep a relay running",
            ));
        }
        let keys_agree =
            at_venue.own_epoch == at_home.peer_epoch && at_home.own_epoch == at_venue.peer_epoch;
        let then = match keys_agree {
            true => format!(
                "If one runs, use `tidewater doctor --keys DIR` on the replicas to find a missing \
                 link key. After the loss of three keys, follow {REPAIR}"
            ),
            false => "The two ends are on different keys, and a relay carries that across".into(),
        };
        Some(Finding::error(
            "link_stale",
            format!("the link with {home} is stale, so its collateral backs no new risk"),
            format!("start `tidewater relay`. It must be of this version. {then}"),
        ))
    }

    fn retiring(&self, left: &str) -> Finding {
        Finding::warning(
            "retirement_unfinished",
            format!("{} is retired, and the venue still has {left} there", self.home),
            "keep its replicas, a relay and its prices running, and follow the runbook's \"Retire a \
             collateral ledger\"",
        )
    }

    /// What one end can tell without asking the other.
    fn alone(&self) -> Option<Finding> {
        let (link, _, peer) = self.each().next()?;
        if link.is_fresh(&self.protocol) {
            return client::is_stuck(link, &self.protocol).then(|| self.stuck());
        }
        Some(Finding::error(
            "link_stale",
            format!("no recent proof has come from {peer}"),
            format!(
                "run `tidewater relay --once --ledger {}`. If that fails, {peer} is down: see the \
                 runbook's \"Watch the venue\"",
                self.home
            ),
        ))
    }

    fn stuck(&self) -> Finding {
        let stuck = self.each().filter(|(link, ..)| client::is_stuck(link, &self.protocol));
        let waits = stuck.map(|(link, own, peer)| {
            format!(
                "a message from {own} to {peer} has waited {}",
                crate::whole_seconds(link.oldest_age())
            )
        });
        Finding::error(
            "link_stuck",
            waits.collect::<Vec<_>>().join(", and "),
            "start a `tidewater relay` of your own, near the two ledgers. Those that run skip a \
             lane, or cannot keep up",
        )
    }

    fn backlogs(&self) -> impl Iterator<Item = Finding> {
        let limit = self.protocol.backlog_max;
        let full = self.each().filter(move |(link, ..)| link.backlog() >= limit.div_ceil(2));
        full.map(move |(link, own, peer)| {
            let backlog = link.backlog();
            Finding::warning(
                "link_backlog",
                format!("{backlog} messages from {own} to {peer} wait; at {limit}, locks and releases are refused"),
                "start another `tidewater relay`, near the two ledgers",
            )
        })
    }
}

fn differences(facts: &Facts, home: LedgerId) -> Option<Finding> {
    let ledger = &facts.ledgers[home.index()];
    let At { at, value: statement } = ledger.statement.as_ref()?;
    let Statement { stamp, agreed, applied, cash_moved, cash_max, differences, .. } = *statement;
    let name = &ledger.name;
    let list = format!("`tidewater operator differences {name}` lists each account and amount");
    if !applied && cash_moved <= cash_max {
        Some(Finding::error(
            "repair_unpriced",
            format!(
                "the repair with {name} found differences in an asset that the venue has no price for, so none was booked"
            ),
            format!(
                "{list}. List the asset at the venue, report its price, and repair the link again"
            ),
        ))
    } else if !applied {
        Some(Finding::error(
            "repair_past_limit",
            format!(
                "the repair with {name} found {differences} differences that would move \
                 ${cash_moved}, and its limit was ${cash_max}, so none was booked"
            ),
            format!("{list}. If they are true, repair the link again with a higher limit"),
        ))
    } else if !agreed && at.stamp.since(stamp) < DIFFERENCES_SHOWN {
        Some(Finding::warning(
            "repair_differences",
            format!(
                "the repair with {name} booked {differences} differences, moving ${cash_moved}"
            ),
            format!("{list}. Tell their owners. This warning ends a day after the repair"),
        ))
    } else {
        None
    }
}
