/**
 * Which node to try next, and when.
 *
 * The first retry is at once. It goes where the lost node had said, or to a random other node, so
 * that its clients spread out. Later ones go round the list, with a growing, jittered delay. That spares nodes which answer,
 * so those that cannot be reached are passed over, and cost one delay a round.
 * A long delay is spent at the node, which holds the Hello in case it starts to serve.
 */

import { HELLO_HOLD_MS, PATH } from "./protocol.js";

const FIRST_DELAY_MS = 40;
/** A shorter session counts as a failure, or a node that only drops clients would be hammered. */
const STABLE_AFTER_MS = 1000;
/**
 * Timeouts grow up to this factor, so that a slow link gets through in the end. They grow only once
 * as many attempts have timed out as there are nodes: one dead node must stay cheap.
 */
const PATIENCE_MAX = 4;

export class Dialer {
  node: number;
  private readonly urls: readonly string[];
  private failures = 0;
  private timeouts = 0;
  private delays = 0;
  /** Attempts in a row that reached no node, counting the one under way until it does. */
  private unreached = 1;
  /** For a move. Unless the client is there now, that failed. */
  private lastChosen: number | null = null;
  /** Where the last live node has said to go if it is lost, best first. Each is tried once. */
  private fallbacks: number[] = [];
  private liveSince: number | null = null;
  /** When the latest Hello was sent, if its node may hold it. */
  private heldSince: number | null = null;

  constructor(
    nodes: readonly string[],
    private readonly preferred: number | undefined,
    readonly delayMaxMs: number,
  ) {
    if (nodes.length === 0) throw new TypeError("the list of nodes is empty");
    this.urls = nodes.map(socketUrl);
    this.node = (preferred ?? Math.floor(Math.random() * nodes.length)) % nodes.length;
  }

  get url(): string {
    return this.urlOf(this.node);
  }

  urlOf(node: number): string {
    return this.urls[node] as string;
  }

  /**
   * The first of the `named` nodes that the game has listed, or else any other. The present one may
   * be a balancer, so it is tried if there is no other.
   */
  chooseForMove(named: readonly string[]): number {
    const allOthers = this.others;
    const others = allOthers.filter((node) => node !== this.lastChosen || allOthers.length === 1);
    const best = named.map((name) => this.named(name, others)).find((it) => it.length > 0);
    const choices = best ?? others;
    this.lastChosen = choices[Math.floor(Math.random() * choices.length)] ?? this.node;
    return this.lastChosen;
  }

  private get others(): number[] {
    return [...this.urls.keys()].filter((node) => node !== this.node);
  }

  private named(name: string, nodes: readonly number[]): number[] {
    return nodes.filter((node) => this.urlOf(node).split("/")[2] === name);
  }

  noteFallbacks(names: readonly string[]): void {
    this.fallbacks = [...new Set(names.flatMap((name) => this.named(name, this.others)))];
  }

  /** The node to ask about the present one, which may be a balancer. */
  chooseFallback(): number {
    return this.fallbacks[0] ?? this.randomOther();
  }

  private randomOther(): number {
    const count = this.urls.length;
    return (this.node + 1 + Math.floor(Math.random() * (count - 1))) % count;
  }

  /** For a node that has accepted the client in place of its lost one. */
  leftLostNode(next: number): void {
    const others = this.fallbacks.filter((node) => node !== next);
    this.lost(true);
    this.fallbacks = others;
    this.node = next;
  }

  get patience(): number {
    return Math.min(1 + Math.floor(this.timeouts / this.urls.length), PATIENCE_MAX);
  }

  opened(): void {
    this.unreached = 0;
    const mayHold = this.liveSince === null && this.delayMs(this.delays) > (HELLO_HOLD_MS * 2) / 3;
    this.heldSince = mayHold ? performance.now() : null;
  }

  get mayHoldHello(): boolean {
    return this.heldSince !== null;
  }

  private delayMs(doublings: number): number {
    return Math.min(FIRST_DELAY_MS * 2 ** doublings, this.delayMaxMs);
  }

  live(): void {
    if (this.liveSince !== null) return;
    this.liveSince = performance.now();
    this.fallbacks = this.fallbacks.filter((node) => node !== this.node);
  }

  timedOut(): void {
    this.timeouts++;
  }

  forgetFailures(): void {
    this.failures = this.timeouts = this.delays = 0;
  }

  /** Picks the next node, and returns how many milliseconds to wait before trying it. */
  lost(nodeAtFault: boolean): number {
    const count = this.urls.length;
    if (performance.now() - (this.liveSince ?? Infinity) >= STABLE_AFTER_MS) this.forgetFailures();
    this.liveSince = null;
    const next = nodeAtFault
      ? (this.fallbacks.shift() ?? (this.failures === 0 ? this.randomOther() : this.node + 1))
      : (this.preferred ?? this.node);
    this.node = next % count;
    const isPassedOver = this.unreached++ % count !== 0;
    const spentMs = this.heldSince === null ? 0 : performance.now() - this.heldSince;
    this.heldSince = null;
    if (++this.failures === 1) return 0;
    const delayMs = this.delayMs(isPassedOver ? 0 : this.delays++);
    return Math.max(0, delayMs * (0.5 + Math.random() / 2) - spentMs);
  }
}

function socketUrl(address: string): string {
  const text = (address.includes("://") ? address : `ws://${address}`).replace(/^http/i, "ws");
  const url = parseUrl(text);
  if (!url || !/^wss?:/i.test(text)) {
    throw new TypeError(`bad node address \`${address}\`; write it like ws://HOST:PORT`);
  }
  // React Native's `URL` has no setters.
  return url.href.replace(/^[^?#]*/, (start) => {
    const base = start.replace(/\/+$/, "");
    return base.endsWith(PATH) ? base : base + PATH;
  });
}

/** The jsdom of Jest 29 has no `URL.canParse`. */
function parseUrl(text: string): URL | null {
  try {
    return new URL(text);
  } catch {
    return null;
  }
}
