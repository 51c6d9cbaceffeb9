// Has the browser keep a copy of the page. worker.ts serves that while the page's operator is down.

declare const trustedTypes: { createPolicy<T>(name: string, rules: T): T } | undefined;

export function keepACopy(): void {
  const rules = { createScriptURL: (url: string) => url };
  const policy = typeof trustedTypes === "undefined" ? rules : trustedTypes.createPolicy("worker", rules);
  // A private window, or a certificate that the user had to accept, allows no worker. The wallet works without one.
  navigator.serviceWorker?.register(policy.createScriptURL("worker.js")).catch(() => {});
}
