//! One lien as its owner sees it on two feeds, and the operations on it that are being timed.
//!
//! A lock or top-up ends only when the venue's feed shows that very amount claimed and the claim
//! backs new risk, and a release only when the home ledger's feed shows the funds free. Receipts and
//! feeds may come in any order.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Amount, AssetId, Claim, Height, Lien, LienId, Stage, Usd};

use crate::measure::{AtHome, Count, NEVER, Sighting, Tally, Trace, Wait};

/// A moment, as a sender sees it.
#[derive(Clone, Copy)]
pub struct Now {
    pub time: Duration,
    /// When the block that the sender is hearing of was cut.
    pub cut: Duration,
    /// The ledgers whose links are fresh at the venue.
    pub fresh_links: Links,
}

/// One bit for each ledger.
#[derive(Clone, Copy, Default)]
pub struct Links([u64; wire::COLLATERAL_LEDGERS_MAX / 64 + 1]);

impl Links {
    pub fn has(&self, ledger: wire::LedgerId) -> bool {
        self.0[ledger.index() / 64] >> (ledger.0 % 64) & 1 == 1
    }

    pub fn set(&mut self, ledger: wire::LedgerId, is_in: bool) {
        self.0[ledger.index() / 64] ^= u64::from(self.has(ledger) != is_in) << (ledger.0 % 64);
    }
}

impl Now {
    pub fn sighting(self) -> Sighting {
        Sighting { cut: self.cut, seen: self.time }
    }
}

pub struct OwnLien {
    pub id: LienId,
    pub asset: AssetId,
    /// The lien at its home ledger, while it lives.
    pub lien: Option<Lien>,
    /// Whether traffic locked it, and will release it whole.
    pub passing: bool,
    /// The latest expiry that has been asked for.
    pub expiry_asked: Height,
    claim: Amount,
    backs: bool,
    /// Accepted at home, and not yet seen at the venue.
    credits: Vec<Credit>,
    /// Claimed, but not backing new risk yet.
    unusable: Vec<Trace>,
    early: Vec<Early>,
    /// When the venue's feed last gave a snapshot, which shows totals in place of amounts.
    snapshot_seen: Duration,
    /// Releases, in the order sent: what each asked for, and when it was due.
    releases: VecDeque<(Amount, Duration)>,
}

struct Credit {
    added: Amount,
    /// All that had been locked in the lien, this included.
    total: Amount,
    home: AtHome,
}

/// An amount that was seen at the venue before its receipt came.
struct Early {
    added: Amount,
    claim: Sighting,
    usable: Option<Duration>,
}

impl OwnLien {
    pub fn new(id: LienId, asset: AssetId) -> Self {
        Self {
            id,
            asset,
            lien: None,
            passing: false,
            expiry_asked: Height(0),
            claim: Amount::ZERO,
            backs: false,
            credits: vec![],
            unusable: vec![],
            early: vec![],
            snapshot_seen: Duration::ZERO,
            releases: VecDeque::new(),
        }
    }

    /// What the venue claims, less what has been asked back.
    pub fn unasked(&self) -> Amount {
        Amount(self.claim.0.saturating_sub(self.releases.iter().map(|it| it.0.0).sum()))
    }

    pub fn backing(&self) -> Amount {
        if self.backs { self.unasked() } else { Amount::ZERO }
    }

    /// Whether it can be topped up, extended or released without racing its own end.
    pub fn is_settled(&self) -> bool {
        self.lien.is_some() && self.unasked() > Amount::ZERO
    }

    pub fn waiting(&self) -> usize {
        self.credits.len() + self.unusable.len() + self.releases.len()
    }

    pub fn is_over(&self) -> bool {
        self.lien.is_none() && self.claim == Amount::ZERO && self.waiting() + self.early.len() == 0
    }

    /// The home ledger accepted a lock or top-up of `added`, which left the lien as given.
    pub fn await_credit(
        &mut self,
        lien: Lien,
        added: Amount,
        home: AtHome,
        now: Now,
        tally: &mut Tally,
    ) {
        self.lien.get_or_insert(lien);
        match self.early.iter().position(|it| it.added == added && it.claim.seen >= home.due) {
            Some(place) => {
                let Early { claim, usable, .. } = self.early.remove(place);
                let trace = Trace { home, claim, in_snapshot: None };
                match usable {
                    Some(at) => tally.credited(trace, at),
                    None => self.unusable.push(trace),
                }
            }
            None => self.credits.push(Credit { added, total: lien.locked, home }),
        }
        self.settle_by_snapshot(now, tally);
    }

    pub fn await_release(&mut self, amount: Amount, due: Duration) {
        self.releases.push_back((amount, due));
    }

    /// The venue's feed shows the claim as given, after `added` was credited.
    pub fn claimed(&mut self, claim: &Claim, added: Amount, now: Now, tally: &mut Tally) {
        (self.claim, self.backs) = (claim.amount, backs(claim));
        match self.credits.iter().find(|it| it.added == added).map(|it| it.total) {
            Some(total) => self.arrive(now, false, |credit| credit.total <= total),
            None if added > Amount::ZERO => {
                self.early.push(Early { added, claim: now.sighting(), usable: None })
            }
            None => {}
        }
        self.end_usable(now, tally);
    }

    /// Ends the waits for what is claimed, if the claim backs new risk.
    pub fn end_usable(&mut self, now: Now, tally: &mut Tally) {
        if self.backs && now.fresh_links.has(self.id.ledger) {
            self.unusable.drain(..).for_each(|trace| tally.credited(trace, now.time));
            self.early.iter_mut().for_each(|it| _ = it.usable.get_or_insert(now.time));
        }
    }

    /// A snapshot of the venue's feed shows the claim as given, or shows none.
    pub fn snapshot(&mut self, claim: Option<&Claim>, now: Now, tally: &mut Tally) {
        self.claim = claim.map_or(Amount::ZERO, |claim| claim.amount);
        self.backs = claim.is_some_and(backs);
        self.snapshot_seen = now.time;
        self.settle_by_snapshot(now, tally);
    }

    /// The home ledger's feed shows the lien as given.
    pub fn shown(&mut self, lien: Lien, now: Now, tally: &mut Tally) {
        let before = self.lien.map_or(Amount::ZERO, |before| before.dropped);
        let mut freed = lien.dropped.0.saturating_sub(before.0);
        while freed > 0
            && let Some((amount, due)) = self.releases.pop_front()
        {
            freed = freed.saturating_sub(amount.0);
            tally.count(Count::LienOpsAccepted, 1);
            tally.waited(Wait::Release, due, now.time.saturating_sub(due), 1);
        }
        self.lien = Some(lien);
        self.settle_by_snapshot(now, tally);
        if let Some(ended) = self.lien.take_if(|lien| lien.remaining == Amount::ZERO) {
            // Expiry frees what was asked for. A seizure of it all leaves nothing to wait for.
            let expired = ended.locked > ended.seized + ended.dropped;
            for (_, due) in self.releases.drain(..).filter(|_| expired) {
                tally.waited(Wait::Release, due, now.time.saturating_sub(due), 1);
            }
        }
    }

    /// A snapshot at home lacks the lien, so it has been emptied or has expired.
    pub fn vanished(&mut self, now: Now, tally: &mut Tally) {
        if let Some(lien) = self.lien.filter(|_| self.credits.is_empty()) {
            let dropped = lien.dropped + lien.remaining;
            self.shown(Lien { remaining: Amount::ZERO, dropped, ..lien }, now, tally);
        }
    }

    /// Stops timing the release that was due at `due`, or else the oldest, and says when.
    pub fn forget_release(&mut self, due: Option<Duration>) -> Option<Duration> {
        let place = self.releases.iter().position(|it| due.is_none_or(|due| it.1 == due));
        Some(self.releases.remove(place?)?.1)
    }

    /// The drill is over, so what is still waiting never finished.
    pub fn give_up(&mut self, tally: &mut Tally) {
        let unclaimed = self.credits.drain(..).map(|it| it.home);
        for home in self.unusable.drain(..).map(|it| it.home).chain(unclaimed) {
            tally.waited(Wait::Credit, home.due, NEVER, 1);
        }
        self.releases.drain(..).for_each(|(_, due)| tally.waited(Wait::Release, due, NEVER, 1));
    }

    /// Ends the credits whose own updates a snapshot may have replaced, once the totals show them.
    fn settle_by_snapshot(&mut self, now: Now, tally: &mut Tally) {
        let gone = self.lien.map_or(Amount::ZERO, |lien| lien.seized + lien.dropped);
        let (credited, seen) = (self.claim + gone, self.snapshot_seen);
        self.arrive(now, true, |credit| credit.home.due < seen && credit.total <= credited);
        self.end_usable(now, tally);
    }

    fn arrive(&mut self, now: Now, by_snapshot: bool, is_claimed: impl Fn(&Credit) -> bool) {
        let claimed = self.credits.extract_if(.., |it| is_claimed(it));
        self.unusable.extend(claimed.map(|it| Trace {
            home: it.home,
            claim: now.sighting(),
            in_snapshot: by_snapshot.then_some((self.id, it.added)),
        }));
    }
}

fn backs(claim: &Claim) -> bool {
    claim.stage == Stage::Backing && claim.credit > Usd::ZERO
}

#[cfg(test)]
mod tests {
    use wire::{Key, LedgerId};

    use super::*;

    const ID: LienId = LienId { ledger: LedgerId(1), serial: 1 };
    const ASSET: AssetId = AssetId(0);

    const fn us(micros: u64) -> Duration {
        Duration::from_micros(micros)
    }

    const fn at(micros: u64) -> Now {
        Now { time: us(micros), cut: us(micros), fresh_links: Links([u64::MAX; _]) }
    }

    fn due(micros: u64) -> AtHome {
        AtHome { due: us(micros), signed: us(micros), receipt: at(micros).sighting() }
    }

    fn lien(locked: u64, dropped: u64) -> Lien {
        let [remaining, locked, seized, dropped] =
            [locked - dropped, locked, 0, dropped].map(Amount);
        let (owner, expiry) = (Key::FUND, Height(9));
        Lien { id: ID, owner, asset: ASSET, expiry, end: None, locked, remaining, seized, dropped }
    }

    fn claim(amount: u64) -> Claim {
        let (amount, stage) = (Amount(amount), Stage::Backing);
        Claim {
            lien: ID,
            asset: ASSET,
            amount,
            expiry: Height(9),
            stage,
            credit: Usd(amount.0.into()),
        }
    }

    /// The shortest and the longest.
    fn waits(tally: &Tally, what: Wait) -> [Option<Duration>; 2] {
        [0.0, 1.0].map(|share| tally.waits(what).quantile(share))
    }

    #[test]
    fn a_top_up_ends_with_its_own_credit_whether_that_comes_before_its_receipt_or_after() {
        let (mut own_lien, tally) = (OwnLien::new(ID, ASSET), &mut Tally::default());
        own_lien.claimed(&claim(100), Amount(100), at(20), tally);
        own_lien.await_credit(lien(100, 0), Amount(100), due(0), at(25), tally);
        own_lien.shown(lien(100, 40), at(26), tally);
        own_lien.await_credit(lien(130, 40), Amount(30), due(5), at(27), tally);
        own_lien.claimed(&claim(60), Amount::ZERO, at(30), tally);
        assert_eq!(own_lien.waiting(), 1);
        own_lien.claimed(&claim(90), Amount(30), at(75), tally);
        assert_eq!(waits(tally, Wait::Credit), [Some(us(20)), Some(us(70))]);
    }

    #[test]
    fn a_lock_behind_a_stale_link_ends_when_the_link_is_fresh() {
        let stale = |micros| Now { fresh_links: Links::default(), ..at(micros) };
        let (mut own_lien, tally) = (OwnLien::new(ID, ASSET), &mut Tally::default());
        own_lien.await_credit(lien(100, 0), Amount(100), due(0), stale(1), tally);
        own_lien.claimed(&claim(100), Amount(100), stale(10), tally);
        own_lien.claimed(&claim(130), Amount(30), stale(20), tally);
        own_lien.await_credit(lien(130, 0), Amount(30), due(15), stale(21), tally);
        assert_eq!(waits(tally, Wait::Credit), [None, None]);
        own_lien.end_usable(at(200), tally);
        assert_eq!(waits(tally, Wait::Credit), [Some(us(185)), Some(us(200))]);
    }

    #[test]
    fn a_lock_whose_claim_never_backs_new_risk_never_ends() {
        let expiring = Claim { stage: Stage::Expiring, ..claim(100) };
        for claim in [expiring, Claim { credit: Usd::ZERO, ..claim(100) }] {
            let (mut own_lien, tally) = (OwnLien::new(ID, ASSET), &mut Tally::default());
            own_lien.await_credit(lien(100, 0), Amount(100), due(0), at(1), tally);
            own_lien.claimed(&claim, Amount(100), at(10), tally);
            own_lien.give_up(tally);
            assert_eq!(waits(tally, Wait::Credit), [Some(NEVER); 2]);
        }
    }

    #[test]
    fn a_snapshot_ends_only_the_top_ups_that_it_shows() {
        let (mut own_lien, tally) = (OwnLien::new(ID, ASSET), &mut Tally::default());
        own_lien.await_credit(lien(100, 0), Amount(100), due(0), at(1), tally);
        own_lien.await_credit(lien(130, 0), Amount(30), due(2), at(3), tally);
        own_lien.snapshot(Some(&claim(100)), at(50), tally);
        own_lien.give_up(tally);
        assert_eq!(waits(tally, Wait::Credit), [Some(us(50)), Some(NEVER)]);
    }

    #[test]
    fn a_release_ends_when_its_funds_are_free_or_never() {
        let (mut own_lien, tally) = (OwnLien::new(ID, ASSET), &mut Tally::default());
        own_lien.shown(lien(100, 0), at(0), tally);
        own_lien.await_release(Amount(10), us(1));
        own_lien.await_release(Amount(20), us(2));
        own_lien.claimed(&claim(70), Amount::ZERO, at(10), tally);
        own_lien.shown(lien(100, 10), at(41), tally);
        own_lien.give_up(tally);
        assert_eq!(waits(tally, Wait::Release), [Some(us(40)), Some(NEVER)]);
        assert_eq!(tally.get(Count::LienOpsAccepted), 1);
    }
}
