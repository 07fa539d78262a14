/** Choosing an account, and having its owner approve this browser's key from a terminal. */

import { useState } from "preact/hooks";
import { messageOf } from "../src/errors.js";
import { subAccountOf } from "../src/sub-accounts.js";
import { useDesk } from "./desk.js";
import * as format from "./format.js";
import { Shell, shellWord } from "./parts.js";

function agentCommand(key: string): string {
  return `tidewater agent ${key} --life 7days`;
}

/** With no budget, a keeper can only renew. */
export function keeperCommand(key: string, assets: string[], budget = "0"): string {
  const budgets = assets.map((it) => `${shellWord(it)}=${shellWord(budget, "AMOUNT")}`);
  return `tidewater keeper approve ${key} ${budgets.join(" ")}`;
}

/** What `--sub` calls the open account, if it is a sub-account. */
function useSubAccountName(): string | undefined {
  const { session, marketOf } = useDesk();
  const sub = session.account && subAccountOf(session.account);
  if (!sub) return undefined;
  if (sub.market === undefined) return String(sub.number);
  return `${shellWord(marketOf(sub.market)?.name ?? "", "MARKET")}:${sub.number}`;
}

/** Commands that the owner runs for the open account. */
export function OwnersCommand({ lines }: { lines: string[] }) {
  const sub = useSubAccountName();
  return <Shell lines={lines.map((it) => (sub ? `${it} --sub ${sub}` : it))} />;
}

export function Setup() {
  const { session, account, approvedUntil } = useDesk();
  if (!session.account) return <Welcome />;
  if (!account.value || approvedUntil) return null;
  const isEmpty = !account.value.claims.length && !Number(account.value.margin.cash);
  return (
    <section class="setup" aria-label="Set up">
      <div>
        <h2>Let this browser trade</h2>
        <p>
          {isEmpty && "The venue holds nothing for this account, so lock some collateral first. "}
          Run this where the owner's key is. The browser can then place orders, but never move
          funds.
        </p>
        <OwnersCommand lines={[agentCommand(session.agent)]} />
      </div>
    </section>
  );
}

function Welcome() {
  const { session } = useDesk();
  const [name, setName] = useState("");
  const [mistake, setMistake] = useState("");
  const asset = shellWord(session.client.deployment.asset?.[0]?.name ?? "");
  const open = (event: Event) => {
    event.preventDefault();
    session.open(name).catch((error) => setMistake(messageOf(error)));
  };
  // The faucet works only on a local cluster, so on any other the rest is not run.
  const lines = [
    "tidewater keys new",
    `tidewater faucet ${asset} 20000 && tidewater lock ${asset} 10000 &&`,
    `${agentCommand(session.agent)} &&`,
    keeperCommand(session.agent, [asset], "10000"),
    "tidewater keys show --json",
  ];
  return (
    <section class="setup" aria-label="Set up">
      <div>
        <h2>New, on a local cluster?</h2>
        <p>
          Paste this into a terminal beside <code>tidewater up</code>. It gives you play money,
          approves this browser, and prints your address.
        </p>
        <Shell lines={lines} />
      </div>
      <form onSubmit={open}>
        <h2>Open your account</h2>
        <p>
          <code>tidewater keys show</code> prints its address. Your own key never comes here: this
          browser signs with one that cannot be copied out.
        </p>
        <input
          aria-label="Address"
          placeholder="tw…"
          required
          autocomplete="off"
          spellcheck={false}
          onInput={(event) => setName(event.currentTarget.value)}
        />
        <button class="primary">Open account</button>
        {mistake && (
          <p role="alert" class="sell">
            {mistake}
          </p>
        )}
      </form>
    </section>
  );
}

export function AccountMenu() {
  const { session, approvedUntil, collateral, assetName } = useDesk();
  const sub = useSubAccountName();
  if (!session.account) return null;
  const kept = collateral.value?.keepers.filter((it) => it.key === session.agent) ?? [];
  const revocations = [
    ...(approvedUntil ? [`tidewater agent ${session.agent} --revoke`] : []),
    ...kept.map((it) => `tidewater keeper revoke ${shellWord(assetName(it.asset))}`),
  ];
  return (
    <details class="menu">
      <summary aria-label="Account">
        tw{session.account.slice(0, 6)}…{sub && `, sub-account ${sub}`}
      </summary>
      <div>
        <p>
          Account <code>{session.account}</code>
        </p>
        {approvedUntil && <p>This browser may trade until {format.dateTime(approvedUntil)}.</p>}
        {revocations.length > 0 && (
          <>
            <p>Keep this, to stop it from elsewhere if you lose the device:</p>
            <OwnersCommand lines={revocations} />
          </>
        )}
        <button onClick={() => void session.leave()}>Open another account</button>
        <button onClick={() => void session.signOut()}>
          Sign out and delete this browser's key
        </button>
      </div>
    </details>
  );
}
