import { download } from "../net/download.js";
import { byId, element, fill, formById, inputById, oncePerFrame, say } from "../ui/dom.js";
import { accountText, count, counted, isToday, money, NONE, price, time } from "../ui/format.js";
import { always, focusKeys } from "../ui/keyboard.js";
import { LongList } from "../ui/long-list.js";
import { splitBar } from "../ui/venues.js";
import { isOpen, sideLabel, statusLabel } from "./words.js";

const OLDER_PAGES = 10;

/** @typedef {import("./orders.js").Row} Row */

/** Text that its column may cut short, and that pointing at shows whole. @param {string} text */
const whole = (text) => element("span", { title: text }, text);

/** @type {import("../ui/table.js").Column<Row>[]} */
const COLUMNS = [
  { title: "Time", style: "faint", cell: (row) => time(row.at) },
  { title: "Contract", cell: (row) => whole(row.contract) },
  { title: "Side", cell: sideLabel },
  { title: "Size", style: "number", cell: (row) => count(row.size) },
  { title: "Limit", style: "number", cell: (row) => price(row.limit) },
  { title: "TIF", style: "faint", cell: (row) => row.timeInForce.toUpperCase() },
  { title: "Status", cell: statusLabel },
  { title: "Traded", style: "number", cell: ({ traded }) => count(traded.size) },
  { title: "By venue", cell: (row) => splitBar(row.split, row.size) },
  { title: "Avg net", style: "number", cell: ({ traded }) => price(traded.averageNetPrice) },
  { title: "Fees", style: "number", cell: ({ traded }) => (traded.size ? money(traded.fees) : NONE) },
  { title: "Reference", style: "faint", cell: (row) => whole(row.clientOrderId) },
  { title: "Account", style: "account", cell: (row) => whole(accountText(row.account ?? "")) },
];

/** @param {Row} row */
const hasAccount = (row) => Boolean(row.account);

/** @type {Record<string, (row: Row) => boolean>} */
const VIEWS = { all: () => true, open: isOpen, traded: (row) => row.traded.size > 0 };

/**
 * @param {import("./orders.js").Orders} orders
 * @param {(orderId: string) => void} onSelect hears "" when no order is selected
 */
export function startBlotter(orders, onSelect) {
  const filter = formById("blotter-filter");
  const viewport = byId("blotter-rows");
  const headings = COLUMNS.map(({ title, style = "" }) => element(`div.${style}`, { role: "columnheader" }, title));
  fill(byId("blotter-headings"), ...headings);

  /** @type {LongList<Row>} */
  const list = new LongList({
    viewport,
    key: (row) => row.orderId,
    row: (row) => {
      const cells = COLUMNS.map(({ cell, style = "" }) => element(`div.${style}`, { role: "gridcell" }, cell(row)));
      return element("div.row", { role: "row" }, ...cells);
    },
    onSelect: (row) => select(row.orderId),
  });
  let selected = "";
  let passes = filterOf(filter);

  /** An open order that the filter hides is never selected, so no key can act on it unseen. @param {string} orderId */
  function select(orderId) {
    const row = orders.get(orderId);
    selected = row && (passes(row) || !isOpen(row)) ? orderId : "";
    list.mark(selected);
    onSelect(selected);
  }

  const draw = oncePerFrame(() => {
    const shown = orders.rows.filter(passes);
    const held = orders.rows.length;
    list.show(shown.reverse());
    viewport.classList.toggle("dated", held > 0 && !isToday(orders.rows[0].at));
    viewport.classList.toggle("accounts", shown.some(hasAccount));
    fitFigures(viewport, shown);
    viewport.ariaRowCount = String(shown.length + 1);
    const of = shown.length === held ? "" : `${count(shown.length)} of `;
    say(byId("blotter-count"), `${of}${counted(held, "order")}, ${count(orders.openCount)} open`);
    const whenEmpty = held ? "No order matches." : orders.loaded ? "You have no orders yet." : "Loading…";
    say(byId("blotter-empty"), shown.length ? "" : whenEmpty);
    byId("load-older").hidden = !orders.hasOlder;
  });

  orders.addEventListener("change", () => {
    if (selected) {
      select(selected);
      if (!selected) list.loseSelection();
    }
    draw();
  });
  for (const field of filter.querySelectorAll("input")) focusKeys(field, { Enter: always(() => viewport.focus()) });
  filter.addEventListener("input", () => {
    passes = filterOf(filter);
    select(selected);
    list.startOver();
    draw();
  });
  onClick("load-older", () => orders.loadOlder(OLDER_PAGES));
  onClick("export", exportFills);
  draw();

  return { select, selected: () => selected };
}

/** @param {HTMLElement} viewport @param {Row[]} rows */
function fitFigures(viewport, rows) {
  let [size, fees] = [0, 0];
  for (const row of rows) {
    size = Math.max(size, row.size, row.traded.size);
    fees = Math.max(fees, Math.abs(Number(row.traded.fees)));
  }
  viewport.style.setProperty("--size", String(Math.max("Traded".length, count(size).length)));
  // With room for a rebate's minus sign.
  viewport.style.setProperty("--fees", String(money(String(fees)).length + 1));
}

/**
 * Words match whole, so that C1 is not C12. One that ends in * matches any that begins so.
 * @param {HTMLFormElement} form
 * @returns {(row: Row) => boolean}
 */
function filterOf(form) {
  const inView = VIEWS[String(new FormData(form).get("view"))];
  const typed = inputById("blotter-search").value.toLowerCase().split(/\s+/).filter(Boolean);
  const words = typed.map((word) => (word.endsWith("*") ? ` ${word.slice(0, -1)}` : ` ${word} `));
  return (row) => inView(row) && words.every((word) => row.words.includes(word));
}

/**
 * Runs a slow action with its button disabled, and says so if it fails.
 * @param {string} id
 * @param {() => Promise<void>} action
 */
function onClick(id, action) {
  const button = byId(id);
  button.addEventListener("click", async () => {
    button.toggleAttribute("disabled", true);
    say(byId("blotter-problem"), "");
    await action().catch((error) => say(byId("blotter-problem"), `${button.textContent} failed: ${error.message}.`));
    button.toggleAttribute("disabled", false);
  });
}

function exportFills() {
  return download("/v1/fills", `fills-${new Date().toISOString().slice(0, 10)}.csv`);
}
