//! An outside signer takes its time, and may fail.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_client::{Options, Signer, Signing};
use tokio::time::{Instant, sleep};
use wire::*;

use crate::scripted::*;

enum Answer {
    After(Duration),
    Refusal,
    ByAnotherKey,
}

struct Outside(Mutex<VecDeque<Answer>>);

fn outside(answers: impl IntoIterator<Item = Answer>) -> Outside {
    Outside(Mutex::new(answers.into_iter().collect()))
}

impl Signer for Outside {
    fn public(&self) -> Key {
        trader().public()
    }

    fn sign_bytes<'a>(&'a self, message: &'a [u8]) -> Signing<'a> {
        let answer = self.0.lock().pop_front().expect("it is asked only once for each call");
        Box::pin(async move {
            match answer {
                Answer::After(time) => sleep(time).await,
                Answer::Refusal => return Err("no".into()),
                Answer::ByAnotherKey => return Ok(SecretKey::from_phrase("other").sign(message)),
            }
            Ok(trader().sign(message))
        })
    }
}

fn numbered(number: u64) -> Action {
    Action::DeadMansSwitch { account: None, after: Some(Span(number)) }
}

fn heard(replicas: &Scripted) -> Vec<Action> {
    replicas.script().copies.iter().map(|it| it.command.action.clone()).collect()
}

#[tokio::test(start_paused = true)]
async fn signatures_are_made_together_and_commands_leave_in_the_order_of_their_calls() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    venue.now().await.unwrap();
    let mut answers = Vec::from_iter((0..9).map(|it| Answer::After((900 - 100 * it) * MS)));
    answers[4] = Answer::Refusal;
    let (signer, began) = (outside(answers), Instant::now());
    let results = join_all((0..9).map(|it| venue.execute(&signer, numbered(it)))).await;
    assert!(began.elapsed() < 1_000 * MS);
    assert_eq!(results.iter().position(Result::is_err), Some(4));
    assert_eq!(heard(&replicas), [0, 1, 2, 3, 5, 6, 7, 8].map(numbered));
}

#[tokio::test(start_paused = true)]
async fn a_signer_that_fails_hangs_or_signs_wrongly_sends_nothing() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    let signer = outside([Answer::Refusal, Answer::ByAnotherKey, Answer::After(21_000 * MS)]);
    for cause in ["sent: no", "not a signature by", "within the deadline of 20s"] {
        let error = venue.execute(&signer, ACTION).await.unwrap_err();
        assert!(error.code() == "signer_failed" && error.to_string().contains(cause), "{error}");
    }
    sleep(60_000 * MS).await;
    assert_eq!(heard(&replicas), []);
}

#[tokio::test(start_paused = true)]
async fn a_slow_signer_holds_up_no_other_key() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    let (slow, other) = (outside([Answer::After(16_000 * MS)]), SecretKey::from_phrase("other"));
    tokio::try_join!(venue.execute(&slow, numbered(0)), venue.execute(&other, numbered(1)))
        .unwrap();
    assert_eq!(heard(&replicas), [1, 0].map(numbered));
}
