import { bytesToHex } from "@noble/hashes/utils.js";
import { Accounts, type Holdings } from "./accounts.js";
import { Chain } from "./chain.js";
import { clearAt, Collector, type Collected, type Received } from "./collector.js";
import { Guardian } from "./custody.js";
import { Deals, type Cancelled, type Deal, type Offered, type Traded } from "./deals.js";
import { Sender } from "./direct.js";
import { heldReturns } from "./draft.js";
import { underEarlierKeys } from "./earlier_keys.js";
import { check, Rejected, unlessRejected } from "./errors.js";
import { isTaken, partsOf, Tracer, type Fate } from "./fate.js";
import { checkUnpaid, paysFromOwn, withOwn } from "./first_key.js";
import { History, type Movement, type Statement, type StatementEntry } from "./history.js";
import type { Fetch } from "./http.js";
import { inboxOf } from "./inbox.js";
import type { Incoming } from "./incoming.js";
import { formatAddress, Key } from "./keys.js";
import type { Balances } from "./ledger.js";
import { Network } from "./network.js";
import type { Offer, OfferLink, Take } from "./offers.js";
import { Opener } from "./opening.js";
import { Orders } from "./orders.js";
import { Outbox, type From, type Sent } from "./outbox.js";
import { failed, saved, type Verdict } from "./outcome.js";
import { Payer } from "./payer.js";
import { policyIn, policyOf } from "./policy.js";
import { Pool, type OperatorState } from "./pool.js";
import { Recaller, type Recallable } from "./recall.js";
import { flagOf, LastRecovery } from "./recovery.js";
import { Edits } from "./register.js";
import { Unanswered } from "./request.js";
import type { Payment } from "./seal.js";
import { within, type Store } from "./store.js";
import { Tellers } from "./teller.js";
import { idForRequest, type PaymentRequest } from "./till.js";
import { holderOf } from "./token.js";
import { Use } from "./use.js";
import { recoveryKeyOf } from "./words.js";
import { Writer } from "./writer.js";

/** Marks the options of the wallet of an earlier key, which opens none for those before it. */
const isEarlier = Symbol();

export interface WalletOptions {
  network: Network;
  /** An access token from any operator. One that is bound to an address must be bound to the key's. */
  token: string;
  key: Key;
  /** Keys and networks may share one. */
  store: Store;
  /** How long each request keeps trying. The default is 5,000. The time that a slow line takes comes on top. */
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
  /** Replaces the global `fetch`. */
  fetch?: Fetch;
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
  readonly #accounts: Accounts;
  readonly #history: History;
  readonly #tracer: Tracer;
  readonly #recaller: Recaller;
  readonly #orders: Orders;
  readonly #outbox: Outbox;
  readonly #deals: Deals;
  readonly #use: Use;
  readonly #recovery: LastRecovery;
  readonly #guardian: Guardian;
  /** Direct notes and the own balance of a recovered wallet stay with its first key, since only that has its address. */
  readonly #first: Wallet | undefined;
  /** One for each earlier key, from the first on. An advice waits for the key of its time. */
  readonly #earlier: Wallet[];

  constructor(options: WalletOptions) {
    const { network, token, key, store, timeoutMs = 5000, creditFrom, keyFile = "" } = options;
    const { withhold = () => false, fetch = (url, init) => globalThis.fetch(url, init) } = options;
    check(network instanceof Network && key instanceof Key, "malformed", "a wallet needs a Network and a Key");
    check(typeof store?.exclusive === "function", "malformed", "a wallet needs a store, such as memoryStore()");
    check(typeof token === "string" && typeof keyFile === "string", "malformed", "a token and a key's file are text");
    check(timeoutMs > 0, "malformed", "timeoutMs is a number above 0");
    this.address = formatAddress(key.wallet);
    const own = within(store, `${bytesToHex(network.id)}/${formatAddress(key.address)}/`);
    const access = network.parseToken(token);
    const holder = holderOf(access) ?? this.address;
    check(holder === this.address, "wrong_holder", `the access token works only with the key of ${holder}`);
    this.#pool = new Pool({ network, token: access, key, holder: key.first, fetch }, timeoutMs, own);
    this.#chain = new Chain(this.#pool, key);
    this.#use = new Use(this.#pool, this.#chain);
    const wishes = { policy: creditFrom === undefined ? undefined : policyOf(creditFrom), keyFile: policyIn(keyFile) };
    const writer = new Writer(this.#pool, this.#chain, own, wishes);
    this.#writer = writer;
    const [pool, chain, opener] = [this.#pool, this.#chain, new Opener(network, key)];
    const inbox = inboxOf(pool, chain, own);
    const [tellers, payer] = [new Tellers(pool, inbox, opener, () => this.#use.show()), new Payer(pool, chain, writer)];
    this.#collector = new Collector(pool, chain, writer, own, inbox, opener);
    this.#accounts = new Accounts(pool, chain, writer, tellers);
    this.#recovery = new LastRecovery(pool, own);
    this.#history = new History(network, key, chain, this.#accounts, this.#recovery, () => underEarlierKeys(pool));
    this.#tracer = new Tracer(pool, chain, writer, this.#collector, own, tellers, this.#history);
    this.#recaller = new Recaller(pool, tellers, this.#history);
    const orders = new Orders(pool, chain, payer, tellers, this.#accounts, this.#collector, this.#history, own, this.#recovery);
    this.#orders = orders;
    this.#outbox = new Outbox(pool, new Sender(pool, chain), payer, orders, within(own, "sent/"), withhold);
    this.#deals = new Deals(pool, payer, orders, tellers, this.#collector, this.#history, within(own, "deals/"));
    this.#guardian = new Guardian(pool, tellers);
    const earlierKeys = isEarlier in options ? [] : key.earlier();
    this.#earlier = earlierKeys.map((key) => new Wallet({ ...options, key, store: within(own, "first/"), ...{ [isEarlier]: true } }));
    this.#first = this.#earlier[0];
  }

  /** Asks the wallet's tellers whether any has recovery words for it. */
  async isProtected(): Promise<boolean> {
    await this.#orders.walletsHead();
    return this.#guardian.isProtected();
  }

  /**
   * Gives the wallet its recovery words, for good. It is refused if a teller has other words, or has frozen the wallet.
   * If it is in doubt, repeat it with the same words. Add their `protectionLine` to the key's file, so that it names them to later tellers too.
   */
  async protect(words: string): Promise<Verdict> {
    const recovery = recoveryKeyOf(this.#pool.login.network, words);
    try {
      await this.#orders.walletsHead();
    } catch (error) {
      if (error instanceof Unanswered) return failed(error, true);
      throw error;
    }
    return this.#guardian.protect(recovery);
  }

  async #hasSent(id: string): Promise<boolean> {
    return (await this.#outbox.list()).some((sent) => sent.id === id);
  }

  async #ownBalance(): Promise<Balances> {
    return this.#accounts.ownAt(await this.#chain.head());
  }

  /** A thief can spoil an earlier key's chain, which must not hide the wallet's other notes. */
  async *#waitingUnlessSpoilt(): AsyncGenerator<Incoming> {
    try {
      yield* this.#collector.preview();
    } catch (error) {
      if (!(error instanceof Rejected)) throw error;
    }
  }

  /** Returns the network's time in Unix milliseconds, which dates all payments. Until an operator has answered, it is the device's own. */
  now(): number {
    return this.#pool.now();
  }

  /** Returns `now`, but first asks an operator if that would be a guess. */
  time(): Promise<number> {
    return this.#pool.time();
  }

  /**
   * Sends a direct note, which debits nothing. The same id means the same note, on any device.
   *
   * With no id, the call draws one, and returns it, or a void one if the note is refused. That saves a write, and only such a call
   * is refused in an outage. An id that you give may be in use elsewhere, so it is in doubt until the operators answer.
   */
  async send(id: string | undefined, payment: Payment): Promise<Sent> {
    if (this.#first && id !== undefined) await checkUnpaid(this.#pool, id);
    return this.#first?.send(id, payment) ?? this.#use.after(this.#outbox.post(id, payment, true));
  }

  /**
   * Pays from one source: from an account by an order to its teller, or from the own balance in a transition of this key's chain. It is saved once the
   * money has moved. The same id pays once, from any device. It draws one as `send` does.
   *
   * `seen` is the last transition that the user knew of. With it, nothing is paid if a later one has made another payment, or if
   * another store has paid from an account since: the first try throws a Rejected of class "paid_since", and a repeat is refused with that obstacle.
   * The teller refuses it so too if it has first paid an order that this store could not see: another store's, or any that gave no `seen`.
   */
  async pay(id: string | undefined, payment: Payment & From, seen?: bigint): Promise<Sent> {
    if (this.#first && (await paysFromOwn(this.#pool, id, payment))) return this.#first.pay(id, { ...payment, from: "own" });
    return this.#use.after(this.#outbox.post(id, payment, false, seen));
  }

  /**
   * Pays a shop's request, from `parseRequest`. However many devices repeat it, it pays once. After a refusal, as for a low balance,
   * a repeat is a new try. Saved does not say that this wallet was first: the shop sends any later payment back.
   */
  async payRequest(request: PaymentRequest): Promise<Sent> {
    const { network, key } = this.#pool.login;
    const payNextTry = async (entries: StatementEntry[]) => {
      const refused = [
        ...entries.filter(({ kind }) => kind === "refused"),
        ...(await this.sent()).filter(({ outcome }) => outcome === "refused"),
      ];
      return this.pay(idForRequest(network, key, request, new Set(refused.map(({ ref }) => ref)), await this.time()), request);
    };
    const { some, whole } = await this.#history.skim();
    const sent = await payNextTry(some);
    // That may be an old refusal, from the part of the mailbox that was not read.
    return sent.outcome === "refused" && !whole ? payNextTry((await this.#history.statement()).entries) : sent;
  }

  /** Repeats the `send` or `pay` with this id. */
  async retry(id: string): Promise<Sent> {
    if (this.#first && (await this.#first.#hasSent(id))) return this.#first.retry(id);
    return this.#use.after(this.#outbox.retry(id));
  }

  /**
   * Ends the doubt about a `pay`, and sends nothing that could pay it. It is saved if an earlier try got there first, and otherwise
   * refused for good. Until then it is in doubt, and an earlier try may still be paid. A stored outcome is returned as it is.
   */
  async withdraw(id: string): Promise<Sent> {
    if (this.#first && (await this.#first.#hasSent(id))) return this.#first.withdraw(id);
    return this.#outbox.withdraw(id);
  }

  /**
   * Reserves an amount at the wallet's teller, which sells it to desks while the wallet is offline. It is saved with its link.
   * The id makes it once, as that of `pay` pays once, and is drawn in the same way. Its sales and its release are in the statement.
   * `seen` guards it as it does a take.
   */
  offer(id: string | undefined, offer: Offer, seen?: Statement): Promise<Offered> {
    return this.#use.after(this.#deals.offer(id, offer, seen));
  }

  /**
   * Buys from a desk's offer. Saved means that both legs are paid, and refused that neither is. The id trades once, from any device.
   * `seen` is the statement that the user knew of. With it, the take is refused as "paid_since" if another store has paid, offered or traded since.
   */
  take(id: string | undefined, take: Take, seen?: Statement): Promise<Traded> {
    return this.#use.after(this.#deals.take(id, take, seen));
  }

  /**
   * Ends one of the wallet's offers, named by its id or its link. Saved means that nothing more of it can be taken,
   * and that it is never made if it was in doubt. A repeat does no harm, and releases nothing.
   */
  cancel(offer: string): Promise<Cancelled> {
    return this.#deals.cancel(offer);
  }

  /** Asks the teller for those of a maker's offers which this wallet may take, or for its own address those that it has open. */
  offers(maker: string, treasury?: string): Promise<OfferLink[]> {
    return this.#deals.offersOf(maker, treasury);
  }

  /** Lists the stored offers and takes, and the cancels that are in doubt. It asks nobody. */
  deals(): Promise<Deal[]> {
    return this.#deals.list();
  }

  /**
   * Repeats each write that is in doubt, oldest first, and returns those payments as they now stand. It starts nothing new.
   * An offer or a take for which `withdraw` says true is saved only if an earlier try got through, and otherwise refused for good.
   */
  async settle(skip: (sent: Sent) => boolean = () => false, withdraw: (deal: Deal) => boolean = () => false): Promise<Sent[]> {
    const settled = await this.#outbox.settle(skip);
    await this.#deals.settle(withdraw);
    await this.#collector.settle();
    return [...settled, ...((await this.#first?.settle(skip)) ?? [])];
  }

  /** Lists the stored payments, with those in doubt. */
  async sent(): Promise<Sent[]> {
    return [...(await this.#outbox.list()), ...((await this.#first?.sent()) ?? [])];
  }

  /** Asks where a payment is: waiting, unclaimed, arrived, consumed or returned. */
  fate(sent: Sent): Promise<Fate> {
    return this.#first && !sent.treasury ? this.#first.fate(sent) : this.#tracer.fateOf(sent);
  }

  /** Asks whether a payment's notes are consumed, by its recipient or by the teller that passes it on. `fate` tells these apart. */
  async consumed(sent: Pick<Sent, "to" | "noteID" | "parts" | "treasury">): Promise<boolean> {
    const parts = partsOf(sent);
    if (sent.treasury)
      return (
        parts.length > 0 &&
        (await this.#history.statement()).entries.some(({ noteID, beforeRecovery }) => noteID === sent.noteID && !beforeRecovery)
      );
    const fates = await Promise.all(parts.map(async (part) => isTaken(this.#pool, part)));
    return fates.length > 0 && fates.every(Boolean);
  }

  /**
   * Takes back a payment that its payee has not claimed within the treasury's period. Give its id, or the payment.
   * It is saved once the money is back. A refusal closes nothing, so the call may be repeated later.
   */
  recall(payment: string | Recallable): Promise<Verdict> {
    return this.#recaller.recall(payment);
  }

  /** Yields the waiting notes, oldest first, as `collect` would book them. It consumes nothing. */
  async *inbox(): AsyncGenerator<Incoming> {
    for (const earlier of this.#earlier) yield* earlier.#waitingUnlessSpoilt();
    let shown: Promise<boolean> | undefined;
    for await (const note of this.#collector.preview()) {
      await (shown ??= this.#use.show());
      yield note;
    }
    await (shown ?? this.#use.show());
  }

  /**
   * Yields what `inbox` does, and then each note as it arrives, such as a teller's advice of a payment. It polls nothing, consumes nothing,
   * and outlasts outages. It ends with the signal or the wallet, and throws an Unanswered if the token is refused.
   * A note that another call or device collects first is left out, and is in the statement. Only `inbox` has a recovered wallet's direct notes.
   */
  async *watch(signal?: AbortSignal): AsyncGenerator<Incoming> {
    yield* this.#collector.watch(() => this.#use.show(), signal);
  }

  /** Consumes the waiting notes. It credits those that it trusts, and sends the other payments back. It also returns what `clear` has consumed, and opens the wallet's accounts. */
  async collect(): Promise<Collected> {
    // A thief can spoil those chains, which must not stop the rest.
    const before = (await Promise.all(this.#earlier.map((earlier) => unlessRejected(earlier.collect())))).flatMap((got) => got ?? []);
    let recovered = 0n;
    const { notes, ...verdict } = await this.#collector.collect(async (verdict, hasNotes) => {
      await this.#use.after(verdict);
      if (hasNotes) recovered = await (verdict.outcome === "saved" ? this.#recovery.readIfUp() : this.#recovery.lastRead());
    });
    const flagged = notes.map((note) => ({ ...note, ...(note.treasury && flagOf(note.time, recovered)) }));
    const worst = [verdict, ...before].find(({ outcome }) => outcome !== "saved") ?? verdict;
    return { ...worst, notes: [...before.flatMap(({ notes }) => notes), ...flagged] };
  }

  /** Moves the tellers' advices into the chain, if 16 or more wait, so that the mailbox stays short. `pay` does that by itself. */
  async clear(): Promise<Verdict> {
    return this.#use.after((await this.#collector.hasToClear(clearAt)) ? this.#collector.clear(clearAt) : saved);
  }

  /** Lists the ids of the collected notes whose money has yet to go back. A later `collect` sends it, even if no note waits. */
  async heldReturns(): Promise<string[]> {
    const head = await this.#chain.head();
    if (head.bound) return []; // a desk's own program sends them
    return heldReturns(new Edits(await this.#writer.registerAt(head)));
  }

  /**
   * Lists the notes that were collected through this store. `collect` settles those in doubt.
   * It asks the operators when they last recovered. In an outage, or `offline`, it goes by the last answer that the store has.
   */
  async received(offline = false): Promise<Received[]> {
    const before = await Promise.all(this.#earlier.map((earlier) => earlier.received(true)));
    const notes = [...(await this.#collector.received()), ...before.flat()];
    const recovered = await (offline || notes.length === 0 ? this.#recovery.lastRead() : this.#recovery.readIfUp());
    return notes.map((note) => ({ ...note, ...flagOf(note.time, recovered) }));
  }

  /** Reads what the wallet has, whichever client last used it. Like any use of the wallet, it claims its money, so that nobody can recall that. */
  async balance(): Promise<Holdings> {
    const holdings = withOwn(await this.#accounts.holdings(), this.#first && (await unlessRejected(this.#first.#ownBalance())));
    const claimed = await this.#use.show(holdings.accounts.filter(({ open }) => open).map(({ treasury }) => treasury));
    return claimed ? holdings : { ...holdings, unclaimed: true };
  }

  /**
   * Lists the key's history, oldest first, on any device. What moved in an account has its party and its memo.
   * Entries of the kinds "raised" and "lowered" come last, and have what no advice told of, unless the balance may be old.
   */
  async statement(): Promise<Statement> {
    const statement = await this.#history.balanced();
    await this.#use.show(statement.entries.filter(({ kind }) => kind === "paid").map(({ treasury }) => treasury));
    return statement;
  }

  /** Reads what the transitions after one number did to the balances, up to another that `balance` has returned. */
  async history(after: bigint, upTo: bigint): Promise<Movement[]> {
    const isNumber = (number: bigint) => typeof number === "bigint" && number >= 0n && number < 2n ** 63n;
    check(isNumber(after) && isNumber(upTo), "malformed", "a transition's number is a bigint");
    return this.#history.between(after, upTo);
  }

  /** Asks one operator how it is. */
  async operatorState(operator: number): Promise<OperatorState> {
    const link = this.#pool.links[operator];
    return link && !this.#pool.closed ? link.state(Math.max(this.#pool.timeoutMs, 5000)) : "silent";
  }

  /** Reports for each operator whether it answers, and is not catching up. */
  async voting(): Promise<boolean[]> {
    const states = await Promise.all(this.#pool.links.map((link) => this.operatorState(link.operator)));
    return states.map((state) => state === "voting" || state === "busy");
  }

  close(): void {
    for (const earlier of this.#earlier) earlier.close();
    this.#pool.close();
  }
}
