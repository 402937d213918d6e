// A temporary project that has the packed package installed, and a devnet.

import { execFile } from "node:child_process";
import { cpSync, mkdtempSync, readdirSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import type { TestContext } from "node:test";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";
import type * as Package from "../src/index.ts";

export const REPOSITORY_ROOT = join(import.meta.dirname, "../../..");

/** flags are those of `devnet up`, or with genesisFlags those of testdata/startdevnet. */
export async function startDevnet(context: TestContext, flags: string | { genesisFlags: string }) {
  const directory = mkdtempSync(join(tmpdir(), "proofrelay-typescript-"));
  const runProgram = async (program: string, programArguments: string[], cwd = directory) =>
    (await promisify(execFile)(program, programArguments, { cwd, env: { ...process.env, PROOFRELAY_NETWORK: "devnet/network.toml" } })).stdout.trim();
  const sharedBinary = process.env.PROOFRELAY_TEST_EXECUTABLE;
  const binary = sharedBinary ?? join(directory, "proofrelay");
  const runCommand = (command: string) => runProgram(binary, command.split(" "));
  const readFile = (name: string) => readFileSync(join(directory, name));
  const writeFile = (name: string, contents: string) => writeFileSync(join(directory, name), contents);

  if (!sharedBinary) await runProgram("go", ["build", "-o", binary, "./cmd/proofrelay"], REPOSITORY_ROOT);
  context.after(() => runCommand("devnet down").finally(() => rmSync(directory, { recursive: true })));
  if (typeof flags !== "string") {
    const starter = ["run", "./sdk/typescript/test/testdata/startdevnet", "-directory", join(directory, "devnet"), "-executable", binary];
    await runProgram("go", [...starter, ...flags.genesisFlags.split(" ")], REPOSITORY_ROOT);
  }
  const command = typeof flags === "string" ? `devnet up --json --base-port 0 ${flags}` : "devnet status --json";
  const devnet = JSON.parse(await runCommand(command)) as { processes: { name: string; pid: number }[] };
  return { directory, binary, processes: devnet.processes, runProgram, runCommand, readFile, writeFile };
}

export async function createProject(context: TestContext, devnetFlags: string) {
  const devnet = await startDevnet(context, devnetFlags);
  const { directory, runProgram, writeFile } = devnet;
  // Packing writes dist, so concurrent test files each pack their own copy.
  const packageDirectory = join(directory, "workspace/sdk/typescript");
  cpSync(join(import.meta.dirname, ".."), packageDirectory, { recursive: true, filter: (path) => !["dist", "test"].includes(basename(path)) });
  for (const name of ["node_modules", "tsconfig.json"]) symlinkSync(join(REPOSITORY_ROOT, name), join(directory, "workspace", name));
  await runProgram("npm", ["pack", "--ignore-scripts=false", "--pack-destination", directory], packageDirectory);
  writeFile("package.json", '{ "type": "module" }');
  const archives = readdirSync(directory).filter((name) => name.endsWith(".tgz"));
  await runProgram("npm", ["install", "--prefix", directory, "--prefer-offline", "--ignore-scripts", "--no-audit", ...archives]);
  writeFile("entry.js", 'export * from "@proofrelay/client";');
  const sdk = (await import(pathToFileURL(join(directory, "entry.js")).href)) as typeof Package;
  /** Compiles the code block of the README at blockIndex, and returns the path of the result. */
  const compileExample = async (blockIndex: number) => {
    const readme = readFileSync(join(import.meta.dirname, "../README.md"), "utf8");
    writeFile("example.ts", [...readme.matchAll(/```ts\n(.*?)```/gs)][blockIndex][1]);
    const modules = join(REPOSITORY_ROOT, "node_modules");
    await runProgram(join(modules, ".bin/tsc"), ["--strict", "--module", "nodenext", "--typeRoots", join(modules, "@types"), "--types", "node", "example.ts"]);
    return join(directory, "example.js");
  };
  return { sdk, compileExample, ...devnet };
}
