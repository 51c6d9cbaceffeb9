import { openDB, type IDBPDatabase, type IDBPObjectStore } from "idb";

/** Where a wallet keeps what it must not forget. Values are whatever `structuredClone` copies. */
export interface Store {
  get(name: string): Promise<unknown>;
  /** Resolves once the value would survive a crash. */
  put(name: string, value: unknown): Promise<void>;
  delete(name: string): Promise<void>;
  /** Returns the values whose names start with a prefix. */
  list(prefix: string): Promise<unknown[]>;
  /** Runs a task while nobody else who uses the store runs one of this name. */
  exclusive<T>(name: string, task: () => Promise<T>): Promise<T>;
}

/** Returns a `put` whose calls share a write, and so a sync, if they come while another is under way. */
function inGroups(write: (entries: [string, unknown][]) => Promise<void>): Store["put"] {
  const waiting: [string, unknown][] = [];
  let last = Promise.resolve();
  const writeWaiting = () => write(waiting.splice(0));
  return (name, value) => {
    if (waiting.push([name, structuredClone(value)]) === 1) last = last.then(writeWaiting, writeWaiting);
    return last;
  };
}

/** It rises whenever a release stores something that the one before would misread. IndexedDB then shuts that one out. */
const FORMAT = 3;

function openFenced(database: string, terminated: () => void): Promise<IDBPDatabase> {
  return new Promise((resolve, reject) => {
    const opening = openDB(database, FORMAT, {
      upgrade(db, from, _, transaction) {
        transaction.done.catch(() => {}); // the opening fails too, and reports it
        if (from === 0) db.createObjectStore("values");
      },
      blocked: () =>
        reject(new Error("Another tab has this wallet open with an earlier release of noterelay. Close that tab, and reload this one.")),
      blocking: () => void opening.then((db) => db.close()), // for a newer release in another tab
      terminated,
    });
    opening.then(resolve, (error: DOMException) =>
      reject(
        error.name === "VersionError"
          ? new Error("A newer release of noterelay has used this browser's wallet. Reload the page to get it.")
          : error,
      ),
    );
  });
}

type Values = IDBPObjectStore<unknown, ["values"], "values", "readwrite">;

/** A store in IndexedDB, which an origin's tabs share safely. It asks the browser not to evict it when space runs low. */
export async function browserStore(database = "noterelay"): Promise<Store> {
  // Chrome may never end a transaction that was committing when it closed the database.
  const underWay = new Set<(error: Error) => void>();
  const failAll = () => underWay.forEach((fail) => fail(new DOMException("The browser has closed the wallet's database.", "AbortError")));
  let db = await openFenced(database, failAll);
  let reopening: Promise<unknown> | undefined;
  // Some browsers ask the user, who may never answer. Workers cannot ask.
  if ("persist" in navigator.storage) void navigator.storage.persist();
  const begin = (mode: "readonly" | "readwrite") => db.transaction("values", mode, { durability: "strict" }); // the default does not sync
  const reopen = async () => void (db = await openFenced(database, failAll).finally(() => (reopening = undefined)));
  // A transaction that commits by itself first waits for its tab to take the results, and a frozen tab would hold up all the others.
  async function transact<T>(mode: "readonly" | "readwrite", ask: (values: Values) => Promise<T>): Promise<T> {
    let transaction;
    try {
      transaction = begin(mode);
    } catch {
      // A browser may close a database under its page, as when it clears the site's data or restarts its storage.
      await (reopening ??= reopen());
      transaction = begin(mode);
    }
    const values = transaction.store as Values;
    const results = Promise.all([ask(values), transaction.done]);
    transaction.commit();
    return new Promise((resolve, reject) => {
      underWay.add(reject);
      void results.then(([result]) => resolve(result), reject).finally(() => underWay.delete(reject));
    });
  }
  return {
    get: (name) => transact("readonly", (values) => values.get(name)),
    put: inGroups(async (entries) => {
      await transact("readwrite", (values) => Promise.all(entries.map(([name, value]) => values.put(value, name))));
    }),
    delete: (name) => transact("readwrite", (values) => values.delete(name)),
    list: (prefix) => transact("readonly", (values) => values.getAll(IDBKeyRange.bound(prefix, prefix + "\uffff"))),
    exclusive: async (name, task) => await navigator.locks.request(`${database}/${name}`, task),
  };
}

/** A store that ends with the process. It forgets the history and what is in doubt, but the operators remember each id. */
export function memoryStore(): Store {
  const values = new Map<string, unknown>();
  const turns = new Map<string, Promise<unknown>>();
  return {
    get: (name) => Promise.resolve(structuredClone(values.get(name))),
    put: (name, value) => Promise.resolve(void values.set(name, structuredClone(value))),
    delete: (name) => Promise.resolve(void values.delete(name)),
    list: (prefix) => Promise.resolve([...values].filter(([name]) => name.startsWith(prefix)).map(([, value]) => structuredClone(value))),
    exclusive(name, task) {
      const turn = (turns.get(name) ?? Promise.resolve()).then(task, task);
      turns.set(name, turn);
      return turn.finally(() => turns.get(name) === turn && turns.delete(name));
    },
  };
}

/** The part of a store under a prefix. */
export function within(store: Store, prefix: string): Store {
  return {
    get: (name) => store.get(prefix + name),
    put: (name, value) => store.put(prefix + name, value),
    delete: (name) => store.delete(prefix + name),
    list: (name) => store.list(prefix + name),
    exclusive: (name, task) => store.exclusive(prefix + name, task),
  };
}
