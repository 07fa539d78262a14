//! A gate's signers, its operators, and the outside books that back one asset.
//!
//! The outside is never restored, and keeps every approval that it has seen, even from lost blocks.

use std::sync::Arc;

use fixtures::{Outside, gate_terms, key};
use futures::future::join_all;
use host::Host;
use parking_lot::Mutex;
use wire::*;

use super::examiner::until;
use super::office::send;
use super::user::User;
use super::{Stage, dawdle};
use crate::setup::Setup;

/// So few that a restored ledger needs several reports to catch up.
const ITEMS_MAX: usize = 8;
/// The traders whose keys redeem.
const TRADERS: u64 = 6;

pub(crate) struct Custody {
    asset: Asset,
    terms: GateTerms,
    outside: Mutex<Outside>,
    has_thefts: bool,
}

impl Custody {
    /// A custodian in some seeds, and a vault of five signers with a fee in others.
    pub(crate) fn of(setup: &Setup) -> Option<Arc<Self>> {
        let asset = setup.deployment.assets[(setup.seed / 3 % 2) as usize].clone();
        let is_vault = (setup.seed / 6).is_multiple_of(2);
        let mut terms = gate_terms(&asset, if is_vault { 5 } else { 1 }, Amount::MAX);
        if is_vault {
            (terms.assets[0].fee, terms.fees_to) = (Amount(250_000), Some(asset.issuer));
        }
        setup.has_gate.then(|| {
            Arc::new(Self { asset, terms, outside: Mutex::default(), has_thefts: setup.has_thefts })
        })
    }

    pub(super) fn backs(&self, asset: &Asset) -> bool {
        self.asset.id == asset.id
    }

    async fn gate(&self, user: &User) -> Option<Box<GateView>> {
        let read = user.read(user.ledger(self.asset.ledger), Query::Gate).await?;
        if let View::Gate(gate) = read.value { gate } else { None }
    }

    /// Returns once the gate has taken the deposit.
    pub(super) async fn deposit(&self, user: &User, to: Key, amount: Amount) {
        let position = {
            let mut outside = self.outside.lock();
            outside.deposit(self.asset.id, to, amount);
            outside.log.len() as u64
        };
        let has_passed = |gate: &GateView| gate.progress.cursor >= position;
        while !self.gate(user).await.is_some_and(|it| has_passed(&it)) {
            dawdle(&user.random, 300).await;
        }
    }

    /// Whether the runbook lets operators repair or reopen `ledger`. Its backup may lack the gate.
    pub(super) async fn allows_repair(&self, user: &User, ledger: LedgerId) -> bool {
        ledger != self.asset.ledger
            || self.gate(user).await.is_some_and(|it| !it.progress.phase.is_recovering())
    }

    /// The gate's books and what the outside holds, once the gate has caught up, and if asked once all `is_paid`.
    async fn settled(&self, user: &User, is_paid: bool) -> Option<(GateBooks, Amount)> {
        let gate = self.gate(user).await?;
        let outside = self.outside.lock();
        let is_still = gate.progress.cursor == outside.log.len() as u64
            && gate.progress.phase == GatePhase::Open
            && (!is_paid || gate.books[0].unpaid == Amount::ZERO);
        is_still
            .then(|| (gate.books[0], outside.held.get(&self.asset.id).copied().unwrap_or_default()))
    }

    /// Has a donor make up for a short reserve, since its asset backs little new risk until then.
    pub(super) async fn cover(&self, user: &User) {
        let (asset, donor) = (self.asset.id, key("donor", self.asset.ledger, 0));
        while let amount @ Amount(1..) = until(|| self.settled(user, false)).await.0.short() {
            user.stage.logbook.count("short reserves");
            self.deposit(user, donor.public(), amount.max(Amount::whole(1))).await;
            user.act(self.asset.ledger, &donor, Action::Cover { asset, amount }).await;
        }
    }

    /// Waits until all is paid, and requires that the outside holds just what is owed.
    pub(super) async fn examine(&self, user: &User) {
        self.cover(user).await;
        let (books, held) = until(|| self.settled(user, true)).await;
        if (books.owed, books.reserve) != (held, held) {
            user.stage.logbook.fail(format_args!("the outside holds {held}, against {books:?}"));
        }
    }
}

pub(crate) async fn custody(host: Host, stage: Stage) {
    let custody = &*stage.custody.clone().expect("this seed has a gate");
    let (host, first) = (&host, &User::new(host.clone(), stage));
    let signers =
        join_all((0..custody.terms.signers.len()).map(|it| sign(host, first, custody, it)));
    tokio::join!(
        signers,
        operate(host, first, custody),
        redeem(first, custody),
        pay(first, custody),
        steal(first, custody)
    );
}

async fn sign(host: &Host, first: &User, custody: &Custody, seat: usize) {
    let (mut user, home) = (first.clone(), custody.asset.ledger);
    let signer = key("signer", home, seat);
    loop {
        dawdle(&user.random, 300).await;
        user = user.with_newest_file(host, first);
        let Some(gate) = custody.gate(&user).await else { continue };
        for slot @ GateSlot { purpose, endorsements, .. } in &gate.slots {
            if endorsements.len() >= gate.terms.threshold.into() {
                custody.outside.lock().approve(slot);
            } else if endorsements.iter().all(|it| it.signer != signer.public()) {
                let (purpose, signature) = (Box::new(purpose.clone()), format!("by {seat}"));
                user.act(home, &signer, Action::Endorse { slot: slot.slot, purpose, signature })
                    .await;
            }
        }
        let Some(report) = custody.outside.lock().report(&gate, ITEMS_MAX) else { continue };
        let done = user.act(home, &signer, Action::Attest { report: Box::new(report) }).await;
        if let Some(Done::Attested { applied: true, .. }) = done {
            user.stage.logbook.count("reports at a gate");
        }
    }
}

/// Sets the gate, confirms it after each restore, and assigns what is parked.
async fn operate(host: &Host, first: &User, custody: &Custody) {
    let (mut user, home) = (first.clone(), custody.asset.ledger);
    loop {
        dawdle(&user.random, 400).await;
        user = user.with_newest_file(host, first);
        let Ok(gate) = user.ledger(home).gate().await else { continue };
        if gate.value.is_none_or(|it| it.progress.phase == GatePhase::Unconfirmed) {
            let terms = Box::new(custody.terms.clone());
            send(user.clone(), home, Operation::SetGate { terms, cursor: None }).await;
        } else if user.stage.is_open()
            && let Ok(backlog) = user.ledger(home).gate_backlog(None).await
            && let Some(&ParkedDeposit { asset, deposit, amount, .. }) =
                backlog.value.parked.first()
        {
            let (to, amount) = (trader(&user).public(), Amount(amount.0.div_ceil(2)));
            user.begin(send(
                user.clone(),
                home,
                Operation::AssignDeposit { asset, deposit, to, amount },
            ));
        }
    }
}

fn trader(user: &User) -> SecretKey {
    key("trader", LedgerId::VENUE, user.random.range(0..TRADERS) as usize)
}

/// Traders redeem, sometimes what another has just sent them, so that a restore leaves debts.
async fn redeem(user: &User, custody: &Custody) {
    let (random, Asset { id: asset, ledger: home, .. }) = (&user.random, custody.asset.clone());
    while user.stage.is_open() {
        let (mut owner, amount) = (trader(user), Amount::whole(random.range(2..300)));
        let (user, is_sent_on) = (user.clone(), random.one_in(3));
        let to = if random.one_in(2) { "nobody".to_owned() } else { owner.public().to_string() };
        custody.outside.lock().deposit(asset, to, Amount(random.range(0..3_000_000)));
        user.clone().begin(async move {
            if is_sent_on {
                let friend = key("friend", home, 0);
                user.act(home, &owner, Action::Transfer { asset, to: friend.public(), amount })
                    .await;
                owner = friend;
            }
            let (to, fee_max) = ("an account outside".to_owned(), Amount::whole(1));
            let redeem = Action::Redeem { asset, amount: amount - fee_max, to, fee_max };
            if user.act(home, &owner, redeem).await.is_some() {
                user.stage.logbook.count("redemptions");
            }
        });
        dawdle(random, 1_000).await;
    }
}

/// Uses slots late and for any of their approvals, and some payments fail.
async fn pay(user: &User, custody: &Custody) {
    loop {
        dawdle(&user.random, 200).await;
        let (choice, succeeds) = (user.random.range(0..4) as usize, !user.random.one_in(8));
        custody.outside.lock().use_slot(choice, succeeds);
    }
}

/// Whoever holds the outside's keys pays itself, and now and then a donor covers that.
async fn steal(user: &User, custody: &Custody) {
    let (random, asset) = (&user.random, custody.asset.id);
    for id in (1..).map(|it| u64::MAX - it).take_while(|_| custody.has_thefts) {
        dawdle(random, 4_000).await;
        if !user.stage.is_open() {
            return;
        }
        {
            let mut outside = custody.outside.lock();
            let held = outside.held.get(&asset).map_or(0, |it| it.0);
            let amount = Amount(held / random.pick(&[2, 10, 100_000]));
            let (owner, to) = (key("thief", custody.asset.ledger, 0).public(), "a thief".into());
            let redemption = Redemption { id, owner, asset, amount, to };
            let (slot, purpose) = (outside.next_slot, SlotPurpose::Pay { redemption });
            if held > 0 {
                outside.approve(&GateSlot { slot, purpose, endorsements: vec![] });
                outside.use_slot(0, true);
            }
        }
        dawdle(random, 4_000).await;
        if user.stage.is_open() && random.one_in(2) {
            custody.cover(user).await;
        }
    }
}
