//! A real venue and a real collateral ledger, through freezes, restores and repairs.

mod extremes;
mod freezes;
mod held;
mod histories;
mod moves;
mod overtime;
mod power_cuts;
mod refusals;
mod reporters_clocks;
mod restores;
mod results;
mod shortfalls;
mod statements;
mod timelines;
mod top_ups;
mod upgrades;
mod values;
mod world;
