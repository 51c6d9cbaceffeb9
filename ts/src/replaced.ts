// A direct note is signed by its sender's first key, whichever key sends it. So once a desk has replaced its key,
// no recipient can tell its direct notes from a thief's, and none credits them. Its payments are credited as before.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Waiting } from "./mailbox.js";
import type { Policy } from "./register.js";
import { Unanswered } from "./request.js";

/** An id that no note has. In a lookup it stands for a desk's first key, which counts as consumed once it is replaced. */
const keyInUse = new Uint8Array(32);

/**
 * Marks a page's direct amounts from listed senders that have replaced their keys. With no answer, those wait.
 * `unanswered` remembers such senders from page to page, since each question about one takes a whole timeout.
 */
export function markReplacedKeys(
  page: Waiting[],
  policy: Policy | undefined,
  isConsumed: (mailbox: Uint8Array, note: Uint8Array) => Promise<boolean>,
  unanswered = new Map<string, Unanswered>(),
): Promise<Waiting[]> {
  const listed = new Set(policy?.senders.map(bytesToHex));
  const answers = new Map<string, Promise<boolean>>();
  const mark = async (waiting: Waiting): Promise<Waiting> => {
    const { note, content } = waiting;
    if (note.stamp || content instanceof Error || content.amount === 0n) return waiting;
    const sender = bytesToHex(content.from);
    if (!listed.has(sender)) return waiting;
    const waits = unanswered.get(sender);
    if (waits) return { ...waiting, waits };
    const answer = answers.get(sender) ?? isConsumed(content.from, keyInUse);
    answers.set(sender, answer);
    try {
      return { ...waiting, keyReplaced: await answer };
    } catch (error) {
      if (!(error instanceof Unanswered)) throw error;
      unanswered.set(sender, error);
      return { ...waiting, waits: error };
    }
  };
  return Promise.all(page.map(mark));
}
