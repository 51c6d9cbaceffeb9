// The network's time: what a node last told, carried on by the monotonic clock. So nothing that a wallet dates depends on
// how its device's clock is set. internal/clientcore/clock is the same in Go.

/** How far two clocks may differ and still count as agreeing. */
const slackMs = 1000;
/** How near the device's clock must be to a time that is told, to count as the more exact of the two. An answer is always a little late. */
const exactMs = 5000;
/** How long the nodes must keep telling an earlier time before it is believed. One answer that is behind may only have waited. */
const confirmMs = 5000;

export class Clock {
  #heard: { told: number; wall: number; monotonic: number } | undefined;
  #behindSince: number | undefined;
  /** Since when all that it has heard may have been from before a sleep. */
  #asleepSince: number | undefined;

  /** It is not sure before a node has told the time, nor once the device's clocks have parted, since the device may have slept. */
  get sure(): boolean {
    return this.#heard !== undefined && Math.abs(this.#unaccountedMs()) < slackMs;
  }

  /** Returns Unix milliseconds. While it is not sure, that is a guess from the device's own clock. */
  now(): number {
    const sleptMs = this.#unaccountedMs();
    return Math.floor((this.#kept() ?? Date.now()) + (sleptMs >= slackMs ? sleptMs : 0));
  }

  /** Call this before asking the time. It returns `hear` for the answer, which is believed at once unless the device sleeps meanwhile. */
  ask(): (time: bigint) => void {
    const apart = Date.now() - performance.now();
    return (time) => this.hear(time, Date.now() - performance.now() - apart < slackMs);
  }

  /**
   * Takes the time in any answer of a node's. With 0 it knew none. After what may have been a sleep,
   * a time that does not show the sleep may have waited through it. That is believed only if it keeps coming.
   */
  hear(time: bigint, fresh = false): void {
    if (time === 0n) return;
    const [wall, monotonic] = [Date.now(), performance.now()];
    const told = Math.abs(wall - Number(time)) < exactMs ? wall : Number(time);
    const kept = this.#kept() ?? told;
    const sleptMs = this.#unaccountedMs();
    this.#asleepSince = !fresh && sleptMs >= slackMs && kept + sleptMs - told >= slackMs ? (this.#asleepSince ?? monotonic) : undefined;
    if (this.#asleepSince !== undefined && monotonic - this.#asleepSince < confirmMs) return;
    this.#asleepSince = undefined;
    this.#behindSince = kept - told >= slackMs ? (this.#behindSince ?? monotonic) : undefined;
    const confirmed = this.#behindSince !== undefined && monotonic - this.#behindSince >= confirmMs;
    if (confirmed) this.#behindSince = undefined;
    this.#heard = { told: confirmed ? told : Math.max(told, kept), wall, monotonic };
  }

  #kept(): number | undefined {
    return this.#heard && this.#heard.told + performance.now() - this.#heard.monotonic;
  }

  /** How much further the device's clock has moved than the monotonic one, which may stand still in a sleep. */
  #unaccountedMs(): number {
    return this.#heard ? Date.now() - this.#heard.wall - (performance.now() - this.#heard.monotonic) : 0;
  }
}
