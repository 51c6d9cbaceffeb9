import assert from "node:assert/strict";
import { test } from "node:test";
import { Reading } from "../example/reading.js";

test("a slow read is not current, and still tells that there is something to collect", async (t) => {
  t.mock.timers.enable({ apis: ["Date"] });
  const slowly = () => Promise.resolve(t.mock.timers.tick(6000));
  const reading = new Reading(slowly, () => undefined);
  await reading.renew();
  assert.deepEqual([reading.current, reading.sound], [false, true]);
});

test("bulky reads never overlap, and leave the line free", async (t) => {
  let [now, open, most, reads] = [0, 0, 0, 0];
  t.mock.method(performance, "now", () => now);
  const slowly = async () => {
    [most, reads] = [Math.max(most, ++open), reads + 1];
    await new Promise(setImmediate);
    [now, open] = [now + 2000, open - 1];
  };
  const reading = new Reading(slowly, () => undefined, true);
  reading.poll();
  await reading.renew();
  reading.poll();
  assert.deepEqual([most, reads], [1, 2]);
  now += 2000;
  reading.poll();
  assert.equal(reads, 3);
});

test("a decision gets its figure though a write ends during the read", async () => {
  const answers: ((figure: number) => void)[] = [];
  const reading = new Reading(
    () => new Promise<number>((answer) => answers.push(answer)),
    () => undefined,
  );
  const figure = reading.now();
  const later = reading.renew();
  answers[0]?.(1);
  assert.deepEqual([await figure, reading.sound], [1, false]);
  answers[1]?.(2);
  await later;
  assert.deepEqual([await reading.now(), answers.length], [2, 2]);
});

test("a decision does not wait for a figure whose last read failed", async (t) => {
  const read = t.mock.fn(() => Promise.reject(new Error("no answer")));
  const reading = new Reading(read, () => undefined);
  await reading.renew();
  assert.deepEqual([await reading.now(), read.mock.callCount()], [undefined, 1]);
});
