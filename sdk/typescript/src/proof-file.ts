import { decodeWhole, Reader, requireValid } from "./codec.ts";
import { decodeHeader, type Header, verifyHeader } from "./header.ts";
import { type LedgerConfig, type Network, selectRoute } from "./network.ts";
import { addRecord, readPaymentRecord } from "./payment-id.ts";
import { readAnchor, verifyLink } from "./proof-anchor.ts";
import { KnownSets, MAX_SET_CHANGES, SetChain } from "./set-chain.ts";
import type { Milestone, Status } from "./status.ts";
import { EVENT, readEntry, readTransferProof, setDeclineTime } from "./transfer-proof.ts";
import { type Validator, ValidatorSet } from "./validators.ts";

/** The validator set that signed one block. */
export interface SigningSet extends Milestone {
  hash: string;
  validators: Validator[];
}

export interface VerifiedProof extends Status {
  /** An offline check cannot know whether these sets have since retired and leaked their keys. */
  signers: SigningSet[];
}

/** Verifies a file of `proofrelay status ID --proof FILE` offline. The caller must check its ID or its payment. */
export function verifyProofFile(network: Network, contents: Uint8Array): VerifiedProof {
  const reader = new Reader(contents);
  const readChanges = () => reader.readList(MAX_SET_CHANGES, () => reader.readBytes());
  const format = new TextDecoder().decode(contents.subarray(0, 4));
  reader.readFormat(format === "PRF2" || format === "PRF3" ? format : "PRF1");
  const file = { ledgerId: reader.readString(), proof: reader.readBytes(), sourceChanges: readChanges(), destinationChanges: readChanges() };
  const [sourceAnchor, destinationAnchor] = format === "PRF3" ? [readAnchor(reader), readAnchor(reader)] : [];
  const hasRecord = format === "PRF3" ? reader.readBool() : format === "PRF2";
  const [source, destination] = selectRoute(network.ledgers, file.ledgerId);
  const route = { sourceId: source.id, destinationId: destination.id, destinationIntervalMs: destination.blockIntervalMs };
  const { status, headers } = readTransferProof(file.proof, route);
  const record = decodeWhole(reader.remaining, (suffix) =>
    hasRecord ? readPaymentRecord(readEntry(suffix, headers[0].header, EVENT.paymentsRecorded).entry, source.id) : undefined,
  );
  requireValid(!record || record.transactionId === status.id, `the payment record is not of transaction ${status.id}`);
  const signed = headers.flatMap(({ ledgerId, header }): { ledgerId: string; header: Header }[] => {
    const anchor = ledgerId === source.id ? sourceAnchor : destinationAnchor;
    const link = anchor && verifyLink(anchor, header, ledgerId === source.id ? source : destination);
    if (!link) return [{ ledgerId, header }];
    if (ledgerId === destination.id) setDeclineTime(status, header.height, link.commitTime, destination.blockIntervalMs);
    return link.signed.map((anchorHeader) => ({ ledgerId, header: anchorHeader }));
  });
  const distinct = signed.filter(({ header }, index) => header !== signed[index + 1]?.header);
  const signers = distinct.map(({ ledgerId, header }) => {
    const isSource = ledgerId === source.id;
    const set = verifyOffline(isSource ? source : destination, (isSource ? file.sourceChanges : file.destinationChanges).map(decodeHeader), header);
    return { ledgerId, height: header.height, hash: set.hash, validators: set.members };
  });
  return { ...(record ? addRecord(status, record) : status), signers };
}

/**
 * Returns the signers of header. It refuses a set that the network file shows to have retired: one before its checkpoint or,
 * without a checkpoint, before its validators. As online, more than a third of the checkpoint's set suffices among the voters.
 */
function verifyOffline(ledger: LedgerConfig, changes: Header[], header: Header): ValidatorSet {
  const { checkpoint } = ledger;
  const checkpointSet = checkpoint && new ValidatorSet(checkpoint.validators);
  if (checkpointSet) {
    let signers = checkpointSet;
    let changeHeight = checkpoint.height;
    for (const change of changes) {
      if (change.height <= changeHeight || change.height >= header.height || change.nextValidatorsHash === change.validatorsHash) continue;
      verifyHeader(change, ledger, signers);
      signers = new ValidatorSet(change.nextValidators);
      changeHeight = change.height;
    }
    if (signers.hash === header.validatorsHash) {
      verifyHeader(header, ledger, signers);
      return signers;
    }
  }
  const sets = new KnownSets({ ...ledger, checkpoint: undefined });
  const chain = new SetChain(sets);
  for (const change of changes) if (change.height <= header.height) chain.applyChange(change);
  chain.requireComplete(header);
  const set = sets.getSet(header.validatorsHash);
  const voters = verifyHeader(header, ledger, set);
  const message = `validator set ${set.hash} signed block ${header.height} of ${ledger.id}, but had retired by the checkpoint; download the proof again`;
  requireValid(checkpointSet?.exceedsThirds(1n, voters) ?? true, message);
  return set;
}
