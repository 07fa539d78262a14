/** Reads a large account for `python/tests/test_large_accounts.py`, which counts what crosses its path. */

import { readFile } from "node:fs/promises";
import { type Account, Client, SecretKey, orders } from "../src/index.js";

const [url, fingerprint, file, task] = process.argv.slice(2) as [string, string, string, string];
const key = await SecretKey.fromSeed(await readFile(file, "utf8"));
const client = await Client.connect(url, { key, fingerprint });
const errors: string[] = [];
const snapshot = (brief: boolean) =>
  new Promise<Account>((resolve) =>
    client.subscribe(
      { type: "account", account: key.publicKey },
      {
        brief,
        snapshot: (view) => resolve(view.value as Account),
        error: (error) => errors.push(error.message),
      },
    ),
  );

if (task === "whole") {
  let [isRead, commands] = [false, 0];
  const reading = snapshot(false).finally(() => (isRead = true));
  for (; !isRead; commands++) await client.trade([orders.cancel(0)]);
  console.log(JSON.stringify({ orders: (await reading).orders.length, commands, errors }));
} else {
  const [brief, part, preview, tickers] = await Promise.all([
    snapshot(true),
    client.accountPart({ orders: { limit: 10 } }),
    client.preview([orders.cancel(0)], { brief: true }),
    client.tickers(),
  ]);
  const listed = [brief, part, preview.after].map((it) => it.orders.length);
  console.log(JSON.stringify({ orders: listed, tickers: tickers.length, errors }));
}
client.close();
