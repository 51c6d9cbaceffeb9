import assert from "node:assert/strict";
import type { TestContext } from "node:test";

const cryptography = ["generateKey", "importKey", "exportKey", "deriveBits", "sign", "digest", "encrypt", "decrypt"] as const;
/** No test's task takes this long on the fake clock, so one that does will never end. */
const endlessMs = 600_000;

/** Node's fake clearTimeout goes by a timer's place in its queue. Given one that an earlier test left, it would drop another. */
function fakeTimers(t: TestContext): void {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const [set, clear, own] = [setTimeout, clearTimeout, new WeakSet<object>()];
  t.mock.method(globalThis, "setTimeout", (...args: Parameters<typeof set>) => {
    const timer = set(...args);
    own.add(timer);
    return timer;
  });
  t.mock.method(globalThis, "clearTimeout", (timer: NodeJS.Timeout) => own.has(timer) && clear(timer));
}

/** Stops the clocks. The function that it returns runs them, as fast as the test can, until a task ends. They stand while anything computes. */
export function onFakeClock(t: TestContext): <T>(task: Promise<T>) => Promise<T> {
  fakeTimers(t);
  const began = Date.now();
  let [now, computing] = [0, 0];
  t.mock.method(performance, "now", () => now);
  t.mock.method(Date, "now", () => began + now);
  for (const name of cryptography) {
    const real = crypto.subtle[name].bind(crypto.subtle) as (...args: unknown[]) => Promise<unknown>;
    t.mock.method(crypto.subtle, name, (...args: unknown[]) => (computing++, real(...args).finally(() => computing--)));
  }
  return async (task) => {
    let ended = false;
    void Promise.allSettled([task]).then(() => (ended = true));
    for (const deadline = now + endlessMs; !ended;) {
      assert(now < deadline, "the task never ends");
      for (let idle = 0; idle < 20; idle = computing > 0 ? 0 : idle + 1) await new Promise(setImmediate);
      now += 10;
      t.mock.timers.tick(10);
    }
    return task;
  };
}
