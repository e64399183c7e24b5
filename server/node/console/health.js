// Whether the world is well: the verdict, and the nodes. A voter that this page does not ask is shown
// as the others hear it.

import { bytes, count, duration, element, isSelected, showTable, showText } from "./text.js";

const ONE_VOTER = "This world has one voter. It survives a crash, but not a lost disk.";
/** As in `VoterStatus::is_silent`. */
const SILENT_SECONDS = 3;
const CERTIFICATE_WARNING_SECONDS = 14 * 86400;

const COLUMNS = [
  ["Node"],
  ["State"],
  ["Role"],
  ...["Clients", "Commits behind", "Frames/s", "Cores", "Memory", "Up for"].map((heading) => [heading, "number"]),
  ["Version"],
  ["Address"],
];

export const answering = (nodes) => nodes.filter((node) => node.status);
export const newestOf = (nodes) => answering(nodes).sort((a, b) => b.status.offset - a.status.offset)[0];
export const primaryOf = (nodes) =>
  answering(nodes)
    .filter(({ status }) => status.role === "primary")
    .sort((a, b) => b.status.term - a.status.term)[0];

const nameOf = ({ url, id }) => (id ? `voter ${id}` : new URL(url).host);

let shownHealth;

export function showHealth(nodes) {
  const newest = newestOf(nodes)?.status;
  const voters = unaskedVoters(nodes);
  showText(element("summary"), newest ? `world ${newest.world?.slice(0, 8) ?? "not founded"} · term ${newest.term} (${newest.full_term} in full) · offset ${count(newest.offset)}` : "no node answers");
  const [rate, rateNow] = [commitRate(nodes), element("rate-now")];
  if (!isSelected(rateNow)) rateNow.textContent = rate === undefined ? "unknown" : count(rate);

  const problems = new Set([
    ...nodes.flatMap((node) => troublesOf(node).map((trouble) => `${nameOf(node)}: ${trouble}`)),
    ...answering(nodes).flatMap(({ status }) => worldTroubles(status)),
  ]);
  const unheard = voters.some((voter) => voter.silence === undefined);
  const [tone, verdict] = problems.size
    ? ["trouble", [...problems].join(" · ")]
    : unheard
      ? ["unknown", "These nodes serve, but none of them is a voter, so the voters' state is not known."]
      : ["well", voters.length ? "These nodes serve, and they hear the other voters." : "Every node serves."];
  // Selected text is left alone, but it must not hide a change of health.
  const isHeld = isSelected(element("verdict")) || isSelected(element("nodes"));
  const health = JSON.stringify([tone, problems.size, nodes.map(({ status }) => status?.serving)]);
  if (isHeld && health !== shownHealth) getSelection().removeAllRanges();
  shownHealth = health;
  showTable("nodes", COLUMNS, [...nodes.map((node) => nodeRow(node, newest)), ...voters.map(voterRow)]);
  element("verdict").className = `whole ${tone}`;
  const hasOneVoter = answering(nodes).some(({ status }) => status.has_one_voter);
  showText(element("verdict"), hasOneVoter && !problems.size ? `${verdict} ${ONE_VOTER}` : verdict);
  document.title = `${problems.size ? "⚠ " : ""}Worldkeep console`;
}

/** How fast the newest offset rises. One node's own rate would show its restarts and its catching up. */
function commitRate(nodes) {
  const sampled = nodes.filter((node) => node.before);
  const reached = Math.max(...sampled.map((node) => node.before.offset));
  const newest = newestOf(sampled);
  return newest?.status.offset >= reached ? newest.rate(({ offset }) => Math.max(offset, reached)) : undefined;
}

function troublesOf({ status, error, unready }) {
  if (!status) return [error.refusal ? error.message : "no answer"];
  const certificate = status.certificate_expiry_seconds ?? Number.POSITIVE_INFINITY;
  return [
    !status.serving && `waiting for ${status.waiting_for ?? "the world to load"}`,
    status.serving && !status.draining && unready?.refusal && `not ready: ${unready.message}`,
    status.disk_low && "its disk is nearly full",
    status.damage_unrepaired > 0 && "its disk is damaged",
    Math.abs(status.clock_error_seconds) > 1 && "its clock differs from the others",
    certificate < CERTIFICATE_WARNING_SECONDS && `its certificate ${certificate > 0 ? `expires in ${duration(certificate)}` : "has expired"}`,
  ].filter(Boolean);
}

function worldTroubles(status) {
  const absence = ({ id, is_out, silent_seconds }) => (is_out ? `voter ${id} is out until it answers` : silent_seconds >= SILENT_SECONDS && `voter ${id} is silent`);
  return [
    ...status.voters.map(absence),
    status.id && status.voters.length === 2 && "a seat is empty until `worldkeep replace-voter` fills it",
    ...(status.role === "primary" && !status.has_ready_spare ? (status.spares ?? []) : []).map(({ id }) => `the spare, voter ${id}, is not ready`),
    status.held && "the world is held until `worldkeep open`",
    status.disks_full && "every call is refused, since the disks are full",
    status.memory_refusal,
    status.erased,
  ].filter(Boolean);
}

function unaskedVoters(nodes) {
  const statuses = answering(nodes).map((node) => node.status);
  const { voters = [], primary } = newestOf(nodes)?.status ?? {};
  return voters
    .filter(({ id }) => !nodes.some((node) => node.id === id))
    .map(({ id, address }) => {
      const silences = statuses.flatMap((status) => status.voters.find((voter) => voter.id === id)?.silent_seconds ?? []);
      return { id, address, isPrimary: id === primary, silence: silences.length ? Math.min(...silences) : undefined };
    });
}

function voterRow({ id, address, isPrimary, silence }) {
  const isSilent = silence >= SILENT_SECONDS;
  const state = isSilent ? `silent for ${duration(Math.floor(silence))}` : silence === undefined ? "not known" : "heard by the other voters";
  const cells = [`voter ${id}`, state, isPrimary ? "primary" : ""];
  cells[COLUMNS.length - 1] = address;
  return { cells, tone: isSilent ? "trouble" : "unknown" };
}

function nodeRow(node, newest) {
  const [{ url, status, before }, troubles] = [node, troublesOf(node)];
  const cells = [status?.role === "edge" ? "edge" : nameOf(node), status?.draining ? "draining" : status?.serving ? "serving" : troubles[0]];
  if (status) {
    cells.push(status.role, count(status.clients), count(newest.offset - status.offset));
    cells.push(before && count(node.rate((it) => it.frames_sent)), before && node.rate((it) => it.cpu_seconds).toFixed(2));
    cells.push(bytes(status.rss_bytes), duration(Math.floor(status.uptime_seconds)), `${status.version}+${status.commit}`);
  }
  cells[COLUMNS.length - 1] = url;
  return { key: url, cells, tone: troubles.length && "trouble" };
}
