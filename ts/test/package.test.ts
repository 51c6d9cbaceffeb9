// Installs the packed library into a new project, and uses it there.
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readdir, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const here = fileURLToPath(new URL("..", import.meta.url));

const program = `
import { Key, Wallet, formatAddress, type Incoming, type Store } from "noterelay";
import { fileStore } from "noterelay/node";

declare const process: { argv: string[] };
export const watch = (wallet: Wallet): AsyncIterable<Incoming> => wallet.watch();
// @ts-expect-error An amount is a bigint.
export const wrong = (wallet: Wallet) => wallet.pay("id", { to: "", asset: "USD", amount: 1 });

const store: Store = await fileStore("state/wallet");
const name = "a/../" + "long ".repeat(200);
const steps: Record<string, () => Promise<unknown>> = {
  async hold() {
    await store.put(name, { amount: 5n, memo: Uint8Array.of(1, 2), address: formatAddress(Key.generate().address).length });
    await Promise.all([store.put("a/gone", 1), store.delete("a/gone"), store.put("b", 2)]);
    await store.exclusive("count", () => new Promise(() => (console.log("held"), setInterval(() => {}, 1000))));
  },
  async count() {
    const add = () => store.exclusive("count", async () => store.put("count", Number((await store.get("count")) ?? 0) + 1));
    for (let i = 0; i < 5; i++) await Promise.all([add(), add()]);
  },
  read: async () => console.log(await store.list("a/"), await store.get("count"), await store.get("none")),
};
await steps[process.argv[2]]();
`;

test("the package installs with its types, and its store outlasts a kill and is shared by processes", async (t) => {
  const cwd = await mkdtemp(join(tmpdir(), "noterelay-package-"));
  t.after(() => rm(cwd, { recursive: true }));
  const run = async (program: string, ...args: string[]) => (await promisify(execFile)(program, args, { cwd })).stdout;
  await run("npm", "pack", here);
  const [packed = ""] = await readdir(cwd);
  await writeFile(join(cwd, "package.json"), '{ "type": "module" }');
  await writeFile(join(cwd, "app.ts"), program);
  await run("npm", "install", "--offline", "--no-audit", `./${packed}`);
  await run(join(here, "node_modules/.bin/tsc"), "--strict", "--module", "nodenext", "--target", "es2022", "app.ts").catch(
    ({ stdout }: { stdout: string }) => assert.fail(stdout),
  );

  const holder = spawn(process.execPath, ["app.js", "hold"], { cwd, stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => holder.kill());
  await Promise.race([once(holder.stdout, "data"), once(holder, "exit")]);
  assert(holder.kill("SIGKILL"), "it ended by itself");
  await once(holder, "exit");
  await Promise.all([1, 2, 3].map(() => run(process.execPath, "app.js", "count")));
  const read = await run(process.execPath, "app.js", "read");
  assert.equal(read.replace(/\s+/g, " ").trim(), "[ { amount: 5n, memo: Uint8Array(2) [ 1, 2 ], address: 66 } ] 30 undefined");
});
