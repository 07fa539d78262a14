//! How much a block does that nobody asked for.
//!
//! Each kind of work has its own allowance, so that none can starve another. A step is one claim,
//! seizure, fill or cancel, and takes a few microseconds.

/// Steps that are left.
pub struct Budget(u32);

impl Budget {
    pub const STAGES: Self = Self(512);
    pub const REVISITS: Self = Self(128);
    pub const BANKRUPTCIES: Self = Self(512);
    pub const SEIZURES: Self = Self(256);
    pub const LIQUIDATIONS: Self = Self(256);
    pub const UNWINDING: Self = Self(128);
    pub const CANCELS: Self = Self(512);
    pub const TRIGGERS: Self = Self(128);
    pub const COLLECTION: Self = Self(128);
    /// For one release, on top of the block's own.
    pub const RELEASE: Self = Self(64);
    /// For one order, on top of the block's own.
    pub const ORDER: Self = Self(crate::MAKERS_MAX);

    pub fn left(&self) -> usize {
        self.0 as usize
    }

    pub fn is_spent(&self) -> bool {
        self.0 == 0
    }

    pub fn spend(&mut self, steps: usize) {
        self.0 -= steps.min(self.left()) as u32;
    }

    /// Spends one step, if there is one.
    pub fn step(&mut self) -> bool {
        let any = !self.is_spent();
        self.spend(1);
        any
    }
}
