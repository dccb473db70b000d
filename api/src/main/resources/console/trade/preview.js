// The split that the ticket would get now, asked for again on each keystroke and as the market moves.

import { reopenWait } from "../banners.js";
import { attempt, get, path } from "../net/api.js";
import { Poll } from "../net/poll.js";
import { routers } from "../net/routers.js";
import { byId, fill, tag } from "../ui/dom.js";
import { count, counted, epochMillis, exactDuration, money, price } from "../ui/format.js";
import { redraw } from "../ui/redraw.js";
import { figures, table } from "../ui/table.js";
import { splitBar, venueLabel } from "../ui/venues.js";
import { passedOverSentence, savingSentence, shortfallSentence, stopSentence } from "./words.js";

/** @typedef {import("../net/types.js").Quote} Quote */
/** @typedef {import("../net/types.js").Terms} Terms */

/** @type {import("../ui/table.js").Column<Quote["children"][number]>[]} */
const COLUMNS = [
  { title: "Venue", cell: (leg) => venueLabel(leg.venue) },
  { title: "Size", style: "number", cell: (leg) => count(leg.size) },
  { title: "Worst price", style: "number", cell: (leg) => price(leg.price) },
  { title: "Fee", style: "number", cell: (leg) => money(leg.fee) },
  { title: "Average net", style: "number", cell: (leg) => price(leg.netPrice) },
];

/** @param {import("./ticket.js").Ticket} ticket */
export function startPreview(ticket) {
  const body = byId("preview-body");
  const poll = new Poll({
    panels: [byId("preview")],
    everyMs: 500,
    load: () => {
      const terms = ticket.terms();
      return terms && Promise.all([attempt("POST", "/v1/quotes", { body: terms }), terms, fateOfRest(terms), mostTraded(terms)]);
    },
    show: ([{ body: quote }, terms, fate, most]) => redraw(body, ...describe(quote, terms, fate, most)),
    refused: (detail) => redraw(body, tag("p.problem", detail)),
  });

  ticket.addEventListener("change", () => {
    if (ticket.mistake()) fill(body, tag("p.problem", ticket.mistake()));
    else if (!ticket.terms()) fill(body, tag("p.empty", "Type a size and a limit, or click a price in the book."));
    // The split for the terms before this keystroke must not pass for this order's.
    else fill(body, tag("p.empty", "Pricing…"));
    poll.restart();
  });
}

/** What would become of so much size that does not fill now. @param {Terms} terms @returns {Promise<(size: number) => string>} */
async function fateOfRest({ contract, timeInForce, workForMs, venues }) {
  if (timeInForce === "ioc") {
    return () => (workForMs ? `wait up to ${exactDuration(workForMs)} for more size` : "be cancelled");
  }
  /** @type {[import("../net/types.js").Book, import("../net/types.js").Me]} */
  const [{ listings = [] }, { kills }] = await Promise.all([get(path`/v1/books/${contract}`), get("/v1/me")]);
  const trading = listings
    .filter(({ venue }) => venues?.includes(venue) ?? true)
    .filter(({ venue }) => !kills.some(({ scope, name }) => scope === "venue" && name === venue))
    .filter(({ state, halted }) => (state === "open" || state === "awaited") && !halted);
  const inContact = trading.filter(({ state, loggedOn }) => state === "open" && loggedOn);
  return (size) => {
    if (inContact.some(({ minSize }) => minSize <= size)) return "rest on a venue";
    if (inContact.length > 0) return "not rest, because no venue in contact rests so small a size";
    const why = trading.length > 0 ? "none of its venues is in contact" : "each of its venues is halted, closed or switched off";
    return `not rest now, because ${why}`;
  };
}

/** A reduce-only order trades no more than its venues hold. @param {Terms} terms */
async function mostTraded({ contract, side, outcome, size = 0, reduceOnly, venues }) {
  if (!reduceOnly) return { size, note: "" };
  const [{ byVenue = {}, openBuy = 0, openSell = 0 } = {}] = (await get("/v1/positions", { contract })).positions;
  const sellsYes = (side === "sell") === (outcome === "yes");
  const held = Object.entries(byVenue)
    .filter(([venue]) => venues?.includes(venue) ?? true)
    .reduce((sum, [, part]) => sum + Math.max(0, sellsYes ? part : -part), 0);
  const others = sellsYes ? openSell : openBuy;
  const note = `Only ${count(held)} can be closed${others > 0 ? ", less what your open orders close" : ""}.`;
  return { size: Math.min(size, held), note: size > held - others ? note : "" };
}

/** @param {Quote} quote @param {Terms} terms @param {(size: number) => string} fateOf @param {{size: number, note: string}} most */
function describe(quote, terms, fateOf, most) {
  if (reopenWait()) return [tag("p.problem", reopenWait())];
  if (terms.stopPrice) return [tag("p.empty", `${stopSentence(terms)} If that is already so, it triggers at once. ${most.note}`)];
  if (terms.sliceMs) {
    const slices = Math.max(1, Math.ceil((epochMillis(terms.expireAt ?? "") - routers.now()) / terms.sliceMs));
    return [tag("p.empty", `It would be released in ${counted(slices, "equal slice")}, the first at once. ${most.note}`)];
  }
  if (terms.postOnly) {
    const at = quote.restsAt ? `, at ${price(quote.restsAt)}` : "";
    return [tag("p.empty", `A post-only order takes nothing. It would ${fateOf(most.size)}${at}. ${most.note}`)];
  }
  const left = terms.amount ? 0 : Math.round(100 * (most.size - quote.filled)) / 100;
  const shown = Math.min(left, terms.displaySize ?? left);
  const fate = fateOf(shown) + (shown < left ? `, ${count(shown)} at a time` : "");
  const passedOver = tag("p.faint", passedOverSentence(quote));
  if (quote.filled === 0)
    return [tag("p.empty", `${shortfallSentence(quote)} The order would ${fate}. ${most.note}`), passedOver];
  return [
    figures([
      ["Fills now", count(quote.filled)],
      ["Average net", price(quote.averageNetPrice)],
      ["Fees", money(quote.fees)],
      [terms.side === "buy" ? "You pay" : "You get", money(quote.total)],
    ]),
    tag("p", savingSentence(quote, "Saves", "Costs"), left > 0 && ` The other ${count(left)} would ${fate}.`, ` ${most.note}`),
    terms.amount && quote.reason ? tag("p", `The rest of the amount would not be spent. ${shortfallSentence(quote)}`) : "",
    splitBar(quote.children, terms.size ?? quote.filled),
    table(COLUMNS, quote.children),
    passedOver,
  ];
}
