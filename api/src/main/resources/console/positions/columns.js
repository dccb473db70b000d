import { field } from "../ui/dialog.js";
import { tag } from "../ui/dom.js";
import { accountText, count, money, NONE } from "../ui/format.js";
import { venueLabel } from "../ui/venues.js";

/**
 * A position, or a sum of them.
 * @typedef {object} Position
 * @property {string} contract
 * @property {string} [trader]
 * @property {string} [account] of a broker
 * @property {string | null} [event]
 * @property {string | null} [venue]
 * @property {number} size
 * @property {Record<string, number>} byVenue
 * @property {number} [carried]
 * @property {string | null} averageCost
 * @property {string | null} mark
 * @property {string | null} realized
 * @property {string | null} unrealized
 * @property {string} exposure
 * @property {string} fees
 * @property {number} [unmarked]
 * @property {number} [uncosted]
 */

/** @param {string | null} decimal */
export const moneyOrNone = (decimal) => (decimal === null ? NONE : money(decimal));

/** @param {number} size */
export const signed = (size) => (size > 0 ? "+" : size < 0 ? "−" : "") + count(Math.abs(size));

/**
 * Whose position it is, as the API's parameters. It has no trader if it is the user's, and no account unless it is a broker's customer's.
 * @typedef {{trader?: string, account?: string}} Holder
 */

/** @param {Holder} holder */
export const whose = ({ trader, account }) =>
  account ? `${trader ? `${trader}'s ` : ""}account ${accountText(account)}'s` : trader ? `${trader}'s` : "your";

/** For an operator to name a position. */
export const positionFields = () => [
  field("Trader", { name: "trader", required: true }),
  field("Contract", { name: "contract", required: true }),
  field("Account, if the trader is a broker", { name: "account", maxlength: 64 }),
];

/** @param {FormData} fields @returns {Holder} */
export const holderIn = (fields) => Object.fromEntries(["trader", "account"].map((name) => [name, String(fields.get(name))]).filter(([, value]) => value));

/** Where a position is held. @param {Position} position */
export function venueParts({ byVenue, carried }) {
  const parts = Object.entries(byVenue).filter(([, size]) => size !== 0);
  return tag(
    "span.parts",
    ...parts.map(([venue, size]) => tag("span", venueLabel(venue), ` ${signed(size)}`)),
    carried ? `${signed(carried)} carried, with no venue or cost` : "",
  );
}

/** @type {import("../ui/table.js").Column<Position>[]} */
export const PROFIT = [
  { title: "Unrealized", style: "number", cell: (row) => moneyOrNone(row.unrealized) },
  { title: "Realized", style: "number", cell: (row) => moneyOrNone(row.realized) },
  { title: "Fees", style: "number", cell: (row) => money(row.fees) },
];
