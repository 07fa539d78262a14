//! What a local deployment is founded with.

use wire::*;

use crate::ports::ReplicaAddresses;
use crate::{Error, Result, Site, keys};

/// The first collateral ledgers and their assets. The rest are numbered.
const NAMES: [(&str, &str); 3] =
    [("saltmarsh", "SALT"), ("ferrow", "FERRO"), ("quillstone", "QUILL")];

/// Each collateral ledger holds one asset, whose id is one less than its own. The first is a
/// stablecoin, and the others are volatile.
#[derive(Clone, Debug)]
pub struct Plan {
    pub collateral_ledgers: u16,
    pub markets: Vec<Market>,
    pub protocol: Protocol,
    /// See [`Deployment::overtime`].
    pub overtime: Option<Span>,
    /// The venue's rules. Their `reporters` are replaced by new keys.
    pub terms: VenueTerms,
    pub reporters: usize,
    /// For each ledger.
    pub observers: usize,
    /// Whether its processes take a drill's faults.
    pub drill: bool,
}

impl Default for Plan {
    fn default() -> Self {
        let market = |(id, name)| Market::standard(MarketId(id), name);
        Self {
            collateral_ledgers: 3,
            markets: (0..).zip(["BTC", "ETH", "SOL"]).map(market).collect(),
            protocol: Protocol::default(),
            overtime: None,
            terms: VenueTerms::default(),
            reporters: 3,
            observers: OBSERVERS_MIN,
            drill: false,
        }
    }
}

impl Plan {
    /// Chooses addresses and keys, and saves the keys in `folder` once the whole is known to be sound.
    pub(crate) fn draw_up(&self, folder: &std::path::Path) -> Result<Site> {
        Refusal::unless_within(
            "collateral ledgers",
            self.collateral_ledgers.into(),
            COLLATERAL_LEDGERS_MAX,
        )
        .map_err(Error::BadPlan)?;
        let random = host::Random::from_system();
        let mut secrets = vec![];
        let mut new_key = |path| {
            let key = SecretKey::from_seed(random.bytes());
            secrets.push((path, key.clone()));
            key.public()
        };
        let mut deployment = Deployment {
            id: DeploymentId(random.bytes()),
            drill: self.drill,
            overtime: self.overtime,
            protocol: self.protocol,
            venue: self.terms.clone(),
            ledgers: vec![],
            assets: vec![],
            markets: self.markets.clone(),
            later: Default::default(),
            added_links: vec![],
            later_operators: Default::default(),
            servers: Default::default(),
            founding_version: Some(Version::CURRENT),
        };
        let paths = crate::site::Paths(folder);
        deployment.venue.reporters =
            (0..self.reporters).map(|it| new_key(paths.reporter(it))).collect();
        let mut addresses = ReplicaAddresses::new(&random);
        for id in 0..=self.collateral_ledgers {
            let (name, asset) = names(id);
            let replica_keys = |seat| paths.replica_keys(&name, ReplicaId(seat as u8));
            let replicas = (0..KEYS)
                .map(|seat| addresses.next_replica(new_key(replica_keys(seat).identity_path())))
                .collect::<Result<_>>()?;
            let link_keys =
                KeySet(std::array::from_fn(|seat| new_key(replica_keys(seat).link_path())));
            let operators = KeySet(std::array::from_fn(|it| new_key(paths.operator(&name, it))));
            deployment.ledgers.push(LedgerInfo { name, operators, link_keys, replicas });
            if let Some(asset) = asset {
                let terms = if id == 1 { Asset::stable } else { Asset::volatile };
                let issuer = new_key(paths.issuer(&asset));
                deployment.assets.push(terms(AssetId(id - 1), &asset, LedgerId(id), issuer));
            }
        }
        deployment.check().map_err(Error::BadPlan)?;
        let site = Site::new(folder, deployment);
        site.begin_founding()?;
        secrets.iter().try_for_each(|(path, key)| keys::write(path, key))?;
        Ok(site)
    }
}

/// What a local deployment calls a ledger.
pub fn ledger_name(ledger: LedgerId) -> String {
    names(ledger.0).0
}

/// A ledger's name, and its asset's.
fn names(id: u16) -> (String, Option<String>) {
    match usize::from(id).checked_sub(1).map(|index| NAMES.get(index)) {
        None => ("tidewater".into(), None),
        Some(Some(&(ledger, asset))) => (ledger.into(), Some(asset.into())),
        Some(None) => (format!("ledger{id}"), Some(format!("ASSET{id}"))),
    }
}
