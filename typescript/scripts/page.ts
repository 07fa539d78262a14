/** Builds the trading page. Its files are committed, so that compiling the gateway needs no Node. */

import { existsSync, readFileSync } from "node:fs";
import { basename, join } from "node:path";
import { build } from "esbuild";

const ROOT = join(import.meta.dirname, "..");
export const PAGE_FOLDER = join(ROOT, "../crates/access/dashboard/trade");

/** Each file's content, by its name. */
export async function buildPage(): Promise<Record<string, string>> {
  const { outputFiles, metafile } = await build({
    absWorkingDir: ROOT,
    entryPoints: ["page/main.tsx", "page/style.css", "page/index.html"],
    loader: { ".html": "copy" },
    outdir: PAGE_FOLDER,
    format: "esm",
    bundle: true,
    minify: true,
    metafile: true,
    write: false,
  });
  const packages = Object.keys(metafile.inputs).flatMap(
    (it) => /^node_modules\/((?:@[^/]+\/)?[^/]+)/.exec(it)?.[1] ?? [],
  );
  return {
    ...Object.fromEntries(outputFiles.map((it) => [basename(it.path), it.text])),
    "licenses.txt": [...new Set(packages)].sort().map(licenseOf).join("\n\n"),
  };
}

/** page/notices has what a package's own archive leaves out. */
function licenseOf(name: string): string {
  const files = [
    `page/notices/${name}.txt`,
    `node_modules/${name}/LICENSE`,
    `node_modules/${name}/LICENCE`,
  ]
    .map((it) => join(ROOT, it))
    .filter(existsSync);
  if (!files.length) throw new Error(`${name} has no licence file; add one to page/notices`);
  return [`==== ${name} ====\n`, ...files.map((it) => readFileSync(it, "utf8"))].join("\n");
}
