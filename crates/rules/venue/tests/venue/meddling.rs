//! Random histories, with cuts, copies, previews, late answers and restarts between their blocks.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use fixtures::{Meddler, Solo, saved};
use ledger::{Context, Listed, Reading, Rules};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tidewater_venue::{PREVIEW_STEPS_MAX, Venue};
use wire::*;

use crate::desk::*;
use crate::histories::{History, TRADERS, seeds};

thread_local! {
    /// The venue that a desk has prepared, and then the last block that it ran.
    static START: RefCell<Option<Venue>> = RefCell::default();
    static BLOCK: RefCell<Input> = RefCell::default();
}

/// A venue in a ledger, which runs a desk's blocks in place of the ledger's.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Follower(Venue);

impl Rules for Follower {
    fn found(_: &Deployment, _: LedgerId) -> Self {
        Self(START.take().unwrap())
    }

    fn execute(
        &mut self,
        own: &mut Context,
        _: &[(LedgerId, Message)],
        signed: &[&Command],
    ) -> Vec<Outcome> {
        let Input { mut context, inbox, commands } = BLOCK.with_borrow(Input::clone);
        self.0.execute(&mut context, &inbox, &Vec::from_iter(&commands));
        own.events = context.events;
        vec![Ok(Done::Accepted); signed.len()]
    }

    fn query(&self, _: Context, query: &Query) -> Result<View, Refusal> {
        self.0.query(BLOCK.with_borrow(|it| it.context.clone()), query)
    }

    fn read(&mut self, _: Context, query: &Query) -> Reading<Self> {
        self.0.read(BLOCK.with_borrow(|it| it.context.clone()), query).within(|it| &mut it.0)
    }

    fn tables(&mut self) -> Vec<Listed<'_>> {
        self.0.tables()
    }

    fn reindex(&mut self) -> io::Result<()> {
        self.0.reindex()
    }
}

fn bids(count: usize) -> Vec<(Key, Action)> {
    let bid = Instruction::Place { order: limit(Side::Buy, "0.2", "99") };
    vec![bid; count].chunks(INSTRUCTIONS_MAX).map(|it| (key('W'), trade(it.to_vec()))).collect()
}

/// Adds accounts that are never written again, and W, who has many claims and orders.
fn add_crowd(desk: &mut Desk) {
    for owner in ('\u{1000}'..).take(600).chain(['W'; 100]) {
        desk.queue_lock(key(owner), USD, n("1000"), DAY);
    }
    desk.tick();
    desk.block_after(PACE, bids(600));
}

fn draw_query(history: &mut History) -> Query {
    let account = key(*TRADERS.choose(&mut history.random).unwrap());
    match history.random.random_range(0..12) {
        0..3 => Query::Account { account: key('W') },
        3 => Query::Claims { from: 0 },
        4 => Query::Book { market: BTC, depth: 5 },
        5 => Query::Totals { peer: ledger_of(USD), after: None },
        _ => match history.act() {
            Some((account, action)) => Query::Preview { account, action },
            None => Query::Account { account },
        },
    }
}

#[test]
fn cuts_copies_previews_late_answers_and_restarts_see_their_moment_and_change_no_block() {
    let mut checked = BTreeSet::new();
    for seed in seeds().step_by(4) {
        let mut history = History::new(seed, false);
        history.desk.shadow = None;
        add_crowd(&mut history.desk);
        START.set(Some(history.desk.venue.clone()));
        let mut solo = Solo::<Follower>::found(&history.desk.deployment, LedgerId::VENUE);
        let (mut twin, mut meddler) = (solo.clone(), Meddler::default());
        let (signer, mut sent) = (SecretKey::from_phrase("anyone"), vec![]);
        let mut late = Vec::<(ledger::Answer, _)>::new();
        for _ in 0..300 {
            let (after, mut actions) = history.draw();
            if let Some(open) = history.desk.account('W').orders.choose(&mut history.random) {
                actions.push((
                    key('W'),
                    trade([Instruction::Cancel { order: OrderRef::Id(open.id) }]),
                ));
            }
            history.desk.block_after(after, [actions, bids(2)].concat());
            BLOCK.set(history.desk.input.clone());

            // A new command and a resend, so that remembered results come and go.
            sent.push(solo.sign(&signer, trade([])));
            let commands =
                [sent.last(), sent.choose(&mut history.random)].map(|it| it.unwrap().clone());
            solo.wait(after);
            twin.wait(after);
            let effects = solo.commit(vec![], commands.to_vec());
            assert_eq!(effects, twin.commit(vec![], commands.to_vec()));
            assert_eq!(effects.events, history.desk.events);

            late.drain(..).for_each(|(answer, expected)| assert!(answer() == expected));
            for _ in 0..3 {
                let (query, roll) = (draw_query(&mut history), history.random.random());
                // An answer is made on another thread, so a block may run before it is.
                if let Reading::Done(answer) = solo.ledger.read(&query) {
                    late.push((answer, twin.ledger.query(&query)));
                }
                meddler.meddle(&mut solo.ledger, &twin.ledger, &query, roll);
            }
        }
        assert!(saved(&solo.ledger) == saved(&twin.ledger), "the states differ");
        checked.extend(meddler.checked.into_keys());
    }
    assert_eq!(
        Vec::from_iter(checked).join(", "),
        "copies, cuts, cuts without the first, previews, reads, restarts"
    );
}

fn preview(desk: &Desk, name: char, action: Action) -> Result<Preview, Refusal> {
    match desk.query(Query::Preview { account: key(name), action })? {
        View::Preview(preview) => Ok(*preview),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_preview_past_its_steps_is_refused_and_the_order_itself_still_runs() {
    let mut desk = Desk::new();
    desk.lock('W', USD, "100000");
    desk.lock('A', USD, "100000");
    desk.block_after(PACE, bids(300));
    let sell = |makers: u32| {
        place(NewOrder { size: Size(i64::from(makers) * 200_000), ..market_order(Side::Sell, "1") })
    };
    let most = preview(&desk, 'A', sell(PREVIEW_STEPS_MAX)).unwrap();
    assert_eq!(most.after.positions[0].size, n("-51.2"));
    let refusal = Refusal::PastLimit { what: "steps in a preview".to_owned(), limit: 256 };
    assert_eq!(preview(&desk, 'A', sell(PREVIEW_STEPS_MAX + 1)), Err(refusal.clone()));
    assert_eq!(preview(&desk, 'A', sell(300)), Err(refusal));
    desk.run('A', sell(300)).unwrap();
    assert_eq!(desk.position('A'), n("-60"));
}

#[test]
fn a_large_accounts_preview_shows_it_whole_as_it_was_when_asked() {
    let mut desk = Desk::new();
    let lien = desk.lock('W', USD, "100000");
    (0..300).for_each(|_| _ = desk.queue_lock(key('W'), ALT, n("1"), DAY));
    desk.lose('W', 100);
    desk.block_after(PACE, bids(5_000));
    desk.place('W', NewOrder { market: SOL, ..limit(Side::Sell, "1", "101") }).unwrap();
    let open = desk.account('W').orders;
    let order = |place: usize| OrderRef::Id(open[place].id);
    let requeue =
        Instruction::Modify { order: order(1), price: Some(n("98")), total: None, trigger: None };
    let bid = Instruction::Place { order: limit(Side::Buy, "1", "99") };
    for action in [
        trade([Instruction::Cancel { order: order(0) }, requeue, bid]),
        trade([Instruction::CancelAll { market: Some(BTC) }, bid]),
        Action::Release { lien, amount: Some(n("1")) },
    ] {
        let (query, context) =
            (Query::Preview { account: key('W'), action: action.clone() }, desk.context());
        let reading = desk.venue.read(context, &query);
        let mut ran = desk.clone();
        let done = ran.block_after(Span(0), vec![(key('W'), action)]).remove(0).unwrap();
        let (before, after) = (desk.account('W'), ran.account('W'));
        let whole = Preview { before, after, done: Some(done), refusal: None };
        assert!(reading.finish(&mut ran.venue) == Ok(View::Preview(Box::new(whole))));
    }
}
