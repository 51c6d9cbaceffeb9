// Holds this client to the decisions that the Go client makes about an id.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { StatementEntry } from "../src/history.js";
import { termsMatch } from "../src/keyed.js";
import { cancelAfter, decisionIn } from "../src/verdicts.js";

interface Case {
  name: string;
  want: string;
  kind: StatementEntry["kind"];
  trade?: "taker" | "maker";
  unused?: boolean;
  terms: [number, number];
}

const decide = ({ kind, trade }: Case) => decisionIn({ kind, ...(trade && { trade: { taker: trade === "taker" } }) } as StatementEntry);
const full = (byte: number) => new Uint8Array(32).fill(byte);

const rules: Record<string, (c: Case) => string> = {
  verdict: (c) => {
    const decision = decide(c);
    return decision ? `${decision.outcome} ${decision.kind}` : "none";
  },
  cancel: (c) => {
    const { outcome, reason } = cancelAfter(decide(c), c.unused);
    return reason ? `${outcome}:${reason.split(":").at(-1)}` : outcome;
  },
  terms: ({ terms: [a, b] }) => String(termsMatch(full(a), full(b))),
};

const lists = JSON.parse(readFileSync(new URL("../../testdata/vectors/outcomes.json", import.meta.url), "utf8")) as Record<string, Case[]>;
assert.deepEqual(Object.keys(lists), Object.keys(rules));

for (const [list, rule] of Object.entries(rules)) {
  for (const c of lists[list] ?? []) test(`${list}: ${c.name}`, () => assert.equal(rule(c), c.want));
}
