// Has the browser keep a copy of the page. worker.ts serves that from then on.

declare const trustedTypes: { createPolicy<T>(name: string, rules: T): T } | undefined;

export function keepACopy(): void {
  const rules = { createScriptURL: (url: string) => url };
  const policy = typeof trustedTypes === "undefined" ? rules : trustedTypes.createPolicy("worker", rules);
  // A private window, or a certificate that the user had to accept, allows no worker. The wallet works without one.
  navigator.serviceWorker?.register(policy.createScriptURL("worker.js")).catch(() => {});
  // A newer release has been copied. It takes over at once, unless the user has begun to open a wallet.
  navigator.serviceWorker?.addEventListener("controllerchange", () => {
    const typed = [...document.querySelectorAll<HTMLInputElement>("#setup input, #setup textarea")].map(({ value }) => value);
    if (typed.length > 0 && typed.join("") === "") location.reload();
  });
}
