// What a wallet's chain and mailbox say of its past, whichever device wrote it.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Accounts, Holdings, Look } from "./accounts.js";
import type { Chain } from "./chain.js";
import { guessEntries } from "./earlier/entries.js";
import { returnsIn } from "./earlier/tags.js";
import { check } from "./errors.js";
import { isOfAccount, zeroHash } from "./format.js";
import { advisedEntries, vetted } from "./incoming.js";
import { formatAddress, type Key } from "./keys.js";
import { advance, isPaid, openChange, type Balances, type Head, type Step } from "./ledger.js";
import { decodeMovements, type Entry } from "./movements.js";
import type { Network } from "./network.js";
import { hashOf } from "./proof.js";
import { flagOf, type Flagged, type LastRecovery } from "./recovery.js";
import { timeOf } from "./seal.js";
import { noteIDOf, refOf } from "./slips/source.js";
import { tradeID } from "./slips/trades.js";
import { memoryStore } from "./store.js";

/** One transition of the chain. */
export interface Movement {
  number: bigint;
  /** When it was signed, in Unix milliseconds by the clock of the device that wrote it. Earlier releases did not record that. */
  time?: number;
  /** Its payments, and the notes with an amount that it consumed. Earlier releases did not record those either. */
  entries?: Entry[];
  /** What it added to each of the key's own balances that it changed. A debit is negative. */
  changes: Balances;
  /** Its payments from the key's own balance, each by its first note. The time is in Unix milliseconds, by the payer's clock. */
  payments: { noteID: string; time: number; ref: string }[];
  /** How many notes an earlier release's payment took. */
  notesPaid: number;
  /** Those notes that came back, each by its transition and its place there. A snapshot repeats the earlier ones. */
  returned: { number: bigint; index: number }[];
}

/** An entry of a statement. One of an earlier release has no party, and a time only if it is a payment. */
export interface StatementEntry extends Omit<Entry, "kind">, Flagged {
  /** The last entries may say that the balance was "raised" or "lowered" with no advice, as by a sweep before the account was open. */
  kind: Entry["kind"] | "raised" | "lowered";
  /** The transition that records it. An advice that still waits has none. */
  number?: bigint;
  /** It is from before the wallet was recovered, and its `number` is 0. Whoever has an earlier key can hide or falsify such an entry. */
  earlierKey?: true;
  /** Of a payment, as `pay` returned it. */
  noteID?: string;
  /** How much of an earlier release's payment has come back. Any other has a "refunded" entry with its ref. */
  cameBack?: "part" | "all";
  /** Of a leg of a trade. Both legs have the same, in both parties' statements. */
  tradeID?: string;
}

export interface Statement {
  /** Of the chain's last transition. */
  number: bigint;
  entries: StatementEntry[];
}

export class History {
  readonly #reading = memoryStore(); // for its lock
  #earlier: { at: string; entries: Entry[] } | undefined;
  #known = { movements: [] as Movement[], hashes: [zeroHash], balances: new Map() as Balances };

  constructor(
    private readonly net: Network,
    private readonly key: Key,
    private readonly chain: Chain,
    private readonly accounts: Accounts,
    private readonly recovery: LastRecovery,
    private readonly readEarlier: () => Promise<Entry[]>,
  ) {}

  /** Reads the transitions after one number, up to another that the chain has reached. */
  async between(after: bigint, upTo: bigint): Promise<Movement[]> {
    const balances: Balances = after > 0n ? (await this.chain.head(after)).balances : new Map<string, bigint>();
    const movements = [];
    for await (const step of this.chain.steps(after + 1n, upTo)) movements.push(this.#movementOf(step, balances));
    return movements;
  }

  /** Lists all that the chain records, and then what the waiting advices add. It reads each transition only once. */
  async statement(): Promise<Statement> {
    return this.#at(...(await Promise.all([this.accounts.look(false), this.recovery.read()])));
  }

  /** Is `statement` whose entries add up to the balance, if the tellers have confirmed that. */
  async balanced(): Promise<Statement> {
    const holdings = await this.accounts.holdings(); // first, so that the statement has all that it counts
    const { number, entries } = await this.statement();
    return { number, entries: [...entries, ...untoldIn(holdings, entries)] };
  }

  /** The same, but it may miss advices behind large notes. So unless it is `whole`, it shows only what did happen, and never what did not. */
  async skim(): Promise<{ some: StatementEntry[]; whole: boolean }> {
    const [look, recovered] = await Promise.all([this.accounts.look(true), this.recovery.read()]);
    return { some: (await this.#at(look, recovered)).entries, whole: look.whole };
  }

  async #at({ head, waiting }: Look, recovered: bigint): Promise<Statement> {
    if (head.bound) return { number: head.number, entries: [] }; // a desk's own program has its statement
    const movements = await this.#reading.exclusive("", () => this.#upTo(head));
    const earlier = await this.#reading.exclusive("", () => this.#underEarlierKeys(`${head.number} ${waiting.length}`));
    const guesses = guessEntries(movements);
    const recorded = movements.flatMap(({ number, time, entries, payments }): StatementEntry[] => {
      const paid = [...payments];
      return entries?.map((entry) => ({ ...(entry.id && paid.shift()), time: time ?? 0, ...entry, number })) ?? guesses.get(number) ?? [];
    });
    const advised = waiting.flatMap((note) => advisedEntries(this.net, note)).sort((a, b) => Number((a.entry ?? 0n) - (b.entry ?? 0n)));
    const told = new Set<string>();
    // A teller uses numbers again that a recovery has lost. A chain records no ref of zeros.
    const isNews = ({ treasury, entry, ref = "" }: StatementEntry) =>
      !treasury || told.size < told.add(`${treasury} ${entry} ${noteIDOf(ref)}`).size;
    const self = formatAddress(this.key.wallet);
    const named = (entry: StatementEntry) => {
      const { kind, party, ref = "", trade } = entry;
      if (trade) return { ...entry, tradeID: trade.taker ? tradeID(self, ref) : tradeID(party, trade.ref) };
      return kind === "paid" && ref ? { noteID: noteIDOf(ref), ...entry } : entry;
    };
    const entries = [
      ...earlier.map((entry) => ({ ...entry, number: 0n, earlierKey: true as const })),
      ...recorded,
      ...vetted(this.net, this.key.wallet, advised),
    ].filter(isNews);
    return { number: head.number, entries: entries.map((entry) => ({ ...named(entry), ...flagOf(entry.time, recovered) })) };
  }

  /** A teller advises the earlier key until it has taken the new one. So whenever that hears anything, they are read again. */
  async #underEarlierKeys(at: string): Promise<Entry[]> {
    if (this.#earlier?.at !== at) this.#earlier = { at, entries: await this.readEarlier() };
    return this.#earlier.entries;
  }

  /** What is remembered counts only if it leads to the head. Operators that resume from old disks can give a number to another transition. */
  async #upTo(head: Head, mayForget = true): Promise<Movement[]> {
    const { movements, hashes, balances } = this.#known;
    for await (const step of this.chain.steps(BigInt(hashes.length), head.number)) {
      if (!equalBytes(step.header.previous, hashes.at(-1) ?? zeroHash)) break;
      movements.push(this.#movementOf(step, balances));
      hashes.push(hashOf(this.net, step.header));
    }
    if (equalBytes(hashes[Number(head.number)] ?? new Uint8Array(), head.hash)) return movements.slice(0, Number(head.number));
    check(mayForget, "broken_chain", "the chain changed while it was read");
    this.#known = { movements: [], hashes: [zeroHash], balances: new Map() };
    return this.#upTo(head, false);
  }

  /** Also takes the balances past the transition, in place. */
  #movementOf(step: Step, balances: Balances): Movement {
    const { header } = step;
    const [before, change] = [new Map(balances), openChange(this.net, this.key, step)];
    advance(balances, header, change);
    // A desk's record names its colleagues by number, and only its own program knows those.
    const record = change.movements && !isOfAccount(header) ? decodeMovements(change.movements) : undefined;
    return {
      number: header.number,
      changes: difference(before, balances),
      payments: change.payouts
        .filter(isPaid)
        .map(({ key, note }) => ({ noteID: bytesToHex(note), time: timeOf(note), ref: bytesToHex(refOf(this.net, this.key, key)) })),
      ...(record && { time: record.time, entries: vetted(this.net, this.key.wallet, record.entries) }),
      ...returnsIn(header.number, change.edits ?? []),
    };
  }
}

const debits: StatementEntry["kind"][] = ["paid", "taken_back", "offered", "gave", "returned", "lowered"];
const credits: StatementEntry["kind"][] = ["received", "refunded", "swept", "released", "got", "raised"];

/** Returns what an entry of this kind does to the balance: 1 if it adds its amount, -1 if it takes it, and otherwise 0. */
export const signOf = (kind: StatementEntry["kind"]): bigint => (credits.includes(kind) ? 1n : debits.includes(kind) ? -1n : 0n);

/** Returns an entry for each asset of which a wallet with accounts has more or less than these entries make. */
function untoldIn({ number, balances, accounts, mayBeOld }: Holdings, entries: StatementEntry[]): StatementEntry[] {
  if (mayBeOld || accounts.length === 0) return [];
  const listed: Balances = new Map();
  for (const { kind, asset, amount, treasury, entry = 0n, number: transition = 0n } of entries) {
    const isCounted = treasury ? accounts.some((held) => held.treasury === treasury && entry <= held.changes) : transition <= number;
    if (isCounted) listed.set(asset, (listed.get(asset) ?? 0n) + signOf(kind) * amount);
  }
  return [...difference(listed, balances)].map(([asset, change]) =>
    change > 0n ? { kind: "raised", party: "", asset, amount: change } : { kind: "lowered", party: "", asset, amount: -change },
  );
}

function difference(before: Balances, after: Balances): Balances {
  const assets = new Set([...before.keys(), ...after.keys()]);
  const changes = [...assets].map((asset) => [asset, (after.get(asset) ?? 0n) - (before.get(asset) ?? 0n)] as const);
  return new Map(changes.filter(([, change]) => change !== 0n));
}
