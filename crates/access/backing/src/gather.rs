//! Making a statement, from followers or through a gateway. Nothing that they send is trusted.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use certified::{Fault, State, StateProof, records, require_recent};
use client::{At, Client, Error, Ledger, Result};
use futures::FutureExt;
use futures::future::{join, join_all, try_join_all, try_join3};
use host::Priority;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use wire::stream::{Evidence, Selection};
use wire::{LedgerId, LedgerView, Payload, Refusal, Span, Stamp};

use crate::flight::Bracket;
use crate::{Doubt, Home, Report, STATEMENT_BYTES_MAX, Statement};

/// How long a collateral ledger's state is waited for. A drain can put one off for four seconds, and
/// a follower holds the others' for ten.
const STATE_WAIT: Duration = Duration::from_secs(6);
/// A state that is at hand comes within this, and the venue is then not asked who is retired.
const PROMPT_STATE: Duration = Duration::from_millis(100);
/// A rotation of keys between two states, or a follower that fails, spoils one try.
const TRIES: usize = 3;

pub struct Checked {
    pub statement: Statement,
    pub report: Report,
    /// What the statement shows offline. That is less if a link is dark, since replicas were then asked
    /// to confirm their keys, and no file can hold their word.
    pub offline: Report,
    /// Why each ledger that the statement lacks was left out.
    pub omissions: Vec<String>,
}

/// Makes a statement with these `records`, and verifies it. Give it a client of [followers](Client::followers).
pub async fn check(client: &Client, records: Selection) -> Result<Checked> {
    check_evidence(client, records).await?.map_err(|fault| client.venue().unproven(fault))
}

/// The same, but it tells evidence that did not come from evidence that has a fault.
pub async fn check_evidence(client: &Client, records: Selection) -> Result<Result<Checked, Fault>> {
    let earliest = client.earliest_provable();
    let mut from = earliest;
    for tries_left in (0..TRIES).rev() {
        let (statement, omissions) = match gather(client, records, from).await {
            Err(Error::Refused(Refusal::Invalid { .. })) if tries_left > 0 => continue,
            gathered => gathered?,
        };
        let now = Stamp(client.venue().host().clock.wall_micros());
        match judge(client, statement, earliest..now).await {
            Err(Fault::RetiredKeys { .. } | Fault::OutdatedKeys(_)) if tries_left > 0 => from = now,
            judged => return Ok(judged.map(|checked| Checked { omissions, ..checked })),
        }
    }
    unreachable!("the last try returns")
}

/// Verifies a statement, and again if replicas confirm keys that it leaves in doubt.
async fn judge(
    client: &Client,
    statement: Statement,
    times: Range<Stamp>,
) -> Result<Checked, Fault> {
    let verify = |statement: Statement, known: Vec<LedgerId>| {
        let (own, times) = (client.clone(), times.clone());
        let verify = move || verify(&own, &statement, &known, times).map(|it| (it, statement));
        client.venue().host().compute_at(Priority::Low, verify)
    };
    let (offline, statement) = verify(statement, vec![]).await?;
    let doubted = offline.ledgers.iter().filter(|it| it.doubt == Some(Doubt::KeysUnconfirmed));
    let asked = Vec::from_iter(doubted.map(|it| replicas_confirm(client, &statement, it.ledger)));
    let answers = try_join_all(asked).await?;
    let known = Vec::from_iter(answers.into_iter().flatten());
    let (report, statement) = match known.is_empty() {
        true => (offline.clone(), statement),
        false => verify(statement, known).await?,
    };
    Ok(Checked { statement, report, offline, omissions: vec![] })
}

/// States are asked for by their stamps, which may run ahead of the clocks, so their `times` are checked too.
fn verify(
    client: &Client,
    statement: &Statement,
    known: &[LedgerId],
    times: Range<Stamp>,
) -> Result<Report, Fault> {
    let report = statement.verify_knowing(client.deployment(), known)?;
    for ledger in report.ledgers.iter().map(|it| it.ledger) {
        for certified in statement.states_of(ledger) {
            client.require_latest_keys(&certified.verify(client.deployment(), ledger)?)?;
            require_recent(certified.state.time(), times.end, times.end.since(times.start))?;
        }
    }
    Ok(report)
}

async fn replicas_confirm(
    client: &Client,
    statement: &Statement,
    ledger: LedgerId,
) -> Result<Option<LedgerId>, Fault> {
    for certified in statement.states_of(ledger) {
        if !client.replicas_confirm(&certified.verify(client.deployment(), ledger)?).await? {
            return Ok(None);
        }
    }
    Ok(Some(ledger))
}

async fn gather(
    client: &Client,
    records: Selection,
    from: Stamp,
) -> Result<(Statement, Vec<String>)> {
    let homes = &client.ledgers()[1..];
    let overview = async { client.venue().overview().await.ok() }.shared();
    let first = async |home| {
        tokio::select! {
            biased;
            proof = within(home, Instant::now() + STATE_WAIT, state(home, from, records)) => proof,
            gone = once_gone(client, home, overview.clone()) => Err(gone),
        }
    };
    let earlier = join_all(homes.iter().map(first)).await;
    // Pages are read beside the rest, since messages and held states are both kept only briefly.
    let read_homes = homes.iter().zip(&earlier).map(async |(home, proof)| match proof {
        Ok(proof) => trees(home, proof, records).await,
        Err(error) => Err(error.clone()),
    });
    let read_rest = async {
        let venue = venue_after(client.venue(), &earlier, from, records).await?;
        let parts = homes.iter().zip(&earlier).map(async |(home, before)| {
            complete(client.venue(), home, &venue.certified.state, before.clone()?, records).await
        });
        let (trees, parts) = join(trees(client.venue(), &venue, records), join_all(parts)).await;
        Ok::<_, Error>((StateProof { trees: trees?, ..venue }, parts))
    };
    let (all_trees, rest) = join(join_all(read_homes), read_rest).await;
    let (venue, parts) = rest?;

    let (mut statement, mut omissions) = (Statement { records, venue, homes: vec![] }, vec![]);
    for ((home, part), trees) in homes.iter().zip(parts).zip(all_trees) {
        let part = part.and_then(|it| match records {
            Selection::All => Ok(Home { before: StateProof { trees: trees?, ..it.before }, ..it }),
            Selection::None | Selection::Owner(_) => Ok(it),
        });
        omissions.extend(part.as_ref().err().map(|why| format!("{}: {why}", home.name())));
        statement.homes.push(part.ok());
    }
    statement.homes.resize(statement.venue.certified.state.links.len(), None);
    Ok((statement, omissions))
}

/// Ends only if `home` will never answer, so that no statement waits for it.
async fn once_gone(
    client: &Client,
    home: &Ledger,
    venue: impl Future<Output = Option<At<Box<LedgerView>>>>,
) -> Error {
    sleep(PROMPT_STATE).await;
    if let Some(venue) = venue.await
        && client.seems_gone(home.id(), &venue.value).await
    {
        let cause = "it is retired and switched off".to_owned();
        return Error::Unreachable { ledger: home.name().into(), cause };
    }
    std::future::pending().await
}

/// A state that is stamped `from` or later.
async fn state(ledger: &Ledger, from: Stamp, records: Selection) -> Result<StateProof> {
    let proof = ledger.state_proof(from, records).await?;
    match proof.certified.state.block.stamp >= from {
        true => Ok(proof),
        false => Err(ledger.unproven("it is of an earlier state than was asked for")),
    }
}

async fn state_after(ledger: &Ledger, state: &State) -> Result<StateProof> {
    self::state(ledger, state.block.stamp.after(Span(1)), Selection::None).await
}

async fn within<T>(
    ledger: &Ledger,
    end: Instant,
    read: impl Future<Output = Result<T>>,
) -> Result<T> {
    let cause = "it gave no recent state in time".to_owned();
    timeout_at(end, read)
        .await
        .unwrap_or(Err(Error::Unreachable { ledger: ledger.name().into(), cause }))
}

/// The venue's first state that has sent all that the `earlier` ones have applied.
async fn venue_after(
    venue: &Ledger,
    earlier: &[Result<StateProof>],
    from: Stamp,
    records: Selection,
) -> Result<StateProof> {
    let is_late_enough = |venue: &State| {
        let homes = earlier.iter().flatten().map(|it| &it.certified.state);
        homes.flat_map(|home| Bracket::of(venue, home, home)).all(|it| it.begins_in_time())
    };
    let mut newest = state(venue, from, Selection::None).await?.certified.state;
    let end = Instant::now() + STATE_WAIT;
    while !is_late_enough(&newest) {
        let Ok(next) = within(venue, end, state_after(venue, &newest)).await else { break };
        newest = next.certified.state;
    }
    state(venue, newest.block.stamp, records).await
}

/// Adds the later state and the messages, if the link can be compared.
///
/// Ledgers make their cuts at about the same moment, so `before` may be a whole period behind the venue's
/// state. A later one then takes its place if it can, which spares that period's messages.
async fn complete(
    venue: &Ledger,
    home: &Ledger,
    at_venue: &State,
    mut before: StateProof,
    records: Selection,
) -> Result<Home> {
    // Whole trees are already being read.
    let asked = if records == Selection::All { Selection::None } else { records };
    let end = Instant::now() + STATE_WAIT;
    let mut after: Option<certified::CertifiedState> = None;
    let messages = loop {
        let earlier = &before.certified.state;
        let latest = after.as_ref().map_or(earlier, |it| &it.state);
        let bracket = Bracket::of(at_venue, earlier, latest).ok().filter(Bracket::begins_in_time);
        let Some(bracket) = bracket else { break Default::default() };
        if bracket.ends_in_time() {
            let ([inbound, urgent, ordinary], epoch) =
                (bracket.positions(records), bracket.lane_epoch());
            let inbound = messages(home, (LedgerId::VENUE, epoch, 0), inbound);
            let urgent = messages(venue, (home.id(), epoch, 0), urgent);
            break try_join3(inbound, urgent, messages(venue, (home.id(), epoch, 1), ordinary))
                .await?
                .into();
        }
        let next = within(home, end, state(home, latest.block.stamp.after(Span(1)), asked)).await?;
        let later = &next.certified.state;
        let can_begin = Bracket::of(at_venue, later, later).is_ok_and(|it| it.begins_in_time());
        match can_begin && asked == records {
            true => (before, after) = (next, None),
            false => after = Some(next.certified),
        }
    };
    Ok(Home { before, after, messages })
}

async fn messages(
    source: &Ledger,
    (peer, lane_epoch, lane): (LedgerId, u32, u8),
    Range { mut start, end }: Range<u64>,
) -> Result<Vec<Payload>> {
    let (mut all, mut budget) = (vec![], Budget::new(source));
    while start < end {
        let bytes = budget.read(Evidence::Messages { peer, lane_epoch, lane, start, end }).await?;
        let part: Vec<Payload> = wire::decode(&bytes).map_err(|why| source.unproven(why))?;
        if part.is_empty() {
            return Err(source.unproven("it left out messages"));
        }
        budget.left = budget.left.saturating_sub(size_of_val(&part[..]) as u64);
        start = start.saturating_add(part.len() as u64);
        all.extend(part);
    }
    Ok(all)
}

/// The trees that go with `proof`. Only whole ones are still to be read.
async fn trees(ledger: &Ledger, proof: &StateProof, records: Selection) -> Result<Vec<Bytes>> {
    if records != Selection::All {
        return Ok(proof.trees.clone());
    }
    let state = proof.certified.state.hash();
    let read = async |tree: u8| {
        let (mut whole, mut budget) = (vec![], Budget::new(ledger));
        loop {
            let page =
                budget.read(Evidence::Page { state, tree, offset: whole.len() as u64 }).await?;
            whole.extend_from_slice(&page);
            if page.len() < Evidence::PAGE_BYTES {
                return Ok(whole.into());
            }
        }
    };
    try_join_all((0..records::trees_of(ledger.id()) as u8).map(read)).await
}

/// Bounds what a server that never ends its answers can make a reader hold, and for how long.
struct Budget<'a> {
    ledger: &'a Ledger,
    left: u64,
    since: Instant,
}

impl<'a> Budget<'a> {
    /// A follower holds a state for no longer if others want its place.
    const TIME_MAX: Duration = Duration::from_secs(120);

    fn new(ledger: &'a Ledger) -> Self {
        Self { ledger, left: STATEMENT_BYTES_MAX / 2, since: Instant::now() }
    }

    async fn read(&mut self, asked: Evidence) -> Result<Bytes> {
        let time_left = Self::TIME_MAX.saturating_sub(self.since.elapsed());
        let too_much = || self.ledger.unproven("it is too large, or too slow to read");
        let bytes =
            timeout(time_left, self.ledger.evidence(asked)).await.map_err(|_| too_much())??;
        self.left = self.left.checked_sub(bytes.len() as u64).ok_or_else(too_much)?;
        Ok(bytes)
    }
}
