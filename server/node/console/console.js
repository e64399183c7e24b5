// Asks each node for its status once a second, and draws it.
//
// Rows hold whatever players typed, so all data reaches the page as text nodes.

const PERIOD_MS = 1000;
const TIMEOUT_MS = 2500;
const SAMPLES_KEPT = 120;
const ROWS_SHOWN = 200;
const CALLS_SHOWN = 10;

const element = (id) => document.getElementById(id);
const count = (value, digits = 0) => value.toLocaleString("en", { maximumFractionDigits: digits });

const history = { rate: [], latency: [] };
let previous = new Map();
let watchedQuery = "";

/** A link's nodes are used only with that link's own token, so no link can send ours elsewhere. */
function savedSession() {
  const link = new URLSearchParams(location.hash.slice(1));
  if (link.has("token")) {
    saveSession(link.get("token"), link.getAll("node"));
    element("query").value = watchedQuery = link.get("query") ?? "";
    window.history.replaceState(null, "", location.pathname);
  }
  return JSON.parse(sessionStorage.getItem("worldkeep"));
}

function saveSession(token, nodes) {
  sessionStorage.setItem("worldkeep", JSON.stringify({ token, nodes: [...new Set(nodes.length ? nodes : [location.origin])] }));
}

async function ask(session, url, body) {
  const response = await fetch(url, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: { authorization: `Bearer ${session.token}` },
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.message), { code: answer.code });
  return answer;
}

async function observe(session, url) {
  const [status, ready] = await Promise.allSettled([ask(session, `${url}/v1/admin/status`), ask(session, `${url}/ready`)]);
  const last = previous.get(url);
  // Rates need two samples of one process. Without them they are unknown, which is not 0.
  const before = status.value && last?.boot === status.value.boot && last.serving ? last : undefined;
  const seconds = before && status.value.uptime_seconds - before.uptime_seconds;
  const perSecond = (key) => before && (status.value[key] - before[key]) / seconds;
  return { url, status: status.value, before, seconds, error: status.reason, commitMs: ready.value && ready.value.commit_seconds * 1000, perSecond };
}

/** How fast the newest offset rises. One node's own rate would show its restarts and its catching up. */
function commitRate(nodes) {
  const sampled = nodes.filter((node) => node.before);
  const [newest] = sampled.toSorted((a, b) => b.status.offset - a.status.offset);
  const commits = newest && newest.status.offset - Math.max(...sampled.map((node) => node.before.offset));
  return commits >= 0 ? commits / newest.seconds : undefined;
}

/** Escapes what the command escapes, and keeps each quoted string from reordering what is around it. */
function showText(target, text) {
  const spell = (c) => ({ "\n": "\\n", "\r": "\\r", "\t": "\\t" })[c] ?? `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`;
  const parts = text.replace(/[\p{Cc}\p{Bidi_Control}\u2028\u2029]/gu, spell).split(/("(?:[^"\\]|\\.)*")/);
  const isolated = (textContent) => Object.assign(document.createElement("bdi"), { dir: "ltr", textContent });
  target.replaceChildren();
  for (const [index, part] of parts.entries()) target.append(index % 2 ? isolated(part) : part);
}

function fillTable(id, header, rows) {
  const line = (tag, cells, trouble) => {
    const row = document.createElement("tr");
    row.classList.toggle("trouble", Boolean(trouble));
    for (const cell of cells) showText(row.appendChild(document.createElement(tag)), cell);
    return row;
  };
  element(id).replaceChildren(line("th", header), ...rows.map((row) => line("td", row.cells, row.trouble)));
}

function showNodes(nodes, newest, primary) {
  const header = ["Node", "Role", "Offset", "Commits behind", "Unsynced entries", "Clients", "Frames/s", "Cores", "Memory", "State"];
  const row = ({ url, status, before, error, perSecond }) => {
    if (!status) return { cells: [url, ...Array(header.length - 2).fill(""), error.code ? error.message : "no answer"], trouble: true };
    const synced = primary?.voters.find((voter) => voter.id === status.id)?.synced;
    const state = !status.serving ? `waiting for ${status.waiting_for ?? "the world to load"}` : status.draining ? "draining" : "serving";
    const notes = [
      status.held && "the world is held until `worldkeep open`",
      status.disk_low && "its disk is nearly full",
      ...status.voters.filter((voter) => voter.is_out).map((voter) => `voter ${voter.id} is out until it answers`),
      status.id != null && status.voters.length === 2 && "a seat is empty until `worldkeep replace-voter` fills it",
      status.memory_refusal,
      status.damage_unrepaired > 0 && "its disk is damaged",
    ].filter(Boolean);
    const cells = [
      url,
      `${status.role} ${status.id ?? ""}`,
      count(status.offset),
      count(newest - status.offset),
      synced == null ? "" : count(primary.log_end - synced),
      count(status.clients),
      before ? count(perSecond("frames_sent")) : "",
      before ? perSecond("cpu_seconds").toFixed(2) : "",
      `${count(status.rss_bytes / 2 ** 20)} MiB`,
      [state, ...notes].join("; "),
    ];
    return { cells, trouble: !status.serving || notes.length > 0 };
  };
  fillTable("nodes", header, nodes.map(row));
}

function showCalls(primary) {
  const costliest = (primary?.calls ?? []).filter((call) => call.count > 0).sort((a, b) => b.seconds - a.seconds);
  const row = (call) => ({ cells: [call.name, count(call.count), count((call.seconds / call.count) * 1e6, 1), count(call.seconds, 3)] });
  fillTable("calls", ["Call", "Runs", "Mean, µs", "Total, s"], costliest.slice(0, CALLS_SHOWN).map(row));
}

/** An undefined sample leaves a gap. */
function plot(name, sample, digits) {
  const samples = history[name];
  samples.push(sample);
  samples.splice(0, samples.length - SAMPLES_KEPT);
  element(`${name}-now`).textContent = sample === undefined ? "unknown" : count(sample, digits);

  const canvas = element(name);
  const { clientWidth: width, clientHeight: height } = canvas;
  Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  const highest = Math.max(1, ...samples.map((value) => value ?? 0));
  const magnitude = 10 ** Math.floor(Math.log10(highest));
  const top = Math.ceil(highest / magnitude) * magnitude;
  const y = (value) => height - 2 - (value / top) * (height - 18);
  for (const level of [0, top / 2, top]) {
    pen.fillStyle = "#2a333e";
    pen.fillRect(0, y(level), width, 1);
    pen.fillStyle = "#8b97a5";
    pen.fillText(count(level, 1), 0, y(level) - 4);
  }
  Object.assign(pen, { strokeStyle: "#f0a04b", lineWidth: 1.5 });
  samples.forEach((value, index) => {
    const x = width * (1 - (samples.length - 1 - index) / SAMPLES_KEPT);
    if (value !== undefined) pen[samples[index - 1] === undefined ? "moveTo" : "lineTo"](x, y(value));
  });
  pen.stroke();
}

function showRows(state, columns = [], rows = []) {
  const text = (value) => (typeof value === "string" ? value : JSON.stringify(value));
  element("rows").replaceChildren();
  if (columns.length) fillTable("rows", columns, rows.map((row) => ({ cells: columns.map((column) => text(row[column])) })));
  showText(element("query-state"), state);
}

/** An edge or a standby takes the query if there is one, to spare the primary. */
async function runQuery(session, nodes) {
  const node = nodes.findLast(({ status }) => status?.serving && !status.draining && status.role !== "primary") ?? nodes[0];
  const query = watchedQuery;
  const { offset, columns, rows, error } = await ask(session, `${node.url}/v1/query`, { query }).catch((error) => ({ error }));
  if (query !== watchedQuery) return;
  if (error) return showRows(error.message);
  const shown = rows.slice(0, ROWS_SHOWN);
  showRows(`${shown.length} of ${count(rows.length)} rows at offset ${count(offset)}`, columns, shown);
}

/** Returns false if the token is no good. */
async function refresh(session) {
  const nodes = await Promise.all(session.nodes.map((url) => observe(session, url)));
  const statuses = nodes.flatMap((node) => node.status ?? []);
  const refusal = nodes.find(({ error }) => ["unauthenticated", "forbidden"].includes(error?.code));
  if (refusal && statuses.length === 0) {
    element("summary").textContent = refusal.error.message;
    return false;
  }
  const newest = statuses.toSorted((a, b) => b.offset - a.offset)[0];
  const primary = statuses.filter((status) => status.role === "primary").sort((a, b) => b.term - a.term)[0];
  const latencies = nodes.flatMap((node) => node.commitMs ?? []);
  element("summary").textContent = newest ? `world ${newest.world ?? "not founded"} · term ${newest.term} · ${count(newest.rows)} rows` : "no node answers";
  showNodes(nodes, newest?.offset, primary);
  showCalls(primary);
  plot("rate", commitRate(nodes), 0);
  plot("latency", latencies.length ? Math.max(...latencies) : undefined, 1);
  previous = new Map(nodes.map((node) => [node.url, node.status]));
  if (watchedQuery) await runQuery(session, nodes);
  return true;
}

async function run() {
  const session = savedSession();
  const showSignIn = (shown) => {
    element("sign-in").hidden = !shown;
    document.querySelector("main").hidden = shown;
  };
  showSignIn(!session);
  while (session && (await refresh(session))) await new Promise((resume) => setTimeout(resume, PERIOD_MS));
  showSignIn(true);
}

element("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const others = element("others").value.split(/[\s,]+/).filter(Boolean);
  saveSession(element("token").value.trim(), [location.origin, ...others.map((url) => url.replace(/\/$/, ""))]);
  run();
});

element("query-form").addEventListener("submit", (event) => {
  event.preventDefault();
  watchedQuery = element("query").value.trim();
  showRows("");
});

// A link that is pasted into this tab differs only after the `#`, so the browser loads nothing.
addEventListener("hashchange", () => location.reload());

run();
