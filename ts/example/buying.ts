// The form that buys at a desk's price. Each look costs a teller two notes, so it asks only when its user does something.
import { buys, formatAddress, isOffer, parseAddress, parseOffer, type OfferLink, type Take } from "../src/index.js";
import { reviewAndMake } from "./dealing.js";
import { field, find, make, onSubmit, say, tell } from "./dom.js";
import { dropOffer, holdOffer, linkedOffer } from "./links.js";
import { decimal, formatMoney, formatPrice, parseAmount, unitOf } from "./money.js";
import { nameOf } from "./names.js";
import type { Session } from "./session.js";
import { chosenTreasury } from "./source.js";
import { when, whyFailed } from "./words.js";

const notice = "#buying .notice";

/** Returns the least that buys so much. */
const costOf = ({ give, want }: OfferLink, amount: bigint) => (amount * want + give - 1n) / give;

/** Returns what buys all of an offer, or as near to all as the units allow. */
function costOfAll(offer: OfferLink): bigint {
  const cost = costOf(offer, offer.amount);
  return buys(offer, cost) > offer.amount ? cost - 1n : cost;
}

/** Returns whose offers to show, and only which one if a link names it. */
function readWanted(): Partial<Pick<OfferLink, "maker" | "treasury" | "ref">> {
  const text = field("offer-link").value.trim();
  if (isOffer(text)) return parseOffer(text);
  try {
    return { maker: text ? formatAddress(parseAddress(text)) : field("dealer").value };
  } catch (error) {
    throw new Error("That is neither the link of an offer nor an address. Copy it again, and paste all of it.", { cause: error });
  }
}

function readTake(offer: OfferLink): Take & { least: bigint } {
  const amount = parseAmount(field("spend").value, offer.for);
  const [gets, all] = [buys(offer, amount), formatMoney(offer.amount, offer.asset)];
  const most = formatMoney(costOfAll(offer), offer.for);
  if (gets === 0n) throw new Error(`That is too little to buy any. Pay at least ${formatMoney(costOf(offer, 1n), offer.for)}.`);
  if (offer.whole && gets !== offer.amount) throw new Error(`This offer is only for all of its ${all}, which costs ${most}.`);
  if (gets > offer.amount) throw new Error(`This offer has only ${all} for one trade. Pay at most ${most}.`);
  const slack = BigInt(field("slack").value); // in ten-thousandths
  return { offer, amount, least: gets - (gets * slack) / 10_000n };
}

function choiceOf(offer: OfferLink, checked: boolean): HTMLElement {
  const limit = `${offer.whole ? "Only all" : "Up to"} ${formatMoney(offer.amount, offer.asset)}`;
  const words = make("span", {});
  words.append(
    make("b", { textContent: `Buy ${offer.asset} with ${offer.for}` }),
    make("div", { textContent: formatPrice(offer) }),
    make("span", { className: "hint", textContent: `${limit} · until ${when(offer.until)}` }),
  );
  const label = make("label", { className: "choice" });
  label.append(Object.assign(make("input", {}), { type: "radio", name: "price", value: offer.ref, checked }), words);
  return label;
}

/** Returns what opens the offer in the page's own address, if there is one. */
export function wireBuying(session: Session): () => void {
  const card = find<HTMLDetailsElement>("#buy");
  let [offers, looks] = [[] as OfferLink[], 0];
  const chosen = () => offers.find(({ ref }) => ref === document.querySelector<HTMLInputElement>("#prices :checked")?.value);

  const showPurchase = () => {
    const offer = chosen();
    find("#purchase").hidden = !offer;
    if (!offer) return;
    if (find("#spend-unit").textContent !== unitOf(offer.for)) field("spend").value = ""; // it was typed in another asset
    say("#spend-unit", unitOf(offer.for));
    if (offer.whole) field("spend").value = decimal(costOfAll(offer), offer.for);
    try {
      say("#estimate", `You get at least ${formatMoney(readTake(offer).least, offer.asset)}`);
    } catch {
      say("#estimate", ""); // the amount may be half typed, and the button says what is wrong with it
    }
  };

  const showPrices = (found: OfferLink[], state: string, choice?: string) => {
    offers = found;
    const isChosen = ({ ref }: OfferLink) => (choice ? ref === choice : found.length === 1);
    if (choice && !found.some(isChosen)) field("spend").value = ""; // it was meant for the one that has ended
    find("#prices").replaceChildren(...found.map((offer) => choiceOf(offer, isChosen(offer))));
    say("#prices-state", state);
    find("#prices-state").classList.remove("refused");
    showPurchase();
  };

  /** A link's own price may be old or forged, so it too shows only what the teller says. */
  const askPrices = async () => {
    const [look, choice] = [++looks, chosen()?.ref];
    try {
      const { maker, treasury = chosenTreasury(), ref } = readWanted();
      if (!maker) return showPrices([], "Paste a link or an address, to see prices.");
      if (maker === session.wallet.address) return showPrices([], "That is this wallet's own. Look under “Your own offers”.");
      showPrices([], "Asking for prices…");
      const found = (await session.wallet.offers(maker, treasury)).filter((offer) => !ref || offer.ref === ref);
      const none = ref
        ? "This offer has ended, is sold out at your teller, or is not for you. A wallet can buy only from a desk."
        : `${nameOf(maker)} has no offers for you now.`;
      const asOf = `Prices of ${nameOf(maker)}, as of ${new Date(session.wallet.now()).toLocaleTimeString(undefined, { timeStyle: "short" })}`;
      if (look === looks) showPrices(found, found.length > 0 ? asOf : none, choice);
    } catch (error) {
      if (look !== looks) return;
      showPrices([], whyFailed(error));
      find("#prices-state").classList.add("refused");
    }
  };
  const askAnew = () => {
    tell(notice, "");
    void askPrices();
  };

  onSubmit("#buying", async () => {
    const offer = chosen();
    if (!offer) return askPrices();
    const take = readTake(offer);
    const proposal = {
      title: `Buy ${offer.asset} from ${nameOf(offer.maker)}?`,
      gives: { label: "You pay at most", asset: offer.for, amount: take.amount },
      gets: { label: "You get at least", asset: offer.asset, amount: take.least },
      price: `At the price shown, ${formatPrice(offer)}.`,
      party: offer.maker,
      promise: "Both happen together. If you would get less, nothing is traded, and you keep your money. A trade cannot be undone.",
      treasury: offer.treasury,
    };
    const traded = await reviewAndMake(session, "#buying", proposal, (seen) => session.wallet.take(undefined, take, seen));
    if (!traded) return;
    const { outcome, obstacle } = traded;
    dropOffer();
    if (outcome !== "refused") field("spend").value = "";
    showPurchase();
    if (outcome !== "in_doubt" && obstacle !== "no_answer" && obstacle !== "busy") await askPrices();
  });

  let pause: ReturnType<typeof setTimeout> | undefined;
  field("offer-link").oninput = () => {
    looks++;
    dropOffer();
    if (field("offer-link").value.trim()) field("dealer").value = "";
    showPrices([], "");
    clearTimeout(pause);
    pause = setTimeout(askAnew, 400);
  };
  field("dealer").onchange = () => {
    dropOffer();
    field("offer-link").value = "";
    askAnew();
  };
  find("#buying fieldset").oninput = showPurchase;
  find("#ask-prices").onclick = askAnew;
  card.ontoggle = () => card.open && askAnew();

  return () => {
    const link = linkedOffer();
    if (!link) return;
    find<HTMLDialogElement>("#deal").close(); // as "Go back" does
    field("offer-link").value = link;
    field("dealer").value = "";
    holdOffer(link);
    if (card.open) askAnew();
    card.open = true;
    card.scrollIntoView();
  };
}
