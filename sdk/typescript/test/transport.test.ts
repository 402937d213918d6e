import assert from "node:assert/strict";
import { test } from "node:test";
import { sleep } from "../src/timers.ts";
import { callUnary } from "../src/transport.ts";
import { runOnMockClock } from "./clock.ts";

/** Calls an endpoint that sends chunkSize bytes in each of 20 seconds. */
function callSlowEndpoint(chunkSize: number) {
  const chunks = [...Array<string>(20).fill(" ".repeat(chunkSize)), "{}"];
  const respond: typeof fetch = (_, options) => {
    const pull = async (controller: ReadableStreamDefaultController<Uint8Array>) => {
      await sleep(1000, options?.signal ?? undefined);
      controller.enqueue(new TextEncoder().encode(chunks.shift()));
      if (chunks.length === 0) controller.close();
    };
    return Promise.resolve(new Response(new ReadableStream({ pull })));
  };
  return callUnary("http://gateway.example", {}, { fetch: respond, maxSize: 8 << 20 });
}

await test("a large response may take as long as a slow link needs", async (context) => {
  assert.deepEqual(await runOnMockClock(context, {}, () => callSlowEndpoint(100_000)), {});
});

await test("a response that only trickles times out", async (context) => {
  await assert.rejects(runOnMockClock(context, {}, () => callSlowEndpoint(1000)), /no result within 5000 ms/);
});
