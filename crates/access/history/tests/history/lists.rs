use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_history::{Coverage, *};
use wire::*;

use crate::fixture::*;
use crate::open;

const FUNDING: CashReason = CashReason::Funding { market: MarketId(0) };

/// The blocks of a trader's entries, page by page.
fn pages(history: &History, account: Key, kind: Option<Kind>, limit: u32) -> Vec<Vec<u64>> {
    let filter = Filter { kind, ..Filter::default() };
    let pages = pages_of(limit, |paging| history.account(account, filter, paging));
    pages.iter().map(|page| page.iter().map(|entry| entry.block).collect()).collect()
}

#[test]
fn a_trader_pages_through_its_own_entries_newest_first() {
    let (_folder, mut writer) = open();
    for number in 1..=6 {
        let own =
            if number % 3 == 0 { cash(ADA, FUNDING, "1", "1") } else { fill(ADA, "0", "0", "0") };
        writer.store(&[block(number, vec![fill(BOB, "0", "0", "0"), own])]).unwrap();
    }
    let history = writer.history();
    assert_eq!(pages(&history, ADA, None, 3), [[6, 5, 4], [3, 2, 1]]);
    assert_eq!(pages(&history, ADA, Some(Kind::Fill), 3), [vec![5, 4, 2], vec![1]]);
    assert_eq!(pages(&history, ADA, Some(Kind::Funding), 1), [[6], [3]]);
    assert_eq!(pages(&history, ADA, Some(Kind::Seizure), 1), [[0; 0]]);
    assert_eq!(pages(&history, Key::FUND, None, 1), [[0; 0]]);
}

#[test]
fn a_restart_resumes_without_gaps_or_doubles() {
    let (folder, mut writer) = open();
    let blocks: Vec<_> =
        (1..=4).map(|number| block(number, vec![fill(ADA, "0", "0", "0")])).collect();
    writer.store(&blocks[..2]).unwrap();
    writer.save().unwrap();
    writer.store(&blocks[2..3]).unwrap();
    drop(writer);

    let mut writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    assert_eq!(writer.history().coverage(LedgerId::VENUE).through, 3);
    writer.store(&blocks[1..]).unwrap();
    assert_eq!(pages(&writer.history(), ADA, None, 10), [[4, 3, 2, 1]]);
    assert_eq!(writer.history().coverage(LedgerId::VENUE).gaps, []);
}

#[test]
fn a_batch_that_fails_leaves_nothing_behind() {
    let (_folder, mut writer) = open();
    let good = block(1, vec![fill(ADA, "0", "0", "0")]);
    let mut broken = block(2, vec![]);
    broken.1.effects.deliveries.push(Delivery { proof: 0, before: Frontier::default() });
    assert!(matches!(writer.store(&[good.clone(), broken]), Err(Error::Damaged(_))));
    assert_eq!(pages(&writer.history(), ADA, None, 10), [[0; 0]]);

    writer.store(&[good]).unwrap();
    assert_eq!(pages(&writer.history(), ADA, None, 10), [[1]]);
}

#[test]
fn missing_blocks_are_named_on_every_page() {
    let (_folder, mut writer) = open();
    let mut after_an_election = block(3, vec![]);
    after_an_election.1.effects.previous = 1;
    writer.store(&[block(1, vec![]), after_an_election, block(9, vec![])]).unwrap();
    let gaps = vec![Blocks { after: 3, through: 8 }];
    let expected = [
        Coverage {
            ledger: LedgerId::VENUE,
            through: 9,
            stamp: Stamp(9_000_000),
            gaps,
            undone: vec![],
            summarised: vec![],
            absent: vec![],
        },
        Coverage {
            ledger: FERROW,
            through: 0,
            stamp: Stamp(0),
            gaps: vec![],
            undone: vec![],
            summarised: vec![],
            absent: vec![],
        },
    ];
    assert_eq!(writer.history().liquidations(Paging::default()).unwrap().coverage, expected);
}

#[test]
fn liquidations_list_breaches_and_forced_fills_only() {
    let (_folder, mut writer) = open();
    let [mut forced, mut maker] = [ADA, BOB].map(|account| fill(account, "0", "0", "0"));
    for (event, is_maker) in [(&mut forced, false), (&mut maker, true)] {
        let Event::Fill { fill, .. } = event else { unreachable!() };
        (fill.kind, fill.maker) = (FillKind::Liquidation, is_maker);
    }
    let breach = Event::Breach { account: ADA, figures: None };
    writer
        .store(&[block(1, vec![fill(ADA, "0", "0", "0"), breach.clone(), forced.clone(), maker])])
        .unwrap();
    let page = writer.history().liquidations(Paging::default()).unwrap();
    assert_eq!(
        page.items.into_iter().map(|entry| entry.event).collect::<Vec<_>>(),
        [forced, breach]
    );
    assert!(writer.history().excerpt(1).unwrap().is_none(), "an event is not a receipt");
}

#[test]
fn a_folder_serves_one_gateway_and_one_deployment() {
    let (folder, writer) = open();
    assert!(matches!(Writer::open(folder.path(), &deployment(1)), Err(Error::InUse(_))));
    drop(writer);
    assert!(matches!(Writer::open(folder.path(), &deployment(2)), Err(Error::OtherDeployment(_))));
}

#[test]
fn a_page_of_one_list_does_not_continue_another() {
    let (_folder, mut writer) = open();
    writer.store(&[block(1, vec![fill(ADA, "0", "0", "0"), fill(BOB, "0", "0", "0")])]).unwrap();
    for (kind, before) in [(None, 2), (Some(Kind::Funding), 1), (None, 0), (None, u64::MAX)] {
        let page = writer.history().account(
            ADA,
            Filter { kind, ..Filter::default() },
            Paging { before: Some(before), limit: None },
        );
        assert!(matches!(page, Err(Error::UnknownPage)), "{kind:?} before {before}");
    }
}

/// Markets come in long stretches and one ledger lags, so that runs are skipped and overlap in time.
#[test]
fn every_filter_gives_what_reading_the_whole_list_would() {
    let (folder, mut writer) = open();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for number in 1..=3_000u64 {
        let market = MarketId([0, 1, 64, 2][number as usize / 700 % 4]);
        let event = match random.random_range(0..40) {
            0 => cash(ADA, CashReason::Funding { market }, "1", "1"),
            _ => TestOrder { market, ..TestOrder::new(ADA, 1, 1) }.fill(1, false),
        };
        let late = block(number.div_ceil(10), vec![cash(ADA, CashReason::WriteDown, "1", "1")]).1;
        writer.store(&[block(number, vec![event]), (FERROW, late)]).unwrap();
        if number == 1_500 {
            drop(writer);
            writer = Writer::open(folder.path(), &deployment(1)).unwrap();
        }
    }
    let history = writer.history();
    let read = |filter, limit| pages_of(limit, |it| history.account(ADA, filter, it)).concat();
    let all = read(Filter::default(), 1_000);
    assert_eq!(all.len(), 3_300);
    for _ in 0..200 {
        let mut time =
            || random.random_bool(0.6).then(|| Stamp(random.random_range(0..3_100) * 1_000_000));
        let period = Period { from: time(), to: time() };
        let kind = [None, Some(Kind::Fill), Some(Kind::Funding), Some(Kind::Cash)]
            [random.random_range(0..4)];
        let market = random.random_bool(0.5).then(|| MarketId(random.random_range(0..4)));
        let admits = |entry: &&Entry| {
            let own = match entry.event {
                Event::Fill { fill, .. } => Some(fill.market),
                Event::Cash { reason: CashReason::Funding { market }, .. } => Some(market),
                _ => None,
            };
            period.contains(entry.stamp)
                && kind.is_none_or(|kind| kind == entry.kind)
                && (market.is_none() || market == own)
        };
        let (filter, expected) = (Filter { kind, market, period }, all.iter().filter(admits));
        assert!(read(filter, random.random_range(1..400)).iter().eq(expected), "{filter:?}");
    }
}

#[test]
fn a_period_that_follows_every_gap_is_told_of_none() {
    let (_folder, mut writer) = open();
    writer.store(&[block(1, vec![]), block(5, vec![])]).unwrap();
    let gaps = |seconds: u64| {
        let period = Period { from: Some(Stamp(seconds * 1_000_000)), to: None };
        let page = writer.history().account(
            ADA,
            Filter { period, ..Filter::default() },
            Paging::default(),
        );
        page.unwrap().coverage[0].gaps.len()
    };
    assert_eq!([gaps(5), gaps(6)], [1, 0]);
}

#[test]
fn a_period_that_ends_before_a_gap_is_not_told_of_it() {
    let (_folder, mut writer) = open();
    writer.store(&[block(1, vec![]), block(2, vec![]), block(5, vec![])]).unwrap();
    assert_eq!(
        [2, 3].map(|to| writer.history().gaps_within(LedgerId::VENUE, seconds(1, to))),
        [0, 1]
    );
}

#[test]
fn a_history_that_is_begun_again_gives_out_no_id_that_was_served() {
    let receipts_from = |start: u64, serials: &[u64]| {
        let (folder, mut writer) = open();
        writer.number_from(Stamp(start));
        writer.store(&[drops(1, serials)]).unwrap();
        drop(writer);
        let history = Writer::open(folder.path(), &deployment(1)).unwrap().history();
        let id = history.receipts(LIEN, Paging::default()).unwrap().items[0].id;
        (folder, history, id)
    };
    let ((_, _, served), (_folder, history, id)) =
        (receipts_from(1_000, &[7, 8]), receipts_from(2_000, &[8, 7]));
    assert!(history.excerpt(served).unwrap().is_none() && history.excerpt(id).unwrap().is_some());
    let page = history.receipts_of(&[LIEN].into(), Paging { before: Some(served), limit: None });
    assert!(matches!(page, Err(Error::UnknownPage)));
}

#[test]
fn liquidations_list_both_sides_of_a_trade_off_the_book() {
    let (_folder, mut writer) = open();
    let Event::Fill { account, fill } = fill(ADA, "0", "0", "0") else { unreachable!() };
    let kinds = [FillKind::Deleverage, FillKind::Delisting, FillKind::Takeover];
    let sides = kinds.into_iter().flat_map(|kind| [false, true].map(|maker| (kind, maker)));
    let forced = sides.map(|(kind, maker)| Event::Fill {
        account,
        fill: Fill { kind, maker, order: None, ..fill },
    });
    writer.store(&[block(1, forced.collect())]).unwrap();
    assert_eq!(writer.history().liquidations(Paging::default()).unwrap().items.len(), 6);
}
