//! Eight numbers modulo p = 2²⁵⁵ − 19, one in each lane of a vector.
//!
//! A number has five limbs of 51 bits. Every operation ends with a carry, so there is one invariant:
//! **each limb is below 2⁵¹ + 2¹⁸.** The multiplier reads 52 bits of a limb, and so reads all of it.

use std::arch::x86_64::*;
use std::array::from_fn;

pub const LANES: usize = 8;
pub const LIMBS: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
const PRIME: [u64; LIMBS] = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

/// One bit for each lane.
pub type Mask = __mmask8;

#[derive(Clone, Copy)]
pub struct Field([__m512i; LIMBS]);

#[inline]
#[target_feature(enable = "avx512f")]
pub fn splat(value: u64) -> __m512i {
    _mm512_set1_epi64(value as i64)
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn vector(lanes: [u64; LANES]) -> __m512i {
    let [a, b, c, d, e, f, g, h] = lanes.map(|it| it as i64);
    _mm512_setr_epi64(a, b, c, d, e, f, g, h)
}

impl Field {
    /// The same number in every lane. Each limb must have at most 51 bits.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn constant(limbs: [u64; LIMBS]) -> Self {
        Self(from_fn(|at| splat(limbs[at])))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn small(value: u8) -> Self {
        Self::constant([value.into(), 0, 0, 0, 0])
    }

    /// The low 255 bits of each little-endian number, which need not be below p.
    #[target_feature(enable = "avx512f")]
    pub fn from_bytes(numbers: &[[u8; 32]; LANES]) -> Self {
        let limb = |bytes: &[u8; 32], first_bit: usize| {
            let start = (first_bit / 8).min(24);
            let word = u64::from_le_bytes(from_fn(|at| bytes[start + at]));
            (word >> (first_bit - 8 * start)) & LIMB_MASK
        };
        Self(from_fn(|at| vector(from_fn(|lane| limb(&numbers[lane], at * LIMB_BITS as usize)))))
    }

    /// Restores the invariant, whatever the limbs: a carry has 13 bits, and 19 times that has 18.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn carried(limbs: [__m512i; LIMBS]) -> Self {
        let carry = |at: usize| _mm512_srli_epi64::<LIMB_BITS>(limbs[at]);
        let rest = |at: usize| _mm512_and_si512(limbs[at], splat(LIMB_MASK));
        Self(from_fn(|at| match at {
            0 => _mm512_madd52lo_epu64(rest(0), carry(LIMBS - 1), splat(19)),
            _ => _mm512_add_epi64(rest(at), carry(at - 1)),
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn plus(&self, other: &Self) -> Self {
        Self::carried(from_fn(|at| _mm512_add_epi64(self.0[at], other.0[at])))
    }

    /// It adds 2p, each of whose limbs is larger than any of `other`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn minus(&self, other: &Self) -> Self {
        let negated = |at: usize| _mm512_sub_epi64(splat(2 * PRIME[at]), other.0[at]);
        Self::carried(from_fn(|at| _mm512_add_epi64(self.0[at], negated(at))))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn times(&self, other: &Self) -> Self {
        let mut product = Product::zero();
        for i in 0..LIMBS {
            for j in 0..LIMBS {
                product.add(i + j, self.0[i], other.0[j]);
            }
        }
        product.reduced()
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn squared(&self) -> Self {
        let mut product = Product::zero();
        for i in 0..LIMBS {
            for j in 0..LIMBS {
                if i < j {
                    product.add(i + j, self.0[i], self.0[j]);
                }
            }
        }
        product.double();
        for i in 0..LIMBS {
            product.add(2 * i, self.0[i], self.0[i]);
        }
        product.reduced()
    }

    /// Its power (p − 5) / 8, which is 2²⁵² − 3.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn power_for_root(&self) -> Self {
        // Each `onesN` is the power 2ᴺ − 1.
        let ones2 = self.append(1, self);
        let ones5 = ones2.append(2, &ones2).append(1, self);
        let ones10 = ones5.append(5, &ones5);
        let ones25 = ones10.append(10, &ones10).append(5, &ones5);
        let ones50 = ones25.append(25, &ones25);
        let ones125 = ones50.append(50, &ones50).append(25, &ones25);
        ones125.append(125, &ones125).append(2, self)
    }

    /// Squares it `bits` times, and multiplies by `low`.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn append(&self, bits: u32, low: &Self) -> Self {
        let mut power = *self;
        for _ in 0..bits {
            power = power.squared();
        }
        power.times(low)
    }

    /// The limbs of the same number below p. By the invariant, it is below 2p already.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn canonical(&self) -> [__m512i; LIMBS] {
        let sum_with = |mut carry: __m512i| {
            let limbs: [_; LIMBS] = from_fn(|at| {
                let sum = _mm512_add_epi64(self.0[at], carry);
                carry = _mm512_srli_epi64::<LIMB_BITS>(sum);
                _mm512_and_si512(sum, splat(LIMB_MASK))
            });
            (limbs, carry)
        };
        // Adding 19 carries out of the top exactly if it is at least p, and then subtracts p.
        let ((less_prime, carry), (same, _)) = (sum_with(splat(19)), sum_with(splat(0)));
        let is_large = _mm512_test_epi64_mask(carry, carry);
        Self::select(is_large, &Self(less_prime), &Self(same)).0
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn is_zero(&self) -> Mask {
        self.canonical().iter().fold(!0, |mask, it| mask & _mm512_testn_epi64_mask(*it, *it))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn is_odd(&self) -> Mask {
        _mm512_test_epi64_mask(self.canonical()[0], splat(1))
    }

    /// The lanes of `set` that are in `mask`, and the others of `clear`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn select(mask: Mask, set: &Self, clear: &Self) -> Self {
        Self(from_fn(|at| _mm512_mask_blend_epi64(mask, clear.0[at], set.0[at])))
    }

    /// Each lane takes the number of the lane that the low three bits of its `source` name.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn permuted(&self, sources: __m512i) -> Self {
        Self(from_fn(|at| _mm512_permutexvar_epi64(sources, self.0[at])))
    }

    /// That lane's number, in every lane.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn lane(&self, lane: usize) -> Self {
        self.permuted(splat(lane as u64))
    }

    /// Lane 0 of `a`, lane 1 of `b`, lane 2 of `c` and the rest of `d`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn of_lanes([a, b, c, d]: [&Self; 4]) -> Self {
        Self::select(0b11, &Self::select(0b1, a, b), &Self::select(0b100, c, d))
    }

    /// One step of a transposition: in each run of `2 * size` lanes, its second half trades places with
    /// the first half of `other`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn trade_lanes(&mut self, other: &mut Self, size: usize) {
        let source = |lane: usize| if lane & size == 0 { lane } else { LANES + lane - size };
        let own = vector(from_fn(|lane| source(lane) as u64));
        let others = vector(from_fn(|lane| (source(lane) + size) as u64));
        for (a, b) in self.0.iter_mut().zip(&mut other.0) {
            (*a, *b) =
                (_mm512_permutex2var_epi64(*a, own, *b), _mm512_permutex2var_epi64(*a, others, *b));
        }
    }
}

/// Sums of the low and the high 52 bits of limbs' products, by column. A column has at most five.
struct Product {
    low: [__m512i; 2 * LIMBS],
    /// These stand one column further on. That is 51 bits and not 52, so they count twice.
    high: [__m512i; 2 * LIMBS],
}

impl Product {
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn zero() -> Self {
        Self { low: [splat(0); 2 * LIMBS], high: [splat(0); 2 * LIMBS] }
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add(&mut self, column: usize, a: __m512i, b: __m512i) {
        self.low[column] = _mm512_madd52lo_epu64(self.low[column], a, b);
        self.high[column + 1] = _mm512_madd52hi_epu64(self.high[column + 1], a, b);
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn double(&mut self) {
        self.low = from_fn(|at| _mm512_add_epi64(self.low[at], self.low[at]));
        self.high = from_fn(|at| _mm512_add_epi64(self.high[at], self.high[at]));
    }

    /// 2²⁵⁵ is 19. A column is below 15 · 2⁵², so 20 times that does not overflow.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn reduced(&self) -> Field {
        let add = |a, b| _mm512_add_epi64(a, b);
        let column = |at: usize| add(self.low[at], add(self.high[at], self.high[at]));
        // The top bits are clear, so this is a shift. The compiler would make that a slower multiplication.
        let times_16 = |it| _mm512_rol_epi64::<4>(it);
        let fold = |low, high| add(add(add(low, high), times_16(high)), add(high, high));
        Field::carried(from_fn(|at| fold(column(at), column(at + LIMBS))))
    }
}

#[cfg(test)]
mod tests;
