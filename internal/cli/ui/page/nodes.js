// The heat map. Colour shows a node against the median, so that one odd node stands out of a thousand.
import { byId, count, counted, el, field, fill, named, printable, rate, size } from "./dom.js";

/** @typedef {"rate" | "stored_bytes" | "free_bytes" | "replicas" | "leaders"} Measure */
/**
 * An api.Node. Fields that are zero are absent.
 * @typedef {{name: string, role: string, state: string, address: string, zone?: string, note?: string, live?: boolean, leader?: boolean}
 *   & Partial<Record<Measure, number>>} Member
 */

/** @type {Record<Measure, [string, (value?: number) => string]>} */
const MEASURES = {
  rate: ["Download rate", rate],
  stored_bytes: ["Stored bytes", size],
  free_bytes: ["Free disk", size],
  replicas: ["Replicas", count],
  leaders: ["Leaders", count],
};

/**
 * Each shade's class, the share of the median that it is under, and its legend.
 * @type {[string, number, string][]}
 */
const SHADES = [
  ["far-below", 0.5, "under 50%"],
  ["below", 0.8, "50–80%"],
  ["near", 1.25, "80–125%"],
  ["above", 2, "125–200%"],
  ["far-above", Infinity, "more"],
];

const MOST_OUTLIERS = 6;
const order = new Intl.Collator("en", { numeric: true }).compare;

/**
 * @param {string} shade
 * @param {Node | string} text
 */
const swatch = (shade, text) => el("span", "", el("i", `swatch ${shade}`), text);

/** @param {Member[]} members */
export function describeCoordinators(members) {
  const coordinators = members.filter((m) => m.role === "coordinator" && m.state !== "gone");
  const leader = printable(coordinators.find((c) => c.leader)?.name ?? "none");
  return `${coordinators.filter((c) => c.live).length} of ${counted(coordinators.length, "coordinator")} live; ${leader} leads`;
}

/**
 * @param {Member[]} members
 * @param {string | undefined} pointed the name of the node under the pointer
 */
export function showNodes(members, pointed) {
  const nodes = members.filter((m) => m.role === "node" && m.state !== "gone");
  nodes.sort((a, b) => order(a.zone ?? "", b.zone ?? "") || order(a.name, b.name));
  const live = nodes.filter((n) => n.live);
  const measure = /** @type {Measure} */ (field("measure").value || (live.some((n) => n.rate) ? "rate" : "stored_bytes"));
  const [title, format] = MEASURES[measure];
  const values = live.map((n) => n[measure] ?? 0).filter((value) => value > 0).sort((a, b) => a - b);
  const median = values[values.length >> 1] ?? 0;
  /** @param {Member} node */
  const share = (node) => (node[measure] ?? 0) / median;
  /** @param {Member} node */
  const shade = (node) => {
    if (!node.live) return "down";
    if (!median || (measure === "rate" && !node.rate && !node.note)) return "idle";
    return SHADES.find(([, under]) => share(node) < under)?.[0] ?? "idle";
  };
  /** @param {Member} node */
  const reading = (node) => (node.live ? format(node[measure]) : "down");

  fill(byId("node-count"), `${count(live.length)} of ${count(nodes.length)} live`);
  byId("heat").className = nodes.length <= 48 ? "few" : nodes.length <= 300 ? "some" : "";
  const zones = [...new Set(nodes.map((n) => n.zone))].map((zone) => {
    const cells = nodes.filter((n) => n.zone === zone).map((node) => {
      const cell = el("div", `cell ${shade(node)}`, `${printable(node.name)}\n${reading(node)}`);
      cell.dataset.node = node.name;
      return cell;
    });
    return el("div", "zone", zone ? el("h3", "", named(zone)) : "", el("div", "cells", ...cells));
  });
  fill(byId("heat"), ...zones);
  const legend = SHADES.map(([name, , text]) => swatch(name, text));
  fill(byId("legend"), el("span", "", `${title}, against the median of ${format(median)}:`), ...legend, swatch("idle", "none"), swatch("down", "down"));

  /** @param {Member} node */
  const oddness = (node) => (!node.live ? 1e9 : node.note ? 1e8 : Math.min(1e7, Math.abs(Math.log(share(node)))));
  const odd = nodes.filter((n) => n.note || !["near", "idle"].includes(shade(n))).sort((a, b) => oddness(b) - oddness(a));
  fill(
    byId("outliers"),
    el("h3", "", odd.length ? "Furthest from the median" : "No node stands out"),
    ...odd.slice(0, MOST_OUTLIERS).map((n) => el("p", "", swatch(shade(n), named(n.name)), el("span", "quiet", printable(n.note ?? reading(n))))),
    odd.length > MOST_OUTLIERS ? el("p", "quiet", `and ${count(odd.length - MOST_OUTLIERS)} more`) : "",
  );
  showNode(nodes.find((n) => n.name === pointed));
}

/** @param {Member | undefined} node */
export function showNode(node) {
  if (!node) return fill(byId("node"), el("p", "quiet", "Point at a node for its details."));
  fill(
    byId("node"),
    el("h3", "", named(node.name), ", ", named(node.address)),
    el("p", "", `${node.live ? "live" : "down"}, ${node.state}; ${rate(node.rate)}`),
    el("p", "", `${counted(node.replicas ?? 0, "replica")}, ${counted(node.leaders ?? 0, "leader")}`),
    el("p", "", `${size(node.stored_bytes)} stored, ${size(node.free_bytes)} free`),
    el("p", "", printable(node.note ?? "")),
  );
}
