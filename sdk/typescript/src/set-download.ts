// Downloads the validator set changes that a client lacks.

import type { Endpoint } from "./endpoint.ts";
import { InvalidProofError } from "./errors.ts";
import { decodeHeader } from "./header.ts";
import { CHAIN_START, type ChainPosition, type KnownSets, SetChain } from "./set-chain.ts";
import { SharedTask } from "./shared-task.ts";
import { parseBytes } from "./transport.ts";
import type { ValidatorSet } from "./validators.ts";

export class SetDownloader {
  readonly #sets: KnownSets;
  /** The latest download from each endpoint. All waits of one block need the same set. */
  readonly #downloads = new Map<Endpoint, { hash: string; task: SharedTask<ValidatorSet> }>();
  /** Where the last successful download ended. */
  #chainEnd?: ChainPosition;

  constructor(sets: KnownSets) {
    this.#sets = sets;
  }

  /** Returns the set with hash. If that is unknown, it follows the changes that endpoint lists. */
  async resolveSet(endpoint: Endpoint, hash: string, signal?: AbortSignal): Promise<ValidatorSet> {
    const known = this.#sets.findSet(hash);
    if (known) return known;
    let download = this.#downloads.get(endpoint);
    if (download?.hash !== hash || download.task.isFinished) {
      download = { hash, task: new SharedTask((taskSignal) => this.#downloadSet(endpoint, hash, taskSignal)) };
      this.#downloads.set(endpoint, download);
    }
    return download.task.getResult(signal);
  }

  /** The set is usually a new one, so the latest start comes first. Each change still needs two thirds of a known set. */
  async #downloadSet(endpoint: Endpoint, hash: string, signal: AbortSignal): Promise<ValidatorSet> {
    let chainError: Error | undefined;
    for (const start of [this.#chainEnd, this.#sets.ledger.checkpoint, CHAIN_START]) {
      if (!start) continue;
      chainError = undefined;
      const chain = new SetChain(this.#sets, start);
      try {
        if (!(await this.#followChanges(endpoint, chain, hash, signal))) continue;
        this.#chainEnd = chain.position;
        break;
      } catch (error) {
        if (!(error instanceof InvalidProofError)) throw error;
        chainError = error;
      }
    }
    if (chainError) throw chainError;
    return this.#sets.getSet(hash);
  }

  /** Reports whether the set with hash is known before the list of endpoint ends. */
  async #followChanges(endpoint: Endpoint, chain: SetChain, hash: string, signal: AbortSignal): Promise<boolean> {
    for (let page; (page = await endpoint.listSetChanges(this.#sets.ledger.id, chain.height, signal)).length > 0; ) {
      for (const change of page) {
        chain.applyChange(decodeHeader(parseBytes(change)));
        if (this.#sets.findSet(hash)) return true;
      }
    }
    return false;
  }
}
