// A venue has one colour everywhere, set by its place in the desk's list.

import { tag } from "./dom.js";

const COLOURS = 8;

/** @type {string[]} */
let names = [];

/** @param {string[]} venues */
export function setVenues(venues) {
  names = venues;
}

export const venueNames = () => names;

/** The class that sets `--venue`. @param {string} name */
export function venueClass(name) {
  const place = names.indexOf(name);
  return place < 0 ? "venue-other" : `venue-${place % COLOURS}`;
}

/** @param {string} name */
export const venueLabel = (name) => tag(`span.venue.${venueClass(name)}`, name);

/**
 * A bar that shows how a size is shared among venues. What none of them has stays empty.
 * @param {{venue: string, size: number}[]} parts
 * @param {number} total
 */
export function splitBar(parts, total) {
  /** @type {Map<string, number>} */
  const sizes = new Map();
  for (const { venue, size } of parts) sizes.set(venue, (sizes.get(venue) ?? 0) + size);
  const segments = [...sizes].map(([venue, size]) => {
    const segment = tag(`span.${venueClass(venue)}`);
    segment.style.width = `${(100 * size) / total}%`;
    return segment;
  });
  return tag("span.split", ...segments);
}
