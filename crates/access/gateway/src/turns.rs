//! Turns at slow work that is done for one caller at a time.

use admission::turns::{self, Caller, Turn};
use wire::Refusal;

use crate::Permit;
use crate::limits::TURN_WAIT_MAX;

pub struct Turns(turns::Turns);

impl Default for Turns {
    fn default() -> Self {
        Self(turns::Turns::new(1))
    }
}

impl Turns {
    /// Waits for the turn of the connection that has `permit`.
    pub async fn take(&self, permit: &Permit) -> Result<Turn, Refusal> {
        self.take_for(permit.caller.clone()).await
    }

    async fn take_for(&self, caller: Caller) -> Result<Turn, Refusal> {
        self.0.take(&caller, TURN_WAIT_MAX).await.ok_or(Refusal::Overloaded)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use tokio::task::JoinSet;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// About the longest that a scenario takes at full size.
    const WORK: Duration = Duration::from_secs(18);
    const DESK: u8 = 200;

    fn source(host: u8) -> Caller {
        Caller::new(&format!("192.0.2.{host}:1"), || ())
    }

    /// How long the desk waits while a connection from each of `hosts` asks again and again.
    async fn wait_beside(hosts: impl IntoIterator<Item = u8>) -> Result<Duration, Refusal> {
        let (turns, mut flood) = (Arc::<Turns>::default(), JoinSet::new());
        for host in hosts {
            let turns = turns.clone();
            flood.spawn(async move {
                loop {
                    if let Ok(_turn) = turns.take_for(source(host)).await {
                        sleep(WORK).await;
                    }
                }
            });
        }
        sleep(Duration::from_secs(1)).await;
        let asked = Instant::now();
        turns.take_for(source(DESK)).await.map(|_| asked.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn one_address_on_many_connections_delays_another_by_one_turn() {
        assert!(wait_beside([1; 100]).await.unwrap() < WORK);
    }

    #[tokio::test(start_paused = true)]
    async fn one_caller_works_at_a_time_and_those_who_give_up_hold_nobody_up() {
        let turns = Turns::default();
        let first = turns.take_for(source(1)).await.unwrap();
        for host in [1, 2] {
            assert_eq!(turns.take_for(source(host)).await.err(), Some(Refusal::Overloaded));
        }
        drop(first);
        for host in [1, 2] {
            assert!(turns.take_for(source(host)).await.is_ok());
        }
    }

    /// An open bug: `journal/bugs/overload/strangers-shut-the-risk-desk-out.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the desk was shut out")]
    async fn a_flood_from_many_addresses_leaves_the_risk_desk_a_turn() {
        assert!(wait_beside(1..=100).await.is_ok(), "the desk was shut out");
    }

    /// The same bug.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the desk was shut out")]
    async fn a_flood_from_its_own_address_leaves_the_risk_desk_a_turn() {
        assert!(wait_beside([DESK; 100]).await.is_ok(), "the desk was shut out");
    }
}
