/**
 * The client's stream of requests: which one it is, whose, and where it stands.
 *
 * A request keeps its sequence number from the moment that it may have been sent, and is sent again
 * under that number until its outcome arrives, so it runs at most once. Numbers are given out only
 * after a node has said where the stream stands: a save may be older than the stream.
 *
 * Two clients that share a save can give one number to two requests. So a request also has a mark,
 * the epoch of the connection that numbered it, and takes only an outcome with that mark.
 */

import { broken } from "../errors.js";
import type * as wire from "../protocol.js";
import { playerHash } from "../token.js";
import type { Request } from "./request.js";
import type { Saved } from "./saved.js";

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

interface StreamId {
  readonly world: string;
  readonly stream: bigint;
}

export class Stream {
  id: StreamId | null = null;
  /** Every outcome up to here has been reported. */
  settled = 0;
  /** The outcome that this connection brings next. */
  expected = 1;
  /** Those among the outcomes that this connection has yet to bring. */
  private gaps: wire.Welcome["gaps"][number][] = [];
  /** Known once a node has welcomed this process on the stream. */
  private nextSequence: number | null = null;
  /** That of the latest Welcome. */
  epoch = 0n;
  /** How often another connection has taken the stream over. */
  private evictions = 0;
  /**
   * That of this client's first Welcome since it was made, had stopped or switched players. It is `null`
   * if the next Hello is a sign-in.
   */
  signedInAt: number | null = null;
  /** For the Hello. */
  signInId = 1 + Math.floor(Math.random() * 2 ** 31);
  /** Whether another client has signed in on the stream since. */
  private isOlder = false;
  /** The evictions since the last Welcome. */
  private shutOuts = 0;
  /**
   * Whose the token is, if a node has said so. Until then calls get no number, so the stream holds
   * only those of its owner.
   */
  identity: string | null = null;
  /**
   * Whether the token has become another player's since the latest Hello. Nothing more is then asked
   * as the last player.
   */
  isSwitching = false;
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
  private fencing: StreamId | undefined;

  restore({ world, stream, settled, owner, leftStreams }: Saved): void {
    this.id = stream === NO_STREAM.stream ? null : { world, stream };
    this.settled = settled;
    this.owner = owner;
    this.leftStreams = leftStreams;
  }

  save(settled: number, hasNumberedCall: boolean): Omit<Saved, "history" | "requests"> {
    const { id, owner, leftStreams } = this;
    // The next number of a stream that is being left may be that of a call which ended as unknown.
    return id && (hasNumberedCall || !this.isLeaving)
      ? { ...id, settled, owner, leftStreams }
      : { ...NO_STREAM, settled: 0, owner: 0, leftStreams };
  }

  get mayNumber(): boolean {
    return this.identity !== null && !this.isLeaving;
  }

  /** Gives it the next number, if numbers can be given now. */
  number(request: Request): void {
    if (this.id && this.nextSequence && this.mayNumber) {
      request.assign(this.id.stream, this.nextSequence++, this.epoch);
    }
  }

  /** Returns whether the stream is to be given up, although calls may depend on it. */
  evicted(): boolean {
    this.evictions++;
    this.shutOuts = (this.shutOuts + 1) % SHUT_OUTS_MAX;
    return this.shutOuts === 0;
  }

  /** Whether the stream is to be left to another client, so that new calls wait for a new one. */
  get isLeaving(): boolean {
    return this.evictions >= (this.isOlder ? OLDER_EVICTIONS_MAX : EVICTIONS_MAX);
  }

  /** Whether to wait before taking the stream back, so that a newer client can finish its calls and leave. */
  get givesWay(): boolean {
    return this.isOlder && this.evictions > EVICTIONS_MAX;
  }

  signOut(): void {
    this.signedInAt = null;
    this.signInId++;
  }

  /** The token is now another player's, or may be. */
  switchPlayer(): void {
    this.signOut();
    this.identity = null;
    this.isSwitching = true;
  }

  /** The stream that a new connection's Hello names. */
  forHello(token: string): StreamId | undefined {
    this.isSwitching = false;
    this.playerSent = playerHash(token);
    this.fencing = this.leftStreams.find(({ owner }) => !this.id && owner === this.playerSent);
    return this.id ?? this.fencing;
  }

  private endFencing(): void {
    this.leftStreams = this.leftStreams.filter((left) => left !== this.fencing);
  }

  /** The Hello's stream cannot be had. */
  refused(hasCallOnItsWay: boolean): void {
    this.endFencing();
    const { id, owner } = this;
    if (id && owner !== 0 && owner !== this.playerSent && hasCallOnItsWay) {
      this.leftStreams = [...this.leftStreams, { ...id, owner }].slice(-LEFT_STREAMS_MAX);
    }
  }

  lose(): void {
    this.id = this.nextSequence = null;
    this.isOlder = false;
    this.settled = this.evictions = 0;
  }

  /** Throws unless the Welcome fits this stream. */
  check({ world, stream, nextSequence, acknowledged, gaps }: wire.Welcome): void {
    const isSame = !this.id || (this.id.world === world && this.id.stream === stream);
    const isSound =
      Math.max(this.settled, acknowledged) < nextSequence &&
      gaps.every(({ first, last }) => first <= last && last < nextSequence);
    if (!isSame || !isSound) {
      throw broken("the Welcome is for another stream, or has forgotten outcomes");
    }
  }

  /** `highest` is the highest number of a pending call. */
  welcomed(welcome: wire.Welcome, highest: number): void {
    const { world, stream, acknowledged, signedInAt } = welcome;
    this.id ??= { world, stream };
    if (this.fencing) this.evictions = EVICTIONS_MAX;
    this.endFencing();
    this.shutOuts = 0;
    if (!this.isSwitching) this.signedInAt ??= signedInAt;
    this.isOlder = !this.isLeaving && this.signedInAt !== null && this.signedInAt < signedInAt;
    this.owner = welcome.token === null ? this.playerSent : playerHash(welcome.token);
    this.identity = this.isSwitching ? null : welcome.identity;
    this.settled = Math.max(this.settled, acknowledged);
    this.expected = acknowledged + 1;
    this.gaps = [...welcome.gaps];
    this.nextSequence = Math.max(welcome.nextSequence, highest + 1);
    this.epoch = welcome.mark;
  }

  /** After a Welcome: whether the world has let this outcome go. */
  hasForgotten(sequence: number): boolean {
    return (
      sequence <= this.settled ||
      this.gaps.some(({ first, last }) => first <= sequence && sequence <= last)
    );
  }

  /** An outcome has come. Moves past it, and past the gap behind it. Returns false for a repeat. */
  advance(sequence: number, firstUnsent: number | null): boolean {
    if (sequence !== this.expected || sequence >= (firstUnsent ?? this.nextSequence ?? 0)) {
      throw broken(`outcome ${sequence} is out of turn`);
    }
    const through = (this.gaps[0]?.first === sequence + 1 && this.gaps.shift()?.last) || sequence;
    const isNew = sequence > this.settled;
    this.expected = through + 1;
    this.settled = Math.max(this.settled, through);
    return isNew;
  }
}
