import { memoryStore, type Store } from "./store.js";

const longestTimerMs = 2 ** 31 - 1;

/**
 * Has the tasks of one name take turns, within a wallet and among all that share its store.
 * A tab that the browser has frozen keeps its locks, so the wait for another's turn has an end.
 */
export class Turns {
  readonly #own = memoryStore();

  constructor(
    private readonly store: Store,
    private readonly patienceMs: number,
  ) {}

  /** Runs a task in its turn. If another user of the store takes too long, it runs `otherwise` beside that. */
  take<T>(name: string, task: () => Promise<T>, otherwise = task): Promise<T> {
    return this.#own.exclusive(name, async () => {
      let begin: (inTurn: boolean) => void = () => {};
      const begun = new Promise<boolean>((resolve) => (begin = resolve));
      const result = begun.then((inTurn) => (inTurn ? task() : otherwise()));
      const timer = setTimeout(begin, Math.min(this.patienceMs, longestTimerMs), false);
      try {
        return await Promise.race([result, this.store.exclusive(name, () => (begin(true), result))]);
      } finally {
        clearTimeout(timer);
      }
    });
  }
}
