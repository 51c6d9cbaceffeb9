// Tells a browser that is too old so, before the page makes a wallet that it could not spend from.
// It is a script of its own, in old syntax, since such a browser may not even parse the others.

async function fits(): Promise<boolean> {
  if (!isSecureContext) return true; // the page says what is wrong then
  try {
    await crypto.subtle.generateKey({ name: "X25519" }, false, ["deriveBits"]);
    const hasMethods = "toSorted" in [] && "with" in new Uint8Array() && "timeout" in AbortSignal;
    return hasMethods && "locks" in navigator && "indexedDB" in window && "structuredClone" in window;
  } catch {
    return false;
  }
}

const browserFits = fits();
Object.assign(window, { browserFits });
void browserFits.then((fit) => {
  const notice = document.getElementById("fatal");
  if (fit || !notice) return;
  notice.className += " refused";
  notice.textContent =
    "This browser is too old for the wallet. Update it, or open this page in another. A wallet that is stored here is safe.";
});

export {};
