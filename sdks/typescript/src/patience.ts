/**
 * By what factor a live node may be silent for longer than usual.
 *
 * Some links show a message only late: those through a proxy with long TLS records,
 * and the very narrowest. The same message would then end each connection.
 */

const FACTOR_MAX = 32;
/** The usual patience is back once it would have done for this long. */
const PROMPT_MS = 10_000;

export class LivePatience {
  private silences = 0;
  private lateAt = 0;

  /** One silence changes nothing, since it is most often a dead node. */
  get factor(): number {
    return Math.min(2 ** Math.max(this.silences - 1, 0), FACTOR_MAX);
  }

  fellSilent(now: number): void {
    this.silences++;
    this.lateAt = now;
  }

  /** `isLate` if the usual patience would have run out. */
  heard(now: number, isLate: boolean): void {
    if (isLate) this.lateAt = now;
    else if (now - this.lateAt > PROMPT_MS) this.silences = 0;
  }
}
