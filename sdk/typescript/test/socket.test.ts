import assert from "node:assert/strict";
import { test } from "node:test";
import { WalletSocket } from "../src/socket.ts";

for (const isAnswered of [true, false]) {
  await test(`a socket with a watch ${isAnswered ? "stays open after an answered" : "closes after an unanswered"} query`, async (context) => {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    const listeners = new Map<string, (event: { data: unknown }) => void>();
    class MockWebSocket {
      addEventListener = (type: string, listener: (event: { data: unknown }) => void) => listeners.set(type, listener);
      send = context.mock.fn();
      close = context.mock.fn();
    }
    const socket = new WalletSocket("http://gateway.example", MockWebSocket);
    listeners.get("open")?.({ data: null });
    const controller = new AbortController();
    const requests = Promise.allSettled([{ watch: {} }, { getTips: {} }].map((request) => socket.streamResponses(request, controller.signal).next()));
    if (isAnswered) listeners.get("message")?.({ data: JSON.stringify({ requestId: 2, tips: {} }) });
    context.mock.timers.tick(60_000);
    assert.equal(socket.isOpen, isAnswered);
    controller.abort();
    await requests;
  });
}
