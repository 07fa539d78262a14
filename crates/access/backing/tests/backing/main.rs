//! Statements over the real rules, with no replicas.

mod forgeries;
mod honest;
mod planted;
mod sequences;
mod vectors;
mod world;
