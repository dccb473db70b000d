import { byId, inputById } from "../ui/dom.js";
import { always, keyboard, shortcuts } from "../ui/keyboard.js";
import { startBlotter } from "./blotter.js";
import { startBook } from "./book.js";
import { startCancelAll } from "./cancel-all.js";
import { startContracts } from "./contracts.js";
import { startCorrectionNotice } from "./correction-notice.js";
import { startOrderDetail } from "./order-detail.js";
import { startPreview } from "./preview.js";
import { startSubmission } from "./submission.js";
import { Ticket } from "./ticket.js";

/**
 * @param {import("../net/types.js").Me} me
 * @param {import("./orders.js").Orders} orders
 */
export function startTrade(me, orders) {
  const ticket = new Ticket();
  const detail = startOrderDetail(orders);
  const blotter = startBlotter(orders, detail.show);
  startCorrectionNotice(me.name, orders);
  startCancelAll(orders);
  startBook(ticket);
  startPreview(ticket);
  startSubmission(me.name, ticket, orders, {
    // Delete and A must not act on an earlier order by mistake, nor on this one in place of one that was picked since.
    onEntered: () => blotter.select(""),
    onAccepted: (orderId) => blotter.selected() || blotter.select(orderId),
  });
  const contracts = startContracts(ticket);
  keyboard.addEventListener("disarm", contracts.close);
  keyboard.addEventListener("stop", () => blotter.select(""));

  shortcuts(byId("trade"), {
    "/": always(contracts.search),
    b: always(() => ticket.begin("buy")),
    s: always(() => ticket.begin("sell")),
    y: always(() => ticket.set({ outcome: "yes" })),
    n: always(() => ticket.set({ outcome: "no" })),
    o: always(() => byId("blotter-rows").focus()),
    f: always(() => inputById("blotter-search").select()),
    a: detail.amend,
    Delete: detail.cancel,
  });
}
