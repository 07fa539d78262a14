//! Compares the answers of a history that may lack segments with those of a whole one.

use std::fmt::Debug;

use tidewater_history::*;
use wire::*;

use crate::fixture::*;
use crate::traffic::*;

struct Pair<'a> {
    /// The second is the whole one.
    histories: &'a [History; 2],
    is_damaged: bool,
}

pub fn assert_right_or_lacking(
    traffic: &Traffic,
    histories: &[History; 2],
    period: Period,
    is_damaged: bool,
) {
    let (pair, market) = (Pair { histories, is_damaged }, MarketId(0));
    for account in TRADERS.into_iter().chain([Key::FUND]) {
        pair.lists(|it, page| it.account(account, Filter { period, ..Filter::default() }, page));
        pair.lists(|it, page| {
            it.finished_orders(account, Finished { period, ..Finished::default() }, page)
        });
        // Time, kind, change and total.
        pair.statements(LedgerId::VENUE, period, &[0, 2, 9, 10], |it| {
            traffic.statement(it, account, period)
        });
    }
    pair.statements(FERROW, period, &[0, 2, 4, 6], |it| traffic.collateral(it, period));
    pair.lists(|it, page| it.funding(market, period, page));
    pair.lists(|it, page| it.liquidations(page));
    pair.lists(|it, page| it.receipts(LienId { serial: 1, ..LIEN }, page));
    let minutes = Interval::new(Span::seconds(60)).unwrap();
    let has_lost_blocks = !histories[0].coverage(LedgerId::VENUE).gaps.is_empty();
    for of_marks in [false, true] {
        let candles = if of_marks { History::mark_candles } else { History::candles };
        match pair.answers(|it| whole_list(|page| candles(it, market, minutes, period, page))) {
            // After a gap, a mark is unknown until it moves, so its first candle opens with that move.
            Some([(own, false), (right, _)]) if of_marks && has_lost_blocks => {
                let end = |it: &Candle| (it.start, it.close);
                assert!(own.iter().all(|own| right.iter().any(|it| end(it) == end(own))));
            }
            Some([(own, false), (right, _)]) => assert_eq!(own, right, "{period:?}"),
            // A gap may hide trades, and never excuses one that was undone.
            Some([(own, true), (right, _)]) if !of_marks => {
                for own in own {
                    assert!(
                        right.iter().any(|it| it.start == own.start && it.trades >= own.trades),
                        "{own:?}"
                    );
                }
            }
            _ => {}
        }
    }
    for order in traffic.orders.iter().rev().step_by(23) {
        for name in [OrderRef::Id(OrderId(order.id)), order.client_id()] {
            match pair.answers(|it| it.order(order.account, name)) {
                // An order is kept only as long as its fills.
                Some([None, _]) if pair.lacks(LedgerId::VENUE, Period::default()) => {}
                Some([own, right]) if !own.is_some_and(|it| it.partial) => assert_eq!(own, right),
                _ => {}
            }
        }
    }
}

impl Pair<'_> {
    fn lacks(&self, ledger: LedgerId, period: Period) -> bool {
        let own = &self.histories[0];
        own.gaps_within(ledger, period) > 0 || !own.absent_within(period).is_empty()
    }

    /// Both answers, unless the first is an error that names what it lacks.
    fn answers<T>(&self, ask: impl Fn(&History) -> Result<T, Error>) -> Option<[T; 2]> {
        let is_lacking = self.lacks(LedgerId::VENUE, Period::default());
        match ask(&self.histories[0]) {
            Err(Error::Absent(_) | Error::NotRecorded { .. }) if is_lacking => None,
            Err(Error::SegmentDamaged { .. }) if self.is_damaged => None,
            own => Some([own, ask(&self.histories[1])].map(Result::unwrap)),
        }
    }

    #[track_caller]
    fn lists<T: Debug + PartialEq>(
        &self,
        read: impl Fn(&History, Paging) -> Result<Page<T>, Error>,
    ) {
        match self.answers(|it| whole_list(|page| read(it, page))) {
            Some([(own, false), (right, _)]) => assert_eq!(own, right),
            Some([(own, true), (right, _)]) => {
                let mut rest = right.into_iter();
                own.iter().for_each(|own| assert!(rest.any(|it| it == *own), "{own:?}"));
            }
            None => {}
        }
    }

    /// One that names a gap still closes with the right figures. Values of positions may be left empty.
    fn statements(
        &self,
        ledger: LedgerId,
        period: Period,
        columns: &[usize],
        read: impl Fn(&History) -> Result<String, Error>,
    ) {
        let Some(texts) = self.answers(read) else {
            return assert!(
                self.is_damaged || period.from.or(period.to).is_some(),
                "only a range may be refused"
            );
        };
        let [(own_values, own), (right_values, right)] = texts.each_ref().map(|text| {
            let cells = |line| {
                Vec::from_iter(columns.iter().map(|at| str::split(line, ',').nth(*at).unwrap()))
            };
            let is_value = |it: &Vec<&str>| {
                ["unrealised", "unpaid", "balance", "reversal"]
                    .iter()
                    .any(|kind| it[1].contains(kind))
            };
            // An asset that moved in a later gap is listed, though it has nothing yet.
            let is_empty = |it: &Vec<&str>| matches!(it[1..], ["opening" | "closing", _, "0"]);
            text.lines().map(cells).filter(|it| !is_empty(it)).partition::<Vec<_>, _>(is_value)
        });
        match self.lacks(ledger, period) {
            true => assert_eq!(own.last(), right.last(), "{period:?}"),
            false => {
                assert_eq!(own, right, "{period:?}");
                let is_given = |it: &&Vec<&str>| !it[2].is_empty() && it[1] != "opening_reversal";
                for value in own_values.iter().filter(is_given) {
                    assert!(right_values.iter().any(|it| it[..3] == value[..3]), "{value:?}");
                }
            }
        }
    }
}

/// Its items, and whether its first page says that it lacks any.
fn whole_list<T>(read: impl Fn(Paging) -> Result<Page<T>, Error>) -> Result<(Vec<T>, bool), Error> {
    let Page { mut items, mut next, coverage } = read(Paging::default())?;
    while next.is_some() {
        let page = read(Paging { before: next, limit: None })?;
        items.extend(page.items);
        next = page.next;
    }
    Ok((items, coverage.iter().any(|it| !it.gaps.is_empty() || !it.absent.is_empty())))
}
