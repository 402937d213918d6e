import type { Endpoint } from "./endpoint.ts";
import type { EndpointPool } from "./endpoints.ts";

/**
 * Selects the endpoints of one wait's watches. Repeated calls reach each gateway operator in turn. Validators come next
 * only if no other operator is left, or if none has answered.
 */
export class EndpointRotation {
  readonly #pool: EndpointPool;
  /** The indexes of the operators that the wait has asked, with the least recent first. */
  #askedOperators: number[] = [];
  /** The number of probes at gateways since one of them has answered. */
  #unansweredCount = 0;

  constructor(pool: EndpointPool) {
    this.#pool = pool;
  }

  /** previous is the endpoint of the latest watch, and primary that of the running one, if there are such watches. */
  selectNext(previous?: Endpoint, primary?: Endpoint): Endpoint {
    previous?.demote();
    const { operatorCount, validatorCount } = this.#pool.roster;
    const isInUse = ({ party }: Endpoint) => [previous, primary].some((used) => used?.isGateway && used.party.index === party.index);
    const getRank = (gateway: Endpoint) => (gateway === primary ? 2 : Number(isInUse(gateway))) * (operatorCount + 1) + this.#askedOperators.indexOf(gateway.party.index);
    const gateway = this.#pool.listGateways().reduce((best, other) => (getRank(other) < getRank(best) ? other : best));
    const needsValidator = gateway === primary || (previous?.isGateway && (isInUse(gateway) || this.#unansweredCount >= operatorCount));
    if (validatorCount > 0 && needsValidator) {
      this.#unansweredCount = 0;
      return this.#pool.listValidators()[0];
    }
    if (primary?.isGateway && this.#unansweredCount >= operatorCount) {
      // Only the connection of the primary watch may be lost, and its gateway may be the only one that works.
      this.#unansweredCount = 0;
      return primary;
    }
    this.#unansweredCount++;
    this.recordRequest(gateway);
    return gateway;
  }

  /** Moves the operator of endpoint to the end of the rotation. */
  recordRequest({ isGateway, party }: Endpoint): void {
    if (isGateway) this.#askedOperators = [...this.#askedOperators.filter((index) => index !== party.index), party.index];
  }

  recordAnswer(): void {
    this.#unansweredCount = 0;
  }
}
