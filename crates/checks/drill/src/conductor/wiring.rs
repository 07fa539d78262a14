//! A cluster founded for a drill, and what is being done to its processes at this moment.
//!
//! Events may overlap, so none undoes anything itself. Each is put in force or taken out, and
//! every process is then brought to the state that all those in force add up to.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::path::Path;

use cluster::{Cluster, Plan, Process};
use faults::{Conditions, Hindered, Hindrance, Switch};
use host::Host;
use wire::{KEYS, LedgerId, QUORUM, ReplicaId};

use crate::Result;
use crate::measure::Link;
use crate::scenario::{Happening, Outage, Scenario};

/// An event that is in force, and the replicas that it chose.
#[derive(Clone)]
pub struct InForce {
    pub what: Happening,
    pub victims: Vec<Process>,
}

pub struct Wiring {
    pub cluster: Cluster,
    scenario: Scenario,
    switches: BTreeMap<Process, Switch>,
    /// For the traders and reporters of this process.
    pub traders: Switch,
}

impl Wiring {
    /// Founds the cluster, and gives each of its processes a line to this one.
    pub async fn found(
        scenario: &Scenario,
        folder: &Path,
        program: &Path,
        untimed: bool,
    ) -> Result<Self> {
        let collateral_ledgers = scenario.population.ledger_share.len() as u16;
        let (markets, protocol, overtime) = (vec![], scenario.protocol, scenario.overtime);
        let plan = Plan {
            collateral_ledgers,
            markets,
            protocol,
            overtime,
            drill: true,
            observers: wire::OBSERVERS_MIN,
            ..Plan::default()
        };
        let cluster = Cluster::found(folder, &plan, program)?;
        let traders = Switch::new(Conditions::default());
        let mut wiring =
            Self { cluster, scenario: scenario.clone(), switches: BTreeMap::new(), traders };
        let relays =
            (0..scenario.honest_relays.max(1) + scenario.hostile_relays.len()).map(Process::Relay);
        let site = wiring.cluster.site();
        for process in
            site.replicas().chain(site.observers()).chain(site.feed_servers()).chain(relays)
        {
            let mut switch = Switch::new(Conditions::default());
            let line = format!("--drill={}", switch.listen(&Host::real()).await?);
            // An untimed drill may share a full machine, on which they would get no time at all.
            let yields = matches!(process, Process::Observer(..)) && !untimed;
            let background = yields.then(|| "--background".to_owned());
            wiring.cluster.set_arguments(process, [line].into_iter().chain(background));
            wiring.switches.insert(process, switch);
        }
        wiring.set_conditions(&[]);
        Ok(wiring)
    }

    /// The honest relays come first. Loading needs one, even if the scenario has none.
    pub fn honest_relays(&self) -> usize {
        self.scenario.honest_relays.max(1)
    }

    pub fn hostile_relays(&self) -> impl Iterator<Item = Process> + use<> {
        (self.honest_relays()..).take(self.scenario.hostile_relays.len()).map(Process::Relay)
    }

    /// Brings every process to the state that `in_force` calls for.
    pub fn apply(&self, in_force: &[InForce]) -> Result<()> {
        self.set_conditions(in_force);
        let dead = victims(in_force, |outage| matches!(outage, Outage::Kill(_)));
        let paused = paused(in_force);
        self.cluster.kill_all(dead.iter().copied());
        let started = self.cluster.started();
        let site = self.cluster.site();
        let all = site.replicas().chain(site.observers()).chain(site.feed_servers());
        for process in all.filter(|it| !dead.contains(it)) {
            if !started.contains(&process) {
                self.cluster.start(process)?;
            }
            match paused.contains(&process) {
                true => self.cluster.pause(process),
                false => self.cluster.resume(process),
            }
        }
        Ok(())
    }

    /// The links that lack an unhindered honest relay, or a majority at either end.
    pub fn hindered_links(&self, in_force: &[InForce]) -> BTreeSet<Link> {
        let mut links: BTreeSet<_> =
            hindered(in_force).into_iter().flat_map(|it| it.links).collect();
        let absent = absent(in_force);
        for ledger in self.cluster.site().deployment().ledger_ids() {
            let lost =
                absent.iter().filter(|it| matches!(it, Process::Replica(id, _) if *id == ledger));
            if KEYS - lost.count() < QUORUM || self.scenario.honest_relays == 0 {
                links.extend(self.scenario.links_of(ledger));
            }
        }
        links
    }

    fn set_conditions(&self, in_force: &[InForce]) {
        self.traders.set(self.conditions(None, in_force));
        for (process, switch) in &self.switches {
            switch.set(self.conditions(Some(*process), in_force));
        }
    }

    fn conditions(&self, process: Option<Process>, in_force: &[InForce]) -> Conditions {
        let mut conditions = Conditions { rtt: self.scenario.rtt.into(), ..Conditions::default() };
        if let Some(Process::Relay(index)) = process {
            let hostile = index.checked_sub(self.honest_relays());
            conditions.hostility = hostile.map(|index| self.scenario.hostile_relays[index]);
            conditions.hindered = hindered(in_force);
        }
        for InForce { what, victims } in in_force {
            let inside = process.is_some_and(|process| victims.contains(&process));
            match what {
                Happening::Replicas { outage: Outage::Partition, .. } => {
                    let across =
                        self.cluster.site().replicas().filter(|it| victims.contains(it) != inside);
                    conditions.unreachable.extend(across.flat_map(|it| self.addresses(it)));
                }
                Happening::Replicas { outage: Outage::ClockStep { micros }, .. } if inside => {
                    conditions.clock_step_micros =
                        conditions.clock_step_micros.saturating_add(*micros);
                }
                Happening::Replicas { outage: Outage::SlowLink { bits_per_second }, .. }
                    if inside =>
                {
                    let caps = conditions.slowness.uplink.into_iter();
                    conditions.slowness.uplink =
                        caps.chain(NonZeroU64::new(*bits_per_second)).min();
                }
                Happening::Replicas { outage: Outage::SlowDisk { sync }, .. } if inside => {
                    conditions.slowness.sync = conditions.slowness.sync.max((*sync).into());
                }
                _ => {}
            }
        }
        conditions
    }

    fn addresses(&self, process: Process) -> Vec<String> {
        let Process::Replica(LedgerId(ledger), ReplicaId(seat)) = process else { return vec![] };
        let ledger = &self.cluster.site().deployment().ledgers[usize::from(ledger)];
        let replica = &ledger.replicas[usize::from(seat)];
        vec![replica.peer_address.clone(), replica.client_address.clone()]
    }
}

/// The replicas that are killed, paused or cut off.
pub fn absent(in_force: &[InForce]) -> BTreeSet<Process> {
    use Outage::*;
    victims(in_force, |outage| matches!(outage, Stall | Kill(_) | Pause | Partition))
}

pub fn paused(in_force: &[InForce]) -> BTreeSet<Process> {
    victims(in_force, |outage| matches!(outage, Outage::Pause | Outage::Stall))
}

fn victims(in_force: &[InForce], of: impl Fn(Outage) -> bool) -> BTreeSet<Process> {
    let chosen =
        |it: &&InForce| matches!(it.what, Happening::Replicas { outage, .. } if of(outage));
    in_force.iter().filter(chosen).flat_map(|it| it.victims.clone()).collect()
}

fn hindered(in_force: &[InForce]) -> Vec<Hindered> {
    let hindered = |it: &InForce| {
        let (links, by) = match &it.what {
            Happening::RelayLag { links, lag } => (links, Hindrance::Lag((*lag).into())),
            Happening::RelayStop { links } => (links, Hindrance::Stop),
            Happening::RelayThrottle { links, mbit_s } => {
                (links, Hindrance::Throttle((mbit_s * 1e6) as u64))
            }
            _ => return None,
        };
        Some(Hindered { links: links.clone(), by })
    };
    in_force.iter().filter_map(hindered).collect()
}
