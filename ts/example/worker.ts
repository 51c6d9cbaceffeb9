// A service worker, which serves the page from a copy. So it opens at once on a slow line, and while its operator or a proxy is down.
// The key is stored under this origin, so without the copy one operator's outage would lock its users out of a network that is up.

/** build.js gives a digest of the page's files. A new one makes the browser install this worker again, and so take a new copy. */
declare const RELEASE: string;
/** And each file's own, so that nothing else that answers in a node's place is ever copied. */
declare const INTEGRITY: Record<string, string>;

// The DOM's types and a worker's cannot share a project.
interface WorkerEvent {
  request: Request;
  clientId: string;
  waitUntil(task: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}
const worker = self as unknown as {
  addEventListener(type: string, listener: (event: WorkerEvent) => void): void;
  skipWaiting(): Promise<void>;
};

/** How long the operator has for a fresh fact, before its copy is used. The fresh one is still kept if it comes later. */
const patienceMs = 3000;
const resolve = (path: string) => new URL(path, location.href).href;
/** These are copied together, since they must be of one release. */
const code = new Map(Object.entries(INTEGRITY).map(([file, integrity]) => [resolve(file.replace("index.html", "./")), integrity]));
/** These are copied whenever the page reads them. Each has a field that no proxy's own answer has. */
const facts = new Map([
  [resolve("../network.json"), "operators"],
  [resolve("../directory.json"), "signatures"],
]);

/** The pages whose operator has failed them. They do not wait for it again. */
const failed = new Set<string>();

/** Returns the answer for a fact, once all of it has come, and whether a node gave it. */
async function fetchAndKeep(url: string): Promise<{ response: Response; isOwn: boolean }> {
  const [response, cache] = [await fetch(url), await caches.open(RELEASE)];
  const body = (await response
    .clone()
    .json()
    .catch(() => undefined)) as Record<string, unknown> | undefined;
  const field = facts.get(url) ?? "";
  // A node with no directory says 204, and a plain file server 404.
  const hasNone = field === "signatures" && (response.status === 204 || (response.status === 404 && !(await cache.match(url))));
  const isOwn = hasNone || (response.ok && body?.[field] !== undefined);
  if (isOwn) await cache.put(url, response.clone()).catch(() => undefined); // as on a full disk
  return { response, isOwn };
}

async function install(): Promise<void> {
  const cache = await caches.open(RELEASE);
  await cache.addAll([...code].map(([url, integrity]) => new Request(url, { cache: "no-cache", integrity })));
  const kept = await Promise.all([...facts.keys()].map(fetchAndKeep));
  if (!kept.every(({ isOwn }) => isOwn)) throw new Error("the operator has stopped answering"); // the earlier copy stays
  await worker.skipWaiting();
}

async function dropEarlierCopies(): Promise<void> {
  for (const name of await caches.keys()) if (name.startsWith("wallet-") && name !== RELEASE) await caches.delete(name);
}

async function answer(event: WorkerEvent, url: string): Promise<Response> {
  const copy = await caches.match(url, { cacheName: RELEASE });
  if (code.has(url)) return copy ?? fetch(event.request);
  if (copy && failed.has(event.clientId)) return copy;
  const fresh = fetchAndKeep(url);
  if (!copy) return (await fresh).response;
  event.waitUntil(fresh.catch(() => undefined));
  const got = await Promise.race([fresh.catch(() => undefined), new Promise<undefined>((late) => setTimeout(late, patienceMs))]);
  if (got?.isOwn) return got.response;
  failed.add(event.clientId);
  return copy;
}

worker.addEventListener("install", (event) => event.waitUntil(install()));
worker.addEventListener("activate", (event) => event.waitUntil(dropEarlierCopies()));
worker.addEventListener("fetch", (event) => {
  const url = event.request.url.replace(/(index\.html)?([?#].*)?$/, "");
  if (code.has(url) || facts.has(url)) event.respondWith(answer(event, url));
});
