import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { delimiter, join } from "node:path";
import type { TestContext } from "node:test";
import { type Browser, chromium } from "playwright-core";

const BROWSER_NAMES = ["chromium", "chromium-browser", "google-chrome"];

/** Without Chromium it skips the test, except in CI. */
export async function launchBrowser(context: TestContext): Promise<Browser | undefined> {
  const directories = (process.env.PATH ?? "").split(delimiter);
  const executablePath = BROWSER_NAMES.flatMap((name) => directories.map((directory) => join(directory, name))).find(existsSync);
  if (!executablePath) {
    assert.notEqual(process.env.CI, "true", "Chromium is not on PATH");
    context.skip("Chromium is not on PATH");
    return undefined;
  }
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  context.after(() => browser.close());
  return browser;
}

/** Serves the modules from an origin of their own, under a policy that forbids eval, and returns the default export of /main.js in Chromium. */
export async function runInBrowser(context: TestContext, modules: Record<string, string | undefined>): Promise<unknown> {
  const browser = await launchBrowser(context);
  if (!browser) return undefined;
  const server = createServer(({ url = "" }, response) => {
    const policy = "default-src 'self'; connect-src http://127.0.0.1:* ws://127.0.0.1:*";
    response.writeHead(200, { "Content-Type": modules[url] ? "text/javascript" : "text/html", "Content-Security-Policy": policy });
    response.end(modules[url] ?? "<!doctype html>");
  }).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  return page.evaluate('import("/main.js").then((module) => module.default)');
}
