"""CCXT's `watch_` calls agree with its `fetch_` calls, and lose nothing to a broken feed."""

import asyncio
from contextlib import AsyncExitStack, aclosing

import ccxt
import ccxt.pro
import pytest

from conftest import steady_cluster
from tidewater import Client, Snapshot, Unreachable
from tidewater.ccxt import AsyncTidewater, Tidewater, register

BTC, ETH, SOL = (f"{name}/USD:USD" for name in ("BTC", "ETH", "SOL"))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with steady_cluster(tmp_path_factory) as cluster:
        yield cluster


@pytest.fixture
def run(cluster, tmp_path):
    """Runs a story with two exchanges, each for a new account with $9,800 of credit."""

    def exchange(name):
        cluster.trader(locked=10_000)[0].write(path := tmp_path / name)
        return AsyncTidewater({"urls": {"api": cluster.url}, "privateKey": path.read_text()})

    async def run(story):
        async with AsyncExitStack() as stack, asyncio.timeout(120):
            both = [await stack.enter_async_context(exchange(it)) for it in ("maker", "taker")]
            await story(*both)
            await both[0].cancel_all_orders()

    return lambda story: asyncio.run(run(story))


@pytest.fixture
def snapshots(monkeypatch):
    """A queue of the snapshots that feeds have given. While it `is_broken`, feeds fail."""
    real, queue = Client.async_feed, asyncio.Queue()
    queue.is_broken = False

    async def feed(*arguments, **options):
        async with aclosing(real(*arguments, **options)) as items:
            async for item in items:
                if queue.is_broken:
                    raise Unreachable("it broke")
                yield item
                if isinstance(item, Snapshot):
                    queue.put_nowait(item)

    monkeypatch.setattr(Client, "async_feed", feed)
    return queue


async def until(watch, is_wanted):
    while not is_wanted(value := await watch()):
        pass
    return value


def test_registering_lists_the_exchange_once_under_its_name():
    register(), register()
    assert type(ccxt.tidewater()) is Tidewater and not ccxt.tidewater().has["watchOrderBook"]
    for module in (ccxt.async_support, ccxt.pro):
        assert module.exchanges.count("tidewater") == 1
        has = module.tidewater().has
        offered = {name.lower() for name in has if has[name] and "watch" in name.lower()}
        assert offered == {it.replace("_", "") for it in vars(AsyncTidewater) if "watch_" in it}


def test_books_trades_candles_tickers_and_marks_follow_the_market(cluster, run):
    async def story(maker, taker):
        assert (await taker.watch_order_book(BTC))["bids"] == []
        for side, price in [("buy", 98), ("buy", 99), ("sell", 101), ("sell", 100)]:
            await maker.create_order(BTC, "limit", side, 2, price)
        await taker.create_order(BTC, "limit", "buy", 3, 101)
        book = await until(lambda: taker.watchOrderBook(BTC), lambda it: it["asks"] == [[101, 1]])
        assert (book["symbol"], book["bids"]) == (BTC, [[99, 2], [98, 2]])
        trades = await taker.watch_trades(BTC)
        assert [(it["price"], it["cost"]) for it in trades] == [(100, 200), (101, 101)]

        await taker.watch_ohlcv(BTC, "1d")
        await taker.create_order(BTC, "limit", "sell", 1, 99)
        one, same = await asyncio.gather(
            taker.watch_trades(BTC), taker.watch_trades_for_symbols([BTC])
        )
        assert one == same and [(it["side"], it["price"]) for it in one] == [("sell", 99)]
        candles = await until(lambda: taker.watch_ohlcv(BTC, "1d"), lambda it: it[-1][4] == 99)
        assert candles[-1:] == await taker.fetch_ohlcv(BTC, "1d", limit=1)
        ticker = await taker.watch_ticker(BTC)
        assert (ticker["bid"], ticker["last"], ticker["baseVolume"]) == (99, 99, 4)
        books = [await taker.watch_order_book_for_symbols([BTC, ETH], 1) for _ in range(2)]
        assert {it["symbol"]: it["bids"] for it in books} == {BTC: [[99, 1]], ETH: []}

        assert (await taker.watch_mark_price(BTC))["markPrice"] == 100
        cluster.marks["BTC"] = "100.5"
        await until(lambda: taker.watch_mark_price(BTC), lambda it: it["markPrice"] == 100.5)

    run(story)


def test_a_book_with_a_limit_comes_from_the_conflated_feed(run, snapshots):
    async def story(maker, taker):
        assert (await taker.watch_order_book(BTC, 2))["bids"] == []
        for price in range(93, 100):
            await maker.create_order(BTC, "limit", "buy", 1, price)
        best = [[99, 1], [98, 1]]
        await until(lambda: taker.watch_order_book(BTC, 2), lambda it: it["bids"] == best)
        last = await until(snapshots.get, lambda it: any(bid.price == 99 for bid in it.parsed.bids))
        assert len(last.parsed.bids) == 5
        # A gateway's snapshot may be a little behind, and its updates make that up.
        whole = [[price, 1] for price in range(99, 92, -1)]
        await until(lambda: taker.watch_order_book(BTC, 101), lambda it: it["bids"] == whole)

        waiting = asyncio.create_task(taker.watch_order_book(BTC, 2))
        await asyncio.sleep(0)
        await taker.un_watch_order_book(BTC)
        with pytest.raises(ccxt.ExchangeClosedByUser):
            await waiting

    run(story)


def test_orders_fills_positions_and_the_balance_follow_the_account(run, snapshots):
    def gist(order):
        return order["status"], order["amount"], order["filled"], order["price"]

    async def story(maker, taker):
        watches = [
            asyncio.create_task(it) for it in (maker.watch_orders(), maker.watch_my_trades(ETH))
        ]
        await snapshots.get(), await snapshots.get()
        assert await maker.watch_positions() == []
        assert (await maker.watch_balance())["USD"]["total"] == 9_800

        id = (await maker.create_order(ETH, "limit", "buy", 5, 99))["id"]
        assert list(map(gist, await watches[0])) == [("open", 5, 0, 99)]
        await maker.edit_order(id, ETH, "limit", "buy", 4, 100)
        assert list(map(gist, await maker.watch_orders())) == [("open", 4, 0, 100)]
        await taker.create_order(ETH, "market", "sell", 3)
        assert await maker.watch_orders() == [await maker.fetch_order(id)]
        assert await watches[1] == await maker.fetch_my_trades(ETH)
        assert [it["contracts"] for it in await maker.watch_positions()] == [3]
        await until(maker.watch_balance, lambda it: it["USD"]["total"] == 9_799.955)
        await maker.cancel_order(id)
        assert list(map(gist, await maker.watch_orders())) == [("canceled", 4, 3, 100)]

        await taker.create_order(ETH, "limit", "buy", 3, 100)
        await maker.create_order(ETH, "market", "sell", 3)
        assert list(map(gist, await maker.watch_orders())) == [("closed", 3, 3, 100)]
        await until(maker.watch_positions, lambda it: it[0]["contracts"] == 0)
        await maker.create_order(ETH, "limit", "buy", 2, 97)
        await maker.cancel_all_orders()
        await until(maker.watch_orders, lambda it: gist(it[0]) == ("canceled", 2, 0, 97))

    run(story)


def test_what_a_broken_feed_missed_comes_once_with_the_next_call(run, snapshots):
    async def story(maker, taker):
        def watch():
            calls = maker.watch_my_trades(), maker.watch_orders(), maker.watch_trades(SOL)
            return asyncio.gather(*calls, return_exceptions=True)

        bids = [await maker.create_order(SOL, "limit", "buy", 3, price) for price in (100, 97)]
        assert [it["id"] for it in await maker.watch_orders()] == [it["id"] for it in bids]
        watching = watch()
        for _ in range(3):
            await snapshots.get()
        await taker.create_order(SOL, "market", "sell", 1)
        assert list(map(len, await watching)) == [1, 1, 1]

        snapshots.is_broken = True
        await taker.create_order(SOL, "market", "sell", 2)
        await maker.cancel_order(bids[1]["id"])
        assert {type(it) for it in await watch()} == {ccxt.ExchangeNotAvailable}
        snapshots.is_broken = False
        fills, orders, trades = await watch()
        assert [it["amount"] for it in fills + trades] == [2, 2]
        assert [it["status"] for it in orders] == ["closed", "canceled"]

    run(story)


def test_a_watch_ends_when_it_is_stopped_and_refuses_what_it_cannot_do(cluster, run):
    async def story(maker, taker):
        for exchange, stop in [(maker, maker.un_watch_my_trades), (taker, taker.close)]:
            waiting = asyncio.create_task(exchange.watch_my_trades())
            await exchange.watch_balance()
            await stop()
            with pytest.raises(ccxt.ExchangeClosedByUser):
                await waiting
        async with AsyncTidewater({"urls": {"api": cluster.url}}) as reader:
            for error, call in [
                (ccxt.BadSymbol, reader.watch_order_book("DOGE/USD:USD")),
                (ccxt.NotSupported, reader.watch_trades(BTC, params={"depth": 1})),
                (ccxt.BadRequest, reader.watch_ohlcv(BTC, "7m")),
                (ccxt.BadRequest, reader.watch_orders()),
            ]:
                with pytest.raises(error):
                    await call

    run(story)
