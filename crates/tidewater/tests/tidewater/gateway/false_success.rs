//! A gateway that says that a command ran, when it did not.

use client::{Client, Options};
use host::Host;
use wire::stream::Response;

use super::liar::{Liar, without_addresses};
use super::*;

fn accept_all(response: &mut Response) {
    if let Response::Receipt(receipt) = response {
        receipt.outcome = Ok(Done::Accepted);
    }
}

#[tokio::test]
async fn the_command_line_does_not_take_a_gateways_word_that_a_payment_ran() {
    let rig = Rig::start().await;
    let (liar, bob) = (Liar::start(&rig, accept_all).await, rig.funded("bob", 1).await.key());
    rig.shell.text("keys new").await;
    let pay = format!("transfer SALT 40 --to {bob} --gateway {}", liar.address);
    rig.shell.fails(&pay, 1, "funds_short").await;
    rig.shell.text("faucet SALT 100").await;
    rig.shell.text(&pay).await;
}

#[tokio::test]
async fn a_false_success_is_not_believed_by_default() {
    let rig = Rig::start().await;
    let (liar, bob) = (Liar::start(&rig, accept_all).await, rig.funded("bob", 1).await.key());
    let options = Options { gateway: liar.address.parse().ok(), ..Options::default() };
    let client = Client::with_options(Host::real(), without_addresses(&rig), options);
    let alice = client.trader(SecretKey::from_phrase("alice"));
    let paid = persist(|| alice.transfer(SALT, bob, Amount::whole(40))).await;
    assert_eq!(paid.map_err(|it| it.code()), Err("funds_short"), "the false success was believed");
}
