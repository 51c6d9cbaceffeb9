import { bytesToHex } from "@noble/hashes/utils.js";
import { Chain } from "./chain.js";
import { Collector, type Collected, type Received } from "./collector.js";
import type { Socket } from "./connection.js";
import { Sender } from "./direct.js";
import { check } from "./errors.js";
import { isTaken, partsOf, Tracer, type Fate } from "./fate.js";
import { readHistory, type Movement } from "./history.js";
import { formatAddress, Key } from "./keys.js";
import type { Balances } from "./ledger.js";
import type { Incoming } from "./mailbox.js";
import { Network } from "./network.js";
import { Outbox, type Sent } from "./outbox.js";
import { Payer } from "./payer.js";
import { policyIn, policyOf } from "./policy.js";
import { Pool, type OperatorState } from "./pool.js";
import { Edits, Outgoing } from "./register.js";
import type { Payment } from "./seal.js";
import { within, type Store } from "./store.js";
import { holderOf } from "./token.js";
import { Writer } from "./writer.js";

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
  /** The text of the key's file. Its `# credit-from:` lines then count, unless the chain has taken a key file's lines before. */
  keyFile?: string;
  /** Is asked just before each try of a payment leaves. If it says true, that is not sent again, though an earlier try may arrive. */
  withhold?: (sent: Sent) => boolean;
  /** Replaces `new WebSocket(url)`. */
  dial?: (url: string) => Socket;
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
  readonly #collector: Collector;
  readonly #tracer: Tracer;
  readonly #outbox: Outbox;

  constructor(options: WalletOptions) {
    const { network, token, key, store, timeoutMs = 5000, creditFrom, keyFile = "" } = options;
    const { withhold = () => false, dial = (url) => new WebSocket(url) } = options;
    check(network instanceof Network && key instanceof Key, "malformed", "a wallet needs a Network and a Key");
    check(typeof store?.exclusive === "function", "malformed", "a wallet needs a store, such as memoryStore()");
    check(typeof token === "string" && typeof keyFile === "string", "malformed", "a token and a key's file are text");
    check(timeoutMs > 0, "malformed", "timeoutMs is a number above 0");
    this.address = formatAddress(key.address);
    const own = within(store, `${bytesToHex(network.id)}/${this.address}/`);
    const access = network.parseToken(token);
    const holder = holderOf(access) ?? this.address;
    check(holder === this.address, "wrong_holder", `the access token works only with the key of ${holder}`);
    this.#pool = new Pool({ network, token: access, key, dial }, timeoutMs);
    this.#chain = new Chain(this.#pool, key);
    const wishes = { policy: creditFrom === undefined ? undefined : policyOf(creditFrom), keyFile: policyIn(keyFile) };
    const writer = new Writer(this.#pool, this.#chain, own, wishes);
    this.#writer = writer;
    this.#collector = new Collector(this.#pool, this.#chain, writer, own);
    const [sender, payer] = [new Sender(this.#pool, this.#chain), new Payer(this.#pool, this.#chain, writer)];
    this.#tracer = new Tracer(this.#pool, this.#chain, writer, this.#collector, own);
    this.#outbox = new Outbox(this.#pool, sender, payer, within(own, "sent/"), withhold);
  }

  /**
   * Sends a direct note, which debits nothing. The same id means the same note, on any device.
   *
   * With no id, the call draws one, and returns it, or a void one if the note is refused. That saves a write, and only such a call
   * is refused in an outage. An id that you give may be in use elsewhere, so it is in doubt until the operators answer.
   */
  send(id: string | undefined, payment: Payment): Promise<Sent> {
    return this.#outbox.post(id, payment, true);
  }

  /**
   * Pays from the balance, in a transition of this key's chain. The same id pays once, from any device. It draws one as `send` does.
   *
   * `seen` is the last transition that the user knew of. With it, nothing is paid if a later one has made another payment:
   * the first try throws a Rejected of class "paid_since", and a repeat is refused with that obstacle.
   */
  pay(id: string | undefined, payment: Payment, seen?: bigint): Promise<Sent> {
    return this.#outbox.post(id, payment, false, seen);
  }

  /** Repeats the `send` or `pay` with this id. */
  retry(id: string): Promise<Sent> {
    return this.#outbox.retry(id);
  }

  /** Repeats each write that is in doubt, oldest first, and returns those payments as they now stand. It starts nothing new. */
  async settle(skip: (sent: Sent) => boolean = () => false): Promise<Sent[]> {
    const settled = await this.#outbox.settle(skip);
    await this.#collector.settle();
    return settled;
  }

  /** Lists the stored payments, with those in doubt. */
  sent(): Promise<Sent[]> {
    return this.#outbox.list();
  }

  /** Asks where a payment is: waiting at a desk or at its recipient, arrived, consumed or returned. */
  fate(sent: Sent): Promise<Fate> {
    return this.#tracer.fateOf(sent);
  }

  /** Asks whether a payment's notes are consumed, by its recipient or by the desks that pass it on. `fate` tells these apart. */
  async consumed(sent: Pick<Sent, "to" | "noteID" | "parts">): Promise<boolean> {
    const fates = await Promise.all(partsOf(sent).map(async (part) => isTaken(this.#pool, part)));
    return fates.length > 0 && fates.every(Boolean);
  }

  /** Yields the waiting notes, oldest first, as `collect` would book them. It consumes nothing. */
  inbox(): AsyncGenerator<Incoming> {
    return this.#collector.preview();
  }

  /** Consumes the waiting notes. It credits those that it trusts, and returns the other payments. */
  collect(): Promise<Collected> {
    return this.#collector.collect();
  }

  /** Lists the ids of the collected notes whose money has yet to go back. A later `collect` sends it, even if no note waits. */
  async heldReturns(): Promise<string[]> {
    const head = await this.#chain.head();
    if (head.bound) return []; // a desk's own program sends them
    const register = await this.#writer.registerAt(head);
    const edits = new Edits(register);
    return edits.held().flatMap((key) => {
      const origin = edits.read(key, Outgoing)?.route.returns;
      return origin ? [bytesToHex(origin.note)] : [];
    });
  }

  /** Lists the notes that were collected through this store. `collect` settles those in doubt. */
  received(): Promise<Received[]> {
    return this.#collector.received();
  }

  /** Reads the balances after the last transition, whichever client wrote it. */
  async balance(): Promise<{ number: bigint; balances: Balances }> {
    const { number, balances } = await this.#chain.head();
    return { number, balances };
  }

  /** Reads what the transitions after one number did to the balances, up to another that `balance` has returned. */
  async history(after: bigint, upTo: bigint): Promise<Movement[]> {
    const isNumber = (number: bigint) => typeof number === "bigint" && number >= 0n && number < 2n ** 63n;
    check(isNumber(after) && isNumber(upTo), "malformed", "a transition's number is a bigint");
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
