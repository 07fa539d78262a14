//! Checks of the link between the venue and one collateral ledger.

use wire::*;

use super::{Facts, Finding};

pub(super) fn check(facts: &Facts, home: LedgerId) -> Vec<Finding> {
    // A ledger that does not answer has a finding of its own, which explains its link.
    let ends = facts.link(LedgerId::VENUE, home).zip(facts.link(home, LedgerId::VENUE));
    let Some((at_venue, at_home)) = ends else { return vec![] };
    let name = &facts.ledgers[home.index()].name;
    let repair = format!("`tidewater operator plan-repair {name}`");
    let mut findings = vec![];
    if at_venue.frozen.is_some() || at_home.frozen.is_some() {
        findings.push(Finding::error(
            "link_frozen",
            format!("the link with {name} is frozen: one side applied something that the other never sent"),
            format!("read `tidewater operator evidence {name}`, then have both parties follow {repair}"),
        ));
    } else if !at_venue.bound.is_some_and(|bound| bound.fresh) {
        let keys_agree =
            at_venue.own_epoch == at_home.peer_epoch && at_home.own_epoch == at_venue.peer_epoch;
        let then = match keys_agree {
            true => format!(
                "If one runs, use `tidewater doctor --keys DIR` on the replicas to find a missing \
                 link key. After a restore or the loss of three keys, use {repair}"
            ),
            false => {
                "The two ends are on different keys: a relay carries a rotation across, and a \
                      repair needs both of its halves submitted"
                    .to_owned()
            }
        };
        findings.push(Finding::error(
            "link_stale",
            format!("the link with {name} is stale, so its collateral backs no new risk"),
            format!("start `tidewater relay`. {then}"),
        ));
    }
    let limit = facts.deployment.protocol.backlog_max;
    for (end, way) in [(at_venue, "to"), (at_home, "from")] {
        let backlog: u64 =
            end.outbound.iter().map(|it| it.sent.saturating_sub(it.acknowledged)).sum();
        if backlog >= limit.div_ceil(2) {
            findings.push(Finding::warning(
                "link_backlog",
                format!("{backlog} messages {way} {name} wait; at {limit}, locks and releases are refused"),
                "start another `tidewater relay`, near the two ledgers",
            ));
        }
    }
    findings
}
