//! Sound commands and queries, from which the ledgers' inputs start.

use fixtures::key_set;
use wire::*;

use crate::ledgers::{Move, Step};
use crate::pair::*;
use crate::stories::{assert_all_accepted, stories};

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
        Action::Revoke { orders: vec![fixtures::secret_of(&unsent_order())] },
    ];
    actions
        .extend(operations().map(|operation| Action::Operate { operation: Box::new(operation) }));
    actions
}

fn operations() -> [Operation; 18] {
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
        Operation::SetMarketStatus { market: MARKET, status: MarketStatus::Halted },
        Operation::Delist { market: MARKET, price: Price::whole(100) },
        Operation::ConfirmPrice { of: Priced::Market { market: MARKET }, price: Price::whole(40) },
        Operation::Activate { version: Version::CURRENT },
        Operation::ConfirmReplicas { identities: key_set("identity", LedgerId::VENUE) },
        Operation::ChargeShortfalls {
            charges: vec![Charge {
                debtor: signer(LONG).public(),
                payer: Key::FUND,
                value: Usd(1),
            }],
        },
        Operation::AcceptShortfalls { total_max: Usd::whole(1) },
        Operation::Reopen { ledgers: 2, abandoned: vec![LedgerId(1)] },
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
        Query::SubAccounts { parent: account, after: Some(*SUB_ACCOUNT) },
        Query::Preferences { account },
        Query::Versions,
        Query::Revoked { orders: vec![unsent_order()] },
    ]
}

/// Each move and each story, followed by a crash that liquidates and an hour that settles.
pub(crate) fn command_examples() -> Vec<Vec<u8>> {
    assert_all_accepted();
    let by = |action: &Action| if matches!(action, Action::Mint { .. }) { ISSUER } else { LONG };
    let act = |action| Move::Act(by(&action), action);
    let steps = (venue_actions().into_iter().map(act).map(Step::Venue))
        .chain(home_actions().into_iter().map(act).map(Step::Home))
        .chain(queries().into_iter().map(Move::Ask).map(Step::Venue));
    let price = |dollars| Step::Venue(Move::Act(REPORTER, report(dollars)));
    let afterwards =
        encode(&(Step::Relay, price(80), Step::Relay, Step::WaitSeconds(3_600), price(130)));
    let openings = steps.map(|step| vec![step]).chain(stories());
    openings.map(|it| it.iter().flat_map(encode).chain(afterwards.clone()).collect()).collect()
}
