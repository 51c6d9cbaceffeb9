// Operators cannot see who sends a direct note, and a desk's thief can still sign as its address. So the recipient asks whether
// the key that signed still acts for the sender. Payments need no question, since only the present key can commit one.
import { bytesToHex } from "@noble/hashes/utils.js";
import { formatAddress } from "./keys.js";
import type { Waiting } from "./opening.js";
import type { Policy } from "./register.js";
import { Unanswered } from "./request.js";
import { reasons } from "./slips/reasons.js";
import { why } from "./slips/slip.js";

const mayBeAThiefs = "the sender has replaced its key, so a direct note in its name may be a thief's";

const questionsAtOnce = 32;

/** An id that no note has. In a lookup it counts as consumed unless this signer, or with none the first key, acts for the desk. */
function signerInUse(signer: Uint8Array | undefined): Uint8Array {
  const id = new Uint8Array(32);
  if (signer) id.set(signer.subarray(16), 16);
  return id;
}

/**
 * Marks a page's direct notes that a replaced key has signed. With no answer, they wait.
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
  const turns: Promise<unknown>[] = [];
  const ask = (sender: Uint8Array, id: Uint8Array): Promise<boolean> => {
    const question = bytesToHex(sender) + bytesToHex(id);
    let answer = answers.get(question);
    if (!answer) {
      const turn = answers.size % questionsAtOnce;
      answer = Promise.resolve(turns[turn]).then(() => isConsumed(sender, id));
      turns[turn] = answer.catch(() => undefined);
      answers.set(question, answer);
    }
    return answer;
  };
  const mark = async (waiting: Waiting): Promise<Waiting> => {
    const { stamp, plain: content } = waiting;
    if (stamp || !content) return waiting;
    const sender = bytesToHex(content.from);
    const isBareAmount = content.amount > 0n && content.memo.length === 0;
    if (isBareAmount && policy?.anyone && !listed.has(sender)) return waiting; // it would take the same from the thief's own address
    const waits = unanswered.get(sender);
    if (waits) return { ...waiting, waits };
    try {
      if (!(await ask(content.from, signerInUse(content.route.countersignature?.signer)))) return waiting;
    } catch (error) {
      if (!(error instanceof Unanswered)) throw error;
      unanswered.set(sender, error);
      return { ...waiting, waits: error };
    }
    // A thief's words must not go with the desk's name. An amount keeps its sender, who is told. A message keeps its memo.
    if (content.amount > 0n) return { ...waiting, refusal: why(reasons.replacedKey), memo: new Uint8Array() };
    return { ...waiting, plain: undefined, unreadable: `${mayBeAThiefs}: ${formatAddress(content.from)}` };
  };
  return Promise.all(page.map(mark));
}
