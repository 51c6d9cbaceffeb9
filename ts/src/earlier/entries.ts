// Earlier releases recorded no entries, so a statement has only what their transitions did to the balances.
import type { Movement, StatementEntry } from "../history.js";

/** Returns the entries of the transitions that have no record, by their numbers. */
export function guessEntries(movements: Movement[]): Map<bigint, StatementEntry[]> {
  const returned = new Map<bigint, Set<number>>();
  for (const { number, index } of movements.flatMap((movement) => movement.returned)) {
    returned.set(number, (returned.get(number) ?? new Set<number>()).add(index));
  }
  const guess = ({ number, changes, payments: [paid], notesPaid }: Movement) =>
    [...changes].map(([asset, change]): StatementEntry => {
      if (change > 0n) return { kind: "received", party: "", asset, amount: change, number };
      const back = returned.get(number)?.size ?? 0;
      const payment = {
        kind: "paid",
        party: "",
        asset,
        amount: -change,
        number,
        ...(paid && { noteID: paid.noteID, time: paid.time }),
      } as const;
      return back > 0 ? { ...payment, cameBack: back < notesPaid ? "part" : "all" } : payment;
    });
  return new Map(movements.filter(({ entries }) => !entries).map((movement) => [movement.number, guess(movement)]));
}
