/** One HTTP request to one gateway. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { attempt } from "../src/http.js";

test(
  "a stalled answer ends although garbage is collected",
  { timeout: 120_000 },
  async (context) => {
    const server = createServer((_, response) => {
      response.writeHead(200, { "content-type": "application/json" }).write("{");
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    setFlagsFromString("--expose-gc");
    const collecting = setInterval(runInNewContext("() => gc()") as () => void, 500);
    context.after(() => {
      clearInterval(collecting);
      server.close().closeAllConnections();
    });
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    await assert.rejects(attempt(url, new Request(url)), /did not answer/);
  },
);
