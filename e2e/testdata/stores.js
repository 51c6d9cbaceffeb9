// Moves all that the wallet page keeps in a browser to and from JSON, and uses a wallet on it. It suits every release.
globalThis.stores = {
  async values(mode) {
    await (await import("/wallet/noterelay.js")).browserStore(); // which makes the database
    const db = await this.result(indexedDB.open("noterelay"));
    return db.transaction("values", mode).objectStore("values");
  },

  result: (request) =>
    new Promise((resolve, reject) => {
      request.onsuccess = () => resolve(request.result);
      request.onerror = () => reject(request.error);
    }),

  async dump() {
    const values = await this.values("readonly");
    const [names, all] = await Promise.all([this.result(values.getAllKeys()), this.result(values.getAll())]);
    const tagged = (_, value) => {
      if (typeof value === "bigint") return { $bigint: String(value) };
      if (value instanceof Uint8Array) return { $bytes: btoa(String.fromCharCode(...value)) };
      if (value instanceof ArrayBuffer) return { $buffer: new Uint8Array(value) };
      if (value instanceof Map) return { $map: [...value] };
      if (value instanceof Object && ![Object, Array].includes(value.constructor)) throw new Error(`cannot dump ${value}`);
      return value;
    };
    return JSON.stringify({ values: names.map((name, i) => [name, all[i]]), local: { ...localStorage } }, tagged, 1);
  },

  async restore(json, version = 1) {
    const { values, local } = JSON.parse(json, (_, value) => {
      if (value?.$bigint !== undefined) return BigInt(value.$bigint);
      if (value?.$bytes !== undefined) return Uint8Array.from(atob(value.$bytes), (c) => c.charCodeAt(0));
      if (value?.$buffer !== undefined) return value.$buffer.buffer;
      return value?.$map !== undefined ? new Map(value.$map) : value;
    });
    Object.assign(localStorage, local);
    // As the released pages made it, since a later page may upgrade the database when it opens it.
    await this.result(indexedDB.deleteDatabase("noterelay"));
    const opening = indexedDB.open("noterelay", version);
    opening.onupgradeneeded = () => opening.result.createObjectStore("values");
    const db = await this.result(opening);
    const store = db.transaction("values", "readwrite").objectStore("values");
    await Promise.all(values.map(([name, value]) => this.result(store.put(value, name))));
    db.close();
  },

  async use(token, secret, task) {
    const { Key, Network, Wallet, browserStore, fromText } = await import("/wallet/noterelay.js");
    const wallet = new Wallet({ network: await Network.fetch("/network.json"), token, key: Key.parse(secret), store: await browserStore() });
    try {
      return await task(wallet, fromText);
    } finally {
      wallet.close();
    }
  },

  collect(token, secret) {
    return this.use(token, secret, async (wallet) => (await wallet.collect()).outcome);
  },

  fate(token, secret, id) {
    return this.use(token, secret, async (wallet) => (await wallet.fate((await wallet.sent()).find((sent) => sent.id === id))).state);
  },

  pay(token, secret, id, to, amount) {
    return this.use(token, secret, async (wallet, fromText) => {
      const sent = await wallet.pay(id, { to, asset: "USD", amount: BigInt(amount), memo: fromText(id) });
      return { outcome: sent.outcome, note_id: sent.noteID };
    });
  },
};
