/** Rewrites src/schema.ts from the debug build's gateway. */

import { writeFile } from "node:fs/promises";
import { Cluster } from "../test/cluster.js";
import { SCHEMA_FILE, schemaOf } from "./schema.js";

const cluster = await Cluster.start();
try {
  await writeFile(SCHEMA_FILE, await schemaOf(cluster.url));
} finally {
  await cluster.stop();
}
