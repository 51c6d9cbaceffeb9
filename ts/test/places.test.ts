import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Places } from "../src/places.js";

test("places are given in turn, and one that is given up is not lost", async () => {
  const places = new Places(1);
  const leave = await places.take(0);
  const [impatient, second, third] = [places.take(1), places.take(60_000), places.take(60_000)];
  assert.equal(await impatient, undefined);
  leave?.();
  const leaveSecond = await second;
  assert.equal(await Promise.race([third, setImmediate("waits")]), "waits");
  leaveSecond?.();
  (await third)?.();
  assert(await places.take(0));
});
