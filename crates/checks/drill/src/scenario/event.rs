//! A scenario's timed events, and how each is written.

use std::ops::Range;
use std::time::Duration;

use serde::Deserialize;
use wire::{KEYS, LedgerId, MARKETS_MAX, Span};

use super::Scenario;
use super::read::{self, AGEING_MAX, COUNT_MAX, TrafficKeys, duration, positive_duration};
use super::table::{Result, Table};

/// A drill's cluster has this many observers for each ledger, and as many feed servers for the venue.
const SERVERS: usize = wire::OBSERVERS_MIN;

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    pub at: Duration,
    /// When it is undone or complete.
    pub until: Duration,
    pub what: Happening,
}

#[derive(Clone, Debug, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Happening {
    PriceMove {
        percent: f64,
        over: Duration,
        moved: Moved,
    },
    Breach {
        accounts: u64,
        expiring_in: Option<Duration>,
    },
    Traffic(TrafficKeys),
    RelayLag {
        links: Links,
        lag: Duration,
    },
    RelayStop {
        links: Links,
    },
    RelayThrottle {
        links: Links,
        mbit_s: f64,
    },
    Backlog {
        links: Links,
        proofs: u64,
    },
    /// Something is done to some of a ledger's replicas, observers or feed servers.
    Replicas {
        ledger: LedgerId,
        replicas: Replicas,
        outage: Outage,
    },
}

/// The prices that a move takes with it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Moved {
    /// By place, the busiest being 0.
    pub markets: Range<usize>,
    /// The ledgers whose assets move.
    pub ledgers: Vec<LedgerId>,
}

/// One-way links, each as its source and destination.
pub type Links = Vec<(LedgerId, LedgerId)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replicas {
    Voters { leader: bool, followers: usize },
    Observers(usize),
    FeedServers(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Outage {
    /// A pause of every follower.
    Stall,
    Kill(Disk),
    Pause,
    Partition,
    ClockStep {
        micros: i64,
    },
    SlowLink {
        bits_per_second: u64,
    },
    SlowDisk {
        sync: Duration,
    },
    /// They run for this much of the time.
    SlowProcessor {
        percent: u32,
    },
}

/// What a killed replica comes back with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    Kept,
    Old,
    Empty,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    PriceMove,
    Breach,
    Traffic,
    RelayLag,
    RelayStop,
    RelayThrottle,
    Backlog,
    Stall,
    Kill,
    Pause,
    Partition,
    ClockStep,
    SlowLink,
    SlowDisk,
    SlowProcessor,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Direction {
    Both,
    ToVenue,
    FromVenue,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Prices {
    Markets,
    Collateral,
    All,
}

impl Event {
    /// Its `kind`, as a scenario writes it.
    pub fn kind(&self) -> &'static str {
        match &self.what {
            Happening::Replicas { outage, .. } => outage.into(),
            other => other.into(),
        }
    }

    pub fn is_in_force(&self, time: Duration) -> bool {
        (self.at..self.until).contains(&time)
    }
}

pub(super) fn add_all(scenario: &mut Scenario, tables: Vec<Table>, scale: f64) -> Result<()> {
    let mut read = vec![];
    for table in tables {
        let mut reader = Reader { table, scenario, scale };
        read.push((reader.event()?, reader.table));
    }
    read.sort_by_key(|(event, _)| event.at);
    scenario.events = read.iter().map(|(event, _)| event.clone()).collect();
    let mut markets = scenario.population.markets;
    for (event, table) in &read {
        match event.what {
            Happening::Backlog { .. } => {
                let held = scenario.holds_at(event.at).next().is_some();
                table.check("at", held, "must fall within a relay_stop or a stall")?;
            }
            Happening::Breach { .. } => {
                markets += 1;
                table.check("kind", markets <= MARKETS_MAX, "needs one market too many")?;
            }
            _ => {}
        }
    }
    Ok(())
}

struct Reader<'a, 's> {
    table: Table<'a>,
    scenario: &'s Scenario,
    scale: f64,
}

impl Reader<'_, '_> {
    fn event(&mut self) -> Result<Event> {
        let at = self.table.get_as("at", duration)?;
        let kind = self.table.get("kind")?.ok_or_else(|| self.table.error("kind", "is missing"))?;
        let end = self.scenario.duration;
        let lasts = match kind {
            Kind::PriceMove => self.table.get_as("over", duration)?.unwrap_or_default(),
            Kind::Breach => self.table.get_as("within", duration)?.unwrap_or_default(),
            Kind::Backlog => Duration::ZERO,
            _ => self.table.get_as("for", positive_duration)?.unwrap_or(end),
        };
        let what = self.happening(kind, at.unwrap_or_default(), lasts)?;
        self.table.finish()?;
        let at = self.table.required("at", at)?;
        let early = format_args!("must be before the drill ends at {}", Span::from(end));
        self.table.check("at", at < end, early)?;
        Ok(Event { at, until: end.min(at + lasts), what })
    }

    fn happening(&mut self, kind: Kind, at: Duration, lasts: Duration) -> Result<Happening> {
        Ok(match kind {
            Kind::PriceMove => {
                let moved = self.moved()?;
                let percent = self.table.number("percent", -99.9..=10_000.0)?;
                let percent = self.table.required("percent", percent)?;
                Happening::PriceMove { percent, over: lasts, moved }
            }
            Kind::Breach => {
                let expiring_in = self.expiring_in(at)?;
                Happening::Breach { accounts: self.count("accounts")?, expiring_in }
            }
            Kind::Traffic => Happening::Traffic(read::traffic(&mut self.table, self.scale)?),
            Kind::RelayLag => {
                let (links, lag) = (self.links()?, self.table.get_as("lag", duration)?);
                Happening::RelayLag { links, lag: self.table.required("lag", lag)? }
            }
            Kind::RelayStop => Happening::RelayStop { links: self.links()? },
            Kind::RelayThrottle => {
                let (links, cap) = (self.links()?, self.table.number("mbit_s", 0.001..=1e6)?);
                Happening::RelayThrottle { links, mbit_s: self.table.required("mbit_s", cap)? }
            }
            Kind::Backlog => {
                Happening::Backlog { links: self.links()?, proofs: self.count("proofs")? }
            }
            Kind::Stall => self.on_replicas(Outage::Stall)?,
            Kind::Kill => {
                let disk = self.table.get("disk")?.unwrap_or(Disk::Kept);
                self.on_replicas(Outage::Kill(disk))?
            }
            Kind::Pause => self.on_replicas(Outage::Pause)?,
            Kind::Partition => self.on_replicas(Outage::Partition)?,
            Kind::ClockStep => {
                let by = self.table.get_as("by", signed_micros)?;
                self.set_by("by", by.map(|micros| Outage::ClockStep { micros }))?
            }
            Kind::SlowLink => {
                let cap = self.table.number("mbit_s", 0.001..=1e6)?;
                let slow = |it: f64| Outage::SlowLink { bits_per_second: (it * 1e6) as u64 };
                self.set_by("mbit_s", cap.map(slow))?
            }
            Kind::SlowDisk => {
                let sync = self.table.get_as("sync", positive_duration)?;
                self.set_by("sync", sync.map(|sync| Outage::SlowDisk { sync }))?
            }
            Kind::SlowProcessor => {
                let percent = self.table.number("percent", 1..=99)?;
                self.set_by("percent", percent.map(|percent| Outage::SlowProcessor { percent }))?
            }
        })
    }

    fn count(&mut self, key: &'static str) -> Result<u64> {
        let count = self.table.number(key, 1..=COUNT_MAX)?;
        Ok(read::scaled(self.table.required(key, count)?, self.scale).max(1))
    }

    fn expiring_in(&mut self, at: Duration) -> Result<Option<Duration>> {
        let protocol = self.scenario.protocol;
        let least = Duration::from(protocol.seizure_window)
            .max(read::life_min(&protocol).saturating_sub(AGEING_MAX + at));
        let life = self.table.get_as("expiring_in", duration)?;
        let cause = format_args!(
            "must be more than {}, or protocol.seizure_window must be shorter: the liens would \
             lapse before the breach",
            Span::from(least)
        );
        self.table.check("expiring_in", life.is_none_or(|life| life > least), cause).map(|()| life)
    }

    /// An `outage` that needs `key`. The other keys are read first, so that none passes for unknown.
    fn set_by(&mut self, key: &str, outage: Option<Outage>) -> Result<Happening> {
        let happening = self.on_replicas(outage.unwrap_or(Outage::Pause))?;
        self.table.required(key, outage).map(|_| happening)
    }

    fn on_replicas(&mut self, outage: Outage) -> Result<Happening> {
        let ledger = self.ledger()?;
        let replicas = match outage {
            Outage::Stall => Some(Replicas::Voters { leader: false, followers: KEYS - 1 }),
            _ => self.table.get_as("replicas", replicas)?,
        };
        let ledger = self.table.required("ledger", ledger)?;
        let replicas = self.table.required("replicas", replicas)?;
        let is_voters = matches!(replicas, Replicas::Voters { .. });
        let needs_voters = matches!(outage, Outage::Partition | Outage::Kill(Disk::Old));
        let cause = "must name voters, for a partition or an old disk";
        self.table.check("replicas", is_voters || !needs_voters, cause)?;
        let is_there = ledger == LedgerId::VENUE || !matches!(replicas, Replicas::FeedServers(_));
        self.table.check("replicas", is_there, "can name feed servers only at the venue")?;
        Ok(Happening::Replicas { ledger, replicas, outage })
    }

    fn ledger(&mut self) -> Result<Option<LedgerId>> {
        let scenario = self.scenario;
        self.table.get_as("ledger", |name: String| scenario.ledger_named(&name))
    }

    fn links(&mut self) -> Result<Links> {
        let only = self.ledger()?.filter(|ledger| *ledger != LedgerId::VENUE);
        let direction = self.table.get("direction")?.unwrap_or(Direction::Both);
        let mut links = self.scenario.links_of(only.unwrap_or(LedgerId::VENUE));
        links.retain(|(source, _)| match direction {
            Direction::Both => true,
            Direction::ToVenue => *source != LedgerId::VENUE,
            Direction::FromVenue => *source == LedgerId::VENUE,
        });
        Ok(links)
    }

    fn moved(&mut self) -> Result<Moved> {
        let what = self.table.get("what")?;
        let scenario = self.scenario;
        let count = scenario.population.markets;
        let only = self.table.get_as("only", |only: String| {
            let ledger = scenario.ledger_named(&only).ok().filter(|id| *id != LedgerId::VENUE);
            match (market_range(&only, count), ledger) {
                (Some(markets), _) if what != Some(Prices::Collateral) => {
                    Ok(Moved { markets, ledgers: vec![] })
                }
                (_, Some(ledger)) if what != Some(Prices::Markets) => {
                    Ok(Moved { markets: 0..0, ledgers: vec![ledger] })
                }
                _ => Err(format!(
                    "a range of markets within \"1-{count}\" or a collateral ledger's name, \
                     whichever `what` moves, not {only:?}"
                )),
            }
        })?;
        let volatile = scenario.population.collateral_ledgers().skip(1).collect();
        Ok(only.unwrap_or(match what.unwrap_or(Prices::Markets) {
            Prices::Markets => Moved { markets: 0..count, ledgers: vec![] },
            Prices::Collateral => Moved { markets: 0..0, ledgers: volatile },
            Prices::All => Moved { markets: 0..count, ledgers: volatile },
        }))
    }
}

fn market_range(text: &str, count: usize) -> Option<Range<usize>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let (first, last): (usize, usize) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
    (1 <= first && first <= last && last <= count).then(|| first - 1..last)
}

fn replicas(text: String) -> Result<Replicas, String> {
    let count = |prefix, most| {
        let count = text.strip_prefix(prefix).and_then(|count| count.trim().parse().ok());
        count.filter(|count| (1..=most).contains(count))
    };
    let voters = |leader, followers| Replicas::Voters { leader, followers };
    let named = match text.as_str() {
        "leader" => Some(voters(true, 0)),
        "all" => Some(voters(true, KEYS - 1)),
        _ => (count("leader+", KEYS - 1).map(|it| voters(true, it)))
            .or(count("followers:", KEYS - 1).map(|it| voters(false, it)))
            .or(count("observers:", SERVERS).map(Replicas::Observers))
            .or(count("feed_servers:", SERVERS).map(Replicas::FeedServers)),
    };
    named.ok_or_else(|| {
        format!(
            "\"leader\", \"all\", \"leader+N\" or \"followers:N\" with N from 1 to 4, or \
             \"observers:N\" or \"feed_servers:N\" with 1 or 2, not {text:?}"
        )
    })
}

fn signed_micros(text: String) -> Result<i64, String> {
    let sign = if text.starts_with('-') { -1 } else { 1 };
    let size = text.strip_prefix(['-', '+']).unwrap_or(&text).trim().parse::<Span>().ok();
    let micros = size.and_then(|size| i64::try_from(size.0).ok());
    let micros =
        micros.ok_or_else(|| format!("a duration such as \"2h\" or \"-40s\", not {text:?}"));
    Ok(sign * micros?)
}
