import { equalBytes } from "@noble/curves/utils.js";
import { encode, maxU64 } from "./codec.js";
import { ask, Unanswered } from "./request.js";
import { check } from "./errors.js";
import { NoteIDs, zeroHash, type Claim, type Header, type Stretch, type Transition } from "./format.js";
import type { Key } from "./keys.js";
import { emptyHead, headOf, type Head, type Step } from "./ledger.js";
import type { Network } from "./network.js";
import type { Pool } from "./pool.js";
import { hashOf, verifyCertificate, verifyStretch } from "./proof.js";
import { Reason, type ReplyOf } from "./wire.js";

/** How often to outrank a rival before giving way to it. */
const maxOutbids = 5;
/** To read more transitions than this could cost more than to fetch the notes again. */
const mostIdleSteps = 16n;
/** Asks for the chain from its last snapshot on, as one operator has it. */
const fromSnapshot = maxU64;
export const deskKey = "this is a desk's key, and a wallet does not write a desk's chain: use the noterelay command";

/** One key's chain at the operators. All that it returns is verified. */
export class Chain {
  readonly #net: Network;
  #claim: Claim;
  #lone = false; // the chain began outside any account
  #heeds = false; // it has claimed or presumed, as no writer of a side chain does
  #recovered = 0n;
  #known = 0n; // the highest number seen committed; an operator that shows less is behind

  constructor(
    private readonly pool: Pool,
    private readonly key: Key,
    claim: Claim = { counter: 0n, nonce: crypto.getRandomValues(new BigUint64Array(1))[0] ?? 0n },
  ) {
    this.#net = pool.login.network;
    this.#claim = claim;
  }

  /** Rebuilds the state after a transition, or for 0 the last, from the key alone. It disturbs no writer. */
  async head(number = 0n): Promise<Head> {
    const [last] = await this.read(number);
    if (!last) return emptyHead();
    const { header } = last;
    const since = [];
    for await (const step of this.steps(header.checkpoint || 1n, header.number - 1n)) since.push(step);
    return headOf(this.#net, this.key, [...since, last]);
  }

  /**
   * Reads the head and all since its snapshot in one call, unless that is too much. The next `submit` carries a new claim.
   * The head may be stale, and only that transition's commit proves that it was not.
   */
  async presume(): Promise<{ head: Head; steps: Step[] } | undefined> {
    const request = { type: "readChain", partition: this.key.address, from: fromSnapshot, changes: true, signer: this.key } as const;
    const { steps, whole } = await ask(this.pool, request, "history", ({ stretch, changes, head }) => {
      if (stretch.headers.length > 0) this.#verify(stretch);
      const steps = stretch.headers.flatMap((header, i) => (changes[i] ? [{ header, change: changes[i] }] : []));
      return { steps, whole: (steps.at(-1)?.header.number ?? 0n) >= head };
    });
    const checkpoint = steps.at(-1)?.header.checkpoint ?? 0n;
    if (!whole || this.key.forDesk || checkpoint < (steps[0]?.header.number ?? 0n)) return undefined;
    const head = headOf(
      this.#net,
      this.key,
      steps.filter(({ header }) => header.number >= checkpoint),
    );
    if (head.bound || head.number < this.#known) return undefined;
    this.#raise(0n);
    return { head, steps };
  }

  /** The operators have shown it a committed transition. */
  get hasBegun(): boolean {
    return this.#known > 0n;
  }

  /** The counter of the claim that the next `submit` carries. */
  get counter(): bigint {
    return this.#claim.counter;
  }

  /** The mark of the last recovery, as the last claim told it. Operators take no `submit` while they know a later one. */
  get recovered(): bigint {
    return this.#recovered;
  }

  /** A counter is the time in microseconds, as other clients' are, so that it seldom has to be raised again. */
  #raise(above: bigint): Claim {
    const counter = [this.#claim.counter + 1n, above + 1n, BigInt(Date.now()) * 1000n].reduce((a, b) => (a > b ? a : b));
    this.#claim = { ...this.#claim, counter };
    this.#heeds = true;
    return this.#claim;
  }

  /** Becomes the chain's writer, with a counter past `above`. Nothing proposed under a lower one can then commit past the head that it returns. */
  async claim(above = 0n): Promise<Head> {
    await this.#refuseDesk();
    for (let outbids = 0; ; outbids++) {
      const claim = this.#raise(above);
      try {
        const number = await ask(this.pool, { type: "claim", claim, control: false }, "claimed", (reply) => this.#checkClaimed(reply));
        return number === 0n ? emptyHead() : await this.head(number);
      } catch (error) {
        if (!(error instanceof Unanswered) || error.problem?.reason !== Reason.fenced || outbids === maxOutbids) throw error;
        check(error.problem.claim.counter < 2n ** 63n, "bad_reply", "the chain's claim cannot be outranked");
        this.#claim = { ...claim, counter: error.problem.claim.counter };
      }
    }
  }

  /** A wallet would fence the running desk, and would not keep its record of what it owes to wallets. */
  async #refuseDesk(): Promise<void> {
    if (this.#lone) return;
    const header = (await this.read(0n))[0]?.header;
    const desk = header ? !equalBytes(header.account, zeroHash) : this.key.forDesk;
    check(!desk, "desk_key", deskKey);
    this.#lone = header !== undefined;
  }

  /** Proposes a transition under the last claim. It reports whether that one, and not a rival, is certified at its number. */
  submit(transition: Transition, withheld?: () => boolean, control = false): Promise<boolean> {
    const isIt = (stretch: Stretch) => {
      const first = this.#verify(stretch);
      check(first.number === transition.header.number, "bad_reply", "it answered for another transition");
      return this.#same(first, transition.header);
    };
    const heeded = { heeds: this.#heeds, recovered: this.#recovered };
    return ask(
      this.pool,
      { type: "submit", claim: this.#claim, transition, control, ...heeded, signer: this.key },
      "stretch",
      isIt,
      withheld,
    );
  }

  /** Reports whether a header is the one committed at its number, which the chain must have reached. */
  async holds(header: Header): Promise<boolean> {
    const [step] = await this.read(header.number);
    check(step, "broken_chain", `the chain lacks transition ${header.number}`);
    return this.#same(step.header, header);
  }

  #same(a: Header, b: Header): boolean {
    return equalBytes(hashOf(this.#net, a), hashOf(this.#net, b));
  }

  #verify(stretch: Stretch): Header {
    const first = verifyStretch(this.#net, this.key.address, stretch);
    if (stretch.certificate.ballot.number > this.#known) this.#known = stretch.certificate.ballot.number;
    return first;
  }

  /** Returns the number of the claimed chain's last transition. */
  #checkClaimed({ head, recovered }: ReplyOf<"claimed">): bigint {
    const { ballot } = head.certificate;
    check(ballot.number >= this.#known, "bad_reply", "it left out committed transitions");
    if (ballot.number === 0n && equalBytes(ballot.partition, this.key.address)) verifyCertificate(this.#net, head.certificate);
    else check(equalBytes(this.#verify(head).account, zeroHash), "desk_key", deskKey); // it has joined an account just now
    if (recovered > this.#recovered) this.#recovered = recovered;
    return ballot.number;
  }

  /** Returns one page of the chain. From 0 asks for the last transition alone. */
  read(from: bigint): Promise<Step[]> {
    const reached = from > 0n ? from : this.#known;
    return ask(
      this.pool,
      { type: "readChain", partition: this.key.address, from, changes: true, signer: this.key },
      "history",
      ({ stretch, changes, head }) => {
        if (stretch.headers.length === 0 && reached === 0n && head === 0n) return [];
        const { number } = this.#verify(stretch);
        check(from > 0n ? number === from : number >= reached, "bad_reply", "it sent another part of the chain");
        // Large changes come a few at a time, and the next read goes on after them.
        return stretch.headers.slice(0, Math.max(changes.length, 1)).map((header, i) => {
          const change = changes[i];
          check(change, "bad_reply", "it left out a state change");
          return { header, change };
        });
      },
    );
  }

  /** Returns the chain's last number, if no transition after this one has consumed a note. */
  async idleUntil(after: bigint): Promise<bigint | undefined> {
    const [last] = await this.read(0n);
    const head = last?.header.number ?? 0n;
    if (head < after || head > after + mostIdleSteps) return undefined;
    const nothing = this.#net.digest("spent", encode(NoteIDs, []));
    for await (const { header } of this.steps(after + 1n, head)) if (!equalBytes(header.spentHash, nothing)) return undefined;
    return head;
  }

  /** Yields the transitions from one number to another, which the chain must have reached. */
  async *steps(from: bigint, to: bigint): AsyncGenerator<Step> {
    while (from <= to) {
      const page = await this.read(from);
      yield* page.filter((step) => step.header.number <= to);
      from += BigInt(page.length);
    }
  }
}
