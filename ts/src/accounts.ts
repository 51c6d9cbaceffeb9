// What a wallet has: its own balance, and its account in each trusted treasury. To read those takes no transition.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { takeOutShares } from "./earlier/recount.js";
import { duesIn, followDues } from "./earlier/shares.js";
import { check, unlessRejected } from "./errors.js";
import { isOfAccount, zeroHash } from "./format.js";
import { isBankAt, lineOf, standingsAt } from "./heirs.js";
import type { Order } from "./keyed.js";
import { formatAddress } from "./keys.js";
import { openChange, type Balances, type Head } from "./ledger.js";
import { decodeMovements } from "./movements.js";
import type { Waiting } from "./opening.js";
import type { Pool } from "./pool.js";
import { Edits, emptyRegister, recordName } from "./register.js";
import { TellerSilent, Unanswered } from "./request.js";
import { Books, factsOf } from "./slips/book.js";
import { events, type Slip } from "./slips/slip.js";
import { newRef, otherTreasury } from "./slips/source.js";
import { earlyMs, type Mishaps, type Tellers } from "./teller.js";
import { checkListed, hasTellers, isUnlisted, lacksTellers, mayMissAccounts, predates } from "./unlisted.js";
import type { Writer } from "./writer.js";

/** How long a balance waits for the answer to an inquiry. */
const inquiryMs = 1500;
/** And how long the choice of a payment's source does. */
const choiceMs = 5000;
/** Nothing is asked again this soon. An inquiry waits for a teller that is down, and a later sweep is advised unasked. */
const askAgainMs = 60_000;
/** How long after a recovery a wallet looks for what that may have lost: an id's record, or every sign of its money. */
export const repeatedWithinMs = 7 * 24 * 3_600_000;
/** How many of its last transitions a wallet with no money searches for another treasury's advices. */
const unexplainedTail = 1024n;

export interface Holdings {
  /** Of the chain's last transition. Payments from an account make none. */
  number: bigint;
  /** All that the wallet has, in its own balance and in its accounts. One payment comes from only one of those. */
  balances: Balances;
  /** Until an account is `open`, payers can recall what they paid into it. `changes` counts up with each. */
  accounts: { treasury: string; balances: Balances; open: boolean; changes: bigint }[];
  /** What desks owed the wallet before there were tellers, and have not yet moved to its account. It cannot be spent until then. */
  onItsWay: { desk: string; asset: string; amount: bigint }[];
  /** The same of desks that were removed with no heir, if there is any. It will not come, so the wallet's owner must ask the treasury for it. */
  abandoned?: Holdings["onItsWay"];
  /** Is set if advices may be missing, as when the mailbox is full, and the teller has not confirmed the balances. */
  mayBeOld?: true;
  /** Is set if the balances leave out money in a treasury whose tellers the network does not list. Anyone can found one. */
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
  async look(hasty: boolean): Promise<Look> {
    const { notes, number, whole } = await this.tellers.waiting(hasty);
    const last = await this.chain.head();
    const head = last.number < number ? await this.chain.head(number) : last;
    // An advice says the same however often it is heard. Any other note must not count if the chain may have it too.
    return { head, whole, waiting: head.number === number ? notes : notes.filter(({ slip }) => slip?.type === "advice") };
  }

  /** Also opens an account that has had money, and asks after one whose view lacks something. */
  async holdings(): Promise<Holdings> {
    const [look, mishaps] = await Promise.all([this.look(true), this.mishaps()]);
    const { number, bound } = look.head;
    if (bound || this.pool.login.key.forDesk) return { number, balances: look.head.balances, accounts: [], onItsWay: [] };
    const hasNothing = [...look.head.balances.values()].every((amount) => amount === 0n);
    let unlisted = mayMissAccounts(this.pool.login.network, hasNothing) && (await this.#hasUnlisted("hidden debts"));
    if (unlisted) checkListed(!(await this.#hasUnlisted("advices"))); // debts alone may be of a treasury that has no tellers yet
    const { books, edits, gone, silent, mayBeOld } = await this.#statedAt(look, mishaps);
    const views = this.pool.login.network.trustedAccounts.map((treasury) => ({ treasury, ...books.view(hexToBytes(treasury)) }));
    const accounts = views
      .filter((view) => view.number > 0n)
      .map(({ treasury, balances, open, number }) => ({ treasury, balances, open, changes: number }));
    const balances = new Map(books.balances);
    for (const [asset, amount] of accounts.flatMap((account) => [...account.balances]))
      balances.set(asset, (balances.get(asset) ?? 0n) + amount);
    const dues = duesIn(edits).map((due) => ({ ...due, desk: formatAddress(due.desk) }));
    const abandoned = dues.filter(({ desk }) => gone?.includes(desk));
    const onItsWay = dues.filter((due) => !abandoned.includes(due));
    const isEmpty = silent.length + dues.length === 0 && [...balances.values()].every((amount) => amount === 0n);
    if ((isEmpty || (look.whole && silent.length + dues.length === 0)) && this.tellers.hearsStrangers)
      unlisted ||= await this.#hasUnlisted("hidden debts", isUnlisted);
    if (isEmpty) unlisted ||= await this.#hasConsumedUnlisted(look.head, books);
    unlisted ||= hasTellers(this.pool.login.network) && this.#viewsUnlisted({ books, edits });
    return {
      number,
      balances,
      accounts,
      onItsWay,
      ...(abandoned.length > 0 && { abandoned }),
      ...(mayBeOld && { mayBeOld }),
      ...(unlisted && { unlisted }),
    };
  }

  /** Reports whether a view shows money in a treasury that the network lacks. Only the wallet's own devices write those. */
  #viewsUnlisted({ books, edits }: Trial, lacks = isUnlisted): boolean {
    const viewed = edits.keys("W").map((name) => hexToBytes(name).subarray(1));
    return viewed.some((treasury) => lacks(this.pool.login.network, bytesToHex(treasury)) && books.view(treasury).balances.size > 0);
  }

  /**
   * Reports whether the mailbox or the chain shows an account in a treasury whose tellers the network file lacks. A sweep advises no wallet that has yet to open its
   * account, so what desks owed under an earlier release can show one too. A debt is hidden once the key's own balance has stopped showing it.
   */
  async #hasUnlisted(counts: "advices" | "hidden debts" | "all debts", lacks = predates): Promise<boolean> {
    const toSpend = counts === "all debts";
    const { network } = this.pool.login;
    const isUnlisted = (treasury: Uint8Array) => lacks(network, bytesToHex(treasury));
    const isOwed = ({ plain, stamp }: Waiting) =>
      Boolean(toSpend && plain?.amount && stamp && lacksTellers(network, bytesToHex(stamp.account)));
    if (await this.tellers.hasFrom(isUnlisted, (note) => note.slip?.type === "advice" || isOwed(note))) return true;
    const head = await this.chain.head();
    const recorded = new Edits({ ...emptyRegister(), records: await this.writer.recordsAt(head) });
    const { books, edits } = await this.#booksAt({ head, waiting: [], whole: false });
    if (this.#viewsUnlisted({ books, edits }, lacks)) return true;
    if (counts === "advices") return false;
    if (hasTellers(network)) return false; // then the balance lists the dues, and the other money must stay usable
    if (network.trustedAccounts.length > 0 && recorded.get(recordName("Ou")).length > 0) return true;
    const desks = await Promise.all(duesIn(toSpend ? edits : recorded).map(({ desk }) => standingsAt(this.pool)(desk)));
    return desks.some(({ account }) => isUnlisted(account));
  }

  /** Of an advice that was consumed without trust, only an entry is left. It looks only if the wallet has never had money that the network shows. */
  async #hasConsumedUnlisted({ number, balances }: Head, books: Books): Promise<boolean> {
    const { network, key } = this.pool.login;
    const views = network.trustedAccounts.map((treasury) => books.view(hexToBytes(treasury)));
    const wasUsed = balances.size > 0 || views.some((view) => view.number > 1n || view.balances.size > 0); // one change only opens it
    if (number === 0n || wasUsed || mayMissAccounts(network, true)) return false;
    for await (const step of this.chain.steps(number > unexplainedTail ? number - unexplainedTail + 1n : 1n, number)) {
      const { movements } = openChange(network, key, step);
      const entries = movements ? decodeMovements(movements).entries : [];
      if (entries.some(({ treasury, via }) => treasury && via && isUnlisted(network, treasury))) return true;
    }
    return false;
  }

  /** Reports whether a payment may need money that is in such an account. */
  async hidesFundsFor({ asset, amount }: Order, head: Head): Promise<boolean> {
    const { books, edits } = await this.#booksAt({ head, waiting: [], whole: false });
    if ((books.balances.get(asset) ?? 0n) >= amount) return false;
    if (!hasTellers(this.pool.login.network)) return this.#hasUnlisted("all debts");
    await this.tellers.waiting(true);
    if (!this.tellers.hearsStrangers && !this.#viewsUnlisted({ books, edits }) && !(await this.#hasConsumedUnlisted(head, books)))
      return false;
    const held = await unlessRejected(this.holdings());
    return held?.unlisted === true && (held.balances.get(asset) ?? 0n) < amount;
  }

  /**
   * Returns the treasury that a new payment should come from, or zero for the key's own balance. The choice is for good, so unless a whole
   * look shows a source that covers the payment, the tellers are asked. It throws a TellerSilent if one that is silent may have the money.
   */
  async choose({ to, asset, amount }: Order, head: Head): Promise<Uint8Array> {
    const all = this.#withTellers();
    const onlyOf = ([first, second]: string[]) => first && !second && !head.balances.get(asset) && hexToBytes(first);
    if (all.length === 0 || amount === 0n) return zeroHash;
    let only = onlyOf(all);
    if (only) return only;
    const [look, payees] = await Promise.all([this.look(true), this.#treasuriesOf(to, all)]);
    const usable = payees.length > 0 ? payees.filter((treasury) => all.includes(treasury)) : all;
    only = onlyOf(usable);
    if (only) return only;

    const pick = ({ books, edits }: Trial) => {
      const heldIn = (treasury: Uint8Array) => books.view(treasury).balances.get(asset) ?? 0n;
      const covers = (treasury: Uint8Array) => !books.view(treasury).stale && heldIn(treasury) >= amount;
      const takes = payees.map(hexToBytes);
      const treasury = books.choose(takes.find(covers) ?? takes[0] ?? zeroHash, asset, amount);
      const [held, own = 0n] = [heldIn(treasury), books.balances.get(asset)];
      // A bank's overdraft must not depend on a teller.
      const isOwn = treasury === zeroHash || (own > 0n && held === 0n && duesIn(edits).length === 0);
      return isOwn ? { treasury: zeroHash, covers: own >= amount } : { treasury, covers: covers(treasury) };
    };
    const known = look.whole && pick(await this.#booksAt(look));
    if (known && known.covers) return known.treasury;
    const stated = await this.#statedAt(look, await this.mishaps());
    let { treasury, covers } = pick(stated);
    if (treasury === zeroHash || covers || usable.length < 2) return treasury;
    // A credit may wait for a teller that there was no cause to ask.
    const silent = [...stated.silent];
    const ask = async (other: string) => {
      const answer = await this.#state(hexToBytes(other), [], Math.min(choiceMs, this.pool.timeoutMs)).catch((error: unknown) => {
        if (!(error instanceof Unanswered)) throw error;
        return undefined;
      });
      if (answer) stated.books.book(answer);
      else silent.push(other);
    };
    await Promise.all(usable.filter((other) => !silent.includes(other)).map(ask));
    ({ treasury, covers } = pick(stated));
    const mayHaveIt = (other: string) => other !== bytesToHex(treasury) && usable.includes(other);
    if (treasury !== zeroHash && !covers && silent.some(mayHaveIt)) throw new TellerSilent();
    return treasury;
  }

  /** Returns the treasuries whose accounts can pay a payee. */
  async usableFor(payee: Uint8Array): Promise<string[]> {
    const all = this.#withTellers();
    const payees = all.length > 1 ? await this.#treasuriesOf(payee, all) : [];
    return payees.length > 0 ? payees.filter((treasury) => all.includes(treasury)) : all;
  }

  #withTellers(): string[] {
    return [...this.pool.login.network.tellers].flatMap(([treasury, tellers]) => (tellers.length > 0 ? treasury : []));
  }

  /** Returns what a teller now says of the wallet's account. */
  async statedIn(treasury: Uint8Array): Promise<{ number: bigint; balances: Balances }> {
    const { slip } = await this.#state(treasury, [], this.pool.timeoutMs);
    check(slip?.type === "advice", "bad_reply", "a statement is an advice");
    return slip;
  }

  /** Returns the treasuries of which a payee is a desk or a bank. It takes no other's money. */
  async #treasuriesOf(payee: Uint8Array, trusted: string[]): Promise<string[]> {
    const [{ network, key }, { account }] = [this.pool.login, await standingsAt(this.pool)(payee)];
    const desks = equalBytes(account, zeroHash) ? [] : [bytesToHex(account)];
    if (trusted.length < 2 || trusted.includes(bytesToHex(account))) return desks;
    const homes = trusted.map((treasury) => network.homeOf(key.address, hexToBytes(treasury)));
    const serves = await Promise.all(homes.map(async (home) => home && isBankAt(this.pool, home, payee)));
    const [present, former] = [trusted.filter((_, i) => serves[i]?.bank), trusted.filter((_, i) => serves[i]?.wasBank)];
    return [present, former].find(({ length }) => length > 0) ?? desks; // one that has removed the bank refuses to pay it
  }

  #homes(): Uint8Array[] {
    const { network, key } = this.pool.login;
    return network.trustedAccounts.flatMap((treasury) => network.homeOf(key.address, hexToBytes(treasury)) ?? []);
  }

  /** Sums up those of all the wallet's homes. Their nodes may not know of a recovery that has lost only the wallet's advices. */
  async mishaps(): Promise<Mishaps> {
    const homes = this.#homes();
    const asked = homes.length > 0 ? [...homes, this.pool.login.key.address] : [];
    const all = await Promise.all(asked.map((mailbox) => this.tellers.mishapsOf(mailbox)));
    const recovered = all.reduce((last, { recovered }) => (recovered > last ? recovered : last), 0n);
    return { heldBack: all.slice(0, homes.length).some(({ heldBack }) => heldBack), recovered };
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
  async #statedAt(look: Look, mishaps: Mishaps): Promise<Trial & { silent: string[]; mayBeOld: boolean }> {
    const trial = await this.#booksAt(look);
    const inquire = (treasury: string) => this.#inquire(hexToBytes(treasury), trial.books, trial.edits, look, mishaps);
    const known = await Promise.all(this.pool.login.network.trustedAccounts.map(inquire));
    const silent = this.pool.login.network.trustedAccounts.filter((_, i) => !known[i]);
    if (silent.length === 0) return { ...trial, silent, mayBeOld: false };
    const read = look.whole ? trial : await this.#booksAt(await this.look(false));
    for (const treasury of silent) read.books.doubt(hexToBytes(treasury), mishaps.recovered);
    const views = silent.map((treasury) => read.books.view(hexToBytes(treasury)));
    const mayBeOld = mishaps.heldBack || this.tellers.mayBeFull || views.some(({ stale, number }) => stale || number === 0n);
    return { ...read, silent, mayBeOld };
  }

  /** Reports whether all is known that the teller could add. A key with no sign of money asks nothing, since tellers pace strangers. */
  async #inquire(treasury: Uint8Array, books: Books, edits: Edits, { head, waiting, whole }: Look, mishaps: Mishaps): Promise<boolean> {
    const doubted = books.doubt(treasury, mishaps.recovered);
    const [name, teller] = [bytesToHex(treasury), this.pool.login.network.homeOf(this.pool.login.key.address, treasury)];
    const [view, desks] = [books.view(treasury), duesIn(edits).map(({ desk }) => desk)];
    const isEarlierPayment = ({ stamp, plain }: Waiting) => plain && stamp && isOfAccount(stamp) && bytesToHex(stamp.account) === name;
    const merged = mishaps.recovered >= Date.now() - repeatedWithinMs; // which may have lost every advice
    const mayHaveMoney = merged || view.number > 0n || head.number > 0n || waiting.some(isEarlierPayment);
    const mayLack = doubted || mishaps.heldBack || (this.tellers.mayBeFull && view.number > 0n);
    if (!teller || !(!whole || mayLack || view.stale || desks.length > 0 || (!view.open && mayHaveMoney))) return true;

    const question = `${whole} ${mayLack} ${view.open && !view.stale ? "dues" : `${view.number} ${head.number}`}`;
    let inquiry = this.#inquiries.get(name);
    const isRecent = inquiry?.question === question && performance.now() - inquiry.at <= (whole ? askAgainMs : earlyMs);
    // Where later advices may be missing, an earlier answer says nothing of now.
    if (!inquiry || !isRecent || ((!whole || mayLack) && (await inquiry.answer))) {
      const asking = this.#state(treasury, desks, inquiryMs);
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
  #state(treasury: Uint8Array, desks: Uint8Array[], patienceMs: number): Promise<Waiting> {
    const [{ network, key }, ref] = [this.pool.login, newRef()];
    const teller = network.homeOf(key.address, treasury);
    check(teller, "other_treasury", otherTreasury);
    const isAnswer = (slip: Slip) => slip.type === "advice" && slip.event === events.stated;
    return this.tellers.ask({ teller, slip: { type: "inquiry", ref, desks }, ref, isAnswer, patienceMs });
  }
}
