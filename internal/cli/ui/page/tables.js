// The table search's results, and the busiest tables.
import { byId, count, counted, el, fill, named, pill, printable, rate, size, tally } from "./dom.js";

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

/** @typedef {{name: string, requests_per_second?: number, bytes_per_second?: number}} BusyTable */

/** @param {BusyTable[]} tables busiest first */
export function showBusiest(tables) {
  byId("busiest-table").hidden = !tables.length;
  fill(byId("busiest-note"), tables.length ? "in the last few seconds, on the nodes where each is among the busiest" : "No live node reports any requests.");
  const rows = tables.map((table) =>
    el("tr", "", el("td", "", named(table.name)), el("td", "number", count(table.requests_per_second)), el("td", "number", rate(table.bytes_per_second))),
  );
  fill(byId("busiest"), ...rows);
}
