import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Clock } from "../src/clock.js";

const [noon, hour] = [1_800_000_000_000, 3_600_000];

/** Returns a device whose clock is a week ahead. */
function device(t: TestContext) {
  const [clock, at] = [new Clock(), { wall: noon + 168 * hour, monotonic: 0 }];
  t.mock.method(Date, "now", () => at.wall);
  t.mock.method(performance, "now", () => at.monotonic);
  return {
    at,
    clock,
    pass: (ms: number) => Object.assign(at, { wall: at.wall + ms, monotonic: at.monotonic + ms }),
    hear: (afterNoon: number) => clock.hear(BigInt(noon + afterNoon)),
    expect: (afterNoon: number, sure: boolean) => assert.deepEqual([clock.now() - noon, clock.sure], [afterNoon, sure]),
  };
}

test("the time is unsure until a node knows it", (t) => {
  const { clock, pass, hear, expect } = device(t);
  clock.hear(0n);
  expect(168 * hour, false);
  hear(0);
  pass(hour);
  expect(hour, true);
});

test("a device that has slept guesses the time, until a node tells that only its clock was set", (t) => {
  const { at, clock, hear, expect } = device(t);
  hear(0);
  const hearLate = clock.ask();
  at.wall += 8 * hour;
  expect(8 * hour, false);
  hear(0); // these two have waited through the sleep
  hearLate(BigInt(noon));
  expect(8 * hour, false);
  clock.ask()(BigInt(noon));
  expect(0, true);
  at.wall -= 24 * hour;
  expect(0, false);
});

test("an earlier time is believed only once it is told again", (t) => {
  const { pass, hear, expect } = device(t);
  hear(hour);
  hear(0);
  hear(1);
  expect(hour, true);
  pass(5000);
  hear(5000);
  expect(5000, true);
  hear(4800);
  expect(5000, true);
});

test("a right device is not set back by a late answer", (t) => {
  const { at, hear, expect } = device(t);
  at.wall = noon;
  hear(-2000);
  expect(0, true);
});
