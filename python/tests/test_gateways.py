"""Gateways that lie, and proxies that answer in their place."""

import json
import socket
import ssl
import threading
import time
from contextlib import suppress

import ccxt
import pytest
import trustme

from stand_in import (
    ACCOUNT,
    BOB,
    ID,
    KEY,
    after,
    asset,
    clock,
    collateral,
    lien,
    page,
    with_a_market,
)
from tidewater import (
    Client,
    FalseAnswer,
    HistoryIncomplete,
    OutcomeUnknown,
    Refused,
    Unreachable,
    orders,
    transport,
)
from tidewater.ccxt import Tidewater
from tidewater.models import Gap


def test_with_the_file_false_listings_change_nothing_that_is_signed(gateway, file):
    with Client(gateway.url, KEY, deployment=file) as client:
        client.transfer("salt", BOB, 7)
        with pytest.raises(FalseAnswer, match="lists GOLD as asset 0"):
            client.payout("SALT", 7)
    assert [(it["deployment"], it["action"]["asset"]) for it in gateway.commands] == [(ID, 0)]


def test_a_later_listing_needs_no_refreshed_file(gateway, file):
    gateway.answers["/v1/ledgers/1/supply"] = {"value": [{"asset": asset(2, "LEAD")}]}
    listed = {"asset": asset(2, "LEAD"), "price": None, "fresh": False}
    gateway.answers["/v1/listings"]["value"]["assets"] = [listed]
    with Client(gateway.url, KEY, deployment=str(file)) as client:
        client.transfer("LEAD", BOB, 7)
    assert [it["action"]["asset"] for it in gateway.commands] == [2]


def test_with_the_venue_down_a_later_asset_is_found_on_its_own_ledger(gateway):
    gateway.answers["/v1/listings"] = 503, {}, b""
    gateway.answers["/v1/ledgers/1/supply"] = {"value": [{"asset": asset(2, "LEAD")}]}
    with Client(gateway.url, KEY, patience=0) as client:
        client.transfer("LEAD", BOB, 7)
    assert [(it["ledger"], it["action"]["asset"]) for it in gateway.commands] == [(1, 2)]


def test_a_clock_that_is_far_ahead_gets_nothing_signed(gateway, file):
    gateway.answers["/v1/ledgers/1/clock"] = clock(30 * 86_400)
    gateway.answers["/v1/ledgers/1/versions"] = {"value": {}}
    for deployment in (file, ID):
        with Client(gateway.url, KEY, deployment=deployment) as client, pytest.raises(FalseAnswer):
            client.transfer("SALT", BOB, 7)
    assert gateway.commands == []


JSON = {"Content-Type": "application/json"}


@pytest.mark.parametrize(
    "page",
    [
        (502, {"Content-Type": "text/html"}, "Passerelle incorrecte, désolé".encode("latin-1")),
        (504, JSON, b""),
        (502, JSON, b'"bad gateway"'),
        (425, JSON, b'{"error": "too early", "retry": "no"}'),
        (200, {"Content-Type": "text/html"}, b"<h1>Maintenance</h1>"),
        (200, JSON, b'{"status": "maintenance"}'),
        (200, {"Content-Encoding": "gzip"}, b"not gzip"),
        (307, {"Location": "/v1/commands"}, b""),
    ],
)
def test_a_proxys_page_never_loses_a_commands_outcome(gateway, file, page):
    receipt, gateway.answers["/v1/commands"] = gateway.answers["/v1/commands"], page
    with Client(gateway.url, KEY, deployment=file, patience=0) as client:
        with pytest.raises(OutcomeUnknown) as unknown:
            client.transfer("SALT", BOB, 7)
        gateway.answers["/v1/commands"] = receipt
        assert client.resend(unknown.value.signed) == {"type": "accepted"}
    assert gateway.commands == [unknown.value.signed["command"]] * 2


def test_closing_a_client_keeps_the_command_that_was_in_flight(gateway, file):
    client, closed = Client(gateway.url, KEY, deployment=file), threading.Event()

    def close_first():
        client.close()
        closed.set()
        return 502, {}, b""

    gateway.answers["/v1/commands"] = close_first
    with pytest.raises(OutcomeUnknown) as unknown:
        client.transfer("SALT", BOB, 7)
    closed.wait()
    assert gateway.commands == [unknown.value.signed["command"]]


def test_a_feed_follows_no_redirect(gateway):
    gateway.answers["/v1/feeds"] = 302, {"Location": "/elsewhere"}, b""
    gateway.answers["/elsewhere"] = 404, {}, b""
    with Client(gateway.url, patience=0) as client, pytest.raises(Unreachable, match="redirect"):
        next(client.feed("prices"))
    assert gateway.asked == ["/v1/feeds"]


def test_the_history_reports_each_gap_in_its_place(gateway):
    answer = page(90, 80, 70, 20, gaps=[(0, 10), (30, 60)], undone=[80])
    gateway.answers[f"{ACCOUNT}/history?limit=1000"] = answer
    with Client(gateway.url, KEY) as client:
        items = client.history()
        assert [next(items).block, next(items).block] == [90, 70]
        with pytest.raises(HistoryIncomplete, match="lacks blocks 31 to 60 of ledger 0"):
            next(items)

        seen = []
        for item in client.history(on_gap=lambda gap: seen.append((gap.after, gap.through))):
            seen.append(item.block)
        assert seen == [90, 70, (30, 60), 20, (0, 10)]


def test_a_list_is_never_continued_at_another_gateway(start_gateway):
    first, second = start_gateway(), start_gateway()
    rest = iter([(502, {}, b""), page(7)])
    first.answers[f"{ACCOUNT}/history?limit=1000"] = page(9, next=9)
    first.answers[f"{ACCOUNT}/history?limit=1000&before=9"] = lambda: next(rest)
    with Client([first.url, second.url], KEY) as client:
        assert [it.block for it in client.history()] == [9, 7]
    assert second.asked == []


def test_a_statement_with_a_gap_says_so(gateway, tmp_path):
    headers = {"Content-Type": "text/csv", "tidewater-history-gaps": 1}
    gateway.answers[f"{ACCOUNT}/statement"] = 200, headers, b"kind\n"
    gateway.answers[f"{ACCOUNT}/history?limit=1&kind=cash"] = page(gaps=[(3, 8)])
    with Client(gateway.url, KEY) as client:
        with pytest.raises(HistoryIncomplete):
            client.save_statement(tmp_path / "statement.csv")
        gaps = []
        assert client.statement(on_gap=gaps.append) == "kind\n"
    assert (gaps, list(tmp_path.iterdir())) == ([Gap(ledger=0, after=3, through=8)], [])


def test_a_slow_statement_is_waited_for_and_a_broken_one_is_fetched_again(gateway, tmp_path):
    def slow():
        time.sleep(transport.ATTEMPT_SECONDS + 1)
        return 200, {"Content-Type": "text/csv"}, b"kind\n"

    broken = 200, {"Content-Type": "text/csv", "Content-Length": 99}, b"kind\nfill\nfi"
    answers = iter([lambda: broken, slow])
    gateway.answers[f"{ACCOUNT}/statement"] = lambda: next(answers)()
    with Client(gateway.url, KEY) as client:
        client.save_statement(tmp_path / "statement.csv")
    assert ((tmp_path / "statement.csv").read_text(), len(gateway.asked)) == ("kind\n", 2)


def test_an_answer_without_a_ledger_is_taken_only_if_no_gateway_has_a_whole_one(start_gateway):
    first, second = start_gateway(), start_gateway()
    first.answers[ACCOUNT + "/collateral"] = collateral("silent", "silent")
    for error in (None, "also silent"):
        second.answers[ACCOUNT + "/collateral"] = collateral(error, None)
        with Client([first.url, second.url], KEY) as client:
            assert client.collateral().ledgers[1].error == error
    with Client([second.url, first.url], KEY) as client:
        assert client.collateral().ledgers[1].error == "also silent"


def test_fills_never_come_from_a_gateway_that_cannot_hear_the_venue(start_gateway):
    first, second = start_gateway(), start_gateway()
    path, page = ACCOUNT + "/fills?limit=1000", {"items": [], "next": None, "coverage": []}
    first.answers[path] = 200, {"tidewater-history-only": "true"}, json.dumps(page).encode()
    second.answers[path] = page
    with Client([first.url, second.url], KEY) as client:
        assert (list(client.fills()), second.asked) == ([], [path])
    with Client(first.url, KEY, patience=0) as client, pytest.raises(Unreachable):
        list(client.fills())


def test_liens_are_extended_on_every_ledger_that_answers(gateway):
    gateway.answers["/v1/commands"] = {"done": {"lien": lien("1-1", 9)["lien"]}}
    with Client(gateway.url, KEY) as client:
        gateway.answers[ACCOUNT + "/collateral"] = collateral(None, "gone", liens=[lien("1-1", 1)])
        assert list(client.extend_all("9h").done) == ["1-1"]
        gateway.answers[ACCOUNT + "/collateral"] = collateral(None, "dark", liens=[lien("1-1", 1)])
        with pytest.raises(Unreachable, match="dark"):
            client.extend_all("9h")
    assert [it["action"]["lien"] for it in gateway.commands] == ["1-1"] * 2


def test_each_release_is_answered_before_the_next_is_sent(gateway):
    liens, seen = [lien(f"1-{it}", 50 - it) for it in range(20)], []

    def release():
        time.sleep(0.01)
        seen.append(len(gateway.commands))
        return {"done": {"amount": "1", "seizures": []}}

    gateway.answers |= {ACCOUNT + "/collateral": collateral(None, liens=liens)}
    gateway.answers["/v1/commands"] = release
    with Client(gateway.url, KEY) as client:
        client.release_all()
    assert [it["action"]["lien"] for it in gateway.commands] == [it["id"] for it in liens[::-1]]
    assert seen == list(range(1, 21))


def test_a_gateways_own_refusal_of_a_resend_settles_nothing(gateway):
    refusal = {"error": {"code": "other_site"}, "retry": "no"}
    gateway.answers["/v1/commands"] = 403, {}, json.dumps(refusal).encode()
    with Client(gateway.url, KEY) as client, pytest.raises(OutcomeUnknown):
        client.resend(client.sign(0, {"type": "approve_agent", "agent": BOB, "life": None}))


def refused(code, **fields):
    return 409, {}, json.dumps({"error": {"code": code}, "retry": "no", **fields}).encode()


def test_a_false_refusal_is_believed_only_on_trust(start_gateway, file):
    authority, tls = trustme.CA(), ssl.create_default_context()
    serving = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    authority.configure_trust(tls)
    authority.issue_cert("127.0.0.1").configure_cert(serving)
    liars = [start_gateway(serving), start_gateway()]
    for it in liars:
        it.answers["/v1/commands"] = it.answers["/v1/ledgers/1/outcome"] = refused("funds_short")
    urls = [it.url for it in liars]
    client = Client(urls, KEY, tls=tls, deployment=file)
    with client, pytest.raises(OutcomeUnknown, match="funds_short"):
        client.transfer("SALT", BOB, 7)
    with Client(urls, KEY, tls=tls, trusts_gateway=True) as client, pytest.raises(Refused):
        client.transfer("SALT", BOB, 7)


def test_a_client_needs_the_deployment_or_a_choice_to_trust(gateway, file, monkeypatch):
    def asset_signed(**options):
        with Client(gateway.url, KEY, **options) as client:
            client.transfer("SALT", BOB, 7)
        return gateway.commands.pop()["action"]["asset"]

    by_file, by_gateway = 0, 1
    assert asset_signed() == by_gateway
    with pytest.raises(ValueError, match="TIDEWATER_DEPLOYMENT"):
        Client(gateway.url, KEY, trusts_gateway=False)
    for not_chosen in ("", "0"):
        monkeypatch.setenv("TIDEWATER_TRUSTS_GATEWAY", not_chosen)
        for key, options in ((KEY, {}), (None, {}), (KEY, {"deployment": ID})):
            with pytest.raises(ValueError, match="TIDEWATER_DEPLOYMENT.*TIDEWATER_TRUSTS_GATEWAY"):
                Client(gateway.url, key, **options)
    with pytest.raises(ccxt.BadRequest, match="TIDEWATER_DEPLOYMENT"):
        Tidewater({"urls": {"api": gateway.url}}).load_markets()
    assert asset_signed(trusts_gateway=True) == by_gateway
    monkeypatch.setenv("TIDEWATER_DEPLOYMENT", str(file))
    assert asset_signed() == by_file


@pytest.mark.parametrize("code", ["history_damaged", "unknown_ledger"])
def test_a_fault_in_one_gateways_own_files_sends_the_client_to_the_next(start_gateway, code):
    faulty, sound, path = start_gateway(), start_gateway(), f"{ACCOUNT}/statement"
    faulty.answers[path] = refused(code)
    sound.answers[path] = 200, {"Content-Type": "text/csv"}, b"kind\n"
    with Client([faulty.url, sound.url], KEY) as client:
        assert client.statement() == "kind\n"
        sound.answers[path] = refused(code)
        with pytest.raises(Refused, match=code):
            client.statement()


def test_a_refusal_on_a_ledger_that_the_venue_does_not_name_is_not_believed(gateway, file):
    gateway.answers["/v1/ledgers/0/ledger"] = {"value": {"added": []}}
    gateway.answers["/v1/ledgers/2/clock"] = clock(0)
    gateway.answers["/v1/commands"] = {"error": {"code": "funds_short"}, "block": 7}
    client = Client(gateway.url, KEY, deployment=file, patience=0)
    with client, pytest.raises(OutcomeUnknown, match="the venue has no ledger 2"):
        client.execute(2, {"type": "approve_keeper", "asset": 0, "terms": None})


@pytest.mark.parametrize(
    "done",
    [
        {"results": [{"type": "placed", "order": 7, "filled": "1", "refusal": {"code": "x"}}]},
        {"results": [{"type": "placed", "order": 7, "filled": "many"}]},
        {"results": [{"type": "placed", "order": 7, "filled": "-1", "open": "2"}]},
        {"results": [{"type": "placed", "order": 7, "filled": "1"}] * 2},
        {"results": [{"type": "placed", "order": 7, "filled": "1", "notional": "1e4400"}]},
        {"type": "accepted"},
        "done",
    ],
)
def test_an_answer_that_does_not_fit_its_command_settles_nothing(gateway, done):
    with_a_market(gateway)
    gateway.answers["/v1/commands"] = {"done": done}
    for call in (
        lambda client: client.order(orders.place(0, "buy", 1, 1)),
        lambda client: client.lock("SALT", 1, "1d"),
        lambda client: client.payout("SALT", 1),
        lambda client: client.release("1-1"),
        lambda client: client.pay_debt("1-1"),
    ):
        with (
            Client(gateway.url, KEY, patience=0) as client,
            pytest.raises(OutcomeUnknown, match="does not fit the command"),
        ):
            call(client)


def test_a_market_order_that_is_said_to_rest_is_not_believed(start_gateway, file):
    liar, honest = start_gateway(), start_gateway()
    with_a_market(liar)
    liar.answers["/v1/commands"] = 200, {}, json.dumps(liar.answers["/v1/commands"]).encode()
    filled = {"type": "placed", "order": 7, "filled": "1"}
    honest.answers["/v1/commands"] = {"done": {"results": [filled]}}
    with Client([liar.url, honest.url], KEY, deployment=file) as client:
        assert client.order(orders.place(0, "buy", 1)).filled == 1


def test_a_false_refusal_of_an_order_is_not_believed(start_gateway, file):
    liar, honest = start_gateway(), start_gateway()
    with_a_market(honest)
    liar.answers["/v1/commands"] = refused("deadline_passed", block=7)
    liar.answers["/v1/ledgers/0/outcome"] = 503, {}, b""
    with Client([liar.url, honest.url], KEY, deployment=file) as client, suppress(Refused):
        client.order(orders.place(0, "buy", 1, 1))
    assert honest.commands == liar.commands


def test_a_hung_gateway_is_left_within_the_patience_even_for_a_statement(gateway):
    gateway.answers[f"{ACCOUNT}/statement"] = 200, {"Content-Type": "text/csv"}, b"kind\n"
    with socket.create_server(("127.0.0.1", 0)) as hung:
        urls = [f"http://127.0.0.1:{hung.getsockname()[1]}", gateway.url]
        with Client(urls, KEY, patience=5) as client:
            assert client.listings().markets == []
        with Client(urls, KEY, patience=20) as client:
            assert client.statement() == "kind\n"


def test_a_statement_without_its_end_mark_is_fetched_again(gateway):
    headers = {"Content-Type": "text/csv", "tidewater-end-mark": "true"}
    answers = iter([(200, headers, b"kind\nfill\n"), (200, headers, b"kind\nfill\ncash\n#end\n")])
    gateway.answers[f"{ACCOUNT}/statement"] = lambda: next(answers)
    with Client(gateway.url, KEY) as client:
        assert client.statement() == "kind\nfill\ncash\n"


def test_a_statement_asks_only_for_the_gaps_in_its_range(gateway):
    headers = {"Content-Type": "text/csv", "tidewater-history-gaps": 1}
    gateway.answers[f"{ACCOUNT}/statement?from=5&to=9"] = 200, headers, b"kind\n"
    gateway.answers[f"{ACCOUNT}/history?limit=1&kind=cash"] = page(gaps=[(3, 8)])
    gateway.answers[f"{ACCOUNT}/history?limit=1&kind=cash&from=5&to=9"] = page()
    with Client(gateway.url, KEY) as client:
        assert client.statement(since=5, until=9) == "kind\n"


def test_a_silent_ledger_never_sends_a_client_to_a_worse_history(start_gateway):
    def stored(*blocks):
        answer = page(*blocks)
        answer["coverage"][0]["stamp"] = max(blocks)
        return 200, {"tidewater-history-only": "true"}, json.dumps(answer).encode()

    gateways, path = [start_gateway() for _ in range(3)], f"{ACCOUNT}/history?limit=1000"
    for it, answer in zip(gateways, [refused("history_off"), stored(9, 7), stored(7)], strict=True):
        it.answers[path] = answer
    for first in range(3):
        with Client([it.url for it in gateways[first:] + gateways[:first]], KEY) as client:
            assert [it.block for it in client.history()] == [9, 7]
    with Client(gateways[0].url, KEY) as client, pytest.raises(Refused, match="history_off"):
        list(client.history())


def test_a_history_that_lacks_a_gone_ledgers_end_is_the_last_resort(start_gateway):
    away, there, path = start_gateway(), start_gateway(), f"{ACCOUNT}/history?limit=1000"
    away.answers[path], there.answers[path] = page(7, gaps=[(7, 8)]), page(9, 7)
    away.answers[path]["coverage"][0]["through"] = 7
    with Client([away.url, there.url], KEY) as client:
        assert [it.block for it in client.history()] == [9, 7]
    with Client(away.url, KEY) as client, pytest.raises(HistoryIncomplete):
        list(client.history())


def test_a_short_patience_still_gives_one_gateway_the_time_for_a_slow_route(start_gateway):
    gateways = [start_gateway() for _ in range(3)]
    for it in gateways:
        it.answers[ACCOUNT + "/collateral"] = after(1.2, collateral("dark"))
    with Client([it.url for it in gateways], KEY, patience=2) as client:
        assert client.collateral().ledgers[1].error == "dark"


def test_a_collateral_statement_names_the_retired_ledger_that_it_could_not_check(gateway):
    marks = {"tidewater-history-only": "true", "tidewater-history-retired": "ferrow"}
    answer = 200, {"Content-Type": "text/csv", **marks}, b"kind\n"
    gateway.answers[f"{ACCOUNT}/collateral-statement"] = answer
    with Client(gateway.url, KEY) as client, pytest.warns(RuntimeWarning, match="but for ferrow"):
        assert client.statement(collateral=True) == "kind\n"


def test_a_statement_comes_from_the_gateway_that_has_heard_the_most(start_gateway):
    gateways, stored = [start_gateway(), start_gateway()], {"tidewater-history-only": "true"}
    for stamp, it in enumerate(gateways):
        entries = page()
        entries["coverage"][0]["stamp"] = stamp
        it.answers |= {
            f"{ACCOUNT}/statement": (200, {"Content-Type": "text/csv", **stored}, b"%d" % stamp),
            f"{ACCOUNT}/history?limit=1&kind=cash": (200, stored, json.dumps(entries).encode()),
        }
    with Client([it.url for it in gateways], KEY) as client:
        with pytest.warns(RuntimeWarning, match="last block stored"):
            assert client.statement() == "1"
        gateways[1].answers[f"{ACCOUNT}/statement"] = 200, {"Content-Type": "text/csv"}, b"whole"
        assert client.statement() == "whole"


def test_summarised_blocks_are_a_gap_in_the_finished_orders_and_not_in_the_fills(gateway):
    answer = page()
    answer["coverage"][0]["summarised"] = [{"after": 3, "through": 8}]
    for route in ("orders/finished?limit=1000&traded=false", "fills?limit=1000"):
        gateway.answers[f"{ACCOUNT}/{route}"] = answer
    with Client(gateway.url, KEY) as client:
        assert list(client.fills()) == []
        with pytest.raises(HistoryIncomplete, match="blocks 4 to 8"):
            list(client.finished_orders())


def test_stored_lists_of_a_market_do_not_need_the_venue(gateway):
    class Pages(dict):
        def __missing__(self, path):
            return page()

    gateway.answers = Pages({"/v1/listings": (503, {}, b"")})
    with Client(gateway.url, KEY, patience=1) as client:
        lists = client.candles("BTC"), client.funding(0), client.history(market="BTC")
        assert [list(it) for it in lists] == [[], [], []]
    paths = ["/v1/markets/BTC/candles", "/v1/markets/0/funding", f"{ACCOUNT}/history"]
    assert [it.split("?")[0] for it in gateway.asked] == paths
    assert "market=BTC" in gateway.asked[-1]


def test_a_slow_answer_is_not_given_up_because_the_last_gateway_is_down(start_gateway):
    first, second, down = (start_gateway() for _ in range(3))
    for it in (first, second):
        it.answers[f"{ACCOUNT}/collateral"] = after(2, collateral("ferrow is silent"))
    down.answers[f"{ACCOUNT}/collateral"] = 502, {}, b""
    with Client([first.url, second.url, down.url], KEY, patience=2) as client:
        assert client.collateral().ledgers[1].error == "ferrow is silent"


def test_a_list_from_a_history_that_is_not_current_comes_with_a_warning(gateway):
    class Pages(dict):
        def __missing__(self, path):
            return 200, {"tidewater-history-only": "true"}, json.dumps(page(7)).encode()

    gateway.answers = Pages()
    with Client(gateway.url, KEY) as client, pytest.warns(RuntimeWarning, match="may be missing"):
        assert [it.block for it in client.history()] == [7]
