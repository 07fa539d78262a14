//! Inputs that decode and then reach the state machines. They are signed after they are decoded,
//! because a fuzzer would never get past a signature, and a hostile trader signs what it likes.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use collateral::Collateral;
use fixtures::{Puppet, Solo};
use ledger::{Ledger, Rules};
use wire::*;

use crate::pair::*;

const STEPS_MAX: usize = 24;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Step {
    Venue(Move),
    Home(Move),
    Relay,
    WaitSeconds(u16),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Move {
    Act(u8, Action),
    Ask(Query),
    /// Several commands in one block.
    Together(Vec<(u8, Action)>),
    /// A command that arrives one block after a later cancel of its session.
    Overtaken(u8, Action),
}

/// Values back to back, as far as they decode.
pub(crate) fn sequence<T: BorshDeserialize>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || T::deserialize(&mut bytes).ok()).take(STEPS_MAX)
}

/// Whatever traders, reporters, issuers and operators send, the ledgers go on and can be restored.
pub(crate) fn commands(bytes: &[u8]) {
    let mut pair = Pair::trading();
    sequence(bytes).for_each(|step| drop(take(&mut pair, step)));
    pair.relay();
    check_restores(&pair.venue.ledger);
    check_restores(&pair.home.ledger);
}

pub(crate) fn take(pair: &mut Pair, step: Step) -> Vec<Receipt> {
    match step {
        Step::Venue(step) => return play(&mut pair.venue, step),
        Step::Home(step) => return play(&mut pair.home, step),
        Step::Relay => pair.relay(),
        Step::WaitSeconds(seconds) => pair.wait(Span::seconds(seconds.into())),
    }
    vec![]
}

fn play<R: Rules>(solo: &mut Solo<R>, step: Move) -> Vec<Receipt> {
    let actions = match step {
        Move::Ask(query) => {
            drop(solo.ledger.query(&query));
            return vec![];
        }
        Move::Act(by, action) => vec![(by, action)],
        Move::Together(actions) => actions,
        Move::Overtaken(by, action) => return overtake(solo, by, action),
    };
    let commands = actions.into_iter().map(|(by, action)| sign(solo, by, action)).collect();
    solo.commit(vec![], commands).receipts
}

/// Checks that an order does not run once it is listed. Returns the cancel's receipt.
fn overtake<R: Rules>(solo: &mut Solo<R>, by: u8, action: Action) -> Vec<Receipt> {
    let signed = solo.sign(signer(by), action);
    let (id, has_orders) = (signed.command.id(), signed.command.action.has_orders());
    let cancel = fixtures::counted(solo.sign(signer(by), cancel_all()), signer(by), 1);
    let receipts = solo.commit(vec![], vec![cancel]).receipts;
    let listed = solo.ledger.query(&Query::Revoked { orders: vec![id] });
    let outcome = solo.submit(signed);
    if has_orders && listed == Ok(View::Revoked(vec![id])) {
        assert!(outcome.is_err(), "a listed order ran");
    }
    receipts
}

pub(crate) fn sign<R: Rules>(solo: &mut Solo<R>, by: u8, action: Action) -> Signed {
    match action {
        Action::Operate { operation } => solo.sign_operation(*operation),
        action => solo.sign(signer(by), action),
    }
}

pub(crate) fn saved<R: Rules>(ledger: &Ledger<R>) -> Vec<u8> {
    let mut bytes = Vec::new();
    ledger.save(&mut bytes).expect("writing to memory cannot fail");
    bytes
}

fn check_restores<R: Rules>(ledger: &Ledger<R>) {
    let bytes = saved(ledger);
    let restored = Ledger::<R>::load(&mut &bytes[..]).expect("what was saved loads");
    assert!(saved(&restored) == bytes, "a restored ledger differs");
    for query in [Query::Ledger, Query::Supply, Query::Risk, Query::Listings] {
        assert_eq!(restored.query(&query), ledger.query(&query));
    }
}

/// A peer whose quorum signs nonsense cannot stop a ledger.
pub(crate) fn messages(bytes: &[u8]) {
    static VENUE: LazyLock<(Solo<venue::Venue>, Solo<Puppet>)> =
        LazyLock::new(|| linked(LedgerId::VENUE, HOME, [(REPORTER, report(100))]));

    let said = Vec::from_iter(sequence::<Message>(bytes));
    let (mut venue, mut liar) = VENUE.clone();
    liar.say(LedgerId::VENUE, said.iter().filter(|message| message.lane() == URGENT_LANE).cloned());
    liar.relay_to(&mut venue);
    drop(venue.run(signer(LONG), trade(Side::Buy, 1)));
    check_restores(&venue.ledger);

    let (mut home, mut liar, _) = MOVING.clone();
    liar.say(HOME, said);
    liar.relay_to(&mut home);
    check_restores(&home.ledger);
}

/// A collateral ledger that awaits the answer to a move, its peer, and the move's deadline.
static MOVING: LazyLock<(Solo<Collateral>, Solo<Puppet>, Height)> = LazyLock::new(|| {
    let (mut home, mut venue) = linked(HOME, LedgerId::VENUE, funding());
    accept(&mut home, LONG, move_to_sub_account());
    home.wait(DEPLOYMENT.protocol.pace);
    venue.wait(DEPLOYMENT.protocol.pace);
    home.commit(vec![], vec![]);
    home.relay_to(&mut venue);
    let deadline = venue.received().iter().find_map(|message| match message {
        Message::MoveRequested { deadline, .. } => Some(*deadline),
        _ => None,
    });
    (home, venue, deadline.expect("the request has arrived"))
});

/// A ledger after its `opening` moves, and a puppet for its peer. Each has heard the other's version.
fn linked<R: Rules>(
    id: LedgerId,
    peer: LedgerId,
    opening: impl IntoIterator<Item = (u8, Action)>,
) -> (Solo<R>, Solo<Puppet>) {
    let (mut solo, mut puppet) = (Solo::found(&DEPLOYMENT, id), Solo::found(&DEPLOYMENT, peer));
    opening.into_iter().for_each(|(by, action)| accept(&mut solo, by, action));
    for _ in 0..3 {
        solo.wait(DEPLOYMENT.protocol.pace);
        puppet.wait(DEPLOYMENT.protocol.pace);
        solo.commit(vec![], vec![]);
        solo.relay_to(&mut puppet);
        puppet.relay_to(&mut solo);
    }
    (solo, puppet)
}

fn every_message() -> Vec<Message> {
    let (lien, owner, asset, amount) = (LIEN, signer(LONG).public(), ASSET, Amount::whole(100));
    let (seizure, expiry) = (SeizureId(1), Height(100_000));
    vec![
        Message::Locked { lien, owner, asset, added: amount, expiry },
        Message::ReleaseAsked { lien, owner, amount: Some(amount) },
        Message::SeizureResult { seizure, executed: false },
        Message::PoolFunded { asset, amount },
        Message::Seize { seizure, lien, amount },
        Message::Drop { lien, amount },
        Message::Payout { payout: PayoutId(1), to: owner, asset, amount },
        Message::ReleaseRefused { lien, owner, refusal: Refusal::Overloaded },
        Message::Locked { lien: SECOND_LIEN, owner: *SUB_ACCOUNT, asset, added: amount, expiry },
        Message::ReleaseRequested { lien, owner, amount: None, deadline: expiry, seize_max: None },
        Message::StatedTopUps { lien, added: amount, epoch: 1 },
        Message::MoveRequested { lien, owner, amount: None, deadline: expiry, seize_max: None },
        Message::MoveAnswered { lien, deadline: expiry, granted: true },
    ]
}

pub(crate) fn message_examples() -> Vec<Vec<u8>> {
    // The frame reads these itself, so they never reach the rules as they were sent.
    let joined = Message::SeizuresExecuted { seizures: vec![SeizureId(1), SeizureId(2)] };
    let messages = every_message().into_iter().chain([Message::Runs { version: 5 }, joined]);
    let repeated = messages.map(|message| encode(&(&every_message()[0], &message, &message)));
    repeated.chain([true, false].map(|granted| encode(&answer_to_move(granted)))).collect()
}

fn answer_to_move(granted: bool) -> [Message; 2] {
    [
        Message::MoveAnswered { lien: LIEN, deadline: MOVING.2, granted },
        Message::Drop { lien: LIEN, amount: Amount::whole(20) },
    ]
}

#[test]
fn the_examples_of_answers_reach_the_waiting_move() {
    for granted in [true, false] {
        let (mut home, mut venue, _) = MOVING.clone();
        venue.say(HOME, answer_to_move(granted));
        venue.relay_to(&mut home);
        home.wait(DEPLOYMENT.protocol.pace);
        home.commit(vec![], vec![]);
        home.relay_to(&mut venue);
        let is_moved =
            |it: &_| matches!(it, Message::Locked { owner, .. } if *owner == *SUB_ACCOUNT);
        assert_eq!(venue.received().iter().any(is_moved), granted);
    }
}

/// A receiver whose rules have been given nothing yet, and honest proofs of what was sent to it.
static UNDELIVERED: LazyLock<(Solo<Puppet>, Vec<Proof>)> = LazyLock::new(|| {
    let (receiver, mut sender) = linked::<Puppet>(HOME, LedgerId::VENUE, []);
    sender.say(HOME, every_message());
    let proofs = [URGENT_LANE, ORDINARY_LANE].map(|lane| sender.proofs_for(&receiver, lane));
    (receiver, proofs.concat())
});

/// Whatever a relay brings, a lane yields only what was sent, in order, and never freezes.
pub(crate) fn proofs(bytes: &[u8]) {
    let mut receiver = UNDELIVERED.0.clone();
    receiver.commit(sequence(bytes).collect(), vec![]);
    for lane in [URGENT_LANE, ORDINARY_LANE] {
        let of_lane =
            |all: &[Message]| Vec::from_iter(all.iter().filter(|it| it.lane() == lane).cloned());
        assert!(of_lane(&every_message()).starts_with(&of_lane(receiver.received())));
    }
    assert_eq!(receiver.link(LedgerId::VENUE).view(&receiver.now).frozen, None);
}

pub(crate) fn honest_proofs() -> &'static [Proof] {
    &UNDELIVERED.1
}

pub(crate) fn proof_examples() -> Vec<Vec<u8>> {
    honest_proofs().iter().map(|proof| encode(&(proof, &honest_proofs()[0]))).collect()
}
