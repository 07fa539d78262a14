"""The dashboard, in a real browser."""

import os
import re
import shutil
from decimal import Decimal

import pytest
from playwright.sync_api import expect, sync_playwright

from conftest import eventually, patiently
from tidewater import orders

expect.set_options(timeout=120_000)


@pytest.fixture
def page(cluster):
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    if not chromium:
        pytest.skip("chromium is not on the PATH, and CHROMIUM is not set")
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page()
        crashes, requests = [], []
        page.on("pageerror", lambda error: crashes.append(error))
        page.on("request", lambda request: requests.append(request.url))
        page.goto(cluster.url)
        yield page
        assert crashes == []
        assert [url for url in requests if not url.startswith(cluster.url)] == []


def panel(page, title):
    return page.get_by_role("region", name=title, exact=True)


def test_every_panel_draws_and_a_liquidation_leads_to_its_account(cluster, page):
    (key, loser), (_, winner) = cluster.trader(locked=120), cluster.trader(locked=1_000)
    sol = loser.market("SOL")
    patiently(winner.order, orders.place(sol, "sell", 10, 100))
    patiently(loser.order, orders.place(sol, "buy", 10))
    cluster.marks["SOL"] = "90"
    eventually(lambda: not loser.account().positions)

    expect(page.get_by_role("status")).to_have_text("healthy")
    expect(panel(page, "Ledgers").get_by_text(re.compile(r"\d leader"))).to_have_count(3)
    expect(panel(page, "Links").get_by_text("fresh")).to_have_count(2)
    expect(panel(page, "Credit against locked collateral")).to_contain_text("98%")
    expect(panel(page, "Markets")).to_contain_text("$90.00")
    expect(page.locator("section.stale")).to_have_count(0)

    panel(page, "Liquidations").get_by_title(key.public).first.click()
    expect(panel(page, "Liens")).to_contain_text(re.compile(r"SALT19\.5519\.55\$19\.16backing"))
    opening, *closing = reversed([it.event["fill"] for it in loser.history("fill")])
    assert (opening["size"], sum(Decimal(it["size"]) for it in closing)) == ("10", -10)
    expect(panel(page, "History")).to_contain_text(f"{closing[-1]['size']} SOL at $90.00")
    expect(page.locator("section.stale")).to_have_count(0)


def test_stale_and_unreachable_data_say_so_and_recover(cluster, page):
    links = panel(page, "Links")
    with cluster.paused("\0relay\0"):
        expect(links.get_by_text("stale", exact=True)).to_have_count(2)
    with cluster.paused("\0replica\0", "ferrow"):
        expect(panel(page, "Ledgers").get_by_text(re.compile(r"\d unreachable"))).to_have_count(5)
        expect(panel(page, "Credit against locked collateral")).to_contain_text("unknown")
    with cluster.paused("\0gateway\0"):
        expect(page.get_by_role("status")).to_have_text("gateway unreachable")
        expect(links).to_contain_text(re.compile(r"Stale, from \d+ s ago: no answer in time"))
    expect(page.get_by_role("status")).to_have_text("healthy")
    expect(page.locator("section.stale")).to_have_count(0)


def test_what_a_user_types_stays_text(page):
    page.get_by_label("Account").fill("<b>bold")
    page.get_by_role("button", name="Show").click()
    expect(panel(page, "Margin")).to_contain_text("Unavailable")
    expect(page.locator("main b")).to_have_count(0)
