//! Founding among separate parties. Each writes a charter for its own ledger, any one of them joins
//! the charters into the deployment file, and each checks that file before it founds.

use serde::{Deserialize, Serialize};
use wire::*;

use crate::{Card, Error, Result};

/// The fewest reporters that outvote a liar, and go on without a dead one.
const REPORTERS_MIN: usize = 3;

/// One party's part of a deployment. It is public, and may be edited before it is shared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// Only the venue's charter has terms, a protocol and markets.
    pub venue: Option<VenueCharter>,
    pub ledger: LedgerInfo,
    /// Their `id` and `ledger` are assigned when the charters are joined.
    #[serde(rename = "asset", default, skip_serializing_if = "Vec::is_empty")]
    pub assets: Vec<Asset>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VenueCharter {
    /// See [`Deployment::overtime`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overtime: Option<Span>,
    pub protocol: Protocol,
    pub terms: VenueTerms,
    #[serde(rename = "market", default)]
    pub markets: Vec<Market>,
}

/// Exactly five keys, all sound and different.
pub fn key_set(what: &str, keys: Vec<Key>) -> Result<KeySet> {
    let count = keys.len();
    let five = keys.try_into().map_err(|_| format!("a ledger needs five {what}, not {count}"));
    let keys = KeySet(five.map_err(Error::invalid)?);
    keys.check()?;
    Ok(keys)
}

/// A ledger whose seats go to `cards`, in order.
pub fn ledger(name: &str, cards: &[Card], operators: Vec<Key>) -> Result<LedgerInfo> {
    let info = LedgerInfo {
        name: name.to_owned(),
        operators: key_set("operators", operators)?,
        link_keys: key_set("replicas", cards.iter().map(|card| card.link_key).collect())?,
        replicas: cards.iter().map(|card| card.replica.clone()).collect(),
    };
    info.check()?;
    Ok(info)
}

/// Whether the public can reach none of a ledger's replicas. RFC 6761 reserves `.test` for tests.
fn is_rehearsal(ledger: &LedgerInfo) -> bool {
    let is_test =
        |address: &str| address.rsplit_once(':').is_some_and(|it| it.0.ends_with(".test"));
    ledger
        .replicas
        .iter()
        .map(|it| &it.client_address)
        .all(|it| stream::is_loopback(it) || is_test(it))
}

impl Charter {
    pub fn check(&self) -> Result<()> {
        self.ledger.check()?;
        self.assets.iter().try_for_each(Asset::check)?;
        let Some(venue) = &self.venue else { return Ok(()) };
        Refusal::unless(self.assets.is_empty(), "assets live on collateral ledgers")?;
        venue.protocol.check()?;
        venue.terms.check_for(wire::Version::CURRENT)?;
        Refusal::unless(
            venue.terms.reporters.len() >= REPORTERS_MIN || is_rehearsal(&self.ledger),
            "a venue needs at least three price reporters, or one of them alone could set or stop \
             every price; only a rehearsal, on loopback or on names under .test, may have fewer",
        )?;
        Ok(venue.markets.iter().try_for_each(Market::check)?)
    }

    /// What the venue's operators sign to add this ledger to a `deployment` that is running, as
    /// number `ledger`. The file has that number already if a restored venue has forgotten it.
    pub fn into_addition(self, deployment: &Deployment, ledger: LedgerId) -> Result<Operation> {
        self.check()?;
        Refusal::unless(self.venue.is_none(), "that is a venue's charter")?;
        Refusal::unless(
            self.assets.is_empty(),
            "a ledger joins with no assets, and lists them afterwards; write its charter without \
             --stable and --volatile",
        )?;
        let mut enlarged = deployment.clone();
        match deployment.ledgers.get(ledger.index()) {
            Some(LedgerInfo { name, .. }) => Refusal::unless(
                *name == self.ledger.name,
                format_args!("the venue was restored from before {name} joined; add that first"),
            )?,
            None => enlarged.ledgers.push(self.ledger.clone()),
        }
        enlarged.check()?;
        Ok(Operation::AddLedger { ledger, info: self.ledger.into() })
    }

    /// Fails unless `deployment` carries this charter unchanged, and nothing else in its name.
    fn check_carried_by(&self, deployment: &Deployment) -> Result<()> {
        let name = &self.ledger.name;
        let require = |holds: bool, what: &str| {
            if holds { Ok(()) } else { Err(Error::Altered(format!("the {what} of {name}"))) }
        };
        let id = deployment.ledger_named(name).ok_or_else(|| Error::Altered(name.clone()))?;
        require(deployment.ledgers[id.index()] == self.ledger, "keys and addresses")?;
        let listed = deployment.assets.iter().filter(|asset| asset.ledger == id);
        let terms = |it: &Asset| Asset { id: AssetId(0), ledger: id, ..it.clone() };
        require(listed.map(terms).eq(self.assets.iter().map(terms)), "assets")?;
        let venue = (id == LedgerId::VENUE).then(|| VenueCharter {
            overtime: deployment.overtime,
            protocol: deployment.protocol,
            terms: deployment.venue.clone(),
            markets: deployment.markets.clone(),
        });
        require(venue == self.venue, "terms and markets")?;
        // A drill's processes take faults from whoever can reach them.
        Refusal::unless(!deployment.drill, "this deployment is marked as a drill")?;
        Ok(())
    }
}

/// Fails unless `deployment` carries each of `charters` and no other ledger: the venue grants credit
/// on the word of every one. A ledger that was added later needs only its own.
pub fn check(deployment: &Deployment, charters: &[Charter]) -> Result<()> {
    charters.iter().try_for_each(|charter| charter.check_carried_by(deployment))?;
    let added = &deployment.ledgers[deployment.founders()..];
    if charters.iter().all(|charter| added.contains(&charter.ledger)) {
        return Ok(());
    }
    if !deployment.later.is_empty() {
        return Err(Error::Altered("the list of later markets and assets".into()));
    }
    let is_invited = |name: &str| charters.iter().any(|charter| charter.ledger.name == name);
    match deployment.ledgers.iter().find(|ledger| !is_invited(&ledger.name)) {
        Some(ledger) => Err(Error::Uninvited(ledger.name.clone())),
        None => Ok(()),
    }
}

/// Joins the venue's charter and the collateral ledgers', which are numbered in the order given.
pub fn join(id: DeploymentId, charters: Vec<Charter>) -> Result<Deployment> {
    charters.iter().try_for_each(Charter::check)?;
    let (venues, homes): (Vec<_>, Vec<_>) = charters.into_iter().partition(|it| it.venue.is_some());
    let Ok([Charter { venue: Some(venue), ledger, .. }]) = <[_; 1]>::try_from(venues) else {
        return Err(Error::invalid("exactly one of the charters must be a venue's"));
    };
    let mut deployment = Deployment {
        id,
        drill: false,
        overtime: venue.overtime,
        protocol: venue.protocol,
        venue: venue.terms,
        markets: venue.markets,
        ledgers: vec![ledger],
        assets: vec![],
        later: Default::default(),
        added_links: vec![],
        later_operators: Default::default(),
        servers: Default::default(),
        founding_version: Some(Version::CURRENT),
    };
    for home in homes {
        let ledger = LedgerId(deployment.ledgers.len() as u16);
        deployment.ledgers.push(home.ledger);
        for asset in home.assets {
            let id = AssetId(deployment.assets.len() as u16);
            deployment.assets.push(Asset { id, ledger, ..asset });
        }
    }
    deployment.check()?;
    Ok(deployment)
}

/// What the parties read out to each other, to be sure that they hold the same deployment. Layout
/// and comments do not change it.
pub fn fingerprint(deployment: &Deployment) -> Hash {
    let added = Vec::from_iter(deployment.added_links.iter().flat_map(encode));
    let Names { markets, assets } = &deployment.later;
    let markets = markets.iter().flat_map(|it| encode(&("market", it.id, &it.name)));
    let assets = assets.iter().flat_map(|it| encode(&("asset", it.id, &it.name, it.ledger)));
    let later = Vec::from_iter(markets.chain(assets));
    let version = deployment.founding_version.map(|it| encode(&("founding_version", it)));
    let overtime = deployment.overtime.map(|it| encode(&("overtime", it)));
    let terms = Vec::from_iter([version, overtime].into_iter().flatten().flatten());
    Hash::of(&[b"tidewater/deployment/1\0", &encode(deployment), &added, &later, &terms])
}

#[test]
fn the_fingerprint_covers_later_listings_the_newer_terms_and_the_mark_of_a_drill() {
    let founded = fixtures::deployment(1);
    let listing = |name: &str| {
        let markets = vec![MarketName { id: MarketId(3), name: name.into() }];
        Deployment { later: Names { markets, assets: vec![] }, ..founded.clone() }
    };
    let drill = Deployment { drill: !founded.drill, ..founded.clone() };
    let newer = Deployment { founding_version: Some(Version::V6), ..founded.clone() };
    let brief = Deployment { overtime: Some(Span::hours(1)), ..founded.clone() };
    let all =
        [listing("DOGE"), listing("PEPE"), drill, newer, brief, founded].map(|it| fingerprint(&it));
    assert_eq!(std::collections::BTreeSet::from(all).len(), 6);
}

#[test]
fn only_a_rehearsal_is_founded_with_fewer_than_three_reporters() {
    let Deployment { id, protocol, overtime, venue: terms, ledgers, .. } = fixtures::deployment(1);
    let found = |count: usize, host: &str| {
        let reporters =
            (0..count).map(|it| fixtures::key("reporter", LedgerId::VENUE, it).public());
        let terms = VenueTerms { reporters: reporters.collect(), ..terms.clone() };
        let mut ledger = ledgers[0].clone();
        for (port, replica) in (7_100..).zip(&mut ledger.replicas) {
            replica.client_address = format!("{host}:{port}");
        }
        let venue = Some(VenueCharter { protocol, overtime, terms, markets: vec![] });
        let home = Charter { venue: None, ledger: ledgers[1].clone(), assets: vec![] };
        join(id, vec![Charter { venue, ledger, assets: vec![] }, home]).map_err(|it| it.to_string())
    };
    for (count, host) in [(1, "venue.example.com"), (2, "10.0.0.7"), (1, "venue.test.com")] {
        assert!(found(count, host).unwrap_err().contains("three price reporters"));
    }
    for (count, host) in [(3, "venue.example.com"), (1, "127.0.0.1"), (1, "venue.test")] {
        found(count, host).unwrap();
    }
}
