"""The dashboard, in a real browser."""

import csv
import hashlib
import os
import re
import shutil
import subprocess
import time
from decimal import Decimal

import pytest
from playwright.sync_api import expect, sync_playwright

from conftest import AGED, PROGRAM, eventually, patiently, running_cluster
from tidewater import SecretKey, orders, sub_account_key

expect.set_options(timeout=120_000)
#: How many collateral ledgers run, and how many are gone. Each has one asset.
LIVE, GONE = (3, 1) if AGED else (2, 0)


@pytest.fixture
def page(cluster):
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    if not chromium:
        pytest.skip("chromium is not on the PATH, and CHROMIUM is not set")
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_context().new_page()
        crashes, requests = [], []
        page.on("pageerror", lambda error: crashes.append(error))
        page.on("request", lambda request: requests.append(request.url))
        page.goto(cluster.url)
        yield page
        assert crashes == []
        assert [url for url in requests if not url.startswith(cluster.url)] == []


def panel(page, title):
    return page.get_by_role("region", name=title, exact=True)


def rows(page, title):
    """Each row of a panel by heading, with sums of dollars exact."""
    read = """rows => rows.map(row => Object.fromEntries([...row.cells].map(cell => [
        cell.dataset.label, cell.querySelector("[title*='$']")?.title ?? cell.textContent,
    ])))"""
    return panel(page, title).locator("tbody tr").evaluate_all(read)


def number(text):
    return Decimal(re.sub("[$,]", "", text)) if text else None


def show_account(cluster, page, key):
    page.goto(f"{cluster.url}/#{key.public}")


def alter(change):
    """A route's handler that lets `change` edit each answer."""

    def handle(route):
        response = route.fetch()
        change(answer := response.json())
        route.fulfill(response=response, json=answer)

    return handle


def is_stale(page, title):
    return panel(page, title).get_by_text(re.compile(r"^Stale, from \d+ s ago"))


def assert_history_equals_the_statement(page, client):
    def stated():
        lines = csv.DictReader(client.statement().splitlines())
        moves = [it for it in lines if it["change"] and not it["kind"].startswith("un")]
        return [
            (it["kind"].replace("_", " "), *map(number, (it["realised"], it["fee"], it["change"])))
            for it in moves
        ]

    def shown():
        moves = [it for it in reversed(rows(page, "History")) if it["Change of cash"]]
        sums = ("Realised", "Fee", "Change of cash")
        return [(it["Event"], *(number(it[name]) for name in sums)) for it in moves]

    eventually(lambda: shown() == stated())
    return shown()


def test_every_panel_draws_and_a_liquidation_leads_to_its_account(cluster, page):
    (key, loser), (_, winner) = cluster.trader(locked=120), cluster.trader(locked=1_000)
    sol = loser.market("SOL")
    patiently(winner.order, orders.place(sol, "sell", 10, 100))
    patiently(loser.order, orders.place(sol, "buy", 10))
    cluster.wait_for_report()
    cluster.marks["SOL"] = "90"
    eventually(lambda: not loser.account().positions)

    expect(page.get_by_role("status")).to_have_text("healthy")
    expect(panel(page, "Ledgers").get_by_text(re.compile(r"\d leader"))).to_have_count(1 + LIVE)
    expect(panel(page, "Links").get_by_text("fresh")).to_have_count(LIVE)
    expect(panel(page, "Credit against locked collateral")).to_contain_text("98%")
    expect(panel(page, "Markets")).to_contain_text("$90.00")
    expect(page.locator("section.stale")).to_have_count(0)

    panel(page, "Liquidations").get_by_title(key.public).first.click()
    expect(panel(page, "Liens")).to_contain_text(re.compile(r"SALT19\.5519\.55\$19\.16backing"))
    assert_history_equals_the_statement(page, loser)
    opening, *closing = reversed([it.event["fill"] for it in loser.history("fill")])
    assert (opening["size"], sum(Decimal(it["size"]) for it in closing)) == ("10", -10)
    expect(panel(page, "History")).to_contain_text(f"sold {closing[-1]['size'][1:]} SOL at $90.00")
    expect(page.locator("section.stale")).to_have_count(0)


def test_stale_and_unreachable_data_say_so_and_recover(cluster, page):
    links = panel(page, "Links")
    with cluster.paused("\0relay\0"):
        expect(links.get_by_text("stale", exact=True)).to_have_count(LIVE)
    with cluster.paused("\0replica\0", "ferrow"):
        unreachable = panel(page, "Ledgers").get_by_text(re.compile(r"\d unreachable"))
        expect(unreachable).to_have_count(5 * (1 + GONE))
        expect(panel(page, "Ledgers")).to_contain_text(re.compile("ferrow replica 4: .* is silent"))
        expect(panel(page, "Credit against locked collateral")).to_contain_text("unknown")
    with cluster.paused("\0gateway\0"):
        expect(page.get_by_role("status")).to_have_text("gateway unreachable")
        expect(links).to_contain_text(re.compile(r"Stale, from \d+ s ago: no answer in time"))
    expect(page.get_by_role("status")).to_have_text("healthy")
    expect(page.locator("section.stale")).to_have_count(0)


def test_the_page_says_what_the_doctor_says(cluster, page):
    status, findings = page.get_by_role("status"), page.get_by_role("list", name="Findings")
    cluster.marks["ETH"] = None
    expect(findings).to_contain_text("there is no current price for ETH")
    expect(status).to_have_text("degraded")
    del cluster.marks["ETH"]
    with cluster.paused(*cluster.replicas("tidewater"), at_most=2):
        expect(findings).to_contain_text("tidewater has 3 replicas in good order")
        expect(status).to_have_text("degraded")
    expect(status).to_have_text("healthy")
    expect(findings).to_be_hidden()


def test_a_liquidation_and_its_seizures_show_as_in_the_statement(cluster, page):
    (key, loser), (_, maker) = cluster.trader(), cluster.trader(locked=10_000)
    cluster.mint("FERRO", key, 140)
    for amount in (20, 120):
        loser.wait_for_credit(loser.lock("FERRO", amount, "24h"))
    eth = loser.market("ETH")
    patiently(maker.order, orders.place(eth, "sell", 10, 100))
    patiently(loser.order, orders.place(eth, "buy", 10))
    patiently(maker.order, orders.place(eth, "buy", 10, 88))
    show_account(cluster, page, key)
    expect(panel(page, "Positions")).to_contain_text("ETH10$100.00$100.00")

    cluster.wait_for_report()
    cluster.marks["ETH"] = "88"
    eventually(lambda: not loser.account().positions)
    del cluster.marks["ETH"]
    shown = assert_history_equals_the_statement(page, loser)
    closes = [(realised, fee) for kind, realised, fee, _ in shown if kind == "liquidation"]
    assert [sum(column) for column in zip(*closes, strict=True)] == [-120, Decimal("8.8")]

    # The first lien has been emptied, and its seizure is still there.
    expect(panel(page, "Seizures")).to_contain_text("$120.45 of debt was paid in all")
    stated = [
        it for it in csv.DictReader(loser.statement().splitlines()) if it["kind"] == "seizure"
    ]
    assert [
        (it["Lien"], it["Taken"], number(it["Conversion fee"]), number(it["Debt paid"]))
        for it in reversed(rows(page, "Seizures"))
    ] == [
        (it["lien"], f"{it['units']} FERRO", number(it["fee"]), number(it["change"]))
        for it in stated
    ]
    assert (stated[0]["units"], stated[0]["fee"]) == ("20", "0.5")
    panel(page, "Seizures").get_by_role("button", name="Show").last.click()
    why = page.get_by_role("group", name="Why")
    expect(why).to_contain_text("The account was in breach")
    expect(why).to_contain_text("120.45 ÷ (1 × (1 - conversion fee 0.025))123.538462")  # noqa: RUF001
    cluster.wait_for_mark("ETH", 100)


def test_a_payout_an_extension_and_a_refusal_have_their_details(cluster, page):
    (key, winner), (_, loser) = cluster.trader(locked=200), cluster.trader(locked=1_000)
    for buyer, seller, price in [(winner, loser, 99), (loser, winner, 103)]:
        patiently(seller.order, orders.place(0, "sell", 10, price))
        patiently(buyer.order, orders.place(0, "buy", 10, price))
    patiently(loser.release, loser.account().claims[0].lien)
    eventually(lambda: not loser.collateral().liens)
    patiently(winner.payout, "SALT", 25)
    lien = winner.extend(winner.account().claims[0].lien, "48h")
    patiently(winner.order, orders.place(0, "buy", 15, 96, kind="post_only"))
    winner.release_at_home(lien.id, 200, within="5m")
    winner.approve_agent(agent := SecretKey.generate().public, "1h")

    show_account(cluster, page, key)
    history, time = panel(page, "History"), r"\d{4}-\d\d-\d\d \d\d:\d\d"
    expect(history).to_contain_text(re.compile(f"{time}:\\d\\d UTCpayout25 SALT"))
    expect(history).to_contain_text("payout arrived25 SALT")
    until = rf"{lien.id}, until height {lien.expiry:,} \(about {time} UTC\)"
    expect(history).to_contain_text(re.compile(f"lien extended{until}"))
    expect(history).to_contain_text(re.compile(f"release refused{lien.id}: .* of margin is needed"))
    expect(panel(page, "Open orders")).to_contain_text("post-only")
    expect(panel(page, "Agents")).to_contain_text(agent)
    assert assert_history_equals_the_statement(page, winner)[-1] == ("payout", None, None, -25)
    winner.order(orders.cancel_all())


def test_liens_and_history_show_while_the_venue_is_down(cluster, page):
    key, _ = cluster.trader(free=7, locked=120)
    with cluster.paused(*cluster.replicas("tidewater"), at_most=3):
        show_account(cluster, page, key)
        expect(panel(page, "Liens")).to_contain_text(re.compile("SALT120.*23h 5"))
        expect(panel(page, "Liens")).to_contain_text("tidewater did not answer")
        expect(panel(page, "Free funds")).to_contain_text("SALT7")
        expect(panel(page, "History")).to_contain_text("120 SALT")

        def get(path):
            return page.request.get(f"{cluster.url}/v1/{path}").json()

        eventually(lambda: get("status")["history"][0]["state"] == "stuck")
        # The first answer may be a kept one, from before the history counted as stuck.
        for _ in range(2):
            codes = {it["code"] for it in get("findings")["findings"]}
            assert "no_leader" in codes
            assert "history_stuck" not in codes
    cluster.wait_until_healthy()


def test_long_lists_can_be_read_to_their_end(cluster, page):
    key, client = cluster.trader(free=600, locked=10_000)
    for _ in range(60):
        client.lock("SALT", 10, "2h")
    patiently(client.trade, *[orders.place(0, "buy", 1, 96)] * 60)
    show_account(cluster, page, key)
    panel(page, "Open orders").get_by_role("button", name="Show all 60").click()
    expect(panel(page, "Open orders").locator("tbody tr")).to_have_count(60)

    history = panel(page, "History")
    for _ in range(2):
        newest = history.locator("tbody tr").first.get_attribute("data-key")
        history.get_by_role("button", name="Older").click()
        expect(history.locator(f"tr[data-key='{newest}']")).to_have_count(0)
        expect(history.locator(":focus")).to_have_text(re.compile("Older|Newer"))
    expect(history).to_contain_text("10,000 SALT")
    expect(history.get_by_role("button", name="Older")).to_have_count(0)
    client.order(orders.cancel_all())


def test_a_breach_a_small_price_and_a_gap_are_shown(cluster, page):
    """No venue stays in these states for long, so its answers are altered on their way."""
    key, _ = cluster.trader(locked=100)

    def breach(answer):
        sums = {"unrealised": "4.99", "funding": "0", "liquidation_price": None}
        answer["value"]["positions"] = [{"market": 0, "size": "5000", "cost": "20.01", **sums}]
        answer["value"]["margin"]["maintenance"] = "98.000001"

    def gap(answer):
        answer["coverage"][0]["gaps"] = [{"after": 10, "through": 2_000}]

    page.route("**/ledgers/0/query", alter(breach))
    page.route("**/history?*", alter(gap))
    show_account(cluster, page, key)
    expect(panel(page, "Margin")).to_contain_text("This account is in breach")
    expect(panel(page, "Positions")).to_contain_text("BTC5,000$0.004002$0.005$4.99")
    expect(panel(page, "Positions")).to_contain_text("not by this mark alone")
    expect(panel(page, "History")).to_contain_text("Blocks 11 to 2,000 of tidewater were not")
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("width", [390, 1_024, 1_280])
def test_no_column_is_cut_off_in_a_narrow_window(cluster, page, width):
    page.set_viewport_size({"width": width, "height": 800})
    overflowing = """() => [document.documentElement, ...document.querySelectorAll(".content")]
        .filter(it => it.scrollWidth > it.clientWidth).map(it => it.parentNode?.ariaLabel)"""
    for address in (cluster.url, f"{cluster.url}/#{cluster.trader(locked=100)[0].public}"):
        page.goto(address)
        expect(page.locator("tbody tr").first).to_be_visible()
        expect(page.get_by_text("Loading…")).to_have_count(0)
        assert page.evaluate(overflowing) == []


def test_a_redraw_keeps_the_focus_and_the_selection(cluster, page):
    key, client = cluster.trader(free=10, locked=100)
    show_account(cluster, page, key)
    link = page.get_by_role("link", name="Statement (CSV)")
    link.focus()
    cell = panel(page, "History").locator("td[data-label=Detail]").first
    expect(cell).to_contain_text(": 100 SALT")
    cell.evaluate("it => getSelection().setBaseAndExtent(it, 0, it, 1)")
    selected = page.evaluate("getSelection().toString()")
    client.lock("SALT", 10, "2h")
    expect(panel(page, "History")).to_contain_text(": 10 SALT")
    expect(link).to_be_focused()
    assert ": 100 SALT" in selected
    assert page.evaluate("getSelection().toString()").startswith(selected.partition(" (")[0])


@pytest.mark.parametrize("typed", ["<b>bold", "a b+&=é%", "ab" * 31 + "c", "ab" * 32])
def test_a_wrong_key_is_called_that_and_stays_text(page, typed):
    page.get_by_role("textbox", name="Account").fill(typed)
    page.get_by_role("button", name="Show", exact=True).click()
    expect(panel(page, "Account")).to_contain_text("No account has this key")
    expect(page.get_by_role("region")).to_have_count(1)
    expect(page.locator("main b")).to_have_count(0)
    box = page.get_by_role("textbox", name="Account")
    expect(box).to_have_value(typed)
    box.click()
    page.keyboard.type("new")
    expect(box).to_have_value("new")


def test_the_risk_page_charts_the_last_hour_and_lists_who_is_near_a_breach(cluster, page):
    (key, long), (_, short) = cluster.trader(locked=104), cluster.trader(locked=1_000)
    btc = long.market("BTC")
    patiently(short.order, orders.place(btc, "sell", 10, 100))
    patiently(long.order, orders.place(btc, "buy", 10, 100))
    page.get_by_role("link", name="Risk", exact=True).click()

    def nearest():
        listed = rows(page, "Nearest to a breach")
        return [it for it in listed if it["Account"].startswith(key.public[:10])]

    [row] = eventually(nearest)
    assert (row["Equity"], row["Maintenance margin"]) == ("$101.47", "$50.00")
    assert row["Margin ratio"].strip() == "49%"
    expect(panel(page, "The last hour").get_by_role("img")).to_have_count(6)
    expect(panel(page, "Exposure against caps")).to_contain_text("open interest")
    patiently(short.order, orders.place(btc, "buy", 10, 100))
    patiently(long.order, orders.place(btc, "sell", 10, 100))


def test_the_risk_page_says_that_it_is_stale_in_a_pause_and_then_catches_up(cluster, page):
    page.get_by_role("link", name="Risk", exact=True).click()
    line = panel(page, "The last hour").locator("path").first

    def right_end():
        return float(re.findall(r"[ML]([\d.]+)", line.get_attribute("d"))[-1])

    eventually(lambda: right_end() == 720)
    expect(panel(page, "Nearest to a breach")).to_contain_text("Above 100% is a breach")
    expect(panel(page, "Exposure against caps")).to_contain_text("open interest")
    with cluster.paused(*cluster.replicas("tidewater"), at_most=3):
        for title in ("The last hour", "Nearest to a breach", "Exposure against caps"):
            expect(is_stale(page, title)).to_be_visible()
        eventually(lambda: right_end() < 720)
    cluster.wait_until_healthy()
    expect(page.locator("section.stale")).to_have_count(0)
    assert line.get_attribute("d").count("M") > 1

    old = cluster.client().nearest_to_breach().at.stamp
    page.route("**/risk/accounts", alter(lambda answer: answer["at"].update(stamp=old)))
    expect(is_stale(page, "Nearest to a breach")).to_contain_text("no newer copy")
    page.unroute_all(behavior="ignoreErrors")


def test_figures_are_marked_by_their_age_before_any_request_has_failed(page):
    """No request ends or times out here, so only the clock can be the cause."""
    page.clock.install()
    page.add_init_script("AbortSignal.timeout = () => new AbortController().signal")
    page.reload()
    expect(page.get_by_role("status")).to_have_text("healthy")
    expect(page.get_by_text("Loading…")).to_have_count(0)
    page.route("**/v1/**", lambda _: None)
    expect(page.get_by_role("status")).to_have_text("no answer")
    page.clock.fast_forward("10:00")
    expect(is_stale(page, "Venue")).to_contain_text(re.compile(r"from [67]\d\d s ago"))


def test_a_bad_verdict_stays_while_the_next_findings_are_slow(page):
    finding = {"severity": "error", "problem": "the venue is silent", "fix": "start it"}
    page.clock.install()
    page.add_init_script("AbortSignal.timeout = () => new AbortController().signal")
    page.route("**/v1/findings", lambda route: route.fulfill(json={"findings": [finding]}))
    page.reload()
    expect(page.get_by_role("status")).to_have_text("degraded")
    expect(page.get_by_text("Loading…")).to_have_count(0)
    with page.expect_request("**/v1/findings", timeout=120_000):
        page.route("**/v1/**", lambda _: None)
    page.clock.run_for(6_000)
    expect(is_stale(page, "Venue")).to_be_visible()
    assert page.get_by_role("status").text_content() == "degraded"
    assert "the venue is silent" in page.locator("#findings").text_content()


def test_requests_that_wait_for_the_venue_leave_all_tabs_their_connections(cluster, page):
    key, _ = cluster.trader(locked=100)
    page.goto("about:blank")
    held, of_venue = (
        [],
        re.compile(r"/v1/(risk|risk/caps|listings|ledgers/0/(query|sub-accounts/\w+))$"),
    )
    page.context.add_init_script("AbortSignal.timeout = () => new AbortController().signal")
    page.context.route(of_venue, lambda route: held.append(route))
    for address in ("", "risk", key.public):
        tab = page.context.new_page()
        tab.goto(f"{cluster.url}/#{address}")
        expect(tab.get_by_role("status")).to_have_text("healthy")
    assert len(held) == 1


def test_what_a_silent_ledger_holds_is_not_shown_as_nothing(cluster, page):
    key, client = cluster.trader(locked=100)
    client.approve_keeper(SecretKey.generate().public, "SALT", 10)
    with cluster.paused(*cluster.replicas("saltmarsh"), at_most=3):
        show_account(cluster, page, key)
        for title in ("Keepers", "Locked in all"):
            expect(panel(page, title)).to_contain_text("saltmarsh did not answer")
        expect(panel(page, "Keepers")).not_to_contain_text("None")
        expect(panel(page, "History")).to_contain_text("has nothing from saltmarsh since")
        show_account(cluster, page, SecretKey.generate())
        expect(panel(page, "Account")).to_contain_text("Check every digit")
    cluster.wait_until_healthy()


def test_the_box_has_the_key_of_the_account_that_is_shown(page):
    box = page.get_by_role("textbox", name="Account")
    for key in ("bb" * 32, "aa" * 32):
        box.fill(key)
        box.press("Enter")
    for key in ("bb" * 32, ""):
        page.go_back()
        expect(box).to_have_value(key)


def test_rounding_hides_neither_a_breach_nor_a_small_total(page):
    def ratios(answer):
        near = {"account": "ab" * 32, "equity": "1", "maintenance": "1"}
        shares = ("1.004", "1.000001", "1", "0.997", "0.49", "0.0002")
        answer["accounts"] = [
            near | {"account": f"{n:064}", "margin_ratio": it} for n, it in enumerate(shares)
        ]

    page.route("**/risk/accounts", alter(ratios))
    page.route("**/risk/caps", alter(lambda answer: answer["value"][0].update(used="0.004")))
    page.get_by_role("link", name="Risk", exact=True).click()
    shown = [
        it["Margin ratio"].strip() for it in eventually(lambda: rows(page, "Nearest to a breach"))
    ]
    assert shown == ["100.4%", "100.0001%", "100%", "99.7%", "49%", "0.02%"]
    assert eventually(lambda: rows(page, "Exposure against caps"))[0]["Used"].endswith("0.004")
    page.unroute_all(behavior="ignoreErrors")


def test_no_number_is_broken_across_lines_on_a_phone(page):
    def large(answer):
        for asset in answer["value"]["assets"]:
            asset.update(dict.fromkeys(("supply_cap", "room", "outflow_limit"), "98004766.12"))

    page.set_viewport_size({"width": 390, "height": 800})
    page.route("**/v1/risk", alter(large))
    cells = panel(page, "Supply and outflow").get_by_text("98,004,766.12")
    expect(cells).to_have_count(3 * (LIVE + GONE))
    count_lines = """cells => cells.map(cell => {
        const range = new Range();
        range.selectNodeContents(cell);
        return range.getClientRects().length;
    })"""
    assert cells.evaluate_all(count_lines) == [1] * 3 * (LIVE + GONE)
    content = panel(page, "Supply and outflow").locator(".content")
    assert content.evaluate("it => it.scrollWidth <= it.clientWidth")
    page.unroute_all(behavior="ignoreErrors")


def test_a_seizures_arithmetic_opens_in_view_and_a_reversal_is_seen_across_pages(cluster, page):
    (key, debtor), (_, other) = cluster.trader(locked=200), cluster.trader(locked=1_000)
    for buyer, seller in [(debtor, other), (other, debtor)]:
        patiently(seller.order, orders.place(0, "sell", 10, 100))
        patiently(buyer.order, orders.place(0, "buy", 10, 100))
    lien = debtor.account().claims[0].lien
    first, *_ = [patiently(debtor.pay_debt, lien, "0.01").seizure for _ in range(45)]
    show_account(cluster, page, key)
    buttons = panel(page, "Seizures").get_by_role("button", name="Show")
    expect(buttons).to_have_count(45)
    buttons.nth(40).press("Enter")
    expect(page.get_by_role("group", name="Why")).to_be_in_viewport(ratio=0.9)
    expect(buttons.nth(40)).to_be_focused()

    def result_on_newer_page(route):
        answer = route.fetch(url=route.request.url.partition("&before")[0]).json()
        is_older = "before" in route.request.url
        answer["items"] = [
            it
            for it in answer["items"]
            if it["event"]["type"] == ("seizure" if is_older else "seizure_settled")
            and it["event"]["seizure"]["id"] == first.id
        ]
        for entry in answer["items"] * (not is_older):
            entry["event"]["executed"] = False
        route.fulfill(json=answer | {"next": None if is_older else 1})

    page.route("**/history?*kind=seizure*", result_on_newer_page)
    expect(buttons).to_have_count(0)
    panel(page, "Seizures").get_by_role("button", name="Older").click()
    expect(panel(page, "Seizures")).to_contain_text("reversed")
    expect(panel(page, "Seizures")).to_contain_text("$0.00 of debt was paid on this page")
    page.unroute_all(behavior="ignoreErrors")


def show_ranking(page, ratios):
    """Accounts are numbered. The ranking follows later changes to `ratios`."""

    def rank(answer):
        answer["accounts"] = [
            {"account": f"{n:064}", "margin_ratio": ratio, "equity": "1", "maintenance": "1"}
            for n, ratio in sorted(ratios.items(), key=lambda it: it[1], reverse=True)
        ]

    page.route("**/risk/accounts", alter(rank))
    page.get_by_role("link", name="Risk", exact=True).click()
    return panel(page, "Nearest to a breach")


def test_the_focus_stays_with_an_account_whose_rank_changes(page):
    ratios = {1: "0.3", 2: "0.2", 3: "0.1"}
    links = show_ranking(page, ratios).get_by_role("link")
    links.nth(2).focus()
    for ratio, place in [("0.4", 0), ("0.25", 1)]:
        ratios[3] = ratio
        expect(links.nth(place)).to_have_attribute("title", f"{3:064}")
        expect(links.nth(place)).to_be_focused()
        expect(links).to_have_count(3)
    page.unroute_all(behavior="ignoreErrors")


def test_the_ranking_tells_a_parent_from_its_sub_accounts(page):
    parent = SecretKey.generate().public

    def rank(answer):
        answer["accounts"] = [
            {"account": key, "margin_ratio": "0.5", "equity": "1", "maintenance": "1"}
            for key in (parent, sub_account_key(parent, 1), sub_account_key(parent, 2))
        ]

    page.route("**/risk/accounts", alter(rank))
    page.get_by_role("link", name="Risk", exact=True).click()
    labels = [f"{parent[:10]}…{it}" for it in ("", " sub-account 1", " sub-account 2")]
    expect(panel(page, "Nearest to a breach").get_by_role("link")).to_have_text(labels)
    page.unroute_all(behavior="ignoreErrors")


def test_a_ratio_near_a_breach_has_another_colour(page):
    meters = show_ranking(page, {1: "0.98", 2: "0.6", 3: "0.3", 4: "0.2"}).locator("meter")
    expect(meters).to_have_count(4)
    pixel = {"width": 1, "height": 1}
    clips = [
        {"x": int(box["x"]) + 10, "y": int(box["y"] + box["height"] / 2), **pixel}
        for box in (it.bounding_box() for it in meters.all())
    ]
    red, amber, green, also_green = (page.screenshot(clip=it) for it in clips)
    assert green == also_green
    assert len({red, amber, green}) == 3
    page.unroute_all(behavior="ignoreErrors")


def test_an_account_that_is_opened_from_a_list_starts_at_its_top(page):
    page.set_viewport_size({"width": 390, "height": 400})
    ranking = show_ranking(page, dict.fromkeys(range(1, 21), "0.5"))
    page.route("**/v1/accounts/**", lambda _: None)
    ranking.get_by_role("link").nth(19).click()
    expect(panel(page, "Account")).to_be_in_viewport()
    page.unroute_all(behavior="ignoreErrors")


def test_a_debt_says_when_it_is_seized(cluster, page):
    (key, debtor), (_, other) = cluster.trader(locked=200), cluster.trader(locked=1_000)
    for buyer, seller in [(debtor, other), (other, debtor)]:
        patiently(seller.order, orders.place(0, "sell", 10, 100))
        patiently(buyer.order, orders.place(0, "buy", 10, 100))
    show_account(cluster, page, key)
    said = r"It owes \$0\.60, which settlement seizes from [\d :-]+ UTC on"
    expect(panel(page, "Margin")).to_contain_text(re.compile(said))


def test_a_finding_has_its_commands_as_code_and_its_sums_in_cents(page):
    finding = {"severity": "error", "problem": "<b>it is $-1234.567891.", "fix": "run `a <b>`"}
    page.route("**/v1/findings", lambda route: route.fulfill(json={"findings": [finding]}))
    expect(page.locator("#findings")).to_have_text("<b>it is -$1,234.57.. Fix: run a <b>")
    expect(page.locator("#findings code")).to_have_text("a <b>")


def test_the_insurance_fund_is_named_when_it_takes_a_position_over(tmp_path_factory, page):
    with running_cluster(tmp_path_factory) as cluster:
        (_, loser), (_, winner) = cluster.trader(locked=120), cluster.trader(50_000, 1_000)
        salt = winner.asset("SALT")
        winner.execute(salt.ledger, {"type": "fund_pool", "asset": salt.id, "amount": "50000"})
        patiently(winner.order, orders.place(0, "sell", 10, 100))
        patiently(loser.order, orders.place(0, "buy", 10))
        tab = page.context.new_page()
        tab.goto(cluster.url)
        expect(panel(tab, "Venue")).to_contain_text("Insurance fund$50,0")
        cluster.wait_for_report()
        cluster.marks["BTC"] = "90"
        row = panel(tab, "Liquidations").get_by_role("row").filter(has_text="took over")
        expect(row.first).to_be_visible()
        row.get_by_role("link", name="Insurance fund").first.click()
        expect(panel(tab, "Account")).to_contain_text("The insurance fund")


def test_a_payout_with_a_cut_shows_as_in_the_statement(tmp_path_factory, page):
    with running_cluster(tmp_path_factory) as cluster:
        (key, winner), (_, loser) = cluster.trader(), cluster.trader(locked=1_000)
        cluster.mint("FERRO", key, 1_000)
        winner.wait_for_credit(winner.lock("FERRO", 900, "24h"))
        ferro = winner.asset("FERRO")
        winner.execute(ferro.ledger, {"type": "fund_pool", "asset": ferro.id, "amount": "10"})
        for buyer, seller, price in [(winner, loser, 99), (loser, winner, 103)]:
            patiently(seller.order, orders.place(0, "sell", 10, price))
            patiently(buyer.order, orders.place(0, "buy", 10, price))
        tab = page.context.new_page()
        tab.goto(cluster.url)
        with cluster.paused(*cluster.replicas("saltmarsh"), at_most=3):
            expect(panel(tab, "Venue")).to_contain_text(re.compile(r"Deficit\$[1-9]"))
            paid = patiently(lambda: winner.payout("FERRO", 4, cut_max="0.9"))
        show_account(cluster, tab, key)
        payout, cut = assert_history_equals_the_statement(tab, winner)[-2:]
        assert (payout[0], cut[0], cut[3], payout[3] + cut[3]) == (
            "payout",
            "payout cut",
            -paid.cut,
            -4,
        )


def test_the_backing_panel_shows_the_verdict_and_what_is_wrong(cluster, page):
    cluster.trader(locked=500)
    backing = panel(page, "Proof of backing")
    expect(backing).to_contain_text(re.compile("backing(backed|deficit) as of"))
    eventually(lambda: any(number(it["Proven locked"]) for it in rows(page, "Proof of backing")))

    def spoil(report):
        report.update(verdict="unbacked", problems=["<b>one</b> unit too much"])
        report["ledgers"][1]["doubt"] = "under_repair"

    page.route("**/v1/backing", alter(spoil))
    expect(backing).to_contain_text(
        re.compile("unbacked.*<b>one</b> unit.*compared: its link is being")
    )
    page.unroute_all(behavior="ignoreErrors")


def test_an_address_finds_its_account_with_both_dates_and_what_a_switch_spares(cluster, page):
    def set_dates(collateral):
        collateral["liens"][0] |= {"time_left": "2h", "time_to_end": "9h"}

    key, client = cluster.trader(locked=500)
    client.dead_mans_switch("50s")
    checksum = hashlib.sha256(bytes.fromhex(key.public)).hexdigest()[:8]
    page.route("**/collateral", alter(set_dates))
    page.goto(f"{cluster.url}/#tw{key.public}{checksum}")
    [lien] = eventually(lambda: rows(page, "Liens"))
    assert (lien["Locked"], lien["Expires in"], lien["Returns by itself in"]) == ("500", "2h", "9h")
    expect(panel(page, "Open orders")).to_contain_text("All but reduce-only stops")
    shown = subprocess.check_output([PROGRAM, "account", key.public], text=True)
    assert "All orders but reduce-only stops" in shown
    page.unroute_all(behavior="ignoreErrors")


def test_a_kept_statement_is_as_old_as_it_is_on_coming_back(cluster, page):
    page.clock.install()
    page.reload()
    expect(panel(page, "Proof of backing")).to_contain_text("as of")
    show_account(cluster, page, SecretKey.generate())
    with cluster.paused("\0gateway\0"):
        page.clock.pause_at(time.time() + 75)
        page.evaluate("location.hash = ''")
        notice = is_stale(page, "Proof of backing")
        expect(notice).to_be_visible()
        assert int(re.search(r"\d+", notice.inner_text())[0]) >= 70


def test_sub_accounts_options_and_held_units_are_shown(cluster, page):
    key, client = cluster.trader(free=500, locked=1_000)
    child = cluster.client(key, account=sub_account_key(key.public, 2, 1))
    child.wait_for_credit(child.lock("SALT", 500, "24h"))
    bracket = orders.bracket(take_profit=120, stop_loss=80)
    patiently(client.order, orders.place(0, "buy", 1, 96, bracket=bracket, group=3))
    expiry = client.venue_stamp(int((time.time() + 3_600) * 1e6))
    patiently(client.order, orders.place(0, "sell", 1, trail="0.2", expires_at=expiry))

    def held(answer):
        seizure = {"id": 9, "lien": "1-1", "asset": 0, "amount": "50", "value": "0"}
        events = [
            {"type": "held_settled", "seizure": 9, "asset": 0, "kept": "20", "returned": "30"},
            {"type": "seizure", "seizure": seizure | {"reason": "held"}},
        ]
        answer["items"] = [{"id": -n, "stamp": 1, "event": it} for n, it in enumerate(events)]

    page.route("**/history?*kind=seizure*", alter(held))
    page.set_viewport_size({"width": 320, "height": 800})
    show_account(cluster, page, key)
    expect(panel(page, "Sub-accounts")).to_contain_text("sub-account 2, in market 1")
    expect(panel(page, "Open orders")).to_contain_text("then stops at $80.00, group 3")
    expect(panel(page, "Open orders")).to_contain_text(re.compile(r"trails by 20%, until .*\d"))
    expect(panel(page, "Seizures")).to_contain_text("50 SALT, of which 30 came back")
    cut_off = "all => all.filter(it => it.getBoundingClientRect().right > innerWidth).length"
    assert page.locator("button, input, a").evaluate_all(cut_off) == 0
    page.unroute_all(behavior="ignoreErrors")
    client.order(orders.cancel_all())
    command = [PROGRAM, "collateral", key.public]
    assert "its sub-accounts" in subprocess.check_output(command, text=True)


def test_a_short_reserve_and_silent_signers_are_not_called_backed(cluster, page):
    def tell(reserve, heard_ago):
        def change(answer):
            heard = [{"heard_at": answer["at"]["stamp"] - heard_ago * 10**6}] * 5
            books = [{"asset": 0, "owed": "1000", "reserve": reserve}]
            terms, progress = {"threshold": 3}, {"cursor": 1}
            answer["value"] = {"terms": terms, "progress": progress, "books": books, "heard": heard}

        page.route("**/v1/ledgers/1/gate", alter(change))

    backing = panel(page, "Proof of backing")
    tell("100", 0)
    expect(backing).to_contain_text(re.compile("unbacked as of.*is 900 SALT short"))
    tell("1000", 301)
    expect(backing).to_contain_text(re.compile("(unproven|deficit) as of.*have gone silent"))
    tell("1000", 299)
    expect(backing).to_contain_text(re.compile("backing(backed|deficit) as of"))
    expect(backing).not_to_contain_text(re.compile("gone silent|SALT short|saltmarsh does not say"))
    page.unroute_all(behavior="ignoreErrors")


def test_the_history_shows_a_withdrawals_amount_and_address(cluster, page):
    def to_withdrawal(answer):
        entry = {
            "kind": "redemption",
            "asset": 0,
            "amount": "250",
            "number": 7,
            "reference": "0xab",
        }
        for item in answer["items"]:
            item["event"] = {"type": "gate", "entry": entry}

    key, _ = cluster.trader(locked=500)
    page.route("**/history?limit=50", alter(to_withdrawal))
    show_account(cluster, page, key)
    expect(panel(page, "History")).to_contain_text("redemption250 SALT, number 7, 0xab")
    page.unroute_all(behavior="ignoreErrors")
