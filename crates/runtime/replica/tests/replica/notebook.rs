//! Rules that are just enough to see a replica work: a counter for each key, and messages on demand.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, Conversion, Progress, Reading, Rules};
use wire::*;

/// The counter of the messages that a ledger has received.
pub const RECEIVED: Key = Key([9; 32]);
/// A counter that is read in as many steps as it counts. It is the curve's base point, so leaders take it.
pub const SLOW: Key = Key(*b"Xfffffffffffffffffffffffffffffff");
/// The first replica in this process to add this amount gets its sum wrong.
pub const CURSED: u64 = 666_666;
static CURSE_SPENT: AtomicBool = AtomicBool::new(false);

/// Adds `amount` to `to`'s counter.
pub fn add(to: Key, amount: u64) -> Action {
    Action::Transfer { asset: AssetId(0), to, amount: Amount(amount) }
}

/// Adds one to the signer's counter, and shows that as a new claim too.
pub fn credit() -> Action {
    Action::PayDebt { lien: LienId { ledger: LedgerId(1), serial: 0 }, value: Default::default() }
}

/// Sends `count` messages on the urgent lane.
pub fn send_urgent(count: u64) -> Action {
    Action::FundPool { asset: AssetId(0), amount: Amount(count) }
}

/// From the venue: sends `count` messages on the ordinary lane.
pub fn send_ordinary(count: u64) -> Action {
    Action::Release { lien: LienId { ledger: LedgerId(1), serial: 0 }, amount: Some(Amount(count)) }
}

/// Makes an event that a history keeps.
pub fn breach() -> Action {
    breaches(1)
}

pub fn breaches(count: u64) -> Action {
    Action::Extend { lien: LienId { ledger: LedgerId(1), serial: 0 }, life: Span(count) }
}

pub fn counted(owner: Key, total: u64) -> Event {
    Event::Balance { owner, asset: AssetId(0), free: Amount(total) }
}

pub fn counter(total: u64) -> View {
    let balances = vec![Balance { asset: AssetId(0), free: Amount(total) }];
    View::Holdings(Holdings { balances, ..Holdings::default() })
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Notebook {
    terms: VenueTerms,
    counters: BTreeMap<Key, u64>,
}

impl Notebook {
    fn add(&mut self, context: &mut Context, owner: Key, amount: u64) {
        let slip = amount == CURSED && !CURSE_SPENT.swap(true, Ordering::Relaxed);
        let slip = slip || SLIPS_NEXT.take();
        let total = self.counters.entry(owner).or_default();
        *total += amount + u64::from(slip);
        context.events.push(counted(owner, *total));
    }
}

/// Every cancel that names an order finds it.
fn done(action: &Action) -> Done {
    match action {
        Action::Trade { instructions: all, .. }
            if matches!(all[..], [Instruction::Cancel { .. }, ..]) =>
        {
            Done::Traded { results: vec![InstructionResult::Cancelled { orders: 1 }; all.len()] }
        }
        _ => Done::Accepted,
    }
}

thread_local! {
    /// Whether the next sum on this thread comes out wrong.
    pub static SLIPS_NEXT: Cell<bool> = const { Cell::new(false) };
    /// How many conversions on this thread have been prepared, and how many were finished unprepared.
    pub static PREPARED: Cell<usize> = const { Cell::new(0) };
    pub static UNPREPARED: Cell<usize> = const { Cell::new(0) };
}

/// A conversion that changes nothing.
struct CountedConversion {
    is_prepared: bool,
}

impl Conversion<Notebook> for CountedConversion {
    fn step(&mut self, _: &mut Notebook) -> Progress {
        PREPARED.set(PREPARED.get() + usize::from(!self.is_prepared));
        self.is_prepared = true;
        Progress::NewRound { rows: 0 }
    }

    fn finish(self: Box<Self>, rules: &mut Notebook) -> Notebook {
        UNPREPARED.set(UNPREPARED.get() + usize::from(!self.is_prepared));
        rules.clone()
    }
}

impl Rules for Notebook {
    const AWAITS_PROOFS: bool = true;

    fn found(deployment: &Deployment, ledger: LedgerId) -> Self {
        let mut terms = deployment.venue.clone();
        terms.reporters.retain(|_| ledger == LedgerId::VENUE);
        Self { terms, counters: BTreeMap::new() }
    }

    fn begin_conversion(&self, to: Version) -> Option<Box<dyn Conversion<Self>>> {
        (to > Version::V5).then(|| Box::new(CountedConversion { is_prepared: false }) as _)
    }

    fn reporters(&self) -> Vec<Key> {
        self.terms.reporters.clone()
    }

    /// A counter is an account, with that much credit.
    fn trader(&self, signer: &Key, _: Option<&Key>) -> Option<ledger::Trader> {
        let credit = Usd((*self.counters.get(signer)?).into());
        let account = self.counters.range(..*signer).count() as u32;
        Some(ledger::Trader { account, credit, has_positions: true })
    }

    fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        if !inbox.is_empty() {
            self.add(context, RECEIVED, inbox.len() as u64);
        }
        for command in commands {
            let (message, count) = match command.action {
                Action::Transfer { to, amount, .. } => {
                    self.add(context, to, amount.0);
                    continue;
                }
                Action::PayDebt { lien, .. } => {
                    let (account, asset, amount) = (command.signer, AssetId(0), Amount(1));
                    let (expiry, stage, change) = (Height(0), Stage::Backing, ClaimChange::Locked);
                    let claim = Claim { lien, asset, amount, expiry, stage, credit: Usd(1) };
                    self.add(context, account, 1);
                    context.events.push(Event::Claim { account, claim, change, amount });
                    continue;
                }
                Action::Extend { life, .. } => {
                    let breach = Event::Breach { account: command.signer, figures: None };
                    context.events.extend(std::iter::repeat_n(breach, life.0 as usize));
                    continue;
                }
                Action::FundPool { asset, amount } => {
                    (Message::PoolFunded { asset, amount }, amount)
                }
                Action::Release { lien, amount: Some(amount) } => {
                    (Message::Drop { lien, amount }, amount)
                }
                _ => continue,
            };
            let peer = context.peers[0].ledger;
            context.sent.extend(std::iter::repeat_n((peer, message), count.0 as usize));
        }
        commands.iter().map(|it| Ok(done(&it.action))).collect()
    }

    fn read(&mut self, context: Context, query: &Query) -> Reading<Self> {
        let answer = self.query(context, query);
        let (Query::Holdings { owner: SLOW }, Some(&steps)) = (query, self.counters.get(&SLOW))
        else {
            return Reading::now(answer);
        };
        let mut steps = 1..steps;
        Reading::Slow(Box::new(move |_| {
            let answer = answer.clone();
            steps.next().is_none().then(|| Box::new(|| answer) as _)
        }))
    }

    fn query(&self, _: Context, query: &Query) -> Result<View, Refusal> {
        match query {
            Query::Holdings { owner } | Query::Account { account: owner } => {
                Ok(counter(self.counters.get(owner).copied().unwrap_or(0)))
            }
            // An export asks these, and takes any answer.
            Query::Supply | Query::Totals { .. } => Ok(counter(0)),
            Query::Listings => {
                let terms = self.terms.clone();
                Ok(View::Listings(Listings {
                    next_settlement: Stamp(0),
                    markets: vec![],
                    assets: vec![],
                    terms,
                    fee_tiers: vec![],
                    fund_total_cap: wire::Rate::ONE,
                }))
            }
            _ => Err(Refusal::WrongLedger),
        }
    }
}
