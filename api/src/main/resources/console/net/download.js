import { element } from "../ui/dom.js";
import { attempt } from "./api.js";

/**
 * Saves a CSV of the router's, which is safe to open in a spreadsheet. A plain link could not carry the key.
 * @param {string} path
 * @param {string} name
 */
export async function download(path, name) {
  const { body } = await attempt("GET", path, { download: true });
  const href = URL.createObjectURL(body);
  element("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}
