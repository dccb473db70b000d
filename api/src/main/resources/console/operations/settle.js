import { deliver, get, path } from "../net/api.js";
import { routers } from "../net/routers.js";
import { hasStopped } from "../trade/words.js";
import { ask, field } from "../ui/dialog.js";
import { button, element, fill, say, tag } from "../ui/dom.js";
import { capitalised, count } from "../ui/format.js";
import { lastAnswer } from "./lost-children.js";

/** How long an immediate order sends children, unless it says. */
const WORK_FOR_MS = 5000;
/** A settlement asks the venue afresh, and is answered within this. */
const SETTLING_MS = 5000;

/**
 * Asks for the venue's word on a stuck child, and ends the child with it.
 * @param {import("../net/types.js").UnknownChild} child
 */
export function askToSettle(child) {
  const { childId, venue, trader } = child;
  const answer = child.lastAnswer
    ? `Last answer from ${venue} when this opened: ${lastAnswer(child).toLowerCase()}.`
    : `${venue} has given no answer, so the child may be live.`;
  const mayBeLive = !child.lastAnswer || child.lastAnswer === "live";
  const about = tag("p", "Loading the child…");
  const fills = tag("div");
  const route = /** @type {HTMLInputElement} */ (element("input", { type: "checkbox", name: "route" }));
  const routeText = tag("span", "Route the rest of the order. A fill that you leave out then overfills it.");
  const fetchOrder = () => get(path`/v1/orders/${childId.split("-")[0]}`);
  let shown = false;

  /** @param {import("../net/types.js").Order} order */
  function offerRouting(order) {
    const why = whyNotRoutable(order) || (mayBeLive && "the child could fill as well");
    if (!why) return true;
    [route.checked, route.disabled] = [false, true];
    say(routeText, `The rest of the order cannot be routed: ${why}.`);
    return false;
  }

  const load = () =>
    fetchOrder().then(
      (order) => {
        fill(about, `${trader}'s child: `, ...describe(order, childId));
        offerRouting(order);
        shown = true;
      },
      (error) => fill(about, `Could not load the child: ${error.message}. `, button("Try again", load)),
    );
  load();
  ask({
    title: `Settle ${childId} by hand?`,
    content: [
      about,
      tag(mayBeLive ? "p.notice.bad" : "p", answer),
      tag("p.notice.warn", `Ask ${venue} first. Settling cancels the rest of the order, unless you have it routed.`),
      field("Who at the venue confirmed it, and how", { name: "note", required: true, maxlength: 500 }),
      fills,
      button("Add a fill", () => addFill(fills)),
      tag("label.check", route, routeText),
    ],
    verb: "Settle child",
    dangerous: true,
    action: async (fields, onRepeat) => {
      if (!shown) throw new Error("Nothing was sent, because the child's price and fills are not on show yet.");
      if (fields.has("route") && !offerRouting(await fetchOrder())) {
        throw new Error("Nothing was sent, because the rest can no longer be routed. Confirm again to settle without that.");
      }
      const [execIds, prices, sizes, fees] = ["execId", "price", "size", "fee"].map((name) => fields.getAll(name));
      const listed = execIds.map((execId, i) => ({ execId, price: prices[i], size: Number(sizes[i]), fee: fees[i] }));
      const body = { note: fields.get("note"), fills: listed, route: fields.has("route") };
      await deliver("POST", path`/v1/admin/children/${childId}/settlement`, body, { about: `Settle ${childId} by hand`, onRepeat });
    },
  });
}

/** "" if it can be. @param {import("../net/types.js").Order} order */
function whyNotRoutable(order) {
  if (hasStopped(order)) return "it has been stopped";
  const stopsAt = Date.parse(order.createdAt) + (order.workForMs || WORK_FOR_MS);
  return order.timeInForce === "ioc" && stopsAt < routers.now() + SETTLING_MS ? "its time for sending children is up" : "";
}

/** @param {import("../net/types.js").Order} order @param {string} childId */
function describe(order, childId) {
  const [{ size, price, venue }] = order.children.filter(({ id }) => id === childId);
  const outcome = order.outcome.toUpperCase();
  const fills = order.fills.filter((fill) => fill.childId === childId);
  const listed = fills.map(({ execId, size, price }) => `${count(size)} at ${price} (${execId})`).join(", ");
  return [
    tag(
      `b.${order.side}`,
      `${capitalised(order.side)} ${count(size)} of ${order.contract} on ${venue}, ${outcome} at ${price}.`,
    ),
    ` Fills already known: ${listed || "none"}. Give each fill's price for ${outcome}, even if ${venue} lists the opposite.`,
  ];
}

/** @param {HTMLElement} fills */
function addFill(fills) {
  const row = tag(
    "div.fields",
    field("Execution id", { name: "execId", required: true }),
    field("Price", { name: "price", required: true, inputmode: "decimal" }),
    field("Size", { name: "size", required: true, pattern: "[0-9]+([.][0-9]{1,2})?" }),
    field("Fee", { name: "fee", required: true, inputmode: "decimal" }),
    button("Remove", () => row.remove()),
  );
  fills.append(row);
  row.querySelector("input")?.focus();
}
