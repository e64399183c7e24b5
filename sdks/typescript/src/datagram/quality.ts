/** A link's round trip and loss, and whether copies would harm it. Times are in milliseconds. */

import { signed16 } from "./seal.js";

/** Worse loss is more likely congestion than noise, and copies would add to it. */
const LOSS_MAX = 0.25;
/** Loss is averaged over about this many packets, and fewer at first. */
const LOSS_PACKETS = 400;
const LOSS_PACKETS_FIRST = 128;
/** A queue of this length that stands for this long stops the copies. */
const QUEUE_MAX = 40;
const QUEUE_STANDS = 600;
const JAM = 300;
const MIN_PERIOD = 30_000;
const TIMING_PERIOD = 200;
const TIMING_PATIENCE = 1500;
const ROUND_TRIP_FIRST = 100;

export class LinkQuality {
  roundTrip = ROUND_TRIP_FIRST;
  private deviation = ROUND_TRIP_FIRST / 4;
  /** The least of this period and the last. A route may have grown longer for good. */
  private roundTripMin = Infinity;
  /** The least of this period, and when that began. */
  private recent = { min: Infinity, since: 0 };
  /** The timed packet that has not been answered: the low bits of its number. */
  private timed: number | null = null;
  private timedAt = 0;
  private queuedSince = Infinity;
  private hasStandingQueue = false;
  private loss = 0;
  /** As of the last acknowledgement. */
  private packetsMissing = 0;
  private packetsSent = 0;

  /** Leaves out a long queue, so that a jam does not buy itself patience. */
  get roundTripUnjammed(): number {
    return Math.min(this.roundTrip, this.roundTripMin + JAM / 2);
  }

  /** How long an answer that is sent at once may take. */
  get answerTime(): number {
    return this.roundTrip + Math.max(4 * this.deviation, 20);
  }

  get isCongested(): boolean {
    return this.hasStandingQueue || this.loss > LOSS_MAX;
  }

  /** Whether the packet that is about to leave should be timed. */
  times(now: number, number: number): boolean {
    const period = this.timed === null ? TIMING_PERIOD : TIMING_PATIENCE;
    if (now - this.timedAt < period && number !== 1) return false;
    this.timed = number & 0xffff;
    this.timedAt = now;
    return true;
  }

  hearTiming(now: number, number: number, heldMs: number): void {
    if (this.timed !== number) return;
    this.timed = null;
    this.hearRoundTrip(now, Math.max(now - this.timedAt - heldMs, 0));
  }

  /** Smooths as RFC 6298 does. */
  hearRoundTrip(now: number, sample: number): void {
    if (this.roundTripMin === Infinity) [this.roundTrip, this.deviation] = [sample, sample / 4];
    this.deviation = (3 * this.deviation + Math.abs(this.roundTrip - sample)) / 4;
    this.roundTrip = (7 * this.roundTrip + sample) / 8;
    if (now - this.recent.since > MIN_PERIOD) {
      this.roundTripMin = this.recent.min;
      this.recent = { min: sample, since: now };
    }
    this.recent.min = Math.min(this.recent.min, sample);
    this.roundTripMin = Math.min(this.roundTripMin, sample);
    const isQueued = sample - this.roundTripMin > QUEUE_MAX;
    this.queuedSince = isQueued ? Math.min(this.queuedSince, now) : Infinity;
    this.hasStandingQueue = now - this.queuedSince >= QUEUE_STANDS;
  }

  hearMissing(packetsMissing: number, packetsSent: number): void {
    // The count falls when a packet was only late.
    const lost = Math.max(signed16(packetsMissing - this.packetsMissing), 0);
    const span = Math.min(Math.max(packetsSent, LOSS_PACKETS_FIRST), LOSS_PACKETS);
    const weight = Math.max(1 - (packetsSent - this.packetsSent) / span, 0);
    this.loss = Math.min(this.loss * weight + lost / span, 1);
    this.packetsMissing = packetsMissing;
    this.packetsSent = packetsSent;
  }
}
