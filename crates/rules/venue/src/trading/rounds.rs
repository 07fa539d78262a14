//! Running a block's commands, in as many rounds as they need.
//!
//! Each account's commands run in order. One that depends on what the markets will make of an earlier
//! one waits for the next round, with all that follow it. Most blocks need only one.

use std::collections::BTreeSet;

use ledger::Context;
use wire::{Action, Done, InstructionResult, Key, Outcome, Refusal};

use super::admission::{Admission, Round, answer_stranger};
use super::backlog::{Backlog, Queued, instruction_count};
use super::requests::{Reply, Request, Source, route};
use crate::Venue;
use crate::scopes::Exchange;
use crate::shards::{ForAccount, Shard};
use crate::sorting::sort_by_number;
use crate::state::WARM_BATCH;
use crate::state::account::AccountId;
use crate::warm::{SENDER_STAGES, ahead};

/// Finding this many accounts takes about as long as a trip to memory.
const KEYS_AHEAD: usize = 12;

/// A command, and what has come of it so far.
pub(crate) struct Pending<'a> {
    pub signer: &'a Key,
    pub action: &'a Action,
    pub outcome: Option<Outcome>,
    /// The resting orders that it met or removed, and the claims that it seized.
    pub steps: u32,
}

impl<'a> Pending<'a> {
    pub fn new(signer: &'a Key, action: &'a Action) -> Self {
        Self { signer, action, outcome: None, steps: 0 }
    }

    /// The key of the account that it is for.
    fn owner(&self) -> &'a Key {
        self.action.account(self.signer)
    }

    fn results(&mut self) -> &mut Vec<InstructionResult> {
        match self.outcome.get_or_insert(Ok(Done::Traded { results: vec![] })) {
            Ok(Done::Traded { results }) => results,
            _ => unreachable!("only a trade that is allowed has results"),
        }
    }
}

impl Venue {
    /// Gives an outcome to each of the traders' `commands` that has none.
    pub(crate) fn run_in_rounds(&mut self, context: &mut Context, commands: &mut [Pending]) {
        self.exchange().follow_up(context);
        let (mut queued, places) = self.queue(context, commands);
        let has_others = queued.iter().any(|it| !matches!(it.action, Action::Trade { .. }));
        if has_others {
            self.drop_strangers(commands, &mut queued);
        }
        let mut backlogs =
            Vec::from_iter(queued.chunk_by(|a, b| a.account == b.account).map(Backlog::new));
        let ids = self.traders.orders.ids;
        self.traders.orders.ids += u64::from(places);
        let mut is_first = true;
        self.traders.queues.first_round_ended = None;
        while !backlogs.is_empty() {
            if has_others {
                self.run_others(context, commands, &mut backlogs);
            }
            let counts = &mut self.traders.orders;
            if !is_first {
                self.traders.queues.first_round_ended.get_or_insert(counts.arrivals);
            }
            let kept = counts.kept + u64::from(self.traders.queues.reserved_legs);
            let round = Round { ids, arrivals: counts.arrivals, places, kept, is_first };
            counts.arrivals += 3 * u64::from(places);
            backlogs = self.exchange().run_round(context, &round, commands, &mut backlogs);
            self.debug_assert_derived();
            is_first = false;
        }
    }

    /// Sorts commands by account, and counts their instructions. Those of no account run at once.
    fn queue<'a>(
        &mut self,
        context: &mut Context,
        commands: &mut [Pending<'a>],
    ) -> (Vec<Queued<'a>>, u32) {
        let (mut queued, mut place) = (Vec::with_capacity(commands.len()), 0);
        // No account closes meanwhile, but a transfer that runs at once may open one.
        let found = context.runner.flat_map(commands, 1, |run| self.find_owners(run));
        for ((it, found), command) in commands.iter_mut().zip(found).zip(0..) {
            let Pending { signer, action, outcome: None, .. } = *it else { continue };
            match found.or_else(|| self.traders.accounts.find(it.owner())) {
                Some(account) => {
                    queued.push(Queued { account, command, place, signer, action });
                    place += instruction_count(action);
                }
                None => self.run_alone(context, it),
            }
        }
        sort_by_number(&mut queued, |it| it.account.0);
        (queued, place)
    }

    fn find_owners(&self, commands: &[Pending]) -> Vec<Option<AccountId>> {
        let accounts = &self.traders.accounts;
        let find = |place: usize| {
            ahead(place, commands.len(), 3, KEYS_AHEAD, |stage, it| match stage {
                0 => {
                    table::prefetch_start(commands[it].action);
                    table::prefetch(commands[it].signer);
                }
                1 => accounts.warm_key(commands[it].owner()),
                _ => accounts.warm_found(commands[it].owner()),
            });
            accounts.find(commands[place].owner())
        };
        (0..commands.len()).map(find).collect()
    }

    /// Another kind of command waits a round behind a trade. Anyone can name an account in either, and
    /// must not hold up or reorder its commands that way. So a signer that nothing earlier in the block
    /// could authorise is refused now. Any other is judged at its turn.
    fn drop_strangers(&self, commands: &mut [Pending], queued: &mut Vec<Queued>) {
        let is_other = |it: &Queued| !matches!(it.action, Action::Trade { .. });
        let (accounts, mut has_any) = (queued.chunk_by(|a, b| a.account == b.account), false);
        for own in accounts.filter(|own| own.len() > 1 && own.iter().any(is_other)) {
            let owner = self.traders.account(&self.shared, own[0].account);
            let mut approved = BTreeSet::new();
            for &Queued { command, signer, action, .. } in own {
                let is_agent = || approved.contains(signer) || owner.allows(signer);
                if !signer.owns(&owner.account.key) && !is_agent() {
                    commands[command as usize].outcome = Some(Err(Refusal::NotAllowed));
                    has_any = true;
                } else if let Action::ApproveAgent { agent, life: Some(_) } = action.inner() {
                    approved.insert(agent);
                }
            }
        }
        if has_any {
            queued.retain(|it| commands[it.command as usize].outcome.is_none());
        }
    }

    /// Runs the commands that are not trades and are next for their accounts. A trade whose signer
    /// they leave without an approval is refused at once, so that it holds up none behind it.
    fn run_others(
        &mut self,
        context: &mut Context,
        commands: &mut [Pending],
        backlogs: &mut Vec<Backlog>,
    ) {
        let mut moving = Vec::from_iter(backlogs.iter_mut());
        while !moving.is_empty() {
            self.run_next_others(context, commands, &mut moving);
            moving.retain_mut(|backlog| {
                let owner = self.traders.account(&self.shared, backlog.account());
                backlog.refuse_strangers(&owner, |it, why| {
                    commands[it as usize].outcome = Some(Err(why));
                })
            });
        }
        backlogs.retain(|it| !it.is_empty());
    }

    /// Runs each backlog up to its next trade, in the block's order.
    fn run_next_others(
        &mut self,
        context: &mut Context,
        commands: &mut [Pending],
        backlogs: &mut [&mut Backlog],
    ) {
        let (mut ready, mut owners) = (vec![], vec![]);
        for backlog in backlogs {
            while let Some(next) = backlog.take_other() {
                if let Action::Release { lien, .. } | Action::ReleaseWithLimits { lien, .. } =
                    next.action
                    && owners.len() < WARM_BATCH
                {
                    self.traders.claims.warm_lien(*lien);
                    owners.push(next.account);
                }
                ready.push(next.command);
            }
        }
        self.traders.accounts.warm(&owners, &self.shared.listings);
        self.traders.claims.warm(&owners);
        ready.sort_unstable();
        ready.into_iter().for_each(|place| self.run_alone(context, &mut commands[place as usize]));
    }

    /// Runs a command that sends nothing to a market.
    fn run_alone(&mut self, context: &mut Context, command: &mut Pending) {
        let before = self.allowance.matching_steps();
        command.outcome = Some(match command.action {
            Action::Trade { .. } if command.owner() != command.signer => Err(Refusal::NotAllowed),
            Action::Trade { instructions, .. } => {
                let results = instructions.iter().map(|it| answer_stranger(&self.shared, it));
                Ok(Done::Traded { results: results.collect() })
            }
            action => self.act(context, command.signer, action),
        });
        command.steps = self.allowance.matching_steps() - before;
        self.debug_assert_derived();
    }
}

impl Exchange<'_> {
    /// Returns the commands that must wait for another round.
    fn run_round<'a>(
        &mut self,
        context: &mut Context,
        round: &Round,
        commands: &mut [Pending],
        backlogs: &mut [Backlog<'a>],
    ) -> Vec<Backlog<'a>> {
        let (treasury, books, scratch) = (self.treasury, &*self.books, &*self.scratch);
        let admit = |shard: &mut Shard, context: &mut Context, backlogs: &mut [Backlog<'a>]| {
            let mut admitted = scratch.take_admitted();
            context.events.reserve(backlogs.iter().map(Backlog::steps).sum());
            for place in 0..backlogs.len() {
                if round.is_first {
                    ahead(
                        place,
                        backlogs.len(),
                        SENDER_STAGES,
                        1,
                        #[inline(always)]
                        |stage, place| shard.warm_sender(stage, &backlogs[place], round),
                    );
                }
                let owner = shard.account_mut(backlogs[place].account());
                let admission =
                    Admission::new(owner, context, treasury, books, round, &mut admitted);
                admission.run(&mut backlogs[place]);
            }
            admitted
        };
        let mut shards = self.traders.in_shards(context, self.shared, backlogs, admit);

        let (mut grants, mut amendments) = (vec![], vec![]);
        for shard in &mut shards {
            self.traders.orders.add(shard.added_orders);
            grants.append(&mut shard.grants);
            amendments.append(&mut shard.agents_amendments);
            for (command, outcome) in shard.outcomes.drain(..) {
                let command = &mut commands[command as usize];
                match outcome {
                    Ok(Done::Traded { results }) if command.outcome.is_some() => {
                        command.results().extend(results);
                    }
                    outcome => command.outcome = Some(outcome),
                }
            }
            for &(command, steps) in &shard.removals {
                self.allowance.count_matching(steps);
                commands[command as usize].steps += steps;
            }
        }

        let count = shards.iter().map(|it| it.requests.len()).sum();
        let jobs = route(shards.iter_mut().map(|it| &mut it.requests), count);
        let replies =
            self.run_pass(context, jobs, Some(&grants), |matcher, request| match request {
                Request::Edit(..) => unreachable!("every edit is made early"),
                Request::Incoming(order) => matcher.receive(order),
            });
        self.scratch.keep_admitted(shards);
        self.follow_up(context);
        for Reply { source: Source { command, instruction }, result, steps } in replies {
            let command = &mut commands[command as usize];
            command.results()[instruction as usize] = result;
            command.steps += steps;
        }
        for it in &amendments {
            let Source { command, instruction } = it.source;
            self.follow_amendment(it, &commands[command as usize].results()[instruction as usize]);
        }
        backlogs.iter().filter(|it| !it.is_empty()).map(Backlog::shortened).collect()
    }
}
