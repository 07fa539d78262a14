//! A range of time, as a query string gives it.

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use utoipa::IntoParams;
use wire::{Refusal, Stamp};

#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// From this time on: microseconds since 1970, or a UTC date or time such as `2027-01-05`.
    #[serde(default, deserialize_with = "written")]
    #[param(value_type = Option<String>)]
    pub from: Option<Stamp>,
    /// Only before this time.
    #[serde(default, deserialize_with = "written")]
    #[param(value_type = Option<String>)]
    pub to: Option<Stamp>,
}

impl Period {
    pub fn check(self) -> Result<Self, Refusal> {
        let is_ordered = self.from.zip(self.to).is_none_or(|(from, to)| from < to);
        Refusal::unless(is_ordered, "`from` must be earlier than `to`").map(|()| self)
    }

    pub fn starts_after(self, stamp: Stamp) -> bool {
        self.from.is_some_and(|from| stamp < from)
    }

    pub fn has_ended_by(self, stamp: Stamp) -> bool {
        self.to.is_some_and(|to| to <= stamp)
    }
}

fn written<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Stamp>, D::Error> {
    String::deserialize(from)?.parse().map(Some).map_err(Error::custom)
}
