/** Replaces a maker's quotes again and again, for `bench/quoting/run.py`, which says what its arguments are. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { Client, SecretKey, orders } from "../src/index.js";

const [url, fingerprint, file, ...numbers] = process.argv.slice(2) as [string, string, string];
const [markets, levels, rounds] = numbers.map(Number) as [number, number, number];
const key = await SecretKey.fromSeed(await readFile(file, "utf8"));
const client = await Client.connect(url, { key, fingerprint });
const ids = (await client.listings()).markets.slice(0, markets).map((it) => it.market.id);
const perBatch = Math.floor(100 / (1 + 2 * levels));

function quotes(market: number, round: number) {
  const all = [orders.cancelAll(market)];
  for (let level = 0; level < levels; level++) {
    const away = (10 + 20 * level + ((round + market) % 20)) / 100;
    all.push(orders.limit(market, "buy", "10", (100 - away).toFixed(2), { type: "post_only" }));
    all.push(orders.limit(market, "sell", "10", (100 + away).toFixed(2), { type: "post_only" }));
  }
  return all;
}

for (let round = 0; round < rounds; round++) {
  const [began, sent] = [performance.now(), Array<ReturnType<Client["trade"]>>()];
  for (let at = 0; at < ids.length; at += perBatch)
    sent.push(client.trade(ids.slice(at, at + perBatch).flatMap((it) => quotes(it, round))));
  assert.ok((await Promise.all(sent)).flat().every((it) => it.type !== "refused"));
  console.log(performance.now() - began);
}
client.close();
