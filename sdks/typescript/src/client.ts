/** What a program asks of a client. Anything can be asked at any time; offline, it waits. */

import { Reader } from "./binary.js";
import { Binding, type Row } from "./binding.js";
import { type Cache, RowCache } from "./cache.js";
import { Calls } from "./calls/calls.js";
import { UNREADABLE } from "./calls/catalog.js";
import { readersOf } from "./calls/reading.js";
import {
  type CallOptions,
  decodeOutcome,
  type PendingCall,
  PUBLISH,
  type Work,
} from "./calls/request.js";
import { readSave } from "./calls/saved.js";
import { ServerClock } from "./clock.js";
import { counter, encode } from "./codec.js";
import { openBrowserSocket } from "./datagram/socket.js";
import { CallDef, type TableDef } from "./definitions.js";
import { Dialer } from "./dialer.js";
import { type Outcome, QueryError } from "./errors.js";
import { Emitter, type Events, type Listener } from "./events.js";
import type { State } from "./frames.js";
import { History } from "./history.js";
import { Predicted } from "./predicted.js";
import * as wire from "./protocol.js";
import { type Query, toWire } from "./query.js";
import { isBytes } from "./realms.js";
import { Session, type Status } from "./session.js";
import type { Socket } from "./socket.js";
import { type Answer, checkSize, Questions, Subscriptions } from "./subscriptions.js";
import type { Identity } from "./types.js";

export interface ClientOptions {
  /** The nodes to try, such as `ws://127.0.0.1:7400`. Any one of them is enough. */
  readonly nodes: readonly string[];
  /** A player's token or the administrator's key. Without one, the client is a new guest. */
  readonly token?: string | undefined;
  /**
   * Called when a node refuses the token, as when it has expired since the last connection. The
   * client waits with its cache and its calls. It stops if this fails, or its answer is refused too.
   * The answer is taken as by setting `token`.
   */
  readonly freshToken?: (() => string | Promise<string>) | undefined;
  /** Generated tables. Others are cached with whatever columns the world sends. */
  readonly tables?: readonly TableDef[] | Readonly<Record<string, TableDef>>;
  /**
   * Generated calls, which `saved` needs: a save may be of an earlier release, and its results are
   * read as these. A program without bindings gives `[]`, and gets the types that were saved.
   */
  readonly calls?: readonly CallDef[] | Readonly<Record<string, CallDef>>;
  /** Whether the session counts as its identity being online. Default: true. */
  readonly presence?: boolean;
  /** The position in `nodes` to start at, and to return to. Default: a random one. */
  readonly preferredNode?: number | undefined;
  /** Carries on from what `save()` returned in an earlier process or page. */
  readonly saved?: string | null | undefined;
  // Off by default, since outcomes pile up on the server unless the program acknowledges them. Turn
  // it on if a crash just after an outcome must not lose it, as for a purchase. The gain is safety,
  // and was not measured. See journal/client-requests.md.
  /** Leaves outcomes on the server until `acknowledge()`. */
  readonly manualAcknowledge?: boolean;
  /** Calls without an outcome, beyond which new ones throw. Default: 4,096. */
  readonly pendingCallsMax?: number;
  /** A node that says nothing for this long is given up. Default: 1,500. */
  readonly silenceMaxMs?: number;
  // Off by default, since changes that are held back show later. Set it if bursts of changes make a
  // page miss frames. Its gain was not measured, and the journal has no entry for it.
  /**
   * Applies whole transactions for at most this long in every 16 ms, listeners included, and holds
   * the rest back. A large snapshot is prepared so too, and then shows at once.
   * Default: no limit.
   */
  readonly frameBudgetMs?: number;
  /** The longest wait between two attempts to connect. Default: 2,000. */
  readonly retryDelayMaxMs?: number;
  // Off by default, since TCP stalls on loss: at 20 ms and 2% loss, a tab's calls had a p99 of 249
  // to 259 ms against 42 to 49 (journal/figures-of-bb8e745.md). Turn it on to compare the two, or to rule out
  // WebTransport in a fault. No gain was measured. See journal/browser-datagrams.md.
  /** Keeps a browser from using datagrams. Node, and a socket from `openSocket`, never do. */
  readonly websocketOnly?: boolean;
  /** Makes the WebSocket, for instance with a certificate authority of your own in Node. */
  readonly openSocket?: (url: string) => Socket;
}

/** Takes effect whole or not at all. Drops come first, and an id that is in use is replaced. */
export interface QueryChange {
  readonly drop?: readonly number[];
  readonly set?: readonly (readonly [id: number, query: Query])[];
}

/** `pending`: no outcome yet, and it may still run. `gone`: it will never run from now on. */
export type Found<V, E> = Outcome<V, E> | { readonly kind: "pending" } | { readonly kind: "gone" };

const NO_OPTIONS: CallOptions = {};

export class Client {
  private readonly state: State;
  private readonly dialer: Dialer;
  private readonly session: Session;
  private readonly pendingCallsMax: number;
  private nextTicket = 0;

  /** Starts to connect, and keeps at it until `close()`. */
  constructor(options: ClientOptions) {
    // A `null` counts, so that the mistake shows at the first start and not when a call is at stake.
    if (options.saved !== undefined && !options.calls)
      throw new TypeError("`saved` needs the bindings' `calls`, by which its results are read");
    const saved = options.saved ? readSave(options.saved) : null;
    const clock = new ServerClock();
    this.state = {
      cache: new RowCache(Object.values(options.tables ?? [])),
      calls: new Calls(
        saved,
        Object.values(options.calls ?? []),
        options.manualAcknowledge ?? false,
        clock,
      ),
      clock,
      history: new History(saved?.history ?? null),
      subscriptions: new Subscriptions(),
      questions: new Questions(),
      events: new Emitter(),
      token: options.token ?? "",
      identity: null,
      schema: null,
      resumable: false,
      nodeBuild: 0n,
    };
    this.pendingCallsMax = options.pendingCallsMax ?? 4096;
    this.dialer = new Dialer(options.nodes, options.preferredNode, options.retryDelayMaxMs ?? 2000);
    this.session = new Session(this.state, this.dialer, {
      presence: options.presence ?? true,
      freshToken: options.freshToken,
      silenceMaxMs: options.silenceMaxMs ?? 3 * wire.NODE_HEARTBEAT_MS,
      frameBudgetMs: options.frameBudgetMs,
      openSocket: options.openSocket ?? ((url) => openBrowserSocket(url, !options.websocketOnly)),
    });
  }

  get cache(): Cache {
    return this.state.cache;
  }

  get status(): Status {
    return this.session.status;
  }

  /** The position in `nodes` of the node that it is on, or will try next. */
  get node(): number {
    return this.dialer.node;
  }

  /** Known from the first welcome on. */
  get identity(): Identity | null {
    return this.state.identity;
  }

  /** The tables and calls that this identity may know of, once the client is live. */
  get schema(): wire.Schema | null {
    return this.state.schema?.schema ?? null;
  }

  /** The token to come back with. A guest gets a fresh one with each `connected` event. */
  get token(): string {
    return this.state.token;
  }

  /**
   * A call runs only as the player whose token the client had when it was made. So if this one is
   * another player's, the client asks nothing more as the last one, and connects again once the sent
   * calls have finished. Unsent ones are cancelled.
   */
  set token(token: string) {
    this.session.setToken(token);
  }

  /** What the nodes' clock shows now, once one has welcomed the client. It counts as `Date.now()` does. */
  get serverTimeMs(): number | null {
    return this.state.clock.time;
  }

  /** The latest that was measured to this node. */
  get roundTripMs(): number | null {
    return this.state.clock.roundTrip;
  }

  /** Whether small calls go by datagram now. Otherwise the WebSocket carries them. */
  get usesDatagrams(): boolean {
    return this.session.usesDatagrams;
  }

  /** Payload bytes from all connections. */
  get bytesReceived(): number {
    return this.session.bytesReceived;
  }

  /**
   * The queries that cannot be served for now, by id, and why. Each is tried again until it can be,
   * or until it is dropped or replaced.
   */
  get suspendedQueries(): ReadonlyMap<number, QueryError> {
    return this.state.subscriptions.suspended;
  }

  /** Calls that have no outcome yet. */
  get pendingCalls(): number {
    return this.state.calls.pending.length;
  }

  /** Returns a function that removes the listener. */
  on<K extends keyof Events>(name: K, listener: Listener<K>): () => void {
    return this.state.events.on(name, listener);
  }

  /** Resolves once the client is live. Rejects if it stops first. */
  async ready(): Promise<void> {
    while (this.status !== "live") {
      this.checkRunning();
      await this.nextOf("update", "resumed", "stopped");
    }
  }

  /** Resolves to the query's id once its rows are in the cache. */
  async subscribe(query: Query): Promise<number> {
    const id = this.newQueryId();
    await this.replaceQuery(id, query);
    return id;
  }

  /**
   * Only the rows that enter or leave are sent. While the client is not live, the last replacement
   * of a query takes the place of earlier ones, and its answer is theirs too.
   */
  replaceQuery(id: number, query: Query): Promise<number> {
    return this.changeQueries({ set: [[id, query]] });
  }

  unsubscribe(id: number): Promise<number> {
    return this.changeQueries({ drop: [id] });
  }

  newQueryId(): number {
    return this.state.subscriptions.newId();
  }

  /** Resolves to the offset at which the change took effect, or rejects with a `QueryError`. */
  async changeQueries({ drop = [], set = [] }: QueryChange): Promise<number> {
    this.checkRunning();
    this.session.flushSoon();
    return this.state.subscriptions.push(
      { drop: [...drop], set: set.map(([id, query]) => [id, toWire(query)]) },
      this.status !== "live",
    );
  }

  /** Runs a query once, and leaves the cache alone. Rows are in the query's order. */
  async query<R = Row>(query: Query, table?: TableDef<R>): Promise<{ offset: number; rows: R[] }> {
    const ticket = this.nextTicket++ >>> 0;
    const { rows: result } = await this.ask<"Rows">({
      tag: "Query",
      value: { ticket, query: toWire(query) },
    });
    if (result.tag === "Err") throw new QueryError(result.value);
    const binding = new Binding(result.value.shape, table);
    const reader = new Reader(result.value.rows);
    const rows = Array.from({ length: result.value.count }, () => binding.readRow(reader) as R);
    reader.finish();
    return { offset: result.value.offset, rows };
  }

  /** Asks about any request of this identity. Without `call`, its result stays encoded. */
  lookup(request: wire.RequestId): Promise<Found<Uint8Array, Uint8Array>>;
  lookup<A, V, E>(request: wire.RequestId, call: CallDef<A, V, E>): Promise<Found<V, E>>;
  async lookup(request: wire.RequestId, given?: CallDef): Promise<Found<unknown, unknown>> {
    const answer = await this.ask<"Found">({ tag: "Lookup", value: request });
    const { found } = answer;
    if (found.tag !== "Outcome") return { kind: found.tag === "Gone" ? "gone" : "pending" };
    const raw = { read: (reader: Reader) => reader.take(reader.left) };
    if (!given) return decodeOutcome(found.value, { value: raw, error: raw });
    const { catalog } = this.state.calls;
    const target = answer.mark ? catalog.withId(given, answer.call) : catalog.current(given);
    // An outcome from release 0.1.0 has no mark, and comes with the lowest id that no call has. A
    // call above that may have replaced one with other types.
    const isKnown = target && (answer.mark || target.version.id < (answer.call ?? 0));
    if (!isKnown) return decodeOutcome(found.value, UNREADABLE);
    const written = { definition: given, version: target.version, hasFloated: false };
    return decodeOutcome(found.value, readersOf(catalog, written, given, found.value));
  }

  /**
   * Resolves to the call's value once the cache shows its changes, or rejects with a `CallError`.
   * Calls run in the order that they are made, each at most once, through any number of reconnects.
   */
  call<A, V, E>(call: CallDef<A, V, E>, args: NoInfer<A>, options?: CallOptions): Promise<V> {
    // An `async` method would return another promise, which `take` would not know.
    try {
      return this.state.calls.resultOf(this.send(call, args, options));
    } catch (error) {
      return Promise.reject(error);
    }
  }

  /**
   * Awaits the promise of a `call`, and counts its outcome as had: with `manualAcknowledge` it then
   * leaves saves, and the next `acknowledge` covers it. Record it in the function that awaits this.
   */
  async take<V>(result: Promise<V>): Promise<V> {
    try {
      return await result;
    } finally {
      this.state.calls.handOverResult(result);
    }
  }

  /** Makes a call that can be cancelled. A number in place of the options is its label. */
  send<A, V, E>(
    call: CallDef<A, V, E>,
    args: NoInfer<A>,
    given: CallOptions | number = NO_OPTIONS,
  ): PendingCall<V, E> {
    const options = typeof given === "object" ? given : { label: given };
    const encoded = encode(call.codecs.arguments, args);
    checkSize("the arguments", encoded.length, wire.ARGUMENT_BYTES_MAX);
    if (options.label !== undefined) encode(counter, options.label);
    const { expiresMs = 0 } = options;
    if (!(typeof expiresMs === "number" && expiresMs >= 0)) {
      throw new RangeError("expiresMs must be a number of milliseconds, 0 or more");
    }
    return this.request(call, { arguments: encoded }, options);
  }

  /**
   * The cache as it will be if the pending calls do what is predicted. This runs their predictions, in
   * order, so ask once a frame.
   */
  predicted(): Predicted {
    const rows = new Predicted(this.state.cache);
    for (const prediction of this.state.calls.pending.predictions) prediction(rows);
    return rows;
  }

  /** For programs without bindings. It needs the client to have been live. */
  callNamed(name: string): CallDef {
    const call = this.schema?.calls.find((call) => call.name === name);
    if (!call)
      throw new TypeError(`the module has no call \`${name}\` that this identity may make`);
    const reusesName = this.schema?.calls.some((it) => it !== call && it.was === name) === true;
    return new CallDef(name, call.parameters, call.value, call.error, { reusesName });
  }

  /** For administrators. Resolves to the report. `allowDataLoss` has names from the plan. */
  async publish(
    module: Uint8Array,
    options: { allowDataLoss?: readonly string[] | false; dryRun?: boolean } = {},
  ): Promise<string> {
    if (!isBytes(module)) throw new TypeError("the module must be a Uint8Array");
    checkSize("the module", module.length, wire.MODULE_BYTES_MAX);
    // A bare `true` names nothing, so the world answers with the names that it needs.
    const consent = Array.isArray(options.allowDataLoss) ? [...options.allowDataLoss] : [];
    const publish = {
      module: new Uint8Array(module),
      dryRun: options.dryRun ?? false,
      consent,
      onlyAfter: null,
    };
    return this.state.calls.resultOf(this.request(PUBLISH, publish, NO_OPTIONS));
  }

  /**
   * What the `saved` option needs to settle the pending calls in another process. A call that has no
   * `request` yet finishes there as unknown.
   */
  save(): string {
    const { cache, calls, history } = this.state;
    return calls.save(history.mark(cache.offset));
  }

  /** With `manualAcknowledge`, lets the world forget the outcomes that the program has had. */
  acknowledge(): void {
    this.state.calls.kept.acknowledge();
    this.session.flushSoon();
  }

  /** Drops the connection without warning, and makes a new one. Also restarts a stopped client. */
  reconnect(): void {
    this.session.reconnect();
  }

  /** Logs out. Pending calls are cancelled unless they have run, and reject if no outcome comes first. */
  async close(): Promise<void> {
    // It may stop at once, and a listener may then start it again.
    const stopped = this.status === "stopped" ? null : this.nextOf("stopped");
    this.session.close();
    await stopped;
  }

  private request<A, V, E>(
    call: CallDef<A, V, E>,
    work: Work,
    options: CallOptions,
  ): PendingCall<V, E> {
    this.checkRunning();
    if (this.pendingCalls >= this.pendingCallsMax) {
      throw new RangeError(`${this.pendingCalls} calls are waiting for their outcomes already`);
    }
    this.session.flushSoon();
    const { calls, subscriptions } = this.state;
    return calls.push(call, work, options, subscriptions.asked) as PendingCall<V, E>;
  }

  private async ask<T extends Answer["tag"]>(question: Parameters<Questions["push"]>[0]) {
    this.checkRunning();
    this.session.flushSoon();
    const answer = await this.state.questions.push(question);
    return answer.value as Extract<Answer, { tag: T }>["value"];
  }

  private checkRunning(): void {
    if (this.session.stopReason) throw this.session.stopReason;
  }

  private nextOf(...names: (keyof Events)[]): Promise<void> {
    return new Promise((resolve) => {
      const removers = names.map((name) =>
        this.on(name, () => {
          for (const remove of removers) remove();
          resolve();
        }),
      );
    });
  }
}
