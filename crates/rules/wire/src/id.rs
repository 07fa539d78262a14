//! Names for things.

use std::fmt;

use crate::ParseError;
use crate::derives::*;
use crate::text::{hex_bytes, written_as_text};

macro_rules! numbered {
    ($(#[$doc:meta])+ $name:ident($inner:ty)) => {
        $(#[$doc])+
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
        pub struct $name(pub $inner);

        impl $name {
            /// The number, as a position in a list.
            #[inline]
            pub const fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

numbered! {
    /// A ledger's place in the deployment. The venue is 0.
    LedgerId(u16)
}
numbered! {
    /// A replica's place in its ledger, from 0 to 4.
    ReplicaId(u8)
}
numbered! {
    /// A collateral asset. Each lives on exactly one ledger.
    AssetId(u16)
}
numbered! {
    /// A perpetual market.
    MarketId(u16)
}
numbered! {
    /// The venue's number for an order, never reused.
    OrderId(u64)
}
numbered! {
    /// A trader's own number for a group of its orders, from 0 to 255.
    GroupId(u8)
}
numbered! {
    /// The venue's number for a trade, never reused. Both of its fills carry it.
    TradeId(u64)
}
numbered! {
    /// The venue's number for a seizure, never reused.
    SeizureId(u64)
}
numbered! {
    /// The venue's number for a payout, never reused.
    PayoutId(u64)
}

impl LedgerId {
    pub const VENUE: Self = Self(0);
}

hex_bytes! {
    /// Drawn at random when a deployment is founded. Everything signed names it.
    DeploymentId, 16, "32"
}
hex_bytes! {
    /// Chosen by the signer, so that a resent command runs once.
    RequestId, 16, "32"
}
hex_bytes! {
    /// A trader's own name for an order.
    ClientOrderId, 16, "32"
}

/// A lien, written `ledger-serial`. Its ledger assigns the serial and never reuses one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct LienId {
    pub ledger: LedgerId,
    pub serial: u64,
}

impl fmt::Display for LienId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}", self.ledger, self.serial))
    }
}

impl std::str::FromStr for LienId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parsed = text.split_once('-').and_then(|(ledger, serial)| {
            Some(Self { ledger: LedgerId(ledger.parse().ok()?), serial: serial.parse().ok()? })
        });
        parsed.ok_or_else(|| ParseError::new(text, "a lien id such as 1-42"))
    }
}

written_as_text!(LienId, "^[0-9]+-[0-9]+$", "A lien: its ledger's id, a dash and its serial.");
