//! Holds back a signer's signature until a standby has the redemption, so that a restore cannot lose it.
//!
//! A replica already waits for an observer. A standby is at another site, and outlasts the loss of those too.

use std::time::Duration;

use client::At;
use replica::payments::{Payments, Position};
use ureq::Agent;
use vault::{Error, Round};
use wire::{Action, GateView, Origin};

const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

pub struct Standby {
    agent: Agent,
    url: String,
    origin: Origin,
    payments: Payments,
}

impl Standby {
    /// `address` is where its metrics are. Whoever falsified those could only lift this wait.
    pub fn new(address: &str, origin: Origin) -> Self {
        let config = Agent::config_builder().proxy(None).max_redirects(0);
        let agent = config.timeout_global(Some(ANSWER_TIME_MAX)).build().into();
        Self {
            agent,
            url: format!("http://{address}/metrics"),
            origin,
            payments: Payments::default(),
        }
    }

    /// Takes out of `round` each payment that the standby may lack.
    pub fn hold_back(&mut self, At { at, value: gate }: &At<Box<GateView>>, round: &mut Round) {
        let paid_slot = |action: &Action| match action {
            Action::Endorse { slot, purpose, .. } => purpose.redemption().map(|_| *slot),
            _ => None,
        };
        if round.actions.iter().all(|it| paid_slot(it).is_none()) {
            return;
        }
        let copies = Vec::from_iter(self.metrics().and_then(|it| last_block(&it, self.origin)));
        // The other signers may not wait for it.
        let (mut copied, count) = (GateView::clone(gate), round.actions.len());
        copied.slots.iter_mut().for_each(|it| it.endorsements.clear());
        self.payments.withhold(*at, &mut copied, &copies);
        let is_copied = |slot| copied.slots.iter().any(|it| it.slot == slot);
        round.actions.retain(|it| paid_slot(it).is_none_or(is_copied));
        if round.actions.len() < count {
            let cause =
                "the standby is down, follows another ledger or history, or lacks a withdrawal";
            round.problems.push(Error::NotReady(cause.into()));
        }
    }

    fn metrics(&self) -> Option<String> {
        self.agent.get(&self.url).call().ok()?.body_mut().read_to_string().ok()
    }
}

/// The last block of the standby that has these `metrics`, if it follows this ledger.
fn last_block(metrics: &str, (deployment, ledger): Origin) -> Option<Position> {
    let value = |name: &str| {
        let text = metrics.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(' '))?;
        text.trim_end_matches(".0").parse().ok()
    };
    let term = format!(r#"tidewater_standby_term{{deployment="{deployment}",ledger="{ledger}"}}"#);
    value(&term).zip(value("tidewater_standby_block"))
}

#[test]
fn only_this_ledgers_standby_counts() {
    let deployment = fixtures::deployment(2).id;
    let metrics = format!(
        "tidewater_standby_block 40.0\n\
         tidewater_standby_term{{deployment=\"{deployment}\",ledger=\"1\"}} 1800000000000001\n"
    );
    let last = |ledger| last_block(&metrics, (deployment, wire::LedgerId(ledger)));
    assert_eq!([last(1), last(2)], [Some((1_800_000_000_000_001, 40)), None]);
}
