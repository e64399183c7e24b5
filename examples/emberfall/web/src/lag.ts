/** How much further in the past others must be drawn on a long link, so that they still glide. */

/** The usual delay has room for this much of an update's way. */
const ALLOWED_MS = 125;
const MOST_MS = 1000;
/** The drawn time may run this much slower or faster than the real one. */
const DRIFT = 0.2;

export class Lag {
  ms = 0;
  private wantedMs = 0;

  noteUpdate(ageMs: number): void {
    this.wantedMs = Math.min(Math.max(ageMs - ALLOWED_MS, 0), MOST_MS);
  }

  pass(frameMs: number): void {
    const step = DRIFT * frameMs;
    this.ms += Math.min(Math.max(this.wantedMs - this.ms, -step), step);
  }
}
