// An unlocked key lives only in its tab's memory, until the tab reloads or closes, or any tab locks.
// Browsers write even sessionStorage to the disk, so the key is kept in no storage.

/** Each Lock changes this value, which all the tabs share. So even one that slept through it finds out. */
const lastLock = () => localStorage.getItem("locked") ?? "";

/** Drops the key that an earlier release's page kept for this tab, which the browser would go on saving. */
export function dropStoredKey(): void {
  sessionStorage.removeItem("key");
}

/** Locks every tab, and goes back to the first screen. */
export function lock(): void {
  localStorage.setItem("locked", crypto.randomUUID());
  location.reload();
}

/** Call it once a key is unlocked. */
export function obeyLocks(): void {
  const unlockedSince = lastLock();
  const obey = () => lastLock() !== unlockedSince && location.reload();
  addEventListener("storage", obey);
  addEventListener("pageshow", obey); // the Back button revives a page as it was
}
