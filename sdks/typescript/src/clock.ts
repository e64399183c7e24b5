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
/** The first exchanges may be slow, while the game is loading, so a few follow each other soon. */
const EARLY_PONGS = 4;
const EARLY_PERIOD_MS = 1000;
const PERIOD_MS = 10_000;

/** What the world's time was when `performance.now()` was 0. */
interface Bounds {
  readonly earliest: number;
  readonly latest: number;
  readonly pongs: number;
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
  private due = 0;

  /** The best guess. A Hello waits for its login, so the Welcome's way was the short one. */
  get time(): number | null {
    if (!this.bounds) return null;
    const { earliest, latest, pongs } = this.bounds;
    return (pongs > 0 ? (earliest + latest) / 2 : earliest) + performance.now();
  }

  /** The most that the world's time can be when `performance.now()` is `deadline`. */
  latest(deadline: number): number {
    return (this.agedBounds()?.latest ?? Infinity) + deadline;
  }

  /** As near to that as `LATENESS_MAX_MS` allows. */
  expiry(deadline: number): number {
    const earliest = (this.agedBounds()?.earliest ?? Infinity) + deadline;
    return Math.min(this.latest(deadline), earliest + LATENESS_MAX_MS);
  }

  get isVague(): boolean {
    if (!this.canPing || !this.bounds) return false;
    const { earliest, latest, pongs } = this.bounds;
    return latest - earliest > VAGUE_WIDTH_MS && pongs < PONGS_AWAITED_MAX;
  }

  greeted(): void {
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
    const isDue = this.pongs === 0 || this.isVague || (hasCompany && this.due <= performance.now());
    if (isDue) this.askedAt = performance.now();
    return isDue;
  }

  answered(time: bigint): void {
    if (this.askedAt === null) return;
    this.roundTrip = performance.now() - this.askedAt;
    this.narrow(time, 1);
    this.due = this.measuredAt + (++this.pongs < EARLY_PONGS ? EARLY_PERIOD_MS : PERIOD_MS);
  }

  private agedBounds(): Bounds | null {
    if (!this.bounds) return null;
    const { earliest, latest, pongs } = this.bounds;
    const drift = (performance.now() - this.measuredAt) / DRIFT;
    return { earliest: earliest - drift, latest: latest + drift, pongs };
  }

  private narrow(micros: bigint, pongs: number): void {
    if (this.askedAt === null) return;
    const old = this.agedBounds();
    this.measuredAt = performance.now();
    const earliest = Number(micros) / 1000 - this.measuredAt;
    const latest = Number(micros) / 1000 - this.askedAt;
    const clamp = (time: number) => Math.min(Math.max(time, earliest), latest);
    this.bounds =
      old && old.earliest <= latest + JUMP_MIN_MS && earliest <= old.latest + JUMP_MIN_MS
        ? { earliest: clamp(old.earliest), latest: clamp(old.latest), pongs: old.pongs + pongs }
        : { earliest, latest, pongs };
    this.askedAt = null;
  }
}
