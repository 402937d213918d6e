// What a party with validators' keys can produce.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { computeHash, encodeBytes, encodeString, encodeUint, HASH_SIZE } from "../src/codec.ts";
import { computeBlockHash, type Header } from "../src/header.ts";
import type { LedgerConfig, Signer } from "../src/index.ts";
import { hashLeaf } from "../src/merkle.ts";
import { encodePaymentAttestation, type PaymentQuery } from "../src/payment-tally.ts";
import { encodeBytesField, encodeFixed64Field, encodeIntegerField, encodeMessageField, Message } from "../src/protobuf.ts";
import { ValidatorSet } from "../src/validators.ts";

function encodeCommit(height: bigint, blockId: Uint8Array, votes: Uint8Array[]): Uint8Array {
  return concatBytes(encodeIntegerField(1, height), encodeMessageField(3, blockId), ...votes.map((vote) => encodeMessageField(4, vote)));
}

export function replaceVotes(header: Header, editVotes: (votes: Uint8Array[]) => Uint8Array[]): Header {
  return { ...header, commit: new Message(encodeCommit(header.height, header.commit.getBytes(3), editVotes(header.commit.listBytes(4)))) };
}

/** Returns a GetBalancesResponse, far above template, in which signers of the network file's set leave every account empty. */
export async function forgeEmptyBalances(ledger: LedgerConfig, template: Header, signers: Signer[]) {
  const set = new ValidatorSet(ledger.validators);
  const height = template.height + 1_000_000n;
  const trailer = Uint8Array.from(template.encodedTrailer);
  trailer.set(computeHash(utf8ToBytes("proofrelay/balance-leaf/v1")), 1 + HASH_SIZE);
  const chainId = template.consensus.getBytes(2);
  const consensus = concatBytes(
    encodeBytesField(2, chainId),
    encodeIntegerField(3, height),
    encodeBytesField(7, hashLeaf(computeHash(trailer))),
    ...[8, 9].map((fieldNumber) => encodeBytesField(fieldNumber, hex.decode(set.hash))),
  );
  const blockId = encodeBytesField(1, computeBlockHash({ ...template, height, consensus: new Message(consensus) }));
  const canonicalVote = [encodeIntegerField(1, 2n), encodeFixed64Field(2, height), encodeMessageField(4, blockId), encodeMessageField(5, new Uint8Array())];
  const signedBytes = Uint8Array.from(encodeBytes(concatBytes(...canonicalVote, encodeBytesField(6, chainId))));
  const votes = await Promise.all(
    set.members.map(async (member) => {
      const signer = signers.find(({ publicKey }) => hex.encode(publicKey) === member.publicKey);
      return signer ? concatBytes(encodeIntegerField(1, 2n), encodeBytesField(4, await signer.sign(signedBytes))) : encodeIntegerField(1, 1n);
    }),
  );
  const header = concatBytes(encodeBytes(consensus), encodeBytes(encodeCommit(height, blockId, votes)), trailer, Uint8Array.of(0, 0));
  return { header: base64.encode(header), proof: base64.encode(Uint8Array.of(0)) };
}

/** Returns a GetTransferProofResponse in which signers state that no block up to lastHeight executed transaction id. */
export async function forgeNonInclusion(ledger: LedgerConfig, id: string, lastHeight: bigint, signers: Signer[]) {
  const prefix = concatBytes(utf8ToBytes("PRN2"), encodeString(ledger.id), hex.decode(ledger.networkId + id));
  const signedBytes = Uint8Array.from(concatBytes(prefix, encodeUint(1n), encodeUint(lastHeight)));
  const statements = signers.map(async (signer) => ({
    firstHeight: "1",
    lastHeight: String(lastHeight),
    signature: { publicKey: hex.encode(signer.publicKey), signature: base64.encode(await signer.sign(signedBytes)) },
  }));
  return { status: { state: "TRANSACTION_STATE_NOT_INCLUDED", statements: await Promise.all(statements) } };
}

/** Returns a GetPaymentsResponse in which signers state that every ID was used at useHeight or, without that, is unused. */
export async function forgePaymentLookups(ledger: LedgerConfig, query: PaymentQuery, signers: Signer[], useHeight?: bigint) {
  const isUsed = useHeight !== undefined;
  const signedBytes = Uint8Array.from(encodePaymentAttestation(ledger, query, query.paymentIds.map(() => isUsed)));
  const lookups = signers.map(async (signer) => ({
    height: String(query.height),
    uses: query.paymentIds.map(() => (isUsed ? { used: true, height: String(useHeight) } : {})),
    publicKey: hex.encode(signer.publicKey),
    signature: base64.encode(await signer.sign(signedBytes)),
  }));
  return { lookups: await Promise.all(lookups) };
}
