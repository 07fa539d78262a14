//! A byte of each name of an account's first orders, so that a search reads only the cells that may match.
//!
//! The bytes need no seed, since the worst that an account can do is have all its first cells read.

use wide::u8x16;
use wire::OrderRef;

use super::orders::Order;

/// How many cells it covers.
pub(super) const CELLS: usize = 24;

/// By id and by client id. Zero stands for no name.
#[derive(Clone, Copy, Default)]
pub(super) struct NameBytes([[u8; CELLS]; 2]);

#[inline(always)]
fn kind_and_byte(name: OrderRef) -> (usize, u8) {
    let (kind, number) = match name {
        OrderRef::Id(id) => (0, id.0),
        OrderRef::ClientId(id) => {
            let wide = u128::from_le_bytes(id.0);
            (1, wide as u64 ^ ((wide >> 64) as u64).swap_bytes())
        }
    };
    (kind, ((number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).max(1))
}

impl NameBytes {
    /// Notes which order is in the cell at `place`, if that is one of the first.
    #[inline(always)]
    pub fn set(&mut self, place: usize, order: Option<&Order>) {
        if place < CELLS {
            let byte = |name: Option<OrderRef>| name.map_or(0, |it| kind_and_byte(it).1);
            self.0[0][place] = byte(order.map(|it| OrderRef::Id(it.id)));
            self.0[1][place] =
                byte(order.and_then(|it| it.terms.client_id).map(OrderRef::ClientId));
        }
    }

    /// The places of the cells that may have an order of that name.
    #[inline(always)]
    pub fn places(&self, name: OrderRef) -> impl Iterator<Item = usize> + use<> {
        let (kind, byte) = kind_and_byte(name);
        let matches = |from: usize| {
            let bytes = *self.0[kind][from..].first_chunk().expect("it has that many");
            (u8x16::new(bytes).cmp_eq(u8x16::splat(byte)).move_mask() as u32) << from
        };
        let mut bits = matches(0) | matches(CELLS - 16);
        std::iter::from_fn(move || {
            let place = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            Some(place)
        })
    }
}
