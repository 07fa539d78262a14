//! A collateral ledger, against a venue that says whatever each story needs.

use fixtures::{Puppet, Solo, deployment, key};
use tidewater_collateral::Collateral;
use wire::*;

pub const HOME: LedgerId = LedgerId(1);
pub const USD: AssetId = AssetId(0);
pub const HOUR: Span = Span::hours(1);

/// Alice has 1,000 dollars.
pub struct World {
    pub venue: Solo<Puppet>,
    pub home: Solo<Collateral>,
    pub alice: SecretKey,
}

pub fn usd(whole: u64) -> Amount {
    Amount::whole(whole)
}

pub fn seize(number: u64, lien: LienId, whole: u64) -> Message {
    Message::Seize { seizure: SeizureId(number), lien, amount: usd(whole) }
}

pub fn code(outcome: Outcome) -> &'static str {
    outcome.err().map_or("ok", |refusal| refusal.code())
}

pub fn mint(to: Key, amount: Amount) -> Action {
    Action::Mint { asset: USD, grants: vec![Grant { to, amount }] }
}

/// Its liens end as they expire. `overtime.rs` has the others.
pub fn terms() -> Deployment {
    Deployment { overtime: Some(Span(0)), ..deployment(2) }
}

impl World {
    pub fn new() -> Self {
        Self::of(&terms())
    }

    pub fn of(deployment: &Deployment) -> Self {
        let alice = SecretKey::from_phrase("alice");
        let mut home = Solo::found(deployment, HOME);
        home.run(&key("issuer", HOME, 0), mint(alice.public(), usd(1_000))).unwrap();
        Self { venue: Solo::found(deployment, LedgerId::VENUE), home, alice }
    }

    pub fn ask(&mut self, action: Action) -> Outcome {
        self.home.run(&self.alice, action)
    }

    pub fn lock(&mut self, whole: u64, life: Span) -> LienId {
        match self.ask(Action::Lock { asset: USD, amount: usd(whole), life }) {
            Ok(Done::Lien { lien }) => lien.id,
            other => panic!("{other:?}"),
        }
    }

    pub fn prove(&mut self, messages: impl IntoIterator<Item = Message>) -> Effects {
        self.venue.say(HOME, messages);
        self.venue.relay_to(&mut self.home)
    }

    pub fn holdings(&self) -> Holdings {
        match self.home.ledger.query(&Query::Holdings { owner: self.alice.public() }) {
            Ok(View::Holdings(holdings)) => holdings,
            other => panic!("{other:?}"),
        }
    }

    /// What is free, locked and in the pool, checked against the supply and Alice's holdings.
    pub fn totals(&self) -> [Amount; 3] {
        let Ok(View::Supply(supply)) = self.home.ledger.query(&Query::Supply) else { panic!() };
        let Supply { minted, free, locked, pool, .. } = supply[0];
        let holdings = self.holdings();
        assert_eq!(minted, free + locked + pool);
        assert_eq!(free, holdings.balances.iter().map(|balance| balance.free).sum());
        assert_eq!(locked, holdings.liens.iter().map(|lien| lien.remaining).sum());
        assert!(holdings.liens.iter().all(|it| it.locked == it.remaining + it.seized + it.dropped));
        [free, locked, pool]
    }
}

pub fn results(effects: &Effects) -> Vec<bool> {
    let result = |message| match message {
        Message::SeizureResult { executed, .. } => Some(executed),
        _ => None,
    };
    effects.sent.iter().flat_map(|it| it.message.clone().split()).filter_map(result).collect()
}
