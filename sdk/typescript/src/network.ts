// The network file: the only input that a client trusts.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad, hex } from "@scure/base";
import { parse, TomlError } from "smol-toml";
import { computeHash, encodeString } from "./codec.ts";
import { separateCredentials } from "./credentials.ts";
import { RejectionError, sanitizeText } from "./errors.ts";
import { formatAddress, parseAddress } from "./keys.ts";
import { isValidSet, type Validator } from "./validators.ts";

const MILLISECONDS_PER_UNIT: Record<string, number> = { ms: 1, s: 1000, m: 60_000, h: 3_600_000 };

export type Schedule = Pick<LedgerConfig, "genesisTimeMs" | "blockIntervalMs">;

export interface Network {
  /** One entry per gateway operator: the base URLs of its processes, separated by spaces or commas. They are not trusted. */
  gateways: string[];
  /** With the keys of a quorum of operators, a wallet needs a connection to only one gateway. */
  gatewayKeys?: GatewayKey[];
  ledgers: [LedgerConfig, LedgerConfig];
}

/** Pins the key with which all processes of one gateway operator sign confirmations. */
export interface GatewayKey {
  /** Any URL of the operator's entry in gateways. The key of an unlisted URL has no effect. */
  url: string;
  publicKey: string;
}

/** The state of a ledger's chain of validator set changes after one block. */
export interface LedgerCheckpoint {
  height: bigint;
  /** That of the block's trailer, in hexadecimal. */
  setChainHash: string;
  /** The set that signs the next block. */
  validators: Validator[];
}

export interface LedgerConfig {
  id: string;
  /** In hexadecimal. This and the two fields after it are the same for both ledgers. */
  networkId: string;
  genesisVersion: number;
  genesisTimeMs: number;
  blockIntervalMs: number;
  /** Base URLs of validators. They are not trusted. */
  endpoints: string[];
  /** URLs of mirrors of the ledger's archive. They are not trusted. */
  archives?: string[];
  /** The set that is trusted at first. */
  validators: Validator[];
  /** A later set that is trusted too. See importCheckpoint. */
  checkpoint?: LedgerCheckpoint;
  /** The minimum fee of each denom at genesis. A higher default fee needs a confirmed tip. */
  minimumFees?: Map<string, bigint>;
}

type Table = Record<string, unknown>;

/** Parses the contents of network.toml. */
export function parseNetwork(text: string): Network {
  const file = parseToml(text.replace(/^\uFEFF/, ""));
  requireKey(file.version !== 1, "version", "2; run `proofrelay network upgrade` to add the network ID");
  requireKey(file.version === 2, "version", "2");
  requireKey(file.genesis_version === 1 || file.genesis_version === 2, "genesis_version", "1 or 2");
  requireKey(file.genesis_time instanceof Date, "genesis_time", "a date and time");
  const identity = {
    networkId: parseHexadecimal("network_id", file.network_id),
    genesisVersion: file.genesis_version,
    genesisTimeMs: file.genesis_time.getTime(),
  };
  const ledgers = parseList<Table>("ledgers", file.ledgers).map((table) => ({ ...identity, ...parseLedger(table) }));
  requireKey(ledgers.length === 2 && ledgers[0].id !== ledgers[1].id, "ledgers", "2 entries with different IDs");
  const gatewayKeys = parseList<Table>("gateway_keys", file.gateway_keys).map(({ url, public_key: publicKey }) => ({
    url: parseUrls("gateway_keys", [url])[0],
    publicKey: parseHexadecimal("gateway_keys", publicKey),
  }));
  const network: Network = { gateways: parseGatewayOperators(file.gateways).map((urls) => urls.join(" ")), gatewayKeys, ledgers: [ledgers[0], ledgers[1]] };
  mapOperatorKeys(network);
  return network;
}

/** Returns the index in gateways of each key's operator. */
export function mapOperatorKeys({ gateways, gatewayKeys = [] }: Network): Map<string, number> {
  const normalizeUrl = (url: string) => separateCredentials(url).baseUrl.toLowerCase();
  const operators = parseGatewayOperators(gateways).map((urls) => urls.map(normalizeUrl));
  const indexesByKey = new Map<string, number>();
  for (const { url, publicKey } of gatewayKeys) {
    const index = operators.findIndex((urls) => urls.includes(normalizeUrl(parseUrls("gateway_keys", [url])[0])));
    if (index < 0) continue;
    requireKey(!indexesByKey.has(publicKey) && ![...indexesByKey.values()].includes(index), "gateway_keys", "one distinct key per entry of gateways");
    indexesByKey.set(publicKey, index);
  }
  return indexesByKey;
}

function parseToml(text: string): Table {
  try {
    return parse(text);
  } catch (error) {
    // The library's message quotes the lines around the error, and these can hold a password.
    if (!(error instanceof TomlError) || !text.includes("@")) throw error;
    throw new RejectionError("invalid_field", `line ${error.line} of the network file: expected valid TOML at column ${error.column}`);
  }
}

function requireKey(isValid: boolean, key: string, expectation: string): asserts isValid {
  if (!isValid) throw new RejectionError("invalid_field", `${key} of the network file: expected ${expectation}`);
}

function parseList<Element>(key: string, value: unknown = []): Element[] {
  requireKey(Array.isArray(value), key, "a list");
  return value as Element[];
}

function parseHexadecimal(key: string, value: unknown): string {
  requireKey(typeof value === "string" && /^[0-9a-f]{64}$/i.test(value), key, "64 hexadecimal digits");
  return value.toLowerCase();
}

function parseLedger(table: Table) {
  const { id, block_interval: interval } = table;
  requireKey(typeof id === "string" && /^[a-z][a-z0-9-]{0,31}$/.test(id), "id", "up to 32 lowercase letters, digits and hyphens");
  requireKey(typeof interval === "string" && /^(\d+(\.\d+)?(ms|s|m|h))+$/.test(interval), "block_interval", 'a duration such as "2s"');
  const blockIntervalMs = [...interval.matchAll(/([\d.]+)([a-z]+)/g)].reduce(
    (sum, [, count, unit]) => sum + Math.round(Number(count) * MILLISECONDS_PER_UNIT[unit]),
    0,
  );
  requireKey(blockIntervalMs > 0, "block_interval", "a positive duration");
  const validators = parseValidators(table.validators);
  const checkpoint = table.checkpoint === undefined ? undefined : parseCheckpoint(table.checkpoint as Table);
  const denoms = parseList<Table>("denoms", table.denoms).filter(({ minimum_fee: fee }) => /^\d+$/.test(String(fee)));
  const minimumFees = new Map(denoms.map(({ name, minimum_fee: fee }) => [String(name), BigInt(String(fee))]));
  return { id, blockIntervalMs, endpoints: parseUrls("endpoints", table.endpoints), archives: parseUrls("archives", table.archives), validators, minimumFees, ...(checkpoint && { checkpoint }) };
}

function parseValidators(value: unknown): Validator[] {
  const validators = parseList<Table>("validators", value).map(({ public_key: publicKey, power }) => {
    requireKey(typeof power === "number" && Number.isInteger(power), "power", "an integer");
    return { publicKey: parseHexadecimal("public_key", publicKey), power: BigInt(power) };
  });
  requireKey(isValidSet(validators), "validators", "1 to 100 different keys, each with a power from 1 to 2^40");
  return validators;
}

export function parseCheckpoint({ height, set_chain_hash: setChainHash, validators }: Table): LedgerCheckpoint {
  requireKey(typeof height === "number" && Number.isSafeInteger(height) && height > 0, "checkpoint.height", "a positive integer");
  return { height: BigInt(height), setChainHash: parseHexadecimal("checkpoint.set_chain_hash", setChainHash), validators: parseValidators(validators) };
}

/** Returns the URLs without a trailing slash. A repeated one would count twice toward a quorum. */
export function parseUrls(key: string, value: unknown): string[] {
  const urls = parseList<string>(key, value).map((text) => {
    requireKey(/^https?:\/\//i.test(text) && URL.canParse(text), key, "http:// or https:// URLs");
    // With an unencoded /, ? or # in a password, its parts would be taken for the port and for what follows that.
    requireKey(!/[?#]/.test(text) && !new URL(text).pathname.includes("@"), key, "URLs without a query, and with any USER:PASSWORD@ percent-encoded");
    return new URL(text).href.replace(/\/+$/, "");
  });
  requireKey(new Set(urls.map((url) => separateCredentials(url).baseUrl.replace(/^https?/, ""))).size === urls.length, key, "each URL only once");
  return urls;
}

/** Returns the process URLs of each entry of `gateways`. */
export function parseGatewayOperators(value: unknown): string[][] {
  const operators = parseList<unknown>("gateways", value).map((entry) => {
    const urls = typeof entry === "string" ? entry.match(/[^\s,]+/g) : null;
    requireKey(urls !== null, "gateways", "strings with one or more http:// or https:// URLs");
    return parseUrls("gateways", urls);
  });
  parseUrls("gateways", operators.flat());
  return operators;
}

/** Returns the ledger ledgerId, and then the other one. */
export function selectRoute<Ledger extends { id: string }>([first, second]: Ledger[], ledgerId: string): [Ledger, Ledger] {
  if (ledgerId === first.id) return [first, second];
  if (ledgerId === second.id) return [second, first];
  throw new RejectionError("wrong_ledger", `ledger is "${sanitizeText(ledgerId)}", expected ${first.id} or ${second.id}`);
}

/** Returns the ledger and the lowercase form of an address of network. Otherwise it throws a RejectionError that names the cause. */
export function validateAddress({ ledgers }: Network, text: string): { ledgerId: string; address: string } {
  // Text that is copied from a chat or a web page can have invisible format characters. The checksum covers the rest.
  const { ledgerId, address } = parseAddress(text.replace(/\p{Cf}/gu, ""));
  selectRoute(ledgers, ledgerId);
  return { ledgerId, address: formatAddress(ledgerId, address) };
}

export function computeChainId({ id, networkId, genesisVersion }: LedgerConfig): string {
  if (genesisVersion === 1) return id;
  return `${id.slice(0, 6)}.${base64urlnopad.encode(computeHash(utf8ToBytes("PRC2"), hex.decode(networkId), encodeString(id)))}`;
}

/** Returns the number of the slot that contains timeMs, or 0 before the genesis. */
export function getSlot({ genesisTimeMs, blockIntervalMs }: Schedule, timeMs: number): number {
  return Math.max(0, Math.floor((timeMs - genesisTimeMs) / blockIntervalMs));
}

/** Returns the start of the first slot after timeMs, in Unix milliseconds. */
export function getNextSlotTime({ genesisTimeMs, blockIntervalMs }: Schedule, timeMs: number): number {
  return genesisTimeMs + (Math.floor((timeMs - genesisTimeMs) / blockIntervalMs) + 1) * blockIntervalMs;
}
