//! Inputs that decode and then reach the state machines. They are signed after they are decoded,
//! because a fuzzer would never get past a signature, and a hostile trader signs what it likes.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use fixtures::{Puppet, Solo, key_set};
use ledger::{Ledger, Rules};
use wire::*;

use crate::pair::*;

const STEPS_MAX: usize = 24;

#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    Venue(Move),
    Home(Move),
    Relay,
    WaitSeconds(u16),
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Move {
    Act(u8, Action),
    Ask(Query),
}

/// Values back to back, as far as they decode.
pub(crate) fn sequence<T: BorshDeserialize>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || T::deserialize(&mut bytes).ok()).take(STEPS_MAX)
}

/// Whatever traders, reporters, issuers and operators send, the ledgers go on and can be restored.
pub(crate) fn commands(bytes: &[u8]) {
    let mut pair = Pair::trading();
    for step in sequence(bytes) {
        match step {
            Step::Venue(step) => play(&mut pair.venue, step),
            Step::Home(step) => play(&mut pair.home, step),
            Step::Relay => pair.relay(),
            Step::WaitSeconds(seconds) => pair.wait(Span::seconds(seconds.into())),
        }
    }
    pair.relay();
    check_restores(&pair.venue.ledger);
    check_restores(&pair.home.ledger);
}

fn play<R: Rules>(solo: &mut Solo<R>, step: Move) {
    let signed = match step {
        Move::Ask(query) => return drop(solo.ledger.query(&query)),
        Move::Act(_, Action::Operate { operation }) => solo.sign_operation(*operation),
        Move::Act(by, action) => solo.sign(signer(by), action),
    };
    drop(solo.submit(signed));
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

pub(crate) fn venue_actions() -> Vec<Action> {
    let (price, size, other) = (Price::whole(99), Size::whole(5), signer(SHORT).public());
    let market = OrderKind::Market { slippage: Rate(10_000) };
    let trigger = Some(Trigger::Stop { mark: price });
    let stop = NewOrder { kind: market, trigger, reduce_only: true, ..order(Side::Sell, 5) };
    let instructions = vec![
        Instruction::Amend { order: OrderRef::Id(OrderId(1)), price, size },
        Instruction::Place { order: stop },
        Instruction::Cancel { order: OrderRef::Id(OrderId(1)) },
        Instruction::PlaceWith {
            order: order(Side::Sell, 5),
            options: OrderOptions { group: Some(GroupId(1)), ..OrderOptions::default() },
        },
        Instruction::CancelGroup { group: GroupId(1) },
        Instruction::CancelAll { market: Some(MARKET) },
    ];
    let prefer = |preference| Action::Prefer { account: None, preference };
    let mut actions = vec![
        trade(Side::Sell, 10),
        Action::Trade { account: None, instructions },
        Action::Release { lien: LIEN, amount: Some(Amount::whole(10)) },
        Action::PayDebt { lien: LIEN, value: Some(Usd::whole(1)) },
        Action::Payout { asset: ASSET, value: Usd::whole(1), cut_max: Rate(1_000) },
        Action::DeadMansSwitch { account: None, after: Some(Span::seconds(10)) },
        prefer(Preference::InitialMargin { market: MarketId(0), rate: Some(Rate(500_000)) }),
        prefer(Preference::MarginCall { level: Some(Rate::whole(100)) }),
        prefer(Preference::SeizeFirst { asset: Some(ASSET) }),
        Action::ApproveAgent { agent: other, life: Some(Span::hours(1)) },
    ];
    actions
        .extend(operations().map(|operation| Action::Operate { operation: Box::new(operation) }));
    actions
}

fn operations() -> [Operation; 10] {
    let keys = key_set("spare", HOME);
    let start = Frontier { size: 0, roots: vec![] };
    let lane = LaneRewind { agreed: start.clone(), pruned: vec![] };
    let (inbound, outbound) = (vec![Some(start)], vec![Some(lane), None]);
    let repair = Rewind {
        peer: HOME,
        epoch: 3,
        own_keys: keys,
        peer_keys: key_set("other", HOME),
        inbound,
        outbound,
    };
    let with = DEPLOYMENT.ledgers[1].replicas[0].clone();
    [
        Operation::SetMarket { market: DEPLOYMENT.markets[0].clone() },
        Operation::SetAsset { asset: DEPLOYMENT.assets[0].clone() },
        Operation::SetTerms { terms: DEPLOYMENT.venue.clone() },
        Operation::DrawFund { asset: ASSET, value: Usd::whole(1), to: signer(LONG).public() },
        Operation::RotateKeys { keys },
        Operation::ReplaceReplica { replica: ReplicaId(1), with },
        Operation::HandOver { to: ReplicaId(2) },
        Operation::RewindLink { rewind: Box::new(repair) },
        Operation::SuspendLink { peer: HOME },
        Operation::RepairLink {
            repair: Box::new(Repair {
                peer: HOME,
                epoch: 4,
                own_keys: key_set("third", HOME),
                peer_keys: key_set("fourth", HOME),
                cash_max: Usd::whole(100),
            }),
        },
    ]
}

pub(crate) fn home_actions() -> Vec<Action> {
    let (amount, life, to) = (Amount::whole(50), Span::hours(3), signer(SHORT).public());
    vec![
        Action::Mint { asset: ASSET, grants: vec![Grant { to, amount }] },
        Action::Transfer { asset: ASSET, to, amount },
        Action::Lock { asset: ASSET, amount, life },
        Action::TopUp { lien: LIEN, amount, life: Some(life) },
        Action::Extend { lien: LIEN, life },
        Action::Release { lien: LIEN, amount: None },
        Action::FundPool { asset: ASSET, amount },
    ]
}

pub(crate) fn queries() -> Vec<Query> {
    let account = signer(LONG).public();
    vec![
        Query::Ledger,
        Query::Unacknowledged { peer: HOME, owner: account },
        Query::SentFrontier { peer: HOME, lane: 0, size: 0 },
        Query::Account { account },
        Query::Book { market: MARKET, depth: 5 },
        Query::Listings,
        Query::Risk,
        Query::Preview { account, action: trade(Side::Buy, 1) },
    ]
}

/// Each move, followed by a crash that liquidates and an hour that settles.
pub(crate) fn command_examples() -> Vec<Vec<u8>> {
    let by = |action: &Action| if matches!(action, Action::Mint { .. }) { ISSUER } else { LONG };
    let act = |action| Move::Act(by(&action), action);
    let steps = (venue_actions().into_iter().map(act).map(Step::Venue))
        .chain(home_actions().into_iter().map(act).map(Step::Home))
        .chain(queries().into_iter().map(Move::Ask).map(Step::Venue));
    let price = |dollars| Step::Venue(Move::Act(REPORTER, report(dollars)));
    let afterwards =
        encode(&(Step::Relay, price(80), Step::Relay, Step::WaitSeconds(3_600), price(130)));
    steps.map(|step| [encode(&step), afterwards.clone()].concat()).collect()
}

/// A peer whose quorum signs nonsense cannot stop a ledger.
pub(crate) fn messages(bytes: &[u8]) {
    let (mut pair, said) = (Pair::trading(), Vec::from_iter(sequence::<Message>(bytes)));
    let mut venue = Solo::<venue::Venue>::found(&DEPLOYMENT, LedgerId::VENUE);
    let mut liar = Solo::<Puppet>::found(&DEPLOYMENT, HOME);
    drop(venue.run(signer(REPORTER), report(100)));
    venue.relay_to(&mut liar);
    liar.say(LedgerId::VENUE, said.iter().filter(|message| message.lane() == URGENT_LANE).cloned());
    liar.relay_to(&mut venue);
    drop(venue.run(signer(LONG), trade(Side::Buy, 1)));
    check_restores(&venue.ledger);

    let mut liar = Solo::<Puppet>::found(&DEPLOYMENT, LedgerId::VENUE);
    liar.now = pair.venue.now;
    pair.home.relay_to(&mut liar);
    liar.say(HOME, said);
    liar.relay_to(&mut pair.home);
    check_restores(&pair.home.ledger);
}

fn every_message() -> Vec<Message> {
    let (lien, owner, asset, amount) = (LIEN, signer(LONG).public(), ASSET, Amount::whole(100));
    let seizure = SeizureId(1);
    vec![
        Message::Locked { lien, owner, asset, added: amount, expiry: Height(100_000) },
        Message::ReleaseAsked { lien, owner, amount: Some(amount) },
        Message::SeizureResult { seizure, executed: false },
        Message::PoolFunded { asset, amount },
        Message::Seize { seizure, lien, amount },
        Message::Drop { lien, amount },
        Message::Payout { payout: PayoutId(1), to: owner, asset, amount },
        Message::ReleaseRefused { lien, owner, refusal: Refusal::Overloaded },
    ]
}

pub(crate) fn message_examples() -> Vec<Vec<u8>> {
    every_message().iter().map(|message| encode(&(&every_message()[0], message, message))).collect()
}

/// A receiver that has accepted nothing yet, and honest proofs of what was sent to it.
static UNDELIVERED: LazyLock<(Solo<Puppet>, Vec<Proof>)> = LazyLock::new(|| {
    let mut sender = Solo::<Puppet>::found(&DEPLOYMENT, LedgerId::VENUE);
    let receiver = Solo::<Puppet>::found(&DEPLOYMENT, HOME);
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
