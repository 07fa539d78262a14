//! Eight points of the curve −x² + y² = 1 + d·x²·y², one in each lane.
//!
//! The formulas are those of RFC 8032, section 5.1. They are complete: no point is a special case.

use std::arch::x86_64::*;
use std::array::from_fn;

use crate::field::{Field, LANES, LIMBS, Mask, splat};

const D: [u64; LIMBS] =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
const TWICE_D: [u64; LIMBS] =
    [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];
const ROOT_OF_MINUS_ONE: [u64; LIMBS] =
    [0x61b274a0ea0b0, 0x0d5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// In extended coordinates: the point is (x/z, y/z), and t is x·y/z.
#[derive(Clone, Copy)]
pub struct Points {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

/// Points that are ready to be added: y + x, y − x, 2·z and 2·d·t.
#[derive(Clone, Copy)]
pub struct Addends([Field; 4]);

impl Points {
    #[target_feature(enable = "avx512f")]
    pub fn identity() -> Self {
        let (zero, one) = (Field::small(0), Field::small(1));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// The points, if all are on the curve. As in ZIP-215, y may be p or more, and x may be minus zero.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn decode(encodings: &[[u8; 32]; LANES]) -> Option<Self> {
        let (y, one) = (Field::from_bytes(encodings), Field::small(1));
        let y2 = y.squared();
        let (u, v) = (y2.minus(&one), y2.times(&Field::constant(D)).plus(&one));
        // If u/v has a root, it is this or this times the root of −1.
        let guess = u.times(&u.times(&v).power_for_root());
        let is_root = |x: &Field| x.squared().times(&v).minus(&u).is_zero();
        let other = guess.times(&Field::constant(ROOT_OF_MINUS_ONE));
        let x = Field::select(is_root(&guess), &guess, &other);
        let signs: Mask = (0..LANES).map(|lane| (encodings[lane][31] >> 7) << lane).sum();
        let x = Field::select(x.is_odd() ^ signs, &Field::small(0).minus(&x), &x);
        (is_root(&x) == !0).then(|| Self { x, y, z: one, t: x.times(&y) })
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn addends(&self) -> Addends {
        let Self { x, y, z, t } = self;
        Addends([y.plus(x), y.minus(x), z.plus(z), t.times(&Field::constant(TWICE_D))])
    }

    /// Adds `other`, or subtracts it in the lanes that are `negative`.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn add(&mut self, Addends([sum, difference, z2, t2d]): &Addends, negative: Mask) {
        // Negating x swaps the sum with the difference, and negates c.
        let a = self.y.minus(&self.x).times(&Field::select(negative, sum, difference));
        let b = self.y.plus(&self.x).times(&Field::select(negative, difference, sum));
        let (c, d) = (self.t.times(t2d), self.z.times(z2));
        let (e, h, less, more) = (b.minus(&a), b.plus(&a), d.minus(&c), d.plus(&c));
        let (f, g) = (Field::select(negative, &more, &less), Field::select(negative, &less, &more));
        *self = Self { x: e.times(&f), y: g.times(&h), z: f.times(&g), t: e.times(&h) };
    }

    /// Multiplies by 2 to the power of `bits`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn shift(&mut self, bits: usize) {
        for _ in 0..bits {
            let Self { x, y, z, .. } = self;
            let [e, f, g, h] =
                doubling_factors([x.squared(), y.squared(), z.squared(), x.plus(y).squared()]);
            *self = Self { x: e.times(&f), y: g.times(&h), z: f.times(&g), t: e.times(&h) };
        }
    }

    /// The same for the first lane alone, which is quicker with a lane for each coordinate.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn shift_first(&mut self, bits: usize) {
        let first = [self.x.lane(0), self.y.lane(0), self.z.lane(0), self.t.lane(0)];
        let mut point = Field::of_lanes([&first[0], &first[1], &first[2], &first[3]]);
        for _ in 0..bits {
            let squares =
                Field::select(1 << 3, &point.lane(0).plus(&point.lane(1)), &point).squared();
            let [e, f, g, h] = doubling_factors(from_fn(|at| squares.lane(at)));
            point = Field::of_lanes([&e, &g, &f, &e]).times(&Field::of_lanes([&f, &h, &g, &h]));
        }
        *self = Self { x: point.lane(0), y: point.lane(1), z: point.lane(2), t: point.lane(3) };
    }

    /// Fills a table for each lane, with its point's multiples from 1 to 8 across the lanes.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn tabulate(mut self, tables: &mut [Addends; LANES]) {
        tables[0] = self.addends();
        for row in 1..LANES {
            self.add(&tables[0], 0);
            tables[row] = self.addends();
        }
        Addends::transpose(tables);
    }

    /// Adds a table's point times each lane's digit, which is from −8 to 8.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn add_multiple(&mut self, table: &Addends, digits: __m512i) {
        let lanes = _mm512_sub_epi64(_mm512_abs_epi64(digits), splat(1));
        let is_zero = _mm512_testn_epi64_mask(digits, digits);
        let (identity, found) = ([1, 1, 2, 0], table.permuted(lanes).0);
        let addend = from_fn(|at| Field::select(is_zero, &Field::small(identity[at]), &found[at]));
        self.add(&Addends(addend), _mm512_cmplt_epi64_mask(digits, splat(0)));
    }

    /// Four zeros are no point, though they would pass the usual comparison.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn is_identity(&self) -> Mask {
        self.x.is_zero() & self.y.minus(&self.z).is_zero() & !self.z.is_zero()
    }
}

/// RFC 8032's E, F, G and H, from the squares of x, y, z and x + y.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn doubling_factors([x2, y2, z2, sum2]: [Field; 4]) -> [Field; 4] {
    let (h, g) = (x2.plus(&y2), x2.minus(&y2));
    [h.minus(&sum2), z2.plus(&z2).plus(&g), g, h]
}

impl Addends {
    /// Moves lane `j` of row `i` to lane `i` of row `j`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn transpose(rows: &mut [Self; LANES]) {
        for size in [1, 2, 4] {
            for rows in rows.chunks_mut(2 * size) {
                let (upper, lower) = rows.split_at_mut(size);
                for (Self(upper), Self(lower)) in upper.iter_mut().zip(lower) {
                    upper.iter_mut().zip(lower).for_each(|(a, b)| a.trade_lanes(b, size));
                }
            }
        }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn permuted(&self, sources: __m512i) -> Self {
        Self(from_fn(|at| self.0[at].permuted(sources)))
    }
}
