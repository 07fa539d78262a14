//! A venue and a collateral ledger in the middle of trading, for inputs to act on.

use std::sync::LazyLock;

use collateral::Collateral;
use fixtures::{Solo, deployment, key};
use ledger::Rules;
use venues::Versioned;
use wire::*;

pub(crate) const HOME: LedgerId = LedgerId(1);
pub(crate) const ASSET: AssetId = AssetId(0);
pub(crate) const MARKET: MarketId = MarketId(0);
pub(crate) const LIEN: LienId = LienId { ledger: HOME, serial: 1 };
pub(crate) const SECOND_LIEN: LienId = LienId { ledger: HOME, serial: 2 };

/// Signers, by their numbers in an input.
pub(crate) const ISSUER: u8 = 0;
pub(crate) const REPORTER: u8 = 1;
pub(crate) const LONG: u8 = 2;
pub(crate) const SHORT: u8 = 3;

static SIGNERS: LazyLock<[SecretKey; 4]> = LazyLock::new(|| {
    [
        key("issuer", HOME, 0),
        key("reporter", LedgerId::VENUE, 0),
        key("long", HOME, 0),
        key("short", HOME, 0),
    ]
});

pub(crate) static DEPLOYMENT: LazyLock<Deployment> = LazyLock::new(|| {
    let mut deployment = deployment(1);
    deployment.venue.reporters = vec![signer(REPORTER).public()];
    deployment
});

/// One of the long trader's.
pub(crate) static SUB_ACCOUNT: LazyLock<Key> =
    LazyLock::new(|| SubAccount::numbered(1).key(&signer(LONG).public()));

pub(crate) fn signer(number: u8) -> &'static SecretKey {
    &SIGNERS[usize::from(number) % SIGNERS.len()]
}

#[derive(Clone)]
pub(crate) struct Pair {
    pub(crate) venue: Solo<Versioned>,
    pub(crate) home: Solo<Collateral>,
}

impl Pair {
    /// Two traders with a lien each, opposite positions and a resting order.
    pub(crate) fn trading() -> Self {
        static PAIR: LazyLock<Pair> = LazyLock::new(Pair::start_trading);
        PAIR.clone()
    }

    /// The same, with what a ledger keeps only for a while: a session and an unanswered move.
    pub(crate) fn waiting() -> Self {
        static PAIR: LazyLock<Pair> = LazyLock::new(|| {
            let mut pair = Pair::trading();
            accept(&mut pair.venue, LONG, Action::barrier(None));
            accept(&mut pair.home, LONG, move_to_sub_account());
            pair
        });
        PAIR.clone()
    }

    pub(crate) fn founded() -> Self {
        Self {
            venue: Solo::found(&DEPLOYMENT, LedgerId::VENUE),
            home: Solo::found(&DEPLOYMENT, HOME),
        }
    }

    fn start_trading() -> Self {
        let mut pair = Self::founded();
        accept(&mut pair.venue, REPORTER, report(100));
        funding().for_each(|(by, action)| accept(&mut pair.home, by, action));
        pair.relay();
        pair.relay();
        accept(&mut pair.venue, LONG, trade(Side::Buy, 80));
        accept(&mut pair.venue, SHORT, trade(Side::Sell, 60));
        let risk = pair.venue.ledger.query(&Query::Risk);
        assert!(matches!(risk, Ok(View::Risk(risk)) if risk.positions == 2));
        pair
    }

    /// Lets a pace pass, and carries proofs both ways.
    pub(crate) fn relay(&mut self) {
        self.wait(DEPLOYMENT.protocol.pace);
        self.venue.commit(vec![], vec![]);
        self.venue.relay_to(&mut self.home);
        self.home.relay_to(&mut self.venue);
    }

    pub(crate) fn wait(&mut self, span: Span) {
        self.venue.wait(span);
        self.home.wait(span);
    }
}

pub(crate) fn accept<R: Rules>(ledger: &mut Solo<R>, by: u8, action: Action) {
    ledger.run(signer(by), action).expect("the opening moves are sound");
}

/// Who signs what, to give each trader a lien.
pub(crate) fn funding() -> impl Iterator<Item = (u8, Action)> {
    [LONG, SHORT].into_iter().flat_map(|trader| {
        let grants = vec![Grant { to: signer(trader).public(), amount: Amount::whole(1_000_000) }];
        let lock =
            Action::Lock { asset: ASSET, amount: Amount::whole(1_000), life: Span::hours(2) };
        [(ISSUER, Action::Mint { asset: ASSET, grants }), (trader, lock)]
    })
}

pub(crate) fn move_to_sub_account() -> Action {
    let (amount, life) = (Some(Amount::whole(20)), Some(Span::hours(2)));
    Action::MoveCollateral { lien: LIEN, to: *SUB_ACCOUNT, amount, life, seize_max: None }
}

pub(crate) fn unsent_order() -> CommandId {
    Pair::trading().venue.sign(signer(LONG), trade(Side::Buy, 1)).command.id()
}

pub(crate) fn cancel_all() -> Action {
    Action::Trade { account: None, instructions: vec![Instruction::CancelAll { market: None }] }
}

pub(crate) fn report(dollars: u64) -> Action {
    Action::Report {
        markets: vec![MarketPrice { market: MARKET, price: Price::whole(dollars) }],
        assets: vec![AssetPrice { asset: ASSET, price: Price::whole(1) }],
    }
}

pub(crate) fn order(side: Side, size: i64) -> NewOrder {
    NewOrder::new(MARKET, side, Size::whole(size), OrderKind::Limit { price: Price::whole(100) })
}

pub(crate) fn trade(side: Side, size: i64) -> Action {
    Action::Trade {
        account: None,
        instructions: vec![Instruction::Place { order: order(side, size) }],
    }
}
