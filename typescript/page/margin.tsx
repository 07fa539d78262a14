/** The account's margin, and what needs the trader's attention now. */

import type { Account, Claim, ListedAsset, Margin as MarginView } from "../src/index.js";
import { AddMargin } from "./add-margin.js";
import { useDesk } from "./desk.js";
import * as format from "./format.js";
import { Figures, Panel } from "./parts.js";

/** The page warns below this many times maintenance margin, unless the account has a margin call. */
const WARNING_TIMES = 1.5;

export function ratioOf(margin: MarginView | undefined): number | undefined {
  return margin && (+margin.maintenance ? +margin.maintenance / Math.max(+margin.equity, 0) : 0);
}

export function isLow(margin: MarginView | undefined, account: Account | undefined): boolean {
  const times = Number(account?.preferences?.margin_call ?? WARNING_TIMES);
  return !!margin && +margin.maintenance > 0 && +margin.equity < times * +margin.maintenance;
}

export function Margin() {
  const { account, listings } = useDesk();
  const margin = account.value?.margin;
  const ratio = ratioOf(margin);
  return (
    <Panel title="Margin" area="margin" trouble={account.trouble}>
      <Figures
        of={{
          Equity: <strong>{format.dollars(margin?.equity)}</strong>,
          "Credit from liens": format.dollars(margin?.credit),
          Balance: format.dollars(margin?.balance),
          "Free for new risk": format.dollars(margin?.free),
          "Maintenance margin": format.dollars(margin?.maintenance),
          "Margin ratio": format.percent(ratio),
        }}
      />
      <meter
        aria-label="Margin ratio"
        value={Math.min(ratio ?? 0, 1)}
        low={0.5}
        high={0.8}
        optimum={0}
      />
      <p class="buttons">
        <AddMargin />
      </p>
      {margin && +margin.balance < 0 && listings.value && (
        <p class="quiet">
          You owe {format.dollars(format.unsigned(margin.balance))}, which settlement seizes from
          your liens from {format.clockTime(listings.value.next_settlement)} UTC on.
        </p>
      )}
    </Panel>
  );
}

/** The credit that the venue counts against liquidation but does not show, after its own power cut. */
function withheldCredit(
  { asset, amount, stage, credit }: Claim,
  assets: ListedAsset[] = [],
): number {
  const listed = assets.find((it) => it.asset.id === asset);
  if (stage !== "expiring" || +credit || !listed?.price || listed.doubt) return 0;
  return +amount * +listed.price * (1 - +listed.asset.haircut);
}

export function Alerts() {
  const desk = useDesk();
  const [account, assets] = [desk.account.value, desk.listings.value?.assets];
  if (!account) return null;
  const claims = desk.collateral.value?.liens.flatMap((it) => it.claim ?? []) ?? [];
  const expiring = desk.collateral.value?.liens.find(
    ({ claim }) => claim?.stage === "expiring" && !withheldCredit(claim, assets),
  );
  const doubted = desk.listings.value?.markets.filter(
    (it) => it.doubt && account.positions.some(({ market }) => market === it.market.id),
  );
  const { trouble } = desk.account;
  const unheard = claims.find((it) => withheldCredit(it, assets));
  const withheld = claims.reduce((sum, it) => sum + withheldCredit(it, assets), 0);
  const short = +account.margin.maintenance - +account.margin.equity;
  return (
    <>
      {(short > 0 || isLow(account.margin, account)) && (
        <section
          role="alert"
          aria-label="Margin warning"
          class={`banner ${short > 0 ? "sell" : "warn"}`}
        >
          <p>
            {trouble
              ? `Not current: ${trouble}. Margin was low when it was last read, and the account may have been liquidated since.`
              : short <= 0
                ? `Margin is low. The account is liquidated if it loses ${format.dollars(-short)} more.`
                : withheld >= short
                  ? "Equity is shown below maintenance margin. After a power cut of the venue, a lien shows no credit until its ledger answers, but still holds off liquidation."
                  : "Your equity is below maintenance margin. Add collateral, or the account is liquidated."}
          </p>
          <AddMargin />
        </section>
      )}
      {!!doubted?.length && (
        <p role="alert" class="banner warn">
          The price of {doubted.map((it) => it.market.name).join(", ")} is in doubt. Your margin is
          shown at the last mark, and may be far lower.
        </p>
      )}
      {unheard && (
        <p role="alert" class="banner warn">
          Lien {unheard.lien} backs no new risk until the venue hears from its ledger.
        </p>
      )}
      {expiring && (
        <p role="alert" class="banner warn">
          Lien {expiring.id} is expiring, and backs no new risk. Renew it now, or positions that
          depend on it are closed.
        </p>
      )}
    </>
  );
}
