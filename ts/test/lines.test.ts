// What a phone meets between itself and the operators. The clocks are fake, so the times are exact.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import { formatAddress, memoryStore, Wallet, type Fetch } from "../src/index.js";
import { front } from "../src/mailbox.js";
import { Pool } from "../src/pool.js";
import { ask } from "../src/request.js";
import { noRoute } from "../src/route.js";
import { seal } from "../src/seal.js";
import { Reason } from "../src/wire.js";
import { Door } from "./door.js";
import { Operators, problem, token } from "./operators.js";
import { onFakeClock } from "./time.js";
import { alice, bob, home } from "./world.js";

const payment = { to: formatAddress(bob.address), asset: "USD", amount: 5n };
const fetchPage = { type: "fetch", cursor: front, maxBytes: 0, wait: false } as const;
const emptyPage = { type: "page", runs: [], cursor: front, more: false, number: 0n } as const;

/** Waits, unless the request is given up first. */
function pause(ms: number, { signal }: RequestInit): Promise<void> {
  return new Promise((resolve, reject) => {
    const giveUp = () => reject(signal?.reason as Error);
    signal?.addEventListener("abort", giveUp);
    if (ms < Infinity) setTimeout(() => resolve(signal?.removeEventListener("abort", giveUp)), ms);
  });
}

function behind(t: TestContext, line: (operators: Operators) => Fetch) {
  const [run, operators, store] = [onFakeClock(t), new Operators(), memoryStore()];
  operators.page = () => ({ ...emptyPage, runs: [] });
  const login = { network: home, key: alice, fetch: line(operators) };
  const wallet = new Wallet({ ...login, token, store });
  const newPool = () => {
    const pool = new Pool({ ...login, token: home.parseToken(token) }, 5000, store);
    t.after(() => pool.close());
    return pool;
  };
  t.after(() => wallet.close());
  const read = (pool: Pool) => run(ask(pool, fetchPage, "page", (page) => page));
  return { run, operators, store, wallet, newPool, read };
}

test("a returning wallet asks for no card, and shows its pass in place of a login", async (t) => {
  let posts = 0;
  const { operators, store, newPool, read } = behind(t, (operators) => (url, init) => (posts++, operators.fetch(url, init)));
  await read(newPool());
  await read(newPool());
  assert.deepEqual([posts, operators.visits.map(({ login, passed }) => [login, passed].join())], [3, ["true,false", "false,true"]]);
  const stored = JSON.stringify(await store.list(""), (_, value: unknown) =>
    value instanceof Uint8Array ? bytesToHex(value) : typeof value === "bigint" ? 0 : value,
  );
  for (const secret of operators.doors.flatMap((door) => [...door.passes.values()])) assert(!stored.includes(bytesToHex(secret)));
});

test("a visit with only a note does not say whose it is", async (t) => {
  const { run, wallet, operators } = behind(t, (operators) => operators.fetch);
  await run(wallet.send(undefined, payment));
  assert.deepEqual(
    operators.visits.map(({ login, passed }) => login || passed),
    [false],
  );
});

test("a node that has restarted gets the request once, with its new card", async (t) => {
  const { operators, newPool, read } = behind(t, (operators) => operators.fetch);
  const pool = newPool();
  await read(pool);
  const { operator = 0 } = operators.visits[0] ?? {};
  operators.doors[operator] = new Door(operator);
  await read(pool);
  assert.deepEqual(operators.visits.slice(1), [{ operator, login: true, passed: false }]);
});

test("with no majority, a returning wallet's note is refused past frozen and restarted operators", async (t) => {
  let frozen: number[] = [];
  const { run, wallet, operators } = behind(t, (operators) => async (url, init) => {
    await pause(frozen.includes(parseInt(url)) ? Infinity : 10, init);
    return operators.fetch(url, init);
  });
  assert.equal((await run(wallet.send(undefined, payment))).outcome, "saved");
  const noMajority = 2;
  operators.answer = () => problem(noMajority);
  for (let first = 0; first < 5; first++) {
    frozen = [0, 1, 2].map((i) => (first + i) % 5);
    for (let operator = 0; operator < 5; operator++) operators.doors[operator] = new Door(operator);
    await run(pause(2000, {}));
    assert.equal((await run(wallet.send(undefined, payment))).outcome, "refused");
  }
});

test("a note whose visit a proxy has repeated is not called refused", async (t) => {
  const { run, wallet, operators } = behind(
    t,
    (operators) => async (url, init) => (await operators.fetch(url, init), operators.fetch(url, init)),
  );
  const { answer } = operators;
  operators.answer = (note, before) => (before === 0 ? answer(note, before) : problem(Reason.invalid));
  assert.equal((await run(wallet.send(undefined, payment))).outcome, "in_doubt");
});

for (const [name, status] of [
  ["an error", 502],
  ["a page of its own", 200],
] as const) {
  test(`a proxy that answers with ${name} leaves a note in doubt, or refused if it answers the ask too`, async (t) => {
    let longest = 1; // that reaches a node
    const { run, wallet } = behind(
      t,
      (operators) => (url, init) =>
        (init.body as Uint8Array).length <= longest
          ? operators.fetch(url, init)
          : Promise.resolve(new Response("<html>Back soon, we promise</html>", { status })),
    );
    assert.equal((await run(wallet.send(undefined, payment))).outcome, "in_doubt");
    longest = 0;
    await run(pause(1000, {}));
    assert.equal((await run(wallet.send(undefined, payment))).outcome, "refused");
  });
}

test("a visit finds its door behind a balancer that takes turns", async (t) => {
  const siblings = [0, 1, 2, 3, 4].map((operator) => [0, 1, 2].map(() => new Door(operator)));
  let turn = 0;
  const { run, wallet, operators } = behind(t, (operators) => (url, init) => {
    operators.doors[parseInt(url)] = siblings[parseInt(url)]?.[turn++ % 3] as Door;
    return operators.fetch(url, init);
  });
  for (let i = 0; i < 4; i++) assert.equal((await run(wallet.send(undefined, payment))).outcome, "saved");
  assert.equal(operators.attempts.length, 4);
});

for (const up of [5, 1]) {
  test(`a change of network costs one retry, with ${up} of the operators in reach`, async (t) => {
    const dead = [0, 0, 0, 0, 0]; // connections that the browser has kept
    let lostVisits = 0;
    const { run, wallet, operators } = behind(t, (operators) => async (url, init) => {
      const operator = parseInt(url);
      if (operator >= up) throw new TypeError("fetch failed");
      if (dead[operator]) {
        dead[operator]--;
        if ((init.body as Uint8Array).length > 1) lostVisits++;
        await pause(Infinity, init);
      }
      return operators.fetch(url, init);
    });
    await run(wallet.voting());
    await run(wallet.send(undefined, payment));
    dead.fill(5);
    const began = performance.now();
    assert.equal((await run(wallet.send(undefined, payment))).outcome, "saved");
    assert.deepEqual([lostVisits, operators.attempts.length], [1, 2]);
    assert(performance.now() - began < 1000, `it took ${performance.now() - began} ms`);
  });
}

test("on a line with a round trip of 3 s, a note is saved, and sent once", async (t) => {
  const { run, wallet, operators } = behind(t, (operators) => async (url, init) => {
    await pause(1500, init);
    const response = await operators.fetch(url, init);
    return pause(1500, init).then(() => response);
  });
  for (let i = 0; i < 3; i++) assert.equal((await run(wallet.send(undefined, payment))).outcome, "saved");
  assert.equal(operators.attempts.length, 3);
});

test("a large note crosses a line of 64 kbit/s, through a proxy that first reads all of it", async (t) => {
  const { run, wallet, operators } = behind(t, (operators) => async (url, init) => {
    await pause((init.body as Uint8Array).length / 8, init);
    return operators.fetch(url, init);
  });
  assert.equal((await run(wallet.send(undefined, { ...payment, memo: new Uint8Array(255_000) }))).outcome, "saved");
  assert.equal((await run(wallet.send(undefined, payment))).outcome, "saved");
  assert.equal(operators.attempts.length, 2);
});

for (const stallsAt of [Infinity, 100_000]) {
  test(`a large page on a line of 64 kbit/s ${stallsAt < Infinity ? "is given up once it stalls" : "comes whole, once"}`, async (t) => {
    let carried = 0;
    const { operators, newPool, read } = behind(t, (operators) => async (url, init) => {
      let rest = new Uint8Array(await (await operators.fetch(url, init)).arrayBuffer());
      const pull = async (out: ReadableStreamDefaultController) => {
        await pause(carried > stallsAt ? Infinity : Math.min(rest.length, 4000) / 8, init);
        out.enqueue(rest.slice(0, 4000));
        carried += 4000;
        if ((rest = rest.slice(4000)).length === 0) out.close();
      };
      return new Response(new ReadableStream({ pull }));
    });
    const note = await seal(home, bob, { ...payment, to: alice.address, memo: new Uint8Array(255_000), route: noRoute }, {});
    let fetches = 0;
    operators.page = () => (fetches++, { ...emptyPage, runs: [{ position: { operator: 0, epoch: 1n, entry: 1n }, notes: [note] }] });
    if (stallsAt < Infinity) await assert.rejects(read(newPool()), { name: "Unanswered" });
    else assert.deepEqual([(await read(newPool())).runs[0]?.notes, fetches], [[note], 1]);
    assert(performance.now() < (stallsAt < Infinity ? 25_000 : 40_000), `it took ${performance.now()} ms`);
  });
}

test("a frozen operator costs a returning wallet four of its round trips", async (t) => {
  let frozen = -1;
  const { operators, newPool, read } = behind(t, (operators) => async (url, init) => {
    await pause(parseInt(url) === frozen ? Infinity : 30, init);
    return operators.fetch(url, init);
  });
  await read(newPool());
  frozen = operators.visits[0]?.operator ?? 0;
  const began = performance.now();
  await read(newPool());
  const tookMs = performance.now() - began - 2 * 30; // without the next operator's card and answer
  assert(tookMs >= 120 && tookMs < 150, `it took ${tookMs} ms`);
});

test("a wallet that hears nothing pauses between its asks, and is back soon after the line is", async (t) => {
  let [posts, isFull] = [0, true];
  const { newPool, read } = behind(t, (operators) => async (url, init) => {
    posts++;
    if (isFull) await pause(Infinity, init);
    return operators.fetch(url, init);
  });
  const pool = newPool();
  for (let i = 0; i < 4; i++) await assert.rejects(read(pool), { name: "Unanswered" });
  assert(posts <= 4 + performance.now() / 1660, `${posts} posts in ${performance.now()} ms`); // all pauses but the first are a third of the timeout, or more
  isFull = false;
  await read(pool);
});

for (const reached of [0, 1, 2, 3, 4]) {
  test(`a wallet finds operator ${reached} in half of its time, if no other is in reach`, async (t) => {
    t.mock.method(Math, "random", () => 0.999); // the longest pauses
    const { run, wallet } = behind(t, (operators) => async (url, init) => {
      await pause(parseInt(url) === reached ? 10 : Infinity, init);
      return operators.fetch(url, init);
    });
    assert.equal((await run(wallet.send(undefined, payment))).outcome, "saved");
    assert(performance.now() < 2600, `it took ${performance.now()} ms`);
  });
}

test("a device whose clock is days ahead is let in", async (t) => {
  const { run, wallet, operators } = behind(t, (operators) => operators.fetch);
  const { greet } = operators;
  const [now, ahead] = [Date.now.bind(Date), 4 * 86_400_000];
  operators.greet = (operator) => ({ ...(greet(operator) as object), time: BigInt(now()) }) as never;
  t.mock.method(Date, "now", () => now() + ahead);
  for (let i = 0; i < 2; i++) assert.equal((await run(wallet.send(undefined, payment))).outcome, "saved");
});
