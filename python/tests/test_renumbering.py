"""A restore gives out again the ids of what was listed after its backup."""

import copy

import ccxt
import pytest

from stand_in import BOB, FILE, KEY, asset, with_a_market
from tidewater import Client, Refused, directory, orders
from tidewater.ccxt import Tidewater

SMALL_READ = f"/v1/accounts/{'0' * 64}/margin"
LATER = 'later = {{ market = [{{ id = 1, name = "{}" }}] }}'


@pytest.fixture(autouse=True)
def no_waiting(monkeypatch):
    monkeypatch.setattr(directory, "KEPT_SECONDS", 0, raising=False)


@pytest.fixture
def settings(gateway):
    gateway.answers["/v1/deployment"]["market"] = [{"id": 0, "name": "BTC"}]
    return with_a_market(gateway)


def list_later(gateway, *names):
    markets = gateway.answers["/v1/listings"]["value"]["markets"]
    markets[1:] = [copy.deepcopy(markets[0]) for _ in names]
    for id, name in enumerate(names, 1):
        markets[id]["market"] |= {"id": id, "name": name}


def ordered(gateway):
    return [it["action"]["instructions"][0]["order"]["market"] for it in gateway.commands]


def test_a_market_that_a_program_has_kept_is_not_signed_as_another(gateway, settings):
    list_later(gateway, "DOGE")
    with Client(gateway.url, KEY) as client:
        client.order(orders.place(doge := client.market("DOGE"), "buy", 1, 1))
        list_later(gateway, "PEPE", "DOGE")
        for instruction in (orders.place(doge, "buy", 1, 1), orders.cancel_all(doge)):
            with pytest.raises(Refused, match="market 1 is now PEPE, and no longer DOGE"):
                client.order(copy.deepcopy(instruction))
        client.order(orders.place(client.market("DOGE"), "buy", 1, 1))
    assert ordered(gateway) == [1, 2]


def test_a_number_that_a_program_has_kept_is_not_signed_for_another(gateway, settings):
    list_later(gateway, "DOGE")
    with Client(gateway.url, KEY) as client:
        client.order(orders.place(1, "buy", 1, 1))
        list_later(gateway, "PEPE", "DOGE")
        client.order(orders.place(client.market("PEPE").id, "buy", 1, 1))
        for use in (lambda: client.order(orders.place(1, "buy", 1, 1)), lambda: client.market(1)):
            with pytest.raises(Refused, match="market 1 is now PEPE, and no longer DOGE"):
                use()
        client.order(orders.place(2, "buy", 1, 1))
        client.adopt_names()
        client.order(orders.place(client.market(1), "buy", 1, 1))
    assert ordered(gateway) == [1, 1, 2, 1]


def test_a_number_means_what_the_file_says_even_to_a_new_client(gateway, file):
    file.write_text(FILE + 'later = { asset = [{ id = 2, name = "IRON", ledger = 1 }] }')
    gateway.answers["/v1/ledgers/1/supply"] = {"value": [{"asset": asset(2, "TIN")}]}
    with Client(gateway.url, KEY, deployment=file) as client:
        with pytest.raises(Refused, match="asset 2 is now TIN, and no longer IRON"):
            client.execute(1, {"type": "transfer", "asset": 2, "to": BOB, "amount": "7"})
        assert gateway.commands == []


def test_the_listings_are_read_again_only_in_a_new_term(gateway, settings):
    list_later(gateway, "DOGE")
    at = gateway.answers["/v1/listings"]["at"] = {"term": 1}
    gateway.answers[SMALL_READ] = {"at": at, "value": {}}
    with Client(gateway.url, KEY) as client:
        for _ in range(3):
            client.order(orders.place(1, "buy", 1, 1))
        assert gateway.asked.count("/v1/listings") == 1
        at["term"] = 2  # Two restores of one backup can have terms this close.
        list_later(gateway, "PEPE")
        with pytest.raises(Refused, match="market 1 is now PEPE"):
            client.order(orders.place(1, "buy", 1, 1))


def test_a_number_that_was_listed_after_the_last_read_keeps_its_meaning(gateway, settings):
    list_later(gateway, "DOGE")
    at = gateway.answers["/v1/listings"]["at"] = {"term": 1}
    gateway.answers[SMALL_READ] = {"at": at, "value": {}}
    with Client(gateway.url, KEY) as client:
        client.order(orders.place(1, "buy", 1, 1))
        list_later(gateway, "DOGE", "PEPE")
        client.order(orders.place(2, "buy", 1, 1))
        at["term"] = 1_000_001
        list_later(gateway, "DOGE", "SHIB")
        with pytest.raises(Refused, match="market 2 is now SHIB"):
            client.order(orders.place(2, "buy", 1, 1))


def test_a_market_that_another_client_has_just_found_is_not_called_unlisted(
    gateway, settings, monkeypatch
):
    monkeypatch.setattr(directory, "KEPT_SECONDS", 600)
    with Client(gateway.url, KEY) as client, Client(gateway.url) as reader:
        client.listings()
        list_later(gateway, "DOGE")
        client.order(orders.place(reader.market("DOGE"), "buy", 1, 1))
    assert ordered(gateway) == [1]


def test_a_founding_market_costs_no_further_read(gateway, settings):
    with Client(gateway.url, KEY) as client:
        for _ in range(3):
            client.order(orders.place(client.market("BTC"), "buy", 1, 1))
    assert gateway.asked.count("/v1/listings") == 1


def test_a_name_that_the_file_has_outdated_is_the_venues_to_give(gateway, settings, file):
    list_later(gateway, "DOGE")
    file.write_text(FILE + LATER.format("DOGE"))
    gateway.answers["/v1/listings"]["value"]["assets"] = []
    with Client(gateway.url, KEY, deployment=file) as client:
        client.market("DOGE")
        list_later(gateway, "PEPE")
        gateway.answers[SMALL_READ] = {"at": {"term": 1_000_001}, "value": {}}
        with pytest.raises(Refused, match="no market 'DOGE'"):
            client.market("DOGE")
        client.order(orders.place(client.market("PEPE"), "buy", 1, 1))
    assert ordered(gateway) == [1]


def test_an_asset_is_not_moved_as_another_and_needs_only_its_own_ledger(gateway, file):
    file.write_text(FILE + 'later = { asset = [{ id = 2, name = "IRON", ledger = 1 }] }')
    with Client(gateway.url, KEY, deployment=file) as client:
        gateway.answers["/v1/ledgers/1/supply"] = {"value": [{"asset": asset(2, "IRON")}]}
        client.transfer("IRON", BOB, 7)
        gateway.answers["/v1/ledgers/1/supply"] = {"value": [{"asset": asset(2, "TIN")}]}
        assert "/v1/listings" not in gateway.asked
        gateway.answers["/v1/listings"]["value"]["assets"] = []
        with pytest.raises(Refused, match="no asset 'IRON'"):
            client.transfer("IRON", BOB, 7)
    assert len(gateway.commands) == 1


def test_ccxt_trades_and_reports_a_symbol_by_its_present_id(gateway, settings):
    list_later(gateway, "DOGE")
    exchange = Tidewater(settings)
    exchange.load_markets()
    list_later(gateway, "PEPE", "DOGE")
    trade = {"price": "1", "size": "1", "side": "buy", "stamp": 1, "kind": "order"}
    gateway.answers["/v1/markets/2/trades"] = {"value": [trade]}
    assert [it["symbol"] for it in exchange.fetch_trades("DOGE/USD:USD")] == ["DOGE/USD:USD"]
    list_later(gateway, "WIF", "PEPE", "DOGE")
    assert exchange.create_order("DOGE/USD:USD", "limit", "buy", 1, 1)["symbol"] == "DOGE/USD:USD"
    list_later(gateway, "WIF", "PEPE", "BONK")
    with pytest.raises(ccxt.BadSymbol):
        exchange.create_order("DOGE/USD:USD", "limit", "buy", 1, 1)
    exchange.close()
    assert ordered(gateway) == [3]


def test_a_number_kept_between_runs_changes_meaning_only_with_the_file(gateway, settings, file):
    """A known limit: once the file is refreshed, nothing says what the number once meant."""

    def run(choose):
        with Client(gateway.url, KEY, deployment=file) as client:
            client.order(orders.place(choose(client), "buy", 1, 1))

    gateway.answers["/v1/listings"]["value"]["assets"] = []
    list_later(gateway, "DOGE")
    file.write_text(FILE + LATER.format("DOGE"))
    run(lambda _: 1)
    list_later(gateway, "PEPE")
    with pytest.raises(Refused, match="PEPE"):
        run(lambda _: 1)
    file.write_text(FILE + LATER.format("PEPE"))
    with pytest.raises(Refused, match="no market 'DOGE'"):
        run(lambda client: client.market("DOGE"))
    assert ordered(gateway) == [1]
    run(lambda _: 1)
    assert ordered(gateway) == [1, 1]
