//! A count that starts again each hour. It is small, since every account has one.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Span, Stamp};

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct HourlyCount {
    /// It wraps after seven years.
    pub hour: [u8; 2],
    pub count: u8,
}

fn hour_of(stamp: Stamp) -> [u8; 2] {
    ((stamp.0 / Span::hours(1).0) as u16).to_le_bytes()
}

impl HourlyCount {
    pub fn at(&self, now: Stamp) -> usize {
        if self.hour == hour_of(now) { self.count.into() } else { 0 }
    }

    pub fn add(&mut self, now: Stamp) {
        *self = Self { hour: hour_of(now), count: (self.at(now) as u8).saturating_add(1) };
    }
}
