//! The model of all the money: each collateral ledger, the venue, and the messages between them.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use crate::collateral::Collateral;
use crate::commands::Accepted;
use crate::lanes::{Arrived, Lanes};
use crate::report::{Findings, require};
use crate::venue::{Held, Venue};
use crate::wide::{Wide, ZERO, wide};
use crate::{Map, Reading, SeizureCause};

/// A record, with the inputs that have been found to be genuine.
pub struct Executed<'a> {
    pub ledger: LedgerId,
    pub record: &'a Record,
    pub accepted: Vec<Accepted<'a>>,
    pub arrived: Vec<Arrived>,
    /// The venue's bound on each ledger.
    pub bounds: Vec<Bound>,
    /// For each that is retired, the upper bound that its echoes give.
    pub retired_uppers: Vec<Option<Height>>,
    /// Whether the venue's reporters may disagree on an outage's length.
    pub clocks_may_disagree: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Money {
    pub lanes: Lanes,
    venue: Venue,
    /// Ledger 1 first.
    collateral: Vec<Collateral>,
}

impl Executed<'_> {
    /// What the operators did in this block.
    pub fn operations(&self) -> impl Iterator<Item = &Operation> {
        self.accepted.iter().filter_map(|(signed, _)| match &signed.command.action {
            Action::Operate { operation } | Action::Propose { operation, .. } => Some(&**operation),
            _ => None,
        })
    }
}

impl Money {
    pub fn new(deployment: &Deployment) -> Self {
        let ledgers = deployment.peers_of(LedgerId::VENUE);
        Self {
            lanes: Lanes::default(),
            venue: Venue::new(deployment),
            collateral: ledgers.map(|id| Collateral::new(deployment, id)).collect(),
        }
    }

    pub fn read_v1(deployment: &Deployment, bytes: &mut &[u8]) -> std::io::Result<Self> {
        let (lanes, venue) = (Lanes::read_v1(bytes)?, Venue::read_v1(deployment, bytes)?);
        let collateral = (0..u32::deserialize(bytes)?).map(|_| Collateral::read_v1(bytes));
        Ok(Self { lanes, venue, collateral: collateral.collect::<Result<_, _>>()? })
    }

    pub fn held_seizures(&self) -> Vec<HeldSeizure> {
        self.venue.held_seizures()
    }

    pub fn proceeds(&self) -> impl BorshSerialize {
        self.venue.proceeds()
    }

    pub fn corrections(&self) -> impl BorshSerialize {
        self.venue.corrections()
    }

    pub fn read_corrections(&mut self, bytes: &mut &[u8]) -> std::io::Result<()> {
        self.venue.read_corrections(bytes)
    }

    pub fn read_proceeds(&mut self, bytes: &mut &[u8]) -> std::io::Result<()> {
        self.venue.read_proceeds(bytes)
    }

    pub fn repaired_accounts(&self) -> impl BorshSerialize {
        self.venue.repaired_accounts()
    }

    pub fn read_repaired_accounts(&mut self, bytes: &mut &[u8]) -> std::io::Result<()> {
        self.venue.read_repaired_accounts(bytes)
    }

    /// What the venue counts on, and what each collateral ledger gives.
    pub fn overtimes(&self) -> impl BorshSerialize {
        (self.venue.overtimes(), Vec::from_iter(self.collateral.iter().map(|it| it.overtime)))
    }

    pub fn read_overtimes(&mut self, bytes: &mut &[u8]) -> std::io::Result<()> {
        self.venue.read_overtimes(bytes)?;
        let given = Vec::<Option<Overtime>>::deserialize(bytes)?;
        self.collateral.iter_mut().zip(given).for_each(|(ledger, it)| ledger.overtime = it);
        Ok(())
    }

    pub fn gates(&self) -> impl BorshSerialize {
        Vec::from_iter(self.collateral.iter().map(|it| &it.gate))
    }

    pub fn read_gates(&mut self, bytes: &mut &[u8]) -> std::io::Result<()> {
        let gates = Vec::deserialize(bytes)?;
        self.collateral.iter_mut().zip(gates).for_each(|(ledger, gate)| ledger.gate = gate);
        Ok(())
    }

    pub fn set_overtime_term(&mut self, term: Span) {
        self.collateral.iter_mut().for_each(|it| it.overtime_term = term);
    }

    pub fn all_preferences(&self) -> Vec<(Key, Preferences)> {
        self.venue.all_preferences()
    }

    pub fn import_preferences(&mut self, (account, preferences): (Key, Preferences)) {
        self.venue.import_preferences(account, preferences);
    }

    pub fn hold(&mut self, seizure: HeldSeizure) {
        self.venue.hold(seizure);
    }

    pub fn reporters(&self) -> &[Key] {
        self.venue.reporters()
    }

    /// Begins to model the next collateral ledger, from its founding.
    pub fn add(&mut self, deployment: &Deployment, ledger: LedgerId) {
        self.collateral.push(Collateral::new(deployment, ledger));
    }

    /// Forgets a ledger, whose exported state is about to come.
    pub fn restart(&mut self, deployment: &Deployment, ledger: LedgerId) {
        self.lanes.take_up(ledger);
        match ledger.index().checked_sub(1) {
            None => self.venue = Venue::new(deployment),
            Some(place) => self.collateral[place] = Collateral::new(deployment, ledger),
        }
    }

    /// Takes one answer of the state that `ledger` exported after block `at`.
    pub fn import(
        &mut self,
        ledger: LedgerId,
        at: BlockInfo,
        query: Query,
        view: View,
        out: &mut Findings,
    ) {
        if let View::Ledger(overview) = &view {
            overview.links.iter().for_each(|link| self.lanes.import(ledger, link));
        }
        match ledger.index().checked_sub(1) {
            None => self.venue.import(at, query, view, out),
            Some(place) => self.collateral[place].import(at, query, view),
        }
    }

    pub fn finish_import(&mut self, ledger: LedgerId) {
        if ledger == LedgerId::VENUE {
            self.venue.finish_import();
        }
    }

    pub fn execute(&mut self, block: &Executed, out: &mut Findings) -> Vec<SeizureCause> {
        let (due, causes) = match block.ledger.index().checked_sub(1) {
            None => self.venue.execute(block, out),
            Some(place) => {
                let ledger = &mut self.collateral[place];
                let due = ledger.execute(block, out);
                let is_open = self.lanes.is_open(block.ledger, LedgerId::VENUE);
                ledger.check_told_reserves(&block.record.effects.sent, is_open, out);
                (due, vec![])
            }
        };
        self.lanes.check_sent(block.ledger, &due, block.record, out);
        self.lanes.send(block.ledger, block.record, out);
        for operation in block.operations() {
            if let Operation::RewindLink { rewind: repair } = operation {
                self.lanes.rewind(block.ledger, repair);
            }
        }
        causes
    }

    /// Compares a view with the model, which is at the view's block.
    pub fn check_view(&self, reading: &Reading, out: &mut Findings) {
        let compared = match reading.ledger.index().checked_sub(1) {
            None => self.venue.check_view(&reading.query, &reading.view, out),
            Some(place) => self.collateral[place].check_view(&reading.query, &reading.view, out),
        };
        out.count().views += u64::from(compared);
    }

    /// Checks that each live lien and each pool holds what the venue thinks, plus what is in flight.
    pub fn check_across_links(&self, out: &mut Findings) {
        for ledger in self.collateral.iter().filter(|it| !self.lanes.is_gone(it.id())) {
            if self.lanes.awaits_repair(ledger.id()) {
                out.report.unrepaired.push(out.name(ledger.id()));
            } else if let Some(in_flight) = self.lanes.in_flight(ledger.id()) {
                self.check_link(ledger, in_flight, out);
            } else {
                out.count().unchecked += 1;
            }
        }
    }

    fn check_link<'a>(
        &self,
        ledger: &Collateral,
        in_flight: impl Iterator<Item = &'a Message>,
        out: &mut Findings,
    ) {
        let (mut for_liens, mut for_pools) =
            (Map::<LienId, Wide>::default(), Map::<AssetId, Wide>::default());
        for message in in_flight.cloned().flat_map(Message::split) {
            match message {
                Message::Locked { lien, added: amount, .. }
                | Message::Seize { lien, amount, .. }
                | Message::Drop { lien, amount } => {
                    *for_liens.entry(lien).or_default() += wide(amount)
                }
                Message::PoolFunded { asset, amount } | Message::Payout { asset, amount, .. } => {
                    *for_pools.entry(asset).or_default() += wide(amount);
                }
                Message::SeizureResult { seizure, executed: true } => {
                    if let Some(seizure) = self.venue.unconfirmed(seizure) {
                        *for_pools.entry(seizure.asset).or_default() += wide(seizure.amount);
                    }
                }
                _ => {}
            }
        }
        ledger.stand_at(out);
        for &Lien { id, owner, remaining, expiry, .. } in ledger.live_liens() {
            let (claim, moving) =
                (self.venue.claimed(owner, id), for_liens.remove(&id).unwrap_or(ZERO));
            require!(
                out,
                // A venue that did not yet know of the overtime has written its claim off.
                wide(remaining) == claim + moving || expiry <= ledger.height() && claim == ZERO,
                NotConserved,
                "lien {id} holds {remaining}, against a claim of {claim} and {moving} in flight"
            );
        }
        for (asset, held) in ledger.pools() {
            let (proven, moving) = (
                self.venue.proven_pool(asset) + self.venue.deposits_waiting(ledger.id(), asset),
                for_pools.remove(&asset).unwrap_or(ZERO),
            );
            require!(
                out,
                held == proven + moving,
                NotConserved,
                "the pool holds {held} of asset {asset}, against {proven} proven and {moving} in flight"
            );
        }
        for (owner, Held { lien, amount: claim, .. }) in
            self.venue.unexpired_claims(ledger.id(), ledger.height())
        {
            require!(
                out,
                ledger.has_lien(lien),
                WrongClaim,
                "{owner} has a claim of {claim} on {lien}, and there is no such lien"
            );
        }
    }
}
