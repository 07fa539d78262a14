import { mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { PAGE_FOLDER, buildPage } from "./page.js";

await mkdir(PAGE_FOLDER, { recursive: true });
for (const [name, content] of Object.entries(await buildPage()))
  await writeFile(join(PAGE_FOLDER, name), content);
