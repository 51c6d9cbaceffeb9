/** Lets only so many tasks run at once. The others wait in turn. */
export class Places {
  readonly #waiting = new Set<() => void>();

  constructor(private free: number) {}

  /** Returns the function that gives the place back, or nothing if none came free in time. */
  async take(patienceMs: number): Promise<(() => void) | undefined> {
    if (this.free > 0) this.free--;
    else if (!(await this.#wait(patienceMs))) return undefined;
    return () => {
      const [next] = this.#waiting;
      if (next) next();
      else this.free++;
    };
  }

  #wait(patienceMs: number): Promise<boolean> {
    return new Promise((resolve) => {
      const end = (given = true) => {
        clearTimeout(timer);
        this.#waiting.delete(end);
        resolve(given);
      };
      const timer = setTimeout(end, Math.min(patienceMs, 2 ** 31 - 1), false);
      this.#waiting.add(end);
    });
  }
}
