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
  const submission = startSubmission(ticket, orders, {
    // Delete and A must not act on an earlier order by mistake, nor on this one in place of one that was picked since.
    onEntered: () => blotter.select(""),
    onAccepted: (orderId) => blotter.selected() || blotter.select(orderId),
  });
  const contracts = startContracts(ticket);
  keyboard.addEventListener("disarm", contracts.close);
  keyboard.addEventListener("stop", () => blotter.select(""));

  /**
   * A name such as S12 reads as a side and a size. Whoever begins an order instead of giving that one its limit has not noticed.
   * @param {() => void} step
   */
  const choose = (step) => (/** @type {KeyboardEvent} */ event) => !submission.awaitsLimit() && always(step)(event);

  shortcuts(byId("trade"), {
    "/": always(contracts.search),
    b: choose(() => ticket.begin("buy")),
    s: choose(() => ticket.begin("sell")),
    y: choose(() => ticket.set({ outcome: "yes" })),
    n: choose(() => ticket.set({ outcome: "no" })),
    o: always(() => byId("blotter-rows").focus()),
    f: always(() => inputById("blotter-search").select()),
    a: detail.amend,
    Delete: detail.cancel,
  });
}
