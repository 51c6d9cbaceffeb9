import assert from "node:assert/strict";
import { test } from "node:test";
import { onFakeClock } from "./time.js";

test("a timer that an earlier test left is cleared without harm to the next", async (t) => {
  const real = setTimeout;
  let left: NodeJS.Timeout | undefined;
  await t.test("the earlier", (t) => {
    onFakeClock(t);
    left = setTimeout(() => assert.fail("its test has ended"), 10);
  });
  await t.test("the next", async (t) => {
    const run = onFakeClock(t);
    const waiting = new Promise((resolve) => setTimeout(resolve, 50, "woken"));
    clearTimeout(left);
    assert.equal(await run(waiting), "woken");
  });
  assert.equal(setTimeout, real);
});
