/** Each lien with its time left, first to expire first. */

import { type LienWhereabouts, microseconds } from "../src/index.js";
import { useDesk } from "./desk.js";
import * as format from "./format.js";
import { Panel, Table } from "./parts.js";
import { OwnersCommand, keeperCommand } from "./setup.js";

function Stage({ claim, link_fresh, in_flight }: LienWhereabouts) {
  if (!claim) return <span class="badge">not proven</span>;
  if (link_fresh === false) return <span class="badge warn">link stale</span>;
  if (in_flight?.extension) return <span class="badge warn">renewing</span>;
  const tone = { pending: "", backing: "buy", expiring: "warn", lapsed: "sell" }[claim.stage];
  return <span class={`badge ${tone}`}>{claim.stage}</span>;
}

export function Liens() {
  const { session, sender, collateral, assetName: nameOf, keeperOf } = useDesk();
  const { value } = collateral;
  const liens = value?.liens
    .map((it) => ({ ...it, left: Number(microseconds(it.time_left ?? "0s")) }))
    .sort((a, b) => a.left - b.left);
  const unkept = [...new Set(liens?.map((it) => it.asset))].filter((it) => !keeperOf(it));
  const overdue = liens?.filter((it) => it.claim?.stage === "expiring" && !it.in_flight?.extension);
  const neglected = [...new Set(overdue?.map((it) => it.asset))].filter(
    (it) => (keeperOf(it)?.key ?? session.agent) !== session.agent,
  );
  const silent = value?.ledgers.filter((it) => it.error).map((it) => `${it.name} did not answer`);
  const free = value?.free
    .filter((it) => +it.free)
    .map((it) => `${format.units(it.free)} ${nameOf(it.asset)}`);

  const renewal = ({ id, asset, lien, left }: LienWhereabouts & { left: number }) => {
    const [keeper, title] = [keeperOf(asset), `Renew lien ${id}`];
    // An asset has one keeper, so approving this browser would stop the other.
    if (keeper && keeper.key !== session.agent)
      return <span class="quiet">Another key is its keeper</span>;
    if (keeper && left > microseconds(keeper.lien_life_max))
      return <span class="quiet">It outlasts a renewal</span>;
    const renew = async () => {
      await session.client.extend(id, keeper!.lien_life_max);
      return `It now lasts ${format.duration(keeper!.lien_life_max)}.`;
    };
    return (
      <button
        disabled={!keeper || !lien || sender.isBusy(title)}
        onClick={() => sender.send(title, renew)}
      >
        Renew
      </button>
    );
  };
  return (
    <Panel title="Liens" area="liens" trouble={collateral.trouble ?? silent?.join(", ")}>
      <Table
        rows={liens}
        id={(it) => it.id}
        whenEmpty={silent?.length ? "Not known" : "No liens"}
        columns={{
          Lien: (it) => it.id,
          Locked: (it) => `${format.units(it.lien?.remaining)} ${nameOf(it.asset)}`,
          Seized: ({ lien }) => (
            <span class={Number(lien?.seized) ? "sell" : undefined}>
              {format.units(lien?.seized)}
            </span>
          ),
          Credit: (it) => format.dollars(it.claim?.credit),
          Stage: (it) => (value?.ledgers[0]?.at ? <Stage {...it} /> : format.NONE),
          "Renew within": (it) => format.duration(it.renew_within),
          "Expires in": (it) => format.duration(it.time_left),
          "Returns within": (it) => format.duration(it.time_to_end),
          "": renewal,
        }}
      />
      {value && (
        <p class="note">
          Free funds: {free?.join(", ") || (silent?.length ? "not known" : "none")}
        </p>
      )}
      {unkept.length > 0 && !silent?.length && (
        <div class="note">
          <p>
            To renew from here, run this where the owner's key is. It allows renewals and nothing
            else.
          </p>
          <OwnersCommand lines={[keeperCommand(session.agent, unkept.map(nameOf))]} />
        </div>
      )}
      {neglected.length > 0 && (
        <div class="note warn">
          <p>
            Its keeper has not renewed a lien in time. To replace that keeper with this browser, run
            this.
          </p>
          <OwnersCommand lines={[keeperCommand(session.agent, neglected.map(nameOf))]} />
        </div>
      )}
    </Panel>
  );
}
