// Polls the server, and hands each part of its answers to the module that draws it.
import { showShards, showThroughput } from "./charts.js";
import { byId, field, fill, printable, span } from "./dom.js";
import { listJobs, percent, showJob, unfinished } from "./jobs.js";
import { showNode, showNodes } from "./nodes.js";
import { showTables } from "./tables.js";

/**
 * @template T
 * @typedef {{value: T | null, age: number, error: string}} Reading
 */
/**
 * @typedef {object} Status
 * @property {Reading<{jobs: import("./jobs.js").Job[] | null, nodes: import("./nodes.js").Member[]}>} status
 * @property {Reading<import("./charts.js").Shards>} shards
 * @property {import("./charts.js").Point[] | null} history of the job that was asked for
 */

const POLL_MS = 1000;
const TIMEOUT_MS = 10_000;

/** The job that the user picked. Without one, the page follows the newest, and unfinished jobs first. */
let picked = "";
let charted = "";
/** @type {string | undefined} */
let pointed;
/** @type {import("./nodes.js").Member[]} */
let members = [];

/** @param {string} text */
function showTrouble(text) {
  fill(byId("trouble"), printable(text));
  byId("trouble").hidden = !text;
  document.querySelector("main")?.classList.toggle("stale", text !== "");
  if (text) document.title = "No answer · Longshore";
}

/**
 * Polls a call for as long as the page is open.
 * @template T
 * @param {string} path
 * @param {() => Record<string, string>} query
 * @param {(answer: T) => void} show
 * @returns {() => Promise<void>} asks again at once; an earlier question's answer is then dropped
 */
function poll(path, query, show) {
  let [latest, timer] = [0, 0];
  async function ask() {
    const mine = ++latest;
    clearTimeout(timer);
    const answer = await fetch(`${path}?${new URLSearchParams(query())}`, { signal: AbortSignal.timeout(TIMEOUT_MS) })
      .then((response) => response.json())
      .catch(() => null);
    if (mine !== latest) return;
    timer = window.setTimeout(ask, POLL_MS);
    if (answer) show(answer);
    else showTrouble("This page has lost its server. Run `longshore ui` again, and open the new address. Jobs are not affected.");
  }
  ask();
  return ask;
}

/** @param {Status} answer */
function showStatus({ status, shards, history }) {
  showTrouble(status.error && `No answer from the cluster for ${span(status.age)}: ${status.error}`);
  if (!status.value) return;
  const jobs = status.value.jobs ?? [];
  const job = jobs.find((j) => j.id === picked) ?? jobs.findLast(unfinished) ?? jobs.at(-1);
  if (!status.error) document.title = job ? `${percent(job)}% ${job.state} · Longshore` : "Longshore";
  showJob(job);
  listJobs(jobs, job);
  members = status.value.nodes;
  showNodes(members, pointed);
  if (shards.value) showShards(shards.value);
  if (job && job.id !== charted) {
    charted = job.id;
    askStatus();
  } else {
    showThroughput(history ?? []);
  }
}

/**
 * Returns a data attribute of the element that an event is for.
 * @param {Event} event
 * @param {string} name
 */
const dataOf = (event, name) => /** @type {Element} */ (event.target).closest(`[data-${name}]`)?.getAttribute(`data-${name}`);

const askStatus = poll("api/status", () => ({ job: charted }), showStatus);
const askTables = poll("api/tables", () => ({ text: field("search").value, state: field("state").value }), showTables);

byId("search").addEventListener("input", askTables);
byId("state").addEventListener("change", askTables);
byId("measure").addEventListener("change", () => showNodes(members, pointed));
byId("jobs").addEventListener("click", (event) => {
  picked = dataOf(event, "job") ?? picked;
  askStatus();
  byId("job").scrollIntoView({ block: "nearest" });
});
byId("heat").addEventListener("pointerover", (event) => {
  pointed = dataOf(event, "node") ?? pointed;
  showNode(members.find((m) => m.name === pointed));
});
