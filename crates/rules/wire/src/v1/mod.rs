//! Version 1 of what has changed since, for released logs and records.
//!
//! Any type that is not here is the same in both versions. Such a struct never gains a field, and
//! such an enum gains variants only at its end. Released folders, kept as fixtures, pin their bytes.

mod event;
mod terms;
mod views;

pub use event::{Effects, Event, Fill};
pub use terms::{check_asset, check_market, check_terms};
pub use views::read_view;

use crate::RequestId;

/// The start of the basis's digest, which version 1 kept at the end of a marked request id.
pub(crate) fn basis_in(RequestId(id): &RequestId) -> Option<&[u8]> {
    id.starts_with(b"over").then(|| &id[10..])
}
