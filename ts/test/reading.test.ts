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
