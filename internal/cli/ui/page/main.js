// Polls the server, and hands each part of its answers to the module that draws it.
import { showShards, showThroughput } from "./charts.js";
import { byId, field, OLD, printable, span } from "./dom.js";
import { showPoints, showProblems, verdict } from "./health.js";
import { foremost, headline, listJobs, showJob } from "./jobs.js";
import { showNode, showNodes } from "./nodes.js";
import { showBusiest, showTables } from "./tables.js";

/**
 * @template T
 * @typedef {{value: T | null, age: number, error: string, stale: boolean, asking?: boolean}} Reading
 */
/**
 * @typedef {object} Answer
 * @property {number} now the server's Unix time in milliseconds
 * @property {Reading<import("./health.js").Status>} status
 * @property {Reading<import("./jobs.js").Job[]>} jobs
 * @property {Reading<import("./charts.js").Shards>} shards
 * @property {import("./charts.js").Point[] | null} history of the job that was asked for
 */

const POLL_MS = 1000;
const TIMEOUT_MS = 5000;

/** The job that the user picked. Without one, the page shows the foremost. */
let picked = "";
let charted = "";
/** @type {string | undefined} */
let pointed;
/** @type {import("./nodes.js").Member[]} */
let members = [];

/**
 * Says on each section that is drawn from a reading how old that is, and greys it out if it is stale.
 * @param {string} name
 * @param {Reading<unknown> | null} reading null if the page has lost its server
 */
function showAge(name, reading) {
  const { value, age, error, stale } = reading ?? { value: null, age: 0, error: "", stale: true };
  const why = error && byId("trouble").hidden ? `: ${printable(error)}` : ""; // an outage is explained once, at the top
  const note = stale ? `Not current${value ? `, as of ${span(age)} ago` : ""}${why}` : value && age > OLD ? `As of ${span(age)} ago` : "";
  for (const section of document.querySelectorAll(`[data-from=${name}]`)) {
    section.classList.toggle("stale", stale);
    if (note) section.setAttribute("data-age", note);
    else section.removeAttribute("data-age");
  }
}

/**
 * Polls a call for as long as the page is open.
 * @template T
 * @param {string} path
 * @param {() => Record<string, string>} query
 * @param {(answer: T | null) => void} show gets null if the server does not answer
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
    show(answer);
  }
  ask();
  return ask;
}

/** @param {Answer | null} answer */
function showStatus(answer) {
  showProblems(answer && answer.status, answer?.jobs.stale ? Math.min(answer.status.age, answer.jobs.age) : 0);
  for (const name of /** @type {const} */ (["status", "jobs", "shards"])) showAge(name, answer && answer[name]);
  if (!answer) return void (document.title = "No answer · Longshore");

  const { now, status, jobs, shards, history } = answer;
  const job = jobs.value?.find((j) => j.id === picked) ?? foremost(jobs.value ?? [], status.value?.problems ?? []);
  const titles = status.asking ? [] : status.stale ? ["No answer"] : [verdict(status.value), job && !jobs.stale && headline(job)];
  document.title = [...titles, "Longshore"].filter(Boolean).join(" · ");
  if (status.value) {
    showPoints(status.value, now);
    showBusiest(status.value.busiest_tables ?? []);
    members = status.value.nodes ?? [];
    showNodes(members, pointed);
  }
  if (jobs.value) {
    showJob(job, picked, now);
    listJobs(jobs.value, job, picked);
  }
  if (shards.value) showShards(shards.value);
  if (job && job.id !== charted) {
    charted = job.id;
    showThroughput([]);
    askStatus();
  } else {
    showThroughput(history ?? []);
  }
}

/** @param {Reading<import("./tables.js").Matches> | null} answer */
function showMatches(answer) {
  showAge("tables", answer);
  if (answer) showTables(answer.value);
}

/** @param {string} id of a job, or "" for none */
function pick(id) {
  picked = id;
  askStatus();
}

/**
 * Returns a data attribute of the element that an event is for.
 * @param {Event} event
 * @param {string} name
 */
const dataOf = (event, name) => /** @type {Element} */ (event.target).closest(`[data-${name}]`)?.getAttribute(`data-${name}`);

const askStatus = poll("api/status", () => ({ job: charted }), showStatus);
const askTables = poll("api/tables", () => ({ text: field("search").value, state: field("state").value }), showMatches);

byId("search").addEventListener("input", askTables);
byId("state").addEventListener("change", askTables);
byId("measure").addEventListener("change", () => showNodes(members, pointed));
byId("jobs").addEventListener("click", (event) => {
  const id = dataOf(event, "key");
  if (!id) return;
  pick(id === picked ? "" : id);
  if (picked) byId("job").scrollIntoView({ block: "nearest" });
});
byId("job").addEventListener("click", (event) => dataOf(event, "key") === "unpick" && pick(""));
byId("heat").addEventListener("pointerover", (event) => {
  pointed = dataOf(event, "node") ?? pointed;
  showNode(members.find((m) => m.name === pointed));
});
