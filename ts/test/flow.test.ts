// Holds this client to the decisions that the Go client makes.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { afterFailure, outdone, room, whileUnanswered, type Class } from "../src/flow.js";

const defaults = {
  ...{ kind: "notes" as Class, size: 0, queuedMs: 0, load: 0, wary: false, delayMs: 0, otherMs: 0, waitMs: 0, unservedMs: 0 },
  ...{ ageMs: 0, earlier: 0, patienceMs: 25, timeoutMs: 5000, silent: false, busy: false, outdone: false, mayHedge: false },
  ...{ lastedMs: 0, busyElsewhere: false },
};
type Case = typeof defaults & { name: string; reason?: number; want: unknown };

const decisions: Record<string, (c: Case) => unknown> = {
  room: (c) => room(c.kind === "read" ? "read" : "notes", c.size, c.queuedMs, c.load, c.wary),
  outdone: (c) => outdone(c.delayMs, c.otherMs),
  failure: (c) => afterFailure(c.reason, c.waitMs, c.unservedMs, c),
  unanswered: whileUnanswered,
};

const lists = JSON.parse(readFileSync(new URL("../../testdata/vectors/flow.json", import.meta.url), "utf8")) as Record<string, Case[]>;
assert.deepEqual(Object.keys(lists), Object.keys(decisions));

for (const [list, decide] of Object.entries(decisions)) {
  for (const c of lists[list] ?? []) test(`${list}: ${c.name}`, () => assert.equal(decide({ ...defaults, ...c }), c.want));
}
