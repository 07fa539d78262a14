//! Deliberate bugs, which show that the audit and the simulator can fail.
//!
//! Without the `bugs` feature [`Bug::planted`] is a constant `false` and the faulty branches are
//! compiled out. With it, the environment variable `TIDEWATER_PLANT` names the one bug to switch on.

#[cfg(all(feature = "bugs", not(debug_assertions)))]
compile_error!("planted bugs cannot be part of a release build");

/// A way to break a promise. `TIDEWATER_PLANT` takes these names as written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    CreditWithoutHaircut,
    CreditFromLastSeenHeight,
    ReleaseWithoutProof,
    SeizureRunTwice,
    AcknowledgeBeforeCommit,
    NewRiskOnStaleLink,
    PayoutFromUnconfirmedSeizure,
    NoRejoinRule,
    SignBeforeCommit,
    NoSync,
    HeightsBurstAfterStall,
}

impl Bug {
    /// Whether this process should misbehave in this way.
    #[cfg(not(feature = "bugs"))]
    #[inline(always)]
    pub const fn planted(self) -> bool {
        false
    }

    /// Whether this process should misbehave in this way.
    #[cfg(feature = "bugs")]
    pub fn planted(self) -> bool {
        static CHOSEN: std::sync::LazyLock<Option<String>> =
            std::sync::LazyLock::new(|| std::env::var("TIDEWATER_PLANT").ok());
        CHOSEN.as_ref().is_some_and(|name| *name == format!("{self:?}"))
    }
}
