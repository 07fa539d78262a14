/** Numbers as people read and type them. Intl formats a decimal string exactly. */

import { type Market, type Span, decimal, millionths } from "../src/index.js";

type Value = string | number | null | undefined;
export const NONE = "–";

function formatter(options: Intl.NumberFormatOptions): (value: Value) => string {
  const format = new Intl.NumberFormat("en-US", options);
  return (value) => (value == null ? NONE : format.format(value as Intl.StringNumericLiteral));
}

export const amount = formatter({ maximumFractionDigits: 6 });
/** Of collateral: to two places, or to three digits if that shows more. */
export const units = formatter({
  maximumFractionDigits: 2,
  maximumSignificantDigits: 3,
  roundingPriority: "morePrecision",
});
export const dollars = formatter({ style: "currency", currency: "USD", signDisplay: "negative" });
export const gain = formatter({ style: "currency", currency: "USD", signDisplay: "exceptZero" });
export const percent = formatter({ style: "percent", maximumSignificantDigits: 3 });

const TO_PLACES = [0, 1, 2, 3, 4, 5, 6].map((it) =>
  formatter({ minimumFractionDigits: it, maximumFractionDigits: it }),
);

export function placesOf(step: string): number {
  return step.split(".")[1]?.length ?? 0;
}

export function price(value: Value, market: Market | undefined): string {
  return market ? TO_PLACES[placesOf(market.tick)]!(value) : amount(value);
}

export function size(value: Value, market: Market): string {
  return TO_PLACES[placesOf(market.lot)]!(value);
}

/** Keeps a duration's three largest units, down to seconds. */
export function duration(span: Span | null | undefined): string {
  if (!span) return NONE;
  const parts = span.split(" ").filter((it) => !/[mu]s$/.test(it));
  return parts.slice(0, 3).join(" ").replace(/days?/, "d") || "0s";
}

export function clockTime(stamp: number): string {
  return new Date(stamp / 1_000).toLocaleTimeString("en-GB", { timeZone: "UTC" });
}

export function dateTime(stamp: number): string {
  return new Date(stamp / 1_000).toLocaleString("en-GB", {
    dateStyle: "medium",
    timeStyle: "long",
    timeZone: "UTC",
  });
}

export function words(code: string): string {
  return code.replaceAll("_", " ");
}

export function unsigned(value: string): string {
  return value.replace("-", "");
}

/** The class that colours a signed value. */
export function toneOf(value: string): string {
  return Number(value) < 0 ? "sell" : Number(value) > 0 ? "buy" : "";
}

/** A typed number as the API's decimal. "1,000" is refused, since some people mean 1 by it. */
export function parseTyped(label: string, typed: string, step: string): string {
  let text = typed.trim().replace(/^\$/, "");
  if (/^\d{1,3}(,\d{3})+\.\d*$/.test(text)) text = text.replaceAll(",", "");
  if (!/^(\d+\.?\d*|\.\d+)$/.test(text)) {
    throw new RangeError(`${label} must be a number with a point and no commas, such as 1250.5`);
  }
  const isTooFine = /\.\d{6}0*[1-9]/.test(text);
  const value = isTooFine ? 0n : millionths(`0${text}`.replace(/\.$/, ""));
  if (!value || value % millionths(step)) {
    throw new RangeError(`${label} must be a positive multiple of ${step}`);
  }
  return decimal(value);
}
