import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Chain } from "./chain.js";
import type { Socket } from "./connection.js";
import { check } from "./errors.js";
import { fateOf, type Fate } from "./fate.js";
import { readHistory, type Movement } from "./history.js";
import { formatAddress, parseAddress, type Key } from "./keys.js";
import type { Balances } from "./ledger.js";
import type { Incoming } from "./mailbox.js";
import type { Network } from "./network.js";
import { isConsumed, Outbox, type Sent } from "./outbox.js";
import { Pool, type OperatorState } from "./pool.js";
import { maxSenders, type Policy } from "./register.js";
import type { Payment } from "./seal.js";
import { within, type Store } from "./store.js";
import { holderOf } from "./token.js";
import { Writer, type Collected, type Received } from "./writer.js";

export interface WalletOptions {
  network: Network;
  /** An access token from any operator. One that is bound to an address must be bound to the key's. */
  token: string;
  key: Key;
  /** Keys and networks may share one. */
  store: Store;
  /** How long each request keeps trying. The default is 5,000. */
  timeoutMs?: number;
  /**
   * Whose notes to credit, besides what the desks of the network's trusted accounts pay. Each may add any amount.
   * The next transition records it in the chain. Left out, the chain's own list holds.
   */
  creditFrom?: string[] | "anyone";
  /** Is asked just before each try of a direct note leaves. If it says true, the note is not sent again, though an earlier try may arrive. */
  withhold?: (sent: Sent) => boolean;
  /** Replaces `new WebSocket(url)`. */
  dial?: (url: string) => Socket;
}

function policyOf(creditFrom: string[] | "anyone"): Policy {
  if (creditFrom === "anyone") return { anyone: true, senders: [], label: undefined };
  check(
    Array.isArray(creditFrom) && creditFrom.length <= maxSenders,
    "malformed",
    `creditFrom is "anyone", or at most ${maxSenders} addresses`,
  );
  const senders = new Set(creditFrom.map((address) => bytesToHex(parseAddress(address))));
  return { anyone: false, senders: [...senders].sort().map(hexToBytes), label: undefined };
}

/**
 * One key's client. A write resolves with its outcome, and throws a Rejected for bad input.
 * If it throws anything else, such as a store's error, it is in doubt. A read that gets no answer throws an Unanswered.
 */
export class Wallet {
  readonly address: string;
  readonly #pool: Pool;
  readonly #chain: Chain;
  readonly #writer: Writer;
  readonly #outbox: Outbox;

  constructor(options: WalletOptions) {
    const {
      network,
      token,
      key,
      store,
      timeoutMs = 5000,
      creditFrom,
      withhold = () => false,
      dial = (url) => new WebSocket(url),
    } = options;
    this.address = formatAddress(key.address);
    const own = within(store, `${bytesToHex(network.id)}/${this.address}/`);
    const access = network.parseToken(token);
    const holder = holderOf(access) ?? this.address;
    check(holder === this.address, "wrong_holder", `the access token works only with the key of ${holder}`);
    this.#pool = new Pool({ network, token: access, key, dial }, timeoutMs);
    this.#chain = new Chain(this.#pool, key);
    this.#writer = new Writer(this.#pool, this.#chain, own, creditFrom === undefined ? undefined : policyOf(creditFrom));
    this.#outbox = new Outbox(this.#pool, this.#chain, this.#writer, within(own, "sent/"), withhold);
  }

  /** Sends a direct note, which debits nothing. The same id means the same note, on any device. */
  send(id: string, payment: Payment): Promise<Sent> {
    return this.#outbox.post(id, payment, true);
  }

  /**
   * Pays from the balance, in a transition of this key's chain. The same id pays once, from any device.
   *
   * `seen` is the last transition that the user knew of. With it, nothing is paid if a later one has made another payment:
   * the first try throws a Rejected of class "paid_since", and a repeat is refused with that obstacle.
   */
  pay(id: string, payment: Payment, seen?: bigint): Promise<Sent> {
    return this.#outbox.post(id, payment, false, seen);
  }

  /** Repeats the `send` or `pay` with this id. */
  retry(id: string): Promise<Sent> {
    return this.#outbox.retry(id);
  }

  /** Repeats each write that is in doubt, oldest first, and returns those payments as they now stand. It starts nothing new. */
  async settle(skip: (sent: Sent) => boolean = () => false): Promise<Sent[]> {
    const doubtful = (await this.sent()).filter((sent) => sent.outcome === "in_doubt" && !skip(sent)).sort((a, b) => a.time - b.time);
    const settled = [];
    for (const { id } of doubtful) settled.push(await this.retry(id));
    await this.#writer.settle();
    return settled;
  }

  /** Lists the stored payments, with those in doubt. */
  sent(): Promise<Sent[]> {
    return this.#outbox.list();
  }

  /** Asks where a payment is: waiting at a desk or at its recipient, arrived, consumed or returned. */
  fate(sent: Sent): Promise<Fate> {
    return fateOf(this.#pool, this.#writer, sent);
  }

  /** Asks whether a payment's notes are consumed, by its recipient or by the desks that pass it on. `fate` tells these apart. */
  async consumed({ to, noteID, parts }: Pick<Sent, "to" | "noteID" | "parts">): Promise<boolean> {
    if (!noteID) return false;
    const notes = parts ?? [{ via: to, noteID }];
    const fates = await Promise.all(notes.map(({ via, noteID }) => isConsumed(this.#pool, parseAddress(via), hexToBytes(noteID))));
    return fates.every(Boolean);
  }

  /** Yields the waiting notes, oldest first, as `collect` would book them. It consumes nothing. */
  inbox(): AsyncGenerator<Incoming> {
    return this.#writer.preview();
  }

  /** Consumes the waiting notes. It credits those that it trusts, and returns the other payments. */
  collect(): Promise<Collected> {
    return this.#writer.collect();
  }

  /** Lists the notes that were collected through this store. `collect` settles those in doubt. */
  received(): Promise<Received[]> {
    return this.#writer.received();
  }

  /** Reads the balances after the last transition, whichever client wrote it. */
  async balance(): Promise<{ number: bigint; balances: Balances }> {
    const { number, balances } = await this.#chain.head();
    return { number, balances };
  }

  /** Reads what the transitions after one number did to the balances, up to another that `balance` has returned. */
  history(after: bigint, upTo: bigint): Promise<Movement[]> {
    const { network, key } = this.#pool.login;
    return readHistory(network, key, this.#chain, after, upTo);
  }

  /** Asks one operator how it is. */
  async operatorState(operator: number): Promise<OperatorState> {
    const link = this.#pool.links[operator];
    return link && !this.#pool.closed ? link.state() : "silent";
  }

  /** Reports for each operator whether it answers, and is not catching up. */
  async voting(): Promise<boolean[]> {
    const states = await Promise.all(this.#pool.links.map((link) => this.operatorState(link.operator)));
    return states.map((state) => state === "voting" || state === "busy");
  }

  close(): void {
    this.#pool.close();
  }
}
