//! The deployment file decides which version a ledger is founded on.

use fixtures::{Solo, saved};
use ledger::Ledger;
use tidewater_venues::Versioned;
use wire::*;

fn founded_on(founding_version: Option<Version>) -> Deployment {
    let deployment = Deployment { founding_version, ..fixtures::deployment(1) };
    Deployment::from_toml(&deployment.to_toml()).unwrap()
}

#[test]
fn a_venue_is_founded_on_the_version_that_its_file_names() {
    let mut venue = Solo::<Versioned>::found(&founded_on(Some(Version::CURRENT)), LedgerId::VENUE);
    venue.ledger = Ledger::load(&mut &saved(&venue.ledger)[..]).unwrap();
    assert_eq!(venue.ledger.version(), Version::CURRENT);
    assert!(matches!(venue.ledger.rules(), Versioned::V6(_)));
    assert!(matches!(venue.ledger.query(&Query::Listings), Ok(View::Listings(_))));
}

#[test]
fn a_file_that_names_none_founds_as_earlier_releases_did() {
    let deployment = founded_on(None);
    assert!(!deployment.to_toml().contains("founding_version"));
    let venue = Ledger::<Versioned>::found(&deployment, LedgerId::VENUE).unwrap();
    assert_eq!(venue.version(), Version::V2);
    assert!(matches!(venue.rules(), Versioned::V3(_)));
}

#[test]
fn the_first_block_has_the_same_effects_either_way() {
    let [older, newer] = [None, Some(Version::CURRENT)].map(|version| {
        let mut venue = Solo::<Versioned>::found(&founded_on(version), LedgerId::VENUE);
        let block = Block { downtime: Downtime::Estimated, ..venue.block(vec![], vec![]) };
        let effects = venue.commit_block(block);
        (effects, [Query::Ledger, Query::Listings, Query::Risk].map(|it| venue.query(&it)))
    });
    assert_eq!(older, newer);
}

#[test]
fn a_file_with_another_version_is_refused() {
    let text = founded_on(None).to_toml();
    for (version, reason) in [(5, "must be at least 6"), (99, "needs a newer Tidewater")] {
        let refusal = Deployment::from_toml(&format!("founding_version = {version}\n{text}"));
        let refusal = refusal.unwrap_err().to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
}
