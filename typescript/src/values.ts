/** The API's decimals, durations and hex. Nothing here rounds. */

export type Bytes = Uint8Array<ArrayBuffer>;

const SECOND = 1_000_000n;
const MICROSECONDS: Record<string, bigint> = {
  us: 1n,
  ms: 1_000n,
  s: SECOND,
  m: 60n * SECOND,
  h: 3_600n * SECOND,
  d: 86_400n * SECOND,
  day: 86_400n * SECOND,
  month: 2_630_016n * SECOND,
  year: 31_557_600n * SECOND,
};
const HEX = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));
const DURATION_PART = /(\d+) *(?:(day|month|year)s?|(us|ms|[smhd])) */gy;

/** `"1.5"` gives `1500000n`. */
export function millionths(text: string): bigint {
  if (typeof text !== "string") throw new TypeError(`${String(text)} must be a decimal string`);
  const [, whole, fraction = ""] = /^(-?\d+)(?:\.(\d{1,6})0*)?$/.exec(text) ?? [];
  if (!whole) throw new RangeError(`"${text}" is not a plain number with at most six decimals`);
  return BigInt(whole + fraction.padEnd(6, "0"));
}

/** `1500000n` gives `"1.5"`. */
export function decimal(millionths: bigint): string {
  if (millionths < 0n) return `-${decimal(-millionths)}`;
  const digits = millionths.toString().padStart(7, "0");
  return `${digits.slice(0, -6)}.${digits.slice(-6)}`.replace(/\.?0*$/, "");
}

/** `"1m 30s"` gives `90000000n`. */
export function microseconds(duration: string): bigint {
  let total = 0n;
  const text = String(duration).trim();
  const rest = text.replace(DURATION_PART, (_, count: string, long?: string, short?: string) => {
    total += BigInt(count) * MICROSECONDS[long ?? short!]!;
    return "";
  });
  if (rest || !text) throw new RangeError(`"${text}" is not a duration such as 250ms or 2h 30m`);
  return total;
}

export function fromHex(text: string, length: number): Bytes {
  if (text?.length !== 2 * length || /[^0-9a-f]/i.test(text)) {
    throw new RangeError(`"${text}" is not ${2 * length} hex digits`);
  }
  const bytes = new Uint8Array(length);
  for (let at = 0; at < length; at++) bytes[at] = parseInt(text.slice(2 * at, 2 * at + 2), 16);
  return bytes;
}

export function toHex(bytes: Bytes | ArrayBuffer): string {
  let text = "";
  for (const byte of new Uint8Array(bytes)) text += HEX[byte];
  return text;
}

export function joined(parts: Uint8Array[]): Bytes {
  const all = new Uint8Array(parts.reduce((sum, it) => sum + it.length, 0));
  parts.reduce((at, it) => (all.set(it, at), at + it.length), 0);
  return all;
}

export function randomHex(bytes: number): string {
  return toHex(crypto.getRandomValues(new Uint8Array(bytes)));
}
