/** What this browser keeps for a deployment: its own key, and the name of the account that it shows. */

import { del, get, update } from "idb-keyval";
import { Client, SecretKey, publicKey } from "../src/index.js";
import type { Key } from "../src/index.js";
import { subAccountOf } from "../src/sub-accounts.js";
import { Unsettled } from "./unsettled.js";

interface Config {
  gateways: string[];
  fingerprint?: string;
  trustsGateway?: boolean;
}

type StoredKey = Pick<SecretKey, "handle" | "publicKey">;

export interface Session {
  client: Client;
  /** The public half of this browser's key. */
  agent: Key;
  /** The keys that it has deleted by signing out. */
  formerAgents: Key[];
  account?: Key;
  unsettled: Unsettled;
  /** Shows the account with this key or address. */
  open(name: string): Promise<void>;
  /** Stops showing the account. The key stays, with whatever accounts have approved it. */
  leave(): Promise<void>;
  /** Deletes this browser's key. */
  signOut(): Promise<void>;
}

export async function openSession(): Promise<Session> {
  if (!isSecureContext) throw new Error("it must be served over HTTPS, or from this machine");
  // A static host may send no header that forbids frames, in which another site could steer clicks.
  if (window.top !== window) throw new Error("it does not run in a frame");
  const { gateways, fingerprint, trustsGateway = false } = await readConfig();
  const urls = gateways.map((it) => new URL(it, location.href).href);
  // A person is waiting. This still outlasts a command's deadline.
  const options = { fingerprint, trustsGateway, patience: "12s" };
  const { id } = (await Client.connect(urls, options)).deployment;
  const [keySlot, accountSlot] = [`tidewater/${id}/key`, `tidewater/${id}/account`];
  const [key, account] = await Promise.all([storedKey(keySlot), get<Key>(accountSlot)]);

  const formerSlot = `tidewater/${id}/former-keys`;
  const formerAgents = (await get<Key[]>(formerSlot)) ?? [];

  const tabs = new BroadcastChannel(accountSlot);
  tabs.onmessage = () => location.reload();
  const reloadAllTabs = () => {
    tabs.postMessage(null);
    location.reload();
  };
  const unsettled = new Unsettled(`tidewater/${id}/unsettled`);
  const beforeSending = unsettled.keep.bind(unsettled);
  return {
    client: await Client.connect(urls, { ...options, key, account, beforeSending }),
    unsettled,
    agent: key.publicKey,
    formerAgents,
    account,
    async open(name) {
      const owner = await accountNamed(name, key.publicKey);
      await update(accountSlot, () => owner);
      reloadAllTabs();
    },
    async leave() {
      await del(accountSlot);
      reloadAllTabs();
    },
    async signOut() {
      await update<Key[]>(formerSlot, (known = []) => [...known, key.publicKey]);
      await Promise.all([del(keySlot), del(accountSlot)]);
      reloadAllTabs();
    },
  };
}

/**
 * A secret key is 64 hex digits too, and one pasted by mistake would be sent to the gateway. A
 * sub-account's key shows what it is.
 */
async function accountNamed(name: string, agent: Key): Promise<Key> {
  const digits = name.trim().toLowerCase();
  if (/^[0-9a-f]{64}$/.test(digits) && subAccountOf(digits)) return digits;
  const [address] = /\btw[0-9a-f]+\b/i.exec(name) ?? [];
  if (!address) {
    throw new Error(
      "Give the address that starts with tw, from “tidewater keys show --json”. Never paste a key file here.",
    );
  }
  const owner = await publicKey(address);
  if (owner === agent) throw new Error("That is this browser's key. Give the owner's address.");
  return owner;
}

async function readConfig(): Promise<Config> {
  const response = await fetch("config.json", { cache: "no-cache" });
  if (!response.ok) throw new Error("there is no config.json beside it");
  const config = (await response.json().catch((error: Error) => {
    throw new Error(`config.json is not JSON: ${error.message}`);
  })) as Config | null;
  if (!Array.isArray(config?.gateways)) throw new Error('config.json needs a list of "gateways"');
  return config;
}

/** Two tabs that start together get the same key, since `update` is one transaction. */
async function storedKey(slot: string): Promise<SecretKey> {
  let key: StoredKey = await SecretKey.generate();
  await update<StoredKey>(slot, (stored) => (key = stored ?? key));
  return new SecretKey(key.handle, key.publicKey);
}
