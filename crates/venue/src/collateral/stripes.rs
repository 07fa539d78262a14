//! Every claim, in many small ordered maps. An account's are all in one, which is seldom more than
//! a single leaf, so finding them costs one trip to memory where one large tree would cost three.

use std::hint::black_box;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::claims::{Claimed, Place};
use crate::account::AccountId;
use crate::collections::{Pages, Sorted};

const STRIPES_MAX: u32 = 1 << 16;

type Stripe = Sorted<Place, Claimed>;

/// It is encoded as one ordered map.
#[derive(Clone, Default)]
pub(super) struct Stripes(Pages<Stripe, 16>);

impl Stripes {
    /// The claims of `account`, among those of some others.
    pub fn of(&self, account: AccountId) -> Option<&Stripe> {
        let index = account.0 % STRIPES_MAX;
        (index < self.0.len()).then(|| &self.0[index])
    }

    pub fn of_mut(&mut self, account: AccountId) -> &mut Stripe {
        let index = account.0 % STRIPES_MAX;
        while index >= self.0.len() {
            self.0.push(Stripe::default());
        }
        &mut self.0[index]
    }

    /// In no useful order.
    pub fn iter(&self) -> impl Iterator<Item = (&Place, &Claimed)> {
        self.0.iter().flat_map(|stripe| stripe.iter())
    }

    pub fn warm(&self, accounts: &[AccountId]) {
        let indexes = accounts.iter().map(|account| account.0 % STRIPES_MAX);
        let indexes = indexes.filter(|index| *index < self.0.len());
        indexes.clone().for_each(|index| self.0.warm(index));
        for stripe in indexes.map(|index| &self.0[index]) {
            black_box([stripe.get_min(), stripe.get_max()].map(|it| it.map(|it| it.0.account)));
        }
    }
}

impl BorshSerialize for Stripes {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut claims = Vec::from_iter(self.iter().map(|(place, claimed)| (*place, *claimed)));
        claims.sort_by_key(|(place, _)| place.account);
        claims.serialize(writer)
    }
}

impl BorshDeserialize for Stripes {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut stripes = Self::default();
        for (place, claimed) in Vec::<(Place, Claimed)>::deserialize_reader(reader)? {
            stripes.of_mut(place.account).insert(place, claimed);
        }
        Ok(stripes)
    }
}
