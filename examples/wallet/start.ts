// Writes the wallet to dist/, and unless --build-only is set, serves it and opens it in the default browser.

import { execFile } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { buildSite, serveSite } from "./site.ts";

try {
  const { values: flags } = parseArgs({
    options: {
      network: { type: "string", default: process.env.PROOFRELAY_NETWORK ?? "devnet/network.toml" },
      // The browser keeps a wallet per origin, so the default port is fixed.
      port: { type: "string", default: "7080" },
      "build-only": { type: "boolean" },
    },
  });
  const files = await buildSite(readFileSync(flags.network, "utf8"));
  const outputDirectory = join(import.meta.dirname, "dist");
  mkdirSync(outputDirectory, { recursive: true });
  for (const [name, contents] of files) writeFileSync(join(outputDirectory, name), contents);
  console.log(`Wrote the wallet for ${flags.network} to ${outputDirectory}.`);
  if (!flags["build-only"]) {
    const url = `http://127.0.0.1:${((await serveSite(files, Number(flags.port))).address() as AddressInfo).port}/`;
    console.log(`Serving it at ${url} until Ctrl-C.`);
    execFile(process.platform === "darwin" ? "open" : "xdg-open", [url], (error) => error && console.log("Open that URL in a browser."));
  }
} catch (error) {
  console.error(`wallet: ${(error as Error).message}\nUsage: npm run wallet -- [--network FILE] [--port PORT] [--build-only]`);
  process.exitCode = 1;
}
