// The router does the searching, so the page never holds the whole list of contracts.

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
  /** @type {Contract[]} */
  let found = [];
  let foundFor = "";
  let openWhenFound = false;

  /** @type {LongList<Contract>} */
  const list = new LongList({
    viewport: byId("contract-rows"),
    key: ({ name }) => name,
    row: ({ name, title }) => element("div.row", { role: "option", title }, tag("b", name), tag("span.faint", title)),
    onSelect: (contract) => ticket.choose(contract),
  });

  /** Opens the contract whose name was typed, else the one picked with the arrows, else the first. */
  function openMatch() {
    const named = found.find(({ name }) => name.toLowerCase() === foundFor.toLowerCase());
    const picked = found.find(({ name }) => name === ticket.contract.name);
    const match = named ?? picked ?? found[0];
    if (!match) return;
    ticket.choose(match);
    search.blur();
  }

  const poll = new Poll({
    panels: [byId("contracts")],
    everyMs: 10_000,
    load: () => get("/v1/contracts", { q: search.value.trim(), limit: String(SHOWN_MAX) }),
    show: (/** @type {{total: number, contracts: Contract[]}} */ { total, contracts }) => {
      found = contracts;
      foundFor = search.value.trim();
      list.show(contracts);
      const all = total === contracts.length;
      say(byId("contract-count"), all ? counted(total, "contract") : `${count(contracts.length)} of ${count(total)}`);
      byId("no-contracts").hidden = total > 0;
      if (openWhenFound || !ticket.contract.name) openMatch();
      openWhenFound = false;
    },
  });

  search.addEventListener("input", () => {
    list.toTop();
    poll.restart();
  });
  search.addEventListener("keydown", (event) => {
    if (event.key.startsWith("Arrow")) list.onKey(event);
    else if (event.key !== "Enter") return;
    else if (foundFor === search.value.trim()) openMatch();
    else openWhenFound = true;
  });
  ticket.addEventListener("market", () => list.mark(ticket.contract.name));
  list.mark(ticket.contract.name);
  poll.restart();
}
