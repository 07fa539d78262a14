//! A ledger's two measures of time: its stamps and its heights.

use std::fmt;
use std::time::Duration;

use jiff::civil::{DateTime, date};
use jiff::fmt::temporal::Pieces;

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

const EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);

/// Microseconds since 1970, or an ISO 8601 date or time, which is in UTC unless it has an offset.
impl std::str::FromStr for Stamp {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let trimmed = text.trim();
        let micros = match trimmed.bytes().all(|byte| byte.is_ascii_digit()) {
            true => trimmed.parse().ok().filter(|it| *it == 0 || *it >= WRITTEN_STAMP_MIN),
            false => micros_at(trimmed),
        };
        let expected = "a time such as 2027-01-05, 2027-01-05T18:30:00Z or \
                        2027-01-05T20:30:00+02:00 (in a URL, write + as %2B), or the 16 digits \
                        of the microseconds since 1970";
        micros.map(Self).ok_or_else(|| ParseError::new(text, expected))
    }
}

/// Rounds up, so that a range with this end holds exactly the stamps that it should.
fn micros_at(time: &str) -> Option<u64> {
    // Git, Go and Ruby put a space before the offset.
    let time = time.strip_suffix(" UTC").unwrap_or(time).replace(" +", "+").replace(" -", "-");
    let pieces = Pieces::parse(&time).ok()?;
    let offset = match (pieces.to_numeric_offset(), pieces.time_zone_annotation()) {
        (Some(offset), _) => offset.seconds(),
        (None, None) => 0,
        (None, Some(_)) => return None,
    };
    let local = pieces.date().to_datetime(pieces.time().unwrap_or_default());
    let nanos = local.duration_since(EPOCH).as_nanos() - i128::from(offset) * 1_000_000_000;
    u128::try_from(nanos).ok()?.div_ceil(1_000).try_into().ok()
}

/// RFC 3339 in UTC, to the microsecond, or with `{:.0}` to the second. Past the year 9999, which
/// that cannot express, it is the number.
impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (EPOCH.checked_add(Duration::from_micros(self.0)), f.precision()) {
            (Ok(time), decimals) => write!(f, "{time:.*}Z", decimals.unwrap_or(6)),
            (Err(_), _) => write!(f, "{}", self.0),
        }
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
        let expected = "a duration such as 250ms, 40s or 1h 30m, in whole microseconds";
        micros_in(text.trim()).map(Self).ok_or_else(|| ParseError::new(text, expected))
    }
}

/// Adds the terms up here, because `humantime` can panic when their sum overflows, and reads
/// `1 30m` as 130 minutes.
fn micros_in(duration: &str) -> Option<u64> {
    if duration == "0" {
        return Some(0);
    }
    let (mut rest, mut total) = (duration, Duration::ZERO);
    loop {
        let unit = rest.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
        let after = unit.trim_start().trim_start_matches(char::is_alphabetic);
        let term = &rest[..rest.len() - after.len()];
        if !term.ends_with(char::is_alphabetic) {
            return None;
        }
        total = total.checked_add(humantime::parse_duration(term).ok()?)?;
        rest = after.trim_start();
        if rest.is_empty() {
            let is_whole = total.subsec_nanos().is_multiple_of(1_000);
            return total.as_micros().try_into().ok().filter(|_| is_whole);
        }
    }
}

written_as_text!(Span, "^([0-9]+[a-z]+ ?)+$", "A duration such as `250ms`, `2h` or `1h 30m`.");

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_are_read_as_people_and_programs_write_them() {
        let ninety_minutes =
            ["90m", "1h 30m", "1h30m", "30m 1h", "1.5h", " 1 hour 30 minutes ", "5400000000us"];
        for text in ninety_minutes {
            assert_eq!(text.parse(), Ok(Span::seconds(90 * 60)), "{text:?}");
        }
        for micros in (0..64).map(|bits| u64::MAX >> bits).chain([0, 1_000_000]) {
            assert_eq!(Span(micros).to_string().parse(), Ok(Span(micros)));
        }
        assert_eq!("0".parse(), Ok(Span(0)));
    }

    #[test]
    fn a_duration_that_overflows_or_needs_guessing_is_refused() {
        let overflowing = [
            "18446744073709551615s1000ms",
            "18446744073709551615.5s 500ms",
            "18446744073709551615.999999999s",
            "18446744073709551615us 1us",
            "600000years",
        ];
        let unclear = ["", "5", "h", "1 30m", "1h 30", "1h 0", "-1h", "1,5h", "1500ns", "1h ago"];
        for text in overflowing.into_iter().chain(unclear) {
            assert!(text.parse::<Span>().is_err(), "{text:?} was accepted");
        }
    }

    const EVENING: Stamp = Stamp(1_799_173_800_000_000);

    #[test]
    fn a_time_is_converted_from_its_offset() {
        for (text, micros_later) in [
            ("2027-01-05T18:30:00Z", 0),
            ("2027-01-05 18:30", 0),
            ("2027-01-05 18:30:00 UTC", 0),
            ("1799173800000000", 0),
            ("2027-01-05T20:30:00.145148+02:00", 145_148),
            ("2027-01-05 20:30:00.000+02", 0),
            ("2027-01-05 13:30:00 -0500", 0),
            ("2027-01-05T19:30:00+01:00[Europe/Paris]", 0),
            ("2027-01-05T18:30:00.000000001Z", 1),
            ("2027-01-06", 19_800_000_000),
        ] {
            assert_eq!(text.parse(), Ok(EVENING.after(Span(micros_later))), "{text:?}");
        }
    }

    #[test]
    fn a_time_that_needs_guessing_is_refused() {
        for text in [
            "",
            "20270105",
            "1799173800",
            "1799173800000",
            "2027-02-30",
            "1969-12-31",
            "2027-01-05T20:30:00.145148 02:00",
            "2027-01-05T20:30:00[Europe/Paris]",
            "2027-01-05T20:30:00.1 CET",
        ] {
            assert!(text.parse::<Stamp>().is_err(), "{text:?} was accepted");
        }
    }

    #[test]
    fn every_stamp_can_be_written_and_read_back() {
        assert_eq!(EVENING.to_string(), "2027-01-05T18:30:00.000000Z");
        assert_eq!(format!("{:.0}", EVENING.after(Span(999_999))), "2027-01-05T18:30:00Z");
        let last_day: Stamp = "9999-12-31T23:59:59.999999Z".parse().unwrap();
        for stamp in [Stamp(0), Stamp(1), last_day, last_day.after(Span(1)), Stamp(u64::MAX)] {
            assert_eq!(stamp.to_string().parse(), Ok(stamp));
        }
    }
}
