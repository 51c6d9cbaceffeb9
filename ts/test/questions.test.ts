import assert from "node:assert/strict";
import { test } from "node:test";
import { hasLapsed } from "../example/consent.js";
import { paidElsewhere } from "../example/elsewhere.js";
import { questionAbout } from "../example/questions.js";
import { requestOf, type Sent, type StatementEntry } from "../src/index.js";

Object.assign(globalThis, { localStorage: { getItem: () => null } });
const lamp = { id: "lamp", to: "", asset: "USD", amount: 10n, memo: new Uint8Array(), direct: false, time: 0 };

test("a new payment has not lapsed once the clock is set back", (t) => {
  const time = Date.now() - 3_600_000;
  t.mock.method(Date, "now", () => time);
  assert.equal(hasLapsed({ ...lamp, outcome: "in_doubt", time }), false);
  assert.equal(hasLapsed({ ...lamp, outcome: "in_doubt", time: time - performance.now() - 30_000 }), true);
});

test("the page offers to pay a request again only until it expires", (t) => {
  const sent: Sent = { ...lamp, outcome: "refused", withdrawn: true, treasury: "01", ref: "00e8d96938c680003c01cd27bde4b2a3" };
  let now = requestOf(sent)?.expires ?? assert.fail("it is no request's");
  t.mock.method(Date, "now", () => now);
  assert.equal(questionAbout(sent, [sent]), "withdrawn");
  now++;
  assert.equal(questionAbout(sent, [sent]), undefined);
});

test("a stored payment of the first release stands for only one of its amount", () => {
  const entry = { kind: "paid", party: "", asset: "USD", amount: 10n } as StatementEntry;
  assert.equal(paidElsewhere([entry, entry, entry], [{ ...lamp, outcome: "saved" }]).length, 2);
});
