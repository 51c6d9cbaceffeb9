// An open wallet: what the page knows of it, and the loop that keeps that fresh and settles its doubts.
import { Unanswered, type Balances, type Network, type OperatorState, type Wallet } from "../src/index.js";
import { combine, type Entry } from "./activity.js";
import { find, tell } from "./dom.js";
import { everyMs, Reading } from "./reading.js";
import { showActivity, showBalances, showInbox, showOperators, type Inbox } from "./view.js";
import { whyFailed } from "./words.js";

/** How many rows a list starts with, and grows by. */
const pageOfRows = 50;

export class Session {
  readonly balances: Reading<Balances>;
  /** What is in doubt first, and then the newest. */
  activity: Entry[] = [];
  onActivity = () => {};
  readonly #inbox: Reading<Inbox>;
  readonly #operators: Reading<OperatorState>[];
  readonly #rows = { inbox: pageOfRows, activity: pageOfRows };
  #writes = 0;

  constructor(
    private readonly network: Network,
    readonly wallet: Wallet,
  ) {
    const draw = () => this.#draw();
    this.balances = new Reading(async () => (await wallet.balance()).balances, draw);
    this.#inbox = new Reading(() => this.#readInbox(), draw);
    this.#operators = network.operators.map((_, i) => new Reading(() => wallet.operatorState(i), draw));
  }

  start(): void {
    find("#more-inbox").onclick = () => {
      this.#rows.inbox += pageOfRows;
      this.#inbox.poll();
    };
    find("#more-activity").onclick = () => {
      this.#rows.activity += pageOfRows;
      showActivity(this.activity, this.#rows.activity);
    };
    const tick = () => void this.#tick().catch((error: unknown) => tell("#fatal", whyFailed(error), "refused"));
    document.addEventListener("visibilitychange", tick);
    setInterval(tick, everyMs);
    setInterval(() => this.#draw(), 500); // figures grow old between reads too
    tick();
  }

  /** Runs a write, and then reads again all that it may have changed. */
  async write<T>(task: () => Promise<T>): Promise<T> {
    this.#writes++;
    try {
      return await task();
    } finally {
      this.#writes--;
      await this.#readActivity();
      void this.balances.renew();
      void this.#inbox.renew();
      this.#draw();
    }
  }

  async #tick(): Promise<void> {
    this.#draw();
    if (!document.hidden) for (const reading of [this.balances, this.#inbox, ...this.#operators]) reading.poll();
    if (this.#writes > 0) return; // a write under way is stored as in doubt, and needs no warning yet
    if (!document.hidden) await this.#readActivity();
    // Doubts are settled in a hidden tab too: the recipient may be waiting.
    if (this.#writes === 0 && this.activity.some((entry) => entry.outcome === "in_doubt")) await this.#settle();
  }

  async #settle(): Promise<void> {
    try {
      await this.write(() => this.wallet.settle());
    } catch (error) {
      if (!(error instanceof Unanswered)) throw error; // the warning stays, and the next tick tries again
    }
  }

  async #readInbox(): Promise<Inbox> {
    const notes = [];
    for await (const note of this.wallet.inbox()) {
      if (notes.length === this.#rows.inbox) return { notes, more: true };
      notes.push(note);
    }
    return { notes, more: false };
  }

  async #readActivity(): Promise<void> {
    const [sent, received] = await Promise.all([this.wallet.sent(), this.wallet.received()]);
    this.activity = combine(sent, received);
    showActivity(this.activity, this.#rows.activity);
    this.onActivity();
  }

  #draw(): void {
    showOperators(this.network, this.#operators);
    showBalances(this.balances);
    showInbox(this.#inbox);
  }
}
