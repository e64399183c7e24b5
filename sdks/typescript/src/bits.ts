/** Bits, lowest first, and numbers whose code follows their usual size. */

import { DecodeError } from "./binary.js";

/** More than is ever read between two checks of the end. */
const PADDING_BYTES = 512;

export function bitLength(value: number): number {
  return 32 - Math.clz32(value);
}

/** A series of numbers. */
export class Series {
  /** Eight times the bit length of its recent ones. */
  scale = 0;
  /** The rest is for one that is sent as the errors of a forecast. All wrap around at 32 bits. */
  last = 0;
  atSpanStart = 0;
  perMs = 0;
}

/** Past the end it reads anything at all, which `hasMore` then reports. */
export class BitReader {
  /** A padded copy, so that no read needs a check of its own. */
  bytes = new Uint8Array(4 * PADDING_BYTES);
  view = new DataView(this.bytes.buffer);
  position = 0;
  private end = 0;

  start(bytes: Uint8Array, at: number): void {
    if (bytes.length + PADDING_BYTES > this.bytes.length) {
      this.bytes = new Uint8Array(bytes.length + PADDING_BYTES);
      this.view = new DataView(this.bytes.buffer);
    }
    this.bytes.set(bytes);
    this.position = 8 * at;
    this.end = 8 * bytes.length;
  }

  /** The next 25 bits or more. */
  peek(): number {
    return (this.view.getInt32(this.position >> 3, true) >>> (this.position & 7)) | 0;
  }

  /** At most 25. */
  bits(count: number): number {
    const bits = this.peek() & ((1 << count) - 1);
    this.position += count;
    return bits;
  }

  /** Its 32 bits, as a signed integer. */
  number(series: Series): number {
    const width = series.scale >> 3;
    const next = this.peek();
    const excess = 31 - Math.clz32(next & -next);
    const isLong = ~next & 1;
    const count = width + excess - isLong;
    let number: number;
    if (next !== 0 && excess + count < 25) {
      number = ((next >> (excess + 1)) & ((1 << count) - 1)) | (isLong << count);
      this.position += excess + 1 + count;
    } else number = this.longNumber(width);
    series.scale += bitLength(number >>> 1) - width;
    return number;
  }

  private longNumber(width: number): number {
    let excess = 0;
    while (this.bits(1) === 0) {
      if (width + ++excess > 32) throw new DecodeError("a packed frame has too large a number");
    }
    const isLong = Math.sign(excess);
    const count = width + excess - isLong;
    const low = this.bits(Math.min(count, 16)) | (this.bits(Math.max(count - 16, 0)) << 16);
    return low | (isLong << count);
  }

  /** Passes over the rest of the unfinished byte and then over `count` bytes. Returns where those start. */
  skipBytes(count: number): number {
    const start = (this.position + 7) >> 3;
    if (count < 0 || 8 * (start + count) > this.end) throw truncated();
    this.position = 8 * (start + count);
    return start;
  }

  /** False if only the zeros that fill the last byte are left. */
  hasMore(): boolean {
    const left = this.end - this.position;
    if (left < 0) throw truncated();
    return left >= 8 || (this.peek() & ((1 << left) - 1)) !== 0;
  }
}

function truncated(): DecodeError {
  return new DecodeError("a packed frame ends in the middle of a step");
}
