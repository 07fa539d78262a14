//! The conductor: takes a drill from an empty folder, or a running cluster, to its report.

mod auditing;
mod commits;
mod disks;
mod lags;
mod listing;
mod observer;
mod oracle;
mod stage;
mod troupe;
mod wiring;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use client::Client;
use cluster::Site;
use host::Host;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};
use wire::{Key, Span, Stamp};

use self::observer::Observer;
use self::oracle::Oracle;
use self::stage::Stage;
use self::troupe::Troupe;
use crate::Result;
use crate::caller::Caller;
use crate::cue::{Board, Cue, Part, Word};
use crate::measure::Count;
use crate::report::{Findings, Progress, Report};
use crate::scenario::{Scenario, Source};
use crate::sender::{Post, Reach};

/// How long senders get to hear of the start, beside what their liens need.
const NOTICE: Duration = Duration::from_millis(500);
/// Once the senders are done, messages on their way are given up when none lands for this long.
const LANDING_QUIET: Duration = Duration::from_secs(5);

/// How a drill is run, beside what its scenario says.
pub struct Setup {
    pub ground: Ground,
    pub senders: Senders,
    /// Skips the expectations that are times.
    pub untimed: bool,
    /// Gets a line of progress about once a second.
    pub progress: Arc<dyn Fn(&str) + Send + Sync>,
}

/// The cluster that a drill runs on.
pub enum Ground {
    /// Found one in `folder`, running `program`, which is the `tidewater` binary.
    Found { folder: PathBuf, program: PathBuf },
    /// Use one that is running. Only its prices and traffic can be changed.
    Running(Site),
}

/// Where the traffic comes from.
pub enum Senders {
    /// Threads of this process: so many, or as many as the scenario needs.
    Here { threads: Option<u16>, reach: Reach },
    /// So many other machines, which [`join`](crate::join) at this address.
    Elsewhere { machines: usize, listen: String },
}

struct Conductor<'a> {
    scenario: &'a Scenario,
    setup: &'a Setup,
    site: Site,
    /// Reaches every replica, whatever is done to the network.
    client: Client,
    caller: Caller,
    stage: &'a Stage,
    observer: &'a Observer,
    troupe: Troupe,
    findings: Findings,
}

/// Runs a scenario. Once the cluster is up, whatever goes wrong is in the report.
pub async fn conduct(source: &Source, setup: &Setup) -> Result<Report> {
    let scenario = &source.read()?;
    let stage = &Stage::set(scenario, setup).await?;
    let site = stage.site().clone();
    let (host, (words, heard)) = (Host::real(), mpsc::unbounded_channel());
    let client = Client::new(host.clone(), site.deployment().clone());
    listing::check_fit(scenario, &site, &client).await?;
    let observer = &Observer::start(&host, &client)?;
    let caller = Caller::new(Some(host.clock.clone()), words.clone());
    let cues = match &setup.senders {
        Senders::Here { threads, reach } => {
            let post = Post {
                host: stage.traders_host(host)?,
                site: site.clone(),
                reach: reach.clone(),
                beside_audit: true,
                is_disposable: matches!(setup.ground, Ground::Found { .. }),
            };
            troupe::start_here(scenario, *threads, &post, &words)?
        }
        Senders::Elsewhere { machines, listen } => {
            (setup.progress)(&format!("waiting at {listen} for {machines} machines to join"));
            crate::meeting::gather(&site, listen, *machines, &words).await?
        }
    };
    let troupe = Troupe::new(scenario, cues, heard, observer);
    let findings = Findings::default();
    let mut conductor =
        Conductor { scenario, setup, site, client, caller, stage, observer, troupe, findings };
    let performed = tokio::select! {
        performed = conductor.perform(source) => performed,
        death = stage.death() => Err(death.into()),
    };
    if let Err(error) = performed {
        conductor.findings.cut_short = Some(error.to_string());
    }
    Ok(conductor.conclude().await)
}

impl Conductor<'_> {
    async fn perform(&mut self, source: &Source) -> Result<()> {
        let began = Instant::now();
        let breach_markets =
            listing::list_markets(self.scenario, &self.site, &self.client, &self.caller).await?;
        let oracle = self.oracle(&breach_markets).await?;
        let board = listing::priced_board(self.scenario, &self.client, breach_markets).await?;
        listing::raise_caps(self.scenario, &self.site, &self.client, &self.caller, &board).await?;
        let (breaching, wait) = self.load(source, &board).await?;
        self.findings.loading = began.elapsed();

        let start = self.start(wait).await?;
        oracle.iter().for_each(|oracle| oracle.begin(start));
        let (stage, duration) = (self.stage, self.scenario.duration);
        let client = self.client.clone();
        let lags = lags::sample(&client, start, start + duration);
        let (measured, staged, lags) = tokio::join!(self.measure(start), stage.play(start), lags);
        self.findings.observer_lags = lags;
        measured?;
        self.findings.staged = staged;
        self.findings.end = start.elapsed().max(duration);
        self.let_land().await;

        self.findings.staged.troubles.extend(self.unstaged(oracle.is_some(), &breaching));
        self.findings.board = Some(board);
        Ok(())
    }

    /// Starts reporting prices, unless somebody else is.
    async fn oracle(&self, breach_markets: &[wire::MarketId]) -> Result<Option<Oracle>> {
        if matches!(self.setup.ground, Ground::Running(_))
            && oracle::is_reported(&self.client).await?
        {
            (self.setup.progress)("prices are already being reported, so they are left alone");
            return Ok(None);
        }
        let client =
            Client::new(self.stage.traders_host(Host::real())?, self.site.deployment().clone());
        let cast = oracle::Cast {
            venue: client.venue().clone(),
            reporters: self.site.reporters()?,
            caller: self.caller.clone(),
            watch: self.observer.watch.clone(),
        };
        Ok(Some(Oracle::start(self.scenario, breach_markets, cast).await?))
    }

    /// Loads everyone. Returns the accounts that are to breach, and how long their liens must age.
    async fn load(&mut self, source: &Source, board: &Board) -> Result<(Vec<Key>, Duration)> {
        let (run, of) = (Host::real().random.bytes(), self.troupe.len() as u64);
        let people = &self.scenario.population;
        let (traders, positions) = (people.traders, people.positions);
        (self.setup.progress)(&format!(
            "loading {traders} traders and {positions} positions, from {of} senders"
        ));
        self.troupe.cue(|number| {
            Cue::Load(Box::new(Part {
                number,
                of,
                source: source.clone(),
                board: board.clone(),
                run,
            }))
        });
        let worth = |word| if let Word::Loaded { collateral } = word { collateral } else { 0.0 };
        let collateral = self.hear_while_loading().await?.into_iter().map(worth).sum();
        listing::fill_fund(
            self.scenario,
            &self.site,
            &self.client,
            &self.caller,
            board,
            collateral,
        )
        .await?;

        self.stage.start_hostile_relays()?;
        self.troupe.cue(|_| Cue::Prepare);
        let (mut breaching, mut wait) = (vec![], Duration::ZERO);
        for word in self.hear_while_loading().await? {
            let Word::Prepared(prepared) = word else { continue };
            breaching.extend(prepared.breaching);
            wait = wait.max(prepared.wait.into());
            self.observer.watch.lock().set_backlog_owners(prepared.backlogging);
        }
        Ok((breaching, wait))
    }

    async fn hear_while_loading(&mut self) -> Result<Vec<Word>> {
        let (client, progress) = (&self.client, &self.setup.progress);
        let report = async {
            loop {
                sleep(Duration::from_secs(1)).await;
                if let Ok(client::At { value: risk, .. }) = client.venue().risk().await {
                    progress(&format!(
                        "loading: {} accounts, {} positions",
                        risk.accounts, risk.positions
                    ));
                }
            }
        };
        tokio::select! {
            answers = self.troupe.answers() => answers,
            never = report => never,
        }
    }

    /// Fixes the moment when measuring starts, and tells everyone.
    async fn start(&mut self, wait: Duration) -> Result<Instant> {
        let aged = Instant::now() + wait;
        self.findings.positions = self.client.venue().risk().await?.value.positions;
        self.observer.catch_up(&self.client).await?;
        // Liens may need extending in the time that is left, so that is never less than they asked.
        let extending = wait.min(Duration::from_secs(30));
        let after = (aged - Instant::now()).max(extending).max(self.stage.lead_in())
            + NOTICE
            + 4 * self.scenario.rtt;
        if after > Duration::from_secs(3) {
            let after = Span::seconds(after.as_secs());
            (self.setup.progress)(&format!(
                "waiting {after}, for liens and disks to reach their ages"
            ));
        }
        let start = Instant::now() + after;
        let start_stamp = Stamp(Host::real().clock.wall_micros()).after(after.into());
        self.observer.watch.lock().begin(start, start_stamp, self.scenario.duration);
        self.troupe.cue(|_| Cue::Start { after: after.into() });
        Ok(start)
    }

    /// Shows progress until every sender is done.
    async fn measure(&mut self, start: Instant) -> Result<()> {
        let second = Duration::from_secs(1);
        let mut seconds = interval_at(start + second, second);
        seconds.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut progress, news) = (Progress::new(self.scenario), self.troupe.news.clone());
        let (observer, show) = (self.observer, &self.setup.progress);
        let report = async {
            loop {
                let time = seconds.tick().await - start;
                let liquidated = observer.watch.lock().liquidated();
                let news = std::mem::take(&mut *news.lock());
                progress.line(time, &news, liquidated).inspect(|line| show(line));
            }
        };
        tokio::select! {
            done = self.troupe.answers() => done.map(drop),
            never = report => never,
        }
    }

    /// Waits for seizures and backlogs to land, and for the venue to finish liquidating.
    async fn let_land(&self) {
        // A debt may wait for a moment, so the last prices bring seizures after the end.
        let last_seizures = Duration::from_secs(1);
        sleep(last_seizures).await;
        let (mut left, mut changed) = (None, Instant::now());
        while changed.elapsed() < LANDING_QUIET {
            let Ok(()) = self.observer.reach_now(&self.client).await else { return };
            let outstanding =
                self.observer.watch.lock().outstanding(self.findings.end + last_seizures);
            if outstanding == 0 {
                return;
            }
            if left.replace(outstanding) != Some(outstanding) {
                changed = Instant::now();
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// What the scenario asked of prices, breaches and backlogs that did not come about.
    fn unstaged(&self, reporting: bool, breaching: &[Key]) -> Vec<String> {
        let mut troubles = vec![];
        if !reporting && self.scenario.drives_prices() {
            troubles.push("prices could not be moved, since something else reports them".into());
        }
        let watch = self.observer.watch.lock();
        let spared = breaching.iter().filter(|account| !watch.has_liquidated(account)).count();
        if spared > 0 {
            troubles
                .push(format!("{spared} of {} accounts did not go into breach", breaching.len()));
        }
        let asked: u64 = self.scenario.backlogs().iter().map(|backlog| backlog.proofs).sum();
        let accepted = self.troupe.tally.lock().get(Count::BacklogAccepted);
        if accepted < asked {
            troubles.push(format!("only {accepted} of {asked} backlog operations were accepted"));
        }
        troubles
    }

    async fn conclude(mut self) -> Report {
        (self.setup.progress)("finishing the audit");
        self.caller.flush();
        self.findings.tally = self.troupe.dismiss().await;
        let patient = self.findings.cut_short.is_none();
        let (audit, unread) = self.observer.finish(&self.client, patient).await;
        self.findings.unread = unread;
        let watch = self.observer.watch.lock();
        self.findings.seen = watch.seen(&self.findings.staged.hindrances, self.findings.end);
        self.findings.tally.traces.complete(&watch.claims);
        self.findings.liquidated = watch.liquidated();
        Report::new(self.scenario, self.setup.untimed, self.findings, audit)
    }
}
