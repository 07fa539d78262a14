/**
 * A command in words, for whoever must approve it.
 *
 * They are read back from the bytes that would be signed. Each action's fields below are in the order
 * of their encoding.
 */

import { signingBytes } from "./encoding.js";
import { addressOf } from "./keys.js";
import type { Command } from "./schema.js";
import { type Bytes, decimal, toHex } from "./values.js";

type Kind = "asset" | "market";
type Listed = Partial<Record<Kind, { id: number; name: string }[]>>;
/** A deployment file is one. */
export type KnownNames = Listed & { later?: Listed };

const DOMAIN = "tidewater/command/1\0";
const LAST_DATE = 253_402_300_799n;
const UNITS = { d: 86_400_000_000n, h: 3_600_000_000n, m: 60_000_000n, s: 1_000_000n, us: 1n };

class Fields {
  #at = 0;

  constructor(
    private readonly bytes: Bytes,
    private readonly names: KnownNames,
  ) {}

  get isDone(): boolean {
    return this.#at === this.bytes.length;
  }

  take(count: number): Bytes {
    if (this.#at + count > this.bytes.length) throw new RangeError("the command is cut short");
    return this.bytes.slice(this.#at, (this.#at += count));
  }

  unsigned(size: number): bigint {
    return this.take(size).reduceRight((sum, it) => (sum << 8n) | BigInt(it), 0n);
  }

  signed(size: number): bigint {
    return BigInt.asIntN(8 * size, this.unsigned(size));
  }

  named(kind: Kind): string {
    const id = Number(this.unsigned(2));
    const listed = [...(this.names[kind] ?? []), ...(this.names.later?.[kind] ?? [])];
    const name = listed.find((it) => it.id === id)?.name;
    return name ? `${name} (${kind} ${id})` : `${kind} ${id}`;
  }
}

/** An address takes a hash, which Web Crypto gives only later. */
type Text = string | Promise<string>;
type Lines = (fields: Fields) => Text[];

function duration(fields: Fields): string {
  let rest = fields.unsigned(8);
  const parts = Object.entries(UNITS).flatMap(([unit, size]) => {
    const count = rest / size;
    rest %= size;
    return count ? [`${count}${unit}`] : [];
  });
  return parts.join(" ") || "0s";
}

/** Whoever drew up the command chose this text, so it must not pass for other lines. */
function quoted(fields: Fields): string {
  const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
  const text = decoder.decode(fields.take(Number(fields.unsigned(4))));
  return `"${text.replace(/[^ -~]|["\\]/gu, (it) => `\\u{${it.codePointAt(0)!.toString(16)}}`)}"`;
}

const all =
  (...parts: Lines[]): Lines =>
  (it) =>
    parts.flatMap((part) => part(it));
const titled = (title: string, ...parts: Lines[]) => all(() => [title], ...parts);
const unlessAbsent =
  (label: string, absent: string, present: Lines): Lines =>
  (it) =>
    it.unsigned(1) ? present(it) : [`  ${label}: ${absent}`];
const oneOf =
  (...variants: Lines[]): Lines =>
  (it) =>
    (variants[Number(it.unsigned(1))] ?? neverSaved)(it);

/** With `absent`, the field is optional. */
function line(value: (fields: Fields) => Text): (label: string, absent?: string) => Lines {
  return (label, absent) => {
    const present: Lines = (it) => [
      Promise.resolve(value(it)).then((text) => `  ${label}: ${text}`),
    ];
    return absent ? unlessAbsent(label, absent, present) : present;
  };
}

function each(...parts: Lines[]): Lines {
  return (it) => {
    const lines = [];
    for (let left = it.unsigned(4); left; left--) lines.push(...all(...parts)(it));
    return lines;
  };
}

function neverSaved(): never {
  throw new RangeError("only a command that can be saved is put in words");
}

const key = line((it) => addressOf(toHex(it.take(32))));
const amount = line((it) => decimal(it.unsigned(8)));
const dollars = line((it) => decimal(it.signed(16)));
const rate = line((it) => decimal(it.signed(8)));
const number = line((it) => String(it.unsigned(8)));
const flag = line((it) => (it.unsigned(1) ? "yes" : "no"));
const [span, text] = [line(duration), line(quoted)];

function actions(): Lines {
  const asset = line((it) => it.named("asset"))("Asset");
  const market = line((it) => it.named("market"))("Market");
  const lien = line((it) => `${it.unsigned(2)}-${it.unsigned(8)}`)("Lien");
  const [units, life, own] = [amount("Amount"), span("Life"), key("Account", "the signer's")];
  const spare = amount("Amount", "all that the margin can spare");
  const seized = dollars("Most dollars seized", "no limit");
  const [stops, usual] = ["none, which stops it", "the default"];
  const upkeep = [
    titled("Lock free funds", asset, units, life),
    titled("Add to a lien", lien, units, span("Life", "unchanged")),
    titled("Extend a lien", lien, life),
  ];
  const keeper = all(key("Keeper"), life, span("Longest life of a lien"), amount("Budget"));
  const preference = oneOf(
    titled("Initial margin", market, rate("Rate", usual)),
    titled("Margin call", rate("Level", usual)),
    titled("Seize first", unlessAbsent("Asset", usual, asset)),
  );
  const redemption = all(number("Redemption"), key("Owner"), asset, units, text("To"));
  const call = titled("A call", text("Call"));
  const used = all(
    number("Slot"),
    unlessAbsent("Redemption", "none", redemption),
    flag("Succeeded"),
  );
  const item = oneOf(
    titled("A deposit", asset, text("To"), units, text("Reference")),
    titled("A slot was used", used, text("Reference")),
    call,
  );
  const report = all(
    ...["Restore", "After", "Up to"].map((it) => number(it)),
    text("Mark"),
    flag("At the end"),
    each(item),
    each(titled("A reserve", asset, amount("Held"), amount("Payable", "no limit"))),
  );
  const purpose = oneOf(titled("It is empty"), titled("It pays", redemption), call);
  const leftFree = span("Life", "none, so it is left free");
  const action: Lines = oneOf(
    titled("Mint new units", asset, each(key("To"), units)),
    titled("Transfer free funds", asset, key("To"), units),
    ...upkeep,
    titled("Release collateral", lien, spare),
    titled("Give free funds to the insurance fund", asset, units),
    neverSaved,
    titled("Take cash out of the venue", asset, dollars("Dollars"), rate("Largest cut")),
    titled("Set the dead-man's switch", own, span("Cancel after", "never")),
    titled("Let an agent trade", key("Agent"), span("Life", stops)),
    ...[neverSaved, neverSaved, neverSaved],
    titled("Release collateral", lien, spare, seized, span("Reach the venue within", usual)),
    titled("Pay a debt from a lien", lien, dollars("Most dollars", "all that is owed")),
    titled("Replace the keeper", asset, unlessAbsent("Keeper", stops, keeper)),
    titled("As a keeper", key("Owner"), oneOf(...upkeep)),
    neverSaved,
    titled("For a sub-account", key("Account"), (it) => action(it)),
    titled("For a sub-account, from its parent's funds", key("Account"), oneOf(...upkeep)),
    titled("Move collateral", lien, key("To"), spare, leftFree, seized),
    titled("Move cash", key("From"), key("To"), dollars("Dollars")),
    titled("Make a choice", own, preference),
    neverSaved,
    titled("Report to a gate", report),
    titled("Withdraw free funds", asset, units, text("To"), amount("Highest fee")),
    titled("Endorse a gate's slot", number("Slot"), purpose, text("Signature")),
    titled("Burn free funds for a short reserve", asset, units),
  );
  return action;
}

/**
 * What a signature on a command, or on the bytes that a signer is given, would stand for. `names`
 * should be a trusted deployment file. Without it, assets have numbers.
 */
export async function describe(command: Command | Bytes, names: KnownNames = {}): Promise<string> {
  const fields = new Fields(command instanceof Uint8Array ? command : signingBytes(command), names);
  if (String.fromCharCode(...fields.take(DOMAIN.length)) !== DOMAIN)
    throw new RangeError("these bytes are no command");
  const [deployment, ledger] = [toHex(fields.take(16)), fields.unsigned(2)];
  const [signer, request] = [toHex(fields.take(32)), toHex(fields.take(16))];
  const [deadline, lines] = [fields.unsigned(8), actions()(fields)];
  if (!fields.isDone) throw new RangeError("bytes follow the command's end");
  const seconds = deadline / 1_000_000n;
  const date = () => new Date(Number(seconds) * 1_000).toISOString().replace(".000", "");
  return [
    ...(await Promise.all(lines.map((it) => Promise.resolve(it)))),
    `Signer: ${await addressOf(signer)}`,
    `Ledger: ${ledger} of deployment ${deployment}`,
    `Request: ${request}`,
    `Until: ${seconds <= LAST_DATE ? date() : deadline}`,
  ].join("\n");
}
