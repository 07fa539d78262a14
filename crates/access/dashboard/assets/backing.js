// The panel on backing: the last short statement that the gateway has verified.

import { get } from "./api.js";
import { amount, badge, decimal, dollars, element, millionths, note, stack, table, time, total, warning, words } from "./parts.js";

const TONES = { backed: "good", deficit: "warn", unproven: "warn", unbacked: "bad" };
const DOUBTS = {
  missing: "the statement has no state of it",
  not_in_file: "the deployment file does not list it",
  frozen: "its link is frozen, so its liens and their claims may have parted",
  under_repair: "its link is being repaired",
  out_of_order: "its states do not bracket the venue's",
  far_apart: "it is over a seizure window past the venue's bound on its height",
  ageing: "the venue is still taking credit off its lapsed claims",
  keys_unconfirmed: "no linked ledger has recent news of it, so its keys may have been retired",
};
/** A statement waits 6 s for a silent ledger, and then leaves it out. */
const STATEMENT_WAIT_MS = 15_000;

let [latest, failure, asking] = [null, null, null];

/** As `GATE_SILENCE` in the rules. */
const SILENCE_MICROS = 300e6;

/** What a ledger's gate has been told of its reserves, if that bears on the verdict. */
async function troubleAtGate({ ledger, name }, assets) {
  const { at, value: gate } = await get(`ledgers/${ledger}/gate`);
  if (!gate) return [];
  const short = gate.books.flatMap(({ asset, owed, reserve }) => {
    const [missing, units] = [millionths(owed) - millionths(reserve), assets.find((it) => it.asset === asset)?.name];
    return missing > 0n ? { verdict: "unbacked", text: `The reserve of ${name} is ${amount(decimal(missing))} ${units} short` } : [];
  });
  const heard = gate.heard.filter((it) => at.stamp - it.heard_at <= SILENCE_MICROS).length;
  const isSilent = gate.heard.length > 1 && gate.progress.cursor > 0 && heard < gate.terms.threshold;
  return isSilent ? [...short, { verdict: "unproven", text: `The signers of the gate of ${name} have gone silent` }] : short;
}

/** Liens back nothing unless their units are backed in turn. */
async function withGates(report) {
  const unread = (it) => [{ verdict: "unproven", text: `${it.name} does not say whether its reserves suffice` }];
  const compared = report.ledgers.filter((it) => it.ledger > 0 && !it.doubt && !it.retired);
  const found = (await Promise.all(compared.map((it) => troubleAtGate(it, report.assets).catch(() => unread(it))))).flat();
  const verdict = found.some((it) => it.verdict === "unbacked") ? "unbacked"
    : found.length && report.verdict === "backed" ? "unproven" : report.verdict;
  return { ...report, verdict, problems: [...report.problems, ...found.map((it) => it.text)] };
}

/** A statement takes a few seconds, so the panel shows the last one while the next is made. */
function refresh() {
  const settle = (report, error) => ([latest, failure, asking] = [report ?? latest, error, null]);
  return (asking ??= get("backing", STATEMENT_WAIT_MS).then(withGates).then(settle, (error) => settle(null, error)));
}

export async function backing(view) {
  const next = refresh();
  if (!latest) await next;
  if (failure) throw failure;
  const { verdict, as_of, ledgers, assets, problems } = latest;
  view.asOf(as_of, "no newer statement has been made");
  const doubts = ledgers.filter((it) => it.doubt).map((it) => `${it.name} was not compared: ${DOUBTS[it.doubt] ?? words(it.doubt)}`);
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
