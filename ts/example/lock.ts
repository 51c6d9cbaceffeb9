// Keeps a key unlocked in its tab, so that a reload asks nothing, until the tab closes or any tab locks.

/** Each Lock changes this value, which all the tabs share. So even one that slept through it finds out. */
const lastLock = () => localStorage.getItem("locked") ?? "";

export function keepUnlocked(keyFile: string): void {
  sessionStorage.setItem("key", keyFile);
  sessionStorage.setItem("unlockedSince", lastLock());
}

export function unlockedKey(): string | null {
  if ((sessionStorage.getItem("unlockedSince") ?? "") !== lastLock()) sessionStorage.removeItem("key");
  return sessionStorage.getItem("key");
}

/** Locks every tab, and goes back to the first screen. */
export function lock(): void {
  localStorage.setItem("locked", crypto.randomUUID());
  obey();
}

function obey(): void {
  if (unlockedKey() === null) location.reload();
}

/** Call it once a key is unlocked. */
export function obeyLocks(): void {
  addEventListener("storage", obey);
  addEventListener("pageshow", obey); // the Back button revives a page as it was
}
