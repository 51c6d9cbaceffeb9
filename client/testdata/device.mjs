// A second device for a Go test's wallets, with the committed bundle. It answers each line of JSON with one.
import { createInterface } from "node:readline";
import { Key, memoryStore, Network, parseOffer, parseRequest, Rejected, Wallet } from "../../ts/wallet/noterelay.js";

const network = await Network.fetch(process.argv[2]);
const [token, store, wallets] = [process.argv[3], memoryStore(), new Map()];

const flagged = ({ kind, amount, beforeRecovery }) => `${kind} ${amount}${beforeRecovery ? " before recovery" : ""}`;

const dealt = ({ id, outcome, reason, obstacle, offer, got, released, tradeID }) => ({ id, outcome, reason, obstacle, link: offer?.link, got: got ?? released, tradeID });

const calls = {
  offer: async (wallet, { id, amount, want, ...terms }) => dealt(await wallet.offer(id, { ...terms, amount: BigInt(amount), want: BigInt(want) })),
  take: async (wallet, { id, link, amount, least }) => dealt(await wallet.take(id, { offer: parseOffer(link), amount: BigInt(amount), least: BigInt(least ?? 0) })),
  cancel: async (wallet, { id }) => dealt(await wallet.cancel(id)),
  offers: async (wallet, { to }) => ({ entries: (await wallet.offers(to)).map(({ link }) => link) }),
  isProtected: async (wallet) => ({ entries: [String(await wallet.isProtected())] }),
  legs: async (wallet) => ({ entries: (await wallet.statement()).entries.map(({ kind, amount, asset, tradeID = "" }) => `${kind} ${amount} ${asset} ${tradeID}`.trim()) }),
  // Leaves deals in doubt in the store, as a wallet does that can reach nobody.
  async offline(_, { seed, steps }) {
    const fetch = () => Promise.reject(new Error("offline"));
    const wallet = new Wallet({ network, token, key: new Key(Buffer.from(seed, "hex")), store, timeoutMs: 100, fetch });
    const entries = [];
    for (const step of steps) entries.push((await calls[step.call](wallet, step)).outcome);
    wallet.close();
    return { entries };
  },
  async settle(wallet, { id }) {
    await wallet.settle(undefined, (deal) => deal.id === id);
    return { entries: (await wallet.deals()).map(({ id, outcome, obstacle = "" }) => `${id.slice(0, 7)} ${outcome} ${obstacle}`.trim()).sort() };
  },
  async collect(wallet) {
    const { outcome, reason, notes } = await wallet.collect();
    return { outcome, reason, credited: notes.filter((note) => !note.discarded && !note.returns).map((note) => note.amount) };
  },
  reopen(wallet, { seed }) {
    wallet.close();
    wallets.delete(seed);
    return Promise.resolve({});
  },
  clear: (wallet) => wallet.clear(),
  pay: (wallet, { id, to, amount, from }) => wallet.pay(id, { to, asset: "USD", amount: BigInt(amount), from }),
  payUnlessPaid: (wallet, { id, to, amount, from }) => wallet.pay(id, { to, asset: "USD", amount: BigInt(amount), from }, 0n),
  payRequest: (wallet, { id }) => wallet.payRequest(parseRequest(network, id)),
  send: (wallet, { id, to, amount }) => wallet.send(id, { to, asset: "USD", amount: BigInt(amount) }),
  recall: (wallet, { id }) => wallet.recall(id),
  async recallPart(wallet, { id, to, amount }) {
    const [via, noteID] = id.split(" ");
    const sent = { to, noteID, parts: [{ via, noteID, amount: BigInt(amount) }] };
    const fates = [(await wallet.fate(sent)).state];
    return { fates, ...(await wallet.recall(sent).catch((error) => ({ rejected: error.message }))) };
  },
  abandoned: async (wallet) => ({ usd: (await wallet.balance()).abandoned?.[0].amount }),
  async balance(wallet) {
    const { balances, mayBeOld, unlisted, unclaimed, treasuries } = await wallet.balance();
    return { usd: balances.get("USD"), mayBeOld, unlisted, unclaimed, treasuries };
  },
  statement: async (wallet) => ({ entries: (await wallet.statement()).entries.map(flagged) }),
  received: async (wallet) => ({ entries: (await wallet.received()).map((note) => flagged({ ...note, kind: "received" })) }),
  async history(wallet) {
    const movements = await wallet.history(0n, (await wallet.balance()).number);
    return { entries: movements.flatMap(({ entries }) => entries.map(({ kind, party, amount, id = "" }) => `${kind} ${party} ${amount} ${id}`)) };
  },
  async fate(wallet, { id }) {
    const sent = (await wallet.sent()).find((sent) => sent.id === id);
    return { fates: (await wallet.fate(sent)).legs.map((leg) => leg.state) };
  },
};

const exactly = (_, value) => (typeof value === "bigint" ? `<${value}>` : value);
for await (const line of createInterface({ input: process.stdin })) {
  const request = JSON.parse(line);
  const { call, seed } = request;
  if (!wallets.has(seed)) wallets.set(seed, new Wallet({ network, token, key: new Key(Buffer.from(seed, "hex")), store, timeoutMs: 60_000 }));
  const answer = await calls[call](wallets.get(seed), request).catch((error) => {
    if (!(error instanceof Rejected)) throw error;
    return { rejected: error.message };
  });
  console.log(JSON.stringify(answer, exactly).replace(/"<(\d+)>"/g, "$1"));
}
for (const wallet of wallets.values()) wallet.close();
