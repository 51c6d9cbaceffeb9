// What a wallet has: its own balance, and its account in each trusted treasury. To read those takes no transition.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { takeOutShares } from "./earlier/recount.js";
import { duesIn, followDues } from "./earlier/shares.js";
import { check } from "./errors.js";
import { isOfAccount } from "./format.js";
import { lineOf, standingsAt } from "./heirs.js";
import type { Glance } from "./inbox.js";
import { formatAddress } from "./keys.js";
import type { Balances, Head } from "./ledger.js";
import type { Waiting } from "./opening.js";
import type { Pool } from "./pool.js";
import { Edits, emptyRegister } from "./register.js";
import { Unanswered } from "./request.js";
import { Books, factsOf } from "./slips/book.js";
import { events, type Slip } from "./slips/slip.js";
import { newRef, otherTreasury } from "./slips/source.js";
import { earlyMs, type Mishaps, type Tellers } from "./teller.js";
import { isUnlisted, treasuriesOf } from "./unlisted.js";
import type { Writer } from "./writer.js";

/** How long a balance waits for the answer to an inquiry. */
const inquiryMs = 1500;
/** Nothing is asked again this soon. An inquiry waits for a teller that is down, and a later sweep is advised unasked. */
const askAgainMs = 60_000;

export interface Holdings {
  /** Of the chain's last transition. Payments from an account make none. */
  number: bigint;
  /** The sum of `own` and the `accounts`. One payment comes from only one of those. */
  balances: Balances;
  /** The key's own balance. */
  own: Balances;
  /** The treasuries whose tellers the network lists. The first is the default source, and money in any other is left out. */
  treasuries: string[];
  /** Until an account is `open`, payers can recall what they paid into it. `changes` counts up with each. */
  accounts: { treasury: string; balances: Balances; open: boolean; changes: bigint }[];
  /** What desks owed the wallet before there were tellers, and have not yet moved to its account. It cannot be spent until then. */
  onItsWay: { desk: string; asset: string; amount: bigint }[];
  /** The same of desks that were removed with no heir, if there is any. It will not come, so the wallet's owner must ask the treasury for it. */
  abandoned?: Holdings["onItsWay"];
  /** Is set if advices may be missing, as when the mailbox is full, and the teller has not confirmed the balances. */
  mayBeOld?: true;
  /** Is set if the network lists no tellers for a treasury that it trusts, or for one in which another device has recorded money. */
  unlisted?: true;
  /** Is set if the operators could not record this use of the wallet. If it was the first, payers can still recall its money. */
  unclaimed?: true;
}

/** The chain's head, and the waiting notes that bear on the balance. */
export interface Look {
  head: Head;
  waiting: Waiting[];
  /** It has read all of the mailbox. */
  whole: boolean;
}

/** Books that have taken in the waiting advices, and are never committed. */
interface Trial {
  /** The desks among the dues that were removed with no heir. */
  gone?: string[];
  books: Books;
  edits: Edits;
}

export class Accounts {
  /** The last one in each treasury. */
  readonly #inquiries = new Map<string, { question: string; at: number; answer: Promise<Waiting | undefined> }>();

  constructor(
    private readonly pool: Pool,
    private readonly chain: Chain,
    private readonly writer: Writer,
    private readonly tellers: Tellers,
  ) {}

  /** An advice moves from the mailbox into the chain, so it reads them in that order. */
  async look(hasty: boolean): Promise<Look & Pick<Glance, "crowded" | "recovered">> {
    const { notes, number, ...glance } = await this.tellers.waiting(hasty);
    const last = await this.chain.head();
    const head = last.number < number ? await this.chain.head(number) : last;
    // An advice says the same however often it is heard. Any other note must not count if the chain may have it too.
    return { ...glance, head, waiting: head.number === number ? notes : notes.filter(({ slip }) => slip?.type === "advice") };
  }

  /** Also opens an account that has had money, and asks after one whose view lacks something. */
  async holdings(): Promise<Holdings> {
    const look = await this.look(true);
    const { number, bound } = look.head;
    const { network, key } = this.pool.login;
    if (bound || key.forDesk)
      return { number, balances: look.head.balances, own: look.head.balances, treasuries: [], accounts: [], onItsWay: [] };
    const { books, edits, gone, mayBeOld } = await this.#statedAt(look, await this.#mishaps(look));
    const views = network.trustedAccounts.map((treasury) => ({ treasury, ...books.view(hexToBytes(treasury)) }));
    const accounts = views
      .filter((view) => view.number > 0n)
      .map(({ treasury, balances, open, number }) => ({ treasury, balances, open, changes: number }));
    const balances = new Map(books.balances);
    for (const [asset, amount] of accounts.flatMap((account) => [...account.balances]))
      balances.set(asset, (balances.get(asset) ?? 0n) + amount);
    const dues = duesIn(edits).map((due) => ({ ...due, desk: formatAddress(due.desk) }));
    const abandoned = dues.filter(({ desk }) => gone?.includes(desk));
    const onItsWay = dues.filter((due) => !abandoned.includes(due));
    const treasuries = treasuriesOf(network);
    const unlisted = treasuries.length < network.trustedAccounts.length || this.#viewsUnlisted({ books, edits });
    return {
      number,
      balances,
      own: books.balances,
      treasuries,
      accounts,
      onItsWay,
      ...(abandoned.length > 0 && { abandoned }),
      ...(mayBeOld && { mayBeOld }),
      ...(unlisted && { unlisted }),
    };
  }

  /** Reports whether a view shows money in a treasury that the network lacks. Only the wallet's own devices write those. */
  #viewsUnlisted({ books, edits }: Trial): boolean {
    const viewed = edits.keys("W").map((name) => hexToBytes(name).subarray(1));
    return viewed.some((treasury) => isUnlisted(this.pool.login.network, bytesToHex(treasury)) && books.view(treasury).balances.size > 0);
  }

  /** Returns the key's own balances, without what desks owe it. */
  async ownAt(head: Head): Promise<Balances> {
    return (await this.#booksAt({ head, waiting: [], whole: false })).books.balances;
  }

  #homes(): Uint8Array[] {
    const { network, key } = this.pool.login;
    return network.trustedAccounts.flatMap((treasury) => network.homeOf(key.wallet, hexToBytes(treasury)) ?? []);
  }

  /** Sums up those of all the wallet's homes. It asks about them only if the mailbox is crowded. */
  async #mishaps(glance: Omit<Glance, "number">): Promise<Mishaps> {
    const homes = glance.crowded || !glance.whole ? this.#homes() : [];
    const all = await Promise.all(homes.map((home) => this.tellers.mishapsOf(home)));
    const recovered = all.reduce((last, { recovered }) => (recovered > last ? recovered : last), glance.recovered);
    return { heldBack: all.some(({ heldBack }) => heldBack), recovered };
  }

  /** Returns the number of the last advice that the chain has taken in. */
  async cleared(treasury: Uint8Array, head: Head): Promise<bigint> {
    const { network, key } = this.pool.login;
    return new Books(factsOf(network, key), new Edits(await this.writer.registerAt(head)), new Map()).view(treasury).number;
  }

  async #booksAt({ head, waiting }: Look): Promise<Trial> {
    const { network, key } = this.pool.login;
    const edits = new Edits({ ...emptyRegister(), records: await this.writer.recordsAt(head) });
    const books = new Books(factsOf(network, key), edits, head.balances);
    const findLine = (desk: Uint8Array) => lineOf(standingsAt(this.pool), desk);
    await takeOutShares(edits, books.balances, findLine, () => this.writer.pastOf(head));
    const isMessage = ({ slip, plain }: Waiting) => (slip?.type === "transfer" ? slip.payment : plain)?.amount === 0n;
    const advices = waiting.filter(({ slip }) => slip?.type === "advice");
    for (const note of [...waiting.filter(isMessage), ...advices]) books.book(note);
    if (duesIn(edits).length === 0) return { books, edits };
    const gone = (await followDues(edits, findLine)).map((desk) => formatAddress(desk));
    for (const advice of advices) books.book(advice); // an heir may have swept them
    return { books, edits, gone };
  }

  /** Adds what the tellers say when they are asked. If one cannot make up for an unread mailbox, it reads that after all. */
  async #statedAt(look: Look, mishaps: Mishaps): Promise<Trial & { mayBeOld: boolean }> {
    const trial = await this.#booksAt(look);
    const inquire = (treasury: string) => this.#inquire(hexToBytes(treasury), trial.books, trial.edits, look, mishaps);
    const known = await Promise.all(this.pool.login.network.trustedAccounts.map(inquire));
    const silent = this.pool.login.network.trustedAccounts.filter((_, i) => !known[i]);
    if (silent.length === 0) return { ...trial, mayBeOld: false };
    const read = look.whole ? trial : await this.#booksAt(await this.look(false));
    for (const treasury of silent) read.books.doubt(hexToBytes(treasury), mishaps.recovered);
    const views = silent.map((treasury) => read.books.view(hexToBytes(treasury)));
    const mayBeOld = mishaps.heldBack || this.tellers.mayBeFull || views.some(({ stale, number }) => stale || number === 0n);
    return { ...read, mayBeOld };
  }

  /** Reports whether all is known that the teller could add. A key with no sign of money asks nothing, since tellers pace strangers. */
  async #inquire(treasury: Uint8Array, books: Books, edits: Edits, { head, waiting, whole }: Look, mishaps: Mishaps): Promise<boolean> {
    const doubted = books.doubt(treasury, mishaps.recovered);
    const [name, teller] = [bytesToHex(treasury), this.pool.login.network.homeOf(this.pool.login.key.wallet, treasury)];
    const [view, desks] = [books.view(treasury), duesIn(edits).map(({ desk }) => desk)];
    const isEarlierPayment = ({ stamp, plain }: Waiting) => plain && stamp && isOfAccount(stamp) && bytesToHex(stamp.account) === name;
    // A recovery may have lost every sign of money.
    const mayHaveMoney =
      this.pool.login.key.isRecovered || mishaps.recovered > 0n || view.number > 0n || head.number > 0n || waiting.some(isEarlierPayment);
    const mayLack = doubted || mishaps.heldBack || (this.tellers.mayBeFull && view.number > 0n);
    if (!teller || !(!whole || mayLack || view.stale || desks.length > 0 || (!view.open && mayHaveMoney))) return true;

    const question = `${whole} ${mayLack} ${view.open && !view.stale ? "dues" : `${view.number} ${head.number}`}`;
    let inquiry = this.#inquiries.get(name);
    const isRecent = inquiry?.question === question && performance.now() - inquiry.at <= (whole ? askAgainMs : earlyMs);
    // Where later advices may be missing, an earlier answer says nothing of now.
    if (!inquiry || !isRecent || ((!whole || mayLack) && (await inquiry.answer))) {
      const asking = this.#state(treasury, desks);
      const answer = asking.catch((error: unknown) => {
        if (!(error instanceof Unanswered)) throw error;
        if (!error.doubt) this.#inquiries.delete(name);
        return undefined;
      });
      this.#inquiries.set(name, (inquiry = { question, at: performance.now(), answer }));
    }
    const answer = await inquiry.answer;
    if (answer) books.book(answer);
    return answer !== undefined;
  }

  /** Has the wallet's teller state its account. */
  #state(treasury: Uint8Array, desks: Uint8Array[]): Promise<Waiting> {
    const [{ network, key }, ref] = [this.pool.login, newRef()];
    const teller = network.homeOf(key.wallet, treasury);
    check(teller, "other_treasury", otherTreasury);
    const isAnswer = (slip: Slip) => slip.type === "advice" && slip.event === events.stated;
    return this.tellers.ask({ teller, slip: { type: "inquiry", ref, desks }, ref, isAnswer, patienceMs: inquiryMs });
  }
}
