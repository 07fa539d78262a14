//! A gateway in front of a real cluster.

mod balancer;
mod clocks;
mod command_line;
mod depth;
mod failover_cases;
mod false_answers;
mod false_success;
mod feeds;
mod guards;
pub mod history;
mod http;
mod keepers;
mod liar;
mod lies;
mod orders;
mod outcome_cases;
mod proofs;
mod relaying;
mod signed_answers;
pub mod silence;
mod socket_commands;
mod stopping;
mod stream;
mod tls;
mod treasury;
pub mod web;

use serde_json::{Value, json};
use wire::*;

use crate::harness::*;
use web::{GATEWAY, Web, start_gateway, through_gateway};

/// A cluster, and a connection to its gateway.
pub async fn open() -> (Rig, Web) {
    let rig = Rig::start().await;
    let web = start_gateway(&rig).await;
    (rig, web)
}

/// The body of a command that `name` signs, with a deadline from the gateway's clock.
async fn signed(rig: &Rig, web: &mut Web, name: &str, ledger: LedgerId, action: Value) -> Value {
    let now = web.get(&format!("/v1/ledgers/{ledger}/clock")).await["now"].as_u64().unwrap();
    let (key, action) = (SecretKey::from_phrase(name), serde_json::from_value(action).unwrap());
    json!(rig.ledger(ledger).command(key.public(), action, Stamp(now)).sign(&key))
}

/// One field of every item of a list.
fn each(list: &Value, field: &str) -> Value {
    list.as_array().unwrap().iter().map(|item| item.pointer(field).cloned()).collect()
}
