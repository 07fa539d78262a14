//! A sender: one thread that loads its share of the population and then sends its traffic.
//!
//! It uses only the public client with its default options, [signs](signing) every command, and knows only what
//! its traders' own receipts and feeds tell it. Senders share nothing, so any number can run on any machines.

mod crowd;
mod liens;
mod loading;
mod open_orders;
mod orders;
mod own_lien;
mod pace;
mod plan;
mod ranks;
mod signing;
mod spread;
mod trader;
mod traffic;
mod wires;

use std::time::Duration;

use client::{Client, Endpoint, Options};
use cluster::Site;
use host::{Host, Random};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::mpsc;
use tokio::time::Instant;
use wire::{Span, Stamp};

use self::loading::Loader;
use self::plan::Planner;
use self::traffic::{BacklogSender, Traffic};
use self::wires::Wires;
use crate::caller::Caller;
use crate::cue::{Cue, Cues, Part, Prepared, Word, Words};
use crate::scenario::Scenario;
use crate::{Error, Result};

pub use loading::proven;
pub use pace::Metronome;

/// How traders reach the cluster.
#[derive(Clone, Debug, Default)]
pub struct Reach {
    /// Senders take these in turn. With none, they go straight to the replicas.
    pub gateways: Vec<Endpoint>,
    /// Whether each trader has a connection of its own to the venue, for its orders and its feed.
    pub connection_each: bool,
}

/// What a sender is given by the machine that it runs on.
#[derive(Clone)]
pub struct Post {
    pub host: Host,
    pub site: Site,
    pub reach: Reach,
    /// Whether the audit runs on this machine, and so shares its clock.
    pub beside_audit: bool,
    /// Whether the drill founded the cluster, so that its traders' keys need not stay secret.
    pub is_disposable: bool,
}

/// Starts a sender, which ends when it is done or its cues are dropped.
pub fn spawn(mut post: Post, words: Words) -> std::io::Result<Cues> {
    // Each command draws its request id, and clones of a generator share a lock.
    post.host.random = Random::from_system();
    let (cues, queue) = mpsc::unbounded_channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let work = async move || {
        let caller = Caller::new(post.beside_audit.then(|| post.host.clock.clone()), words);
        let last = run(&post, &caller, queue).await;
        caller.say(last.map_or_else(|error| Word::Failed(error.to_string()), |()| Word::Done));
    };
    std::thread::Builder::new().name("sender".into()).spawn(move || runtime.block_on(work()))?;
    Ok(cues)
}

async fn run(post: &Post, caller: &Caller, mut cues: mpsc::UnboundedReceiver<Cue>) -> Result<()> {
    let gone = || Error::Stopped("the conductor has gone".into());
    let Some(Cue::Load(part)) = cues.recv().await else { return Err(gone()) };
    let scenario = part.source.read()?;
    let seed = scenario.seed.wrapping_mul(1_000_003).wrapping_add(part.number);
    let mut random = SmallRng::seed_from_u64(seed);
    let client = || post.client(&part);
    let mut loader = Loader::new(&scenario, &part, post, client(), caller)?;

    let ranks = ranks::own_ranks(&scenario, &part);
    let traders = Planner::new(&scenario, &part, &mut random).traders(&ranks);
    let people = &scenario.population;
    let accounts = loader.load("trader", &traders, people.positions + 8 * people.traders).await?;
    drop(traders);
    let wires = Wires::new(client, post.reach.connection_each, caller);
    let mut traffic = Traffic::new(&scenario, &part, ranks, accounts, wires, random.fork()).await?;
    caller.say(Word::Loaded { collateral: loader.collateral() });

    let Some(Cue::Prepare) = traffic.meanwhile(cues.recv()).await? else { return Err(gone()) };
    traffic.fill_books().await?;
    let preparing = prepare(&scenario, &part, &mut loader, &mut random);
    let (prepared, backlogs) = traffic.meanwhile(preparing).await??;
    caller.say(Word::Prepared(prepared));

    let Some(Cue::Start { after }) = traffic.meanwhile(cues.recv()).await? else {
        return Err(gone());
    };
    let start = Instant::now() + Duration::from(after);
    let start_stamp = Stamp(post.host.clock.wall_micros()).after(after);
    traffic.meanwhile(loader.set_lives(start)).await??;
    tokio::select! {
        done = traffic.run(start, start_stamp, backlogs) => done,
        _ = cues.recv() => Err(gone()),
    }
}

/// Loads the accounts of the scenario's breaches and backlogs.
async fn prepare(
    scenario: &Scenario,
    part: &Part,
    loader: &mut Loader<'_>,
    random: &mut SmallRng,
) -> Result<(Prepared, Vec<BacklogSender>)> {
    let mut planner = Planner::new(scenario, part, random);
    let (mut prepared, mut backlogs) = (Prepared::default(), vec![]);
    for (number, backlog) in scenario.backlogs().into_iter().enumerate() {
        let members = planner.backlog(&backlog);
        let accounts = loader.load(&format!("backlog {number}"), &members, backlog.proofs).await?;
        prepared.backlogging.extend(accounts.iter().map(|account| account.key.public()));
        backlogs.push(BacklogSender::new(&backlog, part, accounts, planner.lasting_life()));
    }
    for (breach, market) in scenario.breaches().iter().zip(&part.board.breach_markets) {
        let (mut members, counterparties) = planner.breach(breach, *market);
        let breaching = members.len();
        members.extend(counterparties);
        let accounts =
            loader.load(&format!("breach {market}"), &members, 8 * breach.accounts).await?;
        prepared.breaching.extend(accounts[..breaching].iter().map(|it| it.key.public()));
    }
    prepared.wait = Span::from(loader.wait());
    Ok((prepared, backlogs))
}

impl Post {
    fn client(&self, part: &Part) -> Client {
        let gateway = self.reach.gateways.iter().cycle().nth(part.number as usize).cloned();
        let options = Options { gateway, ..Options::default() };
        Client::with_options(self.host.clone(), self.site.deployment().clone(), options)
    }
}
