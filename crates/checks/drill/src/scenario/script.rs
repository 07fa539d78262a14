//! What a scenario asks for at each moment. Every machine works this out alike from the file.

use std::time::Duration;

use wire::LedgerId;

use super::{Event, Happening, Links, Moved, Outage, Scenario, Traffic, read};

/// How long a backlog takes to send, unless what holds it up ends sooner.
const BACKLOG_SENDING: Duration = Duration::from_secs(15);

/// A time in which the traffic does not change.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stretch {
    pub from: Duration,
    pub until: Duration,
    pub traffic: Traffic,
}

/// A `breach` event. Its accounts are long in a market of their own, whose price falls.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Breach {
    pub at: Duration,
    pub until: Duration,
    pub accounts: u64,
    pub expiring_in: Option<Duration>,
}

/// A `backlog` event's operations on one link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Backlog {
    pub from: Duration,
    pub over: Duration,
    /// The collateral ledger.
    pub ledger: LedgerId,
    pub to_venue: bool,
    pub proofs: u64,
}

impl Breach {
    /// How far the price has fallen when the first and the last accounts breach. The two are so
    /// close that the first is still short of bankruptcy at the end.
    const FALLS: [f64; 2] = [0.175, 0.195];
    /// The price stays this far ahead of the accounts, to cover fees and wandering collateral.
    const LEAD: f64 = 0.004;

    /// The fall that puts in breach the account `share` of the way through the event.
    pub fn fall_at_share(share: f64) -> f64 {
        Self::FALLS[0] + share * (Self::FALLS[1] - Self::FALLS[0])
    }

    /// The market's price at `time`, over its price at the start.
    pub fn factor(&self, time: Duration) -> f64 {
        if time < self.at {
            return 1.0;
        }
        1.0 - Self::LEAD - Self::fall_at_share(progress(time, self.at, self.until - self.at))
    }
}

impl Scenario {
    /// The measured time, cut wherever a `traffic` event starts or ends. Later events win.
    pub fn stretches(&self) -> Vec<Stretch> {
        let changes = || {
            self.events.iter().filter_map(|event| match &event.what {
                Happening::Traffic(keys) => Some((event, keys)),
                _ => None,
            })
        };
        let mut cuts: Vec<_> = changes().flat_map(|(event, _)| [event.at, event.until]).collect();
        cuts.extend([Duration::ZERO, self.duration]);
        cuts.sort();
        cuts.dedup();
        let stretch = |&[from, until]: &[Duration; 2]| {
            let in_force = changes().filter(|(event, _)| event.is_in_force(from));
            let traffic = in_force.fold(self.traffic, |traffic, (_, keys)| keys.over(traffic));
            Stretch { from, until, traffic }
        };
        cuts.array_windows().map(stretch).collect()
    }

    /// What the `price_move` events have made of market number `place` by `time`.
    pub fn market_factor(&self, place: usize, time: Duration) -> f64 {
        self.factor(time, |moved| moved.markets.contains(&place))
    }

    /// The same for `ledger`'s asset.
    pub fn asset_factor(&self, ledger: LedgerId, time: Duration) -> f64 {
        self.factor(time, |moved| moved.ledgers.contains(&ledger))
    }

    fn factor(&self, time: Duration, takes: impl Fn(&Moved) -> bool) -> f64 {
        let factors = self.events.iter().filter_map(|event| match &event.what {
            Happening::PriceMove { percent, over, moved } if takes(moved) && time >= event.at => {
                Some(1.0 + percent / 100.0 * progress(time, event.at, *over))
            }
            _ => None,
        });
        factors.product()
    }

    /// Whether it needs the price feed to itself, to move prices or to silence them.
    pub fn drives_prices(&self) -> bool {
        let moves =
            |it: &Event| matches!(it.what, Happening::PriceMove { .. } | Happening::Breach { .. });
        let silent = |it: &Stretch| it.traffic.price_updates_per_s == 0.0;
        self.events.iter().any(moves) || self.stretches().iter().any(silent)
    }

    pub fn breaches(&self) -> Vec<Breach> {
        let breach = |event: &Event| match event.what {
            Happening::Breach { accounts, expiring_in } => {
                Some(Breach { at: event.at, until: event.until, accounts, expiring_in })
            }
            _ => None,
        };
        self.events.iter().filter_map(breach).collect()
    }

    pub fn backlogs(&self) -> Vec<Backlog> {
        let mut backlogs = vec![];
        for event in &self.events {
            let Happening::Backlog { links, proofs } = &event.what else { continue };
            for link @ &(source, destination) in links {
                // What holds this very link up decides, if anything does.
                let holds =
                    self.holds_at(event.at).map(|(held, until)| (held.contains(link), until));
                let end = holds.max().map_or(event.at, |(_, until)| until);
                let room = end.saturating_sub(event.at + Duration::from_secs(1));
                backlogs.push(Backlog {
                    from: event.at,
                    over: room.min(BACKLOG_SENDING),
                    ledger: source.max(destination),
                    to_venue: destination == LedgerId::VENUE,
                    proofs: *proofs,
                });
            }
        }
        backlogs
    }

    /// For each `relay_stop` and `stall` in force at `time`: the links it holds up, and its end.
    pub(super) fn holds_at(&self, time: Duration) -> impl Iterator<Item = (Links, Duration)> {
        let in_force = self.events.iter().filter(move |event| event.is_in_force(time));
        in_force.filter_map(|event| match &event.what {
            Happening::RelayStop { links } => Some((links.clone(), event.until)),
            Happening::Replicas { ledger, outage: Outage::Stall, .. } => {
                Some((self.links_of(*ledger), event.until))
            }
            _ => None,
        })
    }

    /// The links that start or end at `ledger`.
    pub fn links_of(&self, ledger: LedgerId) -> Links {
        let peers = self.population.collateral_ledgers();
        let peers = peers.filter(|peer| ledger == LedgerId::VENUE || ledger == *peer);
        peers.flat_map(|peer| [(peer, LedgerId::VENUE), (LedgerId::VENUE, peer)]).collect()
    }

    pub(super) fn ledger_named(&self, name: &str) -> Result<LedgerId, String> {
        let ids = || [LedgerId::VENUE].into_iter().chain(self.population.collateral_ledgers());
        ids().find(|id| cluster::ledger_name(*id).eq_ignore_ascii_case(name)).ok_or_else(|| {
            let names: Vec<_> = ids().map(cluster::ledger_name).collect();
            format!("one of {}, not {name:?}", names.join(", "))
        })
    }

    /// The shortest life that a lock or top-up may leave.
    pub fn life_min(&self) -> Duration {
        read::life_min(&self.protocol)
    }
}

/// How much of something that starts `from` and takes `over` is done at `time`.
fn progress(time: Duration, from: Duration, over: Duration) -> f64 {
    if time >= from + over { 1.0 } else { time.saturating_sub(from).div_duration_f64(over) }
}
