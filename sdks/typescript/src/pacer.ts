/** Spreads one connection's frames over a game's frames, in order and without dropping any. */

/** One frame of a game at 60 a second. */
const PERIOD_MS = 16;
/** A browser cannot stop reading, so a backlog beyond this is applied whatever the budget. */
const BACKLOG_BYTES_MAX = 16 << 20;

/** Returns false if it stopped at the deadline, and must be run again. */
type Work = (deadline: number) => boolean;

export class Pacer {
  /** How many pieces of work have been added. */
  added = 0;
  private readonly backlog: { readonly bytes: number; readonly work: Work }[] = [];
  private backlogBytes = 0;
  private periodEnd = 0;
  private spentMs = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly budgetMs: number) {}

  /** How many of those are done or forgotten. */
  get finished(): number {
    return this.added - this.backlog.length;
  }

  /** Does `work` now if the budget allows, and else after all that is waiting. */
  add(bytes: number, work: Work): void {
    this.backlog.push({ bytes, work });
    this.backlogBytes += bytes;
    this.added++;
    this.run();
  }

  /** Forgets what is waiting. */
  clear(): void {
    clearTimeout(this.timer);
    this.backlog.length = 0;
    this.backlogBytes = 0;
  }

  private run(): void {
    const started = performance.now();
    if (started >= this.periodEnd) {
      this.periodEnd = started + PERIOD_MS;
      this.spentMs = 0;
    }
    const deadline = started + this.budgetMs - this.spentMs;
    // Each period takes at least one step, however small the budget.
    let hasTime = this.spentMs === 0 || started < deadline;
    for (let next = this.backlog[0]; next; next = this.backlog[0]) {
      const isOverfull = this.backlogBytes > BACKLOG_BYTES_MAX;
      if (!hasTime && !isOverfull) break;
      if (next.work(deadline) && this.backlog[0] === next) {
        this.backlog.shift();
        this.backlogBytes -= next.bytes;
      }
      hasTime = performance.now() < deadline;
    }
    const now = performance.now();
    this.spentMs += now - started;
    clearTimeout(this.timer);
    if (this.backlog.length > 0) this.timer = setTimeout(() => this.run(), this.periodEnd - now);
  }
}
