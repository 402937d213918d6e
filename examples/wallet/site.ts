// Builds the wallet's static files for one network, and serves them locally.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type Server } from "node:http";
import { extname, join } from "node:path";
import { build } from "esbuild";
import { type Network, parseNetwork } from "../../sdk/typescript/src/index.ts";

const CONTENT_TYPES: Record<string, string> = { ".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml" };

/** Returns the contents of each file by name. The network file is part of the script, so no gateway can replace it. */
export async function buildSite(networkText: string): Promise<Map<string, string>> {
  const policy = buildPolicy(parseNetwork(networkText));
  const readSource = (name: string) => readFileSync(join(import.meta.dirname, "src", name), "utf8");
  const { outputFiles } = await build({
    entryPoints: [join(import.meta.dirname, "src/main.ts")],
    define: { NETWORK_TEXT: JSON.stringify(networkText) },
    bundle: true,
    format: "esm",
    minify: true,
    write: false,
  });
  return new Map([
    ["index.html", readSource("index.html").replace("CONTENT_SECURITY_POLICY", () => policy)],
    ["style.css", readSource("style.css")],
    ["icon.svg", readSource("icon.svg")],
    ["main.js", outputFiles[0].text],
  ]);
}

/** The page may run only its own script, and connect only to the network's endpoints. */
function buildPolicy({ gateways, ledgers }: Network): string {
  const gatewayUrls = gateways.flatMap((operator) => operator.split(" "));
  const urls = [...gatewayUrls, ...ledgers.flatMap(({ endpoints, archives = [] }) => [...endpoints, ...archives])].map((url) => new URL(url));
  if (urls.some(({ username, password }) => username || password)) throw new Error("the network file has a URL with credentials, which the page would publish");
  const invalid = urls.find(({ hostname }) => !/^[\w.-]+$/.test(hostname));
  if (invalid) throw new Error(`a content security policy cannot name the host ${invalid.hostname}; use a DNS name or an IPv4 address`);
  const origins = new Set([...urls.map(({ origin }) => origin), ...gatewayUrls.map((url) => new URL(url).origin.replace(/^http/, "ws"))]);
  const ownFiles = "script-src 'self'; style-src 'self'; img-src 'self'";
  return `default-src 'none'; ${ownFiles}; connect-src ${[...origins].join(" ")}; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'`;
}

/** Listens on a loopback port, or on a free one if port is 0. */
export async function serveSite(files: Map<string, string>, port: number): Promise<Server> {
  const server = createServer(({ url = "" }, response) => {
    const name = url.split("?")[0].slice(1) || "index.html";
    const contents = files.get(name);
    if (contents === undefined) return response.writeHead(404).end();
    const headers = { "Content-Security-Policy": "frame-ancestors 'none'", "X-Content-Type-Options": "nosniff", "Cache-Control": "no-cache" };
    return response.writeHead(200, { ...headers, "Content-Type": `${CONTENT_TYPES[extname(name)]}; charset=utf-8` }).end(contents);
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  return server;
}
