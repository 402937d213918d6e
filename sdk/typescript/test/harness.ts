// A temporary project that has the packed package installed, and a devnet.

import { execFile } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";
import type * as Package from "../src/index.ts";

export const REPOSITORY_ROOT = join(import.meta.dirname, "../../..");

export async function startDevnet(context: TestContext, devnetFlags: string) {
  const directory = mkdtempSync(join(tmpdir(), "proofrelay-typescript-"));
  const runProgram = async (program: string, programArguments: string[], cwd = directory) =>
    (await promisify(execFile)(program, programArguments, { cwd, env: { ...process.env, PROOFRELAY_NETWORK: "devnet/network.toml" } })).stdout.trim();
  const binary = join(directory, "proofrelay");
  const runCommand = (command: string) => runProgram(binary, command.split(" "));
  const readFile = (name: string) => readFileSync(join(directory, name));
  const writeFile = (name: string, contents: string) => writeFileSync(join(directory, name), contents);

  await runProgram("go", ["build", "-o", binary, "./cmd/proofrelay"], REPOSITORY_ROOT);
  context.after(() => runCommand("devnet down").finally(() => rmSync(directory, { recursive: true })));
  const devnet = JSON.parse(await runCommand(`devnet up --json --base-port 0 ${devnetFlags}`)) as { processes: { name: string; pid: number }[] };
  return { directory, processes: devnet.processes, runProgram, runCommand, readFile, writeFile };
}

export async function createProject(context: TestContext, devnetFlags: string) {
  const devnet = await startDevnet(context, devnetFlags);
  const { directory, runProgram, writeFile } = devnet;
  await runProgram("npm", ["pack", "--ignore-scripts=false", "--pack-destination", directory], join(import.meta.dirname, ".."));
  writeFile("package.json", '{ "type": "module" }');
  const archives = readdirSync(directory).filter((name) => name.endsWith(".tgz"));
  await runProgram("npm", ["install", "--prefix", directory, "--prefer-offline", "--ignore-scripts", "--no-audit", ...archives]);
  writeFile("entry.js", 'export * from "@proofrelay/client";');
  const sdk = (await import(pathToFileURL(join(directory, "entry.js")).href)) as typeof Package;
  return { sdk, ...devnet };
}
