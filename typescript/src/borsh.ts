/** Encoders from the API's JSON to Borsh. Each refuses a value that it would have to change. */

import { type Bytes, fromHex } from "./values.js";

export type Encoder<T> = (value: T, out: number[]) => void;
type Fields<T> = { [Name in keyof Required<T>]: Encoder<T[Name]> };
type Variants<T extends { type: string }> = {
  [Variant in T as Variant["type"]]: [tag: number, fields: Fields<Omit<Variant, "type">>];
};

export function encode<T>(domain: string, encoder: Encoder<T>, value: T): Bytes {
  const out = [...new TextEncoder().encode(domain), 0];
  encoder(value, out);
  return new Uint8Array(out);
}

export function integer<T>(
  bits: number,
  isSigned: boolean,
  read: (value: T) => bigint,
): Encoder<T> {
  const most = 2n ** BigInt(bits - Number(isSigned)) - 1n;
  const least = isSigned ? -most - 1n : 0n;
  return (value, out) => {
    let rest = read(value);
    if (rest < least || rest > most) throw new RangeError(`${String(value)} is out of range`);
    // Nearly every value fits a double, whose arithmetic is far quicker.
    let small = Number(rest);
    if (Number.isSafeInteger(small)) {
      for (let bit = 0; bit < bits; bit += 8, small = Math.floor(small / 256))
        out.push(small & 255);
    } else {
      for (let bit = 0; bit < bits; bit += 8, rest >>= 8n) out.push(Number(rest & 255n));
    }
  };
}

function whole(value: number): bigint {
  if (!Number.isSafeInteger(value)) throw new RangeError(`${value} is not a whole number`);
  return BigInt(value);
}

export const u8 = integer(8, false, whole);
export const u16 = integer(16, false, whole);
export const u32 = integer(32, false, whole);
export const u64 = integer(64, false, whole);

export const bool: Encoder<boolean | undefined> = (value, out) => out.push(value ? 1 : 0);

export const text: Encoder<string> = (value, out) => {
  const bytes = new TextEncoder().encode(value);
  u32(bytes.length, out);
  for (const byte of bytes) out.push(byte);
};

export function hex(length: number): Encoder<string> {
  return (value, out) => out.push(...fromHex(value, length));
}

export function optional<T>(item: Encoder<T>): Encoder<T | null | undefined> {
  return (value, out) => {
    bool(value != null, out);
    if (value != null) item(value, out);
  };
}

export function list<T>(item: Encoder<T>): Encoder<T[]> {
  return (values, out) => {
    u32(values.length, out);
    for (const value of values) item(value, out);
  };
}

/** A misspelt field, such as `reduceOnly`, is refused and never left out. */
export function record<T extends object>(fields: Fields<T>): Encoder<T> {
  const pairs = Object.entries(fields) as [keyof T, Encoder<T[keyof T]>][];
  const names = new Set(Object.keys(fields));
  return (value, out) => {
    for (const name in value)
      if (!names.has(name)) throw new TypeError(`there is no field "${name}"`);
    for (const [name, encode] of pairs) encode(value[name], out);
  };
}

export function choice<T extends { type: string }>(variants: Variants<T>): Encoder<T> {
  const encoders = new Map<string, Encoder<{ type: string }>>();
  for (const [type, [tag, fields]] of Object.entries(
    variants as Record<string, [number, object]>,
  )) {
    encoders.set(type, record({ type: (_, out) => out.push(tag), ...fields }));
  }
  return (value, out) => {
    const encoder = encoders.get(value.type);
    if (!encoder)
      throw new RangeError(`"${value.type}" is not one of ${[...encoders.keys()].join(", ")}`);
    encoder(value, out);
  };
}
