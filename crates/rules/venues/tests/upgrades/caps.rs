//! Version 1 had no caps, so its state gets them when it is converted.

use ledger::Rules;
use tidewater_venues::Versioned;
use wire::*;

use crate::desk::*;

#[test]
fn an_upgrade_gives_each_holder_its_reserve_under_a_cap_of_four_times_what_is_held() {
    let desk = Desk::new();
    let (mut old, block) = (
        venue_v1::Venue::found(&desk.deployment),
        BlockInfo { stamp: desk.now, ..BlockInfo::default() },
    );
    let (lien, owner, expiry) =
        (LienId { ledger: ledger_of(USD), serial: 1 }, key('A'), desk.height_in(DAY));
    let locked =
        venue_v1::Message::Locked { lien, owner, asset: USD, added: n("90000000"), expiry };
    let funded = venue_v1::Message::PoolFunded { asset: USD, amount: n("10000000") };
    let mut context =
        venue_v1::Context { block, restored: false, peers: vec![], events: vec![], sent: vec![] };
    old.execute(&mut context, &[(lien.ledger, locked), (lien.ledger, funded)], &[]);

    let (mut venue, mut context) =
        (Versioned::V1(Box::new(old)), ledger::Context { block, ..Default::default() });
    let report = |signer: &Key| Command {
        deployment: desk.deployment.id,
        ledger: LedgerId::VENUE,
        signer: *signer,
        request: RequestId([0; 16]),
        deadline: desk.now,
        action: desk.report().timed_for(Version::CURRENT, block.echo(), desk.now),
    };
    let reports = Vec::from_iter(desk.deployment.venue.reporters.iter().map(report));
    venue.execute(&mut context, &[], &Vec::from_iter(&reports));
    let Ok(View::Risk(risk)) = venue.query(context, &Query::Risk) else { panic!() };
    let AssetRisk { supply_cap, room, outflow_available, .. } = risk.assets[0];
    assert_eq!([supply_cap, room, outflow_available], ["400000000", "210000000", "2500000"].map(n));
    assert_eq!(risk.assets[ALT.index()].supply_cap, n("50000000"));
}
