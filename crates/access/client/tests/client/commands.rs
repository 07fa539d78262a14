//! What a caller is told about a command is never more than is known.

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use tidewater_client::{Client, Error, Ledger, Options};
use tokio::time::{Instant, sleep};
use wire::*;

use crate::scripted::*;

#[tokio::test(start_paused = true)]
async fn a_lost_receipt_is_recovered_by_resending_the_same_bytes() {
    let replicas = Scripted::start().await;
    replicas.script().moods[0] = Mood::Mute;
    let venue = replicas.connect(Options::default());
    let signed = venue.sign(&trader(), ACTION).await.unwrap();
    let (receipt, ()) = tokio::join!(venue.submit(signed.clone()), async {
        sleep(50 * MS).await;
        replicas.kill(0);
        replicas.elect(1);
    });
    assert_eq!(receipt.unwrap().block, 1, "the first copy's receipt");
    assert_eq!(replicas.script().copies, [signed.clone(), signed]);
}

#[tokio::test(start_paused = true)]
async fn an_unanswered_command_is_unknown_and_can_be_asked_about_later() {
    let replicas = Scripted::start().await;
    replicas.script().moods[0] = Mood::Mute;
    let venue = replicas.connect(Options::default());
    let Err(Error::Unknown { signed, .. }) = venue.execute(&trader(), ACTION).await else {
        panic!()
    };
    replicas.script().moods[0] = Mood::Well;
    assert_eq!(venue.submit(*signed).await.unwrap().outcome, Ok(Done::Accepted));
    assert_eq!(replicas.script().receipts.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_refusal_is_passed_on_only_if_no_copy_can_have_run() {
    use Refusal::*;
    let too_big = PastLimit { what: "bytes".into(), limit: 1 };
    for (mut refusals, code) in [
        (vec![BadSignature], "bad_signature"),
        (vec![Overloaded, Overloaded, too_big.clone()], "past_limit"),
        (vec![NotLeader { leader: None }, too_big.clone()], "outcome_unknown"),
        (vec![Refusal::unavailable("deposed"), Overloaded, too_big], "outcome_unknown"),
        (vec![OutcomeForgotten], "outcome_unknown"),
    ] {
        let replicas = Scripted::start().await;
        refusals.reverse();
        replicas.script().refusals = refusals;
        let error =
            replicas.connect(Options::default()).execute(&trader(), ACTION).await.unwrap_err();
        assert_eq!(error.code(), code);
    }
}

#[tokio::test(start_paused = true)]
async fn a_deadline_too_far_is_a_refusal_only_if_nobody_can_send_the_command_again() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    let too_far = Refusal::DeadlineTooFar { limit: DEADLINE_MAX };
    replicas.script().refusals = vec![too_far.clone(); 2];
    assert_eq!(venue.execute(&trader(), ACTION).await, Err(too_far.into()));

    let early = venue.submit(venue.sign(&trader(), ACTION).await.unwrap()).await;
    let Err(Error::Unknown { signed, .. }) = early else { panic!("{early:?}") };
    assert_eq!(venue.submit(*signed).await.unwrap().outcome, Ok(Done::Accepted));
}

#[tokio::test(start_paused = true)]
async fn a_command_that_is_too_new_is_refused_only_if_nobody_can_send_it_again() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    let too_new = Refusal::NotActivated { needed: 5, active: 4 };
    replicas.script().refusals = vec![too_new.clone(); 2];
    assert_eq!(venue.execute(&trader(), ACTION).await, Err(too_new.into()));

    let early = venue.submit(venue.sign(&trader(), ACTION).await.unwrap()).await;
    let Err(Error::Unknown { signed, .. }) = early else { panic!("{early:?}") };
    assert_eq!(venue.submit(*signed).await.unwrap().outcome, Ok(Done::Accepted));
}

#[tokio::test(start_paused = true)]
async fn a_forwarded_command_that_is_too_new_stays_open_until_it_expires() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    let too_new = Refusal::NotActivated { needed: 6, active: 5 };
    let unreadable = Refusal::Malformed { cause: "an unknown variant".into() };
    for (refusal, code) in [(too_new, "not_activated"), (unreadable, "unavailable")] {
        let action =
            Action::Operate { operation: Operation::Activate { version: Version::V7 }.into() };
        let signed = venue.sign(&trader(), action).await.unwrap();
        replicas.script().refusals = vec![refusal; 2];
        assert_eq!(venue.forward_command(signed.clone()).await.unwrap_err().code(), code);

        tokio::time::sleep(signed.command.deadline.since(venue.now().await.unwrap()).into()).await;
        tokio::time::sleep(1_000 * MS).await;
        let receipt = venue.forward_command(signed).await.unwrap();
        assert_eq!(receipt.outcome, Err(Refusal::DeadlinePassed));
    }
}

#[tokio::test(start_paused = true)]
async fn a_command_that_was_sent_before_is_never_called_shed_or_unsent() {
    let replicas = Scripted::start().await;
    let options = Options { resend_when_overloaded: false, ..Options::default() };
    let (venue, after_a_crash) = (replicas.connect(options.clone()), replicas.connect(options));
    let signed = venue.sign(&trader(), ACTION).await.unwrap();
    let code = async |by: &Ledger| by.submit(signed.clone()).await.unwrap_err().code();
    replicas.script().refusals = vec![Refusal::Overloaded; 2];
    assert_eq!([code(&venue).await, code(&venue).await], ["overloaded"; 2]);

    replicas.script().moods[0] = Mood::Mute;
    assert_eq!(code(&venue).await, "outcome_unknown");
    replicas.script().moods[0] = Mood::Well;
    replicas.script().refusals = vec![Refusal::Overloaded; 2];
    assert_eq!([code(&venue).await, code(&after_a_crash).await], ["outcome_unknown"; 2]);
    (0..KEYS).for_each(|seat| replicas.kill(seat));
    sleep(100 * MS).await;
    assert_eq!([code(&venue).await, code(&after_a_crash).await], ["outcome_unknown"; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_command_is_not_called_shed_while_another_call_sends_it() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options { resend_when_overloaded: false, ..Options::default() });
    let signed = venue.sign(&trader(), ACTION).await.unwrap();
    replicas.script().refusals = vec![Refusal::Overloaded];
    let (shed, ran) = tokio::join!(venue.submit(signed.clone()), venue.submit(signed));
    assert_eq!(shed.unwrap_err().code(), "outcome_unknown");
    assert_eq!(ran.unwrap().outcome, Ok(Done::Accepted));
}

#[tokio::test(start_paused = true)]
async fn a_price_report_does_not_wait_out_an_outage() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    venue.now().await.unwrap();
    replicas.script().leader = None;
    let (key, report) = (trader(), Action::Report { markets: vec![], assets: vec![] });
    let (done, ()) = tokio::join!(venue.execute(&key, report), async {
        sleep(3_000 * MS).await;
        replicas.elect(1);
    });
    assert_eq!(done, Err(Refusal::DeadlinePassed.into()));
}

#[tokio::test(start_paused = true)]
async fn a_report_is_signed_in_the_form_that_the_venue_takes() {
    let replicas = Scripted::start().await;
    let (venue, report) =
        (replicas.connect(Options::default()), Action::Report { markets: vec![], assets: vec![] });
    let mark = Some(Version::CURRENT.number());
    for (active, is_timed) in [(3, false), (4, true)] {
        replicas.script().active_version = Some(active);
        sleep(500 * MS).await;
        let Command { request, action, .. } =
            venue.sign(&trader(), report.clone()).await.unwrap().command;
        assert_eq!((request.marked_version(), action != report), (mark, is_timed));
    }
}

#[tokio::test(start_paused = true)]
async fn a_steady_reporter_echoes_its_receipts_and_needs_no_reads() {
    let replicas = Scripted::start().await;
    replicas.script().active_version = Some(4);
    let (venue, mut last) = (replicas.connect(Options::default()), None);
    for _ in 0..10 {
        let report = Action::Report { markets: vec![], assets: vec![] };
        let signed = venue.sign(&trader(), report).await.unwrap();
        let Action::TimedReport { echo, .. } = signed.command.action else { panic!("{signed:?}") };
        assert!(last.is_none_or(|it| it == echo.stamp));
        last = Some(venue.submit(signed).await.unwrap().stamp);
        replicas.script().active_version = None;
        sleep(200 * MS).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_report_that_waits_for_its_echo_is_as_old_as_the_call() {
    let replicas = Scripted::start().await;
    replicas.script().active_version = Some(4);
    let (venue, key) = (in_a_long_outage(&replicas).await, trader());
    let report = Action::Report { markets: vec![], assets: vec![] };
    let (signed, ()) = tokio::join!(venue.sign(&key, report), async {
        sleep(15_000 * MS).await;
        replicas.script().moods = Default::default();
    });
    let Action::TimedReport { echo, .. } = signed.unwrap().command.action else { panic!() };
    assert!(venue.now().await.unwrap().since(echo.stamp) >= Span::seconds(15));
}

#[tokio::test(start_paused = true)]
async fn overload_is_waited_out_unless_the_caller_wants_to_hear_of_it() {
    let replicas = Scripted::start().await;
    replicas.script().refusals = vec![Refusal::Overloaded; 5];
    let impatient =
        replicas.connect(Options { resend_when_overloaded: false, ..Options::default() });
    assert_eq!(impatient.execute(&trader(), ACTION).await, Err(Refusal::Overloaded.into()));
    assert_eq!(
        replicas.connect(Options::default()).execute(&trader(), ACTION).await,
        Ok(Done::Accepted)
    );
    assert_eq!(replicas.script().copies.len(), 6);
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_is_down_is_unreachable_and_was_sent_nothing() {
    let replicas = Scripted::start().await;
    (0..KEYS).for_each(|seat| replicas.kill(seat));
    let error = replicas.connect(Options::default()).execute(&trader(), ACTION).await.unwrap_err();
    assert_eq!(error.code(), "unreachable");
    assert!(error.to_string().contains("5 of its replicas are out of reach"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn deadlines_follow_the_ledgers_clock_even_when_it_jumps() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    venue.execute(&trader(), ACTION).await.unwrap();
    replicas.script().clock = Span::hours(25);
    assert_eq!(venue.execute(&trader(), ACTION).await, Err(Refusal::DeadlinePassed.into()));
    venue.execute(&trader(), ACTION).await.unwrap();
    let deadlines: Vec<_> = replicas
        .script()
        .copies
        .iter()
        .map(|it| (it.command.deadline.0 + 500_000) / 1_000_000)
        .collect();
    assert_eq!(deadlines, [3_620, 3_620, 90_020]);
}

#[tokio::test(start_paused = true)]
async fn a_command_that_a_jump_made_late_gets_no_more_time() {
    let replicas = Scripted::start().await;
    let (venue, key) = (replicas.connect(Options::default()), trader());
    venue.now().await.unwrap();
    replicas.script().leader = None;
    let (done, ()) = tokio::join!(venue.execute(&key, ACTION), async {
        sleep(10_000 * MS).await;
        replicas.script().clock = Span::hours(25);
        replicas.elect(1);
    });
    assert_eq!(done, Err(Refusal::DeadlinePassed.into()));
    assert_eq!(replicas.script().receipts.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_signs_and_submits_by_itself_is_refused_only_once_after_a_jump() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    venue.now().await.unwrap();
    replicas.script().clock = Span::hours(25);
    for expected in [Err(Refusal::DeadlinePassed), Ok(())] {
        let receipt = venue.submit(venue.sign(&trader(), ACTION).await.unwrap()).await.unwrap();
        assert_eq!(receipt.outcome.map(drop), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_has_drifted_is_read_again_before_a_deadline_is_refused() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    venue.now().await.unwrap();
    sleep(301_000 * MS).await;
    replicas.script().clock = Span::seconds(3_650);
    assert_eq!(venue.now().await.unwrap().0 / 1_000_000, 3_951);
}

#[tokio::test(start_paused = true)]
async fn a_command_that_waited_out_its_deadline_is_not_signed_again() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    venue.now().await.unwrap();
    replicas.script().leader = None;
    let key = trader();
    let (done, ()) = tokio::join!(venue.execute(&key, ACTION), async {
        sleep(25_000 * MS).await;
        replicas.elect(1);
    });
    assert_eq!(done, Err(Refusal::DeadlinePassed.into()));
    assert_eq!(replicas.script().receipts.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_command_that_was_simply_late_makes_no_later_one_wait_for_the_clock() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    let signed = venue.sign(&trader(), ACTION).await.unwrap();
    sleep(25_000 * MS).await;
    assert_eq!(venue.submit(signed).await.unwrap().outcome, Err(Refusal::DeadlinePassed));
    replicas.script().moods = [Mood::Paused; KEYS];
    let began = Instant::now();
    venue.sign(&trader(), ACTION).await.unwrap();
    assert!(began.elapsed().is_zero());
}

/// A handle whose reading of the ledger's clock is too old to use, while no replica answers.
async fn in_a_long_outage(replicas: &Scripted) -> Ledger {
    let venue = replicas.connect(Options::default());
    venue.now().await.unwrap();
    sleep(301_000 * MS).await;
    replicas.script().moods = [Mood::Paused; KEYS];
    venue
}

#[tokio::test(start_paused = true)]
async fn calls_that_wait_for_the_clock_together_give_up_together() {
    let replicas = Scripted::start().await;
    let (venue, key, began) = (in_a_long_outage(&replicas).await, trader(), Instant::now());
    for done in join_all([ACTION; 10].map(|action| venue.execute(&key, action))).await {
        assert_eq!(done.unwrap_err().code(), "unreachable");
    }
    assert_eq!(began.elapsed(), Options::default().deadline.into());
}

#[tokio::test(start_paused = true)]
async fn waiting_for_the_clock_uses_up_a_commands_deadline() {
    let report = Action::Report { markets: vec![], assets: vec![] };
    for (action, outage_ms, expected) in [
        (ACTION, 3_000, Ok(Done::Accepted)),
        (ACTION, 25_000, Err("unreachable")),
        (report, 3_000, Err("unreachable")),
    ] {
        let replicas = Scripted::start().await;
        let (venue, key) = (in_a_long_outage(&replicas).await, trader());
        let (done, ()) = tokio::join!(venue.execute(&key, action), async {
            sleep(outage_ms * MS).await;
            replicas.script().moods = Default::default();
        });
        let copies = usize::from(expected.is_ok());
        assert_eq!(
            (done.map_err(|it| it.code()), replicas.script().copies.len()),
            (expected, copies)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn each_of_many_calls_in_flight_gets_its_own_answer() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    let first = venue.sign(&trader(), ACTION).await.unwrap();
    let numbered = |number: u128| {
        let mut signed = first.clone();
        signed.command.request = RequestId(number.to_be_bytes());
        venue.submit(signed)
    };
    let receipts = try_join_all((0..20_000).map(numbered)).await.unwrap();
    assert!(receipts.iter().eq(replicas.script().receipts.values()));
}

fn numbered(number: u64) -> Action {
    Action::ApproveAgent { agent: Key::FUND, life: Some(Span(number)) }
}

/// The number of each copy that a leader was sent.
fn arrivals(replicas: &Scripted) -> Vec<u64> {
    let number = |it: &Signed| match it.command.action {
        Action::ApproveAgent { life: Some(Span(number)), .. } => number,
        _ => u64::MAX,
    };
    replicas.script().copies.iter().map(number).collect()
}

#[tokio::test(start_paused = true)]
async fn commands_arrive_in_order_from_a_cold_start() {
    let replicas = Scripted::start().await;
    let (venue, key) = (replicas.connect(Options::default()), trader());
    try_join_all((0..200).map(|it| venue.execute(&key, numbered(it)))).await.unwrap();
    assert_eq!(arrivals(&replicas), Vec::from_iter(0..200));
}

#[tokio::test(start_paused = true)]
async fn commands_are_resent_in_order_and_ahead_of_those_made_during_the_election() {
    let replicas = Scripted::start().await;
    let (venue, key) = (replicas.connect(Options::default()), trader());
    venue.now().await.unwrap();
    replicas.script().moods[0] = Mood::CutOff;
    let send = async |number: u64| {
        sleep(number as u32 * MS).await;
        let signed = venue.sign(&key, numbered(number)).await.unwrap();
        venue.forward_command(signed).await
    };
    let (sent, ()) = tokio::join!(try_join_all((0..400).map(send)), async {
        sleep(100 * MS).await;
        replicas.kill(0);
        sleep(200 * MS).await;
        replicas.elect(1);
    });
    sent.unwrap();
    assert_eq!(arrivals(&replicas), Vec::from_iter(0..400));
}

#[tokio::test(start_paused = true)]
async fn a_shed_order_is_not_resent_behind_its_cancel() {
    let replicas = Scripted::start().await;
    let (venue, key) = (replicas.connect(Options::default()), trader());
    let instructions = vec![Instruction::CancelAll { market: None }];
    let cancel = Action::Trade { account: None, instructions };
    for order in [ACTION, bid(true)] {
        replicas.script().refusals = vec![Refusal::Overloaded];
        let done = join_all([order, cancel.clone()].map(|it| venue.execute(&key, it))).await;
        assert_eq!(done, [Err(Refusal::Overloaded.into()), Ok(Done::Accepted)]);
    }
    assert_eq!(replicas.script().copies.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn an_order_that_opens_risk_has_a_short_deadline_and_is_not_resent_when_shed_but_a_close_is()
{
    for (reduce_only, life, copies) in [(false, 3, 1), (true, 20, 2)] {
        let replicas = Scripted::start().await;
        let venue = replicas.connect(Options::default());
        let action = bid(reduce_only);
        let deadline = venue.command(trader().public(), action.clone(), Stamp(0)).deadline;
        assert_eq!(deadline.since(Stamp(0)), Span::seconds(life));

        replicas.script().refusals = vec![Refusal::Overloaded];
        let error = venue.execute(&trader(), action).await.err();
        assert_eq!(error, (!reduce_only).then(|| Refusal::Overloaded.into()));
        assert_eq!(replicas.script().copies.len(), copies);
    }
}

#[tokio::test(start_paused = true)]
async fn an_order_that_a_new_leader_sheds_is_asked_about_after_its_deadline_and_not_resent() {
    for (old_leader, copies, outcome) in
        [(Mood::Mute, 2, Ok(Done::Accepted)), (Mood::CutOff, 1, Err(Refusal::Overloaded.into()))]
    {
        let (replicas, key) = (Scripted::start().await, trader());
        let venue = replicas.connect(Options::default());
        venue.sign(&key, bid(false)).await.unwrap();
        replicas.script().moods[0] = old_leader;
        let (done, ()) = tokio::join!(venue.execute(&key, bid(false)), async {
            sleep(50 * MS).await;
            replicas.script().refusals = vec![Refusal::Overloaded; 2];
            replicas.kill(0);
            replicas.elect(1);
        });
        // Its barrier is shed too.
        let mut sent = replicas.script().copies.clone();
        assert!(sent[copies].command.action.is_barrier());
        sent.retain(|it| it.command.action.opens_risk());
        assert_eq!((done, sent.len()), (outcome, copies));
    }
}

fn bid(reduce_only: bool) -> Action {
    let order =
        NewOrder::new(MarketId(0), Side::Buy, Size(1), OrderKind::Limit { price: Price(1) });
    let instructions = vec![Instruction::Place { order: NewOrder { reduce_only, ..order } }];
    Action::Trade { account: None, instructions }
}

/// A client whose gateway is the replica in seat 4.
fn with_gateway(replicas: &Scripted) -> Client {
    let gateway = Some((&replicas.deployment.ledgers[0].replicas[4]).into());
    replicas.client(Options { gateway, ..Options::default() })
}

#[tokio::test(start_paused = true)]
async fn once_a_copy_may_have_run_no_handle_says_otherwise() {
    let replicas = Scripted::start().await;
    let client = with_gateway(&replicas);
    let (signed, direct) = (client.venue().sign(&trader(), ACTION).await.unwrap(), client.direct());
    let code = async |by: &Ledger| by.submit(signed.clone()).await.unwrap_err().code();
    replicas.kill(4);
    replicas.script().moods[0] = Mood::Mute;
    assert_eq!([code(direct.venue()).await, code(client.venue()).await], ["outcome_unknown"; 2]);
    replicas.script().moods[0] = Mood::Well;
    replicas.script().refusals = vec![Refusal::invalid("a newer release refuses this")];
    assert_eq!(code(direct.venue()).await, "outcome_unknown");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_may_keep_a_command_whose_deadline_is_too_far() {
    let replicas = Scripted::start().await;
    replicas.elect(4);
    replicas.script().refusals = vec![Refusal::DeadlineTooFar { limit: DEADLINE_MAX }];
    let done = with_gateway(&replicas).venue().execute(&trader(), ACTION).await;
    assert_eq!(done.unwrap_err().code(), "outcome_unknown");
}

#[tokio::test(start_paused = true)]
async fn an_agent_never_acts_on_its_own_account_in_place_of_its_principals() {
    let replicas = Scripted::start().await;
    let agent = replicas.client(Options::default()).trader(trader()).as_agent_of(Key::FUND);
    let (asset, amount, lien) = (AssetId(0), Amount::whole(1), "1-1".parse().unwrap());
    for refused in [
        agent.transfer(asset, Key::FUND, amount).await,
        agent.fund_pool(asset, amount).await,
        agent.approve_agent(Key::FUND, None).await,
        agent.approve_keeper(asset, None).await,
        agent.payout(asset, Usd::whole(1), Rate::ZERO).await.map(drop),
        agent.pay_debt(lien, None).await.map(drop),
        agent.release(lien, None).await.map(drop),
        agent.release_at_home(lien, None, None, None).await,
    ] {
        assert_eq!(refused.unwrap_err().code(), "invalid");
    }
    assert_eq!(replicas.script().copies, []);
}

#[tokio::test(start_paused = true)]
async fn a_gateways_clock_that_is_ahead_is_believed_once_three_replicas_confirm_it() {
    for (silent, expected) in [(2, Ok(Done::Accepted)), (3, Err("clock_ahead"))] {
        let replicas = Scripted::start().await;
        let wall = replicas.world.machine("watch").start().clock.wall_micros();
        replicas.script().clock = Span(wall + Span::seconds(60).0);
        replicas.script().moods[..silent].fill(Mood::Paused);
        replicas.elect(4);
        let done = with_gateway(&replicas).venue().execute(&trader(), ACTION).await;
        assert_eq!(done.map_err(|error| error.code()), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_replicas_key_is_not_believed_after_five_minutes() {
    let replicas = Scripted::start().await;
    let venue = with_gateway(&replicas).venue().clone();
    venue.margin(Key::FUND).await.unwrap();
    let heir = SecretKey::from_phrase("heir").public();
    {
        let holder = &mut replicas.script().roster[4];
        (holder.identity, holder.generation) = (heir, 1);
    }
    sleep(300_000 * MS).await;
    assert_eq!(venue.margin(Key::FUND).await.unwrap_err().code(), "unproven");
}

#[tokio::test(start_paused = true)]
async fn a_busy_trader_never_waits_for_names_and_still_learns_within_a_second_that_one_changed() {
    let (replicas, market) = (Scripted::start().await, MarketId(900));
    replicas.script().markets = vec![Market::standard(market, "FIRST")];
    let venue = replicas.connect(Options::default());
    let instructions = vec![Instruction::CancelAll { market: Some(market) }];
    let action = Action::Trade { account: None, instructions };
    let sign = async || venue.sign(&trader(), action.clone()).await;
    sign().await.unwrap();
    for _ in 0..60 {
        sleep(50 * MS).await;
        sign().now_or_never().expect("it waited").unwrap();
    }
    // A pause in its trading does not make it read them again, and a new term does so once.
    sleep(5_000 * MS).await;
    sign().await.unwrap();
    assert_eq!(replicas.script().listings_questions, 1);
    replicas.kill(0);
    replicas.elect(1);
    sleep(5_000 * MS).await;
    sign().await.unwrap();
    assert_eq!(replicas.script().listings_questions, 2);

    // Two restores of one backup can have terms this close.
    replicas.script().skipped_terms = 1;
    replicas.script().markets = vec![Market::standard(market, "SECOND")];
    let changed = Instant::now();
    while sign().await.is_ok() {
        assert!(changed.elapsed() < 1_000 * MS);
        sleep(50 * MS).await;
    }
    assert_eq!(sign().await.unwrap_err().code(), "unknown_market");
}

#[tokio::test(start_paused = true)]
async fn a_handle_counts_its_trades_but_not_those_signed_in_advance_or_by_another_handle() {
    let replicas = Scripted::start().await;
    let (venue, key) = (replicas.connect(Options::default()), trader());
    let trade = |it| Action::Trade { account: None, instructions: vec![it] };
    let kind = OrderKind::Market { slippage: Rate(0) };
    let order =
        trade(Instruction::Place { order: NewOrder::new(MarketId(0), Side::Buy, Size(1), kind) });
    let cancel = trade(Instruction::CancelAll { market: None });
    let in_advance = venue.sign(&key, cancel.clone()).await.unwrap();
    join_all([order.clone(), cancel, order].map(|it| venue.execute(&key, it))).await;
    venue.separate().execute(&key, bid(false)).await.unwrap();
    let sent = [replicas.script().copies.clone(), vec![in_advance]].concat();
    let counts = Vec::from_iter(sent.iter().map(|it| it.command.request.count()));
    assert_eq!(counts[1..3], [counts[0] + 1, counts[0] + 2]);
    assert!(counts[3..].iter().all(|it| it.abs_diff(counts[0]) > 1 << 25));
}
