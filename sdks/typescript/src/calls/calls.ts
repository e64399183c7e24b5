/** Joins the stream, the pending calls and the kept outcomes, for what concerns more than one of them. */

import type { ServerClock } from "../clock.js";
import type { CallDef } from "../definitions.js";
import { CallError, type ConnectionError, isExpired, type Outcome } from "../errors.js";
import type { Pacer } from "../pacer.js";
import * as wire from "../protocol.js";
import type { Questions, Subscriptions } from "../subscriptions.js";
import { Catalog } from "./catalog.js";
import { KeptOutcomes } from "./kept.js";
import { PendingCalls } from "./pending.js";
import {
  type CallOptions,
  type Finished,
  NO_SUCH_CALL,
  type PendingCall,
  Request,
  type Work,
} from "./request.js";
import { type Saved, writeSave } from "./saved.js";
import { Stream } from "./stream.js";

export class Calls {
  readonly stream = new Stream();
  readonly pending: PendingCalls;
  readonly kept: KeptOutcomes;
  catalog = new Catalog(null);
  /** The calls behind the promises that `resultOf` has made, if the program acknowledges by hand. */
  private readonly results = new WeakMap<Promise<unknown>, Request>();
  /** The calls that a limit has refused since a node was last told, and whether this node counts them. */
  private untoldRefusals = 0;
  private mayTellRefusals = false;

  constructor(
    saved: Saved | null,
    presentCalls: readonly CallDef[],
    manualAcknowledge: boolean,
    private readonly clock: ServerClock,
  ) {
    if (saved) this.stream.restore(saved);
    const restored = saved?.requests.map((it) => Request.restore(it, saved.stream, presentCalls));
    this.pending = new PendingCalls(this.stream, restored ?? []);
    this.kept = new KeptOutcomes(this.stream, manualAcknowledge);
  }

  save(history: wire.HistoryMark | null): string {
    this.pending.noteSaved();
    const calls = [...this.kept.unseenCalls, ...this.pending.all];
    calls.sort((left, right) => Number(!left.sequence) - Number(!right.sequence));
    const requests = calls.map((call) => call.save(this.clock));
    const stream = this.stream.save(this.kept.releasable(), Boolean(calls[0]?.sequence));
    return writeSave({ ...stream, history, requests });
  }

  useSchema(schema: wire.Schema): void {
    this.catalog = new Catalog(schema);
    for (const call of this.pending.all) call.adapt(this.catalog);
  }

  push(definition: CallDef, work: Work, options: CallOptions, changesBefore: number): PendingCall {
    const call = new Request(definition, work, options.label ?? 0);
    call.prediction = options.predict;
    if (options.expiresMs !== undefined) {
      this.clock.expectDeadline();
      call.deadline = performance.now() + options.expiresMs;
      call.expiresAtLatest = this.clock.latest(call.deadline);
    }
    call.changesBefore = changesBefore;
    if (this.kept.manualAcknowledge) call.finished = this.watchOutcome(call);
    call.adapt(this.catalog);
    this.pending.push(call);
    return call;
  }

  /**
   * The value of a call that has just been pushed, or a `CallError`. A bare value cannot show that
   * it was read, so the program says that by `handOverResult`.
   */
  resultOf<V, E>(pushed: PendingCall<V, E>): Promise<V> {
    const call = pushed as PendingCall as Request;
    const result = call.done.promise.then(({ request, outcome }) => {
      if (outcome.kind !== "committed") throw new CallError(request, outcome);
      return outcome.value as V;
    });
    if (this.kept.manualAcknowledge) this.results.set(result, call);
    return result;
  }

  handOverResult(result: Promise<unknown>): void {
    const call = this.results.get(result);
    if (call?.wasStopped === false) this.kept.handOverCall(call);
    if (!call && this.kept.manualAcknowledge) {
      throw new TypeError("`take` needs the very promise that this client's `call` returned");
    }
  }

  /**
   * A promise cannot tell the program's `await` from a `Promise.all` that waits for more, or a race
   * that is over. So the program has had an outcome only once it reads it.
   */
  private watchOutcome(call: Request): Promise<Finished> {
    const handOver = () => this.kept.handOverCall(call);
    const watched = call.done.promise.then(({ request, label, outcome }) => ({
      request,
      label,
      get outcome() {
        handOver();
        return outcome;
      },
    }));
    // Nobody has to wait for it.
    watched.catch(() => {});
    return watched;
  }

  /** The next request that the window has room for, or the `Discard` that makes the room. */
  next(subscriptions: Subscriptions, pacer: Pacer | null): wire.ClientMessage | undefined {
    const { pending, kept, catalog, clock } = this;
    const call = pending.firstUnsent;
    // While the limit lasts, refusals are not worth a packet of their own.
    if (this.untoldRefusals && this.mayTellRefusals && (pending.limit === null || call?.sequence)) {
      const value = this.untoldRefusals;
      this.untoldRefusals = 0;
      return { tag: "Refused", value };
    }
    if (!call?.sequence || call.lookup || call.awaitsClock(clock)) return undefined;
    if (subscriptions.holdsUp(call.changesBefore, catalog.schema)) return undefined;
    if (!kept.makeRoomFor(call.sequence, pending.sent)) return undefined;
    const discard = kept.takeDiscard();
    if (discard) return discard;
    call.adapt(catalog);
    const address = call.address(catalog);
    const isUnserved = address && (address.call === NO_SUCH_CALL || call.target?.isNarrow);
    if (pacer && isUnserved && pending.awaitsFrames(call, pacer)) return undefined;
    pending.noteSent(call);
    const expiry = address && call.expiry(clock);
    const value = {
      sequence: call.sequence,
      acknowledged: kept.tell(),
      mark: call.mark === 0n || call.mark === this.stream.epoch ? null : call.mark,
      action: call.action(address, expiry),
      countedMs: expiry?.countedMs ?? 0,
      floats: address !== null && call.floats,
      fingerprint: call.fingerprint(address, this.catalog),
    };
    return { tag: "Request", value };
  }

  /** The outcome of this request is about to come, in the version `id` of its call. */
  answeredIn(sequence: number, id: number): void {
    const call = this.pending.all.find((it) => it.sequence === sequence);
    if (call?.hasOwnId) call.answeredIn(id, this.catalog);
  }

  /** Returns `null` for a repeat, and for a request that an earlier process made after its save. */
  settle(sequence: number, outcome: wire.WireOutcome): Finished | null {
    const { oldest, firstUnsent } = this.pending;
    const isNew = this.stream.advance(sequence, firstUnsent?.sequence ?? null);
    const call = oldest?.sequence === sequence ? oldest : undefined;
    this.kept.add(sequence, outcome, call, isNew);
    const finished = call ? this.finishOldest(call.read(outcome, this.catalog)) : null;
    if (finished && isExpired(finished.outcome)) this.clock.noteExpiry();
    return finished;
  }

  /**
   * After a snapshot or an outcome: the requests whose outcomes were let go since their save. They are
   * taken one by one, so that a save that is made on hearing of one still holds the others.
   */
  *forgotten(): Generator<Finished> {
    while ((this.pending.oldest?.sequence ?? Number.POSITIVE_INFINITY) <= this.stream.settled) {
      yield this.finishOldest({ kind: "unknown" });
    }
  }

  nextRefused(): Finished | undefined {
    if (!this.pending.hasOneToRefuse) return undefined;
    const call = this.pending.oldest as Request;
    if (call.intent === "Run") call.intent = "ReportOverloaded";
    if (call.intent === "ReportOverloaded") this.untoldRefusals++;
    return this.finishOldest({ kind: "refused", refusal: { tag: "Cancelled" }, temporary: false });
  }

  private finishOldest(outcome: Outcome): Finished {
    const call = this.pending.takeOldest();
    const finished = call.finish(outcome, this.catalog);
    this.kept.addUnseen(finished, call);
    return finished;
  }

  /** Whether it is leaving, and no call depends on the stream any more. */
  get mustLeaveNow(): boolean {
    return this.stream.isLeaving && !this.pending.oldest?.sequence;
  }

  /** Whether it is switching, and no outcome is still to come on this connection. */
  get mustSwitchNow(): boolean {
    return this.stream.isSwitching && !this.pending.awaitsOutcome;
  }

  /** The token is now another player's, or may be. */
  switchPlayer(): void {
    this.stream.switchPlayer();
    this.pending.cancelUnowned();
  }

  /** For a new connection's Hello. */
  resume(offset: number | null, token: string): wire.Resume | null {
    const named = this.stream.forHello(token);
    const { acknowledged } = this.kept;
    return named ? { world: named.world, stream: named.stream, acknowledged, offset } : null;
  }

  welcomed(welcome: wire.Welcome): void {
    this.stream.check(welcome);
    this.pending.check(welcome);
    this.stream.welcomed(welcome, this.pending.highestSequence);
    this.pending.welcomed(welcome, this.catalog);
    this.kept.welcomed(welcome);
    this.mayTellRefusals = (welcome.features & wire.Feature.Refusals) !== 0n;
  }

  /**
   * After a Welcome, asks what calls did on a stream that was left to another client. Each keeps its place
   * by a cancellation, once it has its answer.
   */
  lookUpLeft(questions: Questions): void {
    for (const call of this.pending.all) call.lookUp(questions, () => this.catalog);
  }

  /** Returns whether the stream is to be given up, although calls may depend on it. */
  evicted(): boolean {
    const isShutOut = this.stream.evicted();
    if (isShutOut) this.pending.shutOut();
    return isShutOut;
  }

  /** The Hello's stream cannot be had. */
  streamRefused(isGone: boolean): void {
    this.stream.refused(this.pending.oldest?.mayHaveRun ?? false);
    this.pending.streamRefused(isGone);
    this.loseStream();
  }

  /** Gives the stream up. The requests wait for a new one. */
  loseStream(): void {
    this.stream.lose();
    this.pending.loseStream();
    this.kept.loseStream();
  }

  stop(error: ConnectionError): void {
    this.stream.signOut();
    this.pending.stop(error);
  }
}
