import { showConnection, watchKills } from "./banners.js";
import { startDoubts } from "./in-doubt.js";
import { get } from "./net/api.js";
import { routers } from "./net/routers.js";
import { signOut } from "./net/session.js";
import { OrderStream } from "./net/stream.js";
import { startOperations } from "./operations/page.js";
import { startDeskPositions } from "./positions/desk.js";
import { startOwnPositions } from "./positions/own.js";
import { startExecution } from "./reports/execution.js";
import { startSearch } from "./reports/search.js";
import { signIn } from "./sign-in.js";
import { showGap } from "./trade/gap-notice.js";
import { Orders } from "./trade/orders.js";
import { startTrade } from "./trade/page.js";
import { startAim } from "./ui/aim.js";
import { byId, say } from "./ui/dom.js";
import { shortcuts, startKeyboard } from "./ui/keyboard.js";
import { setVenues } from "./ui/venues.js";

/** Each role's pages, the first of which opens. @type {Record<string, string[]>} */
const PAGES = { trader: ["trade", "positions"], broker: ["trade", "positions"], operator: ["trade", "operations", "reports", "positions"], auditor: ["reports", "operations", "positions"] };

routers.watch();
const me = await signIn(async () => {
  /** @type {{venues: {name: string}[]}} */
  const { venues } = await get("/v1/venues");
  setVenues(venues.map(({ name }) => name));
  await routers.probed;
});
let { role } = me;

function showPage() {
  for (const id of ["exposure", "balances"]) byId(id).hidden = role === "trader" || role === "broker";
  byId("own-account").hidden = role !== "broker";
  const pages = PAGES[role];
  const shown = pages.find((page) => location.hash === `#${page}`) ?? pages[0];
  document.body.dataset.role = role;
  for (const page of PAGES.operator) {
    byId(`to-${page}`).hidden = !pages.includes(page);
    byId(page).hidden = page !== shown;
    byId(`to-${page}`).ariaCurrent = page === shown ? "page" : null;
  }
}

/** At once, and not when the browser reports the new address, so that the next key finds the page. @param {string} page */
function goTo(page) {
  if (!byId(page).hidden || !PAGES[role].includes(page)) return false;
  location.hash = page;
  showPage();
  return true;
}

say(byId("who"), me.name);
byId("app").hidden = false;
byId("sign-out").addEventListener("click", () => signOut(false));
addEventListener("hashchange", showPage);
showPage();
startKeyboard();
startAim();
shortcuts(byId("app"), { 1: () => goTo("trade"), 2: () => goTo("operations") });

const orders = new Orders();
const stream = new OrderStream({
  onOrder: (order) => orders.merge(order),
  onGap: () => {
    orders.clear();
    showGap();
  },
  onLiveChange: () => {
    showConnection(stream.live);
    // Only once the stream is live, so that no order can finish unseen between the list and the stream.
    if (stream.live) orders.loadRecent();
  },
});
routers.addEventListener("change", () => showConnection(stream.live));

const kills = watchKills((signedIn) => {
  role = signedIn.role;
  showPage();
});
startDoubts(me.name, orders);
startTrade(me, orders);
startOwnPositions();
startDeskPositions();
// It asks for nothing while it is hidden.
startOperations(() => kills.restart());
startExecution();
startSearch();
