// Runs in a wallet page's tab, with the committed bundle. Each function returns what its Go test compares.
(async () => {
  const relay = await import("/wallet/noterelay.js");
  const network = await relay.Network.fetch("/network.json");
  async function open({ token, secret, from }, options) {
    const wallet = new relay.Wallet({ network, token, key: relay.Key.parse(secret), store: await relay.browserStore(), timeoutMs: 60_000, ...options });
    const pay = wallet.pay.bind(wallet);
    return Object.assign(wallet, { pay: (id, payment, seen) => pay(id, { ...payment, ...(from && { from }) }, seen) });
  }

  const isLarge = ({ body }) => tap.frameOf(body)?.length >= 280;

  // Opens a wallet whose connections all end as it sends a transition or an order, which first gets through or not.
  async function cutOff(login, delivered) {
    const store = await relay.browserStore();
    let stored = false;
    const put = async (name, value) => {
      await store.put(name, value);
      stored ||= Boolean(value.sent?.parts ?? value.header); // that is in the next large frame
    };
    const fetch = async (url, init) => {
      if (!stored || !isLarge(init)) return globalThis.fetch(url, init);
      if (delivered) await (await globalThis.fetch(url, init)).arrayBuffer();
      wallet.close();
      throw new TypeError("cut off");
    };
    const wallet = await open(login, { store: { ...store, put }, fetch });
    return wallet;
  }

  // Opens a wallet whose first transition or order vanishes without a word.
  async function ignoredOnce(login) {
    const store = await relay.browserStore();
    let [stored, dropped] = [false, false];
    const put = (name, value) => ((stored ||= Boolean(value.sent?.parts)), store.put(name, value));
    const fetch = (url, init) => {
      if (dropped || !stored || !isLarge(init)) return globalThis.fetch(url, init);
      dropped = true;
      return new Promise((_, reject) => init.signal.addEventListener("abort", () => reject(init.signal.reason)));
    };
    return open(login, { store: { ...store, put }, fetch });
  }

  const summary = ({ outcome, notes }) => `${outcome} ${notes.map((note) => note.amount)}`.trim();

  async function doubts(login) {
    const wallet = await open(login);
    const dollars = (amount) => ({ to: login.to, asset: "USD", amount });
    const log = [];
    log.push("collection lost: " + summary(await (await cutOff(login, false)).collect()));
    log.push("answer lost: " + summary(await (await cutOff(login, true)).collect()));
    log.push("collected again: " + summary(await wallet.collect()));
    const lose = async (id, amount, delivered) => log.push(`${id}: ${(await (await cutOff(login, delivered)).pay(id, dollars(amount))).outcome}`);
    const retry = async (id) => log.push(`${id}, again: ${(await wallet.retry(id)).outcome}`);
    await lose("answer lost", 1n, true);
    await retry("answer lost");
    await lose("payment lost", 2n, false);
    await retry("payment lost");
    await lose("overtaken", 4n, false);
    log.push("the next: " + (await wallet.pay("next", dollars(8n))).outcome);
    await retry("overtaken");
    log.push("ignored by one operator: " + (await (await ignoredOnce(login)).pay(relay.newPayID(), dollars(32n))).outcome);
    const tabs = await Promise.all([open(login), open(login)]);
    log.push("two tabs: " + (await Promise.all(tabs.map((tab) => tab.pay("shared", dollars(16n))))).map((sent) => sent.outcome));
    return log.join("\n");
  }

  // The key is made from its seed alone, so that only its chain shows it to be a desk's.
  async function sendUnmarked(login) {
    const wallet = await open(login, { key: new relay.Key(relay.Key.parse(login.secret).seed()) });
    return wallet.send("rent", { to: login.to, asset: "USD", amount: 1n }).then(
      ({ outcome }) => outcome,
      ({ failure }) => failure,
    );
  }

  async function writeByDefault(login) {
    const wallet = await open(login);
    const verdicts = [await wallet.collect(), await wallet.pay("mistake", { to: login.to, asset: "USD", amount: 0n }).catch((error) => error)];
    return verdicts.map(({ outcome, name, reason, message }) => `${outcome ?? name}: ${(reason ?? message).split(",")[0]}`).join("; ");
  }

  async function collectAndPay(login) {
    const wallet = await open(login);
    const { outcome, notes } = await wallet.collect();
    const paid = await wallet.pay("back", { to: login.to, asset: "USD", amount: 1n });
    const { balances } = await wallet.balance();
    const discarded = notes.filter((note) => note.discarded).length;
    return `${outcome} ${notes.length}, discarded ${discarded}, ${paid.outcome}, ${balances.size} assets, ${balances.get("USD")} USD`;
  }

  // Makes one call as a device that has nothing but the key, and returns what JSON can hold of its result.
  async function fresh(login, method, id, amount) {
    const wallet = await open(login, { store: relay.memoryStore() });
    const result = await wallet[method](id, { to: login.to, asset: "USD", amount: BigInt(amount) }).catch((error) => ({ outcome: error.failure }));
    wallet.close();
    return { outcome: result.outcome, note_id: result.noteID };
  }

  // Two devices with one key each pay five times, all at once. One id is the same on both.
  async function race(login) {
    const devices = await Promise.all([0, 1].map(() => open(login, { store: relay.memoryStore() })));
    const ids = () => ["on both", relay.newPayID(), relay.newPayID(), relay.newPayID(), relay.newPayID()];
    const payments = devices.flatMap((device) => ids().map((id) => device.pay(id, { to: login.to, asset: "USD", amount: 1n })));
    return (await Promise.all(payments)).map((sent) => sent.outcome);
  }

  // Writes a chain so long that the store keeps its register, and goes on from that with a second wallet.
  async function resume(login) {
    const payment = { to: login.to, asset: "USD", amount: 1n };
    const first = await open(login);
    for (let i = 0; i < 40; i++) await first.pay(relay.newPayID(), payment);
    const { outcome } = await (await open(login)).pay(relay.newPayID(), { ...payment, amount: 60n });
    return `${outcome} ${(await first.balance()).balances.get("USD")}`;
  }

  // Repeats a payment or a direct note of 60, and says where it is.
  async function fate(login, method, id) {
    const wallet = await open(login);
    const { state, legs } = await wallet.fate(await wallet[method](id, { to: login.to, asset: "USD", amount: 60n }));
    wallet.close();
    return [state, ...legs.map(({ reason }) => reason ?? "")].join(" ").trim();
  }

  // Says where the store's payment with this id is, and does not repeat it.
  async function fateOfStored(login, id) {
    const wallet = await open(login);
    const { state } = await wallet.fate((await wallet.sent()).find((sent) => sent.id === id));
    wallet.close();
    return state;
  }

  // Pays 1 under each id, and returns the outcomes and the balance. An open wallet stays for the next call, as a page's does.
  async function payEach(login, stayOpen, ids) {
    const wallet = stayOpen ? (window.openWallet ??= await open(login)) : await open(login);
    const outcomes = new Set();
    for (const id of ids) outcomes.add((await wallet.pay(id, { to: login.to, asset: "USD", amount: 1n })).outcome);
    const { balances } = await wallet.balance();
    if (!stayOpen) wallet.close();
    return `${[...outcomes]} ${balances.get("USD") ?? 0}`;
  }

  // Says where a payment of 60 is, as a device that has nothing but the key.
  async function fateElsewhere(login, id) {
    const wallet = await open(login, { store: relay.memoryStore() });
    return (await wallet.fate(await wallet.pay(id, { to: login.to, asset: "USD", amount: 60n }))).state;
  }

  // Leaves a payment of 60 in doubt in the browser's store, which never left.
  async function leaveInDoubt(login, id) {
    return (await (await cutOff(login, false)).pay(id, { to: login.to, asset: "USD", amount: 60n })).outcome;
  }

  // Returns the fate of each payment in doubt, and then what settling makes of it.
  async function settle(login) {
    const wallet = await open(login);
    const doubtful = (await wallet.sent()).filter(({ outcome }) => outcome === "in_doubt");
    const fates = await Promise.all(doubtful.map((sent) => wallet.fate(sent)));
    return [...fates.map(({ state }) => state), ...(await wallet.settle()).map(({ outcome }) => outcome)].join(" ");
  }

  // Has a stranger with no room in its mailbox pay 1 many times, and then a payer with room pay 70. Both are sent back.
  async function crowdReturns(login, payerSecret, slowToken, recipientSecret) {
    const [stranger, recipient] = [await open(login), await open({ ...login, secret: recipientSecret })];
    const pay = (wallet, amount) => wallet.pay(undefined, { to: login.to, asset: "USD", amount });
    for (let i = 0; i < 15; i++) await pay(stranger, 1n);
    await pay(await open({ ...login, secret: payerSecret }), 70n);
    for (let waiting = 0; waiting < 16; ) {
      waiting = 0;
      for await (const _ of recipient.inbox()) waiting++;
    }
    return (await (await open({ token: slowToken, secret: recipientSecret })).collect()).outcome;
  }

  // Lists the key's history and balance, as a device that has nothing but the key.
  async function statement(login) {
    const wallet = await open(login, { store: relay.memoryStore() });
    const { entries } = await wallet.statement();
    const lines = entries.map(({ kind, party, amount, memo }) => `${kind} ${party} ${amount} ${memo ? relay.toText(memo) : ""}`);
    return [...lines, `${(await wallet.balance()).balances.get("USD")}`];
  }

  // Pays 1 for each memo, each time as a new device that is closed at once.
  async function payAndClose(login, memos) {
    for (const memo of memos) {
      const wallet = await open(login, { store: relay.memoryStore() });
      const sent = await wallet.pay(undefined, { to: login.to, asset: "USD", amount: 1n, memo: relay.fromText(memo) });
      wallet.close();
      if (sent.outcome !== "saved") throw new Error(`${memo}: ${sent.outcome}: ${sent.reason}`);
    }
  }

  // Pays until the advices are cleared, and returns what a collection then reports.
  async function collectAfterClearing(login) {
    const wallet = await open(login);
    for (let i = 0; i < 16; i++) await wallet.pay(undefined, { to: login.to, asset: "USD", amount: 1n });
    await wallet.clear();
    return `${(await wallet.balance()).number}, ${summary(await wallet.collect())}, ${summary(await wallet.collect())}`;
  }

  // Pays 1 as the page does, and returns the balance, and how many bytes all that has fetched.
  async function payAndCount(login) {
    let Bytes = 0;
    const count = (piece, out) => ((Bytes += piece.length), out.enqueue(piece));
    const fetch = async (url, init) => new Response((await globalThis.fetch(url, init)).body.pipeThrough(new TransformStream({ transform: count })));
    const wallet = await open(login, { fetch });
    const payment = { to: login.to, asset: "USD", amount: 1n };
    const { number } = await wallet.balance();
    await wallet.pay(undefined, payment);
    const plain = { Balance: Number((await wallet.balance()).balances.get("USD")), Bytes };
    return { ...plain, Guarded: (await wallet.pay(undefined, payment, number)).outcome }; // which must read on
  }

  // Recalls a payment, as a device that has nothing but the key.
  async function recall(login, id) {
    const wallet = await open(login, { store: relay.memoryStore() });
    const { outcome, obstacle = "", failure } = await wallet.recall(id).catch((error) => error);
    return failure ?? `${outcome} ${obstacle}`.trim();
  }

  // The twin of measureGo.
  async function measure(login, { Count, AtOnce, Pay, MemoBytes }) {
    const wallet = await open(login);
    const payment = { to: login.to, asset: "USD", amount: 1n, memo: new Uint8Array(MemoBytes) };
    const latencies = [];
    let next = 0;
    const work = async () => {
      while (next < Count) {
        const start = performance.now();
        next++;
        const sent = await (Pay ? wallet.pay(undefined, payment) : wallet.send(undefined, payment));
        if (sent.outcome !== "saved") throw new Error(`${sent.id}: ${sent.outcome}: ${sent.reason}`);
        latencies.push(performance.now() - start);
      }
    };
    await wallet.balance(); // connects
    const start = performance.now();
    await Promise.all(Array.from({ length: AtOnce }, work));
    const took = performance.now() - start;
    wallet.close();
    return { Took: took, Latencies: latencies };
  }

  // Adds each payment's amount to `told`, until `stopWatching` is called.
  async function watch(login) {
    const fetch = (url, init) => ((window.lastVisited = url), globalThis.fetch(url, init));
    const [wallet, stop] = [await open(login, { fetch }), new AbortController()];
    window.told = [];
    const watching = (async () => {
      for await (const { amount } of wallet.watch(stop.signal)) told.push(amount);
      return "ended";
    })();
    window.stopWatching = () => (stop.abort(), watching);
    return "";
  }

  // Reads the balance as a wallet that has just started, and returns the size of the largest answer too.
  async function look(login) {
    let Largest = 0;
    const fetch = async (url, init) => {
      const answer = await (await globalThis.fetch(url, init)).arrayBuffer();
      Largest = Math.max(Largest, answer.byteLength);
      return new Response(answer);
    };
    const wallet = await open(login, { fetch });
    const { balances } = await wallet.balance();
    wallet.close();
    return { Balance: Number(balances.get("USD")), Largest };
  }

  window.scripts = { watch, look, doubts, sendUnmarked, writeByDefault, collectAndPay, fresh, race, resume, fate, fateOfStored, payEach, fateElsewhere, leaveInDoubt, settle, crowdReturns, statement, payAndClose, collectAfterClearing, payAndCount, recall, measure };
})();
