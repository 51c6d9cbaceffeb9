// What only Node.js has. Import it as "noterelay/node".
import { createHash, randomUUID } from "node:crypto";
import { mkdir, open, readdir, readFile, rename, rm, stat, writeFile } from "node:fs/promises";
import { uptime } from "node:os";
import { dirname, join, resolve } from "node:path";
import { setTimeout as pause } from "node:timers/promises";
import { deserialize, serialize } from "node:v8";
import type { Store } from "./store.js";

/** A name may be too long for a file, and have any character. */
const fileOf = (name: string) => createHash("sha256").update(name, "utf16le").digest("hex");

function unlessGone(error: NodeJS.ErrnoException): undefined {
  if (error.code !== "ENOENT") throw error;
}

/** Makes a file, or a folder's entries, survive a power cut. */
async function sync(path: string, data?: Uint8Array): Promise<void> {
  if (!data && process.platform === "win32") return; // it opens no folder, and its renames are journaled
  const file = await open(path, data ? "wx" : "r", 0o600);
  try {
    if (data) await file.writeFile(data);
    await file.sync();
  } finally {
    await file.close();
  }
}

/** A file in `work` begins with its process's id. It is left over if that has ended, or the id has been given out again since. */
async function isLeftOver(work: string, file: string): Promise<boolean> {
  const pid = parseInt(file);
  const { mtimeMs = 0 } = (await stat(join(work, file)).catch(unlessGone)) ?? {};
  if (mtimeMs < Date.now() - 1000 * (pid === process.pid ? process.uptime() : uptime()) - 50) return true;
  try {
    return !process.kill(pid, 0);
  } catch (error) {
    return (error as NodeJS.ErrnoException).code === "ESRCH";
  }
}

/** Lists the files in `work` with this ending, and deletes those that are left over. */
async function inUse(work: string, ending: string): Promise<string[]> {
  const live = [];
  for (const file of (await readdir(work)).filter((file) => file.endsWith(ending))) {
    if (await isLeftOver(work, file)) await rm(join(work, file), { force: true });
    else live.push(file);
  }
  return live;
}

/** A store in a folder, which it makes if need be. The processes of one machine or container may share it. */
export async function fileStore(folder: string): Promise<Store> {
  const [values, work] = [resolve(folder, "values"), resolve(folder, "work")];
  const first = await mkdir(values, { recursive: true, mode: 0o700 });
  await mkdir(work, { recursive: true, mode: 0o700 });
  for (let made = values; first && made.length >= first.length; made = dirname(made)) await sync(dirname(made));
  await inUse(work, "");
  const names = new Map<string, string>(); // by file
  const ownFile = (ending: string) => `${process.pid}.${randomUUID()}.${ending}`;

  async function read(file: string): Promise<{ name: string; value: unknown } | undefined> {
    const data = await readFile(join(values, file)).catch(unlessGone);
    if (!data) return undefined;
    let entry;
    try {
      entry = structuredClone(deserialize(data)) as { name: string; value: unknown }; // so that no value is a view of the whole file
    } catch (error) {
      throw new Error(`${join(values, file)} is damaged`, { cause: error });
    }
    names.set(file, entry.name);
    return entry;
  }

  // Writes of one name take effect in the order of their calls.
  const writes = new Map<string, Promise<void>>();
  function inOrder(name: string, write: (path: string) => Promise<void>): Promise<void> {
    const run = () => write(join(values, fileOf(name))).then(() => sync(values));
    const done = (writes.get(name) ?? Promise.resolve()).then(run, run);
    writes.set(name, done);
    return done.finally(() => writes.get(name) === done && writes.delete(name));
  }

  return {
    get: async (name) => (await read(fileOf(name)))?.value,
    async put(name, value) {
      const [data, draft] = [serialize({ name, value }), join(work, ownFile("draft"))];
      await inOrder(name, (path) => sync(draft, data).then(() => rename(draft, path)));
    },
    delete: (name) => inOrder(name, (path) => rm(path, { force: true })),
    async list(prefix) {
      const found = [];
      for (const file of await readdir(values)) {
        const entry = names.get(file)?.startsWith(prefix) === false ? undefined : await read(file);
        if (entry?.name.startsWith(prefix)) found.push(entry);
      }
      return found.sort((a, b) => (a.name < b.name ? -1 : 1)).map(({ value }) => value);
    },
    // Each contender leaves a file and then looks for others'. Of two, at least one sees the other, and steps back.
    async exclusive(name, task) {
      const own = ownFile(fileOf(name));
      for (; ; await pause(5 + 45 * Math.random())) {
        await writeFile(join(work, own), "");
        try {
          if ((await inUse(work, fileOf(name))).every((file) => file === own)) return await task();
        } finally {
          await rm(join(work, own), { force: true });
        }
      }
    },
  };
}
