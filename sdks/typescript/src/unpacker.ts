/** Turns the packed frames of one connection back into plain ones, as `docs/internals/packed-frames.md` says. */

import { DecodeError, Reader } from "./binary.js";
import { BitReader, bitLength, Series } from "./bits.js";

/** With a 0 after it, this starts a packed frame that names its offset. */
const PREFIX = 0x83;
/** In its place on a connection whose frames have their whole count. */
const WHOLE_COUNT_PREFIX = 0x84;
/** From this offset on, no plain frame starts with a byte below it. */
const SHORT_START_MIN = 0x80;
const PLAIN_BYTES_MAX = 8 << 10;
const WORDS_MAX = 4096;
const SPAN_MS_MIN = 256;
/** More than a head and a pattern make. */
const STEP_BYTES_MAX = 128;
/** Up to this, a loop beats making a view to copy from. */
const SHORT_COPY_MAX = 128;

const Action = { Copy: 0, TagLength: 1, Forget: 2, New: 3, NewLike: 4, Fill: 6 } as const;

const gap = () => new DecodeError("a packed frame does not continue from the last one");

const input = new BitReader();
/** Frames are cut from this one after another, since an array for each would cost more than unpacking. */
let out = new Uint8Array(0);
let outView = new DataView(out.buffer);
let length = 0;

export class Unpacker {
  /** Where the last packed frame ended, as far as its heads tell. */
  private offset = 0;
  private hasShortStarts = false;
  private hasWholeCounts = false;
  /** Of packed frames. */
  private count = 0;
  private tagLength = 0;
  private spanMs = 0;
  private readonly elapsed = new Series();
  private readonly actions = new Series();
  private readonly lengths = new Series();
  /** The offset's, then one for each four bytes of a tag. */
  private readonly trends = Array.from({ length: 5 }, () => new Series());
  /** Eight for each word of the patterns: a byte with zeros in its hole, plus 256 times the hole's width. */
  private cells = new Uint16Array(8 * 32);
  /** For each word: its pattern's length if it is the first, or else 0. */
  private patternLengths: number[] = [];
  private lastPattern = 0;

  /** Takes each of the connection's frames in turn, and returns it plain. */
  unpack(frame: Uint8Array): Uint8Array {
    const first = frame[0] ?? PREFIX;
    let countAt = 0;
    if ((first === PREFIX || first === WHOLE_COUNT_PREFIX) && frame[1] === 0) {
      this.hasWholeCounts = first === WHOLE_COUNT_PREFIX;
      const reader = new Reader(frame);
      reader.skip(2);
      this.offset = reader.number();
      this.hasShortStarts ||= this.offset >= SHORT_START_MIN;
      countAt = reader.position;
    } else if (first >= SHORT_START_MIN || !this.hasShortStarts) return frame;
    input.start(frame, this.checkCount(frame, countAt));

    if (length + PLAIN_BYTES_MAX + STEP_BYTES_MAX > out.length) {
      out = new Uint8Array(4 * PLAIN_BYTES_MAX);
      outView = new DataView(out.buffer);
      length = 0;
    }
    const start = length;
    writeOffset(this.offset);
    while (input.hasMore()) this.step(start + PLAIN_BYTES_MAX);
    return out.subarray(start, length);
  }

  /** Returns where it ends. */
  private checkCount(frame: Uint8Array, at: number): number {
    const count = this.count++;
    if (frame[at] !== count % SHORT_START_MIN) throw gap();
    if (!this.hasWholeCounts) return at + 1;
    const reader = new Reader(frame);
    reader.skip(at + 1);
    if (reader.number() !== Math.floor(count / SHORT_START_MIN)) throw gap();
    return reader.position;
  }

  private step(lengthMax: number): void {
    const start = input.peek() & 3;
    input.position += 2 - (start & 1);
    if (start & 1) this.head();
    const action = start === 0b10 ? Action.Fill + this.lastPattern : input.number(this.actions);
    if (action >= Action.Fill || action < 0) this.fill(action - Action.Fill);
    else if (action === Action.Copy) {
      const count = input.number(this.lengths);
      if (length + count > lengthMax) throw tooLarge();
      copy(count);
    } else this.act(action);
    if (length > lengthMax) throw tooLarge();
  }

  private head(): void {
    const elapsedMs = input.number(this.elapsed);
    if (elapsedMs >>> 16) throw tooLarge();
    const { trends, tagLength } = this;
    const advance = follow(trends[0] as Series, elapsedMs);
    this.offset += advance >>> 0;
    const bytes = out;
    bytes[length] = 8 * tagLength;
    const tag = writeVarint(bytes, writeVarint(bytes, length + 1, advance), elapsedMs);
    for (let at = 0; at < tagLength; at += 4) {
      const trend = trends[1 + (at >> 2)] as Series;
      follow(trend, elapsedMs);
      for (let byte = 0; byte < 4; byte++) bytes[tag + at + byte] = trend.last >> (8 * byte);
    }
    length = tag + tagLength;
    this.spanMs += elapsedMs;
    if (this.spanMs < SPAN_MS_MIN) return;
    for (const trend of trends) {
      trend.perMs = (((trend.last - trend.atSpanStart) | 0) / this.spanMs) | 0;
      trend.atSpanStart = trend.last;
    }
    this.spanMs = 0;
  }

  private fill(pattern: number): void {
    const count = this.choose(pattern);
    const { cells } = this;
    const { view } = input;
    const bytes = out;
    let { position } = input;
    for (let at = length, end = at + count, next = 8 * pattern; at < end; at++) {
      const cell = cells[next++] as number;
      const width = cell >> 8;
      if (width === 0) bytes[at] = cell;
      else {
        const bits = view.getUint16(position >> 3, true) >> (position & 7);
        bytes[at] = cell | (bits & ((1 << width) - 1));
        position += width;
      }
    }
    input.position = position;
    length += count;
  }

  /** Makes it the last pattern, and returns its length. */
  private choose(pattern: number): number {
    const count = this.patternLengths[pattern];
    if (!count) throw noPattern();
    this.lastPattern = pattern;
    return count;
  }

  /** The rarer actions. */
  private act(action: number): void {
    const patternBits = bitLength(this.patternLengths.length);
    if (action === Action.TagLength) this.tagLength = input.bits(4);
    else if (action === Action.Forget) this.patternLengths = [];
    else if (action === Action.New) this.readNew();
    else if (action === Action.NewLike) this.readLike(input.bits(patternBits));
    else this.change(input.bits(patternBits));
  }

  private readNew(): void {
    const count = input.bits(6) + 1;
    const pattern = this.add(count);
    for (let at = 0; at < count; at++) this.cells[8 * pattern + at] = readCell();
    this.fill(pattern);
  }

  private readLike(other: number): void {
    const count = this.choose(other);
    const pattern = this.add(count);
    const [{ cells }, bytes, start] = [this, out, length];
    copy(count);
    for (let at = 0; at < count; at++) {
      const width = (cells[8 * other + at] as number) >> 8;
      cells[8 * pattern + at] = (width << 8) | (((bytes[start + at] as number) >> width) << width);
    }
    this.lastPattern = pattern;
  }

  private change(pattern: number): void {
    const count = this.choose(pattern);
    do {
      const at = input.bits(bitLength(count - 1));
      if (at >= count) throw noPattern();
      this.cells[8 * pattern + at] = readCell();
    } while (input.bits(1) === 1);
    this.fill(pattern);
  }

  /** Returns the new pattern's number. */
  private add(count: number): number {
    const { patternLengths, cells } = this;
    const pattern = patternLengths.push(count) - 1;
    for (let at = 8; at < count; at += 8) patternLengths.push(0);
    if (patternLengths.length > WORDS_MAX) throw tooLarge();
    if (8 * patternLengths.length > cells.length) {
      this.cells = new Uint16Array(2 * cells.length);
      this.cells.set(cells);
    }
    return pattern;
  }
}

/** Reads a trend's next value, and returns how much it has grown. */
function follow(trend: Series, elapsedMs: number): number {
  const zigzag = input.number(trend);
  const growth = (Math.imul(trend.perMs, elapsedMs) + ((zigzag >>> 1) ^ -(zigzag & 1))) | 0;
  trend.last = (trend.last + growth) | 0;
  return growth;
}

function readCell(): number {
  input.hasMore();
  const width = input.bits(4);
  if (width > 8) throw noPattern();
  return (width << 8) | (input.bits(8 - width) << width);
}

function copy(count: number): void {
  const start = input.skipBytes(count);
  if (count > SHORT_COPY_MAX) out.set(input.bytes.subarray(start, start + count), length);
  else {
    const from = input.view;
    const to = outView;
    // Both have room for the last word to run over.
    for (let at = 0, base = length; at < count; at += 4) {
      to.setInt32(base + at, from.getInt32(start + at, true), true);
    }
  }
  length += count;
}

function writeOffset(offset: number): void {
  let rest = offset;
  for (; rest > 0x7fffffff; rest = Math.floor(rest / 0x80)) out[length++] = (rest % 0x80) | 0x80;
  length = writeVarint(out, length, rest | 0);
}

/** Of 32 bits without a sign. Returns where it ends. */
function writeVarint(bytes: Uint8Array, start: number, value: number): number {
  let at = start;
  let rest = value;
  for (; rest >>> 7 !== 0; rest >>>= 7) bytes[at++] = rest | 0x80;
  bytes[at] = rest;
  return at + 1;
}

function tooLarge(): DecodeError {
  return new DecodeError("a packed frame makes too many bytes or patterns");
}

function noPattern(): DecodeError {
  return new DecodeError("a packed frame names a pattern, or a part of one, that does not exist");
}
