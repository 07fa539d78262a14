/** A real local cluster, as `tidewater up` starts it. */

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { Client, type Options, Refused, SecretKey } from "../src/index.js";
import { sleep } from "../src/time.js";

export const PROGRAM = resolve(
  process.env.TIDEWATER_PROGRAM ?? join(import.meta.dirname, "../../target/debug/tidewater"),
);

export async function eventually<T>(probe: () => T | Promise<T>): Promise<NonNullable<T>> {
  for (const givesUp = performance.now() + 120_000; performance.now() < givesUp; await sleep(50)) {
    const found = await probe();
    if (found) return found;
  }
  assert.fail(`it never happened: ${probe.toString()}`);
}

/** Repeats a call that pays a debt, since units that were just locked pay none until the next report. */
export function onceReported<T>(call: () => Promise<T>): Promise<NonNullable<T>> {
  return eventually(async () => {
    try {
      return await call();
    } catch (error) {
      if (error instanceof Refused && error.code === "prices_stale") return undefined;
      throw error;
    }
  });
}

async function firstResult(child: ChildProcess): Promise<Record<string, string>> {
  for await (const line of createInterface(child.stdout!))
    return JSON.parse(line) as Record<string, string>;
  assert.fail(`${child.spawnargs.join(" ")} did not start`);
}

export class Cluster {
  url = "";
  fingerprint = "";
  readonly #processes: ChildProcess[] = [];
  readonly #clients: Client[] = [];
  readonly #where: { cwd: string; env: NodeJS.ProcessEnv };

  private constructor(readonly folder: string) {
    this.#where = { cwd: folder, env: { ...process.env, XDG_STATE_HOME: folder } };
  }

  /** By default its links and prices outlast a busy machine's pauses, so a test sends each order once. */
  static async start(options = ["--stale-after", "60s"]): Promise<Cluster> {
    const cluster = new Cluster(await mkdtemp(join(tmpdir(), "tidewater-")));
    const up = cluster.spawn("up", "--ledgers", "1", "--relays", "1", ...options);
    cluster.url = (await firstResult(up)).http!;
    cluster.fingerprint = (await cluster.run("init", "fingerprint")).fingerprint!;
    await cluster.shell(`keys=tidewater-data/keys/operator-tidewater
      tidewater operator propose --ledger tidewater --key $keys-0.key --out change terms price_age_max=60s
      for it in 1 2; do tidewater operator sign change --key $keys-$it.key; done
      tidewater operator submit change`);
    const reader = await cluster.client();
    await eventually(async () => {
      const { markets, assets } = await reader.listings();
      const books = await Promise.all(markets.map((it) => reader.book(it.market.id)));
      const isQuoted = books.every((it) => it.bids.length && it.asks.length);
      return isQuoted && [...markets, ...assets].every((it) => it.fresh);
    });
    return cluster;
  }

  /** Runs a command until the cluster stops. */
  spawn(...words: string[]): ChildProcess {
    const child = spawn(PROGRAM, ["--json", ...words], {
      ...this.#where,
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.#processes.push(child);
    return child;
  }

  /** Starts another gateway. */
  async gateway(...options: string[]): Promise<{ url: string; process: ChildProcess }> {
    const probe = createServer().listen(0, "127.0.0.1");
    await once(probe, "listening");
    const address = `127.0.0.1:${(probe.address() as AddressInfo).port}`;
    await once(probe.close(), "close");
    const [url, process] = [
      `http://${address}`,
      this.spawn("gateway", "--http", address, ...options),
    ];
    await eventually(() =>
      fetch(`${url}/ready`).then(
        (it) => it.ok,
        () => false,
      ),
    );
    return { url, process };
  }

  async run(...words: string[]): Promise<Record<string, string>> {
    const { stdout } = await promisify(execFile)(PROGRAM, ["--json", ...words], this.#where);
    return JSON.parse(stdout) as Record<string, string>;
  }

  /** Runs lines as if they were pasted into a terminal. */
  async shell(lines: string, keyFile = "trader.key"): Promise<string> {
    const env = { ...this.#where.env, PROGRAM, TIDEWATER_KEY: keyFile };
    const script = `tidewater() { "$PROGRAM" "$@"; }\n${lines}`;
    return (await promisify(execFile)("sh", ["-ec", script], { ...this.#where, env })).stdout;
  }

  async client(options: Options = {}, urls = [this.url]): Promise<Client> {
    const client = await Client.connect(urls, {
      fingerprint: this.fingerprint,
      orderDeadline: "10s",
      ...options,
    });
    this.#clients.push(client);
    return client;
  }

  /** A new account with 10,000 SALT locked, and as much free. */
  async trader(): Promise<{ key: SecretKey; file: string; client: Client; lien: string }> {
    const file = join(this.folder, `${crypto.randomUUID()}.key`);
    await this.run("keys", "new", "--key", file);
    await this.run("faucet", "SALT", "20000", "--key", file);
    const key = await SecretKey.fromSeed(await readFile(file, "utf8"));
    const client = await this.client({ key });
    const lien = await client.lock("SALT", "10000", "24h");
    await eventually(async () => Number((await client.account()).margin.free) > 0);
    return { key, file, client, lien: lien.id };
  }

  async stop(): Promise<void> {
    for (const client of this.#clients) client.close();
    await Promise.all(this.#processes.filter((it) => it.kill()).map((it) => once(it, "exit")));
    await rm(this.folder, { recursive: true });
  }
}
