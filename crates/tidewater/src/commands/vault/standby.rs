//! Holds back a signer's signature until a standby has the redemption, so that a restore cannot lose it.

use std::collections::BTreeMap;
use std::time::Duration;

use client::At;
use ureq::Agent;
use vault::{Error, Round};
use wire::{Action, GateView, SlotPurpose};

const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

pub struct Standby {
    agent: Agent,
    url: String,
    /// The block in which each redemption that has a slot was first seen, by its id.
    seen: BTreeMap<u64, u64>,
}

impl Standby {
    /// `address` is where its metrics are. Whoever falsified those could only lift this wait.
    pub fn new(address: &str) -> Self {
        let config = Agent::config_builder().proxy(None).max_redirects(0);
        let agent = config.timeout_global(Some(ANSWER_TIME_MAX)).build().into();
        Self { agent, url: format!("http://{address}/metrics"), seen: BTreeMap::new() }
    }

    /// Takes out of `round` each payment that the standby may lack.
    pub fn hold_back(&mut self, At { at, value: gate }: &At<Box<GateView>>, round: &mut Round) {
        let ids = gate.slots.iter().filter_map(|it| it.purpose.redemption()).map(|it| it.id);
        self.seen = ids.map(|id| (id, self.seen.get(&id).copied().unwrap_or(at.number))).collect();
        let needed = |action: &Action| match action {
            Action::Endorse { purpose, .. } => {
                SlotPurpose::redemption(purpose).map(|it| self.seen[&it.id])
            }
            _ => None,
        };
        if round.actions.iter().any(|it| needed(it).is_some()) {
            let (held, count) = (self.block(), round.actions.len());
            round.actions.retain(|it| needed(it) <= held);
            if round.actions.len() < count {
                round
                    .problems
                    .push(Error::NotReady("the standby is down, or lacks a withdrawal".into()));
            }
        }
    }

    fn block(&self) -> Option<u64> {
        let text = self.agent.get(&self.url).call().ok()?.body_mut().read_to_string().ok()?;
        let value = text.lines().find_map(|it| it.strip_prefix("tidewater_standby_block "))?;
        value.parse::<f64>().ok().map(|it| it as u64)
    }
}
