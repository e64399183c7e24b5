/**
 * Reads one connection's frames, strictly in order.
 *
 * A frame that does not continue from the last offset announced, or that does not fit the cache,
 * throws, and leaves the cache as it was after the last whole transaction.
 */

import { Reader } from "./binary.js";
import { Changes, isRowOperation, type RowCache } from "./cache.js";
import type { Calls } from "./calls/calls.js";
import type { Finished } from "./calls/request.js";
import type { ServerClock } from "./clock.js";
import { broken, ConnectionError, closedBy, QueryError } from "./errors.js";
import { type Emitter, Update } from "./events.js";
import type { History } from "./history.js";
import * as wire from "./protocol.js";
import { Item } from "./protocol.js";
import type { Questions, Subscriptions } from "./subscriptions.js";

/** What outlives a connection. */
export interface State {
  readonly cache: RowCache;
  readonly calls: Calls;
  readonly clock: ServerClock;
  readonly history: History;
  readonly subscriptions: Subscriptions;
  readonly questions: Questions;
  readonly events: Emitter;
  token: string;
  identity: string | null;
  schema: { readonly hash: bigint; readonly schema: wire.Schema } | null;
  /** Whether the cache holds exactly the results of the standing queries. */
  resumable: boolean;
  /** That of the last Welcome. Another build may give the same queries other rows. */
  nodeBuild: bigint;
}

export function report({ calls, events }: State, call: Finished): void {
  if (events.has("finished")) calls.kept.handOver(call);
  events.emit("finished", call);
}

const NO_TAG = new Reader(new Uint8Array(0));

export function emptyCache(state: State): void {
  const { cache, history, events } = state;
  state.resumable = false;
  if (cache.offset === 0) return;
  history.keep(cache.offset);
  cache.offset = 0;
  events.emit("update", new Update("snapshot", 0, 0, cache.removeAllRows(), NO_TAG, 0));
}

/** The next item, if it is a message. */
export function peekAtMessage(frame: Reader): wire.ServerMessage | null {
  if (frame.left === 0) return null;
  const reader = new Reader(frame.bytes.subarray(frame.position));
  const header = reader.number();
  return header % 8 === Item.Message ? wire.readMessage(reader, Math.floor(header / 8)) : null;
}

export class FrameReader {
  phase: "greeting" | "syncing" | "live" = "greeting";
  /** Set once the connection is given up, which a listener may do in the middle of a frame. */
  abandoned = false;
  /** The node's latest request to move, until the session takes it. */
  move: wire.Move | null = null;
  /** The same for its word on where to go if it is lost. */
  fallback: wire.Fallback | null = null;
  /** A Welcome renews this token, and not one that the program has set since. */
  readonly tokenSent: string;
  private unfinished: Reader | null = null;
  /** The rest of the work on a block, which goes before the next item. */
  private blockSteps: Generator<void> | null = null;
  /** Those that the next snapshot does not replace. */
  private keptTables: number[] = [];
  private mayPause = false;
  private open: Update | null = null;
  /** That of the last transaction. */
  private timeMs = 0;

  constructor(
    private readonly state: State,
    /** The offset that the next frame must continue from. */
    private announced: number,
    private readonly node: number,
    /** Whether the client comes straight from another node, of which the program is not told. */
    readonly hasMoved = false,
  ) {
    this.tokenSent = state.token;
  }

  /**
   * Past `deadline`, stops between two transactions or inside a block, and returns false. It must then
   * be given the same frame again.
   */
  read(frame: Uint8Array, deadline: number): boolean {
    const reader = this.unfinished ?? this.start(frame);
    const from = this.announced;
    this.mayPause = deadline !== Number.POSITIVE_INFINITY;
    this.unfinished = null;
    try {
      while ((reader.left > 0 || this.blockSteps) && !this.abandoned) {
        const mayStop = this.blockSteps
          ? this.blockStep()
          : this.item(reader) && this.announced !== from;
        if (this.mayPause && mayStop && performance.now() >= deadline) {
          this.unfinished = reader;
          return false;
        }
      }
      this.commit(null);
      return true;
    } catch (error) {
      if (this.open) this.state.cache.undo(this.open.changes);
      throw error;
    }
  }

  /** Returns whether there are more. */
  private blockStep(): boolean {
    if (this.blockSteps?.next().done) this.blockSteps = null;
    return this.blockSteps !== null;
  }

  private start(frame: Uint8Array): Reader {
    const reader = new Reader(frame);
    const from = reader.number();
    if (from !== this.announced) this.explainGap(from, reader);
    return reader;
  }

  /** A node that could not read the Hello does not know its offset, and may still say why. */
  private explainGap(from: number, reader: Reader): never {
    const message = peekAtMessage(reader);
    if (message?.tag === "Close") throw closedBy(message.value);
    throw broken(`a frame continues from offset ${from}, but the last was ${this.announced}`);
  }

  /** Returns whether it began a transaction, which has then changed nothing yet. */
  private item(reader: Reader): boolean {
    const header = reader.number();
    const kind = header % 8;
    const argument = (header - kind) / 8;
    if (isRowOperation(kind) || kind === Item.Committed) {
      if (!this.open) throw broken("a row or a result outside a transaction");
      if (kind === Item.Committed) this.commit(reader.take(argument));
      else this.state.cache.apply(kind, argument, reader, this.open.changes);
      return false;
    }
    this.commit(null);
    if (this.abandoned) return false;
    if (kind === Item.Transaction) this.begin(reader, argument);
    else if (kind === Item.Outcome) this.outcome(argument, wire.sizedOutcome.read(reader));
    else this.nextMessage(reader, argument);
    return kind === Item.Transaction;
  }

  private nextMessage(reader: Reader, length: number): void {
    const message = wire.readMessage(reader, length);
    // A Welcome numbers the calls, and a listener's save then fixes their types. So its schema goes first.
    const next = message?.tag === "Welcome" ? peekAtMessage(reader) : null;
    if (next?.tag === "Schema") this.state.calls.useSchema(next.value.schema);
    if (message) this.message(message);
  }

  private begin(reader: Reader, tagLength: number): void {
    const advance = reader.number();
    if (advance === 0 || this.phase !== "live") throw broken("a transaction is out of order");
    const offset = this.announced + advance;
    this.timeMs += reader.number();
    this.open = new Update("transaction", offset, this.timeMs, new Changes(), reader, tagLength);
  }

  /** `value` is the result, if the open transaction is this client's call. */
  private commit(value: Uint8Array | null): void {
    if (!this.open) return;
    const update = this.open;
    const { offset } = update;
    const { cache, calls, events } = this.state;
    const call =
      value && calls.settle(calls.stream.expected, { tag: "Committed", value: { offset, value } });
    this.open = null;
    cache.offset = this.announced = offset;
    update.call = call && "offset" in call.outcome ? call : null;
    events.emit("update", update);
    if (value) this.report(call);
  }

  private outcome(sequence: number, outcome: wire.WireOutcome): void {
    if (outcome.tag === "Committed" && outcome.value.offset > this.state.cache.offset) {
      throw broken("a call's result came before its changes");
    }
    this.report(this.state.calls.settle(sequence, outcome));
  }

  /** Also reports the calls after it whose outcomes are gone. */
  private report(call: Finished | null): void {
    if (call) report(this.state, call);
    for (const forgotten of this.state.calls.forgotten()) report(this.state, forgotten);
  }

  private message(message: wire.ServerMessage): void {
    if (message.tag === "Close") throw closedBy(message.value);
    if ((message.tag === "Welcome") !== (this.phase === "greeting")) {
      throw broken("the Welcome is missing or repeated");
    }
    const { state } = this;
    switch (message.tag) {
      case "Welcome":
        this.welcome(message.value);
        break;
      case "Schema":
        state.schema = message.value;
        state.calls.useSchema(message.value.schema);
        state.events.emit("schema", message.value.schema);
        break;
      case "Resumed":
        this.resume(message.value);
        break;
      case "Block":
        this.blockSteps = this.block(message.value);
        break;
      case "ChangeRefused":
        state.subscriptions.answer(new QueryError(message.value));
        break;
      case "CallLimit":
        state.calls.pending.setLimit(message.value);
        break;
      case "ResultVersion":
        state.calls.answeredIn(message.value.sequence, message.value.call);
        break;
      case "Pong":
        state.clock.answered(message.value);
        break;
      case "Move":
        this.move = message.value;
        break;
      case "Fallback":
        this.fallback = message.value;
        break;
      case "MoveAccepted":
        throw broken("an answer to no question");
      case "Term":
        state.history.enterTerm(message.value);
        break;
      case "QueriesSuspended":
        state.subscriptions.expectSnapshotWithout(message.value);
        break;
      case "QueryRestored":
        state.subscriptions.expectRowsOf(message.value);
        break;
      case "TablesKept":
        if (this.phase !== "live") throw broken("tables are kept before there are any");
        this.keptTables = [...message.value];
        break;
      case "Progress":
        this.progress(message.value);
        break;
      default:
        if (message.tag === "Rows" && message.value.rows.tag === "Ok") {
          state.history.keep(message.value.rows.value.offset);
        }
        state.questions.answer(message);
    }
  }

  private welcome(welcome: wire.Welcome): void {
    const { state } = this;
    state.clock.welcomed(welcome);
    if (state.calls.stream.signedInAt === null) state.clock.noteSignIn();
    state.calls.welcomed(welcome);
    state.calls.lookUpLeft(state.questions);
    state.history.enterTerm(welcome.term);
    state.resumable &&= welcome.build === state.nodeBuild;
    state.nodeBuild = welcome.build;
    state.identity = welcome.identity;
    if (state.token === this.tokenSent) state.token = welcome.token ?? state.token;
    // Such a call must finish after its changes, and only a snapshot is known to have them.
    if (state.resumable && state.calls.pending.hasForgotten) {
      state.resumable = false;
      throw new ConnectionError("dropped", "an outcome is gone, so the cache needs a snapshot");
    }
    this.phase = "syncing";
    if (!this.hasMoved) state.events.emit("connected", { node: this.node });
  }

  private resume(shapes: readonly wire.Shape[]): void {
    if (this.phase !== "syncing" || !this.state.resumable || !this.state.cache.hasShapes(shapes)) {
      throw broken("the session was resumed with other tables than it had");
    }
    this.phase = "live";
    if (!this.hasMoved) this.state.events.emit("resumed", undefined);
  }

  private progress(offset: number): void {
    if (offset < this.announced) throw broken("the offset went back");
    this.announced = offset;
    if (this.phase === "live" && offset > this.state.cache.offset) {
      this.state.cache.offset = offset;
      this.state.events.emit("progress", offset);
    }
  }

  private *block(block: wire.Block): Generator<void> {
    const { offset, reset } = block;
    const { cache, subscriptions, events } = this.state;
    if (offset < cache.offset) throw broken("a block is out of order");
    if (!reset) subscriptions.expectBlock();
    const hasGap = reset && cache.hasEventTables && !block.hasAllEvents;
    const changes = yield* cache.applyBlock(block, this.mayPause, this.keptTables.splice(0));
    const schema = this.state.schema?.schema ?? null;
    const lacksEvents = hasGap || subscriptions.blockMayBeOvertaken(reset, schema);
    cache.offset = this.announced = offset;
    if (reset) {
      this.state.calls.pending.dropSentPredictions();
      this.phase = "live";
      this.state.resumable = true;
    }
    const { leftOut, restored } = subscriptions.blockApplied(block);
    const cause = reset ? "snapshot" : "queries";
    const update = new Update(cause, offset, block.timeMs, changes, NO_TAG, 0);
    update.lacksEvents = lacksEvents;
    events.emit("update", update);
    for (const error of leftOut) events.emit("queryDropped", error);
    if (restored !== null) events.emit("queryRestored", restored);
    if (!this.abandoned) this.report(null);
  }
}
