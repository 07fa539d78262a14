use wire::Usd;

use super::*;

fn ticket(connection: u64, signer: u64, kind: Kind, steps: usize, since: u64) -> Ticket {
    let waits_since = (kind != Kind::Cancel).then_some(since);
    Ticket {
        sender: (connection, signer),
        request: 0,
        kind,
        served_as: kind,
        bytes: 10,
        steps,
        waits_since,
        is_barrier: false,
    }
}

fn trader(account: u64, dollars: i128) -> Option<Trader> {
    Some(Trader { account: account as u32, credit: Usd(dollars * 1_000_000), has_positions: true })
}

/// A name is a connection, a signer, `c` for a cancel, `r` for a close or `o` for an order, and its steps.
fn named(name: &str) -> Ticket {
    let [connection, signer, kind, steps] = name.as_bytes().try_into().unwrap();
    let kind = Kind::VARIANTS[b"cro".iter().position(|it| *it == kind).unwrap()];
    ticket(connection.into(), signer.into(), kind, (steps - b'0').into(), 0)
}

/// Signers in capitals have equal accounts.
fn queued(names: &[&'static str]) -> Senders<&'static str> {
    let mut senders = Senders::default();
    for name in names {
        let signer = name.as_bytes()[1];
        let trader = trader(signer.into(), 1).filter(|_| signer.is_ascii_uppercase());
        senders.push(named(name), trader, *name);
    }
    senders
}

fn pop<T>(senders: &mut Senders<T>, wanted: impl Fn(Kind) -> bool) -> Option<(Ticket, T)> {
    let (ticket, turn, command) = senders.pop(wanted)?;
    senders.confirm(&ticket, turn);
    Some((ticket, command))
}

fn drain<T>(senders: &mut Senders<T>, kind: Kind) -> Vec<T> {
    std::iter::from_fn(|| pop(senders, |it| it == kind)).map(|(_, name)| name).collect()
}

/// Its command is the group that it is counted in, and its account.
type Flooders = Senders<(usize, Option<Trader>)>;

fn flood(senders: &mut Flooders, group: usize, ticket: Ticket, trader: Option<Trader>) {
    (0..2).for_each(|_| senders.push(ticket, trader, (group, trader)));
}

/// Each group's percentage of the steps, while every command that is served is sent again.
fn percentages<const GROUPS: usize>(senders: &mut Flooders) -> [usize; GROUPS] {
    let mut steps = [0; GROUPS];
    while steps.iter().sum::<usize>() < 100_000 {
        let (ticket, (group, trader)) = pop(senders, |_| true).unwrap();
        steps[group] += ticket.steps;
        senders.push(ticket, trader, (group, trader));
    }
    steps.map(|it| (it + 500) / 1_000)
}

#[test]
fn without_accounts_connections_take_turns_and_so_do_their_signers() {
    let mut senders = Flooders::default();
    for (signer, connection) in [0, 0, 1].into_iter().enumerate() {
        flood(&mut senders, signer, ticket(connection, signer as u64, Kind::Order, 1, 0), None);
    }
    assert_eq!(percentages(&mut senders), [25, 25, 50]);
}

#[test]
fn cancels_get_twice_the_steps_of_closes_and_closes_twice_those_of_orders() {
    let mut senders = Flooders::default();
    for (id, kind) in (0..).zip(Kind::VARIANTS) {
        flood(&mut senders, id as usize, ticket(0, id, *kind, 10, 0), trader(id, 1));
    }
    assert_eq!(percentages(&mut senders), [57, 29, 14]);
}

#[test]
fn half_of_the_steps_go_by_credit_and_half_equally_whatever_the_batches() {
    let mut senders = Flooders::default();
    flood(&mut senders, 0, ticket(0, 0, Kind::Order, 1, 0), trader(0, 900));
    flood(&mut senders, 1, ticket(0, 1, Kind::Order, 100, 0), trader(1, 100));
    assert_eq!(percentages(&mut senders), [45 + 25, 5 + 25]);
}

#[test]
fn keys_connections_and_tiny_accounts_leave_a_funded_account_its_half() {
    let mut senders = Flooders::default();
    flood(&mut senders, 0, ticket(0, 0, Kind::Order, 1, 0), trader(0, 1_000_000));
    for id in 1..=200 {
        flood(&mut senders, 1, ticket(id, id, Kind::Order, 1, 0), trader(id, 1));
        flood(&mut senders, 2, ticket(id, 1_000 + id, Kind::Order, 1, 0), None);
    }
    // At first all are equally quiet, and credit goes ahead.
    percentages::<3>(&mut senders);
    assert_eq!(percentages(&mut senders), [47, 47, 6]);
}

#[test]
fn an_account_gains_nothing_from_more_connections_or_agents() {
    let mut senders = Flooders::default();
    flood(&mut senders, 0, ticket(0, 0, Kind::Order, 10, 0), trader(0, 1));
    (1..30).for_each(|id| {
        flood(&mut senders, 1, ticket(id / 2, id, Kind::Order, 10, 0), trader(1, 1))
    });
    assert_eq!(percentages(&mut senders), [50, 50]);
}

#[test]
fn a_quiet_account_with_no_credit_goes_ahead_of_rich_flooders_of_its_kind() {
    for kind in Kind::VARIANTS {
        let mut senders = Flooders::default();
        (0..100).for_each(|id| {
            flood(&mut senders, 0, ticket(0, id, *kind, 1, 0), trader(id, 1_000_000))
        });
        percentages::<1>(&mut senders);
        senders.push(ticket(0, 100, *kind, 100, 0), trader(100, 0), (1, None));
        assert_eq!(pop(&mut senders, |_| true).unwrap().1.0, 1);
    }
}

#[test]
fn forgeries_on_other_connections_use_neither_a_victims_turns_nor_its_room() {
    let mut senders = queued(&["XAo9"; 100]);
    (0..99).for_each(|_| _ = senders.pop(|_| true));
    assert_eq!(senders.held(&named("YAo1").sender, Kind::Order).by_signer, 0);
    senders.push(named("ZBo9"), trader(b'B'.into(), 1), "ZBo9");
    senders.push(named("YAo1"), trader(b'A'.into(), 1), "YAo1");
    assert_eq!(drain(&mut senders, Kind::Order), ["YAo1", "ZBo9", "XAo9"]);
}

#[test]
fn a_cancel_overtakes_other_signers_orders_and_never_its_own() {
    let mut senders = queued(&["Xao1", "Xac1", "Xao1", "Xbc1"]);
    assert_eq!(drain(&mut senders, Kind::Cancel), ["Xbc1"]);
    assert_eq!(drain(&mut senders, Kind::Order), ["Xao1"]);
    assert_eq!(drain(&mut senders, Kind::Cancel), ["Xac1"]);
    assert_eq!(drain(&mut senders, Kind::Order), ["Xao1"]);
    assert!(senders.bytes() == 0 && senders.queues.is_empty() && senders.oldest().is_none());
    assert!(senders.connection_bytes.is_empty() && senders.next_kind(|_| true).is_none());
}

#[test]
fn a_reduce_only_order_is_a_close_only_once_its_account_is_known_to_have_a_position() {
    let mut senders = queued(&["Xar1", "Xbr1", "Xcr1"]);
    let flat = trader(1, 1).map(|it| Trader { has_positions: false, ..it });
    senders.identify(&named("Xbr1").sender, flat);
    senders.identify(&named("Xcr1").sender, trader(2, 0));
    assert_eq!(drain(&mut senders, Kind::Close), ["Xcr1"]);
    assert_eq!(drain(&mut senders, Kind::Order).len(), 2);
}

#[test]
fn an_account_waits_for_the_matching_that_it_causes_but_its_cancels_do_not() {
    let mut senders = queued(&["XAc1", "XAo1", "XBo1", "XBo1", "XBo1", "XCc9"]);
    senders.charge(&named("XAo1"), trader(b'A'.into(), 1), 1_000);
    assert_eq!(drain(&mut senders, Kind::Cancel), ["XAc1", "XCc9"]);
    assert_eq!(drain(&mut senders, Kind::Order), ["XBo1", "XBo1", "XBo1", "XAo1"]);
}

fn shed<T>(senders: &mut Senders<T>, late: u64, too_late: u64) -> Vec<T> {
    senders.shed(late, too_late).into_iter().map(|(_, command)| command).collect()
}

#[test]
fn shedding_keeps_cancels_and_for_a_while_one_close_and_the_order_that_is_next() {
    let mut senders = queued(&["XAo1", "XAo2", "XAc1", "XAr1", "XAr2", "Xbr1", "Xbr2"]);
    senders.push(Ticket { waits_since: Some(5), ..named("XAo3") }, None, "XAo3");
    assert_eq!(shed(&mut senders, 5, 0), ["XAo2", "XAr2", "Xbr2"]);
    assert_eq!(shed(&mut senders, 5, 5), ["XAr1", "XAo1", "Xbr1"]);
    assert_eq!((senders.bytes(), senders.oldest()), (20, Some(5)));
    let left = std::iter::from_fn(|| pop(&mut senders, |_| true)).map(|(_, name)| name);
    assert_eq!(Vec::from_iter(left), ["XAc1", "XAo3"]);
}

#[test]
fn a_close_that_was_kept_is_shed_once_a_cancel_waits_behind_it() {
    let mut senders = queued(&["XAc2", "XAr1"]);
    assert!(shed(&mut senders, 5, 0).is_empty());
    senders.push(named("XAc1"), None, "XAc1");
    assert_eq!(shed(&mut senders, 5, 0), ["XAr1"]);
}

#[test]
fn cancels_hasten_only_their_own_senders_earlier_orders_and_each_only_once() {
    let mut senders = Senders::default();
    senders.hasten_for_cancels(30);
    for name in ["Xao1", "Xbo1", "Xao2", "Xac1", "Xac2", "Xao3"] {
        let ticket = named(name);
        senders.push(
            Ticket { waits_since: ticket.waits_since.and(Some(100)), ..ticket },
            None,
            name,
        );
    }
    let gone = [70, 71, 100, 101].map(|late| shed(&mut senders, late, late));
    assert_eq!(gone, [vec![], vec!["Xao1", "Xao2"], vec![], vec!["Xbo1", "Xao3"]]);
}

#[test]
fn an_order_that_was_long_in_its_check_is_not_shed_as_it_comes_out() {
    let mut senders = Senders::default();
    senders.count_waits_from(100);
    senders.push(named("Xao1"), None, "Xao1");
    assert_eq!([100, 101].map(|late| shed(&mut senders, late, late).len()), [0, 1]);
}

#[test]
fn a_paused_connection_keeps_its_commands() {
    let mut senders = queued(&["Xao1", "Ybo1"]);
    assert!(senders.pause(b'X'.into()));
    assert_eq!((drain(&mut senders, Kind::Order), senders.bytes()), (vec!["Ybo1"], 10));
    senders.resume([b'X'.into()].into_iter());
    assert_eq!(drain(&mut senders, Kind::Order), ["Xao1"]);
}

#[test]
fn whatever_happens_each_command_leaves_once_and_those_served_keep_their_senders_order() {
    let (random, mut senders) = (host::Random::from_seed(1), Senders::default());
    let (mut waiting, mut last_served) = (HashSet::default(), HashMap::default());
    for now in 1..50_000 {
        let pick = |count| random.range(0..count);
        let kind = Kind::VARIANTS[pick(3) as usize];
        let ticket = ticket(pick(3), pick(20), kind, 1 + pick(100) as usize, now);
        let trader = trader(pick(5), pick(1_000).into()).filter(|_| pick(2) == 0);
        match pick(16) {
            0..7 if now < 49_000 => {
                senders.push(ticket, trader, now);
                waiting.insert(now);
            }
            7 => senders.identify(&ticket.sender, trader),
            8 => senders.charge(&ticket, trader, 50),
            9 if now < 49_000 => _ = senders.pause(ticket.sender.0),
            10 => senders.resume(0..3),
            11 => {
                let gone = shed(&mut senders, now.saturating_sub(200), now.saturating_sub(400));
                assert!(gone.iter().all(|it| waiting.remove(it)));
            }
            _ => {
                let Some((ticket, command)) = pop(&mut senders, |_| true) else { continue };
                assert!(waiting.remove(&command));
                assert!(last_served.insert(ticket.sender, command) < Some(command));
            }
        }
    }
    assert!(waiting.is_empty() && senders.bytes() == 0 && senders.steps == [0; KINDS]);
    assert!(senders.oldest().is_none() && senders.kept_closes.oldest().is_none());
}
