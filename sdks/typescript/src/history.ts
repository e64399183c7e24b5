/** Which history of the world a client has seen, so that it never resumes into another. */

import type { HistoryMark } from "./protocol.js";

export class History {
  /** The latest term that a node has named, and a save's offset. */
  constructor(private known: HistoryMark | null) {}

  /** For a Hello or a save. */
  mark(cacheOffset: number): HistoryMark | null {
    return this.known && { ...this.known, offset: Math.max(this.known.offset, cacheOffset) };
  }

  /** For an offset that the cache is about to lose, or an answer's, which it may not have reached. */
  keep(offset: number): void {
    this.known = this.mark(offset);
  }

  enterTerm(term: bigint): void {
    this.known = { term, offset: this.known?.offset ?? 0 };
  }

  forget(): void {
    this.known = null;
  }
}
