// Turns the key's statement into rows, for all that this browser's own records lack.
import { fromText, reasonText, refusalFor, triedBy, type Received, type Sent, type StatementEntry } from "../src/index.js";

/** A payment that another page or device has made. */
export type SentElsewhere = Sent & { elsewhere: true; cameBack: StatementEntry["cameBack"] };

const none = new Uint8Array();
/** Why a row adds nothing to the balance. */
export const swept = "it was in the balance before";
const byAnother = "only the page or device that collected it knows why";

/** A refusal may come days after its payment, when a page withdraws that. A drawn ref has the payment's own time. */
const lastTried = (ref: string | undefined, refusedAt = 0) => Math.min(refusedAt, ref ? triedBy(ref) : Infinity);

export function paidElsewhere(entries: StatementEntry[], sent: Sent[]): SentElsewhere[] {
  const names = new Set(sent.flatMap(({ noteID, ref }) => [noteID, ref]));
  // The first release's transitions do not name their payments, so each stored one stands for one of its amount.
  const unmatched = sent.filter(({ direct, ref, outcome }) => !direct && !ref && outcome !== "refused");
  const named = new Set(entries.flatMap(({ noteID }) => noteID ?? []));
  const isKnown = ({ noteID, ref, asset, amount }: StatementEntry) => {
    if (noteID ?? ref) return names.has(noteID ?? ref);
    const at = unmatched.findIndex((paid) => paid.asset === asset && paid.amount === amount && !named.has(paid.noteID ?? ""));
    return at >= 0 && unmatched.splice(at, 1).length > 0;
  };
  return entries
    .filter((entry) => ["paid", "refused"].includes(entry.kind) && !isKnown(entry))
    .map(({ kind, party, reason, cameBack, ...entry }) => {
      const verdict = kind === "paid" ? ({ outcome: "saved" } as const) : refusalFor(reason ?? 0);
      const time = kind === "paid" ? (entry.time ?? 0) : lastTried(entry.ref, entry.time);
      return { id: "", memo: none, ...entry, time, to: party, direct: false, ...verdict, elsewhere: true, cameBack };
    });
}

/** All that has come into an account is listed from the statement, since that needs no collecting. So is what other devices have collected. */
export function allReceived(entries: StatementEntry[], here: Received[]): Received[] {
  const collections = new Set(here.filter(({ outcome }) => outcome === "saved").map(({ number }) => number));
  const payments = new Map(entries.filter(({ kind }) => kind === "paid").map(({ ref, noteID }) => [ref, noteID]));
  const verdicts: Partial<Record<StatementEntry["kind"], Partial<Received>>> = {
    received: {},
    refunded: {},
    taken_back: { takenBack: true },
    swept: { discarded: swept },
    sent_back: { discarded: byAnother, returned: true },
  };
  const listed = entries.flatMap(({ kind, party, reason = 0, memoCut, ...entry }): Received[] => {
    const { treasury, ref, number = 0n } = entry;
    if (!verdicts[kind] || (!treasury && collections.has(number))) return [];
    const memo =
      (memoCut && here.find((note) => note.ref === ref && note.payer === party)?.memo) || (entry.memo ?? fromText(reasonText(reason)));
    const returns = kind === "refunded" ? { returns: payments.get(ref) ?? "an earlier payment", memoUnproved: false } : {};
    return [{ noteID: "", time: 0, direct: false, ...entry, number, from: party, memo, outcome: "saved", ...verdicts[kind], ...returns }];
  });
  return [...here.filter(({ treasury }) => !treasury), ...listed];
}
