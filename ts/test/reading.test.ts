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
