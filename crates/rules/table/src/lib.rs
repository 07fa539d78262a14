//! Large state that can be read, tried out and saved while it goes on changing, without a clone.
//!
//! A state keeps its bulk in [`Table`]s, and lists them. All else is its [`shell`], which must be
//! cheap to clone. Every write goes through `table[row]`, which first copies the old row for
//! whoever still needs it:
//!
//! - a [`trial`], which puts the old rows back;
//! - a [`Capture`], which hands over rows as they were at one moment, a few at a time;
//! - [`Changes`], which does the same for the rows that must be saved, and encodes them;
//! - a [`Pin`], through which a slow reader finds any row as it was.
//!
//! A [`Follower`] learns only which rows were written. Runs of rows can be [`Lent`] to other threads.
//!
//! A table that is not listed is part of the shell: still right, but cloned each time. A listed
//! table must never be replaced by another. This crate knows nothing of ledgers.

mod bits;
mod capture;
mod changes;
mod differences;
mod encoded;
mod follower;
mod hashes;
mod hashing;
mod lent;
mod listed;
mod load;
mod lookup;
mod map;
mod prefetch;
mod rebuild;
mod refresh;
mod roots;
mod short;
mod table;
mod unordered;
mod unsaved;

pub use bits::Part;
pub use capture::{Capture, Pin, Rows};
pub use changes::{Batch, Changes, Contents};
pub use differences::Differences;
pub use encoded::EncodedRows;
pub use follower::Follower;
pub use hashes::RowHashes;
pub use hashing::{Digest, Hashing, hash_of};
pub use lent::{Lent, Writes};
pub use listed::{Listed, shell, trial};
pub use load::{in_parallel, load, require};
pub use lookup::{Lookup, Scattered, Spread, Value};
pub use map::{Map, MapIndex};
pub use prefetch::{prefetch, prefetch_line, prefetch_start};
pub use refresh::Refresh;
pub use short::Short;
pub use table::{Row, Table};
pub use unordered::{RowHint, Unordered};
pub use unsaved::{Unsaved, UnsavedRows};
