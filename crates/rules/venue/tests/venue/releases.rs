//! The limits on a release, what it says that it seized, and the order of seizure.

use wire::*;

use crate::desk::*;
use crate::usual::*;

/// Queues a request that was made `ago`, and had 10 s to arrive.
fn ask_at_home(desk: &mut Desk, lien: LienId, ago: u64, seize_max: Option<&str>) {
    let deadline = Height(desk.height_in(Span::seconds(10)).0 - 10 * ago);
    let (owner, seize_max) = (key('A'), seize_max.map(n));
    let request = Message::ReleaseRequested { lien, owner, amount: None, deadline, seize_max };
    desk.inbox.push((lien.ledger, request));
}

fn last_refusal(desk: &Desk) -> Option<Refusal> {
    match desk.sent.last()? {
        Message::ReleaseRefused { refusal, .. } => Some(refusal.clone()),
        _ => None,
    }
}

/// `A` has 1,000,000 `FERRO` and is long 20,000 at 100.
fn long() -> (Desk, LienId) {
    let mut desk = usual().with_long(FERRO, "1000000", "20000", DAY);
    desk.wait(Span::seconds(20));
    let lien = desk.account('A').claims[0].lien;
    (desk, lien)
}

#[test]
fn a_request_that_arrives_late_in_a_dip_seizes_and_frees_nothing() {
    let (mut desk, lien) = long();
    ask_at_home(&mut desk, lien, 15, None);
    desk.mark("95");
    assert_eq!(last_refusal(&desk), Some(Refusal::ReleaseExpired));
    assert_eq!(desk.claimed('A'), n("1000000"));
}

#[test]
fn a_request_in_time_is_judged_at_its_blocks_prices_against_its_limit() {
    let (mut desk, lien) = long();
    ask_at_home(&mut desk, lien, 1, Some("99999.999999"));
    desk.mark("95");
    let refusal = Refusal::SeizureTooLarge { owed: n("100000"), limit: n("99999.999999") };
    assert_eq!((last_refusal(&desk), desk.claimed('A')), (Some(refusal), n("1000000")));
    ask_at_home(&mut desk, lien, 1, Some("100000"));
    desk.tick();
    assert_eq!(seized(&desk), [(lien, n("102564.102565"))]);
}

#[test]
fn a_move_is_answered_just_ahead_of_its_drop_or_refusal() {
    for (amount, granted) in [("1000", true), ("1000000", false)] {
        let (mut desk, lien) = long();
        let (owner, deadline) = (key('A'), desk.height_in(Span::seconds(10)));
        let (amount, seize_max) = (Some(n(amount)), None);
        let request = Message::MoveRequested { lien, owner, amount, deadline, seize_max };
        desk.inbox.push((lien.ledger, request));
        desk.tick();
        let [.., answer, last] = &desk.sent[..] else { panic!("{:?}", desk.sent) };
        assert_eq!(*answer, Message::MoveAnswered { lien, deadline, granted });
        assert_eq!(*last == Message::Drop { lien, amount: n("1000") }, granted);
        assert_eq!(last_refusal(&desk).is_none(), granted);
    }
}

#[test]
fn a_move_that_seizures_leave_nothing_for_is_not_granted() {
    let (mut desk, _) = long();
    let lien = desk.lock_for('A', FERRO, "100", Span::hours(12));
    let (owner, deadline) = (key('A'), desk.height_in(Span::seconds(10)));
    let request = Message::MoveRequested { lien, owner, amount: None, deadline, seize_max: None };
    desk.inbox.push((lien.ledger, request));
    desk.mark("95");
    assert!(desk.sent.contains(&Message::MoveAnswered { lien, deadline, granted: false }));
    assert_eq!(
        (last_refusal(&desk), seized(&desk)[0]),
        (Some(Refusal::UnknownLien { lien }), (lien, n("100")))
    );
}

#[test]
fn a_request_for_everything_takes_an_earlier_top_up_and_no_later_one() {
    let mut desk = Desk::new();
    let lien = desk.lock('A', USD, "100");
    desk.queue_top_up('A', lien, "7", DAY);
    ask_at_home(&mut desk, lien, 0, None);
    ask_at_home(&mut desk, lien, 0, None);
    desk.queue_top_up('A', lien, "40", DAY);
    desk.tick();
    assert_eq!(desk.claimed('A'), n("40"));
}

#[test]
fn a_later_top_up_makes_no_earlier_units_spare() {
    let [alone, topped_up] = [None, Some("5")].map(|added| {
        let (mut desk, lien) = long();
        ask_at_home(&mut desk, lien, 0, None);
        added.inspect(|it| desk.queue_top_up('A', lien, it, DAY));
        desk.tick();
        desk.dropped(lien)
    });
    assert!(alone > Amount::ZERO);
    assert_eq!(topped_up, alone);
}

#[test]
fn a_move_that_waits_leaves_every_top_up_that_came_meanwhile() {
    let mut desk = Desk::new();
    let lien = desk.lock('A', USD, "100");
    let (owner, deadline) = (key('A'), desk.height_in(Span::seconds(10)));
    let request = Message::MoveRequested { lien, owner, amount: None, deadline, seize_max: None };
    desk.inbox.push((lien.ledger, request));
    (desk.fresh, desk.interrupted) = (vec![false; 4], true);
    for added in ["40", "2"] {
        desk.queue_top_up('A', lien, added, DAY);
        desk.tick();
        (desk.venue, desk.interrupted) = (reload(&desk.venue), false);
    }
    assert_eq!(desk.claimed('A'), n("142"));
    desk.fresh = vec![true; 4];
    desk.tick();
    assert_eq!((desk.claimed('A'), desk.dropped(lien)), (n("42"), n("100")));
}

#[test]
fn a_later_top_up_that_is_sent_back_keeps_nothing_locked() {
    let mut desk = Desk::new();
    let lien = desk.lock('A', USD, "100");
    desk.set_cap(USD, "1");
    ask_at_home(&mut desk, lien, 0, None);
    desk.queue_top_up('A', lien, "40", DAY);
    desk.tick();
    assert_eq!((desk.claimed('A'), desk.dropped(lien)), (n("0"), n("140")));
}

#[test]
fn a_deadline_is_met_at_its_exact_height() {
    for (slack, refusal) in [(3, None), (2, Some(Refusal::ReleaseExpired))] {
        let (mut desk, lien) = long();
        let deadline = desk.height_in(Span(0)).plus(slack);
        let (owner, amount, seize_max) = (key('A'), Some(n("1")), None);
        desk.inbox.push((
            lien.ledger,
            Message::ReleaseRequested { lien, owner, amount, deadline, seize_max },
        ));
        desk.tick();
        assert_eq!(last_refusal(&desk), refusal);
    }
}

#[test]
fn a_ledger_that_stalls_does_not_stretch_a_deadline() {
    let (mut desk, lien) = long();
    ask_at_home(&mut desk, lien, 0, None);
    let waiting = std::mem::take(&mut desk.inbox);
    desk.set_link(FERRO, false);
    desk.wait(minutes(10));
    (desk.stalled, desk.inbox) = (minutes(10), waiting);
    desk.set_link(FERRO, true);
    desk.tick();
    assert_eq!((last_refusal(&desk), desk.dropped(lien)), (Some(Refusal::ReleaseExpired), n("0")));
}

#[test]
fn a_release_and_its_preview_name_the_seizure_and_its_event_has_the_figures() {
    let (mut desk, lien) = long();
    let other = desk.lock_for('A', USD, "100", Span::hours(48));
    desk.mark("95");
    let action = Action::Release { lien: other, amount: Some(n("1")) };
    let (amount, value, reason) = (n("102564.102565"), n("100000"), SeizureReason::Release);
    let seizure = Seizure { id: SeizureId(1), lien, asset: FERRO, amount, value, reason };
    let done = Done::Released { lien: other, amount: n("1"), seizures: vec![seizure] };

    let preview = desk.query(Query::Preview { account: key('A'), action: action.clone() });
    assert!(matches!(preview, Ok(View::Preview(it)) if it.done.as_ref() == Some(&done)));
    assert_eq!(desk.run('A', action), Ok(done));
    let held = |asset, claimed, haircut, fee| AssetFigures {
        asset,
        price: n("1"),
        claimed: n(claimed),
        haircut: n(haircut),
        conversion_fee: n(fee),
    };
    let figures = Figures {
        equity: n("700098"),
        requirement: n("95000"),
        debt: n("100000"),
        credit: n("800098"),
        cash: n("0"),
        cost: n("2000000"),
        unrealised: n("-100000"),
        funding: n("0"),
        markets: vec![MarketFigures {
            market: BTC,
            price: n("95"),
            size: n("20000"),
            maintenance_margin: n("0.05"),
        }],
        assets: vec![held(USD, "100", "0.02", "0"), held(FERRO, "1000000", "0.2", "0.025")],
    };
    let figures = Some(Box::new(figures));
    assert_eq!(desk.events[0], Event::Seizure { account: key('A'), seizure, figures });
}

/// `A` owes 1,000, and the venue has been down while one of its two liens may have expired.
fn debtor_after_an_outage() -> (Desk, [LienId; 2]) {
    let mut desk = usual();
    let liens = [desk.lock_for('A', FERRO, "5000", minutes(50)), desk.lock('A', USD, "600")];
    desk.lose('A', 1_000);
    desk.set_link(FERRO, false);
    (desk, liens)
}

#[test]
fn a_lien_that_surely_has_time_left_is_seized_before_one_that_may_have_expired() {
    let (mut desk, [overdue, sure]) = debtor_after_an_outage();
    desk.block_after(minutes(51), vec![]);
    assert_eq!(seized(&desk), [(sure, n("600")), (overdue, n("410.256411"))]);
}

#[test]
fn a_lien_is_not_seized_once_a_checkpoint_shows_it_expired_though_messages_still_wait() {
    let (mut desk, [_, sure]) = debtor_after_an_outage();
    desk.peers[FERRO.index()].seen = desk.height_in(minutes(51));
    desk.block_after(minutes(51), vec![]);
    assert_eq!((seized(&desk), desk.claimed('A')), (vec![(sure, n("600"))], n("5000")));
}

#[test]
fn a_claim_whose_price_is_in_doubt_is_seized_only_once_it_lapses() {
    let mut desk = usual();
    let lien = desk.lock_for('A', ETH, "5", minutes(100));
    desk.lock('B', USD, "100000");
    hand_over(&mut desk, 'A', 'B', 3_900);
    desk.dead_feeds = true;
    desk.wait(minutes(69));
    assert_eq!(seized(&desk), [], "settlement has passed it over");
    desk.wait(minutes(1));
    assert_eq!((seized(&desk), desk.margin('A').cash), (vec![(lien, n("2"))], n("0")));
}

#[test]
fn rounding_up_to_a_whole_unit_takes_no_release_past_its_limit() {
    let mut desk = usual();
    desk.price(ETH, "3000");
    let lien = desk.lock('A', ETH, "10");
    desk.lose('A', 1_000);
    let mut release = |limit| {
        let (amount, seize_max) = (Some(n("1")), Some(limit));
        desk.run('A', Action::ReleaseWithLimits { lien, amount, seize_max, within: None })
    };
    let (owed, limit) = (n("1000.001925"), n("1000"));
    assert_eq!(release(limit), Err(Refusal::SeizureTooLarge { owed, limit }));
    release(owed).unwrap();
}

#[test]
fn a_move_whose_whole_claim_pays_a_debt_is_refused() {
    let mut desk = Desk::new();
    let (owner, lien) = (key('A'), desk.lock_for('A', USD, "10", minutes(60)));
    desk.lock('A', USD, "100000");
    desk.lose('A', 100);
    let deadline = desk.height_in(minutes(1));
    let request = Message::MoveRequested { lien, owner, amount: None, deadline, seize_max: None };
    desk.inbox.push((lien.ledger, request));
    desk.tick();
    assert!(desk.account('A').claims.iter().all(|it| it.lien != lien));
    let refusal = Refusal::UnknownLien { lien };
    assert!(desk.sent.contains(&Message::ReleaseRefused { lien, owner, refusal }));
}
