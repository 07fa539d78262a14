//! One lien as its owner sees it on two feeds, and the operations on it that are being timed.
//!
//! A lock ends only when the venue's feed shows the credit, and a release only when the home
//! ledger's feed shows the funds free. Both go by running totals, so a feed that falls back to a
//! snapshot loses no sample.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Amount, AssetId, Claim, Height, Lien, LienId, Stage};

use crate::measure::{Count, NEVER, Tally, Wait};

pub struct Stake {
    pub id: LienId,
    pub asset: AssetId,
    /// The lien at its home ledger, while it lives.
    pub lien: Option<Lien>,
    claim: Amount,
    backs: bool,
    /// What has been seen to leave the claim.
    cut: Amount,
    /// Whether the venue's feed has lost updates, so that `cut` may be short.
    pub gapped: bool,
    /// The latest expiry that has been asked for.
    pub expiry_asked: Height,
    /// When the claim was last seen to change.
    claim_seen: Duration,
    /// Locks and top-ups: the lien's total after each, and when each was due.
    credits: Vec<(Amount, Duration)>,
    /// Releases, in the order sent: what each asked for, and when it was due.
    releases: VecDeque<(Amount, Duration)>,
    /// Whether traffic locked it, and will release it whole.
    pub passing: bool,
}

impl Stake {
    pub fn new(id: LienId, asset: AssetId) -> Self {
        Self {
            id,
            asset,
            lien: None,
            claim: Amount::ZERO,
            backs: false,
            cut: Amount::ZERO,
            gapped: false,
            expiry_asked: Height(0),
            claim_seen: Duration::ZERO,
            credits: vec![],
            releases: VecDeque::new(),
            passing: false,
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
        self.lien.is_none() && self.claim == Amount::ZERO && self.waiting() == 0
    }

    /// The home ledger accepted a lock or top-up, which left the lien as given.
    pub fn await_credit(&mut self, lien: Lien, due: Duration, tally: &mut Tally) {
        self.lien.get_or_insert(lien);
        self.credits.push((lien.locked, due));
        self.settle_credits(self.claim_seen, tally);
    }

    pub fn await_release(&mut self, amount: Amount, due: Duration) {
        self.releases.push_back((amount, due));
    }

    /// The venue's feed shows the claim as given, or shows none.
    pub fn claimed(&mut self, claim: Option<&Claim>, now: Duration, tally: &mut Tally) {
        let amount = claim.map_or(Amount::ZERO, |claim| claim.amount);
        self.cut.0 += self.claim.0.saturating_sub(amount.0);
        self.backs = claim.is_some_and(|claim| claim.stage == Stage::Backing);
        (self.claim, self.claim_seen) = (amount, now);
        self.settle_credits(now, tally);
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
        self.settle_credits(now, tally);
        if let Some(ended) = self.lien.take_if(|lien| lien.remaining == Amount::ZERO) {
            // Expiry frees what was asked for. A seizure of it all leaves nothing to wait for.
            let expired = ended.locked > ended.seized + ended.dropped;
            for (_, due) in self.releases.drain(..).filter(|_| expired) {
                tally.waited(Wait::Release, due, now.saturating_sub(due), 1);
            }
        }
    }

    /// A snapshot lacks the lien, so it has been emptied or has expired, and nothing is held.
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
        self.credits.drain(..).for_each(|(_, due)| tally.waited(Wait::Credit, due, NEVER, 1));
        self.releases.drain(..).for_each(|(_, due)| tally.waited(Wait::Release, due, NEVER, 1));
    }

    fn settle_credits(&mut self, seen: Duration, tally: &mut Tally) {
        let at_home = self.lien.filter(|_| self.gapped);
        let left_at_home = at_home.map_or(Amount::ZERO, |lien| lien.seized + lien.dropped);
        let credited = self.claim + self.cut.max(left_at_home);
        for (_, due) in self.credits.extract_if(.., |(total, _)| *total <= credited) {
            tally.waited(Wait::Credit, due, seen.saturating_sub(due), 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::{Key, LedgerId, Usd};

    use super::*;

    const ID: LienId = LienId { ledger: LedgerId(1), serial: 1 };
    const ASSET: AssetId = AssetId(0);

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

    fn waits(tally: &Tally, what: Wait) -> [Option<Duration>; 2] {
        [0.0, 1.0].map(|share| tally.waits(what).quantile(share))
    }

    #[test]
    fn a_top_up_ends_with_its_own_credit_even_if_a_release_shrank_the_claim_meanwhile() {
        let (mut stake, mut tally, us) =
            (Stake::new(ID, ASSET), Tally::default(), Duration::from_micros);
        stake.await_credit(lien(100, 0), us(0), &mut tally);
        stake.await_credit(lien(130, 0), us(5), &mut tally);
        stake.claimed(Some(&claim(100)), us(20), &mut tally);
        stake.claimed(Some(&claim(60)), us(30), &mut tally);
        assert_eq!(stake.waiting(), 1);
        stake.claimed(Some(&claim(90)), us(75), &mut tally);
        assert_eq!(waits(&tally, Wait::Credit), [Some(us(20)), Some(us(70))]);
    }

    #[test]
    fn a_release_seen_at_home_first_does_not_pass_for_the_credit_of_a_top_up() {
        let (mut stake, mut tally) = (Stake::new(ID, ASSET), Tally::default());
        stake.claimed(Some(&claim(100)), Duration::ZERO, &mut tally);
        stake.shown(lien(100, 40), Duration::ZERO, &mut tally);
        stake.await_credit(lien(130, 40), Duration::ZERO, &mut tally);
        assert_eq!(stake.waiting(), 1);
    }

    #[test]
    fn a_release_ends_when_its_funds_are_free_or_never() {
        let (mut stake, mut tally, us) =
            (Stake::new(ID, ASSET), Tally::default(), Duration::from_micros);
        stake.shown(lien(100, 0), us(0), &mut tally);
        stake.await_release(Amount(10), us(1));
        stake.await_release(Amount(20), us(2));
        stake.claimed(Some(&claim(70)), us(10), &mut tally);
        stake.shown(lien(100, 10), us(41), &mut tally);
        stake.give_up(&mut tally);
        assert_eq!(waits(&tally, Wait::Release), [Some(us(40)), Some(NEVER)]);
        assert_eq!(tally.get(Count::LienOpsAccepted), 1);
    }
}
