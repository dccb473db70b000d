import { deliver } from "../net/api.js";
import { ask } from "../ui/dialog.js";
import { byId, say, tag } from "../ui/dom.js";
import { counted } from "../ui/format.js";

/** The dialog opens with the focus on Back, so a stray Enter cancels nothing. @param {import("./orders.js").Orders} orders */
export function startCancelAll(orders) {
  const open = tag("span");
  const recount = () => say(open, byId("blotter").classList.contains("stale") ? "an unknown number of open orders" : counted(orders.openCount, "open order"));
  orders.addEventListener("change", () => open.isConnected && recount());
  // A page that has gone offline hears of no order, which is just when its count stops being true.
  new MutationObserver(recount).observe(byId("blotter"), { attributeFilter: ["class"] });
  byId("cancel-all").addEventListener("click", () => {
    recount();
    ask({
      title: "Cancel all your orders?",
      content: [
        tag("p", "You have ", open, ". This cancels every one, whatever the filter shows and wherever it was entered."),
        tag("p.faint", "Each may fill until its venues confirm."),
      ],
      verb: "Cancel all",
      dangerous: true,
      action: (_, onRepeat) =>
        deliver("DELETE", "/v1/orders", null, { about: "Cancel all your orders", onRepeat }).catch((error) => {
          if (error.partlySaved) error.message = `${error.message.replace(/\.$/, "")}. Confirm again to reach the other shards.`;
          throw error;
        }),
    });
  });
}
