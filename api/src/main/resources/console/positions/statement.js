import { download } from "../net/download.js";
import { ask, field } from "../ui/dialog.js";
import { tag } from "../ui/dom.js";

/** Saves one day's statement. The day is in the browser's time zone. */
export function askForStatement() {
  ask({
    title: "Save a day's statement",
    content: [
      field("Date", { name: "date", type: "date", required: true, value: new Date().toLocaleDateString("sv") }),
      field("When the day ends, if before midnight", { name: "cutOff", type: "time" }),
      tag("p.faint", `The time zone is ${Intl.DateTimeFormat().resolvedOptions().timeZone}.`),
    ],
    verb: "Save CSV",
    action: (fields) => {
      const cutOff = fields.get("cutOff") || "00:00";
      const to = new Date(`${fields.get("date")}T${cutOff === "00:00" ? "24:00" : cutOff}`);
      const from = new Date(to);
      from.setDate(to.getDate() - 1);
      return download(`/v1/admin/statement?from=${from.toISOString()}&to=${to.toISOString()}`, `statement-${fields.get("date")}.csv`);
    },
  });
}
