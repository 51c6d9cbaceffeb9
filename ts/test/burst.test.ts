import assert from "node:assert/strict";
import { test } from "node:test";
import { Inbox } from "../src/inbox.js";
import { front, pagesFrom } from "../src/mailbox.js";
import { Opener } from "../src/opening.js";
import { Pool } from "../src/pool.js";
import type { Unanswered } from "../src/request.js";
import { newRef } from "../src/slips/source.js";
import { Tellers } from "../src/teller.js";
import { maxAwaiting } from "../src/wire.js";
import { Operators, token } from "./operators.js";
import { onFakeClock } from "./time.js";
import { alice, bob, home } from "./world.js";

test("a burst sends only as many slips as can be answered, and the others end busy", async (t) => {
  const [run, operators] = [onFakeClock(t), new Operators()];
  operators.awaited = operators.page = () => "silence";
  const pool = new Pool({ network: home, token: home.parseToken(token), key: alice, fetch: operators.fetch }, 1000);
  t.after(() => pool.close());
  const source = { idleUntil: () => Promise.resolve(undefined), bearsOnBalance: () => true };
  const inbox = new Inbox({ ...source, pagesFrom: (floor, _, seen) => pagesFrom(pool, floor, front, seen) });
  const tellers = new Tellers(pool, inbox, new Opener(home, alice));
  const burst = Array.from({ length: maxAwaiting + 10 }, () => newRef()).map((ref) =>
    tellers
      .ask({ teller: bob.address, slip: { type: "inquiry", ref, desks: [] }, ref, isAnswer: () => false })
      .catch((error: unknown) => error),
  );
  const ends = (await run(Promise.all(burst))) as Unanswered[];
  const sent = new Set(operators.attempts.map(({ noteID }) => noteID)).size;
  assert(sent > maxAwaiting / 2 && sent < maxAwaiting, `it sent ${sent}`);
  assert.equal(ends.filter(({ busy, doubt }) => busy && !doubt).length, burst.length - sent);
});
