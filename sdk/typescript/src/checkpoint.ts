// A client that starts from a checkpoint downloads and verifies only the later validator set changes.

import { RejectionError } from "./errors.ts";
import { type Network, parseCheckpoint } from "./network.ts";

export const CHECKPOINT_VERSION = 1;

/**
 * What a client has verified about the validator sets of a network, in the JSON form that the Go SDK has too. It is
 * trusted like the network file, so store it where only its owner can write.
 */
export interface Checkpoint {
  version: number;
  network_id: string;
  /** By ledger ID. validators sign the block after height. */
  ledgers: Record<string, { height: number; set_chain_hash: string; validators: { public_key: string; power: number }[] } | undefined>;
}

/**
 * Returns a copy of network whose clients start from checkpoint. A ledger keeps its own checkpoint if that is at least as
 * high. Its pinned validators stay, so older blocks remain verifiable.
 */
export function importCheckpoint(network: Network, checkpoint: Checkpoint): Network {
  if (checkpoint.version !== CHECKPOINT_VERSION) throw new RejectionError("invalid_field", `version of the checkpoint: expected ${CHECKPOINT_VERSION}`);
  const { networkId } = network.ledgers[0];
  if (checkpoint.network_id !== networkId) throw new RejectionError("wrong_network", `network_id of the checkpoint: expected ${networkId}`);
  const [first, second] = network.ledgers.map((ledger) => {
    const imported = parseCheckpoint(checkpoint.ledgers[ledger.id] ?? {});
    return imported.height > (ledger.checkpoint?.height ?? 0n) ? { ...ledger, checkpoint: imported } : ledger;
  });
  return { ...network, ledgers: [first, second] };
}
