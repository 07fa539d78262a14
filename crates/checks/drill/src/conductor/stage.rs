//! Stages the events that happen to processes and links, each at its time.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::mem::discriminant;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use client::Client;
use cluster::{Process, Site};
use futures::future::join_all;
use host::Host;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};
use wire::{KEYS, LedgerId, QUORUM, ReplicaId, ReplicaStatus, Role, Span};

use super::wiring::{InForce, Wiring, absent, paused};
use super::{Ground, Setup, disks};
use crate::measure::{NEVER, UsageMeter, stolen_time};
use crate::report::Staged;
use crate::scenario::{Disk, Event, Happening, Outage, Replicas, Scenario};
use crate::{Error, Result};

/// An old disk is at least this old, and copying it starts this long before the kill.
const OLD: Duration = Duration::from_secs(5);
const COPY_AHEAD: Duration = Duration::from_secs(10);
/// How long replicas get to say who leads, beside the round trips.
const STATUS_WITHIN: Duration = Duration::from_millis(150);
/// How long a restarted replica is waited for, once no event is in force.
const REJOIN_WITHIN: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(100);
/// Linux's default for a quota of processor time.
const QUOTA_PERIOD: Duration = Duration::from_millis(100);

pub struct Stage {
    scenario: Scenario,
    site: Site,
    /// `None` on a cluster that the drill did not found.
    wiring: Option<Arc<Wiring>>,
    founded: Instant,
    client: Client,
    /// By their places in the scenario. It is held while processes are brought in line with it.
    in_force: tokio::sync::Mutex<BTreeMap<usize, InForce>>,
    last_leaders: Mutex<BTreeMap<LedgerId, Process>>,
    staged: Mutex<Staged>,
}

impl Stage {
    /// Founds and starts the cluster, unless it is running.
    pub async fn set(scenario: &Scenario, setup: &Setup) -> Result<Self> {
        let Setup { ground, untimed, progress, .. } = setup;
        let (site, wiring) = match ground {
            Ground::Running(site) => (site.clone(), None),
            Ground::Found { folder, program } => {
                progress("founding a cluster");
                let wiring = Wiring::found(scenario, folder, program, *untimed).await?;
                (wiring.cluster.site().clone(), Some(Arc::new(wiring)))
            }
        };
        let client = Client::new(Host::real(), site.deployment().clone());
        let (in_force, last_leaders, staged) = Default::default();
        let stage = Self {
            scenario: scenario.clone(),
            site,
            wiring,
            founded: Instant::now(),
            client,
            in_force,
            last_leaders,
            staged,
        };
        if let Some(wiring) = &stage.wiring {
            for (place, ledger) in stage.old_disks() {
                for replica in seats(ledger) {
                    disks::copy(&stage.site.data(replica), &stage.founding_copy(place, replica))?;
                }
            }
            wiring.cluster.start_core(wiring.honest_relays())?;
            wiring.cluster.ready().await?;
        }
        Ok(stage)
    }

    pub fn site(&self) -> &Site {
        &self.site
    }

    /// `host`, on the same side of every partition as the majority, and as far away as the rest.
    pub fn traders_host(&self, host: Host) -> Result<Host> {
        let Some(wiring) = &self.wiring else { return Ok(host) };
        Ok(wiring.traders.hooks(self.site.deployment())?.decorate(host))
    }

    pub fn start_hostile_relays(&self) -> Result<()> {
        let Some(wiring) = &self.wiring else { return Ok(()) };
        Ok(wiring.hostile_relays().try_for_each(|relay| wiring.cluster.start(relay))?)
    }

    /// How long from now measuring can start, with even the founding disks old enough.
    pub fn lead_in(&self) -> Duration {
        let first =
            self.old_disks().next().map_or(OLD, |(place, _)| self.scenario.events[place].at);
        OLD.saturating_sub(first + self.founded.elapsed())
    }

    /// Returns when a process ends that no event killed.
    pub async fn death(&self) -> cluster::Error {
        let Some(wiring) = &self.wiring else { return pending().await };
        loop {
            match wiring.cluster.check() {
                Ok(()) => sleep(5 * POLL).await,
                Err(death) => return death,
            }
        }
    }

    /// Stages every event, and returns when all are over and the killed replicas are back.
    pub async fn play(&self, start: Instant) -> Staged {
        let is_staged_here = |event: &&Event| {
            use Happening::*;
            matches!(
                event.what,
                RelayLag { .. } | RelayStop { .. } | RelayThrottle { .. } | Replicas { .. }
            )
        };
        let events =
            self.scenario.events.iter().enumerate().filter(|(_, event)| is_staged_here(event));
        let play = async |(place, event): (usize, &Event)| {
            if let Err(error) = self.play_event(place, event, start).await {
                let trouble = format!("the {} at {}: {error}", event.kind(), Span::from(event.at));
                self.staged.lock().troubles.push(trouble);
            }
        };
        tokio::join!(self.begin(start), join_all(events.map(play)));
        std::mem::take(&mut self.staged.lock())
    }

    /// Sets the relays as the scenario has them, and meters the processes until the end.
    async fn begin(&self, start: Instant) {
        sleep_until(start).await;
        let Some(wiring) = &self.wiring else {
            if !self.scenario.rtt.is_zero() || !self.scenario.hostile_relays.is_empty() {
                let trouble = "rtt and hostile relays need a cluster that the drill founds";
                self.staged.lock().troubles.push(trouble.into());
            }
            return;
        };
        if self.scenario.honest_relays == 0 {
            wiring.cluster.kill(Process::Relay(0));
            self.note_hindrances(wiring.hindered_links(&[]), Duration::ZERO);
        }
        let (mut meters, duration) =
            (BTreeMap::<String, UsageMeter>::new(), self.scenario.duration);
        let samples = duration.as_secs().clamp(4, 3_600) as u32;
        sleep_until(start).await;
        let stolen_before = stolen_time();
        for time in (0..=samples).map(|sample| duration * sample / samples) {
            sleep_until(start + time).await;
            meters.entry("drill".into()).or_default().sample(
                std::process::id(),
                None,
                time,
                duration,
            );
            for process in wiring.cluster.started() {
                let (pid, data) = (wiring.cluster.pid(process), self.site.data(process));
                let meter = meters.entry(self.site.name(process)).or_default();
                pid.inspect(|pid| meter.sample(*pid, Some(&data), time, duration));
            }
        }
        let stolen = stolen_time().zip(stolen_before).map(|(now, then)| now.saturating_sub(then));
        let mut staged = self.staged.lock();
        staged.stolen_cores = stolen.map(|it| it.div_duration_f64(duration));
        staged.usage = meters.into_iter().map(|(name, it)| (name, it.usage())).collect();
    }

    async fn play_event(&self, place: usize, event: &Event, start: Instant) -> Result<()> {
        let unfounded = || Error::Stopped("it needs a cluster that the drill founds".into());
        let wiring = self.wiring.as_ref().ok_or_else(unfounded)?;
        let copies = self.copy_disks(place, event, start).await?;
        sleep_until(start + event.at).await;
        let victims = self.choose(place, event, start + (event.at + event.until) / 2).await;
        let in_force = InForce { what: event.what.clone(), victims: victims.clone() };
        self.change(wiring, start, |all| drop(all.insert(place, in_force))).await?;
        let disk = match event.what {
            Happening::Replicas { outage: Outage::Kill(disk), .. } => Some(disk),
            _ => None,
        };
        let swapped = self.swap_disks(place, disk, &victims, copies).await;
        if let Happening::Replicas { outage: Outage::SlowProcessor { percent }, .. } = event.what {
            _ = tokio::time::timeout_at(
                start + event.until,
                self.throttle(wiring, &victims, percent),
            )
            .await;
        }
        sleep_until(start + event.until).await;
        self.change(wiring, start, |all| drop(all.remove(&place))).await?;
        swapped?;
        if disk.is_some() && matches!(victims[..], [Process::Replica(..), ..]) {
            let restarted = Instant::now();
            join_all(victims.iter().map(|victim| self.await_rejoin(*victim, start)))
                .await
                .into_iter()
                .collect::<Result<()>>()?;
            let mut staged = self.staged.lock();
            staged.rejoin_max = staged.rejoin_max.max(Some(restarted.elapsed()));
        }
        Ok(())
    }

    /// Lets `victims` run for only a part of each period, as a container's quota does.
    async fn throttle(&self, wiring: &Wiring, victims: &[Process], percent: u32) {
        loop {
            victims.iter().for_each(|it| wiring.cluster.pause(*it));
            sleep(QUOTA_PERIOD * (100 - percent) / 100).await;
            let all = self.in_force.lock().await;
            let held = paused(&Vec::from_iter(all.values().cloned()));
            victims
                .iter()
                .filter(|it| !held.contains(it))
                .for_each(|it| wiring.cluster.resume(*it));
            drop(all);
            sleep(QUOTA_PERIOD * percent / 100).await;
        }
    }

    async fn change(
        &self,
        wiring: &Arc<Wiring>,
        start: Instant,
        change: impl FnOnce(&mut BTreeMap<usize, InForce>),
    ) -> Result<()> {
        let mut all = self.in_force.lock().await;
        change(&mut all);
        let (wiring, in_force): (_, Vec<_>) = (wiring.clone(), all.values().cloned().collect());
        self.note_hindrances(wiring.hindered_links(&in_force), start.elapsed());
        spawn_blocking(move || wiring.apply(&in_force)).await.map_err(std::io::Error::from)?
    }

    fn note_hindrances(&self, hindered: BTreeSet<crate::measure::Link>, now: Duration) {
        let mut staged = self.staged.lock();
        for link in self.scenario.links_of(LedgerId::VENUE) {
            let spans = staged.hindrances.entry(link).or_default();
            match (spans.last_mut().filter(|span| span.end == NEVER), hindered.contains(&link)) {
                (None, true) => spans.push(now..NEVER),
                (Some(open), false) => open.end = now,
                _ => {}
            }
        }
    }

    /// The replicas that an event names. Followers that nothing else holds are taken first.
    async fn choose(&self, place: usize, event: &Event, deadline: Instant) -> Vec<Process> {
        let Happening::Replicas { ledger, replicas, .. } = event.what else { return vec![] };
        let (leader, followers) = match replicas {
            Replicas::Voters { leader, followers } => (leader, followers),
            Replicas::Observers(count) => {
                let is_own = |it: &Process| matches!(it, Process::Observer(of, _) if *of == ledger);
                return self.in_turn(self.site.observers().filter(is_own), place, count);
            }
            Replicas::FeedServers(count) => {
                return self.in_turn(self.site.feed_servers(), place, count);
            }
        };
        let mut others: Vec<_> = seats(ledger).collect();
        if usize::from(leader) + followers == KEYS {
            return others;
        }
        let leading = self.leader(ledger, deadline).await;
        let absent = self.absent().await;
        others.shuffle(&mut SmallRng::seed_from_u64(self.scenario.seed.wrapping_add(place as u64)));
        others.sort_by_key(|replica| absent.contains(replica));
        let leading = leading.unwrap_or(others[0]);
        others.retain(|replica| *replica != leading);
        others.truncate(followers);
        leader.then_some(leading).into_iter().chain(others).collect()
    }

    /// So many of the `servers`. Each event that names the same ones begins with the next.
    fn in_turn(
        &self,
        servers: impl Iterator<Item = Process>,
        place: usize,
        count: usize,
    ) -> Vec<Process> {
        let named = |event: &Event| match event.what {
            Happening::Replicas { ledger, replicas, .. } => Some((ledger, discriminant(&replicas))),
            _ => None,
        };
        let events = &self.scenario.events;
        let earlier =
            events[..place].iter().filter(|it| named(it) == named(&events[place])).count();
        Vec::from_iter(servers).into_iter().cycle().skip(earlier).take(count).collect()
    }

    /// Who leads `ledger`. If nobody can, or nobody does by `deadline`, who was last seen to.
    async fn leader(&self, ledger: LedgerId, deadline: Instant) -> Option<Process> {
        loop {
            let leaders =
                self.statuses(ledger).await.into_iter().filter(|it| it.role == Role::Leader);
            if let Some(status) = leaders.max_by_key(|it| it.term) {
                let leader = Process::Replica(ledger, status.replica);
                self.last_leaders.lock().insert(ledger, leader);
                return Some(leader);
            }
            let absent = self.absent().await;
            let present = seats(ledger).filter(|replica| !absent.contains(replica)).count();
            if present < QUORUM || Instant::now() >= deadline {
                return self.last_leaders.lock().get(&ledger).copied();
            }
            sleep(POLL / 4).await;
        }
    }

    async fn absent(&self) -> BTreeSet<Process> {
        absent(&self.in_force.lock().await.values().cloned().collect::<Vec<_>>())
    }

    async fn statuses(&self, ledger: LedgerId) -> Vec<ReplicaStatus> {
        let statuses = self.client.ledgers()[ledger.index()].statuses(STATUS_WITHIN).await;
        statuses.into_iter().flatten().collect()
    }

    /// The `kill` events with old disks, and their ledgers.
    fn old_disks(&self) -> impl Iterator<Item = (usize, LedgerId)> {
        self.scenario.events.iter().enumerate().filter_map(|(place, event)| match event.what {
            Happening::Replicas { ledger, outage: Outage::Kill(Disk::Old), .. } => {
                Some((place, ledger))
            }
            _ => None,
        })
    }

    fn founding_copy(&self, place: usize, replica: Process) -> PathBuf {
        disks::copy_path(&self.site, replica, &format!("founding-{place}"))
    }

    /// Copies the disks of the replicas that an event would choose now, if it wants old ones.
    /// Any other that it chooses comes back as it was founded.
    async fn copy_disks(
        &self,
        place: usize,
        event: &Event,
        start: Instant,
    ) -> Result<BTreeMap<Process, PathBuf>> {
        let mut copies = BTreeMap::new();
        let young = (start + event.at).checked_sub(OLD).unwrap_or(self.founded);
        if self.old_disks().any(|(old, _)| old == place) {
            sleep_until(young.checked_sub(COPY_AHEAD - OLD).unwrap_or(young)).await;
            for replica in self.choose(place, event, young).await {
                let (from, to) = (
                    self.site.data(replica),
                    disks::copy_path(&self.site, replica, &format!("old-{place}")),
                );
                let copy = spawn_blocking(move || disks::copy(&from, &to).map(|()| to));
                if let Ok(Ok(Ok(copy))) = tokio::time::timeout_at(young, copy).await
                    && Instant::now() <= young
                {
                    copies.insert(replica, copy);
                }
            }
        }
        Ok(copies)
    }

    async fn swap_disks(
        &self,
        place: usize,
        disk: Option<Disk>,
        victims: &[Process],
        mut copies: BTreeMap<Process, PathBuf>,
    ) -> Result<()> {
        for &victim in victims.iter().filter(|_| disk.is_some_and(|disk| disk != Disk::Kept)) {
            let old =
                || copies.remove(&victim).unwrap_or_else(|| self.founding_copy(place, victim));
            let (folder, with) = (self.site.data(victim), (disk == Some(Disk::Old)).then(old));
            let swap = spawn_blocking(move || disks::replace(&folder, with.as_deref()));
            swap.await.map_err(std::io::Error::from)??;
        }
        Ok(())
    }

    /// Waits until a restarted replica is sound, and has caught up with where its ledger was.
    async fn await_rejoin(&self, replica: Process, start: Instant) -> Result<()> {
        let Process::Replica(ledger, seat) = replica else { return Ok(()) };
        let mut newest = u64::MAX;
        while start.elapsed() < self.scenario.duration + REJOIN_WITHIN {
            let statuses = self.statuses(ledger).await;
            let sound = |it: &&ReplicaStatus| {
                matches!(it.role, Role::Leader | Role::Follower) && it.leader.is_some()
            };
            if statuses
                .iter()
                .filter(sound)
                .any(|it| it.replica == seat && it.executed.number >= newest)
            {
                return Ok(());
            }
            newest = statuses
                .iter()
                .filter(|it| it.role == Role::Leader)
                .map(|it| it.executed.number)
                .max()
                .unwrap_or(u64::MAX);
            sleep(POLL).await;
        }
        Err(Error::Stopped(format!("{} never came back", self.site.name(replica))))
    }
}

fn seats(ledger: LedgerId) -> impl Iterator<Item = Process> {
    (0..KEYS as u8).map(move |seat| Process::Replica(ledger, ReplicaId(seat)))
}
