//! Chooses which links a relay carries, so that the venue's work grows with relays plus links, and not
//! with their product.
//!
//! A relay takes up a link that is late or has few relays, and leaves one that does well without it.
//! Anyone can inflate the count of relays, but only a relay that does the work can keep a link on time.
//! So a relay stays on a link that has twice come back on time after it joined, and longer each time.
//! Nobody can help a link whose ledger is down, so a relay tries only a few at once, and more as it succeeds.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use host::Random;
use tokio::time::Instant;
use wire::stream::LinkRelays;
use wire::{LedgerId, Protocol};

/// How many links a relay may try at once, however few it is of use on.
const TRIALS_MIN: usize = 3;
/// A link with fewer relays gets more, and one with more than the most loses some.
const RELAYS_MIN: u16 = 3;
const RELAYS_MAX: u16 = 4;

/// A relay's stay on a link that it has rescued doubles this many times at most, to about an hour.
const DOUBLINGS_MAX: u32 = 10;

pub(crate) struct Choice {
    links: BTreeMap<LedgerId, Link>,
    random: Random,
    /// A link is late once its lag is past this, which leaves time to take it up before it is stale.
    lag_max: Duration,
    /// How long news shows this relay to be of use, and how long a trial lasts.
    lately: Duration,
    retried_at: Option<Instant>,
}

#[derive(Default)]
struct Link {
    /// Since when it is carried.
    since: Option<Instant>,
    /// When this relay was last found to bring many of its proofs first.
    news_at: Option<Instant>,
    /// When it was last left as beyond help, unless it has been on time since.
    given_up_at: Option<Instant>,
    /// Since when it is late.
    late_since: Option<Instant>,
    /// Whether it was late when it was taken up, and has been ever since.
    awaits_rescue: bool,
    /// How often it has lately come back on time after that, and until when the relay stays.
    rescues: Option<(u32, Instant)>,
    relays: u16,
}

impl Choice {
    pub fn new(ledgers: &[LedgerId], protocol: &Protocol, random: Random) -> Self {
        let stale_after = Duration::from(protocol.stale_after);
        let links = ledgers.iter().map(|ledger| (*ledger, Link::default())).collect();
        let (lag_max, lately) = (stale_after * 3 / 8, 2 * stale_after);
        Self { links, random, lag_max, lately, retried_at: None }
    }

    pub fn carries(&self, ledger: LedgerId) -> bool {
        self.links[&ledger].since.is_some()
    }

    /// Notes that this relay brings many of the link's proofs first.
    pub fn note_news(&mut self, ledger: LedgerId) {
        self.link(ledger).news_at = Some(Instant::now());
    }

    /// Takes in the venue's report, in which a link that it has yet to add is missing.
    pub fn revise(&mut self, report: &[LinkRelays]) {
        let report = BTreeMap::from_iter(report.iter().map(|it| (it.peer, it)));
        for (ledger, link) in &mut self.links {
            let reported = report.get(ledger);
            let lag = reported.and_then(|it| it.lag).map(Duration::from);
            let is_late = lag.is_none_or(|lag| lag > self.lag_max);
            link.late_since = link.late_since.or(Some(Instant::now())).filter(|_| is_late);
            if !is_late && std::mem::take(&mut link.awaits_rescue) && link.since.is_some() {
                link.note_rescue(self.lately);
            }
            link.relays = reported.map_or(0, |it| it.relays);
            link.given_up_at = link.given_up_at.filter(|_| is_late);
        }
        self.leave_needless();
        self.take_up_needy();
    }

    fn leave_needless(&mut self) {
        let is_needless = |it: &Link| {
            // Each of the others decides alone, so about half of the excess leaves at a time.
            let excess = u64::from(it.relays.saturating_sub(RELAYS_MAX));
            let is_drawn = || excess > 0 && self.random.range(0..2 * u64::from(it.relays)) < excess;
            it.since.is_some() && !it.is_late() && !self.is_useful(it) && is_drawn()
        };
        for ledger in self.shuffled(is_needless) {
            self.link(ledger).since = None;
        }
    }

    fn take_up_needy(&mut self) {
        let now = Instant::now();
        // A first rescue earns no room. After an election at the venue, every relay makes some.
        let room = TRIALS_MIN + self.count(|it| self.is_useful(it));
        let is_fruitless = |it: &Link| it.since.is_some() && it.is_needy() && !self.is_useful(it);
        let is_on_trial = |it: &Link| self.is_recent(it.since);
        let trials = self.count(|it| is_fruitless(it) && is_on_trial(it));
        let mut failed = self.shuffled(|it| is_fruitless(it) && it.is_late() && !is_on_trial(it));
        failed.sort_by_key(|ledger| Reverse(self.links[ledger].since));
        for ledger in failed.split_off(room.min(failed.len())) {
            let link = self.link(ledger);
            (link.since, link.given_up_at) = (None, Some(now));
        }
        // Its share of the links shows about how many relays there are, of which a few should join at a time.
        let carried = self.count(|it| it.since.is_some()) as u64;
        let is_drawn = || self.random.range(0..self.links.len() as u64) <= carried;
        let mut needy =
            self.shuffled(|it| it.since.is_none() && it.is_needy() && (it.is_late() || is_drawn()));
        // The longer that a link has been late, the likelier that its ledger is down.
        needy.sort_by_key(|it| (self.links[it].given_up_at, Reverse(self.links[it].late_since)));
        for (trials, ledger) in (trials..room).zip(needy) {
            // Links that were beyond help take turns slowly, which leaves room for one that has just become late.
            if self.links[&ledger].given_up_at.is_some() && trials + failed.len() >= room {
                if self.is_recent(self.retried_at) {
                    break;
                }
                self.retried_at = Some(now);
            }
            let link = self.link(ledger);
            (link.since, link.awaits_rescue) = (Some(now), link.is_late());
        }
    }

    fn is_useful(&self, link: &Link) -> bool {
        // Others may be first only while this relay is there to step in.
        link.since.is_some() && (self.is_recent(link.news_at) || link.recent_rescues() > 1)
    }

    fn is_recent(&self, time: Option<Instant>) -> bool {
        time.is_some_and(|time| time.elapsed() < self.lately)
    }

    fn count(&self, is_counted: impl Fn(&Link) -> bool) -> usize {
        self.links.values().filter(|link| is_counted(link)).count()
    }

    fn shuffled(&self, is_wanted: impl Fn(&Link) -> bool) -> Vec<LedgerId> {
        let wanted = self.links.iter().filter(|(_, link)| is_wanted(link));
        let mut ledgers = Vec::from_iter(wanted.map(|(ledger, _)| *ledger));
        ledgers.sort_by_cached_key(|_| self.random.u64());
        ledgers
    }

    fn link(&mut self, ledger: LedgerId) -> &mut Link {
        self.links.get_mut(&ledger).expect("only its own links are named")
    }
}

impl Link {
    fn is_late(&self) -> bool {
        self.late_since.is_some()
    }

    fn recent_rescues(&self) -> u32 {
        let recent = self.rescues.filter(|(_, until)| Instant::now() < *until && !self.is_late());
        recent.map_or(0, |(doublings, _)| doublings + 1)
    }

    fn note_rescue(&mut self, stay: Duration) {
        let earlier =
            self.rescues.filter(|(_, until)| until.elapsed() < stay * (1 << DOUBLINGS_MAX));
        let doublings = earlier.map_or(0, |(doublings, _)| DOUBLINGS_MAX.min(doublings + 1));
        self.rescues = Some((doublings, Instant::now() + stay * (1 << doublings)));
    }

    fn is_needy(&self) -> bool {
        self.is_late() || self.relays < RELAYS_MIN
    }
}

#[cfg(test)]
mod tests;
