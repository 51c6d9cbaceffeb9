// Asks the operators whose desk an address is, and who has taken the place of one that has left.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { usable } from "./keys.js";
import type { Pool } from "./pool.js";
import { ask } from "./request.js";
import { standingFlags, type ReplyOf } from "./wire.js";

export type AskStanding = (address: Uint8Array) => Promise<ReplyOf<"standing">>;

/** A majority stands behind each answer. It throws an Unanswered if none comes. */
export const standingsAt =
  (pool: Pool): AskStanding =>
  (mailbox) =>
    ask(pool, { type: "askStanding", mailbox, question: { flags: standingFlags.fresh } }, "standing", (reply) => reply);

/** Asks whether a payee is a bank, or was one, of the treasury that a teller or a desk is in. */
export const isBankAt = (pool: Pool, member: Uint8Array, payee: Uint8Array): Promise<ReplyOf<"standing">> =>
  ask(
    pool,
    { type: "askStanding", mailbox: member, question: { flags: standingFlags.isBank, about: payee } },
    "standing",
    (reply) => reply,
  );

/** Asks whether an address is a teller's, in any treasury. */
export const isTellerAt = (pool: Pool, mailbox: Uint8Array): Promise<boolean> =>
  ask(pool, { type: "askStanding", mailbox, question: { flags: standingFlags.isTeller } }, "standing", (reply) => reply.teller === true);

/** The heirs that follow from a desk, and whether they end in one that is open, which may be that desk itself. */
export interface Line {
  heirs: Uint8Array[];
  open: boolean;
}

/**
 * A line that leads round in a circle, or on through another account, is not open.
 * Money depends on the answer, so no count cuts the walk short. A true heir is of the same account, whose size bounds the line.
 */
export async function lineOf(standing: AskStanding, desk: Uint8Array): Promise<Line> {
  const passed = new Map<string, Uint8Array>();
  const ending = (open: boolean) => ({ heirs: [...passed.values()].slice(1), open });
  let account: Uint8Array | undefined;
  for (let heir: Uint8Array | undefined = desk; heir && usable(heir) && !passed.has(bytesToHex(heir));) {
    passed.set(bytesToHex(heir), heir);
    const found: ReplyOf<"standing"> = await standing(heir);
    if (!found.closed) return ending(true);
    account ??= found.account;
    heir = equalBytes(found.account, account) ? found.leaving?.heir : undefined;
  }
  return ending(false);
}
