// A job's page, drawn from its report: live on the dashboard, or in the file of `Job.report`.

import { colour, flameGraph, memoryChart, stackedBar, streamChart, swatch } from "./charts.js";
import {
  badge, bar, bytes, count, duration, el, exactly, moment, name, percent, plural, show, sum, table,
  titled,
} from "./elements.js";

// Shades of one colour, the largest cause first, so that none is taken for an operation's.
const shade = (rank) => `color-mix(in srgb, var(--accent) ${100 * 0.55 ** rank}%, var(--line))`;
const ENDINGS = ["done", "failed", "cancelled", "lost"];

function identified(node, id) {
  node.id = id;
  return node;
}

const section = (kind, title, note, ...content) =>
  el(`section${kind}`, el("h2", title, el("small", note)), ...content);
const scrolling = (id, content) => identified(el("div.scroll", content), id);
const unlessZero = (amount, wording) => (amount ? wording(amount) : el("span.dim", "–"));

export function drawJob(report, live) {
  const running = !ENDINGS.includes(report.summary.state);
  // The charts begin when the scheduler was given the graph, and the job when it was compiled.
  const ends = report.stream.flatMap(({ spans }) => spans.map(([start, length]) => start + length));
  const seconds = Math.min(Math.max(1e-3, ...ends, ...report.memory.times), report.summary.seconds);
  show(
    "job",
    heading(report, running),
    byOperation(report.operations, running),
    taskStream(report, seconds),
    memoryUse(report.memory, seconds),
    longestTasks(report),
    profileOf(report.profile, live && running),
    logOf(report.log),
  );
}

function heading({ summary, verdict, causes, fraction, seconds_left, unmeasured }, running) {
  const facts = [
    summary.job,
    summary.user,
    `started ${moment(summary.started)}`,
    `${running ? "running for" : "took"} ${exactly(summary.seconds)}`,
    plural(summary.tasks, "task"),
    `${exactly(summary.slot_seconds)} of slot time`,
  ];
  const left = seconds_left === null
    ? "its end cannot be told yet"
    : `ends in ${unmeasured ? "at least" : "about"} ${duration(seconds_left)}`;
  const guess = unmeasured ? ` (${plural(unmeasured, "operation")} not yet timed)` : "";
  const parts = Object.entries(causes).map(([cause, time], rank) => [shade(rank), cause, time]);
  const content = el(
    "section",
    el("h2", summary.name, badge(summary.state), el("small", facts.join(" · "))),
    running && el("span.meter", bar(fraction), el("b", `${percent(fraction)} of its work`), left + guess),
    el("p.verdict", verdict),
    stackedBar(parts),
  );
  return identified(content, "summary");
}

const labelled = (operations, i) => [swatch(colour(i)), name(operations[i].name)];

function byOperation(operations, running) {
  const total = sum(operations, (operation) => operation.seconds) || 1;
  const columns = {
    Operation: "td", "Tasks done": "td.grow", "Slot time": "td.grow", Each: "td.number",
    "Waited for inputs": "td.number", "Moved to it": "td.number", Spilled: "td.number",
    "Held at most": "td.number", ...(running && { "Held now": "td.number" }),
  };
  const cells = ([i, each]) => [
    labelled(operations, i),
    el("span.meter", bar(each.done / each.tasks), el("b.tasks", `${count(each.done)} / ${count(each.tasks)}`)),
    el("span.meter", bar(each.seconds / total), el("b", unlessZero(each.seconds, exactly))),
    unlessZero(each.each, exactly),
    unlessZero(each.waited, exactly),
    ...[each.moved, each.spilled, each.most_held].map((size) => unlessZero(size, bytes)),
    ...(running ? [unlessZero(each.held, bytes)] : []),
  ];
  const rows = [...operations.entries()].sort(([, a], [, b]) => b.seconds - a.seconds);
  const note = "times are summed over all slots; steps that Dask fused into one task are named together";
  return section("", "By operation", note, scrolling("operations", table(columns, rows, cells)));
}

function taskStream({ stream, operations, memory }, seconds) {
  const some = memory.workers > stream.length ? `on ${stream.length} of ${count(memory.workers)} workers; ` : "";
  const note = `${some}short tasks are sampled; a gap is a slot that was not running this job`;
  const chart = stream.length ? streamChart(stream, operations, seconds) : el("p.empty", "No task has run.");
  return identified(section("", "Task stream", note, chart), "stream");
}

function memoryUse(memory, seconds) {
  const drawn = Object.keys(memory.fullest).length;
  const some = memory.workers > drawn ? `the ${drawn} fullest of ${count(memory.workers)}, ` : "";
  const chart = memory.times.length > 1 ? memoryChart(memory, seconds) : el("p.empty", "Too few readings.");
  const note = `${some}as shares of their limits, for all jobs together`;
  return identified(section(".wide", "Workers' memory", note, chart), "memory");
}

function longestTasks({ longest, operations }) {
  const cells = (run) => [
    [swatch(colour(run.operation)), titled(el("code", run.key), operations[run.operation].name)],
    run.worker,
    [exactly(run.seconds), run.running && el("small", "still running")],
  ];
  const rows = table({ Task: "td.prose", Worker: "td.number", Time: "td.number" }, longest, cells);
  return section(".narrow", "Longest tasks", "", scrolling("longest", rows));
}

function profileOf(profile, askable) {
  if (!profile && !askable) return null;
  const { stacks = {}, awaited = 0, error = "" } = profile ?? {};
  const sampled = Object.keys(stacks).length > 0;
  const nothing = profile ? "No task was caught running." : "See which functions its tasks are in now.";
  const button = askable && !awaited && identified(el("button", "Sample for 5 s"), "profile");
  const content = el(
    "section",
    el("h2", "Flame graph", el("small", "callers are above, and width is time"), button),
    sampled && el("div.scroll", flameGraph(stacks)),
    (awaited || error || !sampled) && el("p.dim", awaited ? "Sampling…" : error || nothing),
  );
  return identified(content, "flames");
}

function logOf(log) {
  const columns = { At: "td.number", Worker: "td.number", Task: "td", From: "td", Text: "td.prose" };
  const cells = (line) => [exactly(line.time), line.worker || "", name(line.key), line.stream, line.text.trimEnd()];
  const rows = log.length ? table(columns, log.toReversed(), cells) : el("p.empty", "Nothing.");
  return section("", "What workers logged", "the latest first", scrolling("log", rows));
}
