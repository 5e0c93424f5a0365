// Signing in, polling, and clicks. The link's fragment says whether a job's page is wanted.

import { byId, el, show } from "./elements.js";
import { drawJob } from "./job.js";
import { drawHistory, drawOverview, drawTask } from "./panels.js";

const POLL_MS = 2000;
const HISTORY_MS = 5000;
const PATIENCE_MS = 15000;

let workers = [];
let watched = null; // the job and number of the task that the finder shows
let questions = 0; // so that a slow answer cannot replace a later one
let historyDue = 0;
let timer;

const inLink = (field) => new URLSearchParams(location.hash.slice(1)).get(field);

/** Move a token out of the address bar, where it would be bookmarked or seen on a shared screen. */
function signIn() {
  const [token, job] = [inLink("token"), inLink("job")];
  if (token) {
    localStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname + (job ? `#job=${job}` : ""));
  }
}

function get(path, signal) {
  const headers = { Authorization: `Bearer ${localStorage.getItem("token")}` };
  return fetch(path, { headers, signal });
}

function warn(text, stale = false) {
  show("alert", text);
  byId("alert").hidden = !text;
  document.body.classList.toggle("stale", stale);
}

async function refresh(about = "job") {
  const job = inLink("job");
  const path = job ? `api/${about}?${new URLSearchParams({ job })}` : "api/overview";
  const response = await get(path, AbortSignal.timeout(PATIENCE_MS));
  if (job !== inLink("job")) return;
  const refused = response.status === 401;
  byId("signed-out").hidden = !refused;
  byId("job").hidden = refused || !job;
  document.querySelector("main").hidden = refused || Boolean(job);
  if (!refused && !job) return refreshOverview(await response.json());
  warn("");
  if (response.ok) drawJob(await response.json(), true);
  else show("job", el("section", el("p.verdict", await response.text())));
}

async function refreshOverview(overview) {
  const { worker_fields, log_error, stranded } = overview.cluster;
  workers = overview.cluster.workers.map((row) =>
    Object.fromEntries(worker_fields.map((field, i) => [field, row[i]])),
  );
  drawOverview(overview, workers);
  const spool = stranded ? "The spool disk is full or failing, so recipes wait in memory." : "";
  warn(log_error ? `The event log is not being written: ${log_error}. ${spool}` : spool);
  if (watched) await explain(`#${watched.task}`, watched.job);
  if (Date.now() >= historyDue) {
    historyDue = Date.now() + HISTORY_MS;
    const response = await get("api/history", AbortSignal.timeout(PATIENCE_MS));
    if (response.ok) drawHistory(await response.json());
    else show("jobs", el("p.empty", await response.text()));
  }
}

async function poll() {
  try {
    if (!document.hidden) await refresh();
  } catch (error) {
    console.warn(error);
    warn("The scheduler is not answering. This is what it last said.", true);
  }
  clearTimeout(timer);
  timer = setTimeout(poll, POLL_MS);
}

/** Look in each of `jobs` until one has the key. "" stands for all of them. */
async function explain(key, ...jobs) {
  const question = ++questions;
  let response;
  for (const job of new Set(jobs)) {
    response = await get(`api/task?${new URLSearchParams({ key, job })}`);
    if (response.ok) break;
  }
  const answer = await (response.ok ? response.json() : response.text());
  if (question !== questions) return;
  watched = response.ok ? answer : null;
  if (watched) drawTask(watched, workers);
  else show("task", el("p.verdict", answer));
}

function ask(key, ...jobs) {
  watched = null;
  byId("finder").scrollIntoView({ block: "nearest" });
  explain(key, ...jobs).catch(() => show("task", el("p.verdict", "There was no answer.")));
}

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  show("task", el("p.dim", "Searching…"));
  ask(byId("key").value, watched?.job ?? "", "");
});
document.addEventListener("click", ({ target }) => {
  if (target.dataset.task) ask(`#${target.dataset.task}`, target.dataset.job);
  if (target.id === "profile") refresh("profile").catch(console.warn);
});
document.addEventListener("visibilitychange", poll);
window.addEventListener("hashchange", () => {
  historyDue = 0;
  signIn();
  poll();
});
signIn();
poll();
