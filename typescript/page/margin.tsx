/** The account's margin, and what needs the trader's attention now. */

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

export function Alerts() {
  const account = useDesk().account.value;
  if (!account) return null;
  const expiring = account.claims.find((it) => it.stage === "expiring");
  const isWithheld = account.claims.some((it) => it.stage === "expiring" && +it.credit === 0);
  return (
    <>
      {+account.margin.equity < +account.margin.maintenance && (
        <p role="alert" class="banner sell">
          {isWithheld
            ? "Equity is shown below maintenance margin. After a power cut of the venue, a lien shows no credit until its ledger answers, but still holds off liquidation."
            : "Your equity is below maintenance margin. Add collateral, or the account is liquidated."}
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
