import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { decode, encode, fromText, list, struct, text, toText, u32 } from "./codec.js";
import { check, rejectAs } from "./errors.js";
import { Address, isOfAccount, zeroHash, type Note, type Stamp } from "./format.js";
import { fetchText } from "./http.js";
import { parseAddress } from "./keys.js";
import { Handovers, Seats, type Handover } from "./seats.js";
import { parseToken, type Token } from "./token.js";

/** What a node serves at /network.json. */
export interface Description {
  id: string;
  name: string;
  shards: number;
  /** Each seat's present name and URLs, and its founder's key. */
  operators: { name: string; key: string; web?: string[] | null }[];
  /** The ids of the accounts whose desks wallets credit. The network's id does not cover them. */
  trusted_accounts?: string[];
  /** The tellers of each trusted account that has some, in their order. The network's id does not cover them either. */
  tellers?: Record<string, string[]>;
  /** The handovers so far, encoded, in hexadecimal. They lead from the founders' keys to the present ones. */
  handovers?: string;
}

const Identity = struct({ name: text(2 ** 20), shards: u32, keys: list(Address, 31) });

function digest(network: Uint8Array, purpose: string, fields: Uint8Array[]): Uint8Array {
  const hash = sha256
    .create()
    .update(fromText(`noterelay/1/${purpose}\0`))
    .update(network);
  for (const field of fields) hash.update(field);
  return hash.digest();
}

const onLoopback = ({ hostname }: URL) => /^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname);

/** Reports whether a URL would carry the access token to another machine in plain text. */
function exposes(url: string): boolean {
  try {
    const parsed = new URL(url);
    return ["ws:", "http:"].includes(parsed.protocol) && !onLoopback(parsed);
  } catch {
    return false; // `fetch` refuses it
  }
}

function homeOf(wallet: Uint8Array, tellers: Uint8Array[]): Uint8Array | undefined {
  const place = new DataView(wallet.buffer, wallet.byteOffset).getBigUint64(8, true);
  return tellers[Number(place % BigInt(tellers.length || 1))];
}

/** Reports whether a stamp is that of a wallet's teller, given the tellers of the treasuries that it trusts. */
export function isHome(trusted: Map<string, Uint8Array[]>, wallet: Uint8Array, stamp: Stamp | undefined): boolean {
  const home = stamp && homeOf(wallet, trusted.get(bytesToHex(stamp.account)) ?? []);
  return home !== undefined && equalBytes(home, stamp?.partition ?? zeroHash);
}

/** A fixed number of seats, whose keys every proof is checked against. It learns of handovers from any node. */
export class Network {
  readonly id: Uint8Array;
  readonly name: string;
  /** Who holds each seat now. */
  readonly operators: { name: string; key: Uint8Array; web: string[] }[];
  readonly seats: Seats;
  readonly majority: number;
  readonly trustedAccounts: string[];
  /** Has each trusted account, in their order. */
  readonly tellers: Map<string, Uint8Array[]>;

  /** Checks that the description has the id that it states. */
  constructor({ id, name, shards, operators, trusted_accounts: trusted = [], tellers = {}, handovers = "00" }: Description) {
    const wellFormed = Array.isArray(trusted) && trusted.every((account) => /^[0-9a-f]{64}$/i.test(account));
    check(wellFormed, "malformed", "trusted accounts are a list of ids, each of 64 hexadecimal digits");
    this.trustedAccounts = trusted.map((account) => account.toLowerCase());
    const listed = new Map(Object.entries(tellers).map(([account, addresses]) => [account.toLowerCase(), addresses]));
    check([...listed.values()].every(Array.isArray), "malformed", "tellers are a list of addresses for each account");
    this.tellers = new Map(this.trustedAccounts.map((account) => [account, (listed.get(account) ?? []).map(parseAddress)]));
    this.name = name;
    this.operators = operators.map((o) => ({ name: o.name, key: parseAddress(o.key), web: (o.web ?? []).filter((url) => !exposes(url)) }));
    this.majority = Math.floor(operators.length / 2) + 1;
    this.id = digest(zeroHash, "network", [encode(Identity, { name, shards, keys: this.operators.map((o) => o.key) })]);
    check(bytesToHex(this.id) === id, "wrong_network", "the network's operators do not match its id");
    this.seats = new Seats(this.operators.map((o) => o.key));
    for (const handover of rejectAs("malformed", "the handovers are malformed", () => decode(Handovers, hexToBytes(handovers)))) {
      this.seats.adopt(this, handover);
    }
    // The description's names and URLs are newer than those that were signed.
    for (const [seat, operator] of this.operators.entries()) operator.key = this.seats.tenuresOf(seat)[0]?.key ?? operator.key;
  }

  /** Verifies handovers, which may come from anyone, and takes on those that are new. */
  adopt(handovers: Handover[]): void {
    for (const handover of handovers) {
      if (!this.seats.adopt(this, handover)) continue;
      const { seat, name, key, web } = handover.terms;
      this.operators[seat] = { name: toText(name), key, web: web.map(toText).filter((url) => !exposes(url)) };
    }
  }

  /**
   * Reads a node's /network.json. Only this machine, and the page's own origin, which supplies its code, are taken at their word.
   * Any other node could name its own operators and its own treasury, so give the id, the trusted accounts and their tellers from the network file.
   */
  static async fetch(url: string | URL, id?: string, trustedAccounts?: string[], tellers?: Description["tellers"]): Promise<Network> {
    const page = globalThis.location as Location | undefined;
    const source = new URL(url, page?.href);
    const believed = onLoopback(source) || source.origin === page?.origin;
    check(believed || id, "wrong_network", `give the network's id too: ${source.host} could otherwise name any operators`);
    const { status, text: json } = await fetchText(url);
    check(status === 200, "bad_reply", `${String(url)} answered with status ${status}`);
    const description = rejectAs("bad_reply", `${String(url)} is no description of a network`, () => JSON.parse(json) as Description);
    const offered: Partial<Description> = believed ? description : {};
    const trust = { trusted_accounts: trustedAccounts ?? offered.trusted_accounts ?? [], tellers: tellers ?? offered.tellers ?? {} };
    const network = new Network({ ...description, id: id ?? description.id, ...trust });
    // Without them the wallet would show no money, and discard what its teller says.
    const lacksTellers = !believed && !tellers && network.trustedAccounts.some((account) => description.tellers?.[account]);
    check(!lacksTellers, "wrong_network", `give the tellers too, from the network file: ${source.host} could otherwise name any`);
    return network;
  }

  /** Returns the teller that keeps a wallet's account in a treasury, if that is trusted and has tellers. */
  homeOf(wallet: Uint8Array, treasury: Uint8Array): Uint8Array | undefined {
    return homeOf(wallet, this.tellers.get(bytesToHex(treasury)) ?? []);
  }

  /** Reports whether a trusted treasury's teller made a note. Operators vouch for its stamp. */
  isFromTeller(note: Note): note is Note & { stamp: Stamp } {
    const { stamp } = note;
    return stamp !== undefined && (this.tellers.get(bytesToHex(stamp.account)) ?? []).some((teller) => equalBytes(teller, stamp.partition));
  }

  /** Reports whether that is its recipient's own teller, or that of the `wallet` which it acts for. No other's advice means anything. */
  isFromHome(note: Note, wallet = note.to): note is Note & { stamp: Stamp } {
    return isHome(this.tellers, wallet, note.stamp);
  }

  /** The same, for all that a device can tell which does not trust that treasury. */
  mayBeFromHome(note: Note, wallet = note.to): note is Note & { stamp: Stamp } {
    const { stamp } = note;
    return (stamp !== undefined && isOfAccount(stamp) && !this.tellers.has(bytesToHex(stamp.account))) || this.isFromHome(note, wallet);
  }

  digest(purpose: string, ...fields: Uint8Array[]): Uint8Array {
    return digest(this.id, purpose, fields);
  }

  /** Reads an access token, and checks that one of the operators issued it. */
  parseToken(line: string): Token {
    return parseToken(this, line);
  }
}
