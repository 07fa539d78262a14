//! The client that traders, reporters, relays and tools use to reach a deployment.
//!
//! It finds each ledger's leader, keeps many calls in flight on one connection, and carries them
//! across a failover. A command is resent as the same signed bytes, so it runs at most once, and
//! it is never called refused while a copy of it may have run: see [`Error::Unknown`].
//!
//! ```no_run
//! # async fn example(deployment: wire::Deployment, key: wire::SecretKey) -> tidewater_client::Result<()> {
//! # use tidewater_client as client;
//! use wire::{Amount, AssetId, Span, Usd};
//!
//! let client = client::Client::new(host::Host::real(), deployment);
//! let trader = client.trader(key);
//! trader.lock(AssetId(0), Amount::whole(1_000), Span::hours(24)).await?;
//! let account = trader.follow().until(|account| account.margin.credit > Usd::ZERO).await?;
//! println!("${} is free for new risk", account.margin.free);
//! # Ok(()) }
//! ```

mod account;
mod backoff;
mod bulk;
mod clock;
mod connection;
mod directory;
mod driver;
mod error;
mod events;
pub mod export;
mod feed;
mod feed_servers;
mod feeds;
mod finder;
mod gate;
mod identify;
mod key_memory;
mod lanes;
mod lateness;
mod ledger;
mod meanings;
mod multiplexer;
mod names;
mod order_options;
mod outbox;
mod proofs;
mod proven;
mod queries;
mod quorum;
mod records;
mod redial;
mod replica_evidence;
mod replicas;
mod resumable;
mod roster;
mod servers;
mod shared_read;
mod signer;
mod stages;
mod sub_accounts;
mod survey;
mod totals;
mod trader;
mod unsent;
mod versions;
mod whereabouts;
mod words;

use std::sync::Arc;
use std::time::Duration;

use host::Host;
use parking_lot::Mutex;
use wire::{Deployment, Key, LedgerId, Refusal, Span};

pub use account::{AccountChange, AccountFollower};
pub use backoff::Backoff;
pub use connection::{Connection, Endpoint, Overflow, Subscription};
pub use directory::KnownKeys;
pub use error::{Error, Result};
pub use events::EventStreams;
pub use export::Export;
pub use feed::{Feed, FeedItem, Heading};
pub use feeds::{Feeds, GATEWAY_SUBSCRIPTIONS_MAX};
pub use key_memory::{KeyMemory, SeenKeys};
pub use lanes::{LaneSurvey, Route, survey_lanes};
pub use ledger::{Forwarded, Ledger};
pub use multiplexer::{EncodedItem, Multiplexer};
pub use proofs::Proofs;
pub use proven::Proven;
pub use queries::At;
pub use records::{Records, Summaries, Summary};
pub use signer::{Signer, Signing, sign_command, signature_on};
pub use stages::{LedgerStage, ListedLedger, list_ledgers, unreturned};
pub use survey::{
    LedgerSurvey, LinkState, LinkSurvey, Reading, ReplicaSurvey, Survey, is_stuck, survey,
};
pub use totals::AssetTotals;
pub use trader::{Placed, Released, Trader};
pub use versions::VersionSurvey;
pub use whereabouts::{
    InFlight, LienWhereabouts, PayoutInFlight, Whereabouts, whereabouts, whereabouts_of,
    whereabouts_on,
};
pub use words::describe;

/// A hash map whose order is the same in every run, as the simulator needs. No server picks its keys.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// How a client reaches its deployment, and how long it keeps trying.
#[derive(Clone, Debug)]
pub struct Options {
    /// Send everything through this gateway rather than to the replicas.
    pub gateway: Option<Endpoint>,
    /// Believe the gateway's results and reads, which a replica must otherwise have signed. That saves
    /// a signature's check for each block and read, and lets `overloaded` be final at once. It is off
    /// by default, because a lie could get a payment signed twice, so turn it on only for a gateway
    /// that you run (journal/signed-answers.md).
    pub trusts_gateway: bool,
    /// How old a proven state may be, by this machine's clock.
    pub proof_age_max: Span,
    pub key_memory: Arc<dyn KeyMemory>,
    /// How far ahead of the ledger's clock a command's deadline is set. A price report gets less.
    pub deadline: Span,
    /// The same, if it is less, for a command that [opens risk](wire::Action::opens_risk). The default
    /// outlasts an election, and keeps an order from running in a market that has long since moved.
    pub order_deadline: Span,
    /// Through a gateway: how far ahead of this machine's clock a ledger's may be said to be. Past
    /// that nothing is signed unless a replica signs for it, since a gateway could hold the command
    /// until a time that suits it. It also limits how far ahead a proof may be dated.
    pub clock_skew_max: Span,
    /// How long one call keeps trying. Beyond `deadline`, a resend learns whether the command ran.
    pub patience: Duration,
    /// Whether to back off and resend when a ledger sheds load, or to return that refusal. A shed
    /// command that opens risk is never resent, nor is one that its signer's cancel has overtaken.
    pub resend_when_overloaded: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            gateway: None,
            trusts_gateway: false,
            proof_age_max: Span::seconds(10),
            key_memory: Arc::new(key_memory::InProcess::default()),
            deadline: Span::seconds(20),
            order_deadline: Span::seconds(3),
            clock_skew_max: Span::seconds(5),
            patience: Duration::from_secs(30),
            resend_when_overloaded: true,
        }
    }
}

/// A whole deployment. Clones share connections, which open on first use and close with the last.
#[derive(Clone)]
pub struct Client {
    deployment: Arc<Deployment>,
    ledgers: Arc<[Ledger]>,
    /// The same ledgers without the gateway, if there is one.
    direct: Arc<[Ledger]>,
    known: Arc<Mutex<names::Known>>,
    verifier: Arc<proven::Verifier>,
}

impl Client {
    /// A client that talks to the replicas, with the default options.
    pub fn new(host: Host, deployment: impl Into<Arc<Deployment>>) -> Self {
        Self::with_options(host, deployment, Options::default())
    }

    pub fn with_options(
        host: Host,
        deployment: impl Into<Arc<Deployment>>,
        options: Options,
    ) -> Self {
        let deployment = deployment.into();
        let directory = Arc::new(directory::Directory::new(deployment.clone()));
        let meanings = Arc::new(meanings::Meanings::new(&deployment));
        let connect = |id| Ledger::new(&host, &directory, &meanings, id, options.clone());
        let direct: Arc<[Ledger]> = deployment.ledger_ids().map(connect).collect();
        let ledgers: Arc<[Ledger]> = match &options.gateway {
            Some(gateway) => direct.iter().map(|it| it.through(gateway, &deployment)).collect(),
            None => direct.clone(),
        };
        let verifier = Arc::new(proven::Verifier::new(deployment.clone(), &ledgers, &options));
        let known = names::Known { listed: deployment.names(), held: vec![] };
        Self { ledgers, direct, known: Arc::new(known.into()), verifier, deployment }
    }

    /// The same deployment through its replicas, even if this client uses a gateway.
    pub fn direct(&self) -> Self {
        Self { ledgers: self.direct.clone(), ..self.clone() }
    }

    /// The same deployment through each ledger's [`follower`](Ledger::follower). Not for commands.
    pub fn followers(&self) -> Self {
        Self { ledgers: self.ledgers.iter().map(Ledger::follower).collect(), ..self.clone() }
    }

    pub fn deployment(&self) -> &Arc<Deployment> {
        &self.deployment
    }

    pub fn venue(&self) -> &Ledger {
        &self.ledgers[LedgerId::VENUE.index()]
    }

    pub fn ledger(&self, ledger: LedgerId) -> Result<&Ledger> {
        Ok(self.ledgers.get(ledger.index()).ok_or(Refusal::UnknownLedger { ledger })?)
    }

    /// The venue, then each collateral ledger.
    pub fn ledgers(&self) -> &[Ledger] {
        &self.ledgers
    }

    /// Acts for the account that `key` names, which is a [`wire::SecretKey`] or an outside [`Signer`].
    pub fn trader(&self, key: impl Signer + 'static) -> Trader {
        Trader::new(self.clone(), Arc::new(key))
    }

    /// Follows any account at the venue as it changes.
    pub fn follow(&self, account: Key) -> AccountFollower {
        AccountFollower::new(self.venue().clone(), account)
    }
}
