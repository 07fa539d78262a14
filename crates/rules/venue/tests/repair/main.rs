//! A real venue and a real collateral ledger, through freezes, restores and repairs.

mod freezes;
mod histories;
mod moves;
mod power_cuts;
mod restores;
mod statements;
mod upgrades;
mod world;
