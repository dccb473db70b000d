import { BookStream } from "../net/book-stream.js";
import { byId, element, fill, say, tag } from "../ui/dom.js";
import { count, micros, price } from "../ui/format.js";
import { holdUnderPointer } from "../ui/hold.js";
import { isKilled } from "../ui/kills.js";
import { state } from "../ui/table.js";
import { venueClass, venueLabel, venueNames } from "../ui/venues.js";

const LEVELS_SHOWN = 40;
/** Bars are scaled to the levels near the top, so that one large order far away does not flatten them. */
const LEVELS_SCALED = 15;
const HELD_MS = 2000;
const HOLD_CHECK_MS = 250;
const CENT = 10_000;

/** @typedef {import("../net/types.js").Book} Book */
/** @typedef {import("../net/types.js").Level} Level */

/** @param {import("./ticket.js").Ticket} ticket */
export function startBook(ticket) {
  /** @type {Book} */
  let book = { bids: [], asks: [] };
  let whenEmpty = "";
  const held = holdUnderPointer(byId("book"), HELD_MS);

  function draw() {
    const shown = [book.bids, book.asks].map((levels) => levels.slice(0, LEVELS_SHOWN));
    const largest = Math.max(...shown.flatMap((levels) => levels.slice(0, LEVELS_SCALED)).map(({ size }) => size));
    fill(byId("bids"), ...rows(shown[0], "sell", largest, ticket));
    fill(byId("asks"), ...rows(shown[1], "buy", largest, ticket));
    fill(byId("tops"), ...venueNames().map((venue) => top(venue, book)));
    say(byId("book-empty"), shown.flat().length ? "" : whenEmpty);
  }

  /** @param {Book} next @param {string} reasonIfEmpty */
  function show(next, reasonIfEmpty = "No venue shows a price that can be traded.") {
    const [bids, asks] = [next.bids, next.asks].map((levels) => levels.filter(({ venue }) => !isKilled(venue)));
    book = { ...next, bids, asks };
    waiting = undefined;
    whenEmpty = reasonIfEmpty;
    draw();
  }

  /** @type {Book | undefined} the newest book, while the pointer holds an older one on show */
  let waiting;
  function showUnlessHeld() {
    if (held() && book.bids.length + book.asks.length > 0) return;
    if (waiting) show(waiting);
  }
  setInterval(showUnlessHeld, HOLD_CHECK_MS);

  const stream = new BookStream({
    panel: byId("book"),
    // Deeper than what is shown, so that it has each venue's best prices.
    query: () => ({ contracts: ticket.contract.name, outcome: ticket.value("outcome"), depth: "100" }),
    show: (next) => {
      waiting = next;
      showUnlessHeld();
    },
    refused: (detail) => show({ bids: [], asks: [] }, detail),
  });

  ticket.addEventListener("market", () => {
    const { name, title } = ticket.contract;
    say(byId("book-name"), name ? `${name} ${ticket.value("outcome").toUpperCase()}` : "Book");
    say(byId("book-title"), title);
    show({ bids: [], asks: [] }, name ? "" : "No contract is open. Type one's whole name, or pick it from the list.");
    stream.restart();
  });
  ticket.addEventListener("change", draw);
}

/**
 * @param {Level[]} levels
 * @param {"buy" | "sell"} taker the side that would trade with them
 * @param {number} largest
 * @param {import("./ticket.js").Ticket} ticket
 */
function rows(levels, taker, largest, ticket) {
  const sign = taker === "buy" ? 1 : -1;
  const limit = ticket.value("side") === taker ? ticket.limit() : "";
  let total = 0;
  return levels.map((level) => {
    total += level.size;
    const bar = tag(`span.depth.${venueClass(level.venue)}`);
    bar.style.width = `${100 * Math.sqrt(Math.min(1, level.size / largest))}%`;
    const cells = [
      element("td.number.net", { title: level.netPrice }, price(level.netPrice)),
      tag("td.number.faint", price(level.price)),
      tag("td.number", bar, count(level.size) + (level.own ? ` (${count(level.own)} own)` : "")),
      tag("td.number.faint.total", count(total)),
      tag("td", venueLabel(level.venue)),
    ];
    const within = limit && sign * (micros(limit) - micros(level.netPrice)) >= 0;
    const row = tag(within ? "tr.within" : "tr", ...(taker === "buy" ? cells : cells.reverse()));
    const reaching = limitReaching(level, sign);
    row.dataset.aim = `${taker} at ${reaching}`;
    row.dataset.aimKind = taker;
    row.addEventListener("missed", () => {
      ticket.begin(taker, "");
      say(byId("ticket-problem"), "That price had just moved, so there is no limit. Click one again, or type it.");
    });
    // On the press, because the row may have been redrawn by the time of the release.
    row.addEventListener("mousedown", (event) => {
      event.preventDefault();
      ticket.begin(taker, reaching);
    });
    return row;
  });
}

/**
 * The net price, rounded outward to a cent: a venue is used only if a one-contract fill, whose fee may round up to a
 * whole cent, is within the limit.
 * @param {Level} level
 * @param {number} sign 1 for a buyer, -1 for a seller
 */
function limitReaching(level, sign) {
  const cents = sign * Math.ceil((sign * micros(level.netPrice)) / CENT);
  return (Math.max(0, Math.min(100, cents)) / 100).toFixed(2);
}

/** @param {Book} book @param {string} venue */
const haltedIn = ({ listings = [] }, venue) => listings.some((listing) => listing.venue === venue && listing.halted);

/** One venue's best net bid and ask. @param {string} venue @param {Book} book */
function top(venue, book) {
  const [bid, ask] = [book.bids, book.asks].map((levels) => {
    const best = levels.find((level) => level.venue === venue);
    return tag(best && best === levels[0] ? "b" : "span.faint", price(best?.netPrice));
  });
  const stopped = isKilled(venue) ? "Killed" : haltedIn(book, venue) && "Halted";
  const prices = stopped ? [state("bad", stopped)] : [bid, " ", ask];
  return tag("li", venueLabel(venue), tag("div", ...prices));
}
