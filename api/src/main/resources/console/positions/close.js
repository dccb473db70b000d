import { reopenWait } from "../banners.js";
import { get, getPatiently, path, pause } from "../net/api.js";
import { LIMIT_RULE } from "../trade/figures.js";
import { contractState } from "../trade/words.js";
import { ask, Retype } from "../ui/dialog.js";
import { byId, element, fill, say, tag } from "../ui/dom.js";
import { accountText } from "../ui/format.js";
import { describeKills, killsOfOrder } from "../ui/kills.js";
import { markFresh, markStale } from "../ui/stale.js";
import { limitsOf, requireNoCloseInDoubt, sendCloses } from "./close-orders.js";
import { CloseSide, sum } from "./close-side.js";
import { holderIn, positionFields, signed, venueParts, whose } from "./columns.js";

const STALE_AFTER_MS = 1500;

/**
 * Asks for the limits at which to close a position, and follows it and its book meanwhile. The dialog stays until nothing is held.
 * @param {import("./columns.js").Position} position
 * @param {() => void} onSent
 * @param {import("./columns.js").Holder} holder
 */
export function askToClose(position, onSent, holder) {
  const { trader, account } = holder;
  const { contract } = position;
  const both = [new CloseSide("sell"), new CloseSide("buy")];
  const sides = () => both.filter(({ size }) => size > 0);
  const [parts, fields] = [tag("p"), tag("div")];
  const warning = element("p.notice.warn", { role: "alert" });
  let book = { bids: [], asks: [], listings: [] };
  /** @type {import("../net/types.js").Contract | undefined} unknown until the book is */
  let life;
  let warned = false;

  function noPreview() {
    const kills = describeKills(killsOfOrder(contract, !trader));
    if (kills) return `Nothing can close while the kill switch is on for ${kills}.`;
    if (reopenWait()) return reopenWait();
    if (!life) return "The prices are not known yet, so there is no preview.";
    return contractState(life) && `Nothing can close, because ${contract} is ${life.state}.`;
  }

  function draw() {
    for (const side of both) {
      side.follow(position, book);
      side.draw(noPreview());
      // A field that stays must not be moved, or it would lose the focus.
      if (!side.size) side.node.remove();
      else if (!side.node.parentNode) fields.append(side.node);
    }
    fill(parts, sides().length ? venueParts(position) : "Nothing is held on any venue.");
    const before = sum(Object.values(position.byVenue));
    const after = sum([before, ...sides().map(({ sign, wouldClose }) => sign * wouldClose)]);
    const lopsided = sides().every(({ limit }) => limit) && (Math.abs(after) > Math.abs(before) || after * before < 0);
    const warnings = [...sides().map((side) => side.warning), lopsided ? `The sides would close unevenly, and leave ${signed(after)} YES.` : ""];
    say(warning, warnings.join(" ").trim());
  }

  async function look(read = get) {
    const [page, shown, described] = await Promise.all([
      read(trader ? "/v1/admin/positions" : "/v1/positions", { ...holder, contract }),
      read(path`/v1/books/${contract}`, { depth: "100" }),
      read(path`/v1/contracts/${contract}`),
    ]);
    [position, book, life] = [page.positions[0] ?? { byVenue: {} }, shown, described];
    draw();
  }

  async function follow() {
    for (; dialog.open; await pause()) {
      const slow = setTimeout(markStale, STALE_AFTER_MS, dialog);
      await look().then(
        () => markFresh(dialog),
        () => markStale(dialog),
      );
      clearTimeout(slow);
    }
  }

  draw();
  fields.addEventListener("input", () => {
    warned = false;
    draw();
  });
  const dialog = ask({
    title: `Close ${whose(holder)} position in ${contract}?`,
    content: [parts, fields, warning],
    verb: "Close position",
    action: async (_, onRepeat) => {
      requireNoCloseInDoubt(contract, holder);
      const asked = sides();
      const shown = asked.map(({ size, limit }) => ({ size, limit }));
      const mistyped = asked.find(({ limit }) => !limit);
      if (mistyped) throw new Retype(mistyped.input, LIMIT_RULE);
      const [allowed] = await Promise.all([limitsOf(trader), look(getPatiently)]).catch(({ message }) => {
        throw new Error(`Nothing was sent: ${message}`);
      });
      // The router would refuse it too, but only after the other side had traded.
      const tooFar = asked.length > 1 && asked.find((side) => side.reachesPast(allowed("distance")));
      if (tooFar) throw new Retype(tooFar.input, `Nothing was sent: this limit is over ${allowed("distance")} from the market.`);
      // The warning puts the focus in a limit, so a doubled Enter does not confirm it.
      if (warning.textContent && asked.length && (!warned || document.activeElement instanceof HTMLInputElement)) {
        warned = true;
        throw new Retype((asked.find((side) => side.warning) ?? asked[0]).input, "Not sent yet. Use the button to go ahead, or type another limit.");
      }
      warned = false;
      // Of two sides, each goes only as far as the warning has allowed for.
      const orders = asked.map(({ side, sizeMin, wouldClose, wouldCloseOn }, at) => {
        const { size, limit } = shown[at];
        return asked.length > 1 ? { side, size: Math.min(size, wouldClose), sizeMin, limit, parts: wouldCloseOn } : { side, size, sizeMin, limit };
      });
      // Another tab's close is not among this one's doubts.
      const others = asked.some(({ open }) => open > 0) ? " Other orders were open, and that leaves out what they trade." : "";
      const report = (await sendCloses(contract, orders, { sizeMax: allowed("orderSize"), holder, onRepeat }).finally(onSent)) + others;
      say(byId("close-result"), `Last close, of ${trader || account ? `${whose(holder)} ` : ""}${contract}: ${report}`);
      await look(getPatiently).catch(() => {
        throw new Error(report);
      });
      if (sides().length) throw new Retype(sides()[0].input, `${report} What is shown above is still held.`);
    },
  });
  follow();
}

/** Asks an operator whose position to close, and then for the price. @param {() => void} onSent */
export function askToCloseForTrader(onSent) {
  ask({
    title: "Close a trader's position",
    content: positionFields(),
    verb: "Show position",
    action: async (fields) => {
      const [holder, contract] = [holderIn(fields), String(fields.get("contract"))];
      const [position] = (await getPatiently("/v1/admin/positions", { ...holder, contract })).positions;
      if (!Object.values(position?.byVenue ?? {}).some(Boolean)) throw new Error(`${accountText(holder.account ?? "") || holder.trader} holds none of ${contract} on any venue.`);
      askToClose(position, onSent, holder);
    },
  });
}
