// One node, and what it has told this page. Times are in seconds, by the browser's clock.

const TIMEOUT_MS = 2500;
/** For what is asked of a node that has just answered. The first history is long. */
const LONG_TIMEOUT_MS = 15000;
const HISTORY_SECONDS = 3600;
/** Covers the time for which a request is under way, and events that are noticed late. */
const OVERLAP_SECONDS = 20;
/** Of each level from each call, so that one call's flood hides no other's lines. */
const LOG_LINES_KEPT = 20;

export const now = () => Date.now() / 1000;

export class Node {
  samples = [];
  events = [];
  log = [];
  #token;
  /** When its history was last read. */
  #readAt;
  #reading;

  constructor(url, token) {
    this.url = url;
    this.#token = token;
  }

  async ask(path, body, timeout = LONG_TIMEOUT_MS) {
    const response = await fetch(this.url + path, {
      method: body ? "POST" : "GET",
      body: body && JSON.stringify(body),
      headers: { authorization: `Bearer ${this.#token}` },
      signal: AbortSignal.timeout(timeout),
    });
    const answer = await response.json();
    if (!response.ok) throw Object.assign(new Error(answer.message), { refusal: answer.code });
    return answer;
  }

  askBriefly(path, body) {
    return this.ask(path, body, TIMEOUT_MS);
  }

  async refresh() {
    const askedAt = now();
    const [status, ready] = await Promise.allSettled([this.askBriefly("/v1/admin/status"), this.askBriefly("/ready")]);
    // Rates need two samples of one process. Without them they are unknown, which is not 0.
    this.before = status.value && this.status?.boot === status.value.boot && this.status.serving ? this.status : undefined;
    // The voters tell of each other, but no node tells of an edge.
    if (this.status?.role === "edge" && !status.value) {
      this.events.push({ at: askedAt, time: askedAt, kind: "trouble", text: `edge ${new URL(this.url).host} stopped answering`, boot: this.status.boot });
    }
    Object.assign(this, { status: status.value, error: status.reason, unready: ready.reason });
    // A voter keeps its name while it does not answer.
    if (this.status) this.id = this.status.id;
    if (!this.status) return;
    this.#reading ??= Promise.allSettled([this.#readHistory(), this.status.id && this.#readLog()]).then(() => {
      this.#reading = undefined;
    });
    // A node that freezes now must not hold up the verdict.
    await Promise.race([this.#reading, new Promise((resume) => setTimeout(resume, TIMEOUT_MS))]);
  }

  /** How fast the total that `read` finds in a status rises. */
  rate(read) {
    const { status, before } = this;
    return before && (read(status) - read(before)) / (status.uptime_seconds - before.uptime_seconds);
  }

  async #readHistory() {
    const options = this.#readAt ? `?seconds=${Math.ceil(Math.abs(now() - this.#readAt)) + OVERLAP_SECONDS}` : "";
    const history = await this.ask(`/v1/admin/history${options}`);
    const [time, last] = [now(), this.samples.at(-1)];
    const dated = (item) => ({ ...item, time: time - (history.now - item.at), boot: history.boot });
    this.#readAt = time;
    this.events.push(...history.events.map(dated));
    this.samples.push(...history.samples.filter(({ at }) => last?.boot !== history.boot || at > last.at).map(dated));
    this.samples = this.samples.filter((sample) => sample.time > time - HISTORY_SECONDS);
  }

  async #readLog() {
    const lines = await this.ask(`/v1/admin/logs?after=${this.log.at(-1)?.time ?? 0}`);
    const kinds = new Map();
    for (const line of [...this.log, ...lines]) {
      const kind = `${line.level} ${line.source}`;
      kinds.set(kind, [...(kinds.get(kind) ?? []), line].slice(-LOG_LINES_KEPT));
    }
    this.log = [...kinds.values()].flat().sort((a, b) => a.time - b.time);
  }
}
