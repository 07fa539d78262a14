//! The deployment file: everything public that the parties agree on at founding.

use std::collections::BTreeMap;

use crate::derives::*;
use crate::*;

/// The most collateral ledgers in a deployment.
pub const COLLATERAL_LEDGERS_MAX: usize = 255;

impl Version {
    /// The most collateral ledgers under these rules.
    pub fn collateral_ledgers_max(self) -> usize {
        if self >= Version::V6 { COLLATERAL_LEDGERS_MAX } else { 64 }
    }
}

/// The furthest ahead that a lien may expire.
pub const LIEN_LIFE_MAX: Span = Span::hours(30 * 24);

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    pub id: DeploymentId,
    /// Whether this deployment was founded for a drill. Only then do its processes take faults.
    #[serde(default)]
    pub drill: bool,
    /// How long after its expiry a lien ends, if not [`OVERTIME_USUAL`]. It is fixed at founding.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub overtime: Option<Span>,
    #[serde(default)]
    pub protocol: Protocol,
    pub venue: VenueTerms,
    /// The venue first. A ledger's id is its place in this list.
    #[serde(rename = "ledger")]
    pub ledgers: Vec<LedgerInfo>,
    #[serde(rename = "asset", default)]
    pub assets: Vec<Asset>,
    #[serde(rename = "market", default)]
    pub markets: Vec<Market>,
    /// What has been listed since the founding. It is for clients, and no part of any ledger's state.
    #[serde(default, skip_serializing_if = "Names::is_empty")]
    #[borsh(skip)]
    pub later: Names,
    /// The last of `ledgers` were added after the founding. For each of them, these are the keys that
    /// the venue began its link with.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[borsh(skip)]
    pub added_links: Vec<KeySet>,
    /// The operators who have replaced a ledger's first ones, by its name. They are kept beside the
    /// deployment file, because Tidewater 0.2.0 refuses a field that it does not know.
    #[serde(skip)]
    #[borsh(skip)]
    pub later_operators: BTreeMap<String, KeySet>,
    /// The observers and feed servers, which are kept beside the deployment file too.
    #[serde(skip)]
    #[borsh(skip)]
    pub servers: Servers,
    /// The version of the rules that its ledgers are founded on. Replicas compare founding states, so it
    /// never changes. A deployment of release 0.4.0 or earlier has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub founding_version: Option<Version>,
}

/// A collateral ledger that joined after the founding, as the venue records it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct AddedLedger {
    pub info: LedgerInfo,
    /// The keys that sign the venue's checkpoints for it in epoch 0.
    pub venue_keys: KeySet,
}

/// The timing that every ledger of a deployment must share. It is fixed at founding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Protocol {
    /// The least time between two heights, and the most between two checkpoints.
    pub pace: Span,
    /// How old an echo may be while its link is fresh.
    pub stale_after: Span,
    /// How long before its expiry a lien stops counting as credit.
    pub seizure_window: Span,
    /// With this many messages unacknowledged on a link, its sender refuses locks and releases.
    pub backlog_max: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LedgerInfo {
    pub name: String,
    pub operators: KeySet,
    /// The keys that sign checkpoints in epoch 0, one for each replica.
    pub link_keys: KeySet,
    #[serde(rename = "replica")]
    pub replicas: Vec<ReplicaInfo>,
}

/// Where a replica is. Addresses are `host:port`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReplicaInfo {
    /// The key that it proves in TLS.
    pub identity: Key,
    /// For its ledger's other replicas.
    pub peer_address: String,
    /// For the binary stream.
    pub client_address: String,
    /// For health checks and metrics.
    pub metrics_address: String,
    /// Zero for a founder, and higher with each replacement in this place.
    #[serde(default)]
    pub generation: u64,
}

impl Default for Protocol {
    fn default() -> Self {
        Self {
            pace: Span::millis(100),
            stale_after: Span::seconds(2),
            seizure_window: Span::seconds(30 * 60),
            backlog_max: 2_000_000,
        }
    }
}

impl Protocol {
    /// The fewest heights that take at least `span`.
    pub fn heights_ceil(&self, span: Span) -> u64 {
        span.0.div_ceil(self.pace.0)
    }

    /// The least time that `heights` take.
    pub fn span_of(&self, heights: u64) -> Span {
        Span(heights.saturating_mul(self.pace.0))
    }

    /// The seizure window, in heights.
    pub fn window(&self) -> u64 {
        self.heights_ceil(self.seizure_window)
    }

    /// One and a half windows: the least that a lock may leave to expiry, and the point before
    /// expiry at which a claim stops backing new risk.
    pub fn backing_window(&self) -> u64 {
        self.window() + self.window().div_ceil(2)
    }

    pub fn check(&self) -> Result<(), Refusal> {
        let pace_sane = (Span::millis(10)..=Span::seconds(10)).contains(&self.pace);
        Refusal::unless(pace_sane, "pace must be from 10ms to 10s")?;
        Refusal::unless(
            self.stale_after.0 >= 4 * self.pace.0,
            "stale_after must be at least 4 × pace",
        )?;
        let window_sane = (self.stale_after..=Span::hours(7 * 24)).contains(&self.seizure_window);
        Refusal::unless(window_sane, "seizure_window must be from stale_after to 7days")?;
        Refusal::unless(self.backlog_max > 0, "backlog_max must be positive")
    }
}

impl Deployment {
    /// Where a rehearsal's file puts every ledger but its own. Nothing can listen on port 0.
    pub const NOWHERE: &str = "127.0.0.1:0";

    /// Whether this is a file for rehearsing a restore, apart from the real deployment.
    pub fn is_rehearsal(&self) -> bool {
        self.ledgers.iter().flat_map(|it| &it.replicas).any(|it| it.peer_address == Self::NOWHERE)
    }

    /// How long after its expiry a lien ends, once its ledger runs version 6.
    pub fn overtime(&self) -> Span {
        self.overtime.unwrap_or(OVERTIME_USUAL)
    }

    /// The latest known operators of `ledger`. Their predecessors' keys may be in anyone's hands.
    pub fn latest_operators(&self, ledger: LedgerId) -> KeySet {
        let info = &self.ledgers[ledger.index()];
        *self.later_operators.get(&info.name).unwrap_or(&info.operators)
    }

    /// Reads and checks a deployment file's text.
    pub fn from_toml(text: &str) -> Result<Self, Refusal> {
        let deployment: Self = toml::from_str(text).map_err(Refusal::invalid)?;
        deployment.check()?;
        Ok(deployment)
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }

    /// Every market and asset that the file names.
    pub fn names(&self) -> Names {
        let mut names = self.founding_names();
        names.append(&self.later);
        names
    }

    /// Those of the founding, whose numbers no restore can change.
    pub fn founding_names(&self) -> Names {
        Names {
            markets: self.markets.iter().map(Into::into).collect(),
            assets: self.assets.iter().map(Into::into).collect(),
        }
    }

    pub fn ledger(&self, ledger: LedgerId) -> Result<&LedgerInfo, Refusal> {
        self.ledgers.get(ledger.index()).ok_or(Refusal::UnknownLedger { ledger })
    }

    pub fn ledger_named(&self, name: &str) -> Option<LedgerId> {
        self.ledger_ids().find(|id| self.ledgers[id.index()].name.eq_ignore_ascii_case(name))
    }

    /// The venue, then each collateral ledger.
    pub fn ledger_ids(&self) -> impl Iterator<Item = LedgerId> + use<> {
        (0..self.ledgers.len() as u16).map(LedgerId)
    }

    /// The ledgers that `ledger` has links with.
    pub fn peers_of(&self, ledger: LedgerId) -> impl Iterator<Item = LedgerId> + use<> {
        self.ledger_ids().filter(move |id| (*id == LedgerId::VENUE) != (ledger == LedgerId::VENUE))
    }

    /// How many ledgers it was founded with, counting the venue.
    pub fn founders(&self) -> usize {
        self.ledgers.len().saturating_sub(self.added_links.len())
    }

    /// The ledgers that `ledger` had links with in its first block.
    pub fn founding_peers_of(&self, ledger: LedgerId) -> impl Iterator<Item = LedgerId> + use<> {
        self.peers_of(ledger).take(self.founders() - 1)
    }

    /// The keys that sign `source`'s checkpoints for `destination` in epoch 0.
    pub fn first_keys(&self, source: LedgerId, destination: LedgerId) -> Result<KeySet, Refusal> {
        let added = destination.index().checked_sub(self.founders());
        match added.and_then(|place| self.added_links.get(place)) {
            Some(keys) if source == LedgerId::VENUE => Ok(*keys),
            _ => Ok(self.ledger(source)?.link_keys),
        }
    }

    /// Takes the venue's list of added ledgers, and returns those that were missing here.
    pub fn add_ledgers<'a>(&mut self, added: &'a [AddedLedger]) -> &'a [AddedLedger] {
        let missing = added.get(self.added_links.len()..).unwrap_or_default();
        self.ledgers.extend(missing.iter().map(|it| it.info.clone()));
        self.added_links.extend(missing.iter().map(|it| it.venue_keys));
        missing
    }

    pub fn check(&self) -> Result<(), Refusal> {
        self.protocol.check()?;
        Refusal::unless(self.overtime() <= OVERTIME_MAX, "overtime must be at most 7days")?;
        self.venue.check_for(self.founding_version.unwrap_or(Version::V2))?;
        Refusal::unless(
            self.founders() >= 2,
            "a deployment needs the venue and a collateral ledger",
        )?;
        Refusal::unless_within(
            "collateral ledgers",
            self.ledgers.len() - 1,
            COLLATERAL_LEDGERS_MAX,
        )?;
        let founders_max = self.founding_version.unwrap_or(Version::V2).collateral_ledgers_max();
        Refusal::unless_within("founding collateral ledgers", self.founders() - 1, founders_max)?;
        Refusal::unless(
            self.founding_version.is_none_or(|it| it >= Version::V6),
            "founding_version must be at least 6, and is left out for a deployment that had none",
        )?;
        self.ledgers.iter().try_for_each(LedgerInfo::check)?;
        self.added_links.iter().try_for_each(KeySet::check)?;
        Refusal::unless(
            self.assets
                .iter()
                .all(|it| !(self.founders()..self.ledgers.len()).contains(&it.ledger.index())),
            "a ledger that was added later has no founding assets",
        )?;
        self.markets.iter().try_for_each(Market::check)?;
        self.assets.iter().try_for_each(Asset::check)?;
        let Names { markets, assets } = self.names();
        assets.iter().try_for_each(|asset| self.ledger(asset.ledger).map(drop))?;
        check_list("ledger", self.ledgers.iter().map(|ledger| &ledger.name).enumerate())?;
        check_list("asset", assets.iter().map(|asset| (asset.id.index(), &asset.name)))?;
        check_list("market", markets.iter().map(|market| (market.id.index(), &market.name)))
    }
}

impl LedgerInfo {
    pub fn check(&self) -> Result<(), Refusal> {
        check_name(&self.name)?;
        self.operators.check()?;
        self.link_keys.check()?;
        check_replicas(&self.replicas)
    }
}

/// Refuses anything but five replicas with sound, distinct identities and usable addresses.
pub fn check_replicas(replicas: &[ReplicaInfo]) -> Result<(), Refusal> {
    Refusal::unless(replicas.len() == KEYS, "a ledger needs exactly five replicas")?;
    check_keys(&replicas.iter().map(|replica| replica.identity).collect::<Vec<_>>())?;
    let mut addresses =
        replicas.iter().flat_map(|it| [&it.peer_address, &it.client_address, &it.metrics_address]);
    addresses.try_for_each(|it| check_address(it))
}

pub(crate) fn check_address(address: &str) -> Result<(), Refusal> {
    let sound = address
        .rsplit_once(':')
        .is_some_and(|(host, port)| (1..=255).contains(&host.len()) && port.parse::<u16>().is_ok());
    Refusal::unless(sound, format_args!("the address {address:?} is not host:port"))
}

fn check_list<'a>(
    what: &str,
    items: impl Iterator<Item = (usize, &'a String)>,
) -> Result<(), Refusal> {
    let mut names = std::collections::BTreeSet::new();
    items.enumerate().try_for_each(|(place, (id, name))| {
        Refusal::unless(id == place, format_args!("{what} {name} must have the id {place}"))?;
        check_name(name)?;
        let new = names.insert(name.to_ascii_lowercase());
        Refusal::unless(new, format_args!("the {what} name {name} is used twice"))
    })
}
