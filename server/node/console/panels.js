// The tables under the plots.

import { answering, newestOf, primaryOf } from "./health.js";
import { now } from "./node.js";
import { bytes, clockTime, count, duration, element, percent, showTable, showText } from "./text.js";

const EVENTS_KEPT = 200;
/** Nodes notice one event at slightly different times. */
const SAME_EVENT_SECONDS = 10;
const EARLIER_FAILURES_SECONDS = 24 * 3600;
const QUERIES_SHOWN = 20;
const NO_PRIMARY = "only the primary knows, and this page does not reach it";

const numbers = (...headings) => headings.map((heading) => [heading, "number"]);
const day = (seconds) => new Date(seconds * 1000).toLocaleDateString("en-GB", { day: "numeric", month: "short" });
const when = (seconds) => `${day(seconds)} ${clockTime(seconds)}`;

/** Moves the nodes' new events into the timeline, which is newest first, and has each only once. */
export function mergeEvents(timeline, nodes) {
  for (const { at, time, kind, text, boot } of nodes.flatMap((node) => node.events.splice(0))) {
    const alike = timeline.filter((known) => known.text === text);
    if (alike.some(({ seenAt }) => seenAt[boot] === at)) continue;
    const same = alike.find((known) => !(boot in known.seenAt) && Math.abs(known.time - time) < SAME_EVENT_SECONDS);
    if (same) Object.assign(same, { time: Math.min(same.time, time) }).seenAt[boot] = at;
    else timeline.push({ key: `${boot} ${at} ${text}`, time, kind, text, seenAt: { [boot]: at } });
  }
  timeline.sort((a, b) => b.time - a.time).splice(EVENTS_KEPT);
}

export function showPanels(nodes, timeline) {
  const events = timeline.map(({ key, time, kind, text }) => ({ key, cells: [when(time), text], tone: kind }));
  showTable("timeline", [["Time"], ["Event", "prose"]], events, "No node has told of any.");
  showErrors(nodes);
  showCalls(primaryOf(nodes));
  showQueries(nodes);
  showLog(nodes);
}

/** Joins the entries of a list in the nodes' statuses by `keyOf`. Each gets the `sum` and the `rate` of a field. */
function addUp(nodes, list, keyOf) {
  const groups = new Map();
  for (const node of answering(nodes)) {
    const earlier = new Map(node.before?.[list].map((entry) => [keyOf(entry), entry]));
    for (const entry of node.status[list]) {
      const key = keyOf(entry);
      const rate = (field) => node.rate((status) => (status === node.status ? entry : (earlier.get(key) ?? entry))[field]);
      groups.set(key, [...(groups.get(key) ?? []), { entry, rate }]);
    }
  }
  return [...groups].map(([key, parts]) => ({
    ...parts[0].entry,
    key,
    sum: (field) => parts.reduce((sum, { entry }) => sum + entry[field], 0),
    rate: (field) => parts.reduce((sum, { rate }) => sum + Math.max(0, rate(field) ?? 0), 0),
  }));
}

const largestFirst = (field) => (a, b) => b.sum(field) - a.sum(field);
const shareOfThread = (seconds) => percent(Math.round(seconds * 1000) / 1000);

function showErrors(nodes) {
  const keyOf = ({ call, outcome, reason, example }) => JSON.stringify([call, outcome, reason, reason === "error" ? example : /^panicked at \S*/.exec(example)]);
  // A game says no all day, so what is the operator's business comes first.
  const errors = addUp(nodes, "call_errors", keyOf)
    .sort(largestFirst("count"))
    .sort((a, b) => (a.outcome === "rejected") - (b.outcome === "rejected"));
  const row = ({ key, call, outcome, example, sum, rate }) => ({
    key,
    cells: [call || "(any)", outcome, example, count(rate("count"), 1), count(sum("count"))],
    tone: outcome !== "rejected" && "trouble",
  });
  const timerRows = addUp(nodes, "timer_errors", ({ name }) => name).flatMap(({ name, sum, rate }) =>
    ["failed", "rejected"].filter(sum).map((outcome) => ({
      key: `${name} ${outcome}`,
      cells: [name, outcome, "with no caller to tell; see the module's log", count(rate(outcome), 1), count(sum(outcome))],
      tone: "trouble",
    })),
  );
  // A restart resets the counts, but a voter keeps the log's line for each call that failed.
  const failures = nodes.flatMap((node) => node.log.filter(({ caller }) => caller)).sort((a, b) => a.time - b.time);
  const isCounted = (name) => [...errors, ...timerRows.map(({ cells: [call, outcome] }) => ({ call, outcome }))].some(({ call, outcome }) => call === name && outcome === "failed");
  const earlierRows = [...new Map(failures.map((line) => [line.source, line])).values()]
    .filter(({ source, time }) => !isCounted(source) && time / 1e6 > now() - EARLIER_FAILURES_SECONDS)
    .map(({ source, time, text }) => ({ key: `${source} earlier`, cells: [source, "failed", `last at ${when(time / 1e6)}: ${text}`, "", ""], tone: "trouble" }));
  // Each voter counts only the calls that ended while it led.
  const voters = newestOf(nodes.filter(({ status }) => status?.voters.length))?.status.voters ?? [];
  const missing = voters.filter(({ id }) => !answering(nodes).some(({ status }) => status.id === id)).map(({ id }) => `voter ${id}`);
  const lacks = missing.length ? `, without those that ${missing.join(" or ")} ran as the primary, since this page gets no answer from there` : "";
  showText(element("errors-note"), primaryOf(nodes) ? `since the voters started${lacks}` : NO_PRIMARY);
  showTable("errors", [["Call"], ["Outcome"], ["Reason", "prose"], ...numbers("A second", "In all")], [...timerRows, ...earlierRows, ...errors.map(row)], missing.length ? "None is known to the voters that answer." : "None is known.");
}

function showCalls(primary) {
  const calls = addUp(primary ? [primary] : [], "calls", (call) => call.name).sort(largestFirst("seconds"));
  const row = (call) => ({
    cells: [call.name, count(call.rate("count")), count(call.count), duration(call.seconds / call.count), shareOfThread(call.rate("seconds"))],
  });
  showText(element("calls-note"), primary ? "since the primary started" : NO_PRIMARY);
  showTable("calls", [["Call"], ...numbers("A second", "In all", "Mean", "Of the writer")], calls.map(row), "None is known.");
}

function showQueries(nodes) {
  const queries = addUp(nodes, "costliest_queries", ({ query }) => query).sort(largestFirst("seconds"));
  const row = ({ query, sum, rate }) => ({ cells: [query, count(sum("reads")), duration(sum("seconds")), shareOfThread(rate("seconds"))] });
  showTable("queries", [["Text", "prose code"], ...numbers("Reads", "In all", "Of a core")], queries.slice(0, QUERIES_SHOWN).map(row), "None has been asked.");
}

function showLog(nodes) {
  const lines = nodes.flatMap((node) => node.log).sort((a, b) => b.time - a.time);
  const failedAt = ({ caller, after_offset }) => (caller ? ` (caller ${caller}, after offset ${after_offset})` : "");
  const row = (line) => ({ key: line.time, cells: [when(line.time / 1e6), line.level, line.source, line.text + failedAt(line)], tone: line.level === "error" && "trouble" });
  showTable("log", [["Time"], ["Level"], ["From"], ["Text", "prose"]], lines.map(row), "These nodes have kept no line of it.");
}

export async function showTables(nodes) {
  const node = newestOf(nodes);
  const tables = await node?.askBriefly("/v1/admin/tables").catch(() => undefined);
  if (!tables) return;
  const { world_bytes, world_bytes_max } = node.status;
  const row = (table) => ({ cells: [table.name, count(table.rows), bytes(table.bytes)] });
  showText(element("tables-note"), `the world takes ${bytes(world_bytes)} of ${bytes(world_bytes_max)}`);
  showTable("tables", [["Table"], ...numbers("Rows", "Memory")], tables.map(row), "No module has been published.");
}
