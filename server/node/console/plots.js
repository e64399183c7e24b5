// Plots the samples that the nodes keep, with the timeline's events as dotted lines.

import { answering } from "./health.js";
import { clockTime, duration, element, percent, rough, showText } from "./text.js";

const POINTS = 150;
const MARGIN = { left: 48, top: 8, bottom: 20 };
const TICK_SECONDS = [60, 120, 300, 600, 1200, 1800];
const TICK_PIXELS_MIN = 60;

const sum = (values) => values.reduce((total, value) => total + value);
const mean = (values) => sum(values) / values.length;
const most = (values) => Math.max(...values);
/** A node that has restarted has forgotten its part. */
const total = (values, nodes) => (values.length >= nodes ? sum(values) : undefined);
const median = (values) => values.toSorted((a, b) => a - b)[(values.length - 1) >> 1];

/** `overTime` joins one node's samples into a point, and `overNodes` joins the nodes. */
const line = (name, read, overTime = mean, overNodes = most) => ({ name, read, overTime, overNodes });

/** `least` is the least height of the scale, so that noise does not fill a plot. */
const PLOTS = [
  {
    id: "delay",
    title: "Players' delay",
    note: "from a call's arrival to its last watcher's frame, on the worst node",
    unit: duration,
    least: 0.01,
    lines: [line("p99", (it) => it.delivery_seconds?.p99, most), line("p50", (it) => it.delivery_seconds?.p50), line("frames held", (it) => it.frame_hold_seconds, most)],
  },
  { id: "commits", title: "Commits a second", unit: rough, least: 2, lines: [line("", (it) => it.commits_per_second, mean, median)] },
  { id: "clients", title: "Clients", unit: rough, least: 2, lines: [line("in all", (it) => it.clients, median, total), line("fullest node", (it) => it.clients, median)] },
  {
    id: "round-trips",
    title: "Clients' round trips",
    unit: duration,
    least: 0.01,
    lines: [line("p99", (it) => it.round_trip_seconds?.p99), line("p50", (it) => it.round_trip_seconds?.p50)],
  },
  { id: "loss", title: "Packets lost to clients", unit: percent, least: 0.02, lines: [line("", (it) => it.mean_loss)] },
  {
    id: "mishaps",
    title: "Errors a second",
    unit: rough,
    least: 2,
    lines: [
      line("refused", (it) => (it.is_primary ? it.refused_per_second : null)),
      line("failed", (it) => (it.is_primary ? it.failed_per_second : null)),
      line("timers rejected", (it) => (it.is_primary ? it.timers_rejected_per_second : null)),
    ],
  },
  { id: "writer", title: "The writer's load", unit: percent, least: 1, lines: [line("", (it) => (it.is_primary ? Math.min(1, it.writer_busy) : null))] },
];
const TONES = ["first", "second", "third"];

function make(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

/** A value for each step of the span, or `undefined` where nothing was measured. */
function pointsOf({ read, overTime, overNodes }, nodes, { start, step }) {
  const points = Array.from({ length: POINTS }, () => []);
  for (const { samples } of nodes) {
    const own = points.map(() => []);
    for (const sample of samples) if (read(sample) != null) own[Math.floor((sample.time - start) / step)]?.push(read(sample));
    for (const [index, values] of own.entries()) if (values.length) points[index].push(overTime(values));
  }
  return points.map((values) => (values.length ? overNodes(values, answering(nodes).length) : undefined));
}

function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 4, 6, 8].find((digit) => digit * magnitude >= value) ?? 10);
}

class Plot {
  constructor(kind) {
    this.kind = kind;
    this.values = kind.lines.map((_, index) => make("span", { className: TONES[index] }));
    this.time = make("span", { className: "unknown" });
    this.svg = shape("svg", { role: "img", "aria-label": kind.title });
    const legend = make("p", { className: "legend" }, ...this.values, this.time);
    const heading = make("h2", {}, kind.title, make("small", {}, kind.note ?? ""));
    element("plots").append(make("section", { id: kind.id, className: "plot" }, heading, legend, this.svg));
    this.svg.addEventListener("pointerleave", () => pointAt(undefined));
    this.svg.addEventListener("pointermove", ({ clientX }) => {
      const { left, width } = this.svg.getBoundingClientRect();
      const index = Math.floor(((clientX - left - MARGIN.left) / (width - MARGIN.left)) * POINTS);
      pointAt(Math.min(Math.max(index, 0), POINTS - 1));
    });
  }

  draw(nodes, timeline, span) {
    const [{ start, step }, { lines, least, unit }, { width, height }] = [span, this.kind, this.svg.getBoundingClientRect()];
    const [end, floor] = [start + step * POINTS, height - MARGIN.bottom];
    const series = lines.map((line) => pointsOf(line, nodes, span));
    const top = roundUp(Math.max(least, ...series.flat().map((value) => value ?? 0)));
    const x = (time) => MARGIN.left + ((time - start) / (end - start)) * (width - MARGIN.left);
    const y = (value) => floor - (value / top) * (floor - MARGIN.top);
    const [timeOf, upright] = [(index) => start + (index + 0.5) * step, (time) => `M${x(time)} ${MARGIN.top}V${floor}`];

    const shapes = [0, top / 2, top].flatMap((level) => [
      shape("path", { class: "grid", d: `M${MARGIN.left} ${y(level)}H${width}` }),
      shape("text", { x: MARGIN.left - 6, y: y(level) + 4, "text-anchor": "end" }, unit(level)),
    ]);
    const tick = TICK_SECONDS.find((seconds) => x(start + seconds) - x(start) >= TICK_PIXELS_MIN) ?? TICK_SECONDS.at(-1);
    for (let time = Math.ceil(start / tick) * tick; time < end && x(time) < width - TICK_PIXELS_MIN / 4; time += tick) {
      shapes.push(shape("path", { class: "grid", d: `M${x(time)} ${floor}v4` }));
      shapes.push(shape("text", { class: "time", x: x(time), y: height - 3, "text-anchor": "middle" }, clockTime(time).slice(0, 5)));
    }
    for (const { time, kind } of timeline) if (time > start && time < end) shapes.push(shape("path", { class: `mark ${kind}`, d: upright(time) }));
    for (const [number, points] of [...series.entries()].reverse()) {
      // A point between two gaps shows as a dot.
      const part = (value, index) => `${points[index - 1] === undefined ? "M" : "L"}${x(timeOf(index))} ${y(value)}h0`;
      shapes.push(shape("path", { class: `line ${TONES[number]}`, d: points.map((value, index) => (value === undefined ? "" : part(value, index))).join("") }));
    }
    const pointer = shape("path", { class: "unknown" });
    this.svg.replaceChildren(...shapes, pointer);

    this.showPoint = (index) => {
      pointer.setAttribute("d", index === undefined ? "" : upright(timeOf(index)));
      showText(this.time, index === undefined ? "" : clockTime(timeOf(index)));
      for (const [number, points] of series.entries()) {
        const value = points.at(index ?? -1);
        showText(this.values[number], `${lines[number].name} ${value === undefined ? "–" : unit(value)}`.trim());
      }
    };
    this.showPoint(pointed);
  }
}

let pointed;
const plots = PLOTS.map((kind) => new Plot(kind));

function pointAt(index) {
  pointed = index;
  for (const plot of plots) plot.showPoint?.(index);
}

/** `askedAt` is when the nodes were last asked. */
export function showPlots(nodes, timeline, askedAt, seconds) {
  const step = seconds / POINTS;
  // Steps begin at round times, so that old points stay as they are. The last must have every node's samples.
  const start = Math.floor((askedAt - 1.5) / step + 1) * step - seconds;
  for (const plot of plots) plot.draw(nodes, timeline, { start, step });
}
