// The pictures on a job's page. A report joins this file with job.js, so their names must differ.

import { bytes, el, exactly, percent, sum, svg, titled } from "./elements.js";

const PALETTE = [
  "#4269d0", "#efb118", "#ff725c", "#6cc5b0", "#3ca951", "#ff8ab7", "#a463f2", "#97bbf5", "#9c6b4e",
  "#9498a0",
];
const MOST_LANES = 8;
const NARROWEST_FRAME = 0.004;
const SPILLS_FROM = 60; // percent of a worker's limit

export const colour = (index) => PALETTE[index] ?? `oklch(${50 + 12 * (index % 3)}% 0.12 ${137.5 * index})`;

function styled(node, style) {
  Object.assign(node.style, style);
  return node;
}

export const swatch = (background) => styled(el("i.cell"), { background });

/** `parts` are [colour, label, amount]. */
export function stackedBar(parts) {
  const total = sum(parts, ([, , amount]) => amount);
  const shown = parts.filter(([, , amount]) => amount >= total / 100);
  const piece = ([background, label, flex]) => titled(styled(el("i"), { background, flex }), label);
  const entry = ([fill, label, amount]) =>
    el("span", swatch(fill), `${label} `, el("span.dim", exactly(amount)));
  return [el("div.causes", shown.map(piece)), el("div.legend", shown.map(entry))];
}

function plot(labels, drawing, seconds) {
  const ticks = [0, 0.25, 0.5, 0.75, 1].map((at) => el("span", at ? exactly(at * seconds) : "0"));
  return el("div.plot", labels, drawing, el("small.axis", ticks));
}

/** A row for each worker, with a lane for each slot. One path draws all of an operation's runs. */
export function streamChart(stream, operations, seconds) {
  const paths = operations.map(() => []);
  stream.forEach(({ slots, spans }, row) => {
    const ends = Array(Math.min(slots, MOST_LANES)).fill(-Infinity);
    const height = 0.9 / ends.length;
    for (const [start, length, operation] of spans.toSorted((a, b) => a[0] - b[0])) {
      const lane = ends.indexOf(Math.min(...ends));
      ends[lane] = start + length;
      const [x, width] = [(1000 * start) / seconds, (1000 * length) / seconds];
      const drawn = width > 4 ? width - 0.5 : width; // so that long runs can be told apart
      paths[operation].push(`M${x} ${row + lane * height}h${drawn}v${height}h${-drawn}z`);
    }
  });
  const drawing = svg(
    "svg",
    { viewBox: `0 0 1000 ${stream.length}`, preserveAspectRatio: "none", role: "img" },
    ...paths.map((runs, i) =>
      svg("path", { d: runs.join(""), fill: colour(i) }, svg("title", {}, operations[i].name)),
    ),
  );
  const labels = el("small.labels.rows", stream.map(({ worker }) => el("span", `worker ${worker}`)));
  const height = `${stream.length * (stream.length > 8 ? 18 : 28)}px`;
  return plot(labels, styled(drawing, { height }), seconds);
}

export function memoryChart({ times, fullest, median, spilled }, seconds) {
  const top = Math.max(100, ...Object.values(fullest).flat());
  const onDisk = Math.max(...spilled);
  const point = (value, i) => `${(1000 * times[i]) / seconds} ${top - value}`;
  const line = (values, stroke, label) => {
    const steps = values.map((v, i) => (v < 0 ? "" : `${values[i - 1] >= 0 ? "L" : "M"}${point(v, i)}`));
    return svg("path", { d: steps.join(""), stroke }, svg("title", {}, label));
  };
  const lines = Object.entries(fullest).map(([worker, values], i) => [values, colour(i), `worker ${worker}`]);
  lines.push([median, "currentColor", "median"]);
  const area = [point(0, 0), ...spilled.map((size, i) => point((top * size) / (onDisk || 1), i))];
  const drawing = svg(
    "svg",
    { class: "lines", viewBox: `0 0 1000 ${top}`, preserveAspectRatio: "none", role: "img" },
    svg("polygon", { points: [...area, point(0, times.length - 1)].join(" "), fill: "var(--line)" }),
    svg("path", { class: "limit", d: `M0 ${top - SPILLS_FROM}H1000` }),
    ...lines.map((each) => line(...each)),
  );
  return [
    plot(el("small.labels", el("span", `${top}%`), el("span", "0")), drawing, seconds),
    el(
      "div.legend",
      lines.map(([, stroke, label]) => el("span", swatch(stroke), label)),
      el("span.dim", `dashed: spilling starts, at ${SPILLS_FROM}%`),
      onDisk > 0 && el("span", swatch("var(--line)"), `on disk, where the top is ${bytes(onDisk)}`),
    ),
  ];
}

/** `stacks` has a count of samples for each stack, whose frames are joined with semicolons. */
export function flameGraph(stacks) {
  const root = { samples: 0, callees: new Map() };
  for (const [stack, samples] of Object.entries(stacks)) {
    let node = root;
    node.samples += samples;
    for (const frame of stack.split(";")) {
      if (!node.callees.has(frame)) node.callees.set(frame, { samples: 0, callees: new Map() });
      node = node.callees.get(frame);
      node.samples += samples;
    }
  }
  const below = (caller) => {
    const wide = [...caller.callees].filter(([, node]) => node.samples >= NARROWEST_FRAME * root.samples);
    const box = ([frame, node]) => {
      const label = `${frame} ${percent(node.samples / root.samples)}`;
      const width = `${(100 * node.samples) / caller.samples}%`;
      return styled(el("div", titled(el("p", label), label), below(node)), { width });
    };
    return el("div.frames", wide.sort(([, a], [, b]) => b.samples - a.samples).map(box));
  };
  return below(root);
}
