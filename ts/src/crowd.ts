// A full link tells nobody that it is full. So a wallet takes more silence than lost operators explain for an overload, and pauses
// between its further asks. The pauses begin short and grow steeply. internal/clientcore/pool/crowd.go is the same in Go.

const pauseMs = { first: 100, growth: 6, longest: 10_000 };

export class Crowd {
  readonly #waiting = new Set<() => void>(); // in turn, so that a lost operator does not use up the ration
  readonly #asked = new Set<number>(); // operators, since one last answered
  #unanswered = 0;
  #pauseMs = 0;
  #pause: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly minority: number,
    private readonly timeoutMs: number,
  ) {}

  /**
   * Calls `ask` in its turn, which may be at once. The function that it returns calls that off.
   * An operator's first ask does not wait, since that may be the only one in reach.
   */
  inTurn(operator: number, ask: () => void): () => void {
    if (this.#asked.has(operator)) {
      this.#waiting.add(ask);
      this.#goOn();
    } else {
      this.#asked.add(operator);
      this.#send(ask);
    }
    return () => this.#waiting.delete(ask);
  }

  /** An ask has failed outright, which no overload explains. */
  excuse(): void {
    if (--this.#unanswered <= this.minority) this.#resume();
  }

  /** Some operator has answered. */
  heard(): void {
    this.#unanswered = 0;
    this.#asked.clear();
    this.#resume();
  }

  close(): void {
    this.#waiting.clear();
    this.#resume();
  }

  #resume(): void {
    clearTimeout(this.#pause);
    [this.#pause, this.#pauseMs, this.#unanswered] = [undefined, 0, Math.max(this.#unanswered, 0)];
    this.#goOn();
  }

  #goOn(): void {
    for (const ask of this.#waiting) {
      if (this.#pause) return;
      this.#waiting.delete(ask);
      this.#send(ask);
    }
  }

  #send(ask: () => void): void {
    if (++this.#unanswered > this.minority) this.#rest();
    ask();
  }

  /** A call has time for a few asks, however long the trouble has lasted. */
  #rest(): void {
    clearTimeout(this.#pause);
    this.#pauseMs = Math.min(pauseMs.growth * Math.max(this.#pauseMs, pauseMs.first), pauseMs.longest, this.timeoutMs / 3);
    const end = () => {
      this.#pause = undefined;
      this.#goOn();
    };
    this.#pause = setTimeout(end, Math.max(this.#pauseMs, pauseMs.first) * (1 + Math.random() / 2));
  }
}
