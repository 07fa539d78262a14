//! The two forms of a price report.
//!
//! Version 3 of the rules takes only [`Action::Report`], and version 4 only [`Action::TimedReport`].
//! Programs write the first, and clients sign whichever the venue takes.

use crate::*;

impl Action {
    /// The prices in a report of either form.
    pub fn prices(&self) -> Option<(&[MarketPrice], &[AssetPrice])> {
        match self {
            Self::Report { markets, assets } | Self::TimedReport { markets, assets, .. } => {
                Some((markets, assets))
            }
            _ => None,
        }
    }

    pub fn is_report(&self) -> bool {
        self.prices().is_some()
    }

    /// A plain report as `version` takes it, from a reporter that saw the block of `echo` and then
    /// read its wall `clock`. Any other action is returned as it is.
    pub fn timed_for(self, version: Version, echo: Echo, clock: Stamp) -> Self {
        match self {
            Self::Report { markets, assets } if version >= Version::V4 => {
                Self::TimedReport { markets, assets, echo, clock }
            }
            other => other,
        }
    }
}

impl BlockInfo {
    pub fn echo(&self) -> Echo {
        Echo { term: self.term, stamp: self.stamp }
    }
}
