import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { concatBytes } from "@noble/hashes/utils.js";
import {
  formatAddress,
  Key,
  memoryStore,
  Network,
  newID,
  newPayID,
  Rejected,
  Wallet,
  type Payment,
  type Sent,
  type Store,
} from "../src/index.js";
import { Chain } from "../src/chain.js";
import { encode } from "../src/codec.js";
import type { Fetch } from "../src/http.js";
import { boundID, RecordChain, type IDRecord } from "../src/keyed.js";
import { Reason, Replies, type Reply } from "../src/wire.js";
import { Door } from "./door.js";
import { onFakeClock } from "./time.js";
import { busy, Operators, problem, receiptOf, token, type Answer } from "./operators.js";
import { alice, bob, description, home } from "./world.js";

const payment = { to: formatAddress(bob.address), asset: "USD", amount: 5n };
/** An id that `send` has drawn needs no record at the operators, so they see only its note. */
const id = boundID(home, alice, { ...payment, to: bob.address, memo: new Uint8Array() });
const noMajority = problem(2);
/** For a test that ends by running out of time. The others never do. */
const briefly = 1000;

function open(t: TestContext, timeoutMs = 60_000, store: Store = memoryStore()) {
  const operators = new Operators();
  const wallet = new Wallet({ network: home, token, key: alice, store, timeoutMs, fetch: operators.fetch });
  t.after(() => wallet.close());
  return { wallet, operators, store };
}

test("a token goes in plain text to no other machine", () => {
  const web = ["ws://relay.example/relay", "ws://127.0.0.1.example/relay", "wss://relay.example/relay", "ws://127.0.0.1:1/relay"];
  const network = new Network({ ...description, operators: description.operators.map((operator) => ({ ...operator, web })) });
  assert.deepEqual(network.operators[0]?.web, web.slice(2));
});

const troubles: Record<string, Answer> = {
  "is silent": "silence",
  "hangs up": "hang up",
  declines: noMajority,
  doubts: problem(Reason.inDoubt),
};

for (const [trouble, answer] of Object.entries(troubles)) {
  test(`the same note goes to other operators when one ${trouble}`, async (t) => {
    const { wallet, operators } = open(t);
    operators.answer = (note, before) => (before < 2 ? answer : receiptOf(note));
    const sent = await wallet.send(id, payment);
    assert.equal(sent.outcome, "saved");
    assert.deepEqual(new Set(operators.attempts.map((a) => a.noteID)), new Set([sent.noteID]));
    assert(new Set(operators.attempts.map((a) => a.operator)).size >= 2);
    assert(!operators.attempts.some((a) => a.signed), "a send named its sender");
  });

  test(`a note that all others decline is ${trouble === "declines" ? "refused" : "in doubt"} if one ${trouble}`, async (t) => {
    const { wallet, operators } = open(t, briefly);
    operators.answer = (_, before) => (before === 0 ? answer : noMajority);
    assert.equal((await wallet.send(undefined, payment)).outcome, trouble === "declines" ? "refused" : "in_doubt");
  });
}

test("every operator is tried before any is tried again, however long each takes to decline", async (t) => {
  const { wallet, operators } = open(t);
  const now = performance.now.bind(performance);
  let declines = 0;
  t.mock.method(performance, "now", () => now() + 700 * declines);
  operators.answer = (note, before) => {
    if (before >= 4) return receiptOf(note);
    declines++;
    return noMajority;
  };
  assert.equal((await wallet.send(id, payment)).outcome, "saved");
  assert.equal(new Set(operators.attempts.map((a) => a.operator)).size, 5);
});

test("a receipt of too few operators saves nothing", async (t) => {
  const { wallet, operators } = open(t, briefly);
  operators.answer = (note) => receiptOf(note, [0, 1]);
  assert.equal((await wallet.send(id, payment)).outcome, "in_doubt");
});

test("a call that drew its id is refused for good, and gives the id to nobody", async (t) => {
  const { wallet, operators } = open(t);
  operators.answer = () => problem(Reason.closed);
  const { outcome, id, obstacle } = await wallet.send(undefined, payment);
  assert.deepEqual([outcome, id.slice(0, 8), obstacle], ["refused", "nrvoid1.", "recipient_left"]);
  operators.answer = (note) => receiptOf(note);
  for (const again of [wallet.retry(id), wallet.send(id, payment), open(t).wallet.pay(id, payment)])
    assert.equal((await again).outcome, "refused");
  assert.deepEqual([await wallet.settle(), (await wallet.sent()).map((sent) => sent.id), operators.attempts.length], [[], [id], 1]);
});

test("a note that is declined as invalid is refused after one attempt", async (t) => {
  const { wallet, operators } = open(t);
  operators.answer = () => problem(Reason.invalid);
  assert.deepEqual([(await wallet.send(undefined, payment)).outcome, operators.attempts.length], ["refused", 1]);
});

test("a payment that drew its id and signed nothing is refused, though a read went unanswered", async (t) => {
  const { wallet } = open(t, briefly);
  assert.equal((await wallet.pay(undefined, payment)).outcome, "refused");
});

test("a saved id is not refused from another store, whoever drew it", async (t) => {
  const first = await open(t).wallet.send(undefined, payment);
  const { wallet, operators } = open(t);
  operators.answer = () => problem(Reason.invalid);
  assert.deepEqual([first.outcome, (await wallet.send(first.id, payment)).outcome], ["saved", "in_doubt"]);
  await assert.rejects(open(t).wallet.send(first.id, { ...payment, amount: 6n }), { failure: "id_reused" });
});

test("a note that an earlier release refused in this store never leaves it", async (t) => {
  const { wallet, operators, store } = open(t, briefly);
  const sent = { id, time: 0, direct: true, ...payment, memo: new Uint8Array(), outcome: "refused" };
  await store.put(`${description.id}/${wallet.address}/sent/${id}`, { sent });
  assert.equal((await wallet.send(id, payment)).outcome, "in_doubt");
  assert.deepEqual([(await wallet.settle()).length, operators.attempts], [1, []]);
});

test("a note in doubt is not sent again once its id's record names another payment", async (t) => {
  const { wallet, operators } = open(t, briefly);
  t.mock.method(Chain.prototype, "read", () => Promise.resolve([]));
  const begin = t.mock.method(RecordChain.prototype, "begin", (record: IDRecord) => Promise.resolve({ record, isOwn: true }));
  operators.answer = () => problem(Reason.inDoubt);
  assert.equal((await wallet.send("deposit", payment)).outcome, "in_doubt");

  // The operators have lost the record, and another store has paid under the id.
  begin.mock.mockImplementation((record: IDRecord) => Promise.resolve({ record: { ...record, paid: true }, isOwn: false }));
  operators.answer = (note) => receiptOf(note);
  for (const held of [false, true]) {
    operators.fate = () => ({ type: "found", consumed: false, held });
    assert.equal((await wallet.send("deposit", payment)).outcome, held ? "saved" : "in_doubt");
  }
});

test("a tab that never gives up its turn holds up nothing", async (t) => {
  const { wallet, operators, store } = open(t, briefly);
  operators.greet = () => problem(Reason.denied);
  await wallet.send(id, payment);
  const frozen = open(t, briefly, { ...store, exclusive: () => new Promise(() => {}) });
  frozen.operators.greet = operators.greet;
  assert.equal((await frozen.wallet.settle())[0]?.reason, "another tab is still at work on it");
  assert.equal((await frozen.wallet.collect()).obstacle, "denied");
});

test("after a crash a note is in doubt, whoever declines, until the same bytes are saved", async (t) => {
  const crashed = open(t);
  await new Promise<void>((admitted) => {
    crashed.operators.answer = () => (admitted(), "silence");
    void crashed.wallet.send(id, payment);
  });
  const { wallet, operators } = open(t, 60_000, crashed.store);
  const [stored] = await wallet.sent();
  assert.equal(stored?.outcome, "in_doubt");
  crashed.wallet.close();
  operators.answer = () => problem(Reason.invalid);
  assert.equal((await wallet.retry(id)).outcome, "in_doubt");
  operators.answer = (note) => receiptOf(note);
  const sent = await wallet.send(id, payment);
  assert.deepEqual([sent.outcome, sent.noteID], ["saved", crashed.operators.attempts[0]?.noteID]);
});

test("a note that is withheld between two tries is not sent again", async (t) => {
  const operators = new Operators();
  operators.answer = (note, before) => (before === 0 ? "hang up" : receiptOf(note));
  const withhold = () => operators.attempts.length > 0;
  const wallet = new Wallet({
    network: home,
    token,
    key: alice,
    store: memoryStore(),
    timeoutMs: 60_000,
    withhold,
    fetch: operators.fetch,
  });
  t.after(() => wallet.close());
  assert.deepEqual([(await wallet.send(id, payment)).outcome, operators.attempts.length], ["in_doubt", 1]);
});

test("a note that cannot be stored is not sent", async (t) => {
  const { wallet, operators } = open(t, 60_000, { ...memoryStore(), put: () => Promise.reject(new Error("disk full")) });
  await assert.rejects(wallet.send(id, payment), /disk full/);
  assert.deepEqual(operators.attempts, []);
});

test("settling passes over a payment whose own call has dropped it meanwhile", async (t) => {
  const { wallet, operators, store } = open(t);
  operators.answer = () => problem(Reason.invalid);
  await wallet.send(id, payment);
  assert.deepEqual(await open(t, 60_000, { ...store, get: () => Promise.resolve(undefined) }).wallet.settle(), []);
});

test("one id makes one note, for one payment", async (t) => {
  const { wallet, operators } = open(t);
  operators.fate = () => ({ type: "found", consumed: false, held: true });
  await Promise.all([wallet.send(id, payment), wallet.send(id, { ...payment, to: payment.to.toUpperCase() })]);
  assert.equal(new Set(operators.attempts.map((a) => a.noteID)).size, 1);
  await assert.rejects(wallet.send(id, { ...payment, amount: 6n }), { failure: "id_reused" });
  await assert.rejects(wallet.pay(id, payment), { failure: "id_reused" });
  await assert.rejects(wallet.retry("b"), { failure: "unknown_id" });
});

test("a drawn id serves only send, or only pay, in any store", async (t) => {
  const { wallet, operators } = open(t);
  await assert.rejects(wallet.pay(newID(), payment), { failure: "id_reused" });
  await assert.rejects(wallet.send(newPayID(), payment), { failure: "id_reused" });
  assert.deepEqual([await wallet.sent(), operators.attempts], [[], []]);
});

test("nothing goes to a node that shows another operator's card", async (t) => {
  const { wallet, operators } = open(t, briefly);
  operators.doors.push(...operators.doors.splice(0, 1));
  assert.equal((await wallet.send(undefined, payment)).outcome, "refused");
  assert.deepEqual(operators.attempts, []);
});

for (const [name, answers, outcome] of [
  ["dismissed", [problem(Reason.denied)], "refused"],
  ["cut off", [], "in_doubt"],
  ["welcomed and then dismissed", [new Operators().greet(0), problem(Reason.denied)], "in_doubt"],
] as const) {
  test(`a note goes behind the hello, and is ${outcome} if the wallet is ${name}`, async (t) => {
    const doors = [0, 1, 2, 3, 4].map((operator) => new Door(operator));
    const fetch: Fetch = (url, { body }) => {
      const door = doors[parseInt(url)] ?? new Door(0);
      const visit = door.letIn(body as Uint8Array);
      const welcomed = (body: Reply) =>
        body.type === "welcome" ? { ...body, challenge: { ...body.challenge, operator: parseInt(url) } } : body;
      const replies = answers.map((body) => ({ id: 0n, body: welcomed(body as Reply) }));
      return Promise.resolve(
        new Response(visit ? concatBytes(visit.greeting, visit.seal(encode(Replies, replies))).slice() : door.shown().slice()),
      );
    };
    const wallet = new Wallet({ network: home, token, key: alice, store: memoryStore(), timeoutMs: briefly, fetch });
    t.after(() => wallet.close());
    assert.equal((await wallet.send(undefined, payment)).outcome, outcome);
  });
}

test("a revoked token is refused without waiting for the timeout", { timeout: 30_000 }, async (t) => {
  const { wallet, operators } = open(t);
  operators.greet = () => problem(Reason.denied);
  assert.equal((await wallet.send(undefined, payment)).outcome, "refused");
  await assert.rejects(wallet.balance(), { denied: true });
});

test("an id that the caller gives is stored, and in doubt while no operator lets the wallet in", { timeout: 30_000 }, async (t) => {
  const { wallet, operators } = open(t);
  operators.greet = () => problem(Reason.denied);
  for (const given of ["order-1", newID(), id]) assert.equal((await wallet.send(given, payment)).outcome, "in_doubt");
  for (const given of ["order-2", newPayID()]) assert.equal((await wallet.pay(given, payment)).outcome, "in_doubt");
  assert.equal((await wallet.pay(newPayID(), payment, 1n)).outcome, "in_doubt");
  assert.equal((await wallet.pay(undefined, payment)).outcome, "refused");
  const settled = await wallet.settle();
  assert.deepEqual(
    settled.map(({ outcome }) => outcome),
    Array(6).fill("in_doubt"),
  );
});

test("bad input stores and sends nothing", async (t) => {
  const { wallet, operators } = open(t);
  const changes = [
    { amount: -1n },
    { amount: 2n ** 64n },
    { amount: 5 },
    { asset: "" },
    { asset: "€" },
    { memo: "text" },
    { memo: new Uint8Array(262145) },
  ];
  for (const change of changes) await assert.rejects(wallet.send(id, { ...payment, ...change } as Payment), { failure: "bad_payment" });
  const any = (value: unknown) => value as never;
  const calls = [
    () => wallet.send("", payment),
    () => wallet.send(id, any(undefined)),
    () => wallet.pay("a", { ...payment, to: any(undefined) }),
    () => wallet.pay("a", payment, any(1)),
    () => wallet.retry(any(7)),
    () => wallet.consumed({ to: payment.to, noteID: "abcd" }),
    () => wallet.fate(any(null)),
    () => wallet.history(any(0), any(1)),
  ];
  for (const call of calls) await assert.rejects(call, Rejected);
  assert.throws(() => new Wallet({ network: home, token, key: any(alice.export()), store: memoryStore() }), Rejected);
  assert.deepEqual([await wallet.sent(), operators.attempts], [[], []]);
});

test("a description with other operators does not pass for the network", () => {
  assert.throws(() => new Network({ ...description, operators: description.operators.toReversed() }), { failure: "wrong_network" });
});

test("a busy operator keeps its client, which waits as long as it asks", async (t) => {
  const { wallet, operators } = open(t);
  operators.answer = (note, before) => (before < 3 ? busy(200) : receiptOf(note));
  assert.equal((await wallet.send(id, payment)).outcome, "saved");
  const { attempts } = operators;
  // A slow machine may hedge before the first answer, so the operator that was asked last is the one judged.
  const times = attempts.filter(({ operator }) => operator === attempts.at(-1)?.operator).map(({ at }) => at);
  assert(times.length >= 2 && times.slice(1).every((at, i) => at - (times[i] ?? 0) >= 200), `attempts at ${times.join()}`);
});

async function sendOnFakeClock(t: TestContext, script: (operators: Operators) => void, memo = new Uint8Array()) {
  const run = onFakeClock(t);
  const { wallet, operators } = open(t, 5000);
  script(operators);
  return { sent: await run(wallet.send(undefined, { ...payment, memo })), operators };
}

test("a large note crosses a slow line once", async (t) => {
  const { sent, operators } = await sendOnFakeClock(t, (operators) => (operators.bytesPerMs = 125), new Uint8Array(255_000));
  assert.deepEqual([sent.outcome, operators.attempts.length], ["saved", 1]);
});

test("a network that stays busy is no outage, and gets few attempts at one operator", async (t) => {
  const { sent, operators } = await sendOnFakeClock(t, (operators) => (operators.answer = () => busy(0)));
  assert.deepEqual([sent.outcome, sent.obstacle, new Set(operators.visits.map(({ operator }) => operator)).size], ["refused", "busy", 1]);
  assert(operators.attempts.length <= 9, `${operators.attempts.length} attempts`);
});

test("an operator that is too busy to greet counts as up, and is not dialled again at once", async (t) => {
  const { wallet, operators } = open(t);
  operators.greet = () => busy(60_000);
  assert.deepEqual([await wallet.operatorState(0), await wallet.operatorState(0), operators.visits.length], ["busy", "busy", 1]);
  assert.deepEqual(await wallet.voting(), [true, true, true, true, true]);
});

test("a drawn id gives the same note from a store that has forgotten it", async (t) => {
  const [first, second] = [await open(t).wallet.send(id, payment), await open(t).wallet.send(id, payment)];
  assert.deepEqual([second.outcome, second.noteID], ["saved", first.noteID]);
});

test("a desk's key sends no money by a direct note", async (t) => {
  const wallet = new Wallet({
    network: home,
    token,
    key: Key.parse(Key.parse(`# role: desk\n${alice.export()}`).export()),
    store: memoryStore(),
    fetch: new Operators().fetch,
  });
  t.after(() => wallet.close());
  await assert.rejects(wallet.send(id, payment), { failure: "desk_key" });
  assert.equal((await wallet.send(undefined, { ...payment, amount: 0n })).outcome, "saved");
});

test("another machine names neither the operators nor the treasury", async (t) => {
  const [theirs, ours] = ["11".repeat(32), "22".repeat(32)];
  t.mock.method(globalThis, "fetch", () => Promise.resolve(Response.json({ ...description, trusted_accounts: [theirs] })));
  const url = "https://relay.example/network.json";
  await assert.rejects(Network.fetch(url), { failure: "wrong_network" });
  assert.deepEqual((await Network.fetch(url, description.id)).trustedAccounts, []);
  assert.deepEqual((await Network.fetch(url, description.id, [ours])).trustedAccounts, [ours]);
  assert.deepEqual((await Network.fetch("http://127.0.0.1:1/network.json")).trustedAccounts, [theirs]);
});

test("another machine names no teller, and a wallet does not go without them unawares", async (t) => {
  const ours = "22".repeat(32);
  const [theirs, known] = [{ [ours]: [formatAddress(bob.address)] }, { [ours]: [formatAddress(alice.address)] }];
  t.mock.method(globalThis, "fetch", () => Promise.resolve(Response.json({ ...description, trusted_accounts: [ours], tellers: theirs })));
  const url = "https://relay.example/network.json";
  await assert.rejects(Network.fetch(url, description.id, [ours]), /give the tellers too/);
  assert.deepEqual((await Network.fetch(url, description.id, [ours], known)).tellers.get(ours), [alice.address]);
  assert.deepEqual((await Network.fetch("http://127.0.0.1:1/network.json")).tellers.get(ours), [bob.address]);
});

const grant = {
  type: "grant",
  windows: { notes: 8, read: 8 },
  queuedMs: { notes: 0, read: 0, chain: 0 },
  diskMs: 0,
  peersMs: 0,
  gatherMs: 0,
} as const;

test("a wallet keeps within its window, and calls a wait in a queue busy", async (t) => {
  const { wallet, operators } = open(t, briefly);
  operators.grant = () => ({ ...grant, queuedMs: { ...grant.queuedMs, notes: 200 } });
  await wallet.send(undefined, payment);
  operators.attempts.length = 0;
  operators.answer = () => "silence";
  const sent = await Promise.all([1, 2, 3].map(() => wallet.send(undefined, payment)));
  assert.deepEqual(sent.map((s) => `${s.outcome} ${s.obstacle}`).sort(), ["in_doubt busy", "refused busy", "refused busy"]);
  assert.equal(operators.attempts.length, 1);
});

test("a wallet prefers the operator whose work waits least", async (t) => {
  const { wallet, operators } = open(t);
  operators.grant = (operator) => ({ ...grant, diskMs: operator === 3 ? 0 : 300 });
  await wallet.voting();
  for (let i = 0; i < 3; i++) await wallet.send(undefined, payment);
  assert.equal(operators.attempts.at(-1)?.operator, 3);
});

test("a refused hello is final only from a majority of operators", { timeout: 30_000 }, async (t) => {
  for (const old of [2, 5]) {
    const { wallet, operators } = open(t);
    const { greet } = operators;
    const dialled = new Set<number>(); // the first that the wallet asks are the old ones
    operators.greet = (operator) => ([...dialled.add(operator)].indexOf(operator) < old ? problem(Reason.invalid) : greet(operator));
    assert.equal((await wallet.send(undefined, payment)).outcome, old === 2 ? "saved" : "refused");
  }
});

test("an id without the spaces that an earlier release took repeats that one", async (t) => {
  const { wallet, store } = open(t, briefly);
  await wallet.send(id, payment);
  const [letter] = (await store.list("")).filter((value) => typeof value === "object" && value !== null && "sent" in value);
  await store.put(`${Buffer.from(home.id).toString("hex")}/${wallet.address}/sent/march-1 `, {
    sent: { ...(letter as { sent: Sent }).sent, id: "march-1 " },
  });
  await assert.rejects(wallet.send("march-1", { ...payment, amount: 6n }), { failure: "id_reused" });
  assert.equal((await wallet.send("march-1", payment)).id, "march-1 ");
});
