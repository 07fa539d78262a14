//! A restored ledger is closed until its operators reopen it.

use super::*;

const OTHER: LedgerId = LedgerId(2);
const LIEN: LienId = LienId { ledger: HOME, serial: 1 };

fn restored(mut solo: Solo<Puppet>) -> Solo<Puppet> {
    solo.commit(vec![], vec![]);
    solo.restore(&solo.clone());
    solo.commit(vec![], vec![]);
    solo
}

fn run(solo: &mut Solo<Puppet>, action: Action) -> Result<(), Refusal> {
    solo.run(&SecretKey::from_phrase("ann"), action).map(drop)
}

fn transfer(solo: &mut Solo<Puppet>) -> Result<(), Refusal> {
    let to = SecretKey::from_phrase("bob").public();
    run(solo, Action::Transfer { asset: AssetId(0), to, amount: Amount(1) })
}

fn run_half(solo: &mut Solo<Puppet>, peer: LedgerId) {
    let half = solo.plan_repair(peer, 10, Usd::ZERO);
    solo.operate(half).unwrap();
}

fn reopen(solo: &mut Solo<Puppet>, abandoned: &[LedgerId]) -> Result<(), String> {
    solo.operate(solo.plan_reopening(abandoned)).map(drop).map_err(|it| it.to_string())
}

#[test]
fn a_repaired_ledger_stays_closed_until_it_is_reopened_after_the_longest_deadline() {
    let mut home = restored(pair().1);
    run_half(&mut home, VENUE);
    home.wait(DEADLINE_MAX);
    assert!(reopen(&mut home, &[]).unwrap_err().contains("could still run"));
    home.wait(Span(1));
    restart(&mut home);
    assert_eq!(transfer(&mut home), Err(Refusal::CLOSED));
    assert!(Refusal::CLOSED.is_retryable());
    reopen(&mut home, &[]).unwrap();
    restart(&mut home);
    assert_eq!((transfer(&mut home), home.reopening()), (Ok(()), None));
    assert!(reopen(&mut home, &[]).unwrap_err().contains("not closed"));
}

#[test]
fn a_refusal_while_closed_is_final() {
    let mut home = restored(pair().1);
    home.wait(DEADLINE_MAX);
    let refused =
        home.sign(&SecretKey::from_phrase("ann"), Action::Release { lien: LIEN, amount: None });
    assert_eq!(home.submit(refused.clone()), Err(Refusal::CLOSED));
    home.wait(Span(1));
    reopen(&mut home, &[VENUE]).unwrap();
    assert_eq!(home.submit(refused), Err(Refusal::CLOSED));
}

#[test]
fn a_collateral_ledger_also_waits_for_the_venue_to_find_its_link_stale() {
    let mut deployment = deployment(1);
    deployment.protocol.stale_after = DEADLINE_MAX;
    let mut home = restored(Solo::found(&deployment, HOME));
    home.wait(Span(2 * DEADLINE_MAX.0));
    assert!(reopen(&mut home, &[VENUE]).is_err());
    home.wait(Span(1));
    reopen(&mut home, &[VENUE]).unwrap();
}

#[test]
fn each_link_must_be_repaired_to_its_statement_or_abandoned() {
    let (venue, mut home) = pair();
    let mut venue = restored(venue);
    venue.wait(venue.wait_to_reopen().unwrap());
    venue.operate(Operation::SuspendLink { peer: OTHER }).unwrap();
    run_half(&mut venue, HOME);
    run_half(&mut home, VENUE);
    assert!(reopen(&mut venue, &[OTHER]).unwrap_err().contains("ledger 1 is neither"));
    home.say(VENUE, [Message::StatementEnd { height: home.now.height }]);
    round_trip(&mut venue, &mut home);
    assert_eq!(venue.reopening().unwrap().unrepaired, [OTHER]);
    assert!(reopen(&mut venue, &[]).unwrap_err().contains("ledger 2 is neither"));
    assert!(reopen(&mut venue, &[OTHER, LedgerId(3)]).unwrap_err().contains("no ledger 3"));
    reopen(&mut venue, &[HOME, OTHER]).unwrap();
    assert!(!venue.link(HOME).is_frozen(), "a link that was repaired meanwhile stays open");
}

#[test]
fn a_venue_adds_a_forgotten_ledger_with_all_its_links_frozen_and_cannot_reopen_without_it() {
    let mut venue = restored(Solo::found(&deployment(1), VENUE));
    venue.wait(venue.wait_to_reopen().unwrap());
    let mut counting = |ledgers| {
        let reopening = Operation::Reopen { ledgers, abandoned: vec![HOME] };
        venue.operate(reopening).unwrap_err().to_string()
    };
    assert!(counting(3).contains("forgotten ledger 2") && counting(1).contains("leaves out"));

    let info = deployment(2).ledgers.remove(2).into();
    venue.operate(Operation::AddLedger { ledger: OTHER, info }).unwrap();
    let mut other = Solo::<Puppet>::found(&deployment(2), OTHER);
    other.say(VENUE, notes(0..1));
    assert_refused(&venue, OTHER, &other.proofs_for(&venue, 0)[0], ProofFault::Frozen);
    assert!(venue.link(OTHER).is_silent() && reopen(&mut venue, &[HOME]).is_err());
    reopen(&mut venue, &[HOME, OTHER]).unwrap();
}

#[test]
fn a_reopening_from_before_another_restore_is_refused() {
    let mut home = restored(pair().1);
    let Signed { command, .. } = home.sign_operation(home.plan_reopening(&[VENUE]));
    home.wait(Span::seconds(1));
    let mut home = restored(home);
    home.wait(home.wait_to_reopen().unwrap());
    let left_over = home.sign_as_operators(command.action);
    assert_eq!(home.submit(left_over), Err(Refusal::ProposalOutdated));
}

#[test]
fn a_closed_ledger_lets_owners_take_things_back_at_once_and_keep_their_liens_after_a_minute() {
    let parent = SecretKey::from_phrase("ann").public();
    let (sub, asset, amount, life) =
        (SubAccount::numbered(1).key(&parent), AssetId(0), Amount(1), Span::hours(24));
    let trade = |instruction| Action::Trade { account: None, instructions: vec![instruction] };
    let keep = |upkeep| Action::Keep { owner: parent, upkeep };
    let for_sub = |action: Action| Action::ActFor { account: sub, action: action.into() };
    let top_up = Upkeep::TopUp { lien: LIEN, amount, life: None };
    let order =
        NewOrder::new(MarketId(0), Side::Buy, Size(1), OrderKind::Limit { price: Price(1) });
    let at_once = [
        trade(Instruction::CancelAll { market: None }),
        Action::ApproveAgent { agent: sub, life: None },
        for_sub(Action::ApproveKeeper { asset, terms: None }),
    ];
    let later = [top_up.into(), for_sub(top_up.into()), keep(Upkeep::Extend { lien: LIEN, life })];
    let never = [
        trade(Instruction::Place { order }),
        Action::ApproveAgent { agent: sub, life: Some(life) },
        Action::Lock { asset, amount, life },
        keep(Upkeep::Lock { asset, amount, life }),
        Action::FundSubAccount { account: sub, upkeep: top_up },
        for_sub(Action::Transfer { asset, to: parent, amount }),
        Action::FundPool { asset, amount },
    ];
    let mut solo = restored(pair().1);
    for (wait, is_later) in [(DEADLINE_MAX, false), (Span(1), true)] {
        solo.wait(wait);
        for (actions, runs) in [(&at_once[..], true), (&later, is_later), (&never, false)] {
            for action in actions {
                let expected = if runs { Ok(()) } else { Err(Refusal::CLOSED) };
                assert_eq!(run(&mut solo, action.clone()), expected, "{action:?}");
            }
        }
    }
}

#[test]
fn activating_version_6_closes_a_ledger_only_if_an_earlier_restore_is_unfinished() {
    let long = Span(2 * DEADLINE_MAX.0);
    for (is_repaired, wait, closes) in
        [(false, long, true), (true, DEADLINE_MAX, true), (true, long, false)]
    {
        let mut home = pair().1;
        home.version = Version::V5;
        let mut home = restored(home);
        assert!(home.reopening().unwrap().needs_activation);
        if is_repaired {
            run_half(&mut home, VENUE);
        }
        home.wait(wait);
        home.version = Version::V6;
        home.operate(Operation::Activate { version: Version::V6 }).unwrap();
        assert_eq!(transfer(&mut home).is_err(), closes);
        home.wait(long);
        assert_eq!(reopen(&mut home, &[VENUE]).is_ok(), closes);
        assert_eq!((transfer(&mut home), home.reopening()), (Ok(()), None));
    }
}
