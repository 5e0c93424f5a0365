// Each panel, drawn from the overview that the scheduler last gave.

import {
  badge, bar, byId, bytes, count, duration, el, exactly, jobLink, moment, name, percent, plural,
  rough, show, sum, svg, table, taskLink, titled,
} from "./elements.js";

const TROUBLE = {
  silent: "not answering",
  full: "out of memory and disk",
  late: "answering seconds late",
  isolated: "cut off from its peers",
  slow: "on a slow link",
  unsteady: "pausing again and again",
  blind: "cannot see some data",
  paused: "short of memory",
  draining: "handing over its data",
};
const GRAPH_ORDER = ["failing", "stopping", "rolling back", "running", "arriving", "queued", "failed", "done"];

const slotTime = (seconds) => `${duration(seconds)} of slot time`;

export function drawOverview({ viewer, graphs, datasets, cluster }, workers) {
  const { address, uptime, memory } = cluster;
  show("scheduler", `${address} · up ${duration(uptime)} · ${bytes(memory)}`);
  show("viewer", viewer || "administrator");
  show("graphs-title", viewer ? "Your graphs" : "Graphs");
  drawTotals(cluster, workers);
  drawGraphs(graphs);
  drawDatasets(datasets);
  drawUsers(cluster);
  drawMap(workers);
  drawTrouble(cluster, workers);
  drawChart(cluster);
}

function drawTotals(cluster, workers) {
  const tile = (label, figure, note) =>
    el("section", el("span.dim", label), el("strong", figure), el("span.dim", note));
  const recent = cluster.chart.slice(-5);
  const rate = sum(recent, ([finished]) => finished) / Math.max(recent.length, 1);
  const { running = 0, queued = 0, arriving = 0 } = cluster.graphs;
  const busy = sum(workers, (w) => Math.min(w.slots, w.assigned));
  const limit = bytes(sum(workers, (w) => w.memory_limit));
  const spilled = sum(workers, (w) => w.spilled);
  const wasted = cluster.recomputed_seconds / (cluster.busy_seconds || 1);
  show(
    "totals",
    tile("Graphs running", count(running), `${count(queued + arriving)} waiting to start`),
    tile("Tasks a second", rough(rate), `${count(cluster.finished)} finished in all`),
    tile(
      "Slots with work",
      `${count(busy)} of ${count(sum(workers, (w) => w.slots))}`,
      `on ${plural(workers.length, "worker")}`,
    ),
    tile(
      "Workers' memory",
      bytes(sum(workers, (w) => w.memory)),
      `of ${limit}${spilled ? `, and ${bytes(spilled)} on disk` : ""}`,
    ),
    tile(
      "Recomputed",
      plural(cluster.recomputed, "task"),
      `${(100 * wasted).toFixed(1)}% of current graphs' slot time`,
    ),
  );
}

function ending(graph) {
  if (graph.state === "done" && graph.persisted) return badge("persisted");
  if (graph.state === "failed") {
    return [badge("failed"), el("small", `can be retried for ${duration(graph.retry_seconds)}`)];
  }
  if (graph.state !== "running") return badge(graph.state);
  if (graph.seconds_left === null) return el("span.dim", "cannot be told yet");
  const end = new Date(Date.now() + 1000 * graph.seconds_left);
  const clock = end.toLocaleTimeString([], { timeStyle: "short", hourCycle: "h23" });
  return [
    el("b", `in ${graph.unmeasured ? "at least " : ""}${duration(graph.seconds_left)}`),
    el("small", `${graph.unmeasured ? "not before" : "at about"} ${clock}`),
  ];
}

function drawGraphs(graphs) {
  if (!graphs.length) return show("graphs", el("p.empty", "No graph is running."));
  const rank = (graph) => GRAPH_ORDER.indexOf(graph.state);
  graphs.sort((a, b) => rank(a) - rank(b) || b.tasks - a.tasks || a.graph - b.graph);
  const columns = {
    Job: "td", Progress: "td.grow", Ends: "td", Recomputed: "td.number", Holds: "td.number",
  };
  const cells = (graph) => {
    const fraction = graph.state === "done" ? 1 : (graph.fraction ?? (graph.retry_seconds ? graph.done / graph.tasks : 0));
    return [
      [
        jobLink(graph),
        el("small", taskLink(graph.job, graph.job, graph.tasks - 1), " ", name(graph.user), ` · ${duration(graph.age)} old`),
      ],
      [
        el("span.meter", bar(fraction), el("b", percent(fraction))),
        el("small", `${count(graph.done)} of ${plural(graph.tasks, "task")}`),
      ],
      ending(graph),
      graph.recomputed
        ? [count(graph.recomputed), el("small", slotTime(graph.recomputed_seconds))]
        : el("span.dim", "–"),
      bytes(graph.held_bytes),
    ];
  };
  show("graphs", ...table(columns, graphs, cells));
}

function drawDatasets(datasets) {
  const columns = { Dataset: "td.grow", Owner: "td", "Also read by": "td.prose", Size: "td.number" };
  const cells = (dataset) => [
    name(dataset.name),
    name(dataset.user),
    dataset.readers.length ? name(dataset.readers.join(", ")) : el("span.dim", "nobody"),
    dataset.is_lost ? el("span.badge.costly", "lost") : bytes(dataset.size),
  ];
  byId("datasets-title").hidden = !datasets.length;
  show("datasets", datasets.length > 0 && table(columns, datasets, cells));
}

export function drawHistory({ jobs, usage, warning }) {
  const columns = {
    Job: "td.grow", Started: "td", State: "td", Took: "td.number", "Slot time": "td.number",
    "Limited by": "td",
  };
  const cells = (job) => [
    [jobLink(job), el("small", `${job.job} `, name(job.user))],
    moment(job.started),
    badge(job.state),
    exactly(job.seconds),
    exactly(job.slot_seconds),
    job.limit,
  ];
  show("jobs", jobs.length ? table(columns, jobs, cells) : el("p.empty", "There has been none."));
  const headings = { Day: "td", User: "td", Jobs: "td.number", "Slot time": "td.number" };
  const row = (each) => [each.day, name(each.user), count(each.jobs), duration(each.slot_seconds)];
  const days = usage.length ? table(headings, usage, row, 1000) : el("p.empty", "None yet.");
  show("usage", warning ? el("p", warning) : null, days);
}

function drawUsers({ users, rate_seconds }) {
  if (!users.length) return show("users", el("p.empty", "Nobody has run anything yet."));
  users.sort((a, b) => b.recent_seconds - a.recent_seconds || b.busy_seconds - a.busy_seconds);
  const total = sum(users, (user) => user.recent_seconds) || 1;
  const columns = { User: "td", [`Share of the last ${rate_seconds} s`]: "td.grow", Holds: "td.number" };
  const cells = (user) => {
    const share = user.recent_seconds / total;
    const weight = user.weight === 1 ? "" : ` · weight ${rough(user.weight)}`;
    return [
      [name(user.user), el("small", plural(user.graphs, "graph") + weight)],
      [
        el("span.meter", bar(share), el("b", `${Math.round(100 * share)}%`)),
        el("small", `${slotTime(user.busy_seconds)} in all`),
      ],
      bytes(user.held_bytes),
    ];
  };
  show("users", ...table(columns, users, cells));
}

function drawMap(workers) {
  const look = (w) => (w.state !== "active" ? w.state : w.assigned ? "busy" : "idle");
  const memory = (w) => `${bytes(w.memory)} of ${bytes(w.memory_limit)}`;
  const about = (w) => `Worker ${w.worker} on ${w.host}: ${look(w)}\n${w.address}\n${memory(w)}`;
  byId("map").classList.toggle("dense", workers.length > 150);
  show("map", workers.map((w) => titled(el(`i.cell.${look(w)}`), about(w))));
  show(
    "legend",
    ["busy", "idle", ...Object.keys(TROUBLE)].map((state) => {
      const number = workers.filter((w) => look(w) === state).length;
      return number > 0 && el("span", el(`i.cell.${state}`), `${count(number)} ${state}`);
    }),
  );
}

function drawTrouble({ deaths, now, gone }, workers) {
  const cost = ({ lost_values, lost_runs }) =>
    lost_values || lost_runs
      ? el("b", `${plural(lost_values, "value")}, ${plural(lost_runs, "task")}`)
      : el("span.dim", "nothing");
  const ailing = Object.entries(TROUBLE).flatMap(([state, meaning]) =>
    workers
      .filter((w) => w.state === state)
      .map((w) => [
        badge(state),
        [el("span.id", w.worker), " ", el("span.dim", name(w.host))],
        `${meaning}; using ${bytes(w.memory)}`,
        "",
        "",
      ]),
  );
  const dead = deaths.toReversed().map((death) => [
    el(`span.badge${death.lost_values || death.lost_runs ? ".costly" : ""}`, "gone"),
    [el("span.id", death.worker), " ", el("span.dim", name(death.address))],
    death.reason,
    `${duration(now - death.time)} ago`,
    cost(death),
  ]);
  const rows = [...ailing, ...dead];
  if (!rows.length) {
    const news = workers.length ? "None is paused, draining or dead." : "No worker has joined.";
    return show("trouble", el("p.empty", news));
  }
  const columns = {
    State: "td", Worker: "td", Why: "td.prose", When: "td.number", "Lost, to be redone": "td.number",
  };
  const forgotten = gone > deaths.length && el("p.dim", `${count(gone)} have gone in all`);
  show("trouble", ...table(columns, rows, (row) => row), forgotten);
}

function drawChart({ chart, chart_seconds }) {
  const span = Math.min(Math.max(chart.length - 1, 30), chart_seconds);
  const peak = Math.max(1, ...chart.map(([finished]) => finished));
  const x = (i) => span - (chart.length - 1 - i);
  const area = (kind, field) => {
    const line = chart.map((second, i) => `${x(i)},${(100 - (96 * second[field]) / peak).toFixed(1)}`);
    return svg("polygon", { class: kind, points: `${x(0)},100 ${line.join(" ")} ${span},100` });
  };
  const losses = chart.flatMap(([, , gone], i) => (gone ? [`M${x(i)} 0V100`] : []));
  show(
    "chart",
    el("small", `${rough(peak)} at most`),
    svg(
      "svg",
      { viewBox: `0 0 ${span} 100`, preserveAspectRatio: "none", role: "img" },
      area("finished", 0),
      area("recomputed", 1),
      svg("path", { class: "losses", d: losses.join("") }),
    ),
    el(
      "small.axis",
      el("span", `${duration(span)} ago`),
      el("span", el("i.cell.paused"), "recomputed"),
      el("span", el("i.tick"), "a worker went"),
      el("span", "now"),
    ),
  );
}

export function drawTask(task, workers) {
  const place = (id) => {
    const worker = workers.find((w) => w.worker === id);
    return el("li", `worker ${id} `, worker && el("span.dim", name(worker.host), ` ${worker.address}`));
  };
  const input = ([number, key]) => el("li", taskLink(key, task.job, number));
  const list = (heading, items) => items.length > 0 && el("div", el("small", heading), el("ul", items));
  show(
    "task",
    el("p.key", task.key),
    el("small", `task ${count(task.task)} of job ${task.job}`),
    el("p.verdict", `${task.reason[0].toUpperCase()}${task.reason.slice(1)}.`),
    list(task.state === "done" ? `Its ${bytes(task.size)} are held by` : "On", task.workers.map(place)),
    list("It waits for", task.waiting_for.map(input)),
  );
}
