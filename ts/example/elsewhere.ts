// What other pages and devices have done with the key, as far as its chain tells.
import type { Incoming, Movement, Sent } from "../src/index.js";

export interface Deed extends Movement {
  /** How much of what it sent has come back. */
  cameBack: "none" | "part" | "all";
  /** It collected a payment that came back. */
  collectsReturn: boolean;
}

/** Returns the movements that no entry of this browser accounts for, newest first. `returns` may still wait in the mailbox. */
export function madeElsewhere(movements: Movement[], sent: Sent[], received: { number: bigint }[], returns: Incoming[]): Deed[] {
  const notes = new Set(sent.map(({ noteID }) => noteID));
  const collections = new Set(received.map(({ number }) => number));
  const isKnown = ({ number, payments, changes }: Movement) => {
    if (payments.length > 0) return payments.every(({ noteID }) => notes.has(noteID));
    // The first release's transitions do not name their payments.
    return collections.has(number) || sent.some(({ direct, asset, amount }) => !direct && changes.get(asset) === -amount);
  };
  const collectors = collectorsOfReturns(movements);
  const toDeed = (movement: Movement): Deed => ({
    ...movement,
    cameBack: cameBack(movement, collectors.get(movement.number)?.size ?? 0, returns),
    collectsReturn: [...collectors.values()].some((notes) => [...notes.values()].includes(movement.number)),
  });
  return movements
    .filter((movement) => movement.changes.size > 0 && !isKnown(movement))
    .map(toDeed)
    .reverse();
}

/** Maps each movement to its notes that came back, and those to the movement that collected them. A snapshot names them again. */
function collectorsOfReturns(movements: Movement[]): Map<bigint, Map<number, bigint>> {
  const collectors = new Map(movements.map(({ number }) => [number, new Map<number, bigint>()]));
  for (const collector of movements) {
    for (const { number, index } of collector.returned) {
      const notes = collectors.get(number);
      if (notes && !notes.has(index)) notes.set(index, collector.number);
    }
  }
  return collectors;
}

function cameBack({ payments, notesPaid }: Movement, collected: number, returns: Incoming[]): Deed["cameBack"] {
  const seen = payments.filter(({ noteID }) => returns.some((note) => note.returns === noteID)).length;
  const back = Math.max(collected, seen);
  return back === 0 ? "none" : back < notesPaid ? "part" : "all";
}
