// Writes a wallet's chain, one transition at a time, for its payments and its collections.
//
// Each write has a new claim, which lets tabs and devices take turns with one key. At first the writer presumes that one
// operator shows the head, and the claim rides on the transition. That head justifies no refusal, so if anything
// goes wrong, the write begins again with a claim of its own. That also settles the doubts about this store's earlier transitions.
import type { Chain } from "./chain.js";
import { decode } from "./codec.js";
import { Draft, type Terms } from "./draft.js";
import { check } from "./errors.js";
import type { Header } from "./format.js";
import { standingsAt } from "./heirs.js";
import { readSide } from "./keyed.js";
import { openChange, type Head, type StateChange, type Step } from "./ledger.js";
import { failed, saved, type Verdict } from "./outcome.js";
import type { Wishes } from "./policy.js";
import type { Pool } from "./pool.js";
import { hashOf } from "./proof.js";
import { applyChange, emptyRegister, endsAt, Policy, records, usable, type Register } from "./register.js";
import { Unanswered } from "./request.js";
import { memoryStore, type Store } from "./store.js";
import { Turns } from "./turns.js";
import type { Problem } from "./wire.js";

/** How often a write begins again after another device's has come between. */
const maxRounds = 6;
/** The register is stored again once it has advanced by this many transitions. */
const storeEvery = 32n;

const beaten: Verdict = { outcome: "refused", reason: "another device wrote with this key at the same moment", obstacle: "rival" };

/** Has a write begin again, with a claim. */
export const unconfirmed: Verdict = { ...beaten, reason: "one operator's word is not enough to refuse it" };

export type Signed = Awaited<ReturnType<Draft["sign"]>>;

/** Returns an empty register from which a head's last snapshot, or else its whole chain, goes on. */
const startFor = ({ snapshot }: Head): Register => ({ ...emptyRegister(), number: snapshot > 0n ? snapshot - 1n : 0n });

export class Writer {
  readonly #turns: Turns;
  readonly #reading = memoryStore(); // for its lock
  #register: Register | undefined;
  #stored = 0n;

  constructor(
    private readonly pool: Pool,
    private readonly chain: Chain,
    private readonly store: Store,
    private readonly wishes: Wishes,
  ) {
    this.#turns = new Turns(store, pool.timeoutMs);
  }

  /** Runs a write alone. Tabs take turns only to spare each other, so one that does not give way is treated as another device. */
  inTurn<T>(write: () => Promise<T>): Promise<T> {
    return this.#turns.take("chain", write);
  }

  /** Runs a write alone, and again whenever another device overtakes it. The first round may only have been stale. */
  inRounds<T extends Verdict>(write: (first: boolean) => Promise<T>): Promise<T> {
    return this.inTurn(async () => {
      for (let round = 0; ; round++) {
        const verdict = await write(round === 0);
        if (verdict.obstacle !== "rival" || round === maxRounds) return verdict;
        if (round > 0) await new Promise((resume) => setTimeout(resume, 50 * 2 ** round * Math.random()));
      }
    });
  }

  /** Returns one operator's head, with the register brought up to it. */
  async presume(): Promise<Head | undefined> {
    const found = await this.chain.presume();
    if (found) await this.registerAt(found.head, found.steps);
    return found?.head;
  }

  async draft(head: Head, limits: Partial<Terms> = {}): Promise<Draft> {
    const { network, key } = this.pool.login;
    const register = await this.registerAt(head);
    // A key file's lines add to the early policy, which counts for nothing once they are recorded.
    const early = this.wishes.keyFile && !register.records.has(records.policy) ? await this.earlyPolicy() : undefined;
    const past = () => this.pastOf(head);
    const time = await this.pool.time();
    const terms = { network, key, time, standing: standingsAt(this.pool), past, recovered: this.chain.recovered };
    return Draft.begin({ ...terms, ...this.wishes, early, ...limits }, head, register);
  }

  /** Yields the chain's transitions from its start to a head. */
  async *pastOf(head: Head): AsyncGenerator<{ header: Header; change: StateChange }> {
    const { network, key } = this.pool.login;
    for await (const step of this.chain.steps(1n, head.number)) yield { header: step.header, change: openChange(network, key, step) };
  }

  /** Reads the senders that the commands were given before the chain began. */
  async earlyPolicy(): Promise<Policy | undefined> {
    const stored = await readSide(this.pool, "policy");
    return stored && decode(Policy, stored);
  }

  /**
   * Returns the register at a head. What is remembered counts only if it leads to that head, and is otherwise read again.
   * A reader may later take it further, but then the head's next number is taken, and nothing that is drafted on it can commit.
   */
  registerAt(head: Head, atHand: Step[] = []): Promise<Register> {
    return this.#reading.exclusive("register", () => this.#bringTo(head, atHand));
  }

  /** Returns a copy of the records at a head, for a reader whom no commit would stop. */
  recordsAt(head: Head): Promise<Register["records"]> {
    return this.#reading.exclusive("register", async () => new Map((await this.#bringTo(head, [])).records));
  }

  async #bringTo(head: Head, atHand: Step[]): Promise<Register> {
    if (!this.#register) {
      this.#register = usable((await this.store.get("register")) as Register | undefined);
      this.#stored = this.#register.number;
    }
    if (head.snapshot > this.#register.number + 1n) this.#register = startFor(head);
    const leads = await this.#catchUp(this.#register, head, atHand);
    if (!leads) {
      [this.#register, this.#stored] = [startFor(head), 0n];
      const rebuilt = await this.#catchUp(this.#register, head, atHand);
      check(rebuilt, "broken_chain", "the chain changed while it was read");
    }
    const register = this.#register;
    if (register.number - this.#stored >= storeEvery) {
      this.#stored = register.number;
      await this.store.put("register", register);
    }
    return register;
  }

  /** Takes in the changes that a register lacks, reading those that are not at hand. It reports whether they lead to the head. */
  async #catchUp(register: Register, head: Head, atHand: Step[]): Promise<boolean> {
    const { network, key } = this.pool.login;
    for (const step of atHand.filter(({ header }) => header.number > register.number)) {
      this.#takeIn(register, step.header, openChange(network, key, step));
    }
    const isEmpty = register.records.size + register.payouts.size === 0;
    if (!head.registered && isEmpty) Object.assign(register, { number: head.number, hash: head.hash });
    for await (const step of this.chain.steps(register.number + 1n, head.number)) {
      this.#takeIn(register, step.header, openChange(network, key, step));
      if (register.number < step.header.number) return false;
    }
    return endsAt(register, head.number, head.hash);
  }

  /** Takes in a transition, if it follows the register's last. */
  #takeIn(register: Register, header: Header, change: StateChange): void {
    if (!endsAt(register, header.number - 1n, header.previous)) return;
    applyChange(register, header.number, change);
    register.hash = hashOf(this.pool.login.network, header);
  }

  async committed(header: Header, head: Head): Promise<boolean> {
    return head.number >= header.number && this.chain.holds(header);
  }

  /** Submits a transition. If that fails, it tells `learn` what an operator had against it. */
  async submit({ transition, change }: Signed, learn?: (problem: Problem) => void, withheld?: () => boolean): Promise<Verdict> {
    try {
      if (!(await this.chain.submit(transition, withheld))) return beaten;
    } catch (error) {
      if (error instanceof Unanswered && error.problem) learn?.(error.problem);
      return failed(error, false);
    }
    if (this.#register) this.#takeIn(this.#register, transition.header, change);
    return saved;
  }
}
