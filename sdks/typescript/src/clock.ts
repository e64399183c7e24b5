/**
 * Follows the world's time, by timing each Hello, and a `Ping` now and then. Times are in milliseconds.
 *
 * A node read its clock after the question left, and before the answer came. So each exchange gives
 * two bounds that hold however long either took, and the clock keeps the narrowest of all.
 */

import { Feature, type Welcome } from "./protocol.js";

/** How long after its deadline a call may run. On a quicker link, none is refused early. */
const LATENESS_MAX_MS = 100;
/** Wider bounds are worth another exchange at once, and expiring calls wait for it. */
const VAGUE_WIDTH_MS = 250;
/** If so many `Pong`s have not narrowed them, the link is just that long. */
const PONGS_AWAITED_MAX = 3;
/** Two clocks part by less than one part in this many. */
const DRIFT = 5000;
/** An exchange that misses the bounds by more shows that a clock has jumped. */
const JUMP_MIN_MS = 20;
/** The world may have lost time while a Hello was held, if its Welcome is this far below the bounds. */
const UNCONFIRMED_MIN_MS = 50;
/** A shorter sleep makes no call expire early by more than is allowed. */
const SLEEP_MIN_MS = 50;
/**
 * The first exchanges may be slow, while the game is loading, so a few follow each other soon.
 * More do for as long as the bounds are wide.
 */
const EARLY_PONGS = 4;
const EARLY_PERIOD_MS = 1000;
const PERIOD_MS = 10_000;

/** What the world's time was when `performance.now()` was 0. */
interface Bounds {
  readonly earliest: number;
  readonly latest: number;
  /**
   * The world's time in the exchange that gave `earliest`, in microseconds. If the world has run slow
   * since, the node needs it to correct an expiry.
   */
  readonly readAt: bigint;
  readonly pongs: number;
}

export interface Expiry {
  /** The world's, in microseconds. */
  readonly time: bigint;
  /** How long that is after the reading from which it was worked out, or 0 if that is not known. */
  readonly countedMs: number;
}

function expiryAt(timeMs: number, { readAt }: Bounds): Expiry | null {
  if (timeMs === Infinity) return null;
  const time = BigInt(Math.min(Math.round(timeMs * 1000), Number.MAX_SAFE_INTEGER));
  return { time, countedMs: Math.max(1, Math.ceil(Number(time - readAt) / 1000)) };
}

export class ServerClock {
  roundTrip: number | null = null;
  /** They outlast a connection, since all nodes tell the same time. */
  private bounds: Bounds | null = null;
  private measuredAt = 0;
  private canPing = false;
  /** On this connection. */
  private pongs = 0;
  /** When the Hello or the `Ping` that is on its way was sent. */
  private askedAt: number | null = null;
  private sleptSinceAskingMs = 0;
  private signedIn = { steady: 0, timeOfDay: 0 };
  private due = 0;
  /** Whether a call has expired since the last `Pong`. */
  private hasSeenExpiry = false;
  /** Whether the bounds are from an earlier connection, and only a `Pong` can tell if they still hold. */
  private isUnconfirmed = false;
  private hasHadDeadline = false;
  /** The time of day when `performance.now()` was 0, as of the last look. */
  private startedOn = Date.now() - performance.now();

  /** The best guess. A Hello waits for its login, so the Welcome's way was the short one. */
  get time(): number | null {
    if (!this.bounds) return null;
    const { earliest, latest, pongs } = this.bounds;
    return (pongs > 0 ? (earliest + latest) / 2 : earliest) + performance.now();
  }

  /** The most that the world's time can be when `performance.now()` is `deadline`. */
  latest(deadline: number): Expiry | null {
    const bounds = this.agedBounds();
    return bounds && expiryAt(bounds.latest + deadline, bounds);
  }

  /** As near to that as `LATENESS_MAX_MS` allows. */
  expiry(deadline: number): Expiry | null {
    const bounds = this.agedBounds();
    if (!bounds) return null;
    return expiryAt(Math.min(bounds.latest, bounds.earliest + LATENESS_MAX_MS) + deadline, bounds);
  }

  /**
   * A call is about to get a deadline. The `Pong`s before the first may only have seemed slow, while
   * the game was loading.
   */
  expectDeadline(): void {
    if (!this.hasHadDeadline) this.awaitMorePongs();
    this.hasHadDeadline = true;
  }

  /** A call was refused as expired, as all would be after the world's time has jumped. */
  noteExpiry(): void {
    this.due = Math.min(this.due, this.measuredAt + EARLY_PERIOD_MS);
    this.hasSeenExpiry = true;
  }

  private awaitMorePongs(): void {
    this.bounds &&= { ...this.bounds, pongs: Math.min(this.bounds.pongs, 1) };
  }

  /** If the time of day has gained on `performance.now()`, that may have stood still. */
  private allowForSleep(): void {
    const sleptMs = Date.now() - performance.now() - this.startedOn;
    this.startedOn += sleptMs;
    if (sleptMs <= SLEEP_MIN_MS) return;
    this.bounds &&= { ...this.bounds, latest: this.bounds.latest + sleptMs };
    this.sleptSinceAskingMs += sleptMs;
    this.due = 0;
    this.awaitMorePongs();
  }

  get isVague(): boolean {
    this.allowForSleep();
    const mayNarrow = this.isWide && (this.bounds?.pongs ?? 0) < PONGS_AWAITED_MAX;
    return this.canPing && (this.isUnconfirmed || mayNarrow);
  }

  private get isWide(): boolean {
    return this.bounds !== null && this.bounds.latest - this.bounds.earliest > VAGUE_WIDTH_MS;
  }

  noteSignIn(): void {
    this.signedIn = { steady: performance.now(), timeOfDay: Date.now() };
  }

  /** The steady clock may have stood still in a sleep. */
  get signInAgeMs(): number {
    const { steady, timeOfDay } = this.signedIn;
    return Math.floor(Math.max(0, performance.now() - steady, Date.now() - timeOfDay));
  }

  greeted(): void {
    this.ask();
  }

  private ask(): void {
    this.allowForSleep();
    this.sleptSinceAskingMs = 0;
    this.askedAt = performance.now();
  }

  welcomed({ time, features }: Welcome): void {
    this.narrow(time, 0);
    this.canPing = (features & Feature.Clock) !== 0n;
    this.pongs = 0;
    this.roundTrip = null;
  }

  /** Whether to send a `Ping` now. Only the first few are worth a packet of their own. */
  asks(hasCompany: boolean): boolean {
    if (!this.canPing || this.askedAt !== null) return false;
    const isWorthIt = hasCompany || this.hasSeenExpiry;
    const isDue = this.pongs === 0 || this.isVague || (isWorthIt && this.due <= performance.now());
    if (isDue) this.ask();
    return isDue;
  }

  answered(time: bigint): void {
    if (this.askedAt === null) return;
    this.roundTrip = performance.now() - this.askedAt;
    this.narrow(time, 1);
    this.hasSeenExpiry = false;
    const isEarly = ++this.pongs < EARLY_PONGS || this.isWide;
    this.due = this.measuredAt + (isEarly ? EARLY_PERIOD_MS : PERIOD_MS);
  }

  private agedBounds(): Bounds | null {
    this.allowForSleep();
    if (!this.bounds) return null;
    const { earliest, latest, readAt, pongs } = this.bounds;
    const drift = (performance.now() - this.measuredAt) / DRIFT;
    return { earliest: earliest - drift, latest: latest + drift, readAt, pongs };
  }

  private narrow(micros: bigint, pongs: number): void {
    if (this.askedAt === null) return;
    const old = this.agedBounds();
    this.measuredAt = performance.now();
    const earliest = Number(micros) / 1000 - this.measuredAt;
    const latest = Number(micros) / 1000 - this.askedAt + this.sleptSinceAskingMs;
    const clamp = (time: number) => Math.min(Math.max(time, earliest), latest);
    if (old && old.earliest <= latest + JUMP_MIN_MS && earliest <= old.latest + JUMP_MIN_MS) {
      this.bounds = {
        earliest: clamp(old.earliest),
        latest: clamp(old.latest),
        readAt: old.earliest > earliest ? old.readAt : micros,
        pongs: old.pongs + pongs,
      };
    } else {
      this.bounds = { earliest, latest, readAt: micros, pongs };
    }
    this.isUnconfirmed = pongs === 0 && this.bounds.earliest > earliest + UNCONFIRMED_MIN_MS;
    this.askedAt = null;
  }
}
