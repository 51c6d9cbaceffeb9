import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { formatAddress, fromText } from "../src/index.js";
import { policyIn, policyOf, withKeyFile } from "../src/policy.js";
import { Ledger, noteFrom } from "./ledger.js";
import { bob } from "./world.js";

test("a key file changes a policy as it does for the commands", () => {
  const shared = readFileSync(new URL("../../internal/cli/session/testdata/key_files.json", import.meta.url), "utf8");
  const policy = (letters: string) => ({
    anyone: letters.startsWith("*"),
    senders: [...letters.replace("*", "")].map(fromText),
    label: "new",
  });
  for (const { name, recorded, removed, file, credited } of JSON.parse(shared) as Record<
    "name" | "recorded" | "removed" | "file" | "credited",
    string
  >[])
    assert.deepEqual(withKeyFile(policy(recorded), policy(removed), policy(file)), policy(credited), name);
});

test("an old key file does not list a removed sender again", async () => {
  const [ledger, sender] = [new Ledger(), formatAddress(bob.address)];
  await ledger.consume([noteFrom(bob, 1n)], { policy: policyOf([sender]) });
  await ledger.consume([], { policy: policyOf([]) });
  await ledger.consume([noteFrom(bob, 20n)], { keyFile: policyIn(`# credit-from: ${sender}`) });
  assert.equal(ledger.dollars, 1n);
});
