// The file of `performance_report`: all the jobs of its block, above the page of one of them.

import { badge, bar, count, el, exactly, plural, show, sum, table } from "./elements.js";
import { drawJob } from "./job.js";

export function drawBlock({ reports, seconds, unrecorded }) {
  const began = Math.min(...reports.map(({ summary }) => summary.started));
  const longest = reports.reduce((a, b) => (b.summary.seconds > a.summary.seconds ? b : a), reports[0]);
  const chosen = reports.find(({ summary }) => `#${summary.job}` === location.hash) ?? longest;
  const cells = (report) => {
    const { summary } = report;
    const link = el("a", report === chosen ? el("b", summary.name) : summary.name);
    link.href = `#${summary.job}`;
    return [
      link,
      badge(summary.state),
      exactly(summary.started - began),
      el("span.meter", bar(Math.min(1, summary.seconds / seconds)), el("b", exactly(summary.seconds))),
      count(summary.tasks),
      exactly(summary.slot_seconds),
      summary.limit,
    ];
  };
  const columns = {
    Job: "td", State: "td", "Began after": "td.number", Took: "td.grow", Tasks: "td.number",
    "Slot time": "td.number", "Limited by": "td",
  };
  const facts = [
    `took ${exactly(seconds)}`,
    plural(reports.length + unrecorded, "job"),
    `${exactly(sum(reports, ({ summary }) => summary.slot_seconds))} of slot time`,
    ...(unrecorded ? [`the scheduler has no record of ${count(unrecorded)}`] : []),
  ];
  const rows = el("div.scroll", table(columns, reports, cells, reports.length));
  show("block", el("section", el("h2", "The whole block", el("small", facts.join(" · "))), rows));
  if (chosen) drawJob(chosen, false);
}
