// Checks the client against docs/test-vectors.json, without a network.

import assert from "node:assert/strict";
import { test } from "node:test";

import { ics23, tendermintSpec, verifyMembership } from "@confio/ics23";

import vectors from "../../docs/test-vectors.json" with { type: "json" };
import { computeHash, encodeUint, Reader } from "./codec.ts";
import { decodeMessage, encodeMessage, type Messages } from "./consensus.ts";
import { findBatch, verifyEvents } from "./events.ts";
import { verifyHeader } from "./header.ts";
import { parseValidator } from "./network.ts";
import { buildCommitmentKey, buildReceiptKey, computeCommitment, type StateClaim, verifyStateProof } from "./proofs.ts";
import { signTransfer, type Transfer } from "./transfer.ts";

const parseHex = (text: string) => Buffer.from(text, "hex");

const transfer: Transfer = {
  sourceId: "kestrel",
  destinationId: "osprey",
  validUntilHeight: 150n,
  receiver: vectors.transfer.receiver,
  denom: "uusd",
  amount: 2_500_000n,
  fee: 10n,
  memo: "order 7",
  channelId: 0n,
  timeoutHeight: 1000n,
};
const seed = parseHex(vectors.transfer.seed);
const encodedHeader = parseHex(vectors.source_block.header);
const validators = vectors.source_block.validators.map(parseValidator);
const events = vectors.source_block.events.map(({ kind, body }) => ({ kind, body: parseHex(body).toString("base64") }));

function verifyVector(vector: { root: string; proof: string }, claim: StateClaim): void {
  verifyStateProof(parseHex(vector.root), claim, parseHex(vector.proof));
}

function editCommit(edit: (commit: Messages["Commit"]) => void): Buffer {
  const addLength = (field: Uint8Array) => Buffer.concat([encodeUint(BigInt(field.length)), field]);
  const reader = new Reader(encodedHeader);
  const prefix = addLength(reader.readBytes());
  const encodedCommit = reader.readBytes();
  const suffix = encodedHeader.subarray(prefix.length + addLength(encodedCommit).length);
  const commit = decodeMessage("Commit", encodedCommit);
  edit(commit);
  return Buffer.concat([prefix, addLength(encodeMessage("Commit", commit)), suffix]);
}

await test("a signed transfer equals the vector", () => {
  const signed = signTransfer(seed, transfer, parseHex("00000000000000010000000000000000"));
  assert.equal(signed.id, vectors.transfer.id);
  assert.equal(signed.encoded.toString("hex"), vectors.transfer.transaction);
});

await test("signing refuses an invalid receiver or amount", () => {
  const signWith = (fields: Partial<Transfer>) => () => signTransfer(seed, { ...transfer, ...fields });
  assert.throws(signWith({ receiver: vectors.transfer.sender }), /prefix kestrel, expected osprey/);
  assert.throws(signWith({ receiver: transfer.receiver.replace("3rv", "3rw") }), /checksum/i);
  assert.throws(signWith({ amount: -1n }), /amount -1/);
  assert.throws(signWith({ amount: 1n << 256n }), /does not fit/);
});

await test("the header, its events and the commitment proof verify in sequence", () => {
  const header = verifyHeader(encodedHeader, "kestrel", validators);
  verifyEvents(events, header.eventsRoot);
  const batch = findBatch(events, vectors.transfer.id);
  const key = buildCommitmentKey(batch);
  assert.equal(header.protocolRoot.toString("hex"), vectors.commitment_proof.root);
  verifyVector(vectors.commitment_proof, { key, value: computeCommitment(transfer, batch) });

  const forged = computeCommitment(transfer, { ...batch, packetCount: 4n });
  assert.throws(() => verifyVector(vectors.commitment_proof, { key, value: forged }), /proof .* is invalid/);
  assert.throws(() => verifyEvents(events.slice(1), header.eventsRoot), /events_root/);
});

await test("a forged header is refused", () => {
  const verifyWith = (encoded: Buffer) => () => verifyHeader(encoded, "kestrel", validators);
  const removeSignatures = (count: number) =>
    editCommit(({ signatures }) => signatures.fill({ ...signatures[0], blockIdFlag: 1 }, 0, count));
  assert.doesNotThrow(verifyWith(removeSignatures(1)));
  assert.throws(verifyWith(removeSignatures(2)), /power 20 of 40/);
  assert.throws(verifyWith(editCommit(({ signatures }) => signatures.fill(signatures[0]))), /index 1 is invalid/);

  const forgedRoot = Buffer.from(encodedHeader);
  forgedRoot[forgedRoot.indexOf(parseHex(vectors.commitment_proof.root))] ^= 1;
  assert.throws(verifyWith(forgedRoot), /data_hash/);
  assert.throws(verifyWith(Buffer.concat([encodedHeader, Buffer.of(0)])), /trailing bytes/);
  assert.throws(() => verifyHeader(encodedHeader, "osprey", validators), /chain_id/);
  assert.throws(() => verifyHeader(encodedHeader, "kestrel", validators.slice(1)), /validators_hash/);
});

await test("a non-membership proof holds only for an absent key", () => {
  const claimAbsent = (batchIndex: bigint) => ({ key: buildReceiptKey({ channelId: 0n, batchIndex }), value: null });
  verifyVector(vectors.absent_receipt_proof, claimAbsent(1n));
  assert.throws(() => verifyVector(vectors.absent_receipt_proof, claimAbsent(0n)), /non-membership/);
  assert.throws(() => verifyVector(vectors.receipt_proof, claimAbsent(0n)), /non-membership/);
});

await test("a re-sliced leaf that ICS-23 accepts is refused", () => {
  // A tree whose only key is 01 07. Its first byte can pass as the length of the key 07.
  const claim = { key: Buffer.of(7), value: Buffer.from("value") };
  const root = computeHash(Buffer.of(0, 2, 1, 7, 32), computeHash(claim.value));
  const proof = { exist: { ...claim, leaf: { ...tendermintSpec.leafSpec, prefix: Buffer.of(0, 2) } } };
  assert.ok(verifyMembership(proof, tendermintSpec, root, claim.key, claim.value));
  const encoded = Buffer.from(ics23.CommitmentProof.encode(proof).finish());
  assert.throws(() => verifyStateProof(root, claim, encoded), /leaf prefix has 2 bytes/);
});
