//! Claims: their stages, releases, lapses, and what a collateral ledger is not believed about.

use tidewater_venue::ACCOUNT_CLAIMS_MAX;
use wire::Side::Buy;
use wire::*;

use crate::desk::*;

#[test]
fn a_claim_goes_through_its_stages_at_the_exact_heights_and_can_go_back() {
    let mut desk = Desk::new().with_long(USD, "10000", "1", DAY);
    let lien = desk.lock_for('A', USD2, "1000", minutes(46));
    let expiry = desk.account('A').claims[1].expiry;
    let mut at = |left: u64| {
        desk.wait(Span(PACE.0 * (desk.peers[3].bound.upper.unwrap().until(expiry) - left)));
        let margin = desk.margin('A');
        (desk.account('A').claims.get(1).map(|it| it.stage), margin.credit, margin.free)
    };
    assert_eq!(at(27_001), (Some(Stage::Backing), n("10780"), n("10775")));
    assert_eq!(at(27_000), (Some(Stage::Expiring), n("10780"), n("9795")));
    let warned = |it: &Event| matches!(it, Event::Claim { change: ClaimChange::Stage, .. });
    assert_eq!(desk.events.iter().filter(|it| warned(it)).count(), 1);

    desk.stalled = Span::seconds(1);
    desk.tick();
    assert_eq!((desk.events.iter().any(warned), desk.margin('A').free), (true, n("10775")));
    desk.wait(Span::millis(900_800));
    assert_eq!(desk.account('A').claims[1].stage, Stage::Expiring);
    desk.tick();
    assert_eq!((desk.dropped(lien), desk.margin('A').credit), (n("1000"), n("9800")));
}

#[test]
fn a_claim_is_left_alone_until_its_link_has_had_a_fresh_echo() {
    let mut desk = Desk::new();
    desk.peers[3].bound = Bound::default();
    desk.set_link(USD2, false);
    let lien = desk.lock_for('A', USD2, "1000", Span::hours(3));
    desk.wait(Span::hours(1));
    assert_eq!(
        (desk.account('A').claims[0].stage, desk.margin('A').credit),
        (Stage::Pending, n("0"))
    );
    assert_eq!(code(desk.release('A', lien, None)), "link_stale");
    assert_eq!(code(desk.place('A', limit(Buy, "1", "100"))), "link_stale");
    desk.set_link(USD2, true);
    desk.tick();
    assert!(matches!(
        desk.events[..],
        [Event::Claim { claim: Claim { stage: Stage::Backing, .. }, .. }]
    ));
    assert_eq!((desk.margin('A').free, desk.risk().assets[3].credit), (n("980"), n("980")));
}

#[test]
fn a_solvent_trader_who_renews_in_time_is_never_closed_out() {
    let mut desk = Desk::new().with_long(USD, "10000", "1000", minutes(50));
    let lien = desk.account('A').claims[0].lien;
    for _ in 0..6 {
        desk.wait(minutes(19));
        desk.queue_top_up('A', lien, "0", minutes(50));
    }
    assert_eq!(
        (desk.position('A'), desk.risk().breaches, desk.dropped(lien)),
        (n("1000"), 0, n("0"))
    );
}

#[test]
fn with_old_prices_a_lapse_seizes_but_drops_nothing_that_backs_a_position() {
    let mut desk = Desk::new().with_long(USD, "10000", "100", minutes(46));
    let lien = desk.account('A').claims[0].lien;
    desk.mark("99");
    desk.reporting = false;
    desk.wait(minutes(15));
    assert_eq!(desk.claimed('A'), n("10000"), "the debt is not sure");
    desk.wait(minutes(1));
    // The debt of 100, and 495 of initial margin.
    assert_eq!((desk.account('A').seizures[0].amount, desk.claimed('A')), (n("595"), n("9405")));
    desk.wait(minutes(31));
    assert_eq!(
        (desk.claimed('A'), desk.dropped(lien), desk.position('A')),
        (n("0"), n("0"), n("100"))
    );
}

#[test]
fn a_claim_that_is_proven_expired_is_written_off_and_the_debt_stays() {
    let mut desk = Desk::new();
    desk.lock_for('A', USD, "5000", Span::hours(1));
    desk.lose('A', 1_000);
    desk.block_after(Span::hours(2), vec![]);
    assert_eq!((desk.risk().seizures, desk.claimed('A')), (0, n("0")));
    assert_eq!(desk.account('B').written_down, n("1000"));
    desk.lock('A', USD2, "600");
    assert_eq!((desk.margin('A').cash, desk.risk().fund_value), (n("-400"), n("600")));
}

#[test]
fn a_grace_ends_after_half_the_window_and_further_jumps_do_not_count() {
    let mut desk = Desk::new().with_long(USD2, "10000", "1000", minutes(50));
    desk.set_link(USD2, false);
    desk.block_after(minutes(21), vec![]);
    desk.wait(minutes(14));
    desk.block_after(minutes(5), vec![]);
    desk.wait(Span::millis(59_900));
    assert_eq!((desk.position('A'), desk.claimed('A')), (n("1000"), n("10000")));
    desk.tick();
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn in_a_grace_debts_are_seized_and_a_real_breach_is_still_liquidated() {
    let mut desk = Desk::new().with_long(USD2, "10000", "1000", minutes(50));
    desk.set_link(USD2, false);
    desk.block_after(minutes(21), vec![]);
    desk.mark("99");
    desk.mark("98");
    assert_eq!((desk.claimed('A'), desk.position('A')), (n("8000"), n("1000")));
    desk.mark("91");
    assert_eq!((desk.claimed('A'), desk.position('A')), (n("1000"), n("0")));
}

#[test]
fn a_release_seizes_first_and_a_refused_one_seizes_nothing() {
    let mut desk = Desk::long(USD, "20000", "1000");
    let lien = desk.account('A').claims[0].lien;
    desk.mark("98");
    assert_eq!(code(desk.release('A', lien, Some("9000"))), "margin_short");
    assert_eq!(desk.sent, []);
    assert_eq!(desk.release('A', lien, None), Ok(n("7959.183673")));
    let seize = Message::Seize { seizure: SeizureId(1), lien, amount: n("2000") };
    assert_eq!(desk.sent, [seize, Message::Drop { lien, amount: n("7959.183673") }]);
    desk.confirm('A', true);
    assert_eq!(desk.release('A', lien, None), Ok(n("40.816327")), "confirmed cash has no haircut");
}

#[test]
fn a_release_asked_on_the_collateral_ledger_is_dropped_or_answered() {
    let mut desk = Desk::long(USD, "20000", "1000");
    let lien = desk.account('A').claims[0].lien;
    let ask = |name, amount| {
        (lien.ledger, Message::ReleaseAsked { lien, owner: key(name), amount: Some(n(amount)) })
    };
    desk.inbox = vec![ask('A', "5000"), ask('A', "5000"), ask('B', "1")];
    desk.tick();
    let said = |message: &Message| match message {
        Message::ReleaseRefused { refusal, .. } => refusal.code(),
        _ => "dropped",
    };
    assert_eq!(
        desk.sent.iter().map(said).collect::<Vec<_>>(),
        ["dropped", "margin_short", "unknown_lien"]
    );
}

#[test]
fn a_backlog_stops_releases_but_not_seizures_or_the_drops_of_a_lapse() {
    let mut desk = Desk::new();
    let lien = desk.lock_for('A', USD, "5000", minutes(46));
    desk.lose('A', 1_000);
    desk.backlogged = true;
    assert_eq!(desk.release('A', lien, Some("1")), Err(Refusal::Backlogged));
    desk.wait(minutes(16));
    desk.confirm('A', true);
    assert_eq!((desk.risk().seizures, desk.dropped(lien)), (1, n("4000")));
}

#[test]
fn an_idle_account_can_release_over_a_stale_link_but_a_debtor_cannot() {
    let mut desk = Desk::new();
    let (idle, owing) = (desk.lock('C', USD2, "100"), desk.lock('A', USD2, "5000"));
    desk.lose('A', 1_000);
    desk.set_link(USD2, false);
    assert_eq!(desk.release('C', idle, Some("40")), Ok(n("40")));
    assert_eq!(code(desk.release('A', owing, Some("1"))), "link_stale");
}

#[test]
fn a_ledger_is_believed_only_about_its_own_liens_and_assets() {
    let mut desk = Desk::long(ALT, "10000", "1000");
    desk.mark("95.4");
    let (account, liar) = (desk.account('A'), ledger_of(ETH));
    let (theirs, own) = (account.claims[0].lien, desk.lock('C', ETH, "1"));
    let locked = |lien, owner, asset| Message::Locked {
        lien,
        owner,
        asset,
        added: n("5"),
        expiry: Height(u64::MAX - 1),
    };
    let lies = [
        locked(theirs, key('A'), ALT),
        locked(LienId { serial: 99, ..own }, key('A'), USD),
        locked(own, key('A'), ETH),
        locked(LienId { serial: 99, ..own }, Key::FUND, ETH),
        Message::Locked {
            lien: own,
            owner: key('C'),
            asset: ETH,
            added: n("5"),
            expiry: Height::NEVER,
        },
        Message::ReleaseAsked { lien: theirs, owner: key('A'), amount: None },
        Message::SeizureResult { seizure: account.seizures[0].id, executed: true },
        Message::PoolFunded { asset: USD, amount: n("5") },
        Message::Drop { lien: own, amount: n("1") },
    ];
    let sent = desk.sent.clone();
    desk.inbox.extend(lies.map(|lie| (liar, lie)));
    desk.tick();
    assert_eq!((desk.events, desk.sent), (vec![], sent));
}

#[test]
fn thousands_of_claims_lapse_over_several_blocks_and_none_counts_meanwhile() {
    let mut desk = Desk::new();
    for _ in 0..3_000 {
        desk.queue_lock(key('A'), USD, n("1"), minutes(50));
    }
    desk.tick();
    assert_eq!(
        desk.risk().assets[0].expiries[0],
        Expiring { within: Span::hours(1), amount: n("3000") }
    );
    desk.block_after(minutes(21), vec![]);
    assert!(desk.claimed('A') > n("2000"));
    assert_eq!(desk.margin('A').credit, n("0"));
    desk.finish_work();
    assert_eq!((desk.claimed('A'), desk.sent.len()), (n("0"), 3_000));
}

#[test]
fn a_venue_restored_from_a_backup_reuses_no_id() {
    let mut backup = Desk::long(ALT, "10000", "1000");
    let mut lost = backup.clone();
    let (lost_order, ..) = lost.place('B', limit(Buy, "1", "50")).unwrap();
    lost.mark("95.4");
    let seizure = lost.account('A').seizures[0].id;

    backup.restored = true;
    backup.tick();
    backup.restored = false;
    assert!(backup.place('B', limit(Buy, "1", "50")).unwrap().0 > lost_order);
    backup.mark("95");
    backup.inbox.push((ledger_of(ALT), Message::SeizureResult { seizure, executed: true }));
    backup.tick();
    assert_eq!((backup.account('A').seizures.len(), backup.risk().assets[2].pool), (1, n("0")));
}

#[test]
fn a_lock_past_an_accounts_millionth_claim_is_sent_back_and_a_top_up_is_not() {
    let mut desk = Desk::new();
    desk.shadow = None;
    let first = desk.lock('A', USD, "1");
    for _ in 1..ACCOUNT_CLAIMS_MAX {
        desk.queue_lock(key('A'), USD, n("1"), DAY);
    }
    let extra = desk.lock('A', USD, "7");
    let Some(Event::LockReturned { claim, cause, .. }) = desk.events.last() else { panic!() };
    assert_eq!((claim.amount, claim.credit, *cause), (n("0"), n("0"), ReturnCause::TooManyClaims));
    desk.queue_top_up('A', first, "5", DAY);
    desk.tick();
    assert_eq!((desk.dropped(extra), desk.dropped(first)), (n("7"), n("0")));
    assert_eq!(desk.claimed('A'), n("1000005"));
}
