//! A ledger's two measures of time: its stamps and its heights.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use crate::ParseError;
use crate::derives::*;
use crate::text::written_as_text;

/// Microseconds since 1970 on one ledger's clock. Two ledgers' stamps are never compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Stamp(pub u64);

/// A collateral ledger's measure of time. It rises by one at most once a `pace`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Height(pub u64);

/// A length of time in microseconds, written like `250ms` or `1h 30m`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Span(pub u64);

impl Stamp {
    /// How long after `earlier` this is, or zero.
    pub fn since(self, earlier: Stamp) -> Span {
        Span(self.0.saturating_sub(earlier.0))
    }

    pub fn after(self, span: Span) -> Stamp {
        Stamp(self.0.saturating_add(span.0))
    }
}

impl Height {
    /// Above any height that a ledger reaches.
    pub const NEVER: Self = Self(u64::MAX);

    #[inline]
    pub fn plus(self, heights: u64) -> Height {
        Height(self.0.saturating_add(heights))
    }

    /// How many heights are left before `later`, or zero.
    pub fn until(self, later: Height) -> u64 {
        later.0.saturating_sub(self.0)
    }
}

impl Span {
    pub const fn millis(millis: u64) -> Self {
        Self(millis * 1_000)
    }

    pub const fn seconds(seconds: u64) -> Self {
        Self::millis(seconds * 1_000)
    }

    pub const fn hours(hours: u64) -> Self {
        Self::seconds(hours * 3_600)
    }
}

impl From<Span> for Duration {
    fn from(span: Span) -> Self {
        Duration::from_micros(span.0)
    }
}

impl From<Duration> for Span {
    fn from(duration: Duration) -> Self {
        Span(duration.as_micros().try_into().unwrap_or(u64::MAX))
    }
}

/// September 2001. A smaller number is seconds, milliseconds or a date with no dashes.
const WRITTEN_STAMP_MIN: u64 = 1_000_000_000_000_000;

/// Microseconds since 1970, or a date or a time in UTC.
impl std::str::FromStr for Stamp {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let time = |text: &str| humantime::parse_rfc3339_weak(text).ok();
        let written = || {
            let time =
                ["", ":00", "T00:00:00"].iter().find_map(|it| time(&format!("{text}{it}")))?;
            Some(Span::from(time.duration_since(UNIX_EPOCH).ok()?).0)
        };
        let expected = "a UTC time such as 2027-01-05 or 2027-01-05T18:30:00Z, or the 16 digits \
                        of the microseconds since 1970";
        let number = text.parse().ok().filter(|it| *it == 0 || *it >= WRITTEN_STAMP_MIN);
        number.or_else(written).map(Self).ok_or_else(|| ParseError::new(text, expected))
    }
}

impl fmt::Display for Height {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&humantime::format_duration((*self).into()).to_string())
    }
}

impl std::str::FromStr for Span {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        humantime::parse_duration(text)
            .map(Span::from)
            .map_err(|_| ParseError::new(text, "a duration such as 250ms, 40s or 2h"))
    }
}

written_as_text!(Span, "^([0-9]+[a-z]+ ?)+$", "A duration such as `250ms`, `2h` or `1h 30m`.");
