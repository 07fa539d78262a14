use tidewater_history::*;
use wire::*;

use crate::fixture::*;
use crate::open;

#[test]
fn candles_join_the_trades_of_any_batches_and_leave_out_quiet_intervals() {
    let (_folder, mut writer) = open();
    for (second, price, size) in
        [(60, 100, 1), (70, 104, 2), (119, 99, 1), (120, 101, 3), (600, 90, 1)]
    {
        let maker = TestOrder { price, ..TestOrder::new(ADA, 1, 10) };
        let elsewhere = TestOrder { market: MarketId(1), price: 7, ..maker };
        let taker = TestOrder { id: 2, account: BOB, ..maker };
        writer
            .store(&[taker
                .takes(size)
                .and(maker.fills(size))
                .and(elsewhere.fills(1))
                .in_block(second)])
            .unwrap();
    }
    let read = |interval: &str, period, limit| {
        let (history, interval) =
            (writer.history(), Interval::new(interval.parse().unwrap()).unwrap());
        let pages =
            pages_of(limit, |paging| history.candles(MarketId(0), interval, period, paging));
        let text = |it: &Candle| {
            let Candle { start, open, high, low, close, volume, notional, trades } = it;
            format!(
                "{}: {open} {high} {low} {close} {volume} {notional} {trades}",
                start.0 / 1_000_000
            )
        };
        pages.iter().flatten().map(text).collect::<Vec<_>>()
    };
    let minutes =
        ["600: 90 90 90 90 1 90 1", "120: 101 101 101 101 3 303 1", "60: 100 104 99 99 4 407 3"];
    assert_eq!(read("1m", Period::default(), 2), minutes);
    assert_eq!(read("1m", seconds(61, 600), 100), [minutes[1]]);
    assert_eq!(read("5m", Period::default(), 100), [minutes[0], "0: 100 104 99 101 7 710 4"]);
    assert_eq!(read("1d", Period::default(), 100), ["0: 100 104 90 90 8 800 5"]);
    for unusable in ["0s", "30s", "7m", "90m", "2d"] {
        assert!(Interval::new(unusable.parse().unwrap()).is_err(), "{unusable}");
    }
}

fn mark_of(market: u16, price: u64) -> Event {
    let markets = vec![MarketPrice { market: MarketId(market), price: Price::whole(price) }];
    Event::Prices { markets, assets: vec![] }
}

#[test]
fn mark_candles_need_no_trade_and_carry_a_mark_that_stands_still() {
    let (_folder, mut writer) = open();
    let moves = [(60, 0, 100), (70, 0, 104), (80, 0, 98), (119, 0, 99), (120, 1, 7), (190, 0, 101)];
    for (number, (second, market, price)) in (1..).zip(moves) {
        let (ledger, mut record) = block(number, vec![mark_of(market, price)]);
        record.block.stamp = Stamp(second * 1_000_000);
        writer.store(&[(ledger, record)]).unwrap();
    }
    let read = |interval: &str| {
        let interval = Interval::new(interval.parse().unwrap()).unwrap();
        let page = |it| writer.history().mark_candles(MarketId(0), interval, Period::default(), it);
        let text = |Candle { start, open, high, low, close, volume, .. }| {
            format!("{}: {open} {high} {low} {close} {volume}", start.0 / 1_000_000)
        };
        Vec::from_iter(pages_of(2, page).into_iter().flatten().map(text))
    };
    assert_eq!(read("1m"), ["180: 101 101 101 101 0", "120: 99 99 99 99 0", "60: 100 104 98 99 0"]);
    assert_eq!(read("1d"), ["0: 100 104 98 101 0"]);
}

#[test]
fn after_each_restore_candles_are_those_of_the_blocks_that_stand() {
    // A block with one trade in each market, at a price that shows in any candle that counts it.
    let traded = |number, second: u64| {
        let maker = TestOrder { price: 100 + second * 7 % 31, ..TestOrder::new(ADA, second, 1) };
        let elsewhere = TestOrder { market: MarketId(1), ..maker };
        let (ledger, mut record) =
            maker.takes(1).and(maker.fills(1)).and(elsewhere.fills(2)).in_block(number);
        record.block.stamp = Stamp(second * 1_000_000);
        record.effects.events.push(mark_of((number % 2) as u16, maker.price));
        (ledger, record)
    };
    let candles = |writer: &Writer| {
        let read = |(market, interval): (u16, &str)| {
            let interval = Interval::new(interval.parse().unwrap()).unwrap();
            let page =
                |it| writer.history().candles(MarketId(market), interval, Period::default(), it);
            let marks = |it| {
                writer.history().mark_candles(MarketId(market), interval, Period::default(), it)
            };
            [pages_of(1_000, page).concat(), pages_of(1_000, marks).concat()].concat()
        };
        [(0, "1m"), (0, "1h"), (1, "1m"), (1, "1h")].map(read)
    };
    let first = [10, 3_500, 3_610, 3_670, 3_680, 3_690, 3_730, 7_300];
    for kept in 0..first.len() {
        let (_folder, mut writer) = open();
        let (mut standing, mut restores) = (vec![], vec![]);
        for (seconds, kept) in [(&first[..], kept), (&[7_310, 7_311, 7_312], kept + 2)] {
            let start = standing.len();
            standing.extend((start as u64 + 1..).zip(seconds).map(|(at, it)| traded(at, *it)));
            writer.store(&standing[start..]).unwrap();
            restores.push(Restore { kept: kept as u64, stamp: Stamp(start as u64) });
            writer.rewind(LedgerId::VENUE, &restores, &[]).unwrap();
            standing.truncate(kept);
            let (_folder, mut unharmed) = open();
            unharmed.store(&standing).unwrap();
            assert_eq!(candles(&writer), candles(&unharmed), "{restores:?}");
        }
        let trades: u64 = candles(&writer)[1].iter().map(|it| it.trades).sum();
        assert_eq!(trades, kept as u64 + 2);
    }
}

#[test]
fn each_market_lists_its_own_funding_and_marks_what_a_restore_undid() {
    let (_folder, mut writer) = open();
    let charge = |market, rate| Event::Funding {
        market: MarketId(market),
        rate: Rate(rate),
        per_lot: Usd::ZERO,
        per_contract: Some(FinePrice(1)),
        open: Some(Span::hours(1)),
    };
    let blocks = [1, 2, 3].map(|it| block(it, vec![charge(0, it as i64), charge(1, -1)]));
    writer.store(&blocks).unwrap();
    let page = writer.history().funding(MarketId(0), seconds(2, 9), Paging::default()).unwrap();
    assert_eq!(page.items.iter().map(|it| it.rate).collect::<Vec<_>>(), [Rate(3), Rate(2)]);

    writer.rewind(LedgerId::VENUE, &[Restore { kept: 2, stamp: Stamp(4_000_000) }], &[]).unwrap();
    writer.store(&[block(3, vec![charge(0, 9)])]).unwrap();
    let page = writer.history().funding(MarketId(0), seconds(2, 9), Paging::default()).unwrap();
    let rates = Vec::from_iter(page.items.iter().map(|it| (it.rate.0, it.undone)));
    assert_eq!(rates, [(9, false), (3, true), (2, false)]);
}
