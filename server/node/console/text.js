// Puts figures and text on the page. Rows and logs hold whatever players typed, so all of it becomes
// text nodes. What the operator has selected is left as it is.

export const element = (id) => document.getElementById(id);
export const count = (value, digits = 0) => value.toLocaleString("en", { maximumFractionDigits: digits });
export const rough = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3, notation: "compact" });
export const percent = (share) => `${rough(share * 100)}%`;
export const clockTime = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB");

const inUnits = (units) => (value) => {
  const [name, size] = Object.entries(units).findLast(([, size], index) => index === 0 || value >= size);
  return value ? `${count(value / size, value < 10 * size ? 1 : 0)} ${name}` : "0";
};
export const duration = inUnits({ µs: 1e-6, ms: 1e-3, s: 1, min: 60, h: 3600, days: 86400 });
export const bytes = inUnits({ B: 1, KiB: 2 ** 10, MiB: 2 ** 20, GiB: 2 ** 30 });

export function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(node, true);
}

const shownTexts = new WeakMap();

/** Escapes what the command escapes, and keeps each quoted string from reordering what is around it. */
export function showText(target, text) {
  if (shownTexts.get(target) === text || isSelected(target)) return;
  shownTexts.set(target, text);
  const spell = (c) => ({ "\n": "\\n", "\r": "\\r", "\t": "\\t" })[c] ?? `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`;
  const parts = text.replace(/[\p{Cc}\p{Bidi_Control}\u2028\u2029]/gu, spell).split(/("(?:[^"\\]|\\.)*")/);
  const isolated = (textContent) => Object.assign(document.createElement("bdi"), { dir: "ltr", textContent });
  target.replaceChildren();
  for (const [index, part] of parts.entries()) target.append(index % 2 ? isolated(part) : part);
}

const shownLines = new WeakMap();

/**
 * A column is a heading and a class. A row has `cells`, and may have a `tone`. It keeps its element for
 * as long as it keeps its `key`, or else its first cell.
 */
export function showTable(id, columns, rows, ifEmpty = "") {
  const table = element(id);
  const [old, lines, repeats] = [shownLines.get(table) ?? new Map(), new Map(), new Map()];
  const headings = columns.map(([heading]) => heading);
  const add = (tag, { cells, tone, key = cells[0] }) => {
    repeats.set(key, (repeats.get(key) ?? 0) + 1);
    const name = JSON.stringify([headings, key, repeats.get(key)]);
    const line = old.get(name) ?? newLine(tag, columns);
    line.className = tone || "";
    for (const [index, cell] of [...line.cells].entries()) showText(cell, cells[index] ?? "");
    lines.set(name, line);
  };
  if (columns.length && (rows.length || !ifEmpty)) add("th", { cells: headings });
  for (const row of rows) add("td", row);

  const [body, order] = [table.tBodies[0] ?? table.createTBody(), [...lines.values()]];
  for (const [name, line] of old) {
    if (isSelected(line)) lines.set(name, line);
    else if (!lines.has(name)) line.remove();
  }
  // Moving a line would end its selection, so the others move around it.
  let next = body.firstChild;
  for (const line of order) {
    if (line !== next && !isSelected(line)) body.insertBefore(line, next);
    next = line.nextSibling;
  }
  shownLines.set(table, lines);
  showText(table.createCaption(), rows.length ? "" : ifEmpty);
}

function newLine(tag, columns) {
  const line = document.createElement("tr");
  for (const [, className] of columns) line.append(Object.assign(document.createElement(tag), className && { className }));
  return line;
}
