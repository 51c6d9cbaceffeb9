// One `web` URL of an operator: it learns the card of the door there, and keeps what each answer tells of that door.
import { equalBytes } from "@noble/curves/utils.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Clock } from "./clock.js";
import { decode } from "./codec.js";
import type { Crowd } from "./crowd.js";
import { askForCard, isSignedBy, readShown, type Card, type Shown } from "./door.js";
import { check } from "./errors.js";
import { fetchText, longestSilenceMs, stream, whole } from "./http.js";
import type { Door, Known } from "./known.js";
import type { Description } from "./network.js";
import { Handovers } from "./seats.js";
import type { Login } from "./visit.js";

/** A door shows a key for an hour, and keeps it for a day. */
const cardLastsMs = 22 * 3_600_000;
/** A browser opens this many, and further requests wait for those. */
const connectionsToAHost = 6;
const asksAtOnce = 4;
const askAgainMs = 2000;
/** The slowest line that counts as making progress. */
export const leastBytesPerMs = 1;

export class Gate {
  readonly url: string;

  constructor(
    web: string,
    readonly operator: number,
    readonly login: Login,
    readonly known: Known,
    readonly clock: Clock,
  ) {
    this.url = web.replace(/^ws/, "http");
  }

  /** The door as it was last heard, if its card can still be used. */
  get door(): Door | undefined {
    const door = this.known.doorAt(this.url);
    const [holder] = this.login.network.seats.tenuresOf(this.operator);
    const isHolders = door?.card.terms.operator === this.operator && door.card.terms.since === holder?.first;
    return isHolders && Math.abs(Date.now() - door.heardAt) < cardLastsMs ? door : undefined;
  }

  /** With no content type and no cookies, a browser sends no preflight. */
  async post(body: Uint8Array, signal: AbortSignal): Promise<AsyncGenerator<Uint8Array>> {
    const init = { method: "POST", body: body.slice(), signal, credentials: "omit", redirect: "error" } as const;
    const { status, pieces } = await stream(this.login.fetch, this.url, init, longestSilenceMs + body.length / leastBytesPerMs);
    if (status === 200) return pieces;
    await whole(pieces, 2 ** 16); // so that the connection serves again
    throw new Error(`its URL answered with status ${status}`);
  }

  /**
   * Asks for the card, again and again until one ask ends. The first stays open, since it may only be on a long line.
   * After a change of network, each connection that the browser has kept swallows one. So if it `mayHaveKept` any, the first few come quickly.
   */
  async ask(patienceMs: number, mayHaveKept: boolean, crowd: Crowd, signal: AbortSignal): Promise<void> {
    const open: AbortController[] = [];
    let [callOff, closed] = [() => {}, () => {}];
    let timer: ReturnType<typeof setTimeout> | undefined;
    signal.throwIfAborted();
    const { shown, sentAt } = await new Promise<{ shown: Shown; sentAt: number }>((resolve, reject) => {
      signal.addEventListener("abort", (closed = () => reject(signal.reason as Error)));
      const send = (asks: number) => {
        if (open.length === asksAtOnce) open.splice(1, 1)[0]?.abort();
        const [ask, sentAt, began] = [new AbortController(), Date.now(), performance.now()];
        open.push(ask);
        this.post(askForCard, ask.signal)
          .then(async (pieces) => {
            resolve({ shown: readShown(await whole(pieces, 512)), sentAt });
            this.known.timed(performance.now() - began);
          })
          .catch((error: Error) => {
            if (ask.signal.aborted) return;
            if (error.name !== "TimeoutError") crowd.excuse();
            reject(error);
          });
        if (mayHaveKept && asks <= connectionsToAHost) timer = setTimeout(send, patienceMs, asks + 1);
        else timer = setTimeout(sendInTurn, Math.max(patienceMs, askAgainMs), asks + 1);
      };
      const sendInTurn = (asks: number) => void (callOff = crowd.inTurn(this.operator, () => send(asks)));
      sendInTurn(1);
    }).finally(() => {
      clearTimeout(timer);
      callOff();
      signal.removeEventListener("abort", closed);
      for (const ask of open) ask.abort();
    });
    await this.see(shown, sentAt, signal);
  }

  /** Takes a card, and the door's time when a message arrived that left at `sentAt`. A pass is kept only with its own card. */
  async see({ card, now }: Shown, sentAt: number, signal: AbortSignal, pass?: Door["pass"]): Promise<void> {
    const before = this.door;
    const isKnown = before && equalBytes(before.card.terms.key, card.terms.key);
    if (!isKnown) await this.#verify(card, signal);
    const kept = isKnown ? before : { card, pass: undefined };
    this.known.keep(this.url, { card: kept.card, heardAt: Date.now(), offsetMs: Number(now) - sentAt, pass: pass ?? kept.pass });
  }

  /** The device's own clock may be days off, so only the network's time can expire a card. */
  async #verify(card: Card, signal: AbortSignal): Promise<void> {
    const { network, fetch } = this.login;
    if (card.terms.since > (network.seats.tenuresOf(this.operator)[0]?.first ?? 0)) {
      const { text } = await fetchText(new URL("network.json", this.url), fetch, { signal });
      network.adopt(decode(Handovers, hexToBytes((JSON.parse(text) as Description).handovers ?? "00")));
    }
    check(isSignedBy(network, this.operator, card), "bad_reply", "the node's card is not signed by its operator");
    check(!this.clock.sure || this.clock.now() < 1000 * Number(card.terms.expires), "bad_reply", "the node's card has expired");
  }
}
