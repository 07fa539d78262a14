use tidewater_history::OrderStatus::*;
use tidewater_history::*;
use wire::*;

use crate::fixture::*;
use crate::open;

/// Each order's id, status, size and filled size.
fn outline(order: &OrderReport) -> (u64, OrderStatus, Size, Size) {
    (order.id.0, order.status, order.order.size, order.filled)
}

fn whole(id: u64, status: OrderStatus, size: i64, filled: i64) -> (u64, OrderStatus, Size, Size) {
    (id, status, Size::whole(size), Size::whole(filled))
}

fn find(writer: &Writer, name: OrderRef) -> Option<(u64, OrderStatus, Size, Size)> {
    writer.history().order(ADA, name).unwrap().as_ref().map(outline)
}

fn by_id(id: u64) -> OrderRef {
    OrderRef::Id(OrderId(id))
}

/// The ids of Ada's finished orders, page by page.
fn finished(writer: &Writer, only_traded: bool, limit: u32) -> Vec<Vec<u64>> {
    let wanted = || Finished { only_traded, ..Finished::default() };
    let pages = pages_of(limit, |paging| writer.history().finished_orders(ADA, wanted(), paging));
    pages.iter().map(|page| page.iter().map(|order| order.id.0).collect()).collect()
}

#[test]
fn an_order_is_followed_through_fills_an_amendment_and_restarts() {
    let (folder, mut writer) = open();
    let order = TestOrder::new(ADA, 5, 10);
    let steps = [
        (order.rests(), whole(5, Open, 10, 0)),
        (order.fills(4).and(order.left(6, OrderChange::PartlyFilled)), whole(5, Open, 10, 4)),
        (order.left(8, OrderChange::Amended), whole(5, Open, 12, 4)),
        (order.left(0, OrderChange::MarginShort), whole(5, Cancelled, 12, 4)),
    ];
    for (number, (step, expected)) in (1..).zip(steps) {
        writer.store(&[step.in_block(number)]).unwrap();
        for _ in 0..2 {
            assert_eq!(
                [by_id(5), order.client_id()].map(|it| find(&writer, it)),
                [Some(expected); 2]
            );
            drop(writer);
            writer = Writer::open(folder.path(), &deployment(1)).unwrap();
        }
    }
    let report = writer.history().order(ADA, by_id(5)).unwrap().unwrap();
    assert_eq!((report.placed, report.updated), (Stamp(1_000_000), Stamp(4_000_000)));
    assert_eq!((report.notional, report.fee), (usd("400"), usd("1")));
    assert_eq!((report.change, report.partial), (Some(OrderChange::MarginShort), false));
    assert_eq!(writer.history().order(BOB, by_id(5)).unwrap(), None);
}

#[test]
fn an_amendment_that_is_stopped_still_gives_the_order_its_size() {
    let (order, name) = (TestOrder::new(ADA, 5, 10), by_id(5));
    let modify = |total| Instruction::Modify { order: name, price: None, total, trigger: None };
    let amend = |size| Instruction::Amend { order: name, price: Price::whole(101), size };
    for (asked, size) in [
        (modify(Some(Size::whole(50))), 50),
        (modify(Some(Size::whole(8))), 8),
        (modify(None), 10),
        (amend(Size::whole(50)), 50),
        (amend(Size::whole(8)), 10),
        (amend(Size::whole(3)), 7),
    ] {
        let (_folder, mut writer) = open();
        let before =
            order.rests().and(order.fills(4)).and(order.left(6, OrderChange::PartlyFilled));
        let mut stopped = order.takes(2).and(order.left(0, OrderChange::MarginShort)).in_block(2);
        let Record { block, effects, .. } = &mut stopped.1;
        block.version = Version::CURRENT;
        block.commands[0].command.action =
            Action::Trade { account: None, instructions: vec![asked] };
        let (filled, notional, open) = (Size::whole(2), usd("200"), Size::ZERO);
        let results = vec![InstructionResult::Placed { order: OrderId(5), filled, notional, open }];
        effects.receipts[0].outcome = Ok(Done::Traded { results });
        writer.store(&[before.in_block(1), stopped]).unwrap();
        assert_eq!(find(&writer, name), Some(whole(5, Cancelled, size, 6)), "{asked:?}");
    }
}

#[test]
fn an_order_that_never_waits_is_found_in_its_command_and_only_once() {
    let (_folder, mut writer) = open();
    let (all, some) = (TestOrder::new(ADA, 1, 3), TestOrder::new(ADA, 2, 3));
    let first = all.takes(3).and(some.takes(1)).in_block(1);
    let mut resent = block(2, vec![]);
    resent.1.block.commands = first.1.block.commands.clone();
    resent.1.effects.receipts = first.1.effects.receipts.clone();
    writer.store(&[first, resent]).unwrap();
    assert_eq!(find(&writer, all.client_id()), Some(whole(1, Filled, 3, 3)));
    assert_eq!(find(&writer, some.client_id()), Some(whole(2, Cancelled, 3, 1)));
    assert_eq!(finished(&writer, false, 10), [[2, 1]]);
}

#[test]
fn a_client_id_names_its_newest_order_in_any_generation() {
    let (_folder, mut writer) = open();
    let named = |id| TestOrder { name: 77, ..TestOrder::new(ADA, id, 1) };
    let steps = [named(1).takes(1), named(2).is_cancelled(), named(3).takes(1), named(4).rests()];
    for (number, step) in (1..).zip(steps) {
        writer.store(&[step.in_block(number)]).unwrap();
        writer.save().unwrap();
        assert_eq!(find(&writer, named(0).client_id()).unwrap().0, number);
    }
    assert_eq!(find(&writer, by_id(1)), Some(whole(1, Filled, 1, 1)));
    assert_eq!(find(&writer, by_id(5)), None);
}

#[test]
fn pages_join_traded_and_unfilled_orders_that_ended_in_one_block() {
    let (_folder, mut writer) = open();
    let order = |id| TestOrder::new(ADA, id, 1);
    let traded =
        |id| order(id).rests().and(order(id).fills(1)).and(order(id).left(0, OrderChange::Filled));
    let steps = (1..=7).map(|id| if id % 3 == 1 { traded(id) } else { order(id).is_cancelled() });
    writer.store(&[steps.reduce(Activity::and).unwrap().in_block(1)]).unwrap();
    assert_eq!(finished(&writer, false, 2), [vec![7, 6], vec![5, 4], vec![3, 2], vec![1]]);
    assert_eq!(finished(&writer, true, 2), [vec![7, 4], vec![1]]);
}

#[test]
fn a_flood_of_unfilled_orders_takes_bounded_disk_and_pushes_out_only_its_own() {
    let (folder, mut writer) = open();
    let (bobs, traded) = (TestOrder::new(BOB, 1, 1), TestOrder::new(ADA, 2, 1));
    let waiting = TestOrder::new(ADA, 3, 1);
    writer
        .store(&[bobs.is_cancelled().and(traded.takes(1)).and(waiting.rests()).in_block(1)])
        .unwrap();
    for number in 2..=200 {
        let flood = (0..1_000).map(|it| TestOrder::new(ADA, number * 1_000 + it, 1).is_cancelled());
        writer.store(&[flood.reduce(Activity::and).unwrap().in_block(number)]).unwrap();
    }
    drop(writer);
    let bytes = folder.path().join("history.sqlite").metadata().unwrap().len();
    assert!(bytes < 4_000_000, "199,000 orders took {bytes} bytes");

    let writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    let kept: Vec<_> = (200_000..201_000).rev().chain([2]).collect();
    assert_eq!(finished(&writer, false, 1_000).concat(), kept);
    assert_eq!(find(&writer, by_id(3)), Some(whole(3, Open, 1, 0)));
    assert_eq!(writer.history().order(BOB, by_id(1)).unwrap().unwrap().status, Cancelled);
}

#[test]
fn an_order_that_may_have_ended_unseen_is_never_called_open() {
    let summary = (LedgerId::VENUE, Record { term: Record::SUMMARY_TERM, ..block(2, vec![]).1 });
    for missed in [summary, block(3, vec![])] {
        let (_folder, mut writer) = open();
        let (order, next) = (TestOrder::new(ADA, 1, 10), missed.1.number + 1);
        writer.store(&[order.rests().in_block(1), missed]).unwrap();
        assert_eq!(find(&writer, by_id(1)), Some(whole(1, Unknown, 10, 0)));
        writer.store(&[order.left(7, OrderChange::Amended).in_block(next)]).unwrap();
        let report = writer.history().order(ADA, by_id(1)).unwrap().unwrap();
        assert_eq!((outline(&report), report.partial), (whole(1, Open, 7, 0), true));
    }
}

#[test]
fn an_order_from_before_the_history_is_reported_in_part() {
    let (_folder, mut writer) = open();
    let order = TestOrder::new(ADA, 1, 10);
    writer.store(&[order.fills(2).and(order.left(0, OrderChange::Filled)).in_block(1)]).unwrap();
    let report = writer.history().order(ADA, by_id(1)).unwrap().unwrap();
    assert_eq!((outline(&report), report.partial), (whole(1, Filled, 2, 2), true));
}

#[test]
fn a_restore_takes_back_the_orders_that_ended_in_its_lost_blocks() {
    let (folder, mut writer) = open();
    let order = |id| TestOrder::new(ADA, id, 1);
    let kept = order(1).takes(1).and(order(2).is_cancelled()).in_block(1);
    let lost = order(3).takes(1).and(order(4).is_cancelled()).and(order(5).rests()).in_block(2);
    writer.store(&[kept, lost]).unwrap();
    writer.rewind(LedgerId::VENUE, &[Restore { kept: 1, stamp: Stamp(3_000_000) }], &[]).unwrap();
    writer.store(&[block(2, vec![])]).unwrap();
    drop(writer);
    let writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    assert_eq!(finished(&writer, false, 10), [[1, 2]]);
    let statuses = [3, 4, 5].map(|id| find(&writer, by_id(id)).map(|it| it.1));
    assert_eq!(statuses, [None; 3]);
}

#[test]
fn a_restore_reopens_older_orders_without_their_lost_fills() {
    let (folder, mut writer) = open();
    let [partly, wholly, cancelled] = [1, 2, 3].map(|id| TestOrder::new(ADA, id, 10));
    let fills = |order: TestOrder, size, left| {
        let change = if left == 0 { OrderChange::Filled } else { OrderChange::PartlyFilled };
        order.fills(size).and(order.left(left, change))
    };
    let placed = partly.rests().and(wholly.rests()).and(cancelled.rests());
    let kept = placed.and(fills(partly, 1, 9)).and(fills(wholly, 2, 8));
    let lost = fills(partly, 4, 5).and(fills(wholly, 8, 0));
    let lost = lost.and(cancelled.left(0, OrderChange::Cancelled));
    writer.store(&[kept.in_block(1), lost.in_block(2)]).unwrap();
    writer.rewind(LedgerId::VENUE, &[Restore { kept: 1, stamp: Stamp(3_000_000) }], &[]).unwrap();
    for _ in 0..2 {
        let expected = [(1, 1), (2, 2), (3, 0)].map(|(id, it)| Some(whole(id, Unknown, 10, it)));
        assert_eq!([partly, wholly, cancelled].map(|it| find(&writer, it.client_id())), expected);
        assert_eq!(finished(&writer, false, 10), [[0; 0]]);
        drop(writer);
        writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    }
    writer.store(&[fills(wholly, 8, 0).in_block(2)]).unwrap();
    let report = writer.history().order(ADA, by_id(2)).unwrap().unwrap();
    assert_eq!(outline(&report), whole(2, Filled, 10, 10));
    assert_eq!((report.notional, report.fee), (usd("1000"), usd("2")));
}

#[test]
fn a_restore_gives_a_client_id_back_to_the_order_that_had_it_before() {
    let (_folder, mut writer) = open();
    let named = |id| TestOrder { name: 77, ..TestOrder::new(ADA, id, 1) };
    writer.store(&[1, 2].map(|id| named(id).takes(1).in_block(id))).unwrap();
    writer.rewind(LedgerId::VENUE, &[Restore { kept: 1, stamp: Stamp(3_000_000) }], &[]).unwrap();
    for _ in 0..2 {
        assert_eq!(find(&writer, named(0).client_id()), Some(whole(1, Filled, 1, 1)));
        writer.save().unwrap();
    }
}

#[test]
fn a_restart_at_any_point_of_a_sweep_finds_the_same_orders() {
    let (folder, mut writer) = open();
    let bobs = |id| TestOrder::new(BOB, id, 1);
    let all = |writer: &Writer| {
        let (history, paging) = (writer.history(), Paging { before: None, limit: Some(1_000) });
        let ended = |account| history.finished_orders(account, Finished::default(), paging);
        let open = (1..=90).map(|id| history.order(BOB, bobs(id).client_id()).unwrap());
        (ended(ADA).unwrap(), ended(BOB).unwrap(), Vec::from_iter(open))
    };
    for number in 1..=90 {
        let flood = (0..400).map(|it| TestOrder::new(ADA, number * 1_000 + it, 1).is_cancelled());
        let mut activity = flood.fold(bobs(number).rests(), Activity::and);
        if number % 3 == 0 {
            activity = activity.and(bobs(number / 3).left(0, OrderChange::Cancelled));
        }
        writer.store(&[activity.in_block(number)]).unwrap();
        if number % 11 == 0 || number == 90 {
            let before = all(&writer);
            drop(writer);
            writer = Writer::open(folder.path(), &deployment(1)).unwrap();
            assert!(all(&writer) == before, "after block {number}");
        }
    }
    let statuses = Vec::from_iter(all(&writer).2.iter().map(|it| it.unwrap().status));
    assert_eq!(statuses, [vec![Cancelled; 30], vec![Open; 60]].concat());

    drop(writer);
    let database = rusqlite::Connection::open(folder.path().join("history.sqlite")).unwrap();
    let count = |sql| database.query_row(sql, [], |row| row.get::<_, u32>(0)).unwrap();
    assert!(count("SELECT count(*) FROM order_log") < 40, "most of the 90 rows are gone");
    database.execute("DELETE FROM order_log WHERE id < 85", []).unwrap();
    assert!(matches!(Writer::open(folder.path(), &deployment(1)), Err(Error::Damaged(_))));
}

#[test]
fn a_batch_that_fails_counts_no_fill_twice() {
    let (_folder, mut writer) = open();
    let order = TestOrder::new(ADA, 1, 10);
    writer.store(&[order.rests().in_block(1)]).unwrap();
    let good = order.fills(4).and(order.left(6, OrderChange::PartlyFilled)).in_block(2);
    let mut broken = block(3, vec![]);
    broken.1.effects.deliveries.push(Delivery { proof: 0, before: Frontier::default() });
    writer.store(&[good.clone(), broken]).unwrap_err();
    writer.store(&[good]).unwrap();
    assert_eq!(find(&writer, by_id(1)), Some(whole(1, Open, 10, 4)));
}

/// Blocks `numbers`, each with 1,000 of Ada's orders that are cancelled, stamped `days` after 1970.
fn flood(writer: &mut Writer, numbers: std::ops::RangeInclusive<u64>, days: u64) {
    for number in numbers {
        let orders =
            (0..1_000).map(|it| TestOrder::new(ADA, number * 1_000 + it, 1).is_cancelled());
        let (ledger, mut record) = orders.reduce(Activity::and).unwrap().in_block(number);
        record.block.stamp = record.block.stamp.after(Span::hours(24 * days));
        writer.store(&[(ledger, record)]).unwrap();
    }
}

#[test]
fn an_order_that_traded_and_ended_in_summaries_is_kept_and_listed() {
    let (_folder, mut writer) = open();
    let [full, part, none] = [1, 2, 3].map(|id| TestOrder::new(ADA, id, 5));
    let missed = summary(full.fills(5).and(part.fills(2)).in_block(2));
    writer.store(&[full.rests().and(part.rests()).and(none.rests()).in_block(1), missed]).unwrap();
    flood(&mut writer, 3..=30, 8);
    let unknown = [Some(whole(1, Unknown, 5, 5)), Some(whole(2, Unknown, 5, 2)), None];
    assert_eq!([1, 2, 3].map(|id| find(&writer, by_id(id))), unknown);

    let history = writer.history();
    let ended_unseen = history.unsettled_orders(ADA).into_iter().map(OrderReport::ended).collect();
    let wanted = Finished { only_traded: true, ended_unseen, ..Finished::default() };
    let listed =
        pages_of(1, |paging| history.finished_orders(ADA, wanted.clone(), paging)).concat();
    assert_eq!(
        Vec::from_iter(listed.iter().map(outline)),
        [whole(2, Unknown, 5, 2), whole(1, Filled, 5, 5)]
    );
}

#[test]
fn an_order_that_was_placed_in_summaries_is_found_by_its_fills() {
    let (folder, mut writer) = open();
    let named = |id| TestOrder { name: 77, ..TestOrder::new(ADA, id, 9) };
    writer.store(&[named(1).takes(9).in_block(1)]).unwrap();
    for number in [2, 3] {
        let mut missed = summary(named(2).fills(2).in_block(number));
        let Event::Fill { fill, .. } = &mut missed.1.effects.events[0] else { unreachable!() };
        fill.client_id = Some(ClientOrderId(77u128.to_be_bytes()));
        writer.save().unwrap();
        writer.store(&[missed]).unwrap();
    }
    drop(writer);
    let mut writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    let found = |writer: &Writer| [by_id(2), named(2).client_id()].map(|it| find(writer, it));
    assert_eq!(found(&writer), [Some(whole(2, Unknown, 4, 4)); 2]);
    assert_eq!(
        writer.history().coverage(LedgerId::VENUE).summarised,
        [Blocks { after: 1, through: 3 }]
    );

    writer
        .store(&[named(2).fills(5).and(named(2).left(0, OrderChange::Filled)).in_block(4)])
        .unwrap();
    assert_eq!(found(&writer), [Some(whole(2, Filled, 9, 9)); 2]);
}

#[test]
fn an_order_that_was_placed_and_ended_in_summaries_is_listed() {
    let (_folder, mut writer) = open();
    writer.store(&[summary(TestOrder::new(ADA, 1, 5).takes(5).in_block(1))]).unwrap();
    let history = writer.history();
    assert_eq!(history.order(ADA, by_id(1)).unwrap().unwrap().filled, Size::whole(5));

    let ended_unseen = history.unsettled_orders(ADA).into_iter().map(OrderReport::ended).collect();
    let wanted = Finished { ended_unseen, still_open: Some([].into()), ..Finished::default() };
    let listed = history.finished_orders(ADA, wanted, Paging::default()).unwrap().items;
    assert!(listed.iter().any(|it| it.id == OrderId(1)), "the finished order is not listed");
}

#[test]
fn orders_from_summaries_are_listed_once_among_the_others_unless_they_are_still_open() {
    let (_folder, mut writer) = open();
    let order = |id| TestOrder::new(ADA, id, 9);
    let fills =
        |ids: &[u64]| ids.iter().map(|id| order(*id).fills(1)).reduce(Activity::and).unwrap();
    let ends = order(5).fills(8).and(order(5).left(0, OrderChange::Filled));
    let blocks = [
        order(1).takes(9).in_block(1),
        summary(fills(&[2, 3, 4, 5, 6, 7]).in_block(2)),
        summary(fills(&[2, 2]).in_block(3)),
        ends.and(order(6).left(0, OrderChange::Cancelled)).in_block(4),
    ];
    writer.store(&blocks).unwrap();
    let still_open = Some([OrderId(7)].into());
    let wanted = Finished { only_traded: true, still_open, ..Finished::default() };
    let expected = [(6, 1), (5, 9), (2, 3), (4, 1), (3, 1), (1, 9)];
    for limit in [1, 2, 100] {
        let read = |paging| writer.history().finished_orders(ADA, wanted.clone(), paging);
        let listed = pages_of(limit, read).concat().into_iter().map(|it| (it.id.0, it.filled));
        assert_eq!(Vec::from_iter(listed), expected.map(|(id, size)| (id, Size::whole(size))));
    }
}

#[test]
fn a_client_id_does_not_go_back_to_an_older_order_when_the_newer_is_forgotten() {
    let (folder, mut writer) = open();
    let named = |id| TestOrder { name: 77, ..TestOrder::new(ADA, id, 1) };
    let restart = |mut writer: Writer, saves| {
        if saves {
            writer.save().unwrap();
        }
        drop(writer);
        Writer::open(folder.path(), &deployment(1)).unwrap()
    };
    writer.store(&[named(1).takes(1).in_block(1)]).unwrap();
    writer = restart(writer, true);
    writer.store(&[named(2).is_cancelled().in_block(2)]).unwrap();
    flood(&mut writer, 3..=4, 0);
    for saves in [false, true, false] {
        assert_eq!(find(&writer, named(0).client_id()), None);
        assert_eq!(find(&writer, by_id(1)), Some(whole(1, Filled, 1, 1)));
        writer = restart(writer, saves);
    }
    let again = named(9_000).is_cancelled().and(named(9_001).takes(1));
    writer.store(&[again.in_block(5)]).unwrap();
    assert_eq!(find(&writer, named(0).client_id()), Some(whole(9_001, Filled, 1, 1)));

    writer.rewind(LedgerId::VENUE, &[Restore { kept: 1, stamp: Stamp(9_000_000) }], &[]).unwrap();
    assert_eq!(find(&writer, named(0).client_id()), Some(whole(1, Filled, 1, 1)));
}

#[test]
fn a_restore_takes_back_an_amendment() {
    // With three amendments, the size between the first two is no longer known.
    for (kept, size) in [(1, 1), (2, 0), (3, 3), (4, 4)] {
        let (folder, mut writer) = open();
        let order = TestOrder::new(ADA, 1, 1);
        writer.store(&[order.rests().in_block(1)]).unwrap();
        for size in 2..=4 {
            writer.store(&[order.left(size, OrderChange::Amended).in_block(size as u64)]).unwrap();
        }
        drop(writer);
        let mut writer = Writer::open(folder.path(), &deployment(1)).unwrap();
        writer.rewind(LedgerId::VENUE, &[Restore { kept, stamp: Stamp(9_000_000) }], &[]).unwrap();
        writer.store(&[order.left(0, OrderChange::Cancelled).in_block(kept + 1)]).unwrap();
        assert_eq!(find(&writer, by_id(1)), Some(whole(1, Cancelled, size, 0)));
    }
}

#[test]
fn a_report_keeps_an_orders_options_and_a_legs_entry_once_0_3_0_cannot_return() {
    let bracket =
        Bracket { take_profit: None, stop_loss: Some(Price::whole(90)), slippage: Rate::ONE };
    let options =
        OrderOptions { bracket: Some(bracket), group: Some(GroupId(3)), ..Default::default() };
    assert_eq!(
        stored_options(options, Version::V5),
        [(Some(options), None), (None, Some(OrderId(5)))]
    );
    assert_eq!(stored_options(options, Version::V4), [(None, None); 2]);
}

/// What a history keeps of an entry's `options`, and of its leg.
fn stored_options(
    options: OrderOptions,
    version: Version,
) -> [(Option<OrderOptions>, Option<OrderId>); 2] {
    let (folder, mut writer) = open();
    let [entry, leg] = [5, 6].map(|id| TestOrder::new(ADA, id, 10));
    let (ledger, mut record) = entry.takes(10).and(leg.left(10, OrderChange::Opened)).in_block(1);
    record.block.version = version;
    let Action::Trade { instructions, .. } = &mut record.block.commands[0].command.action else {
        unreachable!()
    };
    instructions[0] = Instruction::place(*instructions[0].new_order().unwrap(), options);
    record
        .effects
        .events
        .insert(1, Event::BracketLeg { account: ADA, order: OrderId(6), entry: OrderId(5) });
    writer.store(&[(ledger, record)]).unwrap();
    drop(writer);
    let writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    let reports = [5, 6].map(|id| writer.history().order(ADA, by_id(id)).unwrap().unwrap());
    reports.map(|it| (it.options, it.entry))
}
