// The router does the searching, so the page never holds the whole list of contracts. Only the trader opens a contract.
// A search closes the open one at once, so an order can never go to it while the answer is on its way.

import { get } from "../net/api.js";
import { Poll } from "../net/poll.js";
import { byId, element, inputById, say, tag } from "../ui/dom.js";
import { count, counted } from "../ui/format.js";
import { focusKeys } from "../ui/keyboard.js";
import { LongList } from "../ui/long-list.js";
import { contractState } from "./words.js";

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
  /** Whether to open the contract that the search names, once it is answered. */
  let awaited = false;
  /** Whether the open contract's name has just been typed, and no key has picked it yet. */
  let unpicked = false;

  /** @type {LongList<Contract>} */
  const list = new LongList({
    viewport: byId("contract-rows"),
    key: ({ name }) => name,
    row: (contract) => {
      const { name, title } = contract;
      const ended = contractState(contract) && element("span.ended", { title: contractState(contract) }, contractState(contract));
      return element("div.row", { role: "option", title }, tag("b", name), ended, tag("span.faint", title));
    },
    onSelect: (contract) => {
      awaited = unpicked = false;
      ticket.choose(contract);
    },
    settled: () => foundFor === wanted(),
  });

  function close() {
    awaited = unpicked = false;
    ticket.close();
  }

  function openAwaited() {
    if (!awaited || foundFor !== wanted()) return;
    const match = named(found, foundFor);
    if (!match) return;
    ticket.choose(match, true);
    [awaited, unpicked] = [false, true];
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
      showState();
    },
  });

  /** The list is asked for again and again, so it is newer than the ticket's copy. */
  function showState() {
    say(byId("book-state"), contractState(found.find(({ name }) => name === ticket.contract.name) ?? ticket.contract));
  }

  search.addEventListener("input", () => {
    close();
    awaited = wanted() !== "";
    list.startOver();
    openAwaited();
    poll.restart();
  });
  // The focus moves now, whatever the answer will be, so the keys that follow mean the same on a slow link.
  const leaveSearch = () => {
    byId("contract-rows").focus();
    return awaited || ticket.contract.name !== "";
  };
  const move = (/** @type {KeyboardEvent} */ event) => list.move(event);
  // People press Down to pick what they have typed, so the first one stays on C3 and does not go on to C30.
  const pickOrMove = (/** @type {KeyboardEvent} */ event) => {
    if (!unpicked) return move(event);
    unpicked = false;
    return true;
  };
  focusKeys(search, { ArrowUp: move, ArrowDown: pickOrMove, Enter: leaveSearch });
  focusKeys(byId("contract-rows"), { Enter: leaveSearch });
  ticket.addEventListener("market", () => {
    list.mark(ticket.contract.name);
    showState();
  });
  close();
  poll.restart();

  return { close, search: () => search.select() };
}

/**
 * A part of a name opens nothing, because C12 is not C120. Nor does a title, which may mention a contract that is not listed.
 * @param {Contract[]} found
 * @param {string} text
 */
function named(found, text) {
  const alike = found.filter(({ name }) => name.toLowerCase() === text.toLowerCase());
  return alike.length === 1 ? alike[0] : alike.find(({ name }) => name === text);
}
