// Now and then a change repeats the whole register and every earlier payout, so that a new device reads little. See docs/internals/encoding.md.
import { hexToBytes } from "@noble/hashes/utils.js";
import { encode, struct, u64 } from "./codec.js";
import type { Edit } from "./ledger.js";
import { PastPayouts, records, type Edits, type Register } from "./register.js";

const maxBytes = 256 * 1024;
/** Snapshots add at most this much to each transition, which is about what reading its header costs. */
const share = 256;
const leastInterval = 16;
/** A transition that clears notes is large anyway. So it takes a small snapshot along, and operators can archive all before it. */
const cleared = { least: 8, bytesEach: 32 };

/** Which transition was the last snapshot, or 0, and from which on the next is due. */
const Schedule = struct({ last: u64, due: u64 });

/** Returns the snapshot that a transition is to name. If that is the transition itself, it also returns the edits to repeat. */
export function draftSnapshot(
  register: Register,
  edits: Edits,
  number: bigint,
  consumed: number,
  postpone: boolean,
): { last: bigint; repeated: Edit[] } {
  const { last, due } = edits.read(records.schedule, Schedule) ?? { last: 0n, due: BigInt(leastInterval) };
  const earlyRoom = number > 1n && consumed >= cleared.least ? Math.min(consumed * cleared.bytesEach, maxBytes / 2) : 0;
  if ((number < due && earlyRoom === 0) || postpone) return { last, repeated: [] };
  const kept = [...register.records].filter(([key]) => !edits.has(key) && key !== records.schedule && key !== records.payouts);
  const payouts = [...register.payouts.values()];
  const size = kept.reduce((sum, [key, value]) => sum + key.length / 2 + value.length, payouts.length * 68);
  if (number < due && size > earlyRoom) return { last, repeated: [] };
  if (size > maxBytes) {
    edits.set(records.schedule, encode(Schedule, { last, due: 2n * number }));
    return { last, repeated: [] };
  }
  const interval = Math.max(Math.floor(size / share), leastInterval);
  edits.set(records.schedule, encode(Schedule, { last: number, due: number + BigInt(interval) }));
  kept.push([records.payouts, encode(PastPayouts, payouts)]);
  return { last: number, repeated: kept.map(([key, value]) => ({ key: hexToBytes(key), value })) };
}
