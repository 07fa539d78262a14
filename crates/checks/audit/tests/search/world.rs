//! The three ledgers, their relays and reporters, with every block audited and judged.
//!
//! Signatures take most of the time, so the pace is slow, and a checkpoint is signed only when a
//! relay carries it.

use std::collections::{BTreeMap, VecDeque};

use fixtures::{Follower, Solo, key};
use ledger::{CheckedBlock, Rules};
use tidewater_audit::{Auditor, Moment, Observation};
use wire::*;

use crate::books::Books;
use crate::bounds::Bounds;
use crate::crowds::is_as_if_alone;

pub const VENUE: LedgerId = LedgerId::VENUE;
pub const PACE: Span = Span::seconds(5);
/// A link with no messages is relayed once in this many paces, which keeps it fresh.
const IDLE_PACES: u64 = 4;

pub struct World {
    pub venue: Solo<venues::Versioned>,
    pub homes: [Home; 2],
    pub traders: Vec<SecretKey>,
    /// What each of them signs for: its own account, or a sub-account.
    pub accounts: Vec<Key>,
    /// What the reporter says of each market and then each asset, and whether it is silent.
    pub feeds: Vec<(Priced, Price, bool)>,
    pub allowance: u32,
    pub bounds: Bounds,
    reporter: SecretKey,
    /// How far ahead the clocks are of the further reporters, who repeat its prices.
    pub other_clocks: Vec<Span>,
    /// All the time that the venue's stamps have missed, and the reporter's clock has not.
    missed: Span,
    /// What the venue's next block says of the time before it.
    downtime: Downtime,
    paces: u64,
    recorder: Recorder,
    follower: Option<Follower<venues::Versioned>>,
}

/// A collateral ledger and its link.
pub struct Home {
    pub solo: Solo<collateral::Collateral>,
    pub hears: bool,
    pub sends: bool,
    pub stalled: bool,
    pub inbound: Lane,
    pub outbound: Lane,
    has_mail: bool,
}

/// One direction of a link.
#[derive(Default)]
pub struct Lane {
    /// How many paces behind its relay runs.
    pub lag: u64,
    /// The checkpoints that have yet to be carried, each with the pace in which it was made.
    waiting: VecDeque<(u64, link::Unsigned)>,
}

impl Lane {
    /// The newest checkpoint that has had time to arrive by the pace `now`.
    fn take(&mut self, now: u64) -> Option<link::Unsigned> {
        let due = self.waiting.partition_point(|(made, _)| made + self.lag <= now);
        self.waiting.drain(..due).next_back().map(|(_, it)| it)
    }
}

struct Recorder {
    auditor: Auditor,
    moment: Moment,
    verbose: bool,
}

impl World {
    pub fn found(deployment: &Deployment, prices: Vec<Price>, verbose: bool) -> Self {
        let markets = deployment.markets.iter().map(|it| Priced::Market { market: it.id });
        let assets = deployment.assets.iter().map(|it| Priced::Asset { asset: it.id });
        let home = |id| Home {
            solo: Solo::found(deployment, LedgerId(id)),
            hears: true,
            sends: true,
            stalled: false,
            inbound: Lane::default(),
            outbound: Lane::default(),
            has_mail: true,
        };
        let venue = Solo::found(deployment, VENUE);
        // A venue that is founded on an earlier version answers no query until its first block.
        let newest = Deployment { founding_version: Some(Version::CURRENT), ..deployment.clone() };
        let founded = Books::read(&Solo::found(&newest, VENUE), &[]);
        let overtime = deployment.protocol.heights_ceil(deployment.overtime());
        Self {
            bounds: Bounds::new(deployment.protocol, Books { overtime, ..founded }),
            venue,
            homes: [1, 2].map(home),
            traders: vec![],
            accounts: vec![],
            feeds: markets.chain(assets).zip(prices).map(|(of, it)| (of, it, false)).collect(),
            allowance: Block::ALLOWANCE_USUAL,
            reporter: key("reporter", VENUE, 0),
            other_clocks: vec![],
            missed: Span(0),
            downtime: Downtime::Measured,
            paces: 0,
            recorder: Recorder { auditor: Auditor::new(deployment), moment: Moment(0), verbose },
            follower: None,
        }
    }

    /// From now on, a second replica of the venue must agree with each block.
    pub fn start_follower(&mut self) {
        self.follower = Some(Follower::of(&self.venue.ledger));
    }

    /// It also restarts by chance, which a short history may miss.
    pub fn restart_follower(&mut self) {
        let follower = self.follower.as_mut().expect("it has been started");
        follower.restart(&self.venue.ledger);
        let checked = follower.checked().map(|(what, count)| (what, count as u64));
        self.bounds.counts.extend(checked.chain([("histories", 1)]));
    }

    pub fn books(&self) -> &Books {
        &self.bounds.books
    }

    /// Lets `paces` pass, with a block on each running ledger in each.
    pub fn pass(&mut self, paces: u64) {
        (0..paces).for_each(|_| self.pass_with(vec![]));
    }

    /// Lets one pace pass, and runs traders' commands in the block that brings its prices.
    pub fn pass_with(&mut self, actions: Vec<(usize, Action)>) {
        self.pass_without_venue(1);
        let is_due = self.paces.is_multiple_of(IDLE_PACES) || self.books().in_grace;
        let mut proofs = vec![];
        for index in 0..self.homes.len() {
            let Home { inbound, outbound, has_mail, .. } = &self.homes[index];
            if is_due || *has_mail || inbound.lag + outbound.lag > 0 {
                self.relay_to(index);
                proofs.extend(self.relay_from(index));
            }
        }
        let seats = 0..=self.other_clocks.len();
        let mut commands = Vec::from_iter(seats.filter_map(|seat| self.sign_report_as(seat)));
        commands.extend(self.sign(actions));
        self.commit_at_venue(proofs, commands);
    }

    /// Lets `paces` pass, with relays that carry every checkpoint that they can.
    pub fn pass_promptly(&mut self, paces: u64) {
        for _ in 0..paces {
            self.homes.iter_mut().for_each(|home| home.has_mail = true);
            self.pass(1);
        }
    }

    /// Lets `paces` pass in which the venue makes no block.
    pub fn pass_without_venue(&mut self, paces: u64) {
        for _ in 0..paces {
            self.paces += 1;
            self.recorder.moment.0 += PACE.0;
            self.venue.now.stamp = self.venue.now.stamp.after(PACE);
            for index in 0..self.homes.len() {
                let home = &mut self.homes[index];
                if home.stalled {
                    home.solo.now.stamp = home.solo.now.stamp.after(PACE);
                } else {
                    home.solo.wait(PACE);
                    self.commit_at_home(index, vec![], vec![]);
                }
            }
        }
    }

    /// The venue's machines are off for `paces`, and its stamps miss `missed` of those.
    pub fn cut_power(&mut self, paces: u64, missed: u64, downtime: Downtime) {
        self.pass_without_venue(paces);
        self.venue.now.stamp.0 -= missed * PACE.0;
        self.missed.0 += missed * PACE.0;
        self.venue.now.term += 1;
        self.downtime = downtime;
        self.commit_at_venue(vec![], vec![]);
    }

    pub fn sign_report(&mut self) -> Option<Signed> {
        self.sign_report_as(0)
    }

    fn sign_report_as(&mut self, seat: usize) -> Option<Signed> {
        let now = self.venue.now;
        let ahead = seat.checked_sub(1).map_or(Span(0), |it| self.other_clocks[it]);
        let report = self.report()?.timed_for(
            Version::CURRENT,
            now.echo(),
            now.stamp.after(self.missed).after(ahead),
        );
        Some(self.venue.sign(&key("reporter", VENUE, seat), report))
    }

    /// Delivers a report that was held up, with a deadline that has yet to pass.
    pub fn deliver_too_late(&mut self, report: Signed) {
        let report = self.venue.sign(&self.reporter, report.command.action);
        let command = report.command.id();
        self.commit_at_venue(vec![], vec![report]);
        let answer = self.venue.ledger.query(&Query::Outcome { command });
        if !matches!(&answer, Ok(View::Outcome(Some(it))) if it.outcome == Err(Refusal::PricesStale))
        {
            self.bounds.faults.push(format!("old report: {answer:?}"));
        }
    }

    fn relay_to(&mut self, index: usize) {
        let home = &mut self.homes[index];
        if home.hears
            && !home.stalled
            && let Some(unsigned) = home.inbound.take(self.paces)
        {
            self.venue.certificates = Vec::from_iter(self.venue.certify(&unsigned));
            let proofs =
                [URGENT_LANE, ORDINARY_LANE].map(|it| self.venue.proofs_for(&home.solo, it));
            home.has_mail = false;
            self.commit_at_home(index, proofs.concat(), vec![]);
        }
    }

    fn relay_from(&mut self, index: usize) -> Vec<Proof> {
        let home = &mut self.homes[index];
        let unsigned = home.sends.then(|| home.outbound.take(self.paces));
        let Some(unsigned) = unsigned.flatten() else { return vec![] };
        home.solo.certificates = Vec::from_iter(home.solo.certify(&unsigned));
        home.solo.proofs_for(&self.venue, URGENT_LANE)
    }

    /// Carries what a ledger has sent to the venue, without waiting for the next pace.
    pub fn deliver(&mut self, ledger: LedgerId) {
        let proofs = self.relay_from(ledger.index() - 1);
        self.commit_at_venue(proofs, vec![]);
    }

    fn report(&self) -> Option<Action> {
        let (mut markets, mut assets) = (vec![], vec![]);
        for &(of, price, _) in self.feeds.iter().filter(|(.., silent)| !silent) {
            match of {
                Priced::Market { market } => markets.push(MarketPrice { market, price }),
                Priced::Asset { asset } => assets.push(AssetPrice { asset, price }),
            }
        }
        (markets.len() + assets.len() > 0).then_some(Action::Report { markets, assets })
    }

    /// Runs traders' commands in one block of the venue.
    pub fn act(&mut self, actions: Vec<(usize, Action)>) {
        let commands = self.sign(actions);
        self.commit_at_venue(vec![], commands);
    }

    /// The same, and requires the results that a block for each command would give, if the commands of
    /// the `early` traders came first.
    pub fn act_as_if_alone(&mut self, actions: Vec<(usize, Action)>, early: &[usize]) {
        let mut places = Vec::from_iter(0..actions.len());
        places.sort_by_key(|place| !early.contains(&actions[*place].0));
        let (commands, mut twin) = (self.sign(actions), self.venue.clone());
        let mut run = |place: usize| twin.commit(vec![], vec![commands[place].clone()]).receipts;
        let alone = BTreeMap::from_iter(places.into_iter().map(|place| (place, run(place))));
        let alone = Vec::from_iter(alone.into_values().flatten());
        let receipts = self.commit_at_venue(vec![], commands);
        let books = [self.books(), &Books::read(&twin, &self.accounts)];
        if let Err(fault) = is_as_if_alone([&receipts, &alone], books) {
            self.bounds.faults.push(fault);
        }
    }

    /// Who signs for a trader, and what they sign to have it do `action`.
    pub fn signed_by(&self, trader: usize, action: Action) -> (SecretKey, Action) {
        let sub = Some(self.accounts[trader]).filter(Key::is_sub_account);
        (self.traders[trader].clone(), sub.into_iter().fold(action, Action::on_behalf_of))
    }

    fn sign(&mut self, actions: Vec<(usize, Action)>) -> Vec<Signed> {
        let sign = |(trader, action): (usize, _)| {
            let (signer, action) = self.signed_by(trader, action);
            self.venue.sign(&signer, action)
        };
        actions.into_iter().map(sign).collect()
    }

    pub fn operate(&mut self, operation: Operation) {
        let signed = self.venue.sign_operation(operation);
        self.commit_at_venue(vec![], vec![signed]);
    }

    /// Runs one key's commands in one block of a collateral ledger, unless that is stalled.
    pub fn act_at_home(&mut self, ledger: LedgerId, actions: Vec<(SecretKey, Action)>) {
        let home = &mut self.homes[ledger.index() - 1];
        if !home.stalled {
            let commands = actions.into_iter().map(|(key, it)| home.solo.sign(&key, it)).collect();
            self.commit_at_home(ledger.index() - 1, vec![], commands);
        }
    }

    fn commit_at_home(&mut self, index: usize, proofs: Vec<Proof>, commands: Vec<Signed>) {
        let home = &mut self.homes[index];
        let block = home.solo.block(proofs, commands);
        let (record, checkpoints) = self.recorder.commit(&mut home.solo, None, block);
        home.outbound.waiting.extend(checkpoints.into_iter().map(|it| (self.paces, it)));
        home.has_mail |= !record.block.commands.is_empty() && !record.effects.sent.is_empty();
        self.bounds.note_home_block(home.solo.id(), &record);
    }

    fn commit_at_venue(&mut self, proofs: Vec<Proof>, commands: Vec<Signed>) -> Vec<Receipt> {
        let (allowance, downtime) = (self.allowance, std::mem::take(&mut self.downtime));
        let block = Block { allowance, downtime, ..self.venue.block(proofs, commands) };
        let (record, checkpoints) =
            self.recorder.commit(&mut self.venue, self.follower.as_mut(), block);
        for unsigned in checkpoints {
            let index = unsigned.checkpoint.destination.index() - 1;
            self.homes[index].inbound.waiting.push_back((self.paces, unsigned));
        }
        for sent in &record.effects.sent {
            self.homes[sent.destination.index() - 1].has_mail = true;
        }
        self.bounds.true_prices.follow(self.feeds.iter().map(|it| (it.0, it.1)));
        self.bounds.judge(&record, Books::read(&self.venue, &self.accounts));
        record.effects.receipts
    }

    /// The first bound that was passed, or else the audit's first finding.
    pub fn fault(&self) -> Option<String> {
        let found = self.recorder.auditor.report().violations.first();
        let found = found.map(|it| format!("audit {}: {it}", it.check.code()));
        self.bounds.faults.first().cloned().or(found)
    }
}

impl Recorder {
    fn commit<R: Rules>(
        &mut self,
        solo: &mut Solo<R>,
        follower: Option<&mut Follower<R>>,
        block: Block,
    ) -> (Record, Vec<link::Unsigned>) {
        solo.now.number += 1;
        let BlockInfo { number, term, .. } = solo.now;
        let checked = CheckedBlock::check(block.clone(), solo.ledger.links());
        let executed =
            solo.ledger.apply_at(Default::default(), (number, term), &checked, block.height);
        let record = Record { number, term, block, effects: executed.effects };
        if self.verbose && (solo.id() == VENUE || !record.effects.events.is_empty()) {
            print(solo.id(), &record);
        }
        if let Some(follower) = follower {
            follower.follow_checked(&record, &checked, &solo.ledger);
        }
        self.moment.0 += 1;
        self.auditor.observe(Observation::record(solo.id(), self.moment, &record));
        (record, executed.checkpoints)
    }
}

fn print(ledger: LedgerId, Record { number, block, effects, .. }: &Record) {
    println!("ledger {ledger}, block {number}, {:?}, allowance {}", block.stamp, block.allowance);
    for (signed, receipt) in block.commands.iter().zip(&effects.receipts) {
        println!(
            "  {} > {:?}: {:?}",
            signed.command.signer, signed.command.action, receipt.outcome
        );
    }
    effects.events.iter().for_each(|event| println!("  {event:?}"));
}
