import { deliver, newId, path } from "../net/api.js";
import { ask, field, Retype } from "../ui/dialog.js";
import { element, fill, say, tag } from "../ui/dom.js";
import { count } from "../ui/format.js";
import { LIMIT_RULE, parseLimit, parseSize, RUN_ON_RULE, SIZE_RULE } from "./figures.js";
import { isAnyPrice, sideLabel } from "./words.js";

const FIGURE_REFUSED = ["size-limit", "value-limit", "position-limit", "distance-limit", "below-filled", "invalid"];

/**
 * What an order's size is counted against. The blotter shows what stands after corrections, but those free no size and use none.
 * @param {import("../net/types.js").Summary} order
 */
function usedUp({ filled, traded }) {
  const standing = `the ${count(traded.size)} traded`;
  if (traded.size < filled) return `${standing} and the ${count(filled - traded.size)} busted, which is not traded again`;
  return traded.size > filled ? `${count(filled)} of ${standing}. Late fills do not count against it` : standing;
}

/**
 * Sends only the fields that were typed in. The others follow the order, which may be changed elsewhere meanwhile.
 * @param {import("../net/types.js").Summary} order
 * @param {import("./orders.js").Orders} orders
 */
export function askToAmend(order, orders) {
  const about = tag("p");
  const fields = tag(
    "div.fields",
    field("Size", { name: "size", inputmode: "decimal" }),
    field("Limit, net of fees", { name: "limit", inputmode: "decimal" }),
  );
  const [size, limit] = fields.querySelectorAll("input");
  /** @type {Set<EventTarget | null>} */
  const typedIn = new Set();
  const warning = element("p.notice.warn", { role: "alert" });
  let amendId = "";
  let warned = false;
  fields.addEventListener("input", ({ target }) => {
    typedIn.add(target);
    // Until the next edit, confirming again repeats the same amendment, which cannot apply twice.
    amendId = newId();
    warned = false;
    const typed = typedIn.has(limit) && parseLimit(limit.value, order.side);
    say(warning, typed && isAnyPrice(typed) ? `A limit of ${typed} ${order.side}s at any price.` : "");
  });

  /** @param {HTMLInputElement} input @param {string} value */
  function offer(input, value) {
    if (typedIn.has(input) || input.value === value) return;
    input.value = value;
    if (input === document.activeElement) input.select();
  }

  function follow() {
    const now = orders.get(order.orderId) ?? order;
    const terms = now.amending ?? now;
    fill(about, sideLabel(now), ` of ${now.contract}. The size is the total, with ${usedUp(now)}.`);
    offer(size, String(terms.size));
    offer(limit, terms.limit);
  }

  follow();
  orders.addEventListener("change", follow);
  const dialog = ask({
    title: `Amend order ${order.orderId}`,
    content: [about, fields, warning],
    verb: "Amend order",
    action: async (_, onRepeat) => {
      const change = {
        ...(typedIn.has(size) && { size: parseSize(size.value) }),
        ...(typedIn.has(limit) && { limit: parseLimit(limit.value, order.side) }),
      };
      if (typedIn.size === 0) throw new Retype(size, "Type a new size or a new limit.");
      if (change.size === 0) throw new Retype(size, SIZE_RULE);
      if (size.value.includes(".") && typedIn.has(size) && !typedIn.has(limit)) throw new Retype(size, RUN_ON_RULE);
      if (change.limit === "") throw new Retype(limit, LIMIT_RULE);
      // The warning puts the focus in the limit, so a doubled Enter does not confirm it.
      if (warning.textContent && (!warned || document.activeElement === limit)) {
        warned = true;
        throw new Retype(limit, "Not sent yet. Use the button to trade at any price, or type another limit.");
      }
      const to = [change.size && `size ${count(change.size)}`, change.limit && `limit ${change.limit}`].filter(Boolean).join(" and ");
      const options = { about: `Amend order ${order.orderId} in ${order.contract} to ${to}`, kind: /** @type {const} */ ("amendment"), onRepeat };
      try {
        orders.merge((await deliver("PATCH", path`/v1/orders/${order.orderId}`, { amendId, ...change }, options)).body);
      } catch (caught) {
        const { code, message } = /** @type {import("../net/api.js").ApiError} */ (caught);
        if (!FIGURE_REFUSED.includes(code)) throw caught;
        throw new Retype(code === "distance-limit" || !typedIn.has(size) ? limit : size, message);
      }
    },
  });
  dialog.addEventListener("close", () => orders.removeEventListener("change", follow));
  // Typing replaces the size. It must never add digits to it.
  size.select();
}
