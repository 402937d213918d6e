// The operations under "Transactions" in docs/encoding.md.

import { hex } from "@scure/base";
import { ADDRESS_SIZE, PUBLIC_KEY_SIZE, type Reader, requireValid, SIGNATURE_SIZE } from "./codec.ts";
import { InvalidProofError } from "./errors.ts";
import { formatAddress } from "./keys.ts";
import { type Denom, readDenom } from "./state.ts";
import { MAX_VALIDATORS, readValidators, type Validator } from "./validators.ts";

export const OPERATION = { transfer: 1, send: 2, openChannel: 3, governance: 4, closeChannel: 5, cancelPayment: 6 };
const ACTION = { updateValidators: 1, recoverClient: 2, upgrade: 3, listDenom: 4, updateDenom: 5, updateLimits: 6, freezeClient: 7, sealHistory: 8 };
/** Is added to the action of a proposal that expires. */
const EXPIRY_FLAG = 0x80;

interface PaymentFields {
  receiver: string;
  denom: string;
  amount: bigint;
  fee: bigint;
  memo: string;
}

interface FeeFields {
  feeDenom: string;
  fee: bigint;
}

/** Hashes and keys are in hexadecimal. */
export type GovernanceAction =
  | { action: "update_validators" | "recover_client"; validators: Validator[]; height: bigint }
  | { action: "upgrade"; version: bigint; height: bigint; networkId: string }
  | { action: "list_denom"; denom: Denom; supply: bigint; receiver: string }
  | { action: "update_denom"; denom: Denom }
  | { action: "update_limits"; maxTransactionsPerSecond: bigint; channelDepositMultiplier: bigint }
  | { action: "freeze_client" }
  | { action: "seal_history"; leafCount: bigint; root: string };

export type Proposal = GovernanceAction & { sequence: bigint; validUntilHeight?: bigint };

export type Operation =
  | ({ kind: "transfer"; channelId: bigint; timeoutHeight: bigint } & PaymentFields)
  | ({ kind: "send" } & PaymentFields)
  | ({ kind: "open_channel"; isOrdered: boolean; isShared: boolean } & FeeFields)
  | ({ kind: "close_channel"; channelId: bigint } & FeeFields)
  | ({ kind: "cancel_payment" } & FeeFields)
  /** Only the ledger verifies the approvals. */
  | { kind: "governance"; proposal: Proposal; approvals: { publicKey: string; signature: string }[] };

/** Reads the kind and the fields of an operation of the ledger sourceId. */
export function readOperation(reader: Reader, sourceId: string, destinationId: string): Operation {
  const readPayment = (receiverLedgerId: string): PaymentFields => ({
    receiver: formatAddress(receiverLedgerId, reader.readFixed(ADDRESS_SIZE)),
    denom: reader.readString(),
    amount: reader.readAmount(),
    fee: reader.readAmount(),
    memo: reader.readString(),
  });
  const readFee = (): FeeFields => ({ feeDenom: reader.readString(), fee: reader.readAmount() });
  const readApproval = () => ({ publicKey: hex.encode(reader.readFixed(PUBLIC_KEY_SIZE)), signature: hex.encode(reader.readFixed(SIGNATURE_SIZE)) });
  const kind = reader.readByte();
  switch (kind) {
    case OPERATION.transfer:
      return { kind: "transfer", ...readPayment(destinationId), channelId: reader.readUint(), timeoutHeight: reader.readUint() };
    case OPERATION.send:
      return { kind: "send", ...readPayment(sourceId) };
    case OPERATION.openChannel:
      return { kind: "open_channel", isOrdered: reader.readBool(), isShared: reader.readBool(), ...readFee() };
    case OPERATION.governance:
      return { kind: "governance", proposal: readProposal(reader, sourceId), approvals: reader.readList(MAX_VALIDATORS, readApproval) };
    case OPERATION.closeChannel:
      return { kind: "close_channel", channelId: reader.readUint(), ...readFee() };
    case OPERATION.cancelPayment:
      return { kind: "cancel_payment", ...readFee() };
    default:
      throw new InvalidProofError(`operation has the unknown kind ${kind}`);
  }
}

function readProposal(reader: Reader, ledgerId: string): Proposal {
  const sequence = reader.readUint();
  const action = reader.readByte();
  const expiry = action & EXPIRY_FLAG ? { validUntilHeight: reader.readUint() } : undefined;
  requireValid(expiry?.validUntilHeight !== 0n, "valid_until_height of the proposal is zero");
  return { sequence, ...expiry, ...readAction(reader, action & ~EXPIRY_FLAG, ledgerId) };
}

function readAction(reader: Reader, action: number, ledgerId: string): GovernanceAction {
  switch (action) {
    case ACTION.updateValidators:
    case ACTION.recoverClient:
      return { action: action === ACTION.updateValidators ? "update_validators" : "recover_client", validators: readValidators(reader), height: reader.readUint() };
    case ACTION.upgrade:
      return { action: "upgrade", version: reader.readUint(), height: reader.readUint(), networkId: hex.encode(reader.readHash()) };
    case ACTION.listDenom:
      return { action: "list_denom", denom: readDenom(reader), supply: reader.readAmount(), receiver: formatAddress(ledgerId, reader.readFixed(ADDRESS_SIZE)) };
    case ACTION.updateDenom:
      return { action: "update_denom", denom: readDenom(reader) };
    case ACTION.updateLimits:
      return { action: "update_limits", maxTransactionsPerSecond: reader.readUint(), channelDepositMultiplier: reader.readUint() };
    case ACTION.freezeClient:
      return { action: "freeze_client" };
    case ACTION.sealHistory:
      return { action: "seal_history", leafCount: reader.readUint(), root: hex.encode(reader.readHash()) };
    default:
      throw new InvalidProofError(`proposal has the unknown action ${action}`);
  }
}
