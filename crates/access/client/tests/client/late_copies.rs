//! A command whose call has ended may still arrive, and must not run after a later one.

use tidewater_client::Options;
use tokio::time::{sleep, timeout};
use wire::stream::{Request, Response};

use crate::scripted::*;

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_an_abandoned_command_does_not_run_after_a_later_command() {
    let replicas = Scripted::start().await;
    let (venue, key) = (replicas.connect(Options::default()), trader());
    let first = venue.sign(&key, ACTION).await.unwrap();
    replicas.script().stalls = true;
    timeout(50 * MS, venue.submit(first.clone())).await.unwrap_err();
    venue.connection().await.close();
    let second = venue.submit(venue.sign(&key, ACTION).await.unwrap()).await.unwrap();

    // The network delivers the copy that it held up.
    let late = venue.connection().await.call(&Request::Submit(first)).await;
    let Some(Response::Receipt(first)) = late else { panic!("{late:?}") };
    assert!(first.block < second.block, "the first command ran after the second");
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_command_is_forgotten_at_its_deadline_and_a_strangers_at_once() {
    for is_own in [true, false] {
        let replicas = Scripted::start().await;
        let (venue, key) = (replicas.connect(Options::default()), trader());
        let first = venue.sign(&key, ACTION).await.unwrap();
        replicas.script().stalls = true;
        if is_own {
            timeout(50 * MS, venue.submit(first)).await.unwrap_err();
            sleep(Options::default().deadline.into()).await;
        } else {
            timeout(50 * MS, venue.forward_command(first)).await.unwrap_err();
        }
        venue.connection().await.close();
        let second = venue.sign(&key, ACTION).await.unwrap();
        venue.submit(second.clone()).await.unwrap();
        assert_eq!(replicas.script().copies, [second]);
    }
}
