// The table search's results.
import { byId, count, counted, el, fill, named, pill, printable, size, tally } from "./dom.js";

/** @typedef {{name: string, state: string, reason: string, keys: number, bytes: number, checksum: string}} Table */
/** @typedef {{count: number, states: Record<string, number>, rows: Table[]}} Matches */

/** @param {Matches | null} found */
export function showTables(found) {
  if (!found) return fill(byId("found"), "Listing the tables…");
  fill(byId("table-count"), tally(found.states));
  // The figures are the backup's. A table that began empty may hold data by now, so it shows none.
  const rows = found.rows.map((table) =>
    el(
      "tr",
      "",
      el("td", "", named(table.name), table.reason && el("p", "quiet name", printable(table.reason))),
      el("td", "", pill(table.state)),
      el("td", "number", table.keys ? count(table.keys) : "–"),
      el("td", "number", table.keys ? size(table.bytes) : "–"),
      el("td", "number quiet", el("code", "", table.keys ? table.checksum : "–")),
    ),
  );
  fill(byId("tables"), ...rows);
  const shown = rows.length < found.count ? `The first ${rows.length} of ` : "";
  fill(byId("found"), shown + counted(found.count, "table"));
}
