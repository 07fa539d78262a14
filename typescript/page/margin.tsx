/** The account's margin, and what needs the trader's attention now. */

import type { Claim, ListedAsset } from "../src/index.js";
import { useDesk } from "./desk.js";
import * as format from "./format.js";
import { Figures, Panel } from "./parts.js";

export function Margin() {
  const { account, listings } = useDesk();
  const margin = account.value?.margin;
  const ratio =
    margin && (+margin.maintenance ? +margin.maintenance / Math.max(+margin.equity, 0) : 0);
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
  const expiring = claims.find((it) => it.stage === "expiring" && !withheldCredit(it, assets));
  const unheard = claims.find((it) => withheldCredit(it, assets));
  const withheld = claims.reduce((sum, it) => sum + withheldCredit(it, assets), 0);
  const short = +account.margin.maintenance - +account.margin.equity;
  return (
    <>
      {short > 0 && (
        <p role="alert" class="banner sell">
          {withheld >= short
            ? "Equity is shown below maintenance margin. After a power cut of the venue, a lien shows no credit until its ledger answers, but still holds off liquidation."
            : "Your equity is below maintenance margin. Add collateral, or the account is liquidated."}
        </p>
      )}
      {unheard && (
        <p role="alert" class="banner warn">
          Lien {unheard.lien} backs no new risk until the venue hears from its ledger.
        </p>
      )}
      {expiring && (
        <p role="alert" class="banner warn">
          Lien {expiring.lien} is expiring, and backs no new risk. Renew it, or positions that
          depend on it are closed.
        </p>
      )}
    </>
  );
}
