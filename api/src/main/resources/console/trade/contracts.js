// The router does the searching, so the page never holds the whole list of contracts. Only the trader opens a contract.
// A search closes the open one at once, so an order can never go to it while the answer is on its way.

import { get } from "../net/api.js";
import { Poll } from "../net/poll.js";
import { byId, element, inputById, say, tag } from "../ui/dom.js";
import { count, counted } from "../ui/format.js";
import { LongList } from "../ui/long-list.js";

const SHOWN_MAX = 200;

/** @typedef {import("../net/types.js").Contract} Contract */

/** @param {import("./ticket.js").Ticket} ticket */
export function startContracts(ticket) {
  const search = inputById("contract-search");
  const wanted = () => search.value.trim();
  /** @type {Contract[]} */
  let found = [];
  /** @type {string | null} the search that the list on show answers */
  let foundFor = null;
  /** @type {"named" | "entered" | "nothing"} what to open when the search is answered */
  let awaited = "nothing";

  /** @type {LongList<Contract>} */
  const list = new LongList({
    viewport: byId("contract-rows"),
    key: ({ name }) => name,
    row: ({ name, title }) => element("div.row", { role: "option", title }, tag("b", name), tag("span.faint", title)),
    onSelect: (contract) => {
      awaited = "nothing";
      ticket.choose(contract);
    },
  });

  function close() {
    awaited = "nothing";
    ticket.close();
  }

  function openAwaited() {
    if (awaited === "nothing" || foundFor !== wanted()) return;
    const match = matchOf(found, foundFor, awaited === "entered");
    if (!match) return;
    ticket.choose(match, true);
    awaited = "nothing";
  }

  const poll = new Poll({
    panels: [byId("contracts")],
    everyMs: 10_000,
    load: () => get("/v1/contracts", { q: wanted(), limit: String(SHOWN_MAX) }),
    show: (/** @type {{total: number, contracts: Contract[]}} */ { total, contracts }) => {
      found = contracts;
      foundFor = wanted();
      list.show(contracts);
      const all = total === contracts.length;
      say(byId("contract-count"), all ? counted(total, "contract") : `${count(contracts.length)} of ${count(total)}`);
      byId("no-contracts").hidden = total > 0;
      openAwaited();
    },
  });

  search.addEventListener("input", () => {
    awaited = wanted() ? "named" : "nothing";
    ticket.close();
    list.toTop();
    poll.restart();
  });
  // The rows of an earlier search may be replaced at any moment, so nobody can tell which one a key would pick.
  byId("contracts").addEventListener(
    "keydown",
    (event) => {
      const picks = event.target === search ? /^Arrow(Up|Down)$/.test(event.key) : list.movesOn(event);
      if (!picks) return;
      event.stopPropagation();
      if (foundFor === wanted()) return list.onKey(event);
      close();
    },
    { capture: true },
  );
  search.addEventListener("keydown", ({ key }) => {
    if (key !== "Enter") return;
    // The focus moves now, whatever the answer will be, so the keys that follow mean the same on a slow link.
    byId("contract-rows").focus();
    if (awaited === "named") awaited = "entered";
    openAwaited();
  });
  ticket.addEventListener("market", () => list.mark(ticket.contract.name));
  close();
  poll.restart();

  return { close, search: () => search.select() };
}

/**
 * The contract that a search leaves no doubt about: the one of that name, or else, after Enter, the only one with those
 * words in its title. A part of a name opens nothing, because C12 is not C120.
 * @param {Contract[]} found
 * @param {string} text
 * @param {boolean} entered
 */
function matchOf(found, text, entered) {
  const lower = text.toLowerCase();
  const alike = found.filter(({ name }) => name.toLowerCase() === lower);
  if (alike.length > 0) return alike.length === 1 ? alike[0] : alike.find(({ name }) => name === text);
  const [only] = found;
  const byTitle = entered && found.length === 1 && !only.name.toLowerCase().includes(lower);
  return byTitle && ` ${only.title} `.toLowerCase().includes(` ${lower} `) ? only : undefined;
}
