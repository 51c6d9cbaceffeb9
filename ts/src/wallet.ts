import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Chain } from "./chain.js";
import type { Socket } from "./connection.js";
import { ask } from "./request.js";
import { formatAddress, parseAddress, type Key } from "./keys.js";
import type { Balances } from "./ledger.js";
import { openRuns, waitingRuns, type Incoming } from "./mailbox.js";
import type { Network } from "./network.js";
import { Outbox, type Sent } from "./outbox.js";
import type { Verdict } from "./outcome.js";
import { Pool, type OperatorState } from "./pool.js";
import type { Payment } from "./seal.js";
import { within, type Store } from "./store.js";
import { Writer, type Collected } from "./writer.js";

export interface WalletOptions {
  network: Network;
  /** An access token from any operator. */
  token: string;
  key: Key;
  /** Keys and networks may share one. */
  store: Store;
  /** How long each request keeps trying. The default is 5,000. */
  timeoutMs?: number;
  /** Lets `pay` and `collect` write a desk's chain, which fences the desk. Its standby will not know these ids. */
  takeOverDesk?: boolean;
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
  readonly #outbox: Outbox;

  constructor({ network, token, key, store, timeoutMs = 5000, takeOverDesk = false, dial = (url) => new WebSocket(url) }: WalletOptions) {
    this.address = formatAddress(key.address);
    const own = within(store, `${bytesToHex(network.id)}/${this.address}/`);
    this.#pool = new Pool({ network, token: network.parseToken(token), key, dial }, timeoutMs);
    this.#chain = new Chain(this.#pool, takeOverDesk);
    this.#writer = new Writer(this.#pool, this.#chain, own);
    this.#outbox = new Outbox(this.#pool, this.#writer, within(own, "sent/"));
  }

  /** Sends a direct note, which debits nothing. The same id always means the same note. */
  send(id: string, payment: Payment): Promise<Sent> {
    return this.#outbox.post(id, payment, true);
  }

  /** Pays from the balance, in a transition of this key's chain. The same id pays once. */
  pay(id: string, payment: Payment): Promise<Sent> {
    return this.#outbox.post(id, payment, false);
  }

  /** Repeats the `send` or `pay` with this id. */
  retry(id: string): Promise<Sent> {
    return this.#outbox.retry(id);
  }

  /** Repeats each write that is in doubt, oldest first, and returns those payments as they now stand. It starts nothing new. */
  async settle(): Promise<Sent[]> {
    const doubtful = (await this.sent()).filter((sent) => sent.outcome === "in_doubt").sort((a, b) => a.time - b.time);
    const settled = [];
    for (const { id } of doubtful) settled.push(await this.retry(id));
    await this.#writer.settle();
    return settled;
  }

  /** Lists the stored payments, with those in doubt. */
  sent(): Promise<Sent[]> {
    return this.#outbox.list();
  }

  /** Asks whether the recipient has consumed a payment's note. The answer is one operator's word. */
  async consumed({ to, noteID }: Pick<Sent, "to" | "noteID">): Promise<boolean> {
    if (!noteID) return false;
    return ask(this.#pool, { type: "lookup", mailbox: parseAddress(to), note: hexToBytes(noteID) }, "fate", (fate) => fate.consumed);
  }

  /** Yields the waiting notes, oldest first, and consumes nothing. */
  async *inbox(): AsyncGenerator<Incoming> {
    for await (const runs of waitingRuns(this.#pool, 0n)) yield* await openRuns(this.#pool, runs);
  }

  /** Consumes the waiting notes, and credits them. */
  collect(): Promise<Collected> {
    return this.#writer.collect();
  }

  /** Lists the notes that were collected through this store. `collect` settles those in doubt. */
  received(): Promise<(Incoming & Verdict)[]> {
    return this.#writer.received();
  }

  /** Reads the balances after the last transition, whichever client wrote it. */
  async balance(): Promise<{ number: bigint; balances: Balances }> {
    const { number, balances } = await this.#chain.head();
    return { number, balances };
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
