// Building elements and wording numbers. Strings only ever become text nodes or attribute values,
// so no name that a user chose is parsed as markup.

export const byId = (id) => document.getElementById(id);

/** `el("td.dim", "text", child)`. Children that are false, null or undefined are left out. */
export function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const node = document.createElement(tag);
  if (classes.length) node.className = classes.join(" ");
  node.append(...children.flat().filter((child) => child != null && child !== false));
  return node;
}

export function svg(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

/** Make `old` like `fresh`, keeping the nodes that fit, and with them focus and selection. */
function patch(old, fresh) {
  if (old.nodeName !== fresh.nodeName) return old.replaceWith(fresh);
  if (old.isEqualNode(fresh)) return;
  if (old.nodeType === Node.TEXT_NODE) return old.replaceData(0, old.length, fresh.data);
  for (const { name } of [...old.attributes]) {
    if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (name === "style") old.style.cssText = value; // the page's policy forbids the attribute
    else old.setAttribute(name, value);
  }
  patchChildren(old, [...fresh.childNodes]);
}

function patchChildren(parent, children) {
  const olds = [...parent.childNodes];
  children.forEach((child, i) => (i < olds.length ? patch(olds[i], child) : parent.append(child)));
  for (const old of olds.slice(children.length)) old.remove();
}

export function show(id, ...children) {
  patchChildren(byId(id), [...el("div", ...children).childNodes]);
}

export function titled(node, title) {
  node.title = title;
  return node;
}

export const name = (text) => titled(el("span.name", text), text);
export const badge = (state) => el(`span.badge.${state.replace(" ", "-")}`, state);

export function bar(fraction) {
  const fill = el("i");
  fill.style.width = `${(100 * fraction).toFixed(1)}%`;
  return el("span.bar", fill);
}

/** A link to a job's page. */
export function jobLink({ job, name: text }) {
  const link = el("a", name(text || "unnamed"));
  link.href = `#job=${job}`;
  return link;
}

export const percent = (fraction) => `${Math.floor(100 * fraction)}%`;
export const moment = (seconds) =>
  new Date(1000 * seconds).toLocaleString([], { dateStyle: "medium", timeStyle: "short", hourCycle: "h23" });

/** A button that has the finder explain a task. */
export function taskLink(text, job, task) {
  const button = el("button.link", text);
  Object.assign(button.dataset, { job, task });
  return button;
}

/** `columns` maps each heading to its cells' selector. Rows past `most` are only counted. */
export function table(columns, items, cellsOf, most = 200) {
  const kinds = Object.values(columns);
  const head = Object.keys(columns).map((text, i) => el(kinds[i].replace("td", "th"), text));
  const row = (item) => el("tr", cellsOf(item).map((cell, i) => el(kinds[i], cell)));
  return [
    el("table", el("thead", el("tr", head)), el("tbody", items.slice(0, most).map(row))),
    items.length > most && el("p.dim", `and ${count(items.length - most)} more`),
  ];
}

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const ROUGH = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

export const count = WHOLE.format;
export const rough = ROUGH.format;
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export function bytes(size) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const power = Math.min(Math.floor(Math.log10(Math.max(size, 1)) / 3), units.length - 1);
  return `${rough(size / 1000 ** power)} ${units[power]}`;
}

/** A duration, to three figures if it is short. */
export function exactly(seconds) {
  if (seconds >= 60) return duration(seconds);
  return seconds >= 1 ? `${rough(seconds)} s` : `${rough(1000 * seconds)} ms`;
}

export function duration(seconds) {
  const whole = Math.round(seconds);
  if (seconds > 0 && seconds < 1) return "<1 s";
  if (whole < 60) return `${whole} s`;
  if (whole < 600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  const minutes = Math.round(whole / 60);
  if (minutes < 60) return `${minutes} min`;
  return `${count(Math.floor(minutes / 60))} h ${minutes % 60} min`;
}
