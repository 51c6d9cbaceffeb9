// The form that makes an offer, and the list of those that are open.
import type { OfferLink } from "../src/index.js";
import { makeDeal, reviewAndMake } from "./dealing.js";
import { copyOnClick, field, find, make, onSubmit, say, show, tell } from "./dom.js";
import { formatMoney, formatPrice, parseAmount } from "./money.js";
import { readAsset } from "./payment.js";
import type { Session } from "./session.js";
import { chosenTreasury } from "./source.js";
import { when, whyFailed } from "./words.js";

const notice = "#selling .notice";
const hourMs = 3600_000;

function itemOf(offer: OfferLink): HTMLElement {
  const [item, buttons] = [make("li", {}), make("div", { className: "buttons" })];
  const copy = Object.assign(make("button", { className: "plain", textContent: "Copy its link" }), { type: "button" });
  copyOnClick(copy, offer.link);
  buttons.append(copy, make("button", { id: `cancel-${offer.ref}`, className: "plain cancel", textContent: "Cancel it" }));
  item.append(
    make("b", { textContent: `${formatMoney(offer.amount, offer.asset)} left to sell` }),
    make("span", {
      className: "hint",
      textContent: `${formatPrice(offer)}${offer.whole ? " · all or none" : ""} · until ${when(offer.until)}`,
    }),
    make("code", { textContent: offer.link }),
    buttons,
  );
  return item;
}

async function makeOffer(session: Session): Promise<void> {
  const [asset, other] = [readAsset(session, "give-asset"), readAsset(session, "want-asset")];
  if (asset === other) throw new Error(`Name two different assets. Both are ${asset}.`);
  const [amount, want] = [parseAmount(field("give").value, asset), parseAmount(field("want").value, other)];
  const [lifeMs, whole, treasury] = [Number(field("life").value) * hourMs, field("whole").checked, chosenTreasury()];
  const proposal = {
    title: "Make this offer?",
    gives: { label: whole ? "You sell" : "You sell up to", asset, amount },
    gets: { label: "For all of it you get", asset: other, amount: want },
    price: `That is ${formatPrice({ asset, give: amount, for: other, want })}.`,
    promise: `The money leaves your balance now. Any desk can buy ${whole ? "all" : "all or part"} of it until ${when(session.wallet.now() + lifeMs)}. What is not sold comes back then, or when you cancel.`,
    treasury,
  };
  const offer = { asset, amount, for: other, want, lifeMs, whole, treasury };
  const made = await reviewAndMake(session, "#selling", proposal, (seen) => session.wallet.offer(undefined, offer, seen));
  if (made && made.outcome !== "refused") field("give").value = field("want").value = "";
}

export function wireSelling(session: Session): void {
  const card = find<HTMLDetailsElement>("#sell");
  let [offers, looks, known] = [[] as OfferLink[], 0, ""];
  const askOffers = async () => {
    const [look, { wallet }] = [++looks, session];
    const told = find(notice).matches(".saved") && session.deals.findLast((deal) => deal.kind === "offer");
    say("#offers-state", "Looking for your open offers…");
    try {
      const { accounts } = session.balances.value ?? (await wallet.balance());
      const found = await Promise.all(accounts.map(({ treasury }) => wallet.offers(wallet.address, treasury)));
      if (look !== looks) return;
      offers = found.flat();
      const hasEnded = told && !offers.some(({ ref }) => ref === told.ref);
      if (hasEnded && find(notice).matches(".saved")) tell(notice, ""); // it says that the offer is open
      show("#offers", offers.map(itemOf));
      say("#offers-state", offers.length > 0 ? "" : "You have no open offers.");
    } catch (error) {
      if (look === looks) say("#offers-state", `This list may be old. ${whyFailed(error)} Close it and open it, to ask again.`);
    }
  };
  card.ontoggle = () => card.open && void askOffers();
  // Whatever changes an offer has a row, so the list needs no polling.
  session.onDeals.add(() => {
    const rows = session.activity.flatMap((entry) => ("dealt" in entry && entry.outcome !== "in_doubt" ? entry.dealt.state : []));
    const changes = rows.filter((state) => ["Offered", "Traded", "Released"].includes(state)).join();
    if (changes !== known && card.open) void askOffers();
    known = changes;
  });
  onSubmit("#selling", () => makeOffer(session));
  onSubmit("#open-offers", async (button) => {
    const offer = offers.find(({ ref }) => button === `cancel-${ref}`);
    if (!offer) return;
    say(notice, "");
    const { outcome } = await makeDeal(session, "#open-offers", () => session.wallet.cancel(offer.link));
    if (outcome === "saved") show("#offers", (offers = offers.filter(({ ref }) => ref !== offer.ref)).map(itemOf));
  });
}
