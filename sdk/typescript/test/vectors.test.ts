// Checks the package against docs/test-vectors.json, without a network.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ics23, tendermintSpec, verifyMembership, verifyNonMembership } from "@confio/ics23";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import vectors from "../../../docs/test-vectors.json" with { type: "json" };
import version1Vectors from "../../../internal/ledger/testdata/release-0.1.0-vectors.json" with { type: "json" };
import { computeHash, encodeBytes, encodeString, encodeUint, SIGNATURE_SIZE } from "../src/codec.ts";
import { decodeHeader, type Header, verifyHeader } from "../src/header.ts";
import * as sdk from "../src/index.ts";
import { formatAddress, parseAddress } from "../src/keys.ts";
import { computeMerkleRoot, computePathRoot, hashLeaf } from "../src/merkle.ts";
import { findActivationError } from "../src/payment-finder.ts";
import { encodePaymentAttestation } from "../src/payment-tally.ts";
import { KnownSets, SetChain } from "../src/set-chain.ts";
import { verifyBalances, verifyDenoms, verifySequence, verifyVersion } from "../src/state.ts";
import { ValidatorSet } from "../src/validators.ts";
import { replaceVotes } from "./forgery.ts";

const formatValidators = (validators: { public_key: string; power: number }[]) =>
  validators.map(({ public_key: publicKey, power }) => `{ public_key = "${publicKey}", power = ${power} }`).join();
const networkText = `version = 2
network_id = "${vectors.network.network_id}"
genesis_version = 2
genesis_time = 2027-01-01T00:00:00Z
gateways = ["http://127.0.0.1:1"]
${vectors.network.ledgers.map(({ id, validators }) => `[[ledgers]]\nid = "${id}"\nblock_interval = "1m0.5s"\nvalidators = [${formatValidators(validators)}]`).join("\n")}`;
const network = sdk.parseNetwork(networkText);
const [kestrel, osprey] = network.ledgers;
const paymentNetwork = sdk.parseNetwork(networkText.replace(vectors.network.network_id, vectors.payments.network.network_id));
const signer = sdk.createSigner(hex.decode(vectors.transfer.seed));
const payment = { receiver: vectors.transfer.receiver, denom: "uusd", amount: 2_500_000n, fee: 10n, memo: "order 7" };
const transfer: sdk.UnsignedTransaction = {
  ...payment,
  ledgerId: "kestrel",
  validUntilHeight: 150n,
  transfer: { channelId: 0n, timeoutHeight: 1000n },
  nonce: hex.decode("00000000000000010000000000000000"),
};

function buildProofFile(proof: string, ledgerId = "kestrel"): Uint8Array {
  return concatBytes(utf8ToBytes("PRF1"), encodeString(ledgerId), encodeBytes(hex.decode(proof)), Uint8Array.of(0, 0));
}

function listMutations(encoded: Uint8Array): Uint8Array[] {
  return [...encoded].map((byte, index) => encoded.with(index, byte ^ (1 << index % 8)));
}

await test("a network file loads as people save it, or names its invalid key", () => {
  assert.equal(kestrel.blockIntervalMs, 60_500);
  assert.deepEqual(sdk.parseNetwork(`\uFEFF${networkText.replaceAll("\n", "\r\n")}`), network);
  assert.throws(() => sdk.parseNetwork(networkText.replace("version = 2", "version = 1")), /network upgrade/);
  assert.throws(() => sdk.parseNetwork(networkText.replace(':1"', ':1", "HTTP://127.0.0.1:1/"')), /gateways .* only once/);
  assert.throws(() => sdk.parseNetwork(networkText.replace("power = 10", "power = 0")), /validators/);
});

await test("a sequenced transfer equals the vector", async () => {
  const expected = hex.decode(vectors.operations.sequenced_transfer.transaction);
  const nonceOffset = 4 + 8 + 32 + 32 + 2;
  const signed = await sdk.signTransaction(network, signer, {
    ...{ ledgerId: "kestrel", receiver: payment.receiver, denom: "ukes", amount: 100n, fee: 3n, memo: "sequenced" },
    validUntilHeight: 153n,
    sequence: { number: 5n, validFromHeight: 3n },
    transfer: { channelId: 0n, timeoutHeight: 1001n },
    nonce: expected.subarray(nonceOffset, nonceOffset + 16),
  });
  assert.deepEqual([signed.encoded, signed.firstValidHeight], [expected, 3n]);
});

await test("sequence 0 needs adjacent neighbors that enclose the account's key", () => {
  const [first, absent, last] = vectors.sequence_proofs;
  const verify = (key: string, value: string, proof: Uint8Array) => verifySequence(hex.decode(first.root), hex.decode(key).subarray(1), hex.decode(value), proof);
  assert.equal(verify(first.key, first.value, hex.decode(first.proof)), 1n);
  assert.equal(verify(absent.key, "", hex.decode(absent.proof)), 0n);
  assert.throws(() => verify(first.key, "", hex.decode(absent.proof)), /do not enclose/);
  // These neighbors are genuine and enclose the key, but its entry lies between them.
  const [left, right] = [absent, last].map(({ proof }) => ics23.CommitmentProof.decode(hex.decode(proof)).nonexist);
  const forged = ics23.CommitmentProof.encode({ nonexist: { left: left?.left, right: right?.right } }).finish();
  assert.throws(() => verify(first.key, "", forged), /do not enclose/);
  // Only a key below the tree's first entry needs no left neighbor.
  assert.throws(() => verify(first.key, "", ics23.CommitmentProof.encode({ nonexist: { right: left?.right } }).finish()), sdk.InvalidProofError);
});

await test("a signed transfer equals the vector", async () => {
  const signed = await sdk.signTransaction(network, signer, transfer);
  assert.equal(signed.id, vectors.transfer.id);
  assert.equal(hex.encode(signed.encoded), vectors.transfer.transaction);
  assert.equal(sdk.getAddress("kestrel", signer.publicKey), vectors.transfer.sender);
});

await test("signing refuses an invalid receiver, amount or memo", async () => {
  const signWith = (fields: Partial<sdk.UnsignedTransaction>) => sdk.signTransaction(network, signer, { ...transfer, ...fields });
  await assert.rejects(signWith({ receiver: vectors.transfer.sender }), /prefix kestrel, expected osprey/);
  await assert.rejects(signWith({ receiver: transfer.receiver.replace("3rv", "3rw") }), /checksum/);
  await assert.rejects(signWith({ amount: -1n }), /amount is -1/);
  await assert.rejects(signWith({ amount: 1n << 256n }), /does not fit/);
  for (const memo of ["\0", "\ud800", "é".repeat(129)]) await assert.rejects(signWith({ memo }), /memo/);
});

await test("signing refuses an evident mistake unless it is confirmed", async () => {
  const signWith = (fields: Partial<sdk.UnsignedTransaction>) => sdk.signTransaction(network, signer, { ...transfer, amount: 5n, minimumFee: 3n, ...fields });
  const receiver = formatAddress("osprey", new Uint8Array(20));
  for (const fields of [{ receiver }, { receiver, minimumFee: undefined }, { fee: 3001n }, { fee: 6001n, id: "1" }, { fee: 1001n, minimumFee: 0n }]) {
    await assert.rejects(signWith(fields), { code: "invalid_field", message: /confirmUnusual/ });
    await signWith({ ...fields, confirmUnusual: true });
  }
  for (const fields of [{ fee: 3000n }, { fee: 6000n, id: "1" }, { fee: 9000n, amount: 9000n }, { fee: 9000n, minimumFee: undefined }]) await signWith(fields);
  const cancel = { ledgerId: "kestrel", validUntilHeight: 150n, id: "1", feeDenom: "uusd", fee: 6001n, minimumFee: 3n };
  await assert.rejects(sdk.signCancel(network, signer, cancel), /fee 6001 is above both the amount 0/);
  for (const fields of [{ fee: 6000n }, { confirmUnusual: true }]) await sdk.signCancel(network, signer, { ...cancel, ...fields });
});

await test("transactions with a payment ID equal the vectors", async () => {
  const [expectedTransfer, expectedSend, expectedCancel, expectedMultisig] = vectors.payments.transactions;
  const buildEnvelope = (id: string, nonceByte: number) => ({ ledgerId: "kestrel", id, fee: 6n, validUntilHeight: 151n, nonce: new Uint8Array(16).with(7, nonceByte) });
  const address = hex.decode("88d8fa7bb0316647a8b56f6840971dd6ff6b0c5d");
  const transferContent = { receiver: formatAddress("osprey", address), denom: "ukes", amount: 5n, memo: "" };
  const sendContent = { ...transferContent, receiver: formatAddress("kestrel", address), amount: 6n };
  const cases = [
    [expectedTransfer, { ...transferContent, channelId: 0n }, sdk.signTransaction(paymentNetwork, signer, { ...buildEnvelope("17", 3), ...transferContent, transfer: transfer.transfer })],
    [expectedSend, sendContent, sdk.signTransaction(paymentNetwork, signer, { ...buildEnvelope("Weiß", 4), ...sendContent })],
    [expectedCancel, undefined, sdk.signCancel(paymentNetwork, signer, { ...buildEnvelope("order 7", 5), feeDenom: "ukes" })],
  ] as const;
  for (const [expected, content, signing] of cases) {
    const signed = await signing;
    assert.deepEqual([hex.encode(signed.encoded), signed.id, signed.sender], [expected.transaction, expected.id, expected.sender]);
    assert.deepEqual([signed.paymentId, signed.content], [expected.payment_id, content]);
    for (const mutated of listMutations(signed.encoded)) assert.throws(() => sdk.decodeTransaction(paymentNetwork, mutated), sdk.RejectionError);
  }
  const multisig = sdk.decodeTransaction(paymentNetwork, hex.decode(expectedMultisig.transaction));
  assert.deepEqual([multisig.id, multisig.sender, multisig.paymentId], [expectedMultisig.id, expectedMultisig.sender, expectedMultisig.payment_id]);
  for (const id of ["", "\ud800", 17, null]) await assert.rejects(sdk.signTransaction(network, signer, { ...transfer, id: id as string }), /id must be/);
});

await test("every operation decodes with its ID, and no damaged copy does", () => {
  const decoded = Object.values(vectors.operations).map(({ id, transaction }) => {
    const signed = sdk.decodeTransaction(network, hex.decode(transaction));
    assert.equal(signed.id, id);
    for (const mutated of listMutations(signed.encoded)) assert.throws(() => sdk.decodeTransaction(network, mutated), sdk.RejectionError);
    return signed.operation;
  });
  const names = decoded.map((operation) => (operation.kind === "governance" ? operation.proposal.action : operation.kind));
  assert.deepEqual(names, Object.keys(vectors.operations).map((name) => name.replace(/^(sequenced|expiring)_/, "")));
  const { operation } = sdk.decodeSignedBytes(network, hex.decode(vectors.transfer.signed_bytes));
  assert.deepEqual(operation, { kind: "transfer", ...payment, ...transfer.transfer });
  assert.throws(() => sdk.decodeSignedBytes(network, hex.decode(vectors.transfer.transaction)), /trailing bytes/);
});

await test("every governance action decodes to the fields that the ledger executed", () => {
  const governanceNetwork = sdk.parseNetwork(networkText.replace(vectors.network.network_id, vectors.governance.network_id));
  // The vectors have names in snake case, and an integer is either a JSON number or a decimal string.
  const normalizeFields = (fields: unknown): unknown => {
    const text = JSON.stringify(fields, (_, value: unknown) => (typeof value === "bigint" || typeof value === "number" ? String(value) : value));
    return JSON.parse(text.replace(/_([a-z])(?=\w*":)/g, (_, letter: string) => letter.toUpperCase()));
  };
  for (const { transaction, id, proposal, approvals } of vectors.governance.transactions) {
    const signed = sdk.decodeTransaction(governanceNetwork, hex.decode(transaction));
    assert.deepEqual(normalizeFields([signed.id, signed.operation]), normalizeFields([id, { kind: "governance", proposal, approvals }]));
    const signedBytes = signed.encoded.subarray(0, -SIGNATURE_SIZE);
    assert.deepEqual(sdk.decodeSignedBytes(governanceNetwork, signedBytes).operation, signed.operation);
    for (const length of signedBytes.keys()) assert.throws(() => sdk.decodeSignedBytes(governanceNetwork, signedBytes.subarray(0, length)), { code: "malformed" });
  }
  assert.equal(new Set(vectors.governance.transactions.map(({ proposal }) => proposal.action)).size, 8);
});

await test("a k-of-n transaction needs its threshold of distinct keys", () => {
  const { account, address, id, signed_bytes: signedBytes, transaction } = vectors.multisig;
  const signed = sdk.decodeTransaction(network, hex.decode(transaction));
  assert.deepEqual([signed.format, signed.id, signed.sender, signed.threshold, signed.publicKeys], ["PRM2", id, address, account.threshold, account.public_keys]);
  const firstSignature = transaction.slice(signedBytes.length, signedBytes.length + 2 * 65);
  for (const damaged of [...listMutations(signed.encoded), ...[firstSignature, firstSignature + firstSignature].map((suffix) => hex.decode(signedBytes + suffix))]) {
    assert.throws(() => sdk.decodeTransaction(network, damaged), sdk.RejectionError);
  }
});

await test("a version 1 transaction decodes only on a network that began at version 1", () => {
  const encoded = hex.decode(version1Vectors.transfer.transaction);
  const signed = sdk.decodeTransaction(sdk.parseNetwork(networkText.replace("genesis_version = 2", "genesis_version = 1")), encoded);
  assert.deepEqual([signed.format, signed.id, signed.sender, signed.operation.kind], ["PRT1", version1Vectors.transfer.id, version1Vectors.transfer.sender, "transfer"]);
  assert.throws(() => sdk.decodeTransaction(network, encoded), { code: "wrong_network" });
});

await test("an address is valid only with its checksum and a ledger of the network", () => {
  const { sender } = vectors.transfer;
  assert.deepEqual(sdk.validateAddress(network, `\uFEFF ${sender.toUpperCase()}\r\n`), { ledgerId: "kestrel", address: sender });
  assert.equal(sdk.validateAddress(network, `\u200E${sender.slice(0, 20)}\u00AD${sender.slice(20)}\u200B`).address, sender);
  assert.throws(() => sdk.validateAddress(network, formatAddress("other", parseAddress(sender).address)), { code: "wrong_ledger" });
  for (const text of ["", sender.slice(0, -1), `K${sender.slice(1)}`, formatAddress("kestrel", new Uint8Array(19))]) assert.throws(() => sdk.validateAddress(network, text), { code: "invalid_field" });
});

await test("a payment attestation equals the vector", () => {
  const { sender, payment_ids: paymentIds, height, used, signed_bytes: expected } = vectors.payments.attestation;
  assert.equal(hex.encode(encodePaymentAttestation(paymentNetwork.ledgers[0], { sender, paymentIds, height: BigInt(height) }, used)), expected);
});

await test("an absent version needs the last entry as its only neighbor", () => {
  const { exist } = ics23.CommitmentProof.decode(hex.decode(vectors.parameters_proof.proof));
  const forged = ics23.CommitmentProof.encode({ nonexist: { left: exist } }).finish();
  assert.throws(() => verifyVersion(hex.decode(vectors.parameters_proof.root), new Uint8Array(), forged), /not the last entry/);
});

await test("an upgraded ledger accepts payment IDs after five minutes of blocks", () => {
  const isActive = (version: bigint, firstHeight: bigint, height: bigint) => !findActivationError({ id: "kestrel", config: kestrel }, { height, value: { version, firstHeight } });
  assert.deepEqual([isActive(3n, 1n, 99n), isActive(4n, 1n, 1n), isActive(4n, 10n, 12n), isActive(4n, 10n, 13n)], [false, true, false, true]);
});

await test("damaged bytes, or those of another network, are no transaction", () => {
  const encoded = hex.decode(vectors.transfer.transaction);
  for (const mutated of listMutations(encoded)) assert.throws(() => sdk.decodeTransaction(network, mutated), sdk.RejectionError);
  const otherNetwork = sdk.parseNetwork(networkText.replace(vectors.network.network_id, "1".repeat(64)));
  assert.throws(() => sdk.decodeTransaction(otherNetwork, encoded), { code: "wrong_network" });
  assert.throws(() => sdk.verifyProofFile(otherNetwork, buildProofFile(vectors.transfer_proofs.saved)), /network_id/);
});

await test("each transfer proof shows its state and its payment", () => {
  for (const state of ["saved", "credited", "acknowledged"] as const) {
    const verified = sdk.verifyProofFile(network, buildProofFile(vectors.transfer_proofs[state]));
    assert.deepEqual([verified.id, verified.state], [vectors.transfer.id, state]);
    assert.deepEqual(verified.payment, { ...payment, ...transfer.transfer, sender: vectors.transfer.sender, sequence: 0n });
  }
  const send = sdk.verifyProofFile(network, buildProofFile(vectors.transfer_proofs.send));
  assert.deepEqual([send.id, send.state, send.payment?.sender], [vectors.operations.send.id, "executed", vectors.transfer.sender]);
  assert.throws(() => sdk.verifyProofFile(network, buildProofFile(vectors.transfer_proofs.saved, "osprey")), /does not follow/);
});

await test("a proof file needs signers that had not retired by the checkpoint", () => {
  const verifyWith = (validators: sdk.Validator[], checkpointValidators: sdk.Validator[]) => {
    const checkpoint = { height: 9n, setChainHash: "1".repeat(64), validators: checkpointValidators };
    return sdk.verifyProofFile({ ...network, ledgers: [{ ...kestrel, validators, checkpoint }, osprey] }, buildProofFile(vectors.transfer_proofs.saved)).state;
  };
  assert.equal(verifyWith(osprey.validators, kestrel.validators), "saved");
  assert.equal(verifyWith(kestrel.validators, [...kestrel.validators, ...osprey.validators]), "saved");
  assert.throws(() => verifyWith(kestrel.validators, [kestrel.validators[0], ...osprey.validators]), /had retired by the checkpoint/);
});

await test("no changed or missing byte of a proof gives another result", () => {
  const file = buildProofFile(vectors.transfer_proofs.credited);
  const expected = sdk.verifyProofFile(network, file);
  let refusalCount = 0;
  for (const [index, mutated] of listMutations(file).entries()) {
    assert.throws(() => sdk.verifyProofFile(network, file.subarray(0, index)), sdk.InvalidProofError);
    try {
      // A commit has unsigned fields, such as its validators' addresses, that decide nothing.
      assert.deepEqual(sdk.verifyProofFile(network, mutated), expected);
    } catch (error) {
      if (!(error instanceof sdk.InvalidProofError || error instanceof sdk.RejectionError)) throw error;
      refusalCount++;
    }
  }
  assert.ok(refusalCount > 0.9 * file.length);
});

await test("a Merkle path holds only at its own index", () => {
  const listSiblings = (leaves: Uint8Array[], index: number): Uint8Array[] => {
    if (leaves.length === 1) return [];
    const left = leaves.slice(0, 2 ** Math.ceil(Math.log2(leaves.length) - 1));
    const right = leaves.slice(left.length);
    return index < left.length ? [...listSiblings(left, index), computeMerkleRoot(right)] : [...listSiblings(right, index - left.length), computeMerkleRoot(left)];
  };
  for (let leafCount = 1; leafCount <= 21; leafCount++) {
    const leaves = Array.from({ length: leafCount }, (_, index) => Uint8Array.of(index));
    for (const [index, leaf] of leaves.entries()) {
      const checkAt = (claimedIndex: number) => {
        const path = { index: BigInt(claimedIndex), leafCount: BigInt(leafCount), siblings: listSiblings(leaves, index) };
        assert.deepEqual(computePathRoot(hashLeaf(leaf), path), computeMerkleRoot(leaves));
      };
      checkAt(index);
      assert.throws(() => checkAt(index + 1));
    }
  }
});

await test("a header needs two thirds of its own ledger's set", () => {
  const header = decodeHeader(hex.decode(vectors.source_block.header));
  const signers = new ValidatorSet(kestrel.validators);
  const absent = Uint8Array.of(8, 1);
  assert.equal(verifyHeader(replaceVotes(header, (votes) => votes.fill(absent, 0, 1)), kestrel, signers).length, 3);
  assert.throws(() => verifyHeader(replaceVotes(header, (votes) => votes.fill(absent, 0, 2)), kestrel, signers), /two thirds/);
  assert.throws(() => verifyHeader(replaceVotes(header, (votes) => votes.fill(votes[0])), kestrel, signers), /index 1 is invalid/);
  assert.throws(() => verifyHeader(header, osprey, signers), /chain_id/);
  assert.throws(() => verifyHeader(header, kestrel, new ValidatorSet(kestrel.validators.slice(1))), /validators_hash/);
  assert.throws(() => decodeHeader(hex.decode(`${vectors.source_block.header}00`)), /trailing bytes/);
});

await test("a version 1 header verifies only on a network that started at version 1", () => {
  const { header, validators } = version1Vectors.source_block;
  const signers = new ValidatorSet(validators.map(({ public_key: publicKey, power }) => ({ publicKey, power: BigInt(power) })));
  assert.equal(verifyHeader(decodeHeader(hex.decode(header)), { ...kestrel, genesisVersion: 1 }, signers).length, 4);
  assert.throws(() => verifyHeader(decodeHeader(hex.decode(header)), kestrel, signers), /never ran/);
});

await test("a set change can be neither omitted nor altered", () => {
  const change = decodeHeader(hex.decode(vectors.set_change_block.header));
  const sets = new KnownSets(kestrel);
  const altered: Header = { ...change, nextValidators: osprey.validators };
  assert.throws(() => new SetChain(sets).applyChange(altered), /next_validators/);
  assert.throws(() => new SetChain(sets).requireComplete(change), /set_chain_hash/);
  assert.equal(sets.findSet(change.nextValidatorsHash), undefined);
  new SetChain(sets).applyChange(change);
  assert.equal(sets.getSet(change.nextValidatorsHash).members.length, change.nextValidators.length);
});

await test("balances and denoms verify, and no changed byte does", () => {
  const { parameters_proof: parameters, balance_proof: balance } = vectors;
  const verifyParameters = (value: Uint8Array) => verifyDenoms(hex.decode(parameters.root), value, hex.decode(parameters.proof));
  assert.deepEqual(verifyParameters(hex.decode(parameters.value)).map(({ name }) => name), ["ukes", "uusd", "osprey/uosp"]);
  for (const mutated of listMutations(hex.decode(parameters.value))) assert.throws(() => verifyParameters(mutated), /protocol_root/);

  const { address } = parseAddress(balance.address);
  const root = hex.decode(balance.root);
  const proof = hex.decode(balance.proof);
  assert.deepEqual([...verifyBalances(root, address, proof).values()], balance.balances.map(({ amount }) => BigInt(amount)));
  assert.throws(() => verifyBalances(root, address.with(0, address[0] ^ 0x80), proof), /balances_root/);
  for (const mutated of listMutations(proof)) assert.throws(() => verifyBalances(root, address, mutated), sdk.InvalidProofError);
});

await test("a relayed tip or halt serves for signing only with another operator's recent signature of it", async (context) => {
  const nowMs = kestrel.genesisTimeMs + 3_600_000;
  context.mock.timers.enable({ apis: ["Date"], now: nowMs });
  const gateways = ["http://first.invalid", "http://second.invalid"];
  const operators = gateways.map(() => sdk.createSigner(sdk.generateSeed()));
  const gatewayKeys = gateways.map((url, index) => ({ url, publicKey: hex.encode(operators[index].publicKey) }));
  const convertHex = (text: string) => base64.encode(hex.decode(text));
  const parameters = hex.decode(vectors.parameters_proof.value);
  const current = { timeMs: nowMs, height: 1n, activationHeight: 1n, validatorsHash: computeHash(), parametersHash: computeHash(parameters), isOwnKey: false };
  const halted = { ...current, activationHeight: 0n, validatorsHash: new Uint8Array(), parametersHash: new Uint8Array() };
  const tip = { ledgerId: "kestrel", height: "1", activationHeight: "1", nextValidatorsHash: base64.encode(current.validatorsHash), parameters: base64.encode(parameters) };
  const lastTip = { ...tip, header: convertHex(vectors.source_block.header), parametersProof: convertHex(vectors.parameters_proof.proof) };
  const canSign = async (answer: object, signed: typeof current, feeOption: { fee?: bigint } = { fee: 3n }) => {
    let requestCount = 0;
    const respond: typeof fetch = async (url) => {
      if (requestCount++ > 0) return new Response(null, { status: 500 });
      const operator = operators[Number((url as string).startsWith(gateways[0]) !== signed.isOwnKey)];
      const fields = [encodeUint(signed.height), encodeUint(signed.activationHeight), encodeBytes(signed.validatorsHash), encodeBytes(signed.parametersHash)];
      const prefix = [utf8ToBytes("PRO2"), hex.decode(kestrel.networkId), computeHash(), encodeUint(BigInt(signed.timeMs)), Uint8Array.of(1), encodeString("kestrel")];
      const signature = base64.encode(await operator.sign(Uint8Array.from(concatBytes(...prefix, ...fields, Uint8Array.of(0)))));
      const hashes = { nextValidatorsHash: base64.encode(signed.validatorsHash), parametersHash: base64.encode(signed.parametersHash) };
      const tips = [{ ledgerId: "kestrel", height: String(signed.height), activationHeight: String(signed.activationHeight), ...hashes }];
      return Response.json({ ...answer, confirmations: [{ publicKey: base64.encode(operator.publicKey), timeMs: String(signed.timeMs), tips, signature }] });
    };
    const client = new sdk.Client({ ...network, gateways, gatewayKeys }, { fetch: respond });
    return client.signSend(signer, { ...payment, receiver: vectors.transfer.sender, fee: feeOption.fee }).then(() => true, () => false);
  };
  for (const [answer, signed] of [[{ tips: [tip] }, current], [{ haltedTips: [lastTip] }, halted]] as const) {
    assert.ok(await canSign(answer, signed));
    const otherHash = computeHash(Uint8Array.of(1));
    for (const change of [{ timeMs: nowMs - 5001 }, { timeMs: nowMs + 5001 }, { height: 3n }, { validatorsHash: otherHash }, { isOwnKey: true }]) {
      assert.ok(!(await canSign(answer, { ...signed, ...change })), Object.keys(change)[0]);
    }
  }
  assert.ok(!(await canSign({ tips: [tip] }, { ...current, parametersHash: computeHash() })), "the parameters are forged");
  assert.ok(!(await canSign({ tips: [{ ...tip, height: "3" }] }, current)), "the height is forged");
  assert.ok(!(await canSign({ haltedTips: [lastTip] }, halted, {})), "an unconfirmed header raised the default fee");
});

await test("amounts are formatted without rounding", () => {
  const denom = { name: "uusd", symbol: "USD", decimals: 6 };
  const amounts = [1_500_000n, -3n, 10n ** 30n + 1n].map((amount) => sdk.formatAmount(amount, denom));
  assert.deepEqual(amounts, ["1.5 USD", "-0.000003 USD", `${10n ** 24n}.000001 USD`]);
});

await test("an independent ICS-23 library accepts the published state proofs", () => {
  for (const vector of [vectors.commitment_proof, vectors.receipt_proof, vectors.absent_receipt_proof]) {
    const claim = [ics23.CommitmentProof.decode(hex.decode(vector.proof)), tendermintSpec, hex.decode(vector.root), hex.decode(vector.key)] as const;
    assert.equal(verifyMembership(...claim, hex.decode(vector.value)), vector.value !== "");
    assert.equal(verifyNonMembership(...claim), vector.value === "");
  }
});
