// An open wallet: what the page knows of it, and the loop that keeps that fresh and settles its doubts.
import { Unanswered, type Balances, type Movement, type Network, type OperatorState, type Received, type Wallet } from "../src/index.js";
import { follow, inOrder, isSettling, paymentsOf, type Entry } from "./activity.js";
import { find, tell } from "./dom.js";
import { madeElsewhere, type Deed } from "./elsewhere.js";
import { Fates } from "./fates.js";
import { isOnHold } from "./questions.js";
import { everyMs, Reading } from "./reading.js";
import { showActivity, showBalances, showElsewhere, showInbox, showOperators, type Inbox } from "./view.js";
import { whyFailed } from "./words.js";

/** How many rows a list starts with, and grows by. */
const pageOfRows = 50;
/** How far back the page reads the chain. */
const mostMovements = 200;
/** How often it looks for returns behind the notes that it lists. */
const unlistedMs = 15_000;

export class Session {
  readonly balances: Reading<Balances>;
  /** What is in doubt first, and then the newest. */
  activity: Entry[] = [];
  /** What other pages and devices have done with the key, newest first. */
  elsewhere: Deed[] = [];
  onActivity = () => {};
  /** Is called when a transition may have changed the balances. */
  onBalances: () => unknown = () => {};
  readonly inbox: Reading<Inbox>;
  readonly #fates: Fates;
  readonly #past: Reading<void>; // the chain's movements, and where the payments are
  #movements: Movement[] = [];
  #held = { noteIDs: new Set<string>(), asOf: 0n }; // the notes whose money has yet to go back
  #head = 0n; // the chain's last number, when the balances were read
  readonly #operators: Reading<OperatorState>[];
  readonly #rows = { inbox: pageOfRows, activity: pageOfRows };
  #writes = 0;
  #payments = 0; // those of the writes that the user waits for
  #returns = { count: 0, at: 0 }; // that it knew of, when it last asked after the payments

  constructor(
    private readonly network: Network,
    readonly wallet: Wallet,
  ) {
    const draw = () => this.#draw();
    this.balances = new Reading(() => this.#readBalances(), draw);
    this.#fates = new Fates(wallet);
    this.#past = new Reading(() => this.#readPast(), draw, true);
    this.inbox = new Reading(() => this.#readInbox(), draw, true);
    this.#operators = network.operators.map((_, i) => new Reading(() => wallet.operatorState(i), draw));
  }

  start(): void {
    find("#more-inbox").onclick = () => {
      this.#rows.inbox += pageOfRows;
      this.inbox.poll();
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

  /** Runs a write that the user waits for. */
  async pay<T>(task: () => Promise<T>): Promise<T> {
    this.#payments++;
    return this.write(task, false).finally(() => this.#payments--);
  }

  /** Runs a write, and then reads again all that it may have changed. */
  async write<T>(task: () => Promise<T>, mayCollect = true): Promise<T> {
    this.#writes++;
    try {
      return await task();
    } finally {
      this.#writes--;
      await this.readActivity();
      this.#past.poll();
      void this.balances.renew();
      if (mayCollect) void this.inbox.renew();
      this.#draw();
    }
  }

  async #tick(): Promise<void> {
    this.#draw();
    // The waiting notes may be large, and on a slow line they would hold up a write.
    const light = [this.balances, ...this.#operators];
    if (!document.hidden) for (const reading of this.#payments > 0 ? light : [...light, this.inbox, this.#past]) reading.poll();
    if (this.#writes > 0) return; // a write under way is stored as in doubt, and needs no warning yet
    if (!document.hidden) await this.readActivity();
    // Doubts are settled in a hidden tab too: the recipient may be waiting.
    if (this.#writes === 0 && this.activity.some(isSettling)) await this.#settle();
  }

  async #settle(): Promise<void> {
    try {
      await this.write(() => this.wallet.settle(isOnHold));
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

  async #readBalances(): Promise<Balances> {
    const { number, balances } = await this.wallet.balance();
    if (number > this.#head) this.onBalances();
    this.#head = number;
    return balances;
  }

  async #readPast(): Promise<void> {
    await this.#readMovements();
    await this.#readHeld();
    await this.#fates.look(paymentsOf(this.activity.slice(0, this.#rows.activity)));
    if (this.#writes === 0) await this.readActivity();
  }

  async #readHeld(): Promise<void> {
    const asOf = this.#head;
    if (asOf > this.#held.asOf) this.#held = { noteIDs: new Set(await this.wallet.heldReturns()), asOf };
  }

  /** Learns at once what other devices have written. */
  async readChain(): Promise<void> {
    await this.#readBalances();
    await this.#readMovements();
  }

  get #lastMovement(): bigint {
    return this.#movements.at(-1)?.number ?? 0n;
  }

  async #readMovements(): Promise<void> {
    if (this.#head <= this.#lastMovement) return;
    const oldest = this.#head - BigInt(mostMovements);
    const more = await this.wallet.history(oldest > this.#lastMovement ? oldest : this.#lastMovement, this.#head);
    const news = more.filter(({ number }) => number > this.#lastMovement); // another read may have ended meanwhile
    this.#movements = [...this.#movements, ...news].slice(-mostMovements);
  }

  /** Reads this browser's store, and returns the number of the last transition that the lists now account for. */
  async readActivity(): Promise<bigint> {
    const [sent, received] = await Promise.all([this.wallet.sent(), this.wallet.received()]);
    const returns = [...received, ...(this.inbox.value?.notes ?? [])].filter((note) => note.returns ?? note.declines);
    const inChain = new Set(this.#movements.flatMap(({ payments }) => payments.map(({ noteID }) => noteID)));
    this.activity = inOrder([
      ...sent.map((payment) => follow(payment, this.#fates.of(payment), returns, inChain.has(payment.noteID ?? ""))),
      ...received.map((note) => this.#markHeld(note)),
    ]);
    const elsewhere = madeElsewhere(this.#movements, sent, received, returns);
    if (elsewhere[0]?.number !== this.elsewhere[0]?.number) this.#fates.askAgain(); // another device may have collected a return
    this.#heedReturns(returns.length);
    this.elsewhere = elsewhere;
    showActivity(this.activity, this.#rows.activity);
    showElsewhere(this.elsewhere);
    this.onActivity();
    return this.#lastMovement;
  }

  #markHeld(note: Received): Entry {
    return { ...note, held: note.number > this.#held.asOf || this.#held.noteIDs.has(note.noteID) };
  }

  /** Has the client look at a return that is new, so that it remembers that, and now and then for those past the listed notes. */
  #heedReturns(count: number): void {
    const mayHideOne = this.inbox.value?.more === true && Date.now() - this.#returns.at > unlistedMs;
    if (count === this.#returns.count && !mayHideOne) return;
    this.#returns = { count, at: Date.now() };
    this.#fates.askAgain();
  }

  #draw(): void {
    showOperators(this.network, this.#operators);
    showBalances(this.balances);
    showInbox(this.inbox, this.#held.noteIDs.size);
  }
}
