// Reads HTTP answers piece by piece, so that a slow line that makes progress is never given up.
import { concatBytes } from "@noble/hashes/utils.js";

/** How long an answer may bring nothing. A long line needs several round trips for its first byte. */
export const longestSilenceMs = 30_000;

export type Fetch = (url: string, init: RequestInit) => Promise<Response>;

/** Returns a response's status, and its body as that comes. It ends with an error once nothing has come for long. */
export async function stream(send: Fetch, url: string, init: RequestInit, silenceMs = longestSilenceMs) {
  const silence = new AbortController();
  init.signal?.addEventListener("abort", () => silence.abort(init.signal?.reason));
  init.signal?.throwIfAborted();
  async function patiently<T>(step: Promise<T>): Promise<T> {
    const timer = setTimeout(() => silence.abort(new DOMException("it does not answer", "TimeoutError")), silenceMs);
    return step.finally(() => clearTimeout(timer));
  }
  const { status, body } = await patiently(send(url, { ...init, signal: silence.signal }));
  async function* pieces(): AsyncGenerator<Uint8Array> {
    const reader = body?.getReader();
    try {
      for (let next; reader && !(next = await patiently(reader.read())).done;) yield next.value;
    } finally {
      reader?.cancel().catch(() => undefined);
    }
  }
  return { status, pieces: pieces() };
}

/** Returns all of a body, or its start if it is longer than that of any node. */
export async function whole(pieces: AsyncIterable<Uint8Array>, most = 4 * 2 ** 20): Promise<Uint8Array> {
  let all: Uint8Array = new Uint8Array();
  for await (const piece of pieces) if ((all = concatBytes(all, piece)).length > most) break;
  return all;
}

export async function fetchText(url: string | URL, send: Fetch = fetch, init: RequestInit = {}): Promise<{ status: number; text: string }> {
  const { status, pieces } = await stream(send, String(url), init);
  return { status, text: new TextDecoder().decode(await whole(pieces)) };
}
