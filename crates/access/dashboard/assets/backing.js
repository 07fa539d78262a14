// The panel on backing: the last short statement that the gateway has verified.

import { get } from "./api.js";
import { badge, dollars, element, note, stack, table, time, total, warning, words } from "./parts.js";

const TONES = { backed: "good", deficit: "warn", unproven: "warn", unbacked: "bad" };
/** A statement waits 6 s for a silent ledger, and then leaves it out. */
const STATEMENT_WAIT_MS = 15_000;

let [latest, failure, asking] = [null, null, null];

/** A statement takes a few seconds, so the panel shows the last one while the next is made. */
function refresh() {
  const settle = (report, error) => ([latest, failure, asking] = [report ?? latest, error, null]);
  return (asking ??= get("backing", STATEMENT_WAIT_MS).then(settle, (error) => settle(null, error)));
}

export async function backing(view) {
  const next = refresh();
  if (!latest) await next;
  if (failure) throw failure;
  const { verdict, as_of, ledgers, assets, problems } = latest;
  view.asOf(as_of, "no newer statement has been made");
  const doubts = ledgers.filter((it) => it.doubt).map((it) => `${it.name} was not compared: ${words(it.doubt)}`);
  return stack(
    element("p", {}, badge(verdict, TONES[verdict]), ` as of ${time(as_of)}`),
    ...[...problems, ...doubts].map(warning),
    table(assets, {
      "Asset": (it) => it.name,
      "Credit": (it) => dollars(it.credit),
      "For units": (it) => total(it.credited),
      "Proven locked": (it) => total(it.backed),
    }, { view }),
    note("These totals are signed by each ledger, and checked by this gateway. To check every lien yourself, run ",
      element("code", {}, "tidewater backing --full"), "."),
  );
}
