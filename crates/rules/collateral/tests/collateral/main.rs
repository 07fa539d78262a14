//! A collateral ledger, driven block by block through its public interface.

mod gate;
mod keepers;
mod liens;
mod limits;
mod meddling;
mod overtime;
mod saved;
mod saved_histories;
mod sub_accounts;
mod world;
