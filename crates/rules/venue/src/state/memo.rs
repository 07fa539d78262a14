//! An account's exposure as it was last added up. It only saves time, and is no part of the state.

use wire::Usd;

use super::listings::Listings;
use super::stake::Exposure;

/// It is in 64 bits, which halves its room in the row. An exposure of over $9 trillion is not remembered.
#[derive(Clone, Copy, Default)]
pub(super) struct Memo {
    /// The epoch of the listings that it holds for, or zero. Its funding holds until the next is charged.
    epoch: u64,
    unrealised: i64,
    funding: i64,
    notional: i64,
    maintenance: i64,
    initial: i64,
    reserved: i64,
    unpriced: i64,
    at_risk: i64,
}

macro_rules! convert {
    ($($field:ident)*) => {
        impl Memo {
            #[inline(always)]
            pub fn of(exposure: Exposure, listings: &Listings) -> Self {
                let memo = Self { epoch: listings.epoch, $($field: exposure.$field.0 as i64),* };
                let fits = true $(& (i128::from(memo.$field) == exposure.$field.0))*;
                if fits { memo } else { Self::default() }
            }

            #[inline(always)]
            pub fn exposure(&self, listings: &Listings) -> Option<Exposure> {
                self.is_current(listings).then(|| Exposure { $($field: Usd(self.$field.into())),* })
            }
        }
    };
}
convert!(unrealised funding notional maintenance initial reserved unpriced at_risk);

impl Memo {
    #[inline(always)]
    pub fn is_current(&self, listings: &Listings) -> bool {
        self.epoch == listings.epoch
    }

    #[inline(always)]
    pub fn funding(&self, listings: &Listings) -> Option<Usd> {
        (self.epoch >= listings.funded_at).then_some(Usd(self.funding.into()))
    }

    #[inline(always)]
    pub fn add_funding(&mut self, more: Usd) {
        add(&mut self.funding, more, &mut self.epoch);
    }

    #[inline(always)]
    pub fn add_reserved(&mut self, more: Usd) {
        add(&mut self.reserved, more, &mut self.epoch);
    }
}

#[inline(always)]
fn add(sum: &mut i64, more: Usd, epoch: &mut u64) {
    match i64::try_from(i128::from(*sum) + more.0) {
        Ok(new) => *sum = new,
        Err(_) => *epoch = 0,
    }
}

#[test]
fn what_does_not_fit_is_forgotten() {
    let (listings, most) = (Listings::new(&[], &[]), Usd(i64::MAX.into()));
    let exposure = Exposure { reserved: most, unrealised: -most, ..Exposure::default() };
    let mut memo = Memo::of(exposure, &listings);
    assert_eq!(memo.exposure(&listings), Some(exposure));
    memo.add_reserved(Usd(1));
    let larger = Memo::of(Exposure { at_risk: most + Usd(1), ..exposure }, &listings);
    for memo in [memo, larger] {
        assert_eq!((memo.exposure(&listings), memo.funding(&listings)), (None, None));
    }
}
