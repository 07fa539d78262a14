//! Everything that Tidewater signs, stores or sends, and the one encoding for it.
//!
//! The binary form is [Borsh](https://borsh.io): a value has exactly one encoding, so accepted
//! bytes re-encode identically. An enum's variants are numbered in order, so new ones go last.
//! One type is often part of several released formats, so what is signed or stored never gains a
//! field. [`stream`] says how answers grow, and how released clients still read them.
//! The JSON form has decimal strings for quantities and hex for keys and hashes.

mod activation;
mod address;
mod answer;
mod attested;
mod basis;
mod batch;
mod block;
mod change;
mod checkpoint;
mod codec;
mod command;
mod command_kind;
mod crypto;
mod deployment;
mod event;
mod fees;
mod figures;
mod gate;
mod gate_signers;
mod hash_tree;
mod id;
mod keeper;
mod listing;
mod log_entry;
mod mandate;
mod market_change;
mod message;
mod names;
mod notice;
mod number;
mod operator;
mod order;
mod order_options;
mod outcome;
mod overtime;
mod part;
mod preference;
mod price;
mod proof;
mod refusal;
mod reopening;
mod repair;
mod report;
mod revocation;
mod saved;
mod servers;
mod session;
mod setting;
mod signed;
mod status;
pub mod stream;
mod sub_account;
mod text;
mod time;
mod timeline;
pub mod v1;
#[cfg(test)]
mod vectors;
mod verifier;
mod version;
mod view;

pub use activation::*;
pub use address::*;
pub use answer::*;
pub use attested::*;
pub use basis::*;
pub use batch::*;
pub use block::*;
pub use change::*;
pub use checkpoint::*;
pub use codec::*;
pub use command::*;
pub use command_kind::*;
pub use crypto::*;
pub use deployment::*;
pub use event::*;
pub use fees::*;
pub use figures::*;
pub use gate::*;
pub use gate_signers::*;
pub use hash_tree::{HashTree, PATH_HASHES_MAX};
pub use id::*;
pub use keeper::*;
pub use listing::*;
pub use log_entry::*;
pub use mandate::mandated_holders;
pub use market_change::*;
pub use message::*;
pub use names::*;
pub use notice::*;
pub use number::*;
pub use operator::*;
pub use order::*;
pub use order_options::*;
pub use outcome::*;
pub use overtime::*;
pub use part::*;
pub use preference::*;
pub use price::*;
pub use proof::*;
pub use refusal::*;
pub use reopening::*;
pub use repair::*;
pub use revocation::*;
pub use saved::*;
pub use servers::*;
pub use session::Session;
pub use setting::Setting;
pub use signed::*;
pub use status::*;
pub use sub_account::*;
pub use text::ParseError;
pub use time::*;
pub use timeline::*;
pub use verifier::*;
pub use version::*;
pub use view::*;

/// The derives that nearly every type here carries.
mod derives {
    pub use borsh::{BorshDeserialize, BorshSerialize};
    pub use serde::{Deserialize, Serialize};
    pub use utoipa::ToSchema;
}
