import { button, element, say, tag } from "./dom.js";
import { formFailed } from "./keyboard.js";

const STILL_IN_DOUBT = "An earlier attempt got no answer, and may or may not have been saved.";

/** An action's failure that a new figure in one field can put right. */
export class Retype extends Error {
  /** @param {HTMLInputElement} field @param {string} why */
  constructor(field, why) {
    super(why);
    this.field = field;
  }
}

/**
 * Asks before acting. The dialog stays open, with the reason, if the action fails.
 * @param {object} question
 * @param {string} question.title
 * @param {import("./dom.js").Content[]} question.content
 * @param {string} question.verb the confirming button's label
 * @param {boolean} [question.dangerous]
 * @param {(fields: FormData, onRepeat: (advice?: string) => void) => Promise<unknown>} question.action calls `onRepeat`
 *   when an attempt has left the outcome unknown
 */
export function ask({ title, content, verb, dangerous = false, action }) {
  const problem = element("p.problem", { role: "alert" });
  const waiting = element("span.waiting-note", { role: "status" });
  const confirm = element(dangerous ? "button.danger" : "button.primary", { type: "submit" }, verb);
  const back = button("Back", () => back.ariaDisabled || dialog.close());
  const form = /** @type {HTMLFormElement} */ (
    element("form", { autocomplete: "off" }, tag("h2", title), ...content, problem, tag("div.actions", waiting, back, confirm))
  );
  const dialog = /** @type {HTMLDialogElement} */ (element("dialog", { "aria-label": title }, form));

  /** There is no going back on a request that has left, and no changing it. @param {boolean} busy */
  function setBusy(busy) {
    dialog.ariaBusy = confirm.ariaDisabled = back.ariaDisabled = busy ? "true" : null;
    say(waiting, busy ? "Sending…" : "");
    dialog.setAttribute("closedby", busy ? "none" : "closerequest");
  }

  function onRepeat(advice = "") {
    say(waiting, "Not confirmed yet. Repeating…");
    say(problem, advice);
  }

  let inDoubt = false;
  form.addEventListener("invalid", () => formFailed(), { capture: true });
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (confirm.ariaDisabled) return;
    setBusy(true);
    say(problem, "");
    try {
      await action(new FormData(form), onRepeat);
      dialog.close();
    } catch (caught) {
      const { message, unknown, outcome } = /** @type {import("../net/api.js").ApiError} */ (caught);
      say(problem, inDoubt && !unknown ? `${message.replace(/\.$/, "")}. ${STILL_IN_DOUBT}` : message);
      inDoubt ||= unknown;
      outcome?.then((text) => {
        if (!text || confirm.ariaDisabled) return;
        inDoubt = false;
        say(problem, text);
      });
      if (caught instanceof Retype) {
        // The typist may not have seen the refusal, so from here on a key that is no part of a figure is a lost one.
        form.toggleAttribute("data-figures-only", true);
        caught.field.focus();
        caught.field.select();
      } else formFailed(unknown || Boolean(outcome));
    } finally {
      setBusy(false);
    }
  });
  for (const edit of ["cancel", "beforeinput", "click"]) {
    dialog.addEventListener(edit, (event) => back.ariaDisabled && event.preventDefault());
  }
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * @param {string} label
 * @param {Record<string, string | number | boolean>} attributes of the input
 */
export const field = (label, attributes) => tag("label.field", tag("span", label), element("input", attributes));

/**
 * A drop-down list.
 * @param {string} label
 * @param {Record<string, string | number | boolean>} attributes of the list
 * @param {string} none what its first entry says, whose value is ""
 * @param {string[]} values
 */
export function choice(label, attributes, none, values) {
  const options = ["", ...values].map((value) => element("option", { value }, value || none));
  return tag("label.field", tag("span", label), element("select", attributes, ...options));
}
