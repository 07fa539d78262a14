//! An account's exposure as it was last added up. It only saves time, and is no part of the state.

use wire::Usd;

use super::exposure64::{Exposure64, narrow};
use super::listings::Listings;

/// An exposure that does not fit 64 bits is not remembered.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(super) struct Memo {
    /// The epoch of the listings that it holds for, or zero. Its funding holds until the next is charged.
    epoch: u64,
    exposure: Exposure64,
}

impl Memo {
    #[inline(always)]
    pub fn of(exposure: Option<Exposure64>, listings: &Listings) -> Self {
        let memo = |exposure| Self { epoch: listings.epoch, exposure };
        exposure.and_then(Exposure64::checked).map_or_else(Self::default, memo)
    }

    #[inline(always)]
    pub fn exposure(&self, listings: &Listings) -> Option<&Exposure64> {
        self.is_current(listings).then_some(&self.exposure)
    }

    #[inline(always)]
    pub fn is_current(&self, listings: &Listings) -> bool {
        self.epoch == listings.epoch
    }

    #[inline(always)]
    pub fn funding(&self, listings: &Listings) -> Option<Usd> {
        (self.epoch >= listings.funded_at).then_some(Usd(self.exposure.funding.into()))
    }

    #[inline(always)]
    pub fn add_funding(&mut self, more: Usd) {
        add(&mut self.exposure.funding, more, &mut self.epoch);
    }

    #[inline(always)]
    pub fn add_reserved(&mut self, more: Usd) {
        add(&mut self.exposure.reserved, more, &mut self.epoch);
    }
}

#[inline(always)]
fn add(sum: &mut i64, more: Usd, epoch: &mut u64) {
    match narrow(Usd((*sum).into()) + more) {
        Some(new) => *sum = new,
        None => *epoch = 0,
    }
}

#[test]
fn what_does_not_fit_is_forgotten() {
    use super::stake::Exposure;

    let (listings, most) = (Listings::new(&[], &[]), Usd((1 << 57) - 1));
    let exposure = Exposure { reserved: most, unrealised: -most, ..Exposure::default() };
    let small = Exposure64::of(&exposure).unwrap();
    let mut memo = Memo::of(Some(small), &listings);
    assert_eq!(memo.exposure(&listings).map(Exposure64::wide), Some(exposure));
    memo.add_reserved(Usd(1));
    let larger = Exposure64::of(&Exposure { at_risk: most + Usd(1), ..exposure });
    for memo in [memo, Memo::of(larger, &listings), Memo::of(Some(small + small), &listings)] {
        assert_eq!((memo.exposure(&listings), memo.funding(&listings)), (None, None));
    }
}
