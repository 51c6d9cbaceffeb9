// Lets a test lose a page's visits, or their answers. Visits are sealed, so it reads them as the browser encrypts them.
//
// Set `tap.visit` to a function of a visit's frame of requests and `{ send, lost }`, which returns what `fetch` would.
// `send()` delivers the visit, and `lost()` is an answer that never comes. `tap.replies` replaces what each door says after its greeting.
globalThis.tap ??= (() => {
  const tap = { visit: undefined, replies: undefined };
  const [{ encrypt, decrypt }, { fetch }] = [SubtleCrypto.prototype, globalThis];
  const plaintexts = new Map(); // by their tags
  const tagOf = (sealed) => new Uint8Array(sealed).slice(-16).join();
  SubtleCrypto.prototype.encrypt = async function (how, key, plain) {
    const sealed = await encrypt.call(this, how, key, plain);
    plaintexts.set(tagOf(sealed), new Uint8Array(plain));
    return sealed;
  };
  const greeted = new WeakSet();
  SubtleCrypto.prototype.decrypt = async function (how, key, sealed) {
    const plain = new Uint8Array(await decrypt.call(this, how, key, sealed));
    const isGreeting = !greeted.has(key) && plain[0] === 0 && plain[1] === 0;
    greeted.add(key);
    if (!tap.replies || !isGreeting) return plain.buffer;
    return Uint8Array.of(...plain.subarray(0, 4 + 256 * plain[2] + plain[3]), 0, 0, 0, tap.replies.length, ...tap.replies).buffer;
  };
  tap.frameOf = (body) => plaintexts.get(tagOf(body))?.subarray(4, -5);
  globalThis.fetch = (url, init) => {
    const frame = init?.method === "POST" && tap.frameOf(init.body);
    if (!frame || !tap.visit) return fetch(url, init);
    const lost = () => new Promise((_, reject) => init.signal.addEventListener("abort", () => reject(init.signal.reason)));
    return tap.visit(frame, { send: () => fetch(url, { ...init, signal: undefined }), lost });
  };
  // A write is a request with no key and tag 2, or a key and tag 5. The requests after the Follow have the ids 1, 2, …
  tap.isWrite = (frame) => {
    const writes = (key) => (frame[key] === 0 && frame[key + 1] === 2) || (frame[key] === 1 && frame[key + 97] === 5);
    const first = 14;
    const later = (id) => frame.some((byte, at) => at > first && byte === id && writes(at + 1) && frame.length - at > 200);
    return writes(first + 1) || Array.from({ length: frame[0] - 2 }, (_, i) => i + 2).some(later);
  };
  // A fetch that waits travels alone, and its flags come last.
  tap.isWatch = (frame) => frame[0] === 2 && frame[15] === 1 && frame[112] === 3 && frame.at(-4) === 0x80 && frame.at(-1) === 1;
  return tap;
})();
