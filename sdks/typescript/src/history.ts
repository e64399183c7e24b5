/** Which history of the world a client has seen, so that it never resumes into another. */

import type { HistoryMark } from "./protocol.js";

export class History {
  /** The latest term that a node has named, and a save's offset. */
  constructor(private known: HistoryMark | null) {}

  /** For a Hello or a save. */
  mark(cacheOffset: number): HistoryMark | null {
    return this.known && { ...this.known, offset: Math.max(this.known.offset, cacheOffset) };
  }

  /** For when the cache is about to lose its offset. */
  keep(cacheOffset: number): void {
    this.known = this.mark(cacheOffset);
  }

  enterTerm(term: bigint): void {
    this.known = { term, offset: this.known?.offset ?? 0 };
  }

  forget(): void {
    this.known = null;
  }
}
