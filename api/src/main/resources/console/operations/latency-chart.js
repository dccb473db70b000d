// Each second's time to done over the last ten minutes, on a log scale so that one slow second flattens nothing.

import { get } from "../net/api.js";
import { Poll } from "../net/poll.js";
import { routers } from "../net/routers.js";
import { byId, fill, say, svg, tag } from "../ui/dom.js";
import { duration, time } from "../ui/format.js";

const WINDOW_MS = 600_000;
const SHORTEST_WINDOW_MS = 60_000;
/** Points further apart than this are not joined, because no order finished between them. */
const GAP_MS = 3000;
const MARGIN = { top: 12, right: 32, bottom: 24, left: 60 };
const SERIES = /** @type {const} */ (["maxMs", "p99Ms", "p50Ms"]);

/** @typedef {import("../net/types.js").LatencyPoint} Point */

export function startLatencyChart() {
  const body = byId("latency-body");
  new Poll({
    panels: [byId("latency")],
    everyMs: 2000,
    load: () => get("/v1/admin/latency"),
    show: (/** @type {{router: number, points: Point[]}} */ { router, points }) => {
      const last = points.at(-1);
      say(byId("latency-note"), `IOC orders, as router ${router} saw them`);
      if (!last) return fill(body, tag("p.empty", "No IOC order has finished here in the last ten minutes."));
      fill(body, chart(points, last, body.clientWidth, body.clientHeight));
    },
  }).restart();
}

/** @param {Point[]} points @param {Point} last @param {number} width @param {number} height */
function chart(points, last, width, height) {
  const end = Math.max(routers.now(), Date.parse(last.at));
  const span = Math.min(WINDOW_MS, Math.max(SHORTEST_WINDOW_MS, end - Date.parse(points[0].at)));
  const low = Math.floor(Math.log10(Math.max(1, Math.min(...points.map((point) => point.p50Ms)))));
  const high = Math.max(low + 1, Math.ceil(Math.log10(Math.max(...points.map((point) => point.maxMs)))));
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const x = (/** @type {number} */ at) => right - (Math.min(span, end - at) / span) * (right - MARGIN.left);
  const y = (/** @type {number} */ millis) =>
    bottom - (Math.max(0, Math.log10(millis) - low) / (high - low)) * (bottom - MARGIN.top);

  const axes = [];
  for (let power = low; power <= high; power++) {
    const level = y(10 ** power);
    const label = power < 3 ? `${10 ** power} ms` : `${10 ** (power - 3)} s`;
    axes.push(svg("line", { x1: MARGIN.left, x2: right, y1: level, y2: level }));
    axes.push(svg("text", { x: MARGIN.left - 8, y: level + 4, "text-anchor": "end" }, label));
  }
  const step = (span > 240_000 ? 120_000 : span > 90_000 ? 30_000 : 15_000) * (width < 600 ? 2 : 1);
  for (let at = Math.ceil((end - span) / step) * step; at <= end; at += step) {
    axes.push(svg("text", { x: x(at), y: height - 6, "text-anchor": "middle" }, time(at)));
  }

  const lines = SERIES.map((series) => {
    const strokes = points.map((point, i) => {
      const at = Date.parse(point.at);
      const joined = i > 0 && at - Date.parse(points[i - 1].at) <= GAP_MS;
      return `${joined ? "L" : "M"}${x(at).toFixed(1)} ${y(point[series]).toFixed(1)}${joined ? "" : "h0"}`;
    });
    return svg("path", { class: series, d: strokes.join("") });
  });
  const latest = `At ${time(last.at)}: median ${duration(last.p50Ms)}, p99 ${duration(last.p99Ms)}`;
  return svg("svg", { width, height, role: "img" }, svg("title", {}, latest), ...axes, ...lines);
}
