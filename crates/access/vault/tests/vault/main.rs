//! A vault, a ledger without replicas, and five signers. Each story runs on the simulated chain, and on anvil
//! with the published contracts.

mod anvil;
mod world;

/// Declares each story of a module as two tests.
macro_rules! on_both_chains {
    ($($story:ident,)+) => {
        mod simulated {
            $(#[test]
            fn $story() {
                super::$story(crate::world::Chain::simulated())
            })+
        }
        mod on_anvil {
            $(#[test]
            #[ignore = "skipped without anvil: run scripts/anvil/install, and pass --ignored"]
            fn $story() {
                super::$story(crate::world::Chain::anvil())
            })+
        }
    };
}

mod changes;
mod founders;
mod keys;
mod lies;
mod nodes;
mod refills;
mod restores;
mod thieves;
mod tokens;
