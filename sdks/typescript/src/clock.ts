/** Follows the nodes' clock, by timing a `Ping` now and then. Times are in milliseconds. */

import { Feature, type Welcome } from "./protocol.js";

const SAMPLES_KEPT = 8;
/** The first exchanges may be slow, while the game is loading, so a few follow each other soon. */
const EARLY_SAMPLES = 4;
const EARLY_PERIOD_MS = 1000;
const PERIOD_MS = 10_000;

interface Sample {
  /** Right to within half of the round trip. */
  readonly origin: number;
  readonly roundTrip: number;
}

export class ServerClock {
  /** What the node's clock showed when `performance.now()` was 0. */
  private origin: number | null = null;
  /** The most that it can have shown, by the Welcome and the time of its Hello. */
  private latestOrigin = 0;
  private greetedAt = 0;
  /** Newest first. They outlast a connection, since the next one's first may wait behind its backlog. */
  private samples: Sample[] = [];
  /** On this connection. */
  private answers = 0;
  private due = Infinity;
  private askedAt: number | null = null;

  get time(): number | null {
    return this.origin === null ? null : this.origin + performance.now();
  }

  /** It errs on the late side, so a delayed Welcome or `Pong` shortens no call's life. */
  get timeForExpiry(): number | null {
    if (this.origin === null) return null;
    if (this.samples.length === 0) return this.latestOrigin + performance.now();
    const { origin, roundTrip } = this.quickest();
    return origin + roundTrip / 2 + performance.now();
  }

  private quickest(): Sample {
    return this.samples.reduce((a, b) => (b.roundTrip < a.roundTrip ? b : a));
  }

  greeted(): void {
    this.greetedAt = performance.now();
  }

  get roundTrip(): number | null {
    return this.answers === 0 ? null : (this.samples[0]?.roundTrip ?? null);
  }

  welcomed({ time, features }: Welcome): void {
    // The Welcome took a while to come, so it is at least that late.
    this.origin = Math.max(this.origin ?? -Infinity, Number(time) / 1000 - performance.now());
    this.latestOrigin = Number(time) / 1000 - this.greetedAt;
    this.due = features & Feature.Clock ? 0 : Infinity;
    this.answers = 0;
    this.askedAt = null;
  }

  /** Whether to send a `Ping` now. Only a connection's first is worth a packet of its own. */
  asks(hasCompany: boolean): boolean {
    if (!(hasCompany || this.answers === 0) || performance.now() < this.due) return false;
    this.askedAt = performance.now();
    this.due = Infinity;
    return true;
  }

  answered(time: bigint): void {
    if (this.askedAt === null) return;
    const now = performance.now();
    const roundTrip = now - this.askedAt;
    const origin = Number(time) / 1000 + roundTrip / 2 - now;
    // If two cannot both be right, one of the clocks has jumped or drifted since the older.
    const agrees = (old: Sample) =>
      Math.abs(old.origin - origin) <= (old.roundTrip + roundTrip) / 2;
    this.samples = [{ origin, roundTrip }, ...this.samples.filter(agrees)].slice(0, SAMPLES_KEPT);
    this.origin = this.quickest().origin;
    this.due = now + (++this.answers < EARLY_SAMPLES ? EARLY_PERIOD_MS : PERIOD_MS);
    this.askedAt = null;
  }
}
