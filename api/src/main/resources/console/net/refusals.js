// A router words its refusals for programmers. Here they get the names that are on the page.

/** @type {Record<string, string>} by code, where the router's words would not help */
const SENTENCES = {
  "id-cancelled": "this reference was cancelled before it made an order, so use another",
  "never-entered": "Never entered: no leader took it in time, so it cannot trade",
  "not-amendable": "an IOC order cannot be amended",
};

/** @type {Record<string, string>} by the API's name for a field */
const FIELDS = {
  clientOrderId: "the reference",
  amendId: "the amendment's id",
  expireAt: "the expiry",
  enterBy: "the time for entering it",
  amount: "The amount",
  workForMs: "Work for",
  payForSpeed: "Pay for speed",
  stopPrice: "Stop price",
  displaySize: "Display size",
  sliceMs: "Slice every",
  postOnly: "Post only",
  reduceOnly: "Reduce only",
  timeInForce: "the time in force",
  execId: "execution id",
};

/** What a person typed comes back in single quotes, and is left as it is. */
const NAMES = new RegExp(`(?<!\\w)'[^']*'|\\bfills\\[(\\d+)\\]\\.?|\\b(?:${Object.keys(FIELDS).join("|")})\\b`, "g");

/** @param {string} code @param {string} detail */
export const inPlainWords = (code, detail) =>
  SENTENCES[code] ?? detail.replace(NAMES, (name, fill) => (fill ? `in fill ${Number(fill) + 1}, ` : (FIELDS[name] ?? name)));
