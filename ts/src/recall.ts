// Takes back a payment that its payee has not claimed.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { isConsumed, post } from "./direct.js";
import { check } from "./errors.js";
import type { History } from "./history.js";
import { recordOf } from "./keyed.js";
import { formatAddress, parseAddress } from "./keys.js";
import type { Sent } from "./outbox.js";
import { failed, saved, type Obstacle, type Verdict } from "./outcome.js";
import type { Pool } from "./pool.js";
import { TellerSilent, Unanswered } from "./request.js";
import { reasons, reasonText } from "./slips/reasons.js";
import { sealSlip } from "./slips/sealing.js";
import { events } from "./slips/slip.js";
import { namesSource, otherTreasury, refIn } from "./slips/source.js";
import { checkID } from "./spelling.js";
import { checkHeeded, type Tellers } from "./teller.js";

/** A payment from an account, as `pay` or `statement` gives it. */
export type Recallable = Pick<Sent, "to" | "treasury" | "ref">;

/** These say that the credit is undone, and its money is back or on its way. */
export const undone: number[] = [reasons.recalled, reasons.payeeIsDesk];
const obstacles: Record<number, Obstacle> = { [reasons.claimed]: "claimed", [reasons.tooSoon]: "too_soon", [reasons.payeeFull]: "busy" };
const denied = (reason: number): Verdict => ({ outcome: "refused", reason: reasonText(reason), obstacle: obstacles[reason] ?? "claimed" });
const notFromAccount = "only a payment from an account at a teller can be recalled, and this id has made none";

export class Recaller {
  constructor(
    private readonly pool: Pool,
    private readonly tellers: Tellers,
    private readonly history: History,
  ) {}

  async recall(payment: string | Recallable): Promise<Verdict> {
    const { network, key } = this.pool.login;
    try {
      const { to, treasury, ref } = typeof payment === "object" && payment !== null ? payment : await this.#find(payment);
      check(/^[0-9a-f]{64}$/.test(treasury ?? "") && /^[0-9a-f]{32}$/.test(ref ?? ""), "unknown_id", notFromAccount);
      const teller = network.homeOf(key.wallet, hexToBytes(treasury ?? ""));
      check(teller, "other_treasury", otherTreasury);
      const slip = { type: "recall", payer: key.wallet, payee: parseAddress(to), ref: hexToBytes(ref ?? "") } as const;
      // A recovery may have lost an earlier return, so the teller is asked again.
      const isBack = async () =>
        (await this.history.statement()).entries.some(
          (entry) => entry.kind === "refunded" && entry.treasury === treasury && entry.ref === ref && !entry.beforeRecovery,
        );
      if (await isBack()) return saved;

      const earlier = await this.#denials(slip.ref);
      let note = await sealSlip(network, key, teller, slip, undefined, this.pool.now());
      await post(this.pool, note);
      const deadline = performance.now() + this.pool.timeoutMs;
      for (let pauseMs = 25; performance.now() < deadline; pauseMs = Math.min(2 * pauseMs, 1000)) {
        await new Promise((resume) => setTimeout(resume, pauseMs));
        if (await isBack()) return saved;
        const [, reason] = [...(await this.#denials(slip.ref))].find(([note]) => !earlier.has(note)) ?? [];
        if (reason === undefined && pauseMs === 1000 && (await isConsumed(this.pool, teller, note.id))) {
          note = await sealSlip(network, key, teller, slip, undefined, this.pool.now()); // another device may have cleared the answer
          await post(this.pool, note);
        }
        if (reason === undefined) continue;
        return undone.includes(reason) ? saved : denied(reason);
      }
      throw new TellerSilent();
    } catch (error) {
      if (!(error instanceof Unanswered)) throw error;
      return failed(error, true); // an earlier try may have moved the money
    }
  }

  /** A drawn id has the payment's ref, and any other has a record. */
  async #find(id: string): Promise<Recallable> {
    checkID(id);
    if (namesSource(id)) {
      const paid = (await this.history.statement()).entries.find(({ kind, ref }) => kind === "paid" && ref === refIn(id));
      check(paid, "unknown_id", notFromAccount);
      return { ...paid, to: paid.party };
    }
    const record = await recordOf(this.pool, id);
    check(record?.treasury, "unknown_id", notFromAccount);
    const ref = bytesToHex(record.note.subarray(0, 16));
    const isDeal = (await this.history.statement()).entries.some((entry) => entry.ref === ref && ["offered", "gave"].includes(entry.kind));
    check(!isDeal, "unknown_id", "the id is that of an offer or a take. An offer can be cancelled, and a trade is final");
    return { to: formatAddress(record.to), treasury: bytesToHex(record.treasury), ref };
  }

  /** Returns the reasons of the waiting advices that deny this recall, by their notes' ids. It throws if the key was replaced. */
  async #denials(ref: Uint8Array): Promise<Map<string, number>> {
    const { notes } = await this.tellers.waiting();
    for (const { note, slip } of notes) {
      if (this.pool.login.network.isFromHome(note, this.pool.login.key.wallet)) checkHeeded(slip, ref, true);
    }
    return new Map(
      notes.flatMap(({ note, slip, wallet }) => {
        const denies = slip?.type === "advice" && slip.event === events.notRecalled && equalBytes(slip.ref, ref);
        return denies && slip.moved && this.pool.login.network.isFromHome(note, wallet)
          ? [[bytesToHex(note.id), slip.moved.why.reason]]
          : [];
      }),
    );
  }
}
