// What a wallet does about desks that have left their account. "When a desk leaves" in docs/money.md has the rules.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { decode, fromText, toText } from "./codec.js";
import { Rejected } from "./errors.js";
import { Note } from "./format.js";
import { parseAddress, usable, type Key } from "./keys.js";
import type { Waiting } from "./mailbox.js";
import type { Network } from "./network.js";
import type { Pool } from "./pool.js";
import { ask } from "./request.js";
import { noRoute } from "./route.js";
import { openOwn, saltBytes, type Content } from "./seal.js";
import type { ReplyOf } from "./wire.js";

export const deskLeft = "the desk has left its account";

/** Operators send back a payment that waits for a closed chain. Its stamp has number 0, which no commit gives. */
export const isBounce = (note: Note): boolean => note.stamp?.number === 0n;

/** Operators pass a closed payer's bounce to whichever heir it named. Only a desk can be one, so to a wallet that is a stranger's junk. */
const isInherited = (bounce: Note): boolean => bounce.stamp?.index !== 0;

/** Returns what a bounce says: it is the closed desk's return of the payment that it holds. `tagsOf` reads a transition's record of tags. */
export async function openBounce(
  net: Network,
  key: Key,
  bounce: Note,
  tagsOf: (number: bigint) => Uint8Array,
): Promise<Content | Rejected> {
  if (isInherited(bounce)) return new Rejected("unreadable", "it brings back a payment of a desk that is not of this key's account");
  try {
    const paid = decode(Note, bounce.sealed);
    if (!paid.stamp) throw new Rejected("bad_content", "it holds no payment");
    const { asset, amount, memo, route } = await openOwn(net, key, paid, tagsOf(paid.stamp.number).slice(-saltBytes));
    // The return of a direct note stays one, since that brought no money. Any other is still its payer's.
    if (route.returns) return { from: paid.to, asset, amount, memo: route.returns.number === 0n ? fromText(deskLeft) : memo, route };
    const returns = amount > 0n ? { ...paid.stamp, note: paid.id } : undefined;
    return { from: paid.to, asset, amount, memo: fromText(deskLeft), route: { ...route, returns } };
  } catch (error) {
    if (!(error instanceof Rejected)) throw error;
    return new Rejected(
      "unreadable",
      "it brings back a payment to a desk that has left, which an earlier release made, so its amount is unknown and it is not consumed",
    );
  }
}

/** Reports whether a note is the bounce of money that this key sent back, and not of its own payment. */
export function isBouncedReturn(key: Key, { note, content }: Waiting): boolean {
  const returns = content instanceof Error ? undefined : content.route.returns;
  return isBounce(note) && returns !== undefined && returns.number > 0n && !equalBytes(returns.partition, key.address);
}

/** Consuming a bounce that cannot be opened would lose its money, so it goes on waiting. */
export const mustWait = ({ note, content, waits }: Waiting): boolean =>
  waits !== undefined || (isBounce(note) && !isInherited(note) && content instanceof Error);

/** Reads the payment of an heir as the return of a closed desk, if that is what it says it is. Nothing in it is checked yet. */
export function asRefund({ asset, amount, memo, route }: Content): Content | undefined {
  const [, desk, payee, reason = ""] = /^in place of desk (\w+), which passed it on to (\w+): (.*)$/s.exec(toText(memo)) ?? [];
  if (route.returns || !route.for || !desk || !payee) return undefined;
  try {
    const back = { ...noRoute, returns: route.for, passTo: parseAddress(payee), whole: route.whole };
    return { from: parseAddress(desk), asset, amount, memo: fromText(reason), route: back };
  } catch {
    return undefined; // those were no addresses
  }
}

/** Asks a majority about desks that may have left, each only once. It throws if no answer comes. */
export class Departures {
  readonly #known = new Map<string, Promise<ReplyOf<"standing">>>();

  constructor(private readonly pool: Pool) {}

  standing(desk: Uint8Array): Promise<ReplyOf<"standing">> {
    const request = { type: "askStanding", mailbox: desk, fresh: true } as const;
    const answer = this.#known.get(bytesToHex(desk)) ?? ask(this.pool, request, "standing", (reply) => reply);
    this.#known.set(bytesToHex(desk), answer);
    return answer;
  }
}

/**
 * Follows a desk's heirs to one whose chain is open. There is none if they end, or lead round in a circle or on through another account.
 * Money depends on the answer, so no count cuts the walk short. A true heir is of the same account, whose size bounds the line.
 */
export async function lastHeir(departures: Pick<Departures, "standing">, desk: Uint8Array): Promise<Uint8Array | undefined> {
  const passed = new Set<string>();
  let account: Uint8Array | undefined;
  for (let heir: Uint8Array | undefined = desk; heir && usable(heir) && !passed.has(bytesToHex(heir));) {
    passed.add(bytesToHex(heir));
    const standing: ReplyOf<"standing"> = await departures.standing(heir);
    if (!standing.closed) return heir;
    account ??= standing.account;
    heir = equalBytes(standing.account, account) ? standing.leaving?.heir : undefined;
  }
  return undefined;
}

/** A desk that has left, and the one that took over its debts, if any did. */
export interface Departure {
  desk: Uint8Array;
  heir: Uint8Array | undefined;
}

/** Returns a function that finds which of some desks have left. It asks about each only once. */
export function departureFinder(pool: Pool): (desks: Uint8Array[]) => Promise<Departure[]> {
  const known = new Map<string, Promise<Departure[]>>();
  const askAbout = async (desk: Uint8Array) => {
    const { closed, leaving } = await ask(pool, { type: "askStanding", mailbox: desk, fresh: false }, "standing", (reply) => reply);
    return closed ? [{ desk, heir: leaving?.heir }] : [];
  };
  return async (desks) => {
    const answers = desks.map((desk) => {
      // With no answer the desk counts as open: at worst the payment bounces.
      const answer = known.get(bytesToHex(desk)) ?? askAbout(desk).catch(() => []);
      known.set(bytesToHex(desk), answer);
      return answer;
    });
    return (await Promise.all(answers)).flat();
  };
}
