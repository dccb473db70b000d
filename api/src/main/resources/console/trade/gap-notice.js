import { button, byId, fill } from "../ui/dom.js";

/** Says why orders may have left the blotter. */
export function showGap() {
  const banner = byId("gap-banner");
  fill(
    banner,
    "Your orders were loaded again, since some may be lost or no longer kept. One that is gone may have traded. ",
    button("Dismiss", () => fill(banner)),
  );
}
