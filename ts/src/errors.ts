/** Why input was rejected. The shared test vectors name these classes. */
export type FailureClass =
  | "malformed"
  | "checksum"
  | "unusable_address"
  | "wrong_network"
  | "wrong_holder"
  | "wrong_id"
  | "unreadable"
  | "bad_content"
  | "forged"
  | "not_payer"
  | "bad_path"
  | "too_few_signers"
  | "bad_signer"
  | "bad_signature"
  | "bad_epochs"
  | "broken_chain"
  | "bad_change"
  | "wrong_sub_root"
  | "bad_payment"
  | "bad_trade"
  | "overdraft"
  | "id_reused"
  | "paid_since"
  | "unknown_id"
  | "unknown_words"
  | "desk_key"
  | "no_policy"
  | "other_payment"
  | "other_treasury"
  | "unlisted_treasury"
  | "name_the_source"
  | "bad_reply";

/** Input, from the caller or from an operator, that breaks a rule. */
export class Rejected extends Error {
  override name = "Rejected";
  constructor(
    readonly failure: FailureClass,
    message: string,
  ) {
    super(message);
  }
}

export function check(holds: unknown, failure: FailureClass, message: string): asserts holds {
  if (!holds) throw new Rejected(failure, message);
}

/** Runs a library call, and gives whatever it throws a class. */
export function rejectAs<T>(failure: FailureClass, message: string, run: () => T): T {
  try {
    return run();
  } catch {
    throw new Rejected(failure, message);
  }
}

/** Returns nothing in place of a Rejected. */
export function unlessRejected<T>(task: Promise<T>): Promise<T | undefined> {
  return task.catch((error: unknown) => {
    if (error instanceof Rejected) return undefined;
    throw error;
  });
}

export const messageOf = (error: unknown): string => (error instanceof Error ? error.message || error.name : String(error));
