import assert from "node:assert/strict";
import { test } from "node:test";
import { follow } from "../example/activity.js";
import { Fates } from "../example/fates.js";
import { bringsBack, type Fate, type Incoming, type Leg, type Sent, type Wallet } from "../src/index.js";

const payment = (id: string) => ({ id, outcome: "saved" }) as Sent;
const answer = (state: Leg["state"]) => Promise.resolve({ state, legs: [{ state }] } as Fate);
const outage = () => Promise.reject(new Error("no majority"));
const asking = (fate: (sent: Sent) => Promise<Fate>) => new Fates({ fate } as Wallet);

test("a question about a payment stays due until it is answered", async () => {
  let reply = () => answer("arrived");
  const [fates, order] = [asking(() => reply()), payment("order")];
  await fates.look([order]);
  fates.askAgain();
  reply = outage;
  await assert.rejects(fates.look([order]));
  reply = () => answer("returned");
  await fates.look([order]);
  assert.equal(fates.of(order)?.state, "returned");
  reply = outage;
  await fates.look([order]); // it asks no more
});

test("questions that keep failing hold up no others", async () => {
  const last = payment("last");
  const payments = [...Array.from({ length: 8 }, (_, i) => payment(String(i))), last];
  const fates = asking((sent) => (sent === last ? answer("arrived") : outage()));
  for (let looks = 0; looks < 2; looks++) await assert.rejects(fates.look(payments));
  assert.equal(fates.of(last)?.state, "arrived");
});

test("a slow answer from a look that failed does not replace a newer one", async () => {
  const [order, other] = [payment("order"), payment("other")];
  const slow = new Promise(setImmediate).then(() => answer("arrived"));
  let reply = (sent: Sent): Promise<Fate> => (sent === order ? slow : outage());
  const fates = asking((sent) => reply(sent));
  await assert.rejects(fates.look([order, other]));
  fates.askAgain();
  reply = () => answer("returned");
  await fates.look([order]);
  await slow;
  assert.equal(fates.of(order)?.state, "returned");
});

test("only a direct note comes back by its recipient's word", () => {
  const notice = { from: "payee", declines: "note", amount: 1n, memo: new Uint8Array() } as Incoming;
  const cameBack = (direct: boolean) =>
    follow({ ...payment("order"), to: "payee", noteID: "note", amount: 500n, direct }, undefined, [notice]).cameBack;
  assert.deepEqual([cameBack(true), cameBack(false)], ["all", undefined]);
  // @ts-expect-error The call of an earlier release does not say which it was.
  assert.throws(() => bringsBack(notice, { via: "payee", noteID: "note", amount: 500n }), /third argument/);
});
