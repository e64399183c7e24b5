// A call's circumstances, and what it can do besides using tables.

import type { ArgumentsOf, Call, DeclaredCall } from "./calls.js";
import { encodeRequest, type HttpRequest, type HttpResponse, readResponse } from "./http.js";
import { native, type Untyped } from "./native.js";
import {
  type Duration,
  type Identity,
  type SessionId,
  type TimerId,
  type Timestamp,
  t,
} from "./types.js";

export interface Repeat {
  readonly period: Duration;
  /** After an outage it runs once for all the missed ticks, or once for each. */
  readonly missed: "skip" | "catchUp";
}

export interface Context {
  /** Who made the call, or who is connecting, disconnecting or publishing. */
  caller(): Identity;
  isAdmin(): boolean;
  /** The primary's clock when the call began. `Date.now()` has the same in milliseconds. */
  now(): Timestamp;
  /** The timer that started this call, if one did, and when this tick was meant to run. */
  timer(): { id: TimerId; due: Timestamp } | undefined;
  /** Sets up to 15 bytes that subscribers receive with this transaction. A number is four, the lowest first. */
  setTag(tag: Uint8Array | number): void;

  /** 64 random bits. The generator, which is also that of `Math.random`, is not cryptographic. */
  random(): bigint;
  /** A whole number from 0 up to but without `bound`, each equally likely. */
  randomBelow(bound: number): number;
  shuffle(items: unknown[]): void;

  /** Runs a call once, after a delay. */
  after<A>(delay: Duration, call: Call<A>, ...values: NoInfer<ArgumentsOf<A>>): TimerId;
  /** Runs a call once, at a time or as soon as possible after it. */
  at<A>(time: Timestamp, call: Call<A>, ...values: NoInfer<ArgumentsOf<A>>): TimerId;
  /** Runs a call once every period, starting one period from now. Missed ticks are skipped. */
  every<A>(period: Duration, call: Call<A>, ...values: NoInfer<ArgumentsOf<A>>): TimerId;
  /** Runs a call at `first`, and then as `repeat` says. */
  schedule<A>(
    first: Timestamp,
    repeat: Repeat,
    call: Call<A>,
    ...values: NoInfer<ArgumentsOf<A>>
  ): TimerId;
  /** Stops a timer, its job's pass, or a request. Returns whether any of its work was left. */
  cancel(timer: TimerId): boolean;

  isOnline(player: Identity): boolean;
  /** The session that made this call, or that this hook runs for. A timer has none. */
  session(): SessionId | undefined;
  /** The sessions that keep a player online, oldest first, without this one. */
  otherSessions(player: Identity): SessionId[];
  /** Disconnects one client with this reason, once this call has committed. */
  endSession(session: SessionId, reason: string): void;
  /** The same for all of a player's clients. */
  endSessions(player: Identity, reason: string): void;
  /** A claim of the session's token: its text if it is a string, and otherwise its JSON. */
  claim(name: string): string | undefined;

  /**
   * Sends a request once this call has committed, and runs a timer's call once with the answer. It
   * rejects if the request is malformed or too large, or if too many wait for its host.
   */
  fetch<A>(request: HttpRequest, answered: Call<A>, ...values: NoInfer<ArgumentsOf<A>>): TimerId;
  /** The answer for which this call runs. */
  response(): HttpResponse;
}

/** Whether the call has cancelled its own timer, which ends a job's step at once. */
export const cancellation = { isOwn: false };

const PLAYER = ["the player", t.identity] as const;
const REASON = ["the reason", t.string] as const;
const cancel = native.request({ op: "Cancel", inputs: [["the timer", t.u64]] });
const session = native.request({ op: "Session", inputs: [], one: t.option(t.u64) });

function schedule(first: Timestamp, repeat: Repeat | null, call: Call, values: unknown = {}) {
  const { schedule, position } = call as DeclaredCall;
  const encoded = repeat && { period: repeat.period, missed: { tag: repeat.missed } };
  return schedule(position, first, encoded, values);
}

function fromNow(delay: Duration): Timestamp {
  if (typeof delay === "bigint") return native.now() + delay;
  throw new TypeError("a duration is a bigint of microseconds, such as `seconds(5)`");
}

export const cx: Context = {
  caller: native.caller,
  isAdmin: native.isAdmin,
  now: native.now,
  timer: native.timer,
  setTag: native.setTag,
  random: native.random,
  randomBelow: native.randomBelow,
  claim: native.claim,
  response: readResponse,

  shuffle(items) {
    for (let last = 1; last < items.length; last++) {
      const other = native.randomBelow(last + 1);
      [items[last], items[other]] = [items[other], items[last]];
    }
  },

  after: (delay, call, values?: Untyped) => schedule(fromNow(delay), null, call, values),
  at: (time, call, values?: Untyped) => schedule(time, null, call, values),
  every: (period, call, values?: Untyped) =>
    schedule(fromNow(period), { period, missed: "skip" }, call, values),
  schedule: schedule as Untyped,

  cancel(timer) {
    if (native.timer()?.id === timer) cancellation.isOwn = true;
    return cancel(timer);
  },

  isOnline: native.request({ op: "IsOnline", inputs: [PLAYER] }),
  session: () => session() ?? undefined,
  otherSessions: native.request({ op: "OtherSessions", inputs: [PLAYER], one: t.list(t.u64) }),
  endSession: native.request({
    op: "EndSession",
    inputs: [["the session", t.u64], REASON],
    one: t.unit,
  }),
  endSessions: native.request({ op: "EndSessions", inputs: [PLAYER, REASON], one: t.unit }),

  fetch(request, answered, values: Untyped = {}) {
    const { fetch, position, access, name } = answered as Call as DeclaredCall;
    if (access !== "timer") {
      throw new TypeError(`\`${name}\` takes an answer, so its \`access\` must be "timer"`);
    }
    return fetch(position, encodeRequest(request), values);
  },
};
