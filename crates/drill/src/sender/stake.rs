//! One lien as its owner sees it on two feeds, and the operations on it that are being timed.
//!
//! A lock or top-up ends only when the venue's feed shows that very amount credited, and a release
//! only when the home ledger's feed shows the funds free. Receipts and feeds may come in any order.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Amount, AssetId, Claim, Height, Lien, LienId, Stage};

use crate::measure::{Count, NEVER, Tally, Wait};

pub struct Stake {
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
    /// Seen at the venue before the receipt came: each amount, and when.
    early: Vec<(Amount, Duration)>,
    /// When the venue's feed last gave a snapshot, which shows totals in place of amounts.
    snapshot_seen: Duration,
    /// Releases, in the order sent: what each asked for, and when it was due.
    releases: VecDeque<(Amount, Duration)>,
}

struct Credit {
    added: Amount,
    /// All that had been locked in the lien, this included.
    total: Amount,
    due: Duration,
}

impl Stake {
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
        self.credits.len() + self.releases.len()
    }

    pub fn is_over(&self) -> bool {
        self.lien.is_none() && self.claim == Amount::ZERO && self.waiting() + self.early.len() == 0
    }

    /// The home ledger accepted a lock or top-up of `added`, which left the lien as given.
    pub fn await_credit(
        &mut self,
        lien: Lien,
        added: Amount,
        due: Duration,
        now: Duration,
        tally: &mut Tally,
    ) {
        self.lien.get_or_insert(lien);
        match self.early.iter().position(|(amount, seen)| *amount == added && *seen >= due) {
            Some(place) => tally.waited(Wait::Credit, due, self.early.remove(place).1 - due, 1),
            None => self.credits.push(Credit { added, total: lien.locked, due }),
        }
        self.settle_by_snapshot(now, tally);
    }

    pub fn await_release(&mut self, amount: Amount, due: Duration) {
        self.releases.push_back((amount, due));
    }

    /// The venue's feed shows the claim as given, after `added` was credited.
    pub fn claimed(&mut self, claim: &Claim, added: Amount, now: Duration, tally: &mut Tally) {
        (self.claim, self.backs) = (claim.amount, claim.stage == Stage::Backing);
        match self.credits.iter().find(|it| it.added == added).map(|it| it.total) {
            Some(total) => self.settle(|credit| credit.total <= total, now, tally),
            None if added > Amount::ZERO => self.early.push((added, now)),
            None => {}
        }
    }

    /// A snapshot of the venue's feed shows the claim as given, or shows none.
    pub fn snapshot(&mut self, claim: Option<&Claim>, now: Duration, tally: &mut Tally) {
        self.claim = claim.map_or(Amount::ZERO, |claim| claim.amount);
        self.backs = claim.is_some_and(|claim| claim.stage == Stage::Backing);
        self.snapshot_seen = now;
        self.settle_by_snapshot(now, tally);
    }

    /// The home ledger's feed shows the lien as given.
    pub fn shown(&mut self, lien: Lien, now: Duration, tally: &mut Tally) {
        let before = self.lien.map_or(Amount::ZERO, |before| before.dropped);
        let mut freed = lien.dropped.0.saturating_sub(before.0);
        while freed > 0
            && let Some((amount, due)) = self.releases.pop_front()
        {
            freed = freed.saturating_sub(amount.0);
            tally.count(Count::LienOpsAccepted, 1);
            tally.waited(Wait::Release, due, now.saturating_sub(due), 1);
        }
        self.lien = Some(lien);
        self.settle_by_snapshot(now, tally);
        if let Some(ended) = self.lien.take_if(|lien| lien.remaining == Amount::ZERO) {
            // Expiry frees what was asked for. A seizure of it all leaves nothing to wait for.
            let expired = ended.locked > ended.seized + ended.dropped;
            for (_, due) in self.releases.drain(..).filter(|_| expired) {
                tally.waited(Wait::Release, due, now.saturating_sub(due), 1);
            }
        }
    }

    /// A snapshot at home lacks the lien, so it has been emptied or has expired.
    pub fn vanished(&mut self, now: Duration, tally: &mut Tally) {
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
        self.credits.drain(..).for_each(|credit| tally.waited(Wait::Credit, credit.due, NEVER, 1));
        self.releases.drain(..).for_each(|(_, due)| tally.waited(Wait::Release, due, NEVER, 1));
    }

    /// Ends the credits whose own updates a snapshot may have replaced, once the totals show them.
    fn settle_by_snapshot(&mut self, now: Duration, tally: &mut Tally) {
        let gone = self.lien.map_or(Amount::ZERO, |lien| lien.seized + lien.dropped);
        let (credited, seen) = (self.claim + gone, self.snapshot_seen);
        self.settle(|credit| credit.due < seen && credit.total <= credited, now, tally);
    }

    fn settle(&mut self, done: impl Fn(&Credit) -> bool, now: Duration, tally: &mut Tally) {
        for Credit { due, .. } in self.credits.extract_if(.., |credit| done(credit)) {
            tally.waited(Wait::Credit, due, now.saturating_sub(due), 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::{Key, LedgerId, Usd};

    use super::*;

    const ID: LienId = LienId { ledger: LedgerId(1), serial: 1 };
    const ASSET: AssetId = AssetId(0);

    const fn us(micros: u64) -> Duration {
        Duration::from_micros(micros)
    }

    fn lien(locked: u64, dropped: u64) -> Lien {
        let [remaining, locked, seized, dropped] =
            [locked - dropped, locked, 0, dropped].map(Amount);
        let (owner, expiry) = (Key::FUND, Height(9));
        Lien { id: ID, owner, asset: ASSET, expiry, locked, remaining, seized, dropped }
    }

    fn claim(amount: u64) -> Claim {
        let (amount, stage) = (Amount(amount), Stage::Backing);
        Claim { lien: ID, asset: ASSET, amount, expiry: Height(9), stage, credit: Usd::ZERO }
    }

    /// The shortest and the longest.
    fn waits(tally: &Tally, what: Wait) -> [Option<Duration>; 2] {
        [0.0, 1.0].map(|share| tally.waits(what).quantile(share))
    }

    #[test]
    fn a_top_up_ends_with_its_own_credit_whether_that_comes_before_its_receipt_or_after() {
        let (mut stake, tally) = (Stake::new(ID, ASSET), &mut Tally::default());
        stake.claimed(&claim(100), Amount(100), us(20), tally);
        stake.await_credit(lien(100, 0), Amount(100), us(0), us(25), tally);
        stake.shown(lien(100, 40), us(26), tally);
        stake.await_credit(lien(130, 40), Amount(30), us(5), us(27), tally);
        stake.claimed(&claim(60), Amount::ZERO, us(30), tally);
        assert_eq!(stake.waiting(), 1);
        stake.claimed(&claim(90), Amount(30), us(75), tally);
        assert_eq!(waits(tally, Wait::Credit), [Some(us(20)), Some(us(70))]);
    }

    #[test]
    fn a_snapshot_ends_only_the_top_ups_that_it_shows() {
        let (mut stake, tally) = (Stake::new(ID, ASSET), &mut Tally::default());
        stake.await_credit(lien(100, 0), Amount(100), us(0), us(1), tally);
        stake.await_credit(lien(130, 0), Amount(30), us(2), us(3), tally);
        stake.snapshot(Some(&claim(100)), us(50), tally);
        stake.give_up(tally);
        assert_eq!(waits(tally, Wait::Credit), [Some(us(50)), Some(NEVER)]);
    }

    #[test]
    fn a_release_ends_when_its_funds_are_free_or_never() {
        let (mut stake, tally) = (Stake::new(ID, ASSET), &mut Tally::default());
        stake.shown(lien(100, 0), us(0), tally);
        stake.await_release(Amount(10), us(1));
        stake.await_release(Amount(20), us(2));
        stake.claimed(&claim(70), Amount::ZERO, us(10), tally);
        stake.shown(lien(100, 10), us(41), tally);
        stake.give_up(tally);
        assert_eq!(waits(tally, Wait::Release), [Some(us(40)), Some(NEVER)]);
        assert_eq!(tally.get(Count::LienOpsAccepted), 1);
    }
}
