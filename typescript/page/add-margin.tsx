/** The dialog that locks more of the owner's free funds, within the budget of this browser's key. */

import { useEffect, useRef, useState } from "preact/hooks";
import { messageOf } from "../src/errors.js";
import { type Keeper, type Key, decimal, microseconds, millionths } from "../src/index.js";
import { subAccountOf } from "../src/sub-accounts.js";
import { useDesk } from "./desk.js";
import * as format from "./format.js";
import { Field, Figures, shellWord } from "./parts.js";
import { OwnersCommand, keeperCommand } from "./setup.js";

/** The amount that is offered brings equity to this many times maintenance margin, as a keeper's does. */
const TARGET_TIMES = 3;
const TITLE = "Add margin";

export function AddMargin() {
  const [isOpen, setOpen] = useState(false);
  return (
    <>
      <button onClick={() => setOpen(true)}>{TITLE}</button>
      {isOpen && <Dialog onClose={() => setOpen(false)} />}
    </>
  );
}

function whyNoFunds(account: Key | undefined): string {
  return account && subAccountOf(account)
    ? "This sub-account has no free funds. Its parent can lock its own for it with `tidewater lock --sub`, or you can close part of a position."
    : "The account has no free funds to lock. Close part of a position instead.";
}

function Dialog({ onClose }: { onClose: () => void }) {
  const { session, sender, account, collateral, listings, assetName, keeperOf } = useDesk();
  const dialog = useRef<HTMLDialogElement>(null);
  const [chosen, choose] = useState<number>();
  const [typed, setTyped] = useState<string>();
  const [mistake, setMistake] = useState("");
  useEffect(() => dialog.current!.showModal(), []);

  const funds = (collateral.value?.free ?? [])
    .filter((it) => +it.free)
    .map(({ asset, free }) => {
      const keeper = keeperOf(asset);
      const own = keeper?.key === session.agent ? keeper : undefined;
      const most = +free < +(own?.budget ?? 0) ? free : (own?.budget ?? "0");
      return { asset, free, own, most, isKeptByAnother: keeper && !own };
    });
  const from = funds.find((it) => it.asset === chosen) ?? funds.find((it) => +it.most) ?? funds[0];
  const listed = listings.value?.assets.find((it) => it.asset.id === from?.asset);
  const creditEach = Number(listed?.price) * (1 - Number(listed?.asset.haircut));
  const margin = account.value?.margin;
  const wanted = margin && (TARGET_TIMES * +margin.maintenance - +margin.equity) / creditEach;
  // It is worked out once, so that it does not change under the trader's finger.
  const offered = useRef<{ asset?: number; amount: string }>({ amount: "" });
  if (from && offered.current.asset !== from.asset && +from.most) {
    const rounded = wanted && wanted > 0 ? (+wanted.toPrecision(3)).toFixed(6) : "0";
    const amount = +rounded < +from.most ? decimal(millionths(rounded)) : from.most;
    offered.current = { asset: from.asset, amount: +amount ? amount : "" };
  }
  const amount = typed ?? offered.current.amount;

  async function add({ asset, lien_life_max: life }: Keeper, units: string) {
    // A keeper may not touch a lien that outlasts the life which it may give.
    const lien = collateral.value?.liens.findLast(
      (it) =>
        it.asset === asset &&
        it.lien &&
        it.claim?.stage === "backing" &&
        microseconds(it.time_left ?? life) < microseconds(life),
    );
    const { client } = session;
    const { id } = await (lien
      ? client.topUp(lien.id, units, life)
      : client.lock(asset, units, life));
    return `Locked ${format.amount(units)} ${assetName(asset)} in lien ${id}. It is margin as soon as the venue has proof.`;
  }
  const submit = (event: Event) => {
    event.preventDefault();
    try {
      const units = format.parseTyped("Amount", amount, "0.000001");
      if (millionths(units) > millionths(from!.most))
        throw new RangeError(`The most that this browser can add is ${from!.most}`);
      sender.send(TITLE, () => add(from!.own!, units));
      dialog.current!.close();
    } catch (error) {
      setMistake(messageOf(error));
    }
  };
  const trouble =
    account.trouble ??
    collateral.trouble ??
    collateral.value?.ledgers.find((it) => it.error)?.error;
  const name = from && assetName(from.asset);
  return (
    <dialog ref={dialog} aria-label={TITLE} onClose={onClose}>
      <form onSubmit={submit}>
        <h2>{TITLE}</h2>
        {trouble && <p class="note warn">Not current: {trouble}</p>}
        {!from && !trouble && <p>{collateral.value ? whyNoFunds(session.account) : "Loading…"}</p>}
        {funds.length > 1 && (
          <select
            aria-label="Asset"
            value={from!.asset}
            onChange={(event) => (choose(+event.currentTarget.value), setTyped(undefined))}
          >
            {funds.map(({ asset }) => (
              <option key={asset} value={asset}>
                {assetName(asset)}
              </option>
            ))}
          </select>
        )}
        {from && name && (
          <>
            <Figures
              of={{
                "Free funds": `${format.units(from.free)} ${name}`,
                "This browser's budget": `${format.units(from.own?.budget ?? 0)} ${name}`,
              }}
            />
            {+from.most ? (
              <>
                <Field label="Amount" unit={name} value={amount} onInput={setTyped} />
                {mistake && (
                  <p role="alert" class="sell">
                    {mistake}
                  </p>
                )}
                <button class="primary" disabled={sender.isBusy(TITLE)}>
                  Lock
                </button>
              </>
            ) : from.isKeptByAnother ? (
              <>
                <p>
                  Another key is this asset's keeper. To lock these funds, run this where the
                  owner's key is.
                </p>
                <OwnersCommand
                  lines={[`tidewater lock ${shellWord(name)} ${shellWord(from.free, "AMOUNT")}`]}
                />
              </>
            ) : (
              <>
                <p>To let this browser lock these funds, run this where the owner's key is.</p>
                <OwnersCommand lines={[keeperCommand(session.agent, [name], from.free)]} />
              </>
            )}
          </>
        )}
        <button type="button" onClick={() => dialog.current!.close()}>
          Not now
        </button>
      </form>
    </dialog>
  );
}
