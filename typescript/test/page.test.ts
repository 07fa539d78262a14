/** The trading page, in a real browser and on a real cluster. */

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { basename, join } from "node:path";
import { type TestContext, after, test } from "node:test";
import { type Locator, type Page, chromium } from "playwright-core";
import { parseTyped } from "../page/format.js";
import { PAGE_FOLDER, buildPage } from "../scripts/page.js";
import {
  type Account,
  type Listings,
  type OrderReport,
  type Whereabouts,
  SecretKey,
  addressOf,
  orders,
  subAccountKey,
} from "../src/index.js";
import { sleep } from "../src/time.js";
import { Cluster, eventually } from "./cluster.js";

const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
const [cluster, browser] = await Promise.all([
  Cluster.start(),
  chromium.launch({ executablePath }),
]);
after(() => Promise.all([cluster.stop(), browser.close()]));

const button = (within: Page | Locator, name: string | RegExp) =>
  within.getByRole("button", { name, exact: true });
const panel = (page: Page, name: string) => page.getByRole("region", { name, exact: true });
const field = (within: Page | Locator, name: string) => within.getByRole("textbox", { name });
const see = (within: Page | Locator, text: string | RegExp) =>
  within.getByText(text).first().waitFor();

async function visit(context: TestContext, url = `${cluster.url}/trade`): Promise<Page> {
  const [page, faults] = [await (await browser.newContext()).newPage(), Array<string>()];
  page.context().setDefaultTimeout(120_000);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (it) => /Content.Security.Policy/.test(it.text()) && faults.push(it.text()));
  context.after(async () => {
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.context().close();
    assert.deepEqual(faults, []);
  });
  await page.goto(url);
  return page;
}

async function openAccount(page: Page, text: string): Promise<void> {
  await field(page, "Address").fill(text);
  await button(page, "Open account").click();
}

/** Opens a new account with collateral, and approves the browser by the command that it shows. */
async function signIn(page: Page): ReturnType<Cluster["trader"]> {
  const owner = await cluster.trader();
  await openAccount(page, await addressOf(owner.key.publicKey));
  await see(page, "Let this browser trade");
  await cluster.shell(await panel(page, "Set up").locator("pre").innerText(), owner.file);
  await button(page, /^Buy ./).waitFor();
  return owner;
}

/** What the page says of a command. It is repeated only if a busy machine made it miss its deadline. */
function resultOf(page: Page, act: () => Promise<void>): Promise<string> {
  return eventually(async () => {
    await act();
    const text = await page.getByRole("log").locator("p").innerText();
    await button(page, "Dismiss").click();
    return /Not done: .*deadline/.test(text) ? undefined : text;
  });
}

async function signOut(page: Page): Promise<void> {
  await page.locator("summary").first().click();
  await button(page, /^Sign out/).click();
  await field(page, "Address").waitFor();
}

async function buy(page: Page, size: string): Promise<void> {
  await field(page, "Size").fill(size);
  await button(page, "Buy BTC").click();
}

test("the committed page is built from its source, and the gateway serves it", async () => {
  for (const [name, content] of Object.entries(await buildPage())) {
    assert.ok(content === (await readFile(join(PAGE_FOLDER, name), "utf8")), "run `npm run page`");
    const served = await fetch(`${cluster.url}/trade/${name.replace("index.html", "")}`);
    assert.ok(content === (await served.text()), "rebuild tidewater");
  }
});

test("a newcomer follows the page to a first trade, and amends, closes and renews", async (context) => {
  const page = await visit(context);
  const printed = await cluster.shell(await panel(page, "Set up").locator("pre").innerText());
  await openAccount(page, printed.trim().split("\n").at(-1)!);
  await button(page, "Buy BTC").waitFor();
  assert.match(await resultOf(page, () => buy(page, ".1")), /Filled 0.1 at [\d,.]+/);
  const reader = await cluster.client({ account: (await cluster.run("keys", "show")).key });
  assert.equal((await reader.account()).positions[0]?.size, "0.1");
  await see(panel(page, "Activity"), "Long 0.1");

  await page.getByRole("group", { name: "Bids" }).getByRole("button").first().click();
  const low = Math.round(0.97 * Number(await field(page, "Price").inputValue()));
  await field(page, "Price").fill(String(low));
  assert.match(await resultOf(page, () => buy(page, "0.01")), /0.01 is open/);
  await button(page, "Open orders (1)").click();
  await resultOf(page, async () => {
    await button(page, "Amend").click();
    await field(page.getByRole("dialog"), "Price").fill(String(low + 1));
    await field(page, "Total").fill("0.02");
    await button(page, "Save").click();
  });
  const { size, kind } = (await reader.account()).orders[0]!.order;
  assert.deepEqual([size, kind], ["0.02", { type: "limit", price: String(low + 1) }]);
  assert.match(await resultOf(page, () => button(page, "Cancel").click()), /Cancelled 1 order\./);

  await page.reload();
  assert.match(await resultOf(page, () => button(page, "Close").click()), /Filled 0.1/);
  const { positions, orders, claims } = await reader.account();
  assert.deepEqual([positions, orders], [[], []]);
  await button(page, "Fills").click();
  await see(panel(page, "Activity"), "Sold 0.1");
  await button(page, "Trades").click();
  await see(panel(page, "Book"), "0.100");

  await see(panel(page, "Liens"), "6d 23h");
  assert.match(await resultOf(page, () => button(page, "Renew").click()), /now lasts 7d/);
  await eventually(async () => (await reader.account()).claims[0]!.expiry > claims[0]!.expiry);
});

test("a pasted secret is refused, and the page's own key cannot be exported", async (context) => {
  const [page, secret, sent] = [await visit(context), "5e".repeat(32), Array<string>()];
  page.on("request", (it) => sent.push(it.url() + it.postData()));
  await openAccount(page, secret);
  await see(page, "Never paste a key file here");
  const { client } = await signIn(page);
  assert.ok(!sent.join().includes(secret));

  const storedKeys = () =>
    page.evaluate<[string, string][]>(`(async () => {
    const result = (request) => new Promise((done) => (request.onsuccess = () => done(request.result)));
    const store = (await result(indexedDB.open("keyval-store"))).transaction("keyval").objectStore("keyval");
    return Promise.all((await result(store.getAll())).filter((it) => it.handle).map(async (it) =>
      [it.publicKey, await crypto.subtle.exportKey("pkcs8", it.handle).catch((error) => error.name)]));
  })()`);
  const agent = (await client.account()).agents[0]!.key;
  assert.deepEqual(await storedKeys(), [[agent, "InvalidAccessError"]]);

  const other = await page.context().newPage();
  await other.goto(page.url());
  await other.locator("summary").click();
  await button(other, /^Sign out/).click();
  await see(page, "Open your account");
  assert.notEqual((await storedKeys())[0]![0], agent);
});

test("a stop that would fire at once is not sent, and a refusal is previewed", async (context) => {
  const page = await visit(context);
  const { client } = await signIn(page);
  await field(page, "Size").fill("3");
  await see(page, /would be refused: .* of margin is needed/);
  await button(page, "Stop").click();
  await field(page, "Trigger").fill("90");
  await see(page, "A buy stop goes above the mark");
  assert.ok(await button(page, "Buy BTC").isDisabled());
  await field(page, "Trigger").fill("900,000.00");
  await resultOf(page, () => buy(page, "0.1"));
  const { trigger, reduce_only } = (await client.account()).orders[0]!.order;
  assert.deepEqual([trigger, reduce_only], [{ type: "stop", mark: "900000" }, true]);
});

test("an entry with a bracket gets both legs, which end with its position", async (context) => {
  const page = await visit(context);
  const { client } = await signIn(page);
  await field(page, "Size").fill("0.1");
  await field(page, "Stop-loss").fill("900000");
  await see(page, /would be refused: .* the stop-loss below it/);
  await field(page, "Stop-loss").fill("900");
  await field(page, "Take-profit").fill("900000");
  assert.match(await resultOf(page, () => buy(page, "0.1")), /Filled 0.1/);
  const legs = (await client.account()).orders.map(({ order }) => [order.size, order.trigger]);
  assert.deepEqual(legs, [
    ["0.1", { type: "take_profit", mark: "900000" }],
    ["0.1", { type: "stop", mark: "900" }],
  ]);
  await button(page, "Open orders (2)").click();
  await see(panel(page, "Activity"), "stop, reduce only, bracket");
  await button(page, "Positions (1)").click();
  assert.match(await resultOf(page, () => button(page, "Close").click()), /Filled 0.1/);
  assert.deepEqual((await client.account()).orders, []);
});

/** Clicks a row's button, and the same spot again as soon as that row has gone. */
async function clickTwice(page: Page, target: Locator): Promise<string> {
  await target.evaluate((first) => {
    new MutationObserver((_, observer) => {
      if (first.isConnected) return;
      observer.disconnect();
      const { x, y } = (first as HTMLElement).dataset;
      (document.elementFromPoint(Number(x), Number(y)) as HTMLElement).click();
    }).observe(document.body, { childList: true, subtree: true });
    first.addEventListener("click", (event) => {
      const { x, y } = event as MouseEvent;
      Object.assign((first as HTMLElement).dataset, { x, y });
    });
  });
  const result = await resultOf(page, () => target.click());
  await target.waitFor({ state: "detached" });
  return result;
}

test("a second click does not reach the row that has moved under it", async (context) => {
  const page = await visit(context);
  const { client } = await signIn(page);
  const inRow = (hasText: string, name: string) => button(page.locator("tr", { hasText }), name);
  // The page's commands run in order, so this follows whatever a second click has sent.
  const placeStop = async (trigger: string) => {
    await field(page, "Trigger").fill(trigger);
    assert.match(await resultOf(page, () => buy(page, "0.1")), /0.1 is open/);
    return client.account();
  };
  await button(page, "Stop").click();
  for (const market of [0, 1]) await client.order(orders.market(market, "buy", "0.1"));
  await button(page, "Positions (2)").click();
  assert.match(await clickTwice(page, inRow("BTC", "Close")), /Filled 0.1/);
  assert.equal((await placeStop("800000")).positions.length, 1);

  await placeStop("900000");
  await button(page, "Open orders (2)").click();
  assert.match(await clickTwice(page, inRow("900,000", "Cancel")), /Cancelled 1 order/);
  assert.equal((await placeStop("700000")).orders.length, 2);
});

/** A held order, which is taken even while a link or a price is stale. */
const stopAt = (mark: number) =>
  orders.market(0, "buy", "0.1", {
    reduce_only: true,
    trigger: { type: "stop", mark: String(mark) },
  });

async function withStops(context: TestContext, count: number) {
  const page = await visit(context);
  const { client } = await signIn(page);
  await client.trade(Array.from({ length: count }, (_, it) => stopAt(900_000 + it)));
  await button(page, `Open orders (${count})`).click();
  return { page, client };
}

test("a double click acts once, however slow it is and whatever has moved", async (context) => {
  const { page, client } = await withStops(context, 3);
  const first = button(page, "Cancel").first();
  await first.click();
  await button(page, "Open orders (2)").waitFor();
  await first.click({ trial: true });
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await eventually(() => button(page, "Cancel all").isEnabled());
  await button(page, "Cancel all").press("Enter");
  const last = page.getByRole("log").locator("p", { hasText: "Cancel all" });
  assert.match(await last.innerText(), /Cancelled 2 orders/);
  assert.deepEqual((await client.account()).orders, []);
});

test("a row that a shrinking list scrolls under the pointer takes no click", async (context) => {
  const { page } = await withStops(context, 14);
  const row = panel(page, "Activity").locator("tr").last();
  const hasText = await row.locator('[data-label="Trigger"]').innerText();
  await row.evaluate((it) => it.scrollIntoView());
  await clickTwice(page, button(page.locator("tr", { hasText }), "Cancel"));
  await button(page, "Cancel all").click();
  const last = page.getByRole("log").locator("p", { hasText: "Cancel all" });
  assert.match(await last.innerText(), /Cancelled 13 orders/);
});

test("a new order moves no older one's row", async (context) => {
  const { page, client } = await withStops(context, 1);
  await client.order(stopAt(800_000));
  await button(page, "Open orders (2)").waitFor();
  assert.match(await panel(page, "Activity").locator("tbody tr").first().innerText(), /900,000/);
});

test("an outcome that a reload interrupts is found out unasked, with what did not fill", async (context) => {
  const page = await visit(context);
  let losesResults = true;
  await page.routeWebSocket(/feeds/, (socket) => {
    socket.connectToServer().onMessage((message) => {
      const text = message.toString();
      if (!text.includes('"result"')) socket.send(message);
      else if (!losesResults)
        socket.send(
          text.replace('"filled":"0"', '"filled":"0.04"').replace('"open":"0.1"', '"open":"0"'),
        );
    });
  });
  const { client } = await signIn(page);
  await button(page, "Stop").click();
  await field(page, "Trigger").fill("900000");
  await buy(page, "0.1");
  await eventually(async () => (await client.account()).orders.length);
  await page.reload();
  await see(page, "Do not repeat it yet");
  losesResults = false;
  await see(page.getByRole("log"), /Buy BTC Filled 0.04 .* The rest was cancelled/);
  assert.equal((await client.account()).orders.length, 1);
  await page.reload();
  await button(page, "Buy BTC").waitFor();
  assert.equal(await button(page, "Dismiss").count(), 0);
});

test("after each reload, unsettled commands are resent in the order sent", async (context) => {
  const page = await visit(context);
  let sent = new Set<string>();
  await page.routeWebSocket(/feeds/, (socket) => {
    const [server, ofThisLoad] = [socket.connectToServer(), sent];
    server.onMessage((it) => it.includes('"result"') || socket.send(it));
    socket.onMessage((message) => {
      const [, trigger] = /"(90000\d)"/.exec(message.toString()) ?? [];
      if (trigger) ofThisLoad.add(trigger);
      server.send(message);
    });
  });
  await signIn(page);
  const triggers = Array<string>();
  for (const market of ["BTC", "ETH", "SOL"]) {
    await page.evaluate(`location.hash = "${market}"`);
    await button(page, new RegExp(`^(Buy|Sell) ${market}`)).waitFor();
    for (const side of ["Buy", "Sell"]) {
      const trigger = `90000${triggers.length}`;
      triggers.push(trigger);
      await button(page, side).press("Enter");
      await button(page, side === "Buy" ? "Stop" : "Take profit").press("Enter");
      await page.getByRole("checkbox", { name: "Reduce only" }).uncheck();
      await field(page, "Trigger").fill(trigger);
      await field(page, "Size").fill("0.1");
      await button(page, `${side} ${market}`).press("Enter");
      await eventually(() => Promise.resolve(sent.has(trigger)));
    }
  }
  for (let reloads = 0; reloads < 2; reloads++) {
    sent = new Set();
    await page.reload();
    await eventually(() => Promise.resolve(sent.size === triggers.length));
    assert.deepEqual([...sent], triggers);
  }
});

test("an unknown outcome passes to another tab once its own is closed", async (context) => {
  const page = await visit(context);
  const { client } = await signIn(page);
  const doomed = await page.context().newPage();
  await doomed.routeWebSocket(/feeds/, (socket) => {
    socket.connectToServer().onMessage((it) => it.includes('"result"') || socket.send(it));
  });
  await doomed.goto(page.url());
  await button(doomed, "Stop").click();
  await field(doomed, "Trigger").fill("900000");
  await buy(doomed, "0.1");
  await eventually(async () => (await client.account()).orders.length);
  await page.reload();
  await button(page, "Open orders (1)").waitFor();
  assert.equal(await button(page, "Dismiss").count(), 0);
  await doomed.close();
  // On a slow machine the venue may have forgotten the result, and the warning then stays.
  await see(page.getByRole("log"), /Buy BTC (0.1 is open|Do not repeat it yet)/);
  assert.equal((await client.account()).orders.length, 1);
});

test("a reloaded tab tells of its unknown outcome, even if another tab has settled it", async (context) => {
  const other = await visit(context);
  const { client } = await signIn(other);
  const page = await other.context().newPage();
  await page.routeWebSocket(/feeds/, (socket) => {
    socket.connectToServer().onMessage((it) => it.includes('"result"') || socket.send(it));
  });
  await page.goto(other.url());
  await button(page, "Stop").click();
  await field(page, "Trigger").fill("900000");
  await buy(page, "0.1");
  await eventually(async () => (await client.account()).orders.length);
  const notice = /Buy BTC (0.1 is open|Do not repeat it yet)/;
  await page.goto("about:blank");
  await see(other.getByRole("log"), notice);
  await page.goto(other.url());
  await see(page.getByRole("log"), notice);
  assert.equal((await client.account()).orders.length, 1);
});

test("withheld credit is said to hold off liquidation only if it is enough", async (context) => {
  const page = await visit(context);
  await signIn(page);
  let amount = "10000";
  await page.route(/\/query$/, async (route) => {
    const json = (await (await route.fetch()).json()) as { value: Account };
    Object.assign(json.value.margin, { equity: "500", maintenance: "700" });
    await route.fulfill({ json });
  });
  await page.route(/\/collateral$/, async (route) => {
    const json = (await (await route.fetch()).json()) as Whereabouts;
    Object.assign(json.liens[0]!.claim!, { amount, stage: "expiring", credit: "0" });
    await route.fulfill({ json });
  });
  await see(page, "still holds off liquidation");
  amount = "10";
  await see(page, "Add collateral, or the account is liquidated");
  assert.equal(await page.getByText("Renew it").count(), 0);
});

test("the commands for a sub-account approve the browser for it alone", async (context) => {
  const { key, file, client } = await cluster.trader();
  for (const [name, account] of [
    ["1", subAccountKey(key.publicKey, 1)],
    ["ETH:2", subAccountKey(key.publicKey, 2, 1)],
  ] as const) {
    const page = await visit(context);
    const run = async (within: Locator) =>
      cluster.shell(await within.locator("pre").innerText(), file);
    await cluster.shell(`tidewater lock SALT 500 --sub ${name}`, file);
    await openAccount(page, await addressOf(account));
    await see(page, "Let this browser trade");
    await run(panel(page, "Set up"));
    await run(panel(page, "Liens"));
    assert.deepEqual((await client.account()).agents, []);
    assert.deepEqual((await client.collateral()).keepers, []);
    const child = await cluster.client({ account });
    assert.equal((await child.collateral()).keepers.length, 1);
    assert.equal((await child.account()).agents.length, 1);

    await page.locator("summary", { hasText: `sub-account ${name}` }).click();
    await run(page.locator("details"));
    assert.deepEqual((await child.account()).agents, []);
  }
});

test("a ticked Reduce only outlasts a change of type, and a stop's default does not", async (context) => {
  const page = await visit(context);
  const box = page.getByRole("checkbox", { name: "Reduce only" });
  const isTickedAfter = async (choice: Locator, shown: string) => {
    await choice.click();
    await field(page, shown).waitFor();
    return box.isChecked();
  };
  assert.ok(await isTickedAfter(button(page, "Stop"), "Trigger"));
  const bid = page.getByRole("group", { name: "Bids" }).getByRole("button").first();
  assert.ok(!(await isTickedAfter(bid, "Price")));
  await button(page, "Market").click();
  await box.check();
  assert.ok(await isTickedAfter(button(page, "Limit"), "Price"));
});

test("a stop that may open a position stays so as a take-profit", async (context) => {
  const page = await visit(context);
  await button(page, "Stop").click();
  await page.getByRole("checkbox", { name: "Reduce only" }).uncheck();
  await button(page, "Take profit").click();
  await page.getByRole("button", { name: "Take profit", pressed: true }).waitFor();
  assert.equal(await field(page, "Stop-loss").count(), 1);
});

test("a number is read as people type it, or refused", () => {
  for (const typed of [" 1250.5 ", "$1,250.50", "01250.5000000"])
    assert.equal(parseTyped("Price", typed, "0.01"), "1250.5");
  for (const typed of ["1,000", "0,5", "1e3", "-1", ".", ""])
    assert.throws(() => parseTyped("Price", typed, "0.01"), /a number with a point/);
  for (const typed of ["0", "1.001", "1.0000001"])
    assert.throws(() => parseTyped("Price", typed, "0.01"), /multiple of 0.01/);
});

test("the page does not offer to replace another keeper", async (context) => {
  const page = await visit(context);
  const { file } = await signIn(page);
  await see(panel(page, "Liens"), "tidewater keeper approve");
  await cluster.shell(
    `tidewater keeper approve ${(await SecretKey.generate()).publicKey} SALT=5`,
    file,
  );
  await see(panel(page, "Liens"), "Another key is its keeper");
  assert.equal(await page.getByText("tidewater keeper approve").count(), 0);
});

test("a keeper that signing out has deleted is not said to renew anything", async (context) => {
  const page = await visit(context);
  const { key, file } = await signIn(page);
  const approve = async () => {
    await cluster.shell(await panel(page, "Liens").locator("pre").innerText(), file);
    await eventually(() => button(page, "Renew").isEnabled());
  };
  await approve();
  await signOut(page);
  await openAccount(page, await addressOf(key.publicKey));
  await see(panel(page, "Liens"), "tidewater keeper approve");
  assert.equal(await page.getByText("Another key").count(), 0);
  await approve();
});

test("a lien shows both of its dates", async (context) => {
  const page = await visit(context);
  await page.route(/\/collateral$/, async (route) => {
    const response = await route.fetch();
    const json = (await response.json()) as Whereabouts;
    for (const it of json.liens) [it.time_left, it.time_to_end] = ["2h", "1day 2h"];
    await route.fulfill({ response, json });
  });
  await signIn(page);
  await see(page.locator('[data-label="Expires in"]'), /^2h$/);
  await see(page.locator('[data-label="Returns within"]'), "1d 2h");
});

test("every old figure turns grey, and the title drops the mark", async (context) => {
  const gateway = await cluster.gateway();
  const page = await visit(context, `${gateway.url}/trade`);
  await signIn(page);
  await field(page, "Size").fill("0.1");
  await eventually(async () => /^[\d,.]+ BTC/.test(await page.title()));
  await eventually(async () => !(await page.locator(".stale").count()));
  gateway.process.kill("SIGSTOP");
  context.after(() => void gateway.process.kill("SIGKILL"));
  await see(page.locator("header dl.stale"), "Mark");
  await see(panel(page, "New order").locator("dl.stale"), "Free margin after");
  await eventually(async () => (await page.title()) === "BTC · Tidewater");
});

test("a tab that is shown again calls no old figure current", async (context) => {
  const page = await visit(context);
  await page.clock.install();
  await signIn(page);
  const setHidden = (value: boolean) =>
    page.evaluate((value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }, value);
  await setHidden(true);
  await sleep(1_000);
  await page.route(/v1\/accounts\/\w+$/, () => {});
  await page.clock.pauseAt(Date.now() + 60_000);
  await setHidden(false);
  // No timer runs, so no time limit can be the cause.
  await see(panel(page, "Margin"), "Not current: it is being read again");
});

test("the liquidation price counts an order that would rest, or a stop", async (context) => {
  const page = await visit(context);
  const { client } = await signIn(page);
  await resultOf(page, () => buy(page, "0.1"));
  const mark = Number((await client.listings()).markets[0]!.mark);
  const figure = page.locator("dt", { hasText: "Liquidation price once filled" }).locator("+ dd");
  for (const [type, level, price] of [
    ["Limit", "Price", Math.round(0.97 * mark)],
    ["Stop", "Trigger", Math.round(1.03 * mark)],
  ] as const) {
    await field(page, "Size").fill("");
    await figure.waitFor({ state: "hidden" });
    await button(page, type).click();
    await page.getByRole("checkbox", { name: "Reduce only" }).uncheck();
    await field(page, level).fill(String(price));
    await field(page, "Size").fill("0.5");
    const shown = Number((await figure.innerText()).replaceAll(",", ""));

    // At that mark, with both parts held, equity is the maintenance margin.
    const [{ margin, positions }, { markets }] = [await client.account(), await client.listings()];
    const equity = +margin.credit + +margin.cash + 0.6 * shown - +positions[0]!.cost - 0.5 * price;
    const maintenance = 0.6 * shown * +markets[0]!.market.maintenance_margin;
    assert.ok(Math.abs(equity - maintenance) < 0.02 * maintenance, `${type} ${shown}: ${equity}`);
  }
});

test("a whole history has no warning, and lists every fill", async (context) => {
  const page = await visit(context);
  const { client } = await signIn(page);
  let count = 0;
  while (count < 61) count += +("filled" in (await client.order(orders.market(0, "buy", "0.001"))));
  await button(page, "Fills").click();
  await button(page, /^Show more of 6\d$/).waitFor();
  assert.equal(await page.getByText("incomplete").count(), 0);
});

test("an amendment to less than has filled says what filled", async (context) => {
  const page = await visit(context);
  const { client } = await signIn(page);
  const mark = Number((await client.listings()).markets[0]!.mark);
  await client.order(orders.limit(0, "buy", "0.01", (0.97 * mark).toFixed(0)));
  // The cluster's maker would get any fill first, so the two answers are altered.
  await page.route(/\/orders\/\d+$/, async (route) => {
    const response = await route.fetch();
    const json = { ...((await response.json()) as OrderReport), filled: "0.006" };
    await route.fulfill({ response, json });
  });
  const ended = { type: "placed", order: 1, filled: "0", notional: "0", open: "0" };
  await page.routeWebSocket(/feeds/, (socket) => {
    socket.connectToServer().onMessage((message) => {
      socket.send(
        String(message).replace(/"results":\[.*?\]/, `"results":[${JSON.stringify(ended)}]`),
      );
    });
  });
  await page.reload();
  await button(page, "Open orders (1)").click();
  await button(page, "Amend").click();
  await see(page.getByRole("dialog"), "It is 0.01, of which 0.006 has filled.");
  await field(page, "Total").fill("0.005");
  await button(page, "Save").click();
  await see(page.getByRole("log"), "0.006 had filled, and the rest was cancelled.");
});

test("an outcome that the ledger has forgotten comes from the history, even after signing out", async (context) => {
  const page = await visit(context);
  let hasForgotten = false;
  await page.routeWebSocket(/feeds/, (socket) => {
    socket.connectToServer().onMessage((message) => {
      const { type, id } = JSON.parse(String(message)) as { type: string; id: number };
      const body = { error: { code: "outcome_forgotten" }, retry: "check" };
      if (type !== "result") socket.send(message);
      else if (hasForgotten) socket.send(JSON.stringify({ type, id, status: 410, body }));
    });
  });
  await page.reload();
  const { client } = await signIn(page);
  await button(page, "Stop").click();
  await field(page, "Trigger").fill("900000");
  await buy(page, "0.1");
  await eventually(async () => (await client.account()).orders.length);
  await signOut(page);
  await see(page, /Do not repeat it yet.* Its size was 0.1, and its deadline was .* UTC/);
  hasForgotten = true;
  await see(page.getByRole("log"), "The history shows it as open, with 0 of 0.1 filled.");
  assert.deepEqual(await page.evaluate(() => Object.keys(localStorage)), []);
});

test("an address with an unknown market opens no other market", async (context) => {
  const page = await visit(context, `${cluster.url}/trade/#eth`);
  await eventually(async () => (await page.title()).includes("ETH"));
  await page.goto(`${cluster.url}/trade/#DOGE`);
  await see(page, "No open market has the name");
  assert.equal(await panel(page, "New order").count(), 0);
  await page.getByRole("link", { name: "ETH" }).click();
  await panel(page, "New order").waitFor();
});

test("a lien can be renewed while the venue does not answer", async (context) => {
  const page = await visit(context);
  const { file } = await signIn(page);
  await cluster.shell(await panel(page, "Liens").locator("pre").innerText(), file);
  await page.route(/v1\/(listings|accounts\/\w+)$/, (route) => route.fulfill({ status: 503 }));
  await page.reload();
  await see(page, "Waiting for the venue");
  await see(panel(page, "Liens"), "10,000 SALT");
  assert.match(await resultOf(page, () => button(page, "Renew").click()), /now lasts 7d/);
});

test("names stay text, in the page and in its commands", async (context) => {
  const [page, name] = [await visit(context), "<b>$(id)</b>"];
  await page.route("**/v1/listings", async (route) => {
    const json = (await (await route.fetch()).json()) as { value: Listings };
    const first = json.value.markets[0]!;
    json.value.markets.push({ ...first, market: { ...first.market, id: 9, name } });
    json.value.assets[0]!.asset.name = name;
    await route.fulfill({ json });
  });
  await page.route("**/v1/deployment", async (route) =>
    route.fulfill({ body: (await (await route.fetch()).text()).replace("SALT", name) }),
  );
  await page.reload();
  await page.getByRole("combobox").selectOption(name);
  await see(panel(page, "New order"), name);
  await see(panel(page, "Set up"), "tidewater lock ASSET");
  assert.equal(await page.locator("b").count(), 0);
});

test("a long list and a phone's width cut nothing off, and the chart draws", async (context) => {
  const page = await visit(context);
  const { client } = await signIn(page);
  const low = (0.97 * Number((await client.listings()).markets[0]!.mark)).toFixed(0);
  await Promise.all(
    Array.from({ length: 60 }, () => client.order(orders.limit(0, "buy", "0.001", low))),
  );
  await button(page, "Open orders (60)").click();
  await button(page, "Show more of 60").click();
  await button(page, "Cancel").nth(59).waitFor();
  for (const width of [360, 768, 1_280]) {
    await page.setViewportSize({ width, height: 800 });
    const overflows = page
      .locator("html, :not(.chart) > .content")
      .evaluateAll((all) => all.filter((it) => it.scrollWidth > it.clientWidth).length);
    assert.equal(await overflows, 0, `at ${width}`);
  }
  for (const interval of ["Live", "1d"]) {
    await button(page, interval).click();
    const picture = () =>
      page
        .locator("canvas")
        .first()
        .evaluate((it: HTMLCanvasElement) => it.toDataURL());
    const pictures = new Set<string>();
    await eventually(async () => pictures.add(await picture()).size > 3);
    await panel(page, "Chart").getByText("Not current").waitFor({ state: "hidden" });
  }
  assert.match(
    await resultOf(page, () => button(page, "Cancel all").click()),
    /Cancelled 60 orders/,
  );
});

test("it trades from the trader's own host, and settles an unknown outcome once", async (context) => {
  const gateway = await cluster.gateway("--allow-host", "localhost");
  const config = { gateways: [gateway.url], fingerprint: "0".repeat(64) };
  const host = createServer((request, response) => {
    const name = basename(request.url!) || "index.html";
    if (name === "config.json") return void response.end(`\ufeff${JSON.stringify(config)}`);
    response.setHeader("Content-Type", `text/${name.split(".")[1]?.replace("js", "javascript")}`);
    void readFile(join(PAGE_FOLDER, name)).then((it) => response.end(it));
  });
  context.after(() => host.close());
  await once(host.listen(0, "127.0.0.1"), "listening");
  const page = await visit(context, `http://localhost:${(host.address() as AddressInfo).port}`);
  await see(page, "no gateway has a deployment file with the fingerprint");

  let losesResults = true;
  await page.routeWebSocket(/feeds/, (socket) => {
    socket.connectToServer().onMessage((message) => {
      if (!losesResults || !message.includes('"result"')) socket.send(message);
    });
  });
  await page.clock.install();
  config.fingerprint = cluster.fingerprint;
  await page.reload();
  const { client } = await signIn(page);
  // A held order is taken even while a link or a price is stale.
  await button(page, "Stop").click();
  await field(page, "Trigger").fill("900000");
  await buy(page, "0.1");
  await eventually(async () => (await client.account()).orders.length);
  // It goes on asking by itself, however long that takes.
  await page.clock.fastForward(36_000);
  await see(page, /Do not repeat it yet.* Its size was 0.1, and its deadline was/);
  losesResults = false;
  await see(page, "0.1 is open");
  assert.equal((await client.account()).orders.length, 1);

  // A gateway that changes what a replica has signed is shown as no answer.
  await page.route(/\/read$/, async (route) => {
    const response = await route.fetch();
    const body = (await response.text()).replace(/(equity\\":\\")[^\\]*/, "$1777777");
    await route.fulfill({ response, body });
  });
  await see(panel(page, "Margin"), "no replica signed");
  assert.equal(await page.getByText("777,777").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await eventually(async () => !(await page.getByText("Not current").count()));

  gateway.process.kill("SIGKILL");
  await see(page.getByRole("status"), "reconnecting");
  for (const name of ["Book", "Margin", "Liens"]) await see(panel(page, name), "Not current");
});

test("the commands for a lost device stop it from renewing too", async (context) => {
  const page = await visit(context);
  const { file, client } = await signIn(page);
  await cluster.shell(await panel(page, "Liens").locator("pre").innerText(), file);
  await eventually(() => button(page, "Renew").isEnabled());
  await client.lock("SALT", "100", "30d");
  await see(panel(page, "Liens"), "It outlasts a renewal");
  await see(panel(page, "Liens"), "Free funds: 9,900 SALT");

  await page.locator("summary").click();
  await cluster.shell(await page.locator("details pre").innerText(), file);
  assert.deepEqual(
    [(await client.account()).agents, (await client.collateral()).keepers],
    [[], []],
  );
});

test("a resting order's fill and a stop that finds nothing are told, and kept", async (context) => {
  const page = await visit(context);
  const [{ client }, other] = [await signIn(page), await cluster.trader()];
  const { bids, asks } = await client.book(0, 1);
  const inside = ((+bids[0]!.price + +asks[0]!.price) / 2).toFixed(0);
  await client.order(orders.limit(0, "buy", "0.01", inside));
  await other.client.order(orders.market(0, "sell", "0.01"));
  await see(panel(page, "News"), /Order filled Bought 0.01 BTC at/);

  const trigger = { type: "stop", mark: "1000000" } as const;
  await client.order(orders.market(1, "sell", "1", { reduce_only: true, trigger }));
  await see(panel(page, "News"), /in ETH ended, because there was no position to reduce/);
  await button(page, "Order history").click();
  await see(panel(page, "Activity"), "cancelled, because there was no position to reduce");
  await see(panel(page, "Activity"), /^filled$/);
});

test("a stop that is too large for its account says so when it fires", async (context) => {
  const page = await visit(context);
  const { client } = await signIn(page);
  const trigger = { type: "stop", mark: "1000000" } as const;
  await client.order(orders.market(1, "sell", "100", { trigger }));
  await see(panel(page, "News"), /in ETH ended, because the account lacked the margin for it/);
  await button(page, "Order history").click();
  await see(panel(page, "Activity"), "cancelled, because the account lacked the margin for it");
});

test("the warning comes at the account's own margin call", async (context) => {
  const page = await visit(context);
  const { client, file } = await signIn(page);
  await client.order(orders.market(0, "buy", "0.6"));
  await see(panel(page, "Activity"), "Long 0.6");
  const warning = page.getByRole("alert", { name: "Margin warning" });
  assert.equal(await warning.count(), 0);
  await cluster.shell("tidewater prefer margin-call 5", file);
  await see(warning, "Margin is low");
});

test("a warning and its dialog say when they are not current", async (context) => {
  const page = await visit(context);
  const { client, file } = await signIn(page);
  await client.order(orders.market(0, "buy", "0.6"));
  await cluster.shell("tidewater prefer margin-call 5", file);
  const warning = page.getByRole("alert", { name: "Margin warning" });
  await see(warning, "Margin is low");
  await page.route(/\/query$/, (route) => route.fulfill({ status: 503 }));
  await see(warning, /Not current: .* may have been liquidated since/);
  await button(warning, "Add margin").click();
  await see(page.getByRole("dialog"), "Not current");
});

test("a ledger that is silent is not said to hold no funds", async (context) => {
  const page = await visit(context);
  await signIn(page);
  await page.route(/\/collateral$/, async (route) => {
    const json = (await (await route.fetch()).json()) as Whereabouts;
    json.ledgers[1]!.error = "saltmarsh did not answer";
    await route.fulfill({ json: { ...json, free: [] } });
  });
  await button(page, "Add margin").click();
  await see(page.getByRole("dialog"), "Not current: saltmarsh did not answer");
  assert.equal(await page.getByText("no free funds").count(), 0);
});

test("a doubt about a position's market is told on another market's page", async (context) => {
  const page = await visit(context);
  const { client } = await signIn(page);
  await client.order(orders.market(client.market("ETH"), "buy", "0.1"));
  await page.route(/v1\/listings$/, async (route) => {
    const json = (await (await route.fetch()).json()) as { value: Listings };
    const listed = json.value.markets.find((it) => it.market.name === "ETH")!;
    Object.assign(listed, { doubt: { type: "stale" } });
    await route.fulfill({ json });
  });
  await see(page.getByRole("alert"), "The price of ETH is in doubt");
});

test("each side of a deleveraging is given its own reason", async (context) => {
  const page = await visit(context);
  await signIn(page);
  const fill = { market: 0, kind: "deleverage", size: "-1", price: "9", fee: "0", realised: "0" };
  await page.route(/\/fills\?/, async (route) => {
    const items = [false, true].map((maker, id) => {
      return { id, stamp: 1, event: { type: "fill", fill: { ...fill, maker } } };
    });
    await route.fulfill({ json: { items, next: null, coverage: [] } });
  });
  await page.reload();
  await button(page, "Seized and closed").click();
  await see(panel(page, "Activity"), "because your account could not margin it");
  await see(panel(page, "Activity"), "because a bankrupt account on the other side");
});

test("a lapse is told, and its units come back as free funds", async (context) => {
  const brief = await Cluster.start(["--stale-after", "5s", "--seizure-window", "5s"]);
  const page = await visit(context, `${brief.url}/trade`);
  context.after(() => brief.stop());
  const { key, client } = await brief.trader();
  await openAccount(page, await addressOf(key.publicKey));
  await see(panel(page, "Liens"), "Free funds: 10,000 SALT");
  const lien = await client.lock("SALT", "100", "20s");
  await see(
    panel(page, "News"),
    `100 SALT of lien ${lien.id} no longer counts as margin, and comes back as free funds`,
  );
  await see(panel(page, "Liens"), "Free funds: 10,000 SALT");
});

test("a Close that fills in part says what is still open", async (context) => {
  const page = await visit(context);
  const { client } = await signIn(page);
  await client.order(orders.market(0, "buy", "0.05"));
  await see(panel(page, "Activity"), "Long 0.05");
  // The page's Close is for the size that it shows, so the account is shown with more than it has.
  await page.route(/\/query$/, async (route) => {
    const json = (await (await route.fetch()).json()) as { value: Account };
    json.value.positions = [
      { market: 0, size: "0.08", cost: "8000", unrealised: "0", funding: "0" },
    ];
    await route.fulfill({ json });
  });
  await see(panel(page, "Activity"), "Long 0.08");
  await button(page, "Close").click();
  await see(page.locator(".notice.warn"), /Filled 0.05 .* is still open/);
});

test("a sub-account opens by its key, in its own market, and another opens with the same approval", async (context) => {
  const page = await visit(context);
  const { key, file } = await signIn(page);
  const leave = async () => {
    await page.locator("summary").click();
    await button(page, "Open another account").click();
  };
  await leave();
  await cluster.shell("tidewater lock SALT 500 --sub ETH", file);
  await openAccount(page, await cluster.shell("tidewater sub-account key ETH", file));
  await see(page, "Let this browser trade");
  assert.equal(await page.getByRole("combobox", { name: "Market" }).inputValue(), "ETH");
  await page.getByRole("combobox", { name: "Market" }).selectOption("BTC");
  await field(page, "Size").fill("0.001");
  await see(panel(page, "New order"), /It would be refused: .*ETH/);

  await leave();
  await openAccount(page, await addressOf(key.publicKey));
  await button(page, "Buy BTC").waitFor();
});

test("a price that was picked in the book does not come back with its market", async (context) => {
  const page = await visit(context);
  await page.getByRole("group", { name: "Bids" }).getByRole("button").first().click();
  await field(page, "Price").waitFor();
  for (const name of ["ETH", "BTC"]) {
    await page.getByRole("combobox", { name: "Market" }).selectOption(name);
    await see(panel(page, "New order"), name);
  }
  await sleep(200);
  assert.equal(await field(page, "Price").count(), 0);
});

test("in a crash a phone warns, adds margin within a budget, and accounts for what was taken", async (context) => {
  const page = await visit(context);
  await page.setViewportSize({ width: 360, height: 740 });
  const { client, file } = await signIn(page);
  const sol = client.market("SOL");
  const mark = Number((await client.tickers([sol]))[0]!.listed.mark);
  const fallTo = (share: number) => cluster.run("set-price", "SOL", (share * mark).toFixed(2));
  await client.order(orders.market(sol, "buy", (90_000 / mark).toFixed(0)));
  await client.order(orders.limit(0, "buy", "0.001", "50000"));
  const isInView = async (it: Locator) => {
    const box = (await it.boundingBox())!;
    return box.y >= 0 && box.y + box.height <= 740;
  };

  await page.locator("header").first().scrollIntoViewIfNeeded();
  assert.ok(await isInView(page.locator("header dt", { hasText: "Margin ratio" })));
  await panel(page, "Book").scrollIntoViewIfNeeded();
  await fallTo(0.955);
  const warning = page.getByRole("alert", { name: "Margin warning" });
  await see(warning, /Margin is low. The account is liquidated if it loses \$[\d,.]+ more/);
  assert.ok(await isInView(warning));
  await eventually(async () => (await page.title()).startsWith("Low margin!"));

  await button(warning, "Add margin").click();
  const dialog = page.getByRole("dialog");
  const approval = await dialog.locator("pre").innerText();
  assert.match(approval, /^tidewater keeper approve \w+ SALT=10000$/);
  await cluster.shell(approval.replace("10000", "3000"), file);
  await field(dialog, "Amount").fill("3001");
  await button(dialog, "Lock").click();
  await see(dialog, "The most that this browser can add is 3000");
  await field(dialog, "Amount").fill("3000");
  await button(dialog, "Lock").click();
  await see(page.getByRole("log"), "Locked 3,000 SALT");
  assert.ok((await page.getByRole("log").boundingBox())!.y > 370, "it leaves the mark in view");
  await warning.waitFor({ state: "hidden" });
  assert.equal((await client.accountPart()).margin.credit, "12740");

  // What is taken while the page is closed is told at the next visit.
  const address = page.url();
  await page.goto("about:blank");
  // Without a bid the fund would take the position over, for no fee.
  const { client: bidder } = await cluster.trader();
  await bidder.order(
    orders.limit(sol, "buy", (90_000 / mark).toFixed(0), (0.875 * mark).toFixed(0)),
  );
  await fallTo(0.875);
  await eventually(async () => {
    const { positions, margin } = await client.accountPart();
    return +(positions[0]?.size ?? 0) < 80_000 / mark && +margin.equity > +margin.maintenance;
  });
  await page.goto(address);
  const account = page.getByRole("alert", { name: "Forced by the venue" });
  await see(
    account,
    /Seized: [\d,.]+ SALT. Closed: [\d,.]+ SOL. Orders cancelled: 1. Fees and charges: \$[1-9]/,
  );
  await page.locator("footer").scrollIntoViewIfNeeded();
  assert.ok(await isInView(account));
  await button(account, "See why").click();
  for (const why of [
    /Equity of .* was below/,
    /SALT of lien .*, because equity fell below maintenance margin. It paid \$/,
    /Sold .* SOL at .*, because equity was below maintenance margin.* That realised -\$/,
    /buy order in BTC ended, because the account was being liquidated/,
  ])
    await see(panel(page, "Activity"), why);
  await see(page.locator('[data-label="Seized"] .sell'), /^[\d,]+(\.\d\d?)?$/);
  assert.ok(await page.locator("html").evaluate((it) => it.scrollWidth <= it.clientWidth));
  await client.trade([orders.market(sol, "sell", "1000000", { reduce_only: true })]);
  await button(account, "Got it").click();
  await page.reload();
  await see(panel(page, "Liens"), "Free funds: 7,000 SALT");
  await button(page, "Seized and closed").click();
  await see(panel(page, "Activity"), /Equity of .* was below/);
  assert.equal(await account.count(), 0);
});
