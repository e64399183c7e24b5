/**
 * The client's stream of requests.
 *
 * A request keeps its sequence number from the moment that it may have been sent, and is sent again
 * under that number until its outcome arrives, so it runs at most once. Numbers are given out only
 * after a node has said where the stream stands: a save may be older than the stream.
 *
 * Two clients that share a save can give one number to two requests. So a request also has a mark,
 * the epoch of the connection that numbered it, and takes only an outcome with that mark.
 */

import { DecodeError } from "./binary.js";
import { Catalog, type ResultReaders, Target } from "./catalog.js";
import type { ServerClock } from "./clock.js";
import * as c from "./codec.js";
import { Deferred } from "./deferred.js";
import { CallDef } from "./definitions.js";
import { broken, CallError, type ConnectionError, closedBy, type Outcome } from "./errors.js";
import { KeptOutcomes, type WantedBy } from "./kept.js";
import type { Pacer } from "./pacer.js";
import type { Prediction } from "./predicted.js";
import type * as wire from "./protocol.js";
import { CLIENT_HEARTBEAT_MS, REQUESTS_IN_FLIGHT_MAX } from "./protocol.js";
import { type Intent, type Saved, writeSave } from "./saved.js";
import type { Answer, Questions, Subscriptions } from "./subscriptions.js";
import { playerHash } from "./token.js";

/** A version of a call, and the arguments in its types. */
type Address = { readonly call: number; readonly arguments: Uint8Array };

/** No module has this call, so the world refuses it, and that refusal is the request's fence. */
const NO_SUCH_CALL = 0xffff_ffff;
/** Stream IDs start at 1. */
const NO_STREAM = { world: "00".repeat(16), stream: 0n };
/** One eviction may be by a late copy of this client's own Hello. Two mean another client. */
const EVICTIONS_MAX = 2;
/**
 * Whoever leaves starts a session, and a game may then end the one left behind. So the client that
 * signed in first waits this long for the other to leave.
 */
const OLDER_EVICTIONS_MAX = 8;
/** A stream whose player never returns would otherwise stay in saves for good. */
const LEFT_STREAMS_MAX = 16;
/**
 * A client without presence cannot take a stream from one that is online. So many attempts outlast a
 * holder whose socket has closed. After them its calls can only be looked up, from another stream.
 */
const SHUT_OUTS_MAX = 16;
/**
 * A stream is kept for an hour after its last use. So if it has expired this soon after a save, no other
 * client with that save has run a call on it.
 */
const SAVE_AGE_MAX_MS = 30 * 60_000;
/** The results that surely get no call refused. The world counts a little more for each. */
const ROOM_FOR_RESULTS = 480 << 10;
const RESULT_BYTES_MAX = 16 << 10;
/** A world that is short of memory holds a request until earlier outcomes are acknowledged. */
const STALL_MS = 1000;
const TEMPORARY: readonly wire.Refusal["tag"][] = [
  "Overloaded",
  "OverBudget",
  "DiskFull",
  "MemoryFull",
  "PublishUnderWay",
];
/** Gives a publish its types. */
export const PUBLISH = new CallDef<undefined, string, string>("", [], "string", "string");

export interface Finished<V = unknown, E = unknown> {
  /** `0-0` for a call that was saved, or refused by the client itself, before it had an ID. */
  readonly request: wire.RequestId;
  /** The program's own number for the call, or 0. */
  readonly label: number;
  readonly outcome: Outcome<V, E>;
}

export interface PendingCall<V = unknown, E = unknown> {
  /** Known at once, or when the client is welcomed on a stream or its node's limit on calls is lifted. */
  readonly request: wire.RequestId | null;
  /** Rejects only if the client stops first. The call is then cancelled, but may have run. */
  readonly finished: Promise<Finished<V, E>>;
  /** Stops it from being sent, or sent again. It finishes as refused unless a copy got through. */
  cancel(): void;
}

export interface CallOptions {
  /** The program's own number for the call. It comes back with the outcome, even after a save. */
  readonly label?: number | undefined;
  /** The world refuses the call if it cannot run it within this time. See `isExpired`. */
  readonly expiresMs?: number | undefined;
  /** What the call is expected to do, for `client.predicted()` to show until its outcome comes. */
  readonly predict?: Prediction;
}

/** `null` for a publish that has been through a save, which does not hold the module. */
export type Work = { readonly arguments: Uint8Array } | wire.Publish | null;

class Pending implements PendingCall {
  sequence: number | null = null;
  /** That of `sequence`. */
  id: wire.RequestId | null = null;
  /** Release 0.1.0 saved none, which is 0 here. */
  mark = 0n;
  /** The only identity that it may run under, once that is known. */
  owner: string | null = null;
  mayHaveRun = false;
  /** How many frames had come when it, or one before it, first fitted no call of the schema. */
  framesBefore: number | null = null;
  /** When a save first had it under its number. Its version must stay that of the save. */
  savedOn: number | null = null;
  wasSaved = false;
  /** It comes from a save, so nobody holds its promise. */
  restored = false;
  /** `null` if the world has no version that it fits. */
  target: Target | null = null;
  /** In the world's time, in microseconds. It holds even if `performance.now()` stops in a sleep. */
  expiresAtLatest: bigint | null = null;
  /** By `performance.now()`. It is converted for each sending, by all that is known by then. */
  deadline: number | null = null;
  prediction: Prediction | undefined;
  /** A stop has rejected its promise, which therefore never gives its outcome. */
  wasStopped = false;
  /** The outcome under its number is another request's, or may be if it has no mark. */
  idTaken = false;
  /** It was last sent, or has its outcome, under `laterMark`. */
  isLaterVersion = false;
  /** The ID under which a twin may have run it, on a stream that is gone. */
  formerId: wire.RequestId | null = null;
  /** Set from when its stream is left to another client until a look-up has told what it did there. */
  lookup: { readonly request: wire.RequestId; readonly mark: bigint; isAsked: boolean } | null =
    null;
  /** Its own outcome on that stream. */
  found: wire.WireOutcome | null = null;
  intent: Intent = "Run";
  /** How many changes of queries were asked for before it. */
  changesBefore = 0;
  readonly done = new Deferred<Finished>();
  finished = this.done.promise;

  constructor(
    readonly definition: CallDef,
    readonly work: Work,
    readonly label: number,
  ) {}

  /** False if its number is that of a cancellation which only keeps its place among the calls. */
  get hasOwnId(): boolean {
    return this.intent === "Run" || this.intent === "Cancel";
  }

  get request(): wire.RequestId | null {
    return this.hasOwnId ? this.id : this.formerId;
  }

  /** Whether it may have run on a stream that is now gone. */
  get isInDoubt(): boolean {
    return (
      this.mayHaveRun || (this.savedOn !== null && Date.now() - this.savedOn > SAVE_AGE_MAX_MS)
    );
  }

  get readers(): ResultReaders {
    return this.target && !this.isLaterVersion ? this.target.readers : this.definition.codecs;
  }

  /** Whether it may have an outcome in the version that it has asked for. */
  get isFixed(): boolean {
    return this.mayHaveRun || this.savedOn !== null;
  }

  expires(clock: ServerClock): bigint | null {
    const latest = this.expiresAtLatest;
    const time = this.deadline === null ? null : toMicros(clock.expiry(this.deadline));
    return time === null || (latest !== null && latest < time) ? latest : time;
  }

  /** Whether it should wait for another `Pong`, since it might be refused far too early. */
  awaitsClock(clock: ServerClock): boolean {
    return this.deadline !== null && clock.isVague && this.deadline > performance.now();
  }

  get wantedBy(): WantedBy {
    if (this.idTaken) return "another client";
    return this.label !== 0 || this.wasSaved ? "program" : "nobody";
  }

  /** Whether the program has shown that it will ask for the outcome, however late. */
  get mustBeTaken(): boolean {
    return this.label !== 0;
  }

  cancel(): void {
    if (this.intent === "Run") this.intent = "Cancel";
  }

  /** Its stream is gone. It keeps its ID there, in saves too, unless that is another request's. */
  reportUnknown(): void {
    this.prediction = undefined;
    if (!this.hasOwnId) return;
    const isAnothers = this.idTaken && this.mark !== 0n;
    if (!isAnothers) this.formerId = this.id;
    this.intent = "ReportUnknown";
  }

  assign(stream: bigint, sequence: number, mark: bigint): void {
    this.sequence = sequence;
    this.mark = mark;
    this.id = `${stream}-${sequence}`;
  }

  finish(outcome: Outcome): Finished {
    const { label } = this;
    let finished: Finished = { request: this.request ?? "0-0", label, outcome };
    // A cancellation is of the ID, whoever sent it.
    const isCancelled = outcome.kind === "refused" && outcome.refusal.tag === "Cancelled";
    if (this.intent === "ReportUnknown") {
      // If this stream is gone too, the world may have been rolled back since the look-up.
      const found = outcome.kind === "unknown" ? null : this.found;
      finished = {
        request: this.formerId ?? "0-0",
        label,
        outcome: found ? decodeOutcome(found, this.readers) : { kind: "unknown" },
      };
    } else if (this.intent === "ReportOverloaded") {
      const refusal = { tag: "Overloaded" } as const;
      finished = { request: "0-0", label, outcome: { kind: "refused", refusal, temporary: true } };
    } else if (this.idTaken && !isCancelled) {
      finished = { ...finished, outcome: { kind: this.mark ? "id_taken" : "unknown" } };
    }
    this.done.resolve(finished);
    return finished;
  }
}

interface Stream {
  readonly world: string;
  readonly stream: bigint;
}

export class Calls {
  /** What the world may forget. It follows `settled`, unless the program moves it by hand. */
  acknowledged = 0;
  /** Every outcome up to here has been reported. */
  settled = 0;
  /** The outcome that this connection brings next. */
  expected = 1;
  stream: Stream | null = null;
  /** How often another connection has taken the stream over. */
  private evictions = 0;
  /** The `signedInAt` of this client's first Welcome since it was made, had stopped or switched players. */
  private signIn: number | null = null;
  /** For the Hello. */
  signInId = 1 + Math.floor(Math.random() * 2 ** 31);
  /** Whether another client has signed in on the stream since. */
  private isOlder = false;
  /** The evictions since the last Welcome. */
  private shutOuts = 0;
  /**
   * While so many calls are pending, new ones get no number. They can then be refused here, which
   * costs the world nothing.
   */
  limit: number | null = null;
  /**
   * Whose the token is, if a node has said so. Until then calls get no number, so the stream holds
   * only those of its owner.
   */
  private identity: string | null = null;
  /** Whether the token has become another player's since the latest Hello. */
  private hasSwitched = false;
  /** Hashes of the latest Hello's player, and of the stream's if that is known. */
  private playerSent = 0;
  private owner = 0;
  /**
   * Streams that were left at a switch of players with a call on its way.
   * That call can still run. So when its player returns, the client connects to the stream
   * once more, which shuts the old connection out, and then leaves it.
   */
  private leftStreams: Saved["leftStreams"] = [];
  /** The one of those that the latest Hello named. */
  private fencing: Stream | undefined;
  /** That of the latest Welcome. */
  private epoch = 0n;
  /** Those that have a number come first. */
  private pending: Pending[] = [];
  /**
   * Finished calls, in order, whose outcomes the program has yet to take. Saves keep them, and they
   * are not acknowledged. It is empty unless the program acknowledges by hand.
   */
  private readonly unseen = new Map<Finished, Pending>();
  /**
   * The program may never take the outcomes from `acknowledged` up to here, so they are acknowledged
   * for it once they hold a request up, or would get it refused.
   */
  private forgettable = 0;
  /** The unacknowledged outcomes, in order, if the program acknowledges by hand. */
  private kept = new KeptOutcomes();
  /** Those among the outcomes that this connection has yet to bring. */
  private gaps: wire.Welcome["gaps"][number][] = [];
  /** The calls behind the promises that `resultOf` has made, if the program acknowledges by hand. */
  private readonly results = new WeakMap<Promise<unknown>, Pending>();
  /** The `acknowledged` that the node has been told. */
  private told = 0;
  /** Known once a node has welcomed this process on the stream. */
  private nextSequence: number | null = null;
  /** How many of `pending` need no sending on this connection. */
  private sent = 0;
  catalog = new Catalog(null);

  constructor(
    saved: Saved | null,
    private readonly manualAcknowledge: boolean,
    private readonly clock: ServerClock,
  ) {
    if (saved) this.restore(saved);
  }

  get length(): number {
    return this.pending.length;
  }

  /** 0 if no call is pending. */
  get changesBeforeNewest(): number {
    return this.pending.at(-1)?.changesBefore ?? 0;
  }

  /** Returns whether the stream is to be given up, although calls may depend on it. */
  evicted(): boolean {
    this.evictions++;
    this.shutOuts = (this.shutOuts + 1) % SHUT_OUTS_MAX;
    if (this.shutOuts > 0) return false;
    for (const call of this.pending) {
      const { request, mark } = call;
      call.mayHaveRun ||= call.savedOn !== null;
      if (request && call.mayHaveRun && call.hasOwnId && !call.idTaken) {
        call.lookup = { request, mark, isAsked: false };
      }
    }
    return true;
  }

  /** After a Welcome. Each of those calls keeps its place by a cancellation, once it has its answer. */
  lookUpLeft(questions: Questions): void {
    for (const call of this.pending) {
      const { lookup } = call;
      if (!lookup || lookup.isAsked) continue;
      lookup.isAsked = true;
      questions.push({ tag: "Lookup", value: lookup.request }).then(
        (answer) => {
          const later = ownOutcome(answer, laterMark(lookup.mark));
          call.isLaterVersion = later !== null;
          call.found = later ?? ownOutcome(answer, lookup.mark);
          call.lookup = null;
        },
        () => {
          lookup.isAsked = false;
        },
      );
    }
  }

  /** Whether the stream is to be left to another client, so that new calls wait for a new one. */
  private get isLeaving(): boolean {
    return this.evictions >= (this.isOlder ? OLDER_EVICTIONS_MAX : EVICTIONS_MAX);
  }

  /** It is `null` if the next Hello is a sign-in. */
  get signedInAt(): number | null {
    return this.signIn;
  }

  private signOut(): void {
    this.signIn = null;
    this.signInId++;
  }

  /** Whether to wait before taking the stream back, so that a newer client can finish its calls and leave. */
  get givesWay(): boolean {
    return this.isOlder && this.evictions > EVICTIONS_MAX;
  }

  /** Whether it is leaving, and no call depends on the stream any more. */
  get mustLeaveNow(): boolean {
    return this.isLeaving && !this.pending[0]?.sequence;
  }

  useSchema(schema: wire.Schema): void {
    this.catalog = new Catalog(schema);
    for (const call of this.pending) this.adapt(call);
  }

  /** A snapshot comes before the outcomes of the calls that it shows, so it may show any that were sent. */
  dropSentPredictions(): void {
    for (const call of this.pending.slice(0, this.sent)) call.prediction = undefined;
  }

  /** In the order of their calls. */
  get predictions(): Prediction[] {
    return this.pending.flatMap((call) => call.prediction ?? []);
  }

  get mayNumber(): boolean {
    return this.identity !== null && !this.isLeaving;
  }

  /** The token is now another player's, or may be. */
  switchPlayer(): void {
    this.signOut();
    this.identity = null;
    this.hasSwitched = true;
    // No node has said whose these are, and none will.
    for (const call of this.pending) if (call.owner === null && !call.sequence) call.cancel();
  }

  /**
   * Whether it needs a connection that is made with the present token. Nothing more is then
   * asked as the last player.
   */
  get isSwitching(): boolean {
    return this.hasSwitched;
  }

  /** Whether it is switching, and no outcome is still to come on this connection. */
  get mustSwitchNow(): boolean {
    return this.isSwitching && this.sent === 0;
  }

  acknowledge(): void {
    const untaken = [...this.unseen.values()].filter((call) => call.mustBeTaken);
    this.kept.release(new Set(untaken.map((call) => call.sequence)));
    const isKept = (call: Pending) => (call.sequence ?? 0) > this.acknowledged;
    this.acknowledged = Math.max(this.acknowledged, this.releasable(isKept));
    this.forgettable = this.lastBeforeUnseen((call) => call.mustBeTaken);
  }

  /** Nobody will ask for the outcomes up to here once the program has recorded those that it has had. */
  private releasable(counts?: (call: Pending) => boolean): number {
    return Math.min(this.lastBeforeUnseen(counts), this.kept.lastBeforeSpared(this.acknowledged));
  }

  /** How long after the last request or acknowledgement an acknowledgement is due. */
  get acknowledgementDelayMs(): number {
    const isWaiting = this.sent > 0;
    if (this.acknowledged > this.told) return isWaiting ? STALL_MS : CLIENT_HEARTBEAT_MS;
    if (isWaiting && this.kept.hasUnwanted(this.told)) return STALL_MS;
    return isWaiting && this.forgettable > this.told
      ? CLIENT_HEARTBEAT_MS
      : Number.POSITIVE_INFINITY;
  }

  /**
   * Requests that wait although all else is acknowledged may be waiting for the outcomes that
   * nobody wants, and after those for what is forgettable.
   */
  nextAcknowledgement(): wire.ClientMessage[] {
    let discard: wire.ClientMessage | undefined;
    if (this.sent > 0 && this.kept.hasUnwanted(this.acknowledged)) {
      this.acknowledged = this.kept.freeUnwanted(this.acknowledged);
      discard = this.kept.takeDiscard(this.acknowledged);
    } else if (this.sent > 0 && this.acknowledged === this.told) {
      this.acknowledged = Math.max(this.acknowledged, this.forgettable);
    }
    this.told = this.acknowledged;
    return [...(discard ? [discard] : []), { tag: "Acknowledge", value: this.told }];
  }

  private lastBeforeUnseen(counts = (_: Pending) => true): number {
    for (const call of this.unseen.values()) {
      if (call.sequence && counts(call)) return call.sequence - 1;
    }
    return this.settled;
  }

  /** A listener is about to be told. */
  handOver(finished: Finished): void {
    this.unseen.delete(finished);
  }

  /**
   * The value of a call that has just been pushed, or a `CallError`. A bare value cannot show that
   * it was read, so the program says that by `handOverResult`.
   */
  resultOf<V, E>(pushed: PendingCall<V, E>): Promise<V> {
    const call = pushed as PendingCall as Pending;
    const result = call.done.promise.then(({ request, outcome }) => {
      if (outcome.kind !== "committed") throw new CallError(request, outcome);
      return outcome.value as V;
    });
    if (this.manualAcknowledge) this.results.set(result, call);
    return result;
  }

  handOverResult(result: Promise<unknown>): void {
    const call = this.results.get(result);
    if (call?.wasStopped === false) this.handOverCall(call);
    if (!call && this.manualAcknowledge) {
      throw new TypeError("`take` needs the very promise that this client's `call` returned");
    }
  }

  private handOverCall(call: Pending): void {
    for (const [finished, unseen] of this.unseen) if (unseen === call) this.handOver(finished);
  }

  /**
   * A promise cannot tell the program's `await` from a `Promise.all` that waits for more, or a race
   * that is over. So the program has had an outcome only once it reads it.
   */
  private watchOutcome(call: Pending): Promise<Finished> {
    const handOver = () => this.handOverCall(call);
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

  push(definition: CallDef, work: Work, options: CallOptions, changesBefore: number): PendingCall {
    const call = new Pending(definition, work, options.label ?? 0);
    call.prediction = options.predict;
    if (options.expiresMs !== undefined) {
      this.clock.expectDeadline();
      call.deadline = performance.now() + options.expiresMs;
      call.expiresAtLatest = toMicros(this.clock.latest(call.deadline));
    }
    call.changesBefore = changesBefore;
    if (this.manualAcknowledge) call.finished = this.watchOutcome(call);
    call.owner = this.identity;
    this.adapt(call);
    const isBehindHeld = this.limit !== null && this.pending.at(-1)?.sequence === null;
    if (!isBehindHeld) this.number(call, this.pending.length);
    this.pending.push(call);
    return call;
  }

  private number(call: Pending, position: number): void {
    const hasRoom = this.limit === null || position < this.limit;
    if (this.stream && this.nextSequence && this.mayNumber && hasRoom) {
      call.assign(this.stream.stream, this.nextSequence++, this.epoch);
    }
  }

  /** If it is lifted, the calls that have not been refused by now are sent after all. */
  setLimit(limit: number | null): void {
    const isLifted = this.limit !== null && limit === null;
    this.limit = limit;
    if (isLifted) this.numberHeld();
  }

  /** As far as the limit allows. */
  numberHeld(): void {
    for (const [position, call] of this.pending.entries()) {
      if (!call.sequence) this.number(call, position);
    }
  }

  /** The last player's limit is not the next one's. */
  private get isLimited(): boolean {
    return this.limit !== null && !this.hasSwitched;
  }

  /** Calls finish in order, so one without a number waits for those before it. */
  get hasOneToRefuse(): boolean {
    return this.isLimited && this.pending[0]?.sequence === null;
  }

  nextRefused(): Finished | undefined {
    if (!this.hasOneToRefuse) return undefined;
    const call = this.pending[0] as Pending;
    if (call.intent === "Run") call.intent = "ReportOverloaded";
    return this.finishOldest({ kind: "refused", refusal: { tag: "Cancelled" }, temporary: false });
  }

  save(history: wire.HistoryMark | null): string {
    for (const call of this.pending) {
      call.wasSaved = true;
      if (call.sequence) call.savedOn ??= Date.now();
      // A restart could not find its outcome, so it must not run.
      else if (this.isLimited && call.intent === "Run") call.intent = "ReportOverloaded";
    }
    const calls = [...this.unseen.values(), ...this.pending];
    calls.sort((left, right) => Number(!left.sequence) - Number(!right.sequence));
    const requests = calls.map((pending) => {
      const { sequence, label, work, definition, mark, intent: tag, formerId, target } = pending;
      const { name, signature } = definition;
      const later = { version: target?.version ?? null, expires: pending.expires(this.clock) };
      const call = work && "arguments" in work ? { name, signature, ...work, later } : null;
      const intent = formerId ? ({ tag: "ReportUnknownAs", value: formerId } as const) : { tag };
      return { sequence: sequence ?? 0, label, call, mark, intent };
    });
    // The next number of a stream that is being left may be that of a call which ended as unknown.
    const stream = this.isLeaving && !calls[0]?.sequence ? null : this.stream;
    const settled = stream ? this.releasable() : 0;
    const owners = { owner: stream ? this.owner : 0, leftStreams: this.leftStreams };
    return writeSave({ ...(stream ?? NO_STREAM), settled, history, requests, ...owners });
  }

  private restore({ world, stream, settled, requests, owner, leftStreams }: Saved): void {
    this.owner = owner;
    this.leftStreams = leftStreams;
    this.stream = stream === NO_STREAM.stream ? null : { world, stream };
    this.settled = this.acknowledged = settled;
    this.pending = requests.map(({ sequence, label, call, mark, intent }) => {
      let pending = new Pending(PUBLISH, null, label);
      if (call) {
        const [takes, value, error] = call.signature;
        const parameters = typeof takes === "object" && "struct" in takes ? takes.struct : [];
        const definition = new CallDef(call.name, parameters, value, error, { orders: "unknown" });
        pending = new Pending(definition, { arguments: call.arguments }, label);
        pending.expiresAtLatest = call.later?.expires ?? null;
        if (call.later?.version) pending.target = new Target(definition, call.later.version);
      }
      if (sequence) pending.assign(stream, sequence, mark);
      pending.mayHaveRun = sequence > 0;
      pending.restored = pending.wasSaved = true;
      if (intent.tag === "ReportUnknownAs") {
        pending.intent = "ReportUnknown";
        pending.formerId = intent.value;
      } else {
        pending.intent = !sequence && intent.tag === "Run" ? "ReportUnknown" : intent.tag;
      }
      return pending;
    });
  }

  /** For a new connection's Hello. */
  resume(offset: number | null, token: string): wire.Resume | null {
    this.hasSwitched = false;
    this.playerSent = playerHash(token);
    this.fencing = this.leftStreams.find(({ owner }) => !this.stream && owner === this.playerSent);
    const named = this.stream ?? this.fencing;
    if (!named) return null;
    return { world: named.world, stream: named.stream, acknowledged: this.acknowledged, offset };
  }

  private endFencing(): void {
    this.leftStreams = this.leftStreams.filter((left) => left !== this.fencing);
  }

  /**
   * The Hello's stream cannot be had. `isGone` if a node has said so, as it also does to another player.
   * Each call that may have run there keeps its place on the next stream by a cancellation, so it
   * finishes only once the cache shows what it did.
   */
  streamRefused(isGone: boolean): void {
    // Unless the stream has expired, a twin may have run a saved call, however new the save is.
    for (const call of isGone && this.identity !== null ? [] : this.pending) {
      if (!call.mayHaveRun && call.savedOn !== null) call.reportUnknown();
    }
    this.endFencing();
    const { stream, owner } = this;
    if (stream && owner !== 0 && owner !== this.playerSent && this.pending[0]?.mayHaveRun) {
      this.leftStreams = [...this.leftStreams, { ...stream, owner }].slice(-LEFT_STREAMS_MAX);
    }
    for (const call of this.pending) {
      if (!call.isInDoubt) break;
      call.mayHaveRun = true;
      call.reportUnknown();
    }
    this.loseStream();
  }

  welcomed(welcome: wire.Welcome): void {
    const { world, stream, nextSequence, acknowledged, identity, mark: epoch, gaps } = welcome;
    this.stream ??= { world, stream };
    const settled = Math.max(this.settled, acknowledged);
    const isSound =
      settled < nextSequence &&
      gaps.every(({ first, last }) => first <= last && last < nextSequence);
    if (this.stream.world !== world || this.stream.stream !== stream || !isSound) {
      throw broken("the Welcome is for another stream, or has forgotten outcomes");
    }
    // The node finds an erased outcome only up to the Hello's `settled`, and a save's may be lower.
    const toSend = this.pending.filter((call) => (call.sequence ?? 0) >= nextSequence);
    if (toSend.some((call, at) => call.sequence !== nextSequence + at)) {
      throw closedBy({ tag: "OtherWorld" });
    }
    if (this.fencing) this.evictions = EVICTIONS_MAX;
    this.endFencing();
    this.shutOuts = 0;
    if (!this.hasSwitched) this.signIn ??= welcome.signedInAt;
    this.isOlder = !this.isLeaving && this.signIn !== null && this.signIn < welcome.signedInAt;
    this.owner = welcome.token === null ? this.playerSent : playerHash(welcome.token);
    this.settled = settled;
    this.acknowledged = Math.max(this.acknowledged, acknowledged);
    this.told = acknowledged;
    this.expected = acknowledged + 1;
    this.gaps = [...gaps];
    this.kept.owesDiscard = true;

    const highest = this.pending.findLast((call) => call.sequence)?.sequence ?? 0;
    let next = Math.max(nextSequence, highest + 1);
    this.epoch = epoch;
    this.identity = this.hasSwitched ? null : identity;
    for (const call of this.pending) {
      call.owner ??= this.identity;
      if (this.identity !== null && call.owner !== identity) call.cancel();
      if (call.sequence) {
        // A client with the same save may have sent it.
        call.mayHaveRun ||= call.sequence < nextSequence;
        const kept = markOfOutcome(welcome, call.sequence);
        // Any twin's connection came after the stream's first.
        const isOwn = call.mark ? kept === call.mark : kept === 1n || epoch <= 2n;
        if (call.hasOwnId) call.isLaterVersion = kept === laterMark(call.mark);
        call.idTaken = kept !== undefined && !isOwn && kept !== laterMark(call.mark);
      } else if (this.mayNumber) {
        call.assign(stream, next++, epoch);
      }
    }
    this.nextSequence = next;
    this.sent = this.pending.filter((call) => call.sequence && call.sequence < nextSequence).length;
  }

  /** After a Welcome: whether a request's outcome was let go since its save. */
  get hasForgotten(): boolean {
    const isGone = (at: number) =>
      at <= this.settled || this.gaps.some(({ first, last }) => first <= at && at <= last);
    return this.pending.some(({ sequence }) => sequence && isGone(sequence));
  }

  /**
   * After a snapshot or an outcome: the requests whose outcomes were let go since their save. They are
   * taken one by one, so that a save that is made on hearing of one still holds the others.
   */
  *forgotten(): Generator<Finished> {
    while ((this.pending[0]?.sequence ?? Number.POSITIVE_INFINITY) <= this.settled) {
      this.sent--;
      yield this.finishOldest({ kind: "unknown" });
    }
  }

  /** The next request that the window has room for, or the `Discard` that makes the room. */
  next(subscriptions: Subscriptions, pacer: Pacer | null): wire.ClientMessage | undefined {
    const call = this.pending[this.sent];
    if (!call?.sequence || call.lookup || call.awaitsClock(this.clock)) return undefined;
    if (subscriptions.holdsUp(call.changesBefore, this.catalog.schema)) return undefined;
    if (!this.makeRoomFor(call.sequence)) return undefined;
    const { acknowledged } = this;
    const discard = this.kept.takeDiscard(acknowledged);
    if (discard) return discard;
    this.adapt(call);
    const address = this.address(call);
    if (pacer && address && (address.call === NO_SUCH_CALL || call.target?.lacksField)) {
      // A schema that has all of it may be among the frames that the budget holds back.
      call.framesBefore ??= pacer.added;
      // The calls behind it wait at the same time, or their waits would add up.
      for (let at = this.pending.length - 1; this.pending[at]?.framesBefore === null; at--) {
        (this.pending[at] as Pending).framesBefore = pacer.added;
      }
      if (pacer.finished < call.framesBefore) return undefined;
    }
    this.told = acknowledged;
    this.sent++;
    call.mayHaveRun = true;
    const own = address && call.isLaterVersion ? laterMark(call.mark) : call.mark;
    const mark = own === 0n || own === this.epoch ? null : own;
    const value = {
      sequence: call.sequence,
      acknowledged,
      mark,
      action: this.action(call, address),
    };
    return { tag: "Request", value };
  }

  private makeRoomFor(sequence: number): boolean {
    const { kept } = this;
    const toCome = sequence - 1 - this.settled;
    this.acknowledged = kept.makeRoomFor(toCome + 1, this.acknowledged);
    if (!kept.hasRoomFor(toCome + 1)) return false;
    // What is forgettable must get no call refused, and that includes the calls that this process does
    // not know. So meanwhile a request waits until the results before it would fit at their largest.
    const hasForgettable = this.forgettable > this.acknowledged || toCome > this.sent;
    if (hasForgettable && kept.bytes + toCome * RESULT_BYTES_MAX > ROOM_FOR_RESULTS) return false;
    // Until now saves have kept them, so that a restart could at least report them as unknown.
    const tooOld = sequence - REQUESTS_IN_FLIGHT_MAX;
    if (tooOld <= this.lastBeforeUnseen()) return true;
    for (const [finished, call] of this.unseen) {
      const at = call.sequence ?? 0;
      if (!call.mustBeTaken && at <= tooOld && !kept.has(at)) this.handOver(finished);
    }
    return true;
  }

  /** It is found for each attempt, since a publish may come between two. Only a call that is to run has one. */
  private address(call: Pending): Address | null {
    const { work, definition, intent } = call;
    if (!work || intent !== "Run" || "module" in work) return null;
    const asked = this.catalog.answeringAlike(definition, call.target?.version);
    const fixed = asked && this.catalog.taking(asked, definition, work.arguments);
    call.target = fixed ?? call.target;
    // A save may be shared with an SDK of a7d56ffb, which takes `laterMark` for another call's.
    const later =
      fixed && !call.restored ? this.catalog.laterThan(fixed, definition, work.arguments) : null;
    call.isLaterVersion = later !== null;
    const target = later ?? fixed;
    const converted = target?.convert(work.arguments);
    const id = target && converted ? target.version.id : NO_SUCH_CALL;
    return { call: id, arguments: converted ?? work.arguments };
  }

  private action(call: Pending, value: Address | null): wire.Action {
    const { work, intent } = call;
    if (work && intent === "Run" && "module" in work) return { tag: "Publish", value: work };
    if (!value) return { tag: "Refuse", value: { tag: "Cancelled" } };
    const expires = call.expires(this.clock);
    return expires !== null
      ? { tag: "ExpiringCall", value: { ...value, expires } }
      : { tag: "Call", value };
  }

  /** A call that is fixed only learns how its version has grown. */
  private adapt(call: Pending): void {
    const { definition, target } = call;
    call.target = call.isFixed
      ? (this.catalog.withId(definition, target?.version.id) ?? target)
      : this.catalog.current(definition);
  }

  /** Returns `null` for a repeat, and for a request that an earlier process made after its save. */
  settle(sequence: number, outcome: wire.WireOutcome): Finished | null {
    const firstUnsent = this.pending[this.sent]?.sequence ?? this.nextSequence ?? 0;
    if (sequence !== this.expected || sequence >= firstUnsent) {
      throw broken(`outcome ${sequence} is out of turn`);
    }
    const through = (this.gaps[0]?.first === sequence + 1 && this.gaps.shift()?.last) || sequence;
    this.expected = through + 1;
    const isRepeat = sequence <= this.settled;
    this.settled = Math.max(this.settled, through);
    const call = this.pending[0]?.sequence === sequence ? this.pending[0] : undefined;
    if (!this.manualAcknowledge) this.acknowledged = this.settled;
    else if (!isRepeat) this.kept.push(sequence, outcome, call?.wantedBy ?? "another client");
    if (!call) {
      const isNext = sequence === Math.max(this.forgettable, this.acknowledged) + 1;
      if (isNext && !isRepeat) this.forgettable = through;
      return null;
    }
    this.sent--;
    return this.finishOldest(decodeOutcome(outcome, call.readers));
  }

  /** The rows by which the program chose its calls may have been erased, so none of them is to run. */
  historyLost(): void {
    for (const call of this.pending) {
      if (call.sequence) call.reportUnknown();
      else call.cancel();
    }
  }

  /** Gives the stream up. The requests wait for a new one. */
  loseStream(): void {
    for (const call of this.pending) call.sequence = call.id = call.savedOn = null;
    for (const call of this.unseen.values()) {
      call.reportUnknown();
      call.sequence = null;
    }
    this.stream = this.nextSequence = null;
    this.isOlder = false;
    this.sent = this.settled = this.acknowledged = this.forgettable = this.evictions = 0;
    this.kept = new KeptOutcomes();
  }

  private finishOldest(outcome: Outcome): Finished {
    const call = this.pending.shift() as Pending;
    const finished = call.finish(outcome);
    const staysInSaves = call.label !== 0 || call.wasSaved;
    if (this.manualAcknowledge && staysInSaves) this.unseen.set(finished, call);
    return finished;
  }

  cancelAll(): void {
    for (const call of this.pending) call.cancel();
  }

  /**
   * Lets go of those who wait. A call that was rejected must not run later, so it is cancelled. It
   * stays pending, for a save or a reconnect to tell whether a copy had got through.
   */
  stop(error: ConnectionError): void {
    this.signOut();
    for (const call of this.pending) {
      if (!call.restored || error.kind === "closed") call.cancel();
      call.wasStopped = true;
      call.done.reject(error);
    }
  }
}

/**
 * The mark of a call that goes to a later version than its saves name. It tells whoever loads one of
 * them that the result is in the call's own types.
 */
function laterMark(mark: bigint): bigint {
  return mark ^ (1n << 30n);
}

/** Release 0.1.0 saved no mark, and any twin's connection came after the stream's first. */
function ownOutcome(answer: Answer, mark: bigint): wire.WireOutcome | null {
  if (answer.tag !== "Found" || answer.value.found.tag !== "Outcome") return null;
  return answer.value.mark === (mark || 1n) ? answer.value.found.value : null;
}

/** `undefined` unless the outcome is about to be sent again. */
function markOfOutcome(welcome: wire.Welcome, sequence: number): bigint | undefined {
  let position = sequence - welcome.acknowledged - 1;
  for (const { first, last } of welcome.gaps) {
    if (last < sequence) position -= last - first + 1;
    else if (first <= sequence) return undefined;
  }
  return welcome.marks[position];
}

function toMicros(timeMs: number): bigint | null {
  if (timeMs === Infinity) return null;
  return BigInt(Math.min(Math.round(timeMs * 1000), Number.MAX_SAFE_INTEGER));
}

export function decodeOutcome<V, E>(
  outcome: wire.WireOutcome,
  codecs: ResultReaders<V, E>,
): Outcome<V, E> {
  if (outcome.tag === "Failed") return { kind: "failed", message: outcome.value };
  if (outcome.tag === "Refused") {
    const refusal = outcome.value;
    const temporary =
      refusal.tag === "Other" ? refusal.value.isTemporary : TEMPORARY.includes(refusal.tag);
    return { kind: "refused", refusal, temporary };
  }
  try {
    if (outcome.tag === "Rejected") {
      return { kind: "rejected", error: c.decode(codecs.error, outcome.value) };
    }
    const { offset, value } = outcome.value;
    return { kind: "committed", offset, value: c.decode(codecs.value, value) };
  } catch (error) {
    if (!(error instanceof DecodeError)) throw error;
    const offset = outcome.tag === "Committed" ? outcome.value.offset : null;
    return { kind: "undecodable", offset, message: error.message };
  }
}
