// Past blocks from archives, on a ledger that began at protocol version 3, changed its validator set and sealed its old blocks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as delay } from "node:timers/promises";
import { deflateRawSync, inflateRawSync } from "node:zlib";
import { hex } from "@scure/base";
import { build } from "esbuild";
import { hashBlockLeaf } from "../src/accumulator.ts";
import { Reader } from "../src/codec.ts";
import { computeBlockHash, decodeHeader } from "../src/header.ts";
import * as sdk from "../src/index.ts";
import { EVENT } from "../src/transfer-proof.ts";
import { callUnary } from "../src/transport.ts";
import { runInBrowser } from "./browser.ts";
import { startDevnet } from "./harness.ts";

const MIRROR_URL = "http://mirror.invalid";
const FIRST_SEGMENT = "segments/000000/000000000001.segment";
/** A memo of this length makes the writer compress a block's sends. */
const MEMO = "order 7 ".repeat(30);

/** Returns the contents of a mirror's file, or undefined if it is missing. */
type Mirror = (name: string) => Promise<Buffer | undefined>;

function createMirror(url: string): Mirror {
  return async (name) => {
    const response = await fetch(`${url}/${name}`);
    return response.ok ? Buffer.from(await response.arrayBuffer()) : undefined;
  };
}

/** Returns a client whose endpoints serve only the latest state and, with endpointFiles, those files of their archives. */
function createClient(network: sdk.Network, mirrors: Mirror[], endpointFiles = /^$/): sdk.Client {
  const respond: typeof fetch = async (input, options) => {
    const url = input as string;
    if (/GetBlockEvents|GetStatement|GetTransferProof|WatchTransaction|GetHeader/.test(url)) return Response.json({ code: "out_of_range" }, { status: 400 });
    if (url.includes("/archive/") && !endpointFiles.test(url)) return new Response(null, { status: 404 });
    if (!url.startsWith(MIRROR_URL)) return fetch(url, options);
    const [, index, ...parts] = new URL(url).pathname.split("/");
    const contents = await mirrors[Number(index)](parts.join("/"));
    const [firstOffset, lastOffset] = (options?.headers as { Range: string }).Range.split(/[=-]/).slice(1).map(Number);
    return contents ? new Response(Uint8Array.from(contents.subarray(firstOffset, lastOffset + 1)), { status: 206 }) : new Response(null, { status: 404 });
  };
  const archives = mirrors.map((_, index) => `${MIRROR_URL}/${index}`);
  return new sdk.Client({ ...network, ledgers: [{ ...network.ledgers[0], archives }, network.ledgers[1]] }, { fetch: respond, useValidators: false });
}

await test("history from archives", { timeout: 600_000 }, async (context) => {
  const otherDevnet = await startDevnet(context, { genesisFlags: "-block-interval 300ms" });
  const { runCommand, readFile } = await startDevnet(context, { genesisFlags: "-version 3 -block-interval 100ms" });
  const { signal } = context;
  const readNetwork = () => sdk.parseNetwork(readFile("devnet/network.toml").toString());
  const network = readNetwork();
  const archiveUrl = `${network.gateways[0]}/kestrel/archive`;
  const [alice, bob] = ["alice", "bob"].map((name) => sdk.parseKeyFile(readFile(`devnet/keys/${name}.key`).toString()));
  const receiver = sdk.getAddress("kestrel", bob.publicKey);
  const client = new sdk.Client(network);
  const waitForHeight = async (height: bigint) => {
    const url = `${network.gateways[0]}/kestrel/proofrelay.v1.LedgerService/WaitForBlock`;
    const request = { afterHeight: String(height - 1n), waitMs: 3000 };
    while (BigInt((await callUnary(url, request, { fetch, signal })).height as string) < height) signal.throwIfAborted();
  };
  const governKestrel = async (name: string, flags = "") => {
    await runCommand(`governance propose ${name} --ledger kestrel --output ${name}.toml ${flags}`.trim());
    await runCommand(`governance approve ${name}.toml --key devnet/kestrel/validator/0/validator.key --output ${name}.approval`);
    await runCommand(`governance submit ${name}.toml ${name}.approval`);
    // A proposal applies within three blocks of its execution.
    await waitForHeight((await client.getBalances(receiver, { signal })).height + 5n);
  };
  const sendDeposits = async (amount: bigint) => {
    const transactions = await Promise.all([1, 2, 3, 4].map(() => client.signSend(alice, { receiver, denom: "uusd", amount, memo: MEMO })));
    await client.submitTransactions(transactions);
    const statuses = await Promise.all(transactions.map((signed) => client.submitAndWait(signed, { signal })));
    const heights = statuses.map(({ included }) => included?.height ?? 0n).sort((first, second) => Number(first - second));
    return { signed: transactions[0], status: statuses[0], firstHeight: heights[0], lastHeight: heights[3] };
  };

  const old = await sendDeposits(1n);
  await governKestrel("upgrade");
  await governKestrel("seal-history", `--archive ${archiveUrl}`);
  const recent = await sendDeposits(2n);
  const transfer = await client.signTransfer(alice, { receiver: sdk.getAddress("osprey", bob.publicKey), denom: "uusd", amount: 3n });
  const transferStatus = await client.submitAndWait(transfer, { signal });
  const unsubmitted = await client.signSend(alice, { receiver, denom: "uusd", amount: 4n, validityMs: 200 });
  await governKestrel("validators", `--add ${hex.encode(sdk.parseKeyFile(readFile("devnet/kestrel/validator/0/validator.key").toString()).publicKey)}:77`);
  await runCommand("network refresh");
  const [refreshed, osprey] = readNetwork().ledgers;
  const laterNetwork: sdk.Network = { ...network, ledgers: [{ ...refreshed, validators: refreshed.checkpoint?.validators ?? [] }, osprey] };
  await waitForHeight(((recent.lastHeight + 127n) / 128n) * 128n + 4n);

  /** Rejects with the first failure that the follower would outlast, as the cause. */
  const listDeposits = async (follower: sdk.Client, options: sdk.FollowOptions = {}) => {
    const onFailure = (cause: Error) => {
      throw new Error(`the follower retries after ${cause.name}`, { cause });
    };
    const deposits: sdk.Deposit[] = [];
    for await (const page of follower.followDeposits(receiver, { firstHeight: 1n, onFailure, signal, ...options })) {
      deposits.push(...page.deposits);
      if (page.nextHeight > recent.lastHeight) break;
    }
    return deposits;
  };
  const expected = await listDeposits(client, { onFailure: undefined });
  const listRecent = (follower: sdk.Client) => listDeposits(follower, { firstHeight: recent.firstHeight });
  const withSeal = createMirror(archiveUrl);
  const intact: Mirror = (name) => (name.startsWith("seals/") ? Promise.resolve(undefined) : withSeal(name));
  const RETRY_MESSAGE = /retries after ArchiveUnavailableError/;

  await context.test("a mirror replaces the endpoints, also for a network file that pins a later set", async () => {
    assert.deepEqual(expected.map(({ amount, memo }) => [amount, memo]), [1n, 1n, 1n, 1n, 2n, 2n, 2n, 2n].map((amount) => [amount, MEMO]));
    for (const file of [network, laterNetwork]) assert.deepEqual(await listDeposits(createClient(file, [intact], /accumulator/)), expected);
  });

  await context.test("a network file that pins a later set verifies the old headers of the API", async () => {
    for (const trustIndex of [false, true]) assert.deepEqual((await listDeposits(new sdk.Client(laterNetwork), { trustIndex, onFailure: undefined })).toSorted(compareIds), expected.toSorted(compareIds));
    assert.deepEqual(await new sdk.Client(laterNetwork).getStatus(transfer), transferStatus);
  });

  await context.test("parent hashes replace the files of the accumulator", async () => {
    const withoutHashes: Mirror = (name) => (name.endsWith(".hashes") ? Promise.resolve(undefined) : intact(name));
    assert.deepEqual(await listDeposits(createClient(laterNetwork, [withoutHashes], /segments/)), expected);
  });

  await context.test("a scan proves the states that no index has", async () => {
    const wallet = createClient(laterNetwork, [intact], /accumulator/);
    assert.deepEqual(await wallet.getStatus(old.signed), old.status);
    assert.deepEqual(await wallet.wait(transfer, { signal }), transferStatus);
    assert.equal((await wallet.getStatus(unsubmitted)).state, "not_included");
  });

  const otherNetwork = createMirror(`${sdk.parseNetwork(otherDevnet.readFile("devnet/network.toml").toString()).gateways[0]}/kestrel/archive`);
  const editSegments = (edit: (contents: Buffer) => Buffer | undefined): Mirror => async (name) => {
    const contents = await intact(name);
    return contents && name.startsWith("segments/") ? edit(contents) : contents;
  };
  const hasHeight = (segment: Buffer, height: bigint) => (segment.readBigUInt64BE(8) - 1n) / 128n === (height - 1n) / 128n;
  const getEntryOffset = (height: bigint) => 16 + 16 * (Number(height - 1n) % 128);
  /** Edits the segment that has the first recent deposit, given the parts of that block's record. */
  const editRecord = (edit: (record: { contents: Buffer; head: Buffer; bodies: Buffer; offset: number }) => Buffer | undefined) =>
    editSegments((contents) => {
      if (!hasHeight(contents, recent.firstHeight)) return contents;
      const entry = contents.subarray(getEntryOffset(recent.firstHeight));
      const offset = Number(entry.readBigUInt64BE());
      const bodiesOffset = offset + entry.readUInt32BE(8);
      return edit({ contents, offset, head: contents.subarray(offset, bodiesOffset), bodies: contents.subarray(bodiesOffset, bodiesOffset + entry.readUInt32BE(12)) }) ?? contents;
    });
  const faultyMirrors: Record<string, Mirror> = {
    "a missing segment": editSegments(() => undefined),
    "a missing block": editRecord(({ contents }) => contents.fill(0, getEntryOffset(recent.firstHeight), getEntryOffset(recent.firstHeight) + 16)),
    "a truncated table": editSegments((contents) => contents.subarray(0, 100)),
    "a truncated record": editRecord(({ contents, offset, head }) => contents.subarray(0, offset + head.length + 1)),
    "a swapped segment": async (name) => {
      if (name !== FIRST_SEGMENT) return intact(name.startsWith("segments/") ? FIRST_SEGMENT : name);
      return (await intact("segments/000000/000000000129.partial")) ?? intact("segments/000000/000000000129.segment");
    },
    "a swapped block": editRecord(({ contents }) => {
      const otherOffset = getEntryOffset(recent.firstHeight + 1n);
      contents.copy(contents, getEntryOffset(recent.firstHeight), otherOffset, otherOffset + 16);
      return contents;
    }),
    "damaged bodies": editRecord(({ bodies }) => void bodies.fill(7)),
    "a forged memo": editRecord((record) => {
      const { stored, bodySize } = findSends(record);
      const body = stored.length === bodySize ? stored : inflateRawSync(stored);
      body[body.length - 1] ^= 1;
      if (body !== stored) deflateRawSync(body, { level: 9 }).copy(stored);
      return undefined;
    }),
    "a hidden event": editRecord((record) => void (findSends(record).entry[0] = EVENT.blockSummary)),
    "another ledger": createMirror(`${network.gateways[0]}/osprey/archive`),
    "another network": otherNetwork,
  };
  for (const [fault, mirror] of Object.entries(faultyMirrors)) {
    await context.test(`a mirror with ${fault} gives one retryable error, and a second mirror the deposits`, async () => {
      await assert.rejects(listRecent(createClient(laterNetwork, [mirror], /accumulator/)), RETRY_MESSAGE);
      assert.deepEqual(await listRecent(createClient(laterNetwork, [mirror, intact], /accumulator/)), expected.slice(4));
    });
  }

  await context.test("a consistent block that the ledger did not finalize is refused, also with matching hashes", async () => {
    let hashes = { genuine: Buffer.alloc(0), forged: Buffer.alloc(0) };
    const forgeBlock = editRecord(({ head }) => {
      const reader = new Reader(head);
      reader.readUint();
      const header = decodeHeader(reader.readBytes());
      const [genuineLeaf, genuineHash] = [hashBlockLeaf(header), computeBlockHash(header)];
      header.consensus.getBytes(14)[0] ^= 1; // proposer_address
      head.set(computeBlockHash(header), head.indexOf(genuineHash));
      hashes = { genuine: Buffer.from(genuineLeaf), forged: Buffer.from(hashBlockLeaf(header)) };
      return undefined;
    });
    const forgeHashes: Mirror = async (name) => {
      const contents = await forgeBlock(name);
      if (name === "accumulator/0/000000.hashes") contents?.set(hashes.forged, contents.indexOf(hashes.genuine));
      return contents;
    };
    for (const mirror of [forgeBlock, forgeHashes]) {
      await assert.rejects(listRecent(createClient(laterNetwork, [mirror], /accumulator/)), ({ cause }: Error) => /the accumulator's leaf of block/.test(String(cause)));
    }
  });

  await context.test("only a block from before the accumulator counts as pruned, and only while no mirror fails", async () => {
    const empty: Mirror = () => Promise.resolve(undefined);
    const failing: Mirror = () => Promise.reject(new TypeError("fetch failed"));
    await assert.rejects(listDeposits(createClient(network, [empty])), { name: "UnavailableError", message: /out_of_range/ });
    await assert.rejects(createClient(network, [empty]).wait(old.signed, { signal }), sdk.HistoryPrunedError);
    await assert.rejects(listDeposits(createClient(network, [failing])), RETRY_MESSAGE);
    await assert.rejects(createClient(network, [failing]).getStatus(old.signed), sdk.ArchiveUnavailableError);
    await assert.rejects(listRecent(createClient(network, [])), RETRY_MESSAGE);
  });

  await context.test("a seal verifies an old block without the blocks after it", async () => {
    const gapHeight = old.lastHeight + 2n;
    const withGap = editSegments((contents) => (hasHeight(contents, gapHeight) ? contents.fill(0, getEntryOffset(gapHeight), getEntryOffset(gapHeight) + 16) : contents));
    const readPage = async (mirror: Mirror) => (await createClient(laterNetwork, [mirror], /accumulator/).followDeposits(receiver, { firstHeight: old.lastHeight, signal }).next()).value;
    await assert.rejects(readPage(withGap), /out_of_range/);
    // A read fails until the gateway has computed the seal's tree.
    let page;
    while (!(page = await readPage((name) => (name.startsWith("seals/") ? withSeal : withGap)(name)).catch(() => undefined))) await delay(500, undefined, { signal });
    assert.deepEqual(page.deposits, expected.filter(({ height }) => height === old.lastHeight));
  });

  await context.test("a browser reads the segments of a gateway", async (subtest) => {
    const contents = `import { Client } from "../src/index.ts";
      const network = JSON.parse(${JSON.stringify(JSON.stringify(laterNetwork, (_, value: unknown) => (typeof value === "bigint" ? `${value}n` : value instanceof Map ? undefined : value)))},
        (_, value) => (/^\\d+n$/.test(value) ? BigInt(value.slice(0, -1)) : value));
      const refuseBlocks = (url, options) => (url.endsWith("/GetBlockEvents") ? Promise.resolve(Response.json({ code: "out_of_range" }, { status: 400 })) : fetch(url, options));
      const ids = [];
      for await (const page of new Client(network, { fetch: refuseBlocks }).followDeposits("${receiver}", { firstHeight: 1n })) {
        ids.push(...page.deposits.map(({ id }) => id));
        if (page.nextHeight > ${recent.lastHeight}n) break;
      }
      export default ids;`;
    const { outputFiles } = await build({ stdin: { contents, resolveDir: import.meta.dirname }, bundle: true, format: "esm", write: false });
    const ids = await runInBrowser(subtest, { "/main.js": outputFiles[0].text });
    if (ids) assert.deepEqual(ids, expected.map(({ id }) => id));
  });
});

/** Returns the parts of a record that describe and store its sends. */
function findSends({ head, bodies }: { head: Buffer; bodies: Buffer }) {
  const reader = new Reader(head);
  reader.readUint(); // height
  reader.readBytes(); // header
  let endOffset = 0;
  const events = reader.readList(100, () => {
    const entry = reader.readFixed(1 + 2 * 32);
    const [bodySize, storedSize] = Array.from({ length: 4 }, () => Number(reader.readUint()));
    return { entry, bodySize, stored: bodies.subarray(endOffset, (endOffset += storedSize)) };
  });
  return events.find(({ entry }) => entry[0] === EVENT.sendsExecuted) ?? assert.fail("the block has no sends");
}

function compareIds(first: sdk.Deposit, second: sdk.Deposit): number {
  return first.id.localeCompare(second.id);
}
