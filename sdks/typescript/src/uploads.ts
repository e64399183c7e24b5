/**
 * How much longer a node may be silent because the client's own requests fill a narrow uplink.
 *
 * TCP's acknowledgements wait behind them, so the node's machine soon sends nothing more. What it
 * sends first still arrives, so only the requests that left before it was last heard can be the cause.
 */

/** Taken for any uplink until answers show more. */
const BYTES_PER_MS_MIN = 4;
/**
 * The usual patience covers this much. It is also added to each measurement, since a narrow link may
 * let a first burst through at once.
 */
const MARGIN_MS = 1000;
/** The node may have stopped instead, and its players are logged out after a grace period of 10 s. */
const LONGEST_MS = 4500;

/** The requests of one connection that have no outcome yet. */
export class Uploads {
  private readonly waiting: { sequence: number; bytes: number; sentAt: number }[] = [];
  /** Since when some request has been waiting, and the bytes that have been answered since. */
  private busySince = 0;
  private answeredBytes = 0;
  private bytesPerMs = BYTES_PER_MS_MIN;

  sent(now: number, sequence: number, bytes: number): void {
    if (this.waiting.length === 0) [this.busySince, this.answeredBytes] = [now, 0];
    this.waiting.push({ sequence, bytes, sentAt: now });
  }

  answered(now: number, settled: number): void {
    for (let first = this.waiting[0]; first && first.sequence <= settled; first = this.waiting[0]) {
      this.waiting.shift();
      this.answeredBytes += first.bytes;
    }
    const shown = this.answeredBytes / (now - this.busySince + MARGIN_MS);
    this.bytesPerMs = Math.max(this.bytesPerMs, shown);
  }

  patienceMs(heardAt: number): number {
    let bytes = 0;
    for (const upload of this.waiting) if (upload.sentAt < heardAt) bytes += upload.bytes;
    return Math.min(Math.max(bytes / this.bytesPerMs - MARGIN_MS, 0), LONGEST_MS);
  }
}
