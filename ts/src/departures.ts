// What a wallet does about desks that have left their account. "When a desk leaves" in docs/money.md has the rules.
import { bytesToHex } from "@noble/hashes/utils.js";
import { decode, fromText } from "./codec.js";
import { Rejected } from "./errors.js";
import { Note } from "./format.js";
import type { Key } from "./keys.js";
import type { Waiting } from "./mailbox.js";
import type { Network } from "./network.js";
import type { Pool } from "./pool.js";
import { ask } from "./request.js";
import { openOwn, saltBytes, type Content } from "./seal.js";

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
    const { asset, amount, route } = await openOwn(net, key, paid, tagsOf(paid.stamp.number).slice(-saltBytes));
    const content = { from: paid.to, asset, amount, memo: fromText(deskLeft) };
    if (!route.returns) return { ...content, route: { ...route, returns: amount > 0n ? { ...paid.stamp, note: paid.id } : undefined } };
    // The return of a direct note stays one, since that brought no money. Any other has no one left to take it.
    if (route.returns.number === 0n) return { ...content, route };
    return {
      ...content,
      memo: fromText("this was sent back, but its payer has left its account"),
      route: { ...route, returns: undefined },
    };
  } catch (error) {
    if (!(error instanceof Rejected)) throw error;
    return new Rejected(
      "unreadable",
      "it brings back a payment to a desk that has left, which an earlier release made, so its amount is unknown and it is not consumed",
    );
  }
}

/** Consuming a bounce that cannot be opened would lose its money, so it goes on waiting. */
export const mustWait = ({ note, content }: Waiting): boolean => isBounce(note) && !isInherited(note) && content instanceof Error;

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
