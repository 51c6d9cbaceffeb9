// A service worker, which serves a copy of the page while its operator does not answer. The key is stored under this
// origin, so without the copy one operator's outage would lock its users out of a network that is up.

/** build.js gives a digest of the page's files. A new one makes the browser install this worker again, and so take a new copy. */
declare const RELEASE: string;

// The DOM's types and a worker's cannot share a project.
interface WorkerEvent {
  request: Request;
  clientId: string;
  resultingClientId: string;
  waitUntil(task: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}
const worker = self as unknown as {
  addEventListener(type: string, listener: (event: WorkerEvent) => void): void;
  skipWaiting(): Promise<void>;
};

/** How long the operator has to begin an answer. */
const patienceMs = 3000;
const resolve = (path: string) => new URL(path, location.href).href;
/** These are copied together, since they must be of one release. */
const code = ["./", "page.css", "page.js", "noterelay.js"].map(resolve);
/** These are copied whenever the page reads them. */
const facts = ["../network.json", "../directory.json"].map(resolve);

/** The pages that came from the copy. They do not wait for the operator again, file after file. */
const copied = new Set<string>();

async function fetchAndKeep(url: string): Promise<Response> {
  const response = await fetch(url);
  if (response.status < 500) await (await caches.open(RELEASE)).put(url, response.clone());
  return response;
}

async function install(): Promise<void> {
  await Promise.all([
    (await caches.open(RELEASE)).addAll(code.map((url) => new Request(url, { cache: "no-cache" }))),
    ...facts.map(fetchAndKeep),
  ]);
  await worker.skipWaiting();
}

async function dropEarlierCopies(): Promise<void> {
  for (const name of await caches.keys()) if (name.startsWith("wallet-") && name !== RELEASE) await caches.delete(name);
}

async function answer({ request, clientId, resultingClientId }: WorkerEvent, url: string): Promise<Response> {
  const copy = await caches.match(url, { cacheName: RELEASE });
  if (copy && copied.has(clientId)) return copy;
  const fresh = facts.includes(url) ? fetchAndKeep(url) : fetch(request);
  if (!copy) return fresh;
  const response = await Promise.race([fresh.catch(() => undefined), new Promise<undefined>((late) => setTimeout(late, patienceMs))]);
  if (response && response.status < 500) return response; // a proxy answers for a node that is gone
  if (resultingClientId) copied.add(resultingClientId);
  return copy;
}

worker.addEventListener("install", (event) => event.waitUntil(install()));
worker.addEventListener("activate", (event) => event.waitUntil(dropEarlierCopies()));
worker.addEventListener("fetch", (event) => {
  const url = event.request.url.replace(/(index\.html)?([?#].*)?$/, "");
  if ([...code, ...facts].includes(url)) event.respondWith(answer(event, url));
});
