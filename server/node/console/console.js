// Signs in, and then asks the nodes and draws their answers once a second.

import { answering, showHealth } from "./health.js";
import { Node, now } from "./node.js";
import { mergeEvents, showPanels, showTables } from "./panels.js";
import { showPlots } from "./plots.js";
import { count, element, showTable, showText } from "./text.js";

const PERIOD_MS = 1000;
const ROWS_SHOWN = 200;
/** A browser or a node would refuse to carry any other, which would look like a node that is down. */
const TOKEN_FORM = /^[!-~]{1,8000}$/;

/** What outlasts a reload: the token, the nodes' URLs, the operator's choices and the timeline. */
let session = JSON.parse(sessionStorage.getItem("worldkeep")) ?? {};

function remember(changes) {
  session = { ...session, ...changes };
  sessionStorage.setItem("worldkeep", JSON.stringify(session));
}

function showSignIn(isShown, refusal = "") {
  if (isShown) remember({ token: undefined });
  element("sign-in").hidden = !isShown;
  for (const part of document.querySelectorAll(".signed-in")) part.hidden = isShown;
  showText(element("refusal"), refusal);
  element("token").value = "";
}

function signIn(token, addresses, query = "") {
  const urls = addresses.map((address) => (address.includes("://") ? address.replace(/^ws/, "http") : `${location.protocol}//${address}`));
  const wrong = urls.find((url) => !/^https?:/.test(url) || !URL.canParse(url));
  if (wrong) return showSignIn(true, `${wrong} is no URL of a node.`);
  if (!TOKEN_FORM.test(token)) return showSignIn(true, "That is no token. Copy all of what `worldkeep token NAME --read` prints.");
  remember({ token, nodes: [...new Set(urls.map((url) => url.replace(/\/$/, "")))], query, timeline: [] });
  return watch();
}

function showRows(state, columns = [], rows = []) {
  const text = (value) => (typeof value === "string" ? value : JSON.stringify(value));
  const lines = rows.map((row) => ({ cells: columns.map((column) => text(row[column])) }));
  showTable("rows", Array.from(columns, (column) => [column]), lines);
  showText(element("query-state"), state);
}

/** An edge or a standby takes the query if there is one, to spare the primary. */
async function runQuery(nodes) {
  const serving = nodes.filter(({ status }) => status?.serving && !status.draining);
  const node = serving.findLast(({ status }) => status.role !== "primary") ?? serving[0] ?? answering(nodes)[0] ?? nodes[0];
  const { query } = session;
  const { offset, columns, rows, error } = await node.askBriefly("/v1/query", { query }).catch((error) => ({ error }));
  if (query !== session.query) return;
  if (error?.refusal) return showRows(error.message);
  if (error?.name === "TimeoutError") return showRows(`${node.url} has not answered in time. If the result is large, add a LIMIT.`);
  if (error) return showRows(`${node.url} does not answer.`);
  const shown = rows.slice(0, ROWS_SHOWN);
  showRows(`${shown.length} of ${count(rows.length)} rows at offset ${count(offset)}`, columns, shown);
}

let watched;

/** Goes on until the operator signs out or in again, or the token is no good. */
async function watch() {
  const nodes = session.nodes.map((url) => new Node(url, session.token));
  const isCurrent = () => watched === nodes && session.token;
  const { timeline = [] } = session;
  let askedAt = now();
  const plot = () => showPlots(nodes, timeline, askedAt, Number(element("range").value));
  watched = nodes;
  showSignIn(false);
  element("query").value = session.query ?? "";
  element("range").onchange = window.onresize = plot;
  while (isCurrent()) {
    const start = now();
    await Promise.all(nodes.map((node) => node.refresh()));
    if (!isCurrent()) return;
    const refused = nodes.find(({ error }) => ["unauthenticated", "forbidden"].includes(error?.refusal));
    if (refused && answering(nodes).length === 0) return showSignIn(true, refused.error.message);
    askedAt = start;
    mergeEvents(timeline, nodes);
    remember({ timeline });
    showHealth(nodes);
    showPanels(nodes, timeline);
    plot();
    await Promise.all([showTables(nodes), session.query && runQuery(nodes)]);
    await new Promise((resume) => setTimeout(resume, PERIOD_MS));
  }
}

element("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(element("token").value.trim(), [location.origin, ...element("others").value.split(/[\s,]+/).filter(Boolean)]);
});

element("sign-out").addEventListener("click", () => showSignIn(true));

element("query-form").addEventListener("submit", (event) => {
  event.preventDefault();
  remember({ query: element("query").value.trim() });
  showRows("");
});

element("range").value = session.range ?? element("range").value;
element("range").addEventListener("change", ({ target }) => remember({ range: target.value }));

// A link that is pasted into this tab differs only after the `#`, so the browser loads nothing.
addEventListener("hashchange", () => location.reload());

// A link's nodes are used only with that link's own token, so no link can send ours elsewhere.
const link = new URLSearchParams(location.hash.slice(1));
if (link.has("token")) {
  history.replaceState(null, "", location.pathname);
  signIn(link.get("token"), link.has("node") ? link.getAll("node") : [location.origin], link.get("query") ?? "");
} else if (session.token) watch();
else showSignIn(true);
