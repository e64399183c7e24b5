/** Bytes and varints. A reader refuses every form but the shortest, as the server's does. */

import { fromUtf8, toUtf8 } from "./utf8.js";

export class DecodeError extends Error {
  override name = "DecodeError";
}

/** Floats and wide integers pass through here, since a `DataView` for each frame costs more. */
const scratch = new Uint8Array(8);
const scratchView = new DataView(scratch.buffer);
/** Up to this, a loop beats the call into `TextDecoder` or `TextEncoder`. */
const SHORT_TEXT_MAX = 64;
/** One for each length. A string built from an array is flat, and leaves no garbage as `+=` does. */
const CODES = Array.from({ length: SHORT_TEXT_MAX + 1 }, (_, length) =>
  Array.from({ length }, () => 0),
);
/** A double is exact to 53 bits, which leaves these for the upper half. */
const EXACT_HIGH_BITS = 21;

/** Part of an array, named without the cost of a view. */
export interface Span {
  bytes: Uint8Array;
  start: number;
  end: number;
}

export class Reader {
  position = 0;

  constructor(readonly bytes: Uint8Array) {}

  get left(): number {
    return this.bytes.length - this.position;
  }

  byte(): number {
    const byte = this.bytes[this.position++];
    if (byte === undefined) throw truncated();
    return byte;
  }

  /** Returns where the skipped bytes start. */
  skip(count: number): number {
    if (count > this.left) throw truncated();
    this.position += count;
    return this.position - count;
  }

  /** A view, which keeps the whole frame alive. */
  take(count: number): Uint8Array {
    return this.bytes.subarray(this.skip(count), this.position);
  }

  /** A varint that must be exact as a number. */
  number(): number {
    const value = this.varint();
    if (typeof value !== "number") throw badInteger();
    return value;
  }

  bigint(): bigint {
    return BigInt(this.varint());
  }

  private varint(): number | bigint {
    const first = this.byte();
    return first < 0x80 ? first : this.longVarint(first & 0x7f);
  }

  /** Gathers two 32-bit halves, since arithmetic on a `bigint` allocates at each step. */
  private longVarint(lowest: number): number | bigint {
    let low = lowest;
    let high = 0;
    for (let shift = 7; ; shift += 7) {
      const byte = this.byte();
      if (byte === 0 || (shift === 63 && byte > 1)) throw badInteger();
      const bits = byte & 0x7f;
      if (shift < 32) low |= bits << shift;
      if (shift >= 28) high |= shift === 28 ? bits >> 4 : bits << (shift - 32);
      if (byte >= 0x80) continue;
      if (shift < 28) return low;
      if (high >>> EXACT_HIGH_BITS === 0) return high * 2 ** 32 + (low >>> 0);
      scratchView.setInt32(0, low, true);
      scratchView.setInt32(4, high, true);
      return scratchView.getBigUint64(0, true);
    }
  }

  skipVarint(): void {
    while (this.byte() >= 0x80);
  }

  /** A list's length. Every element takes a byte or more. */
  length(): number {
    const length = this.number();
    if (length > this.left) throw truncated();
    return length;
  }

  float(size: 4 | 8): number {
    for (let at = 0; at < size; at++) scratch[at] = this.byte();
    return size === 4 ? scratchView.getFloat32(0, true) : scratchView.getFloat64(0, true);
  }

  string(): string {
    const start = this.skip(this.length());
    const { bytes, position } = this;
    if (position - start <= SHORT_TEXT_MAX) {
      let bits = 0;
      for (let at = start; at < position; at++) bits |= bytes[at] as number;
      if (bits < 0x80) return latin1(bytes, start, position);
    }
    try {
      return fromUtf8(bytes.subarray(start, position));
    } catch {
      throw new DecodeError("a string is not UTF-8");
    }
  }

  finish(): void {
    if (this.left > 0) throw new DecodeError("bytes are left over after the last value");
  }
}

export class Writer {
  length = 0;
  /** Replaced whenever it is too small. */
  bytes = new Uint8Array(64);

  byte(byte: number): void {
    this.reserve(1);
    this.bytes[this.length++] = byte;
  }

  raw(bytes: Uint8Array): void {
    this.reserve(bytes.length);
    this.bytes.set(bytes, this.length);
    this.length += bytes.length;
  }

  number(value: number): void {
    this.halves(value >>> 0, (value / 2 ** 32) >>> 0);
  }

  bigint(value: bigint): void {
    scratchView.setBigUint64(0, value, true);
    this.halves(scratchView.getInt32(0, true), scratchView.getInt32(4, true));
  }

  private halves(lower: number, upper: number): void {
    let low = lower;
    for (let high = upper; high !== 0 || low >>> 7 !== 0; high >>>= 7) {
      this.byte(low | 0x80);
      low = (low >>> 7) | (high << 25);
    }
    this.byte(low);
  }

  float(size: 4 | 8, value: number): void {
    if (size === 4) scratchView.setFloat32(0, value, true);
    else scratchView.setFloat64(0, value, true);
    this.raw(scratch.subarray(0, size));
  }

  string(text: string): void {
    if (text.length <= SHORT_TEXT_MAX && this.ascii(text)) return;
    const bytes = toUtf8(text);
    this.number(bytes.length);
    this.raw(bytes);
  }

  /** Returns false, and writes nothing, if it is not ASCII. Its length must fit one byte. */
  private ascii(text: string): boolean {
    this.reserve(1 + text.length);
    const { bytes, length } = this;
    bytes[length] = text.length;
    for (let at = 0; at < text.length; at++) {
      const code = text.charCodeAt(at);
      if (code >= 0x80) return false;
      bytes[length + 1 + at] = code;
    }
    this.length += 1 + text.length;
    return true;
  }

  /** Puts the length of what `write` adds before it. */
  sized(write: () => void): void {
    const start = this.length;
    this.byte(0);
    write();
    const length = this.length - start - 1;
    this.bytes[start] = length;
    if (length < 0x80) return;
    const added = this.bytes.slice(start + 1, this.length);
    this.length = start;
    this.number(length);
    this.raw(added);
  }

  hex(text: string): void {
    for (let at = 0; at < text.length; at += 2) {
      this.byte((digitAt(text, at) << 4) | digitAt(text, at + 1));
    }
  }

  finish(): Uint8Array<ArrayBuffer> {
    return this.bytes.slice(0, this.length);
  }

  private reserve(count: number): void {
    if (this.length + count <= this.bytes.length) return;
    const larger = new Uint8Array(2 * this.length + count);
    larger.set(this.bytes.subarray(0, this.length));
    this.bytes = larger;
  }
}

function codesFor(length: number): number[] {
  return CODES[length] as number[];
}

/** One character for each byte. */
export function latin1(bytes: Uint8Array, start: number, end: number): string {
  let text = "";
  for (let from = start; from < end; from += SHORT_TEXT_MAX) {
    const codes = codesFor(Math.min(end - from, SHORT_TEXT_MAX));
    for (let at = 0; at < codes.length; at++) codes[at] = bytes[from + at] as number;
    text += String.fromCharCode.apply(null, codes);
  }
  return text;
}

const DIGITS = "0123456789abcdef";

export function toHex(bytes: Uint8Array, start = 0, end = bytes.length): string {
  let text = "";
  for (let from = start; from < end; ) {
    const codes = codesFor(Math.min(2 * (end - from), SHORT_TEXT_MAX));
    for (let at = 0; at < codes.length; at += 2) {
      const byte = bytes[from++] as number;
      codes[at] = DIGITS.charCodeAt(byte >> 4);
      codes[at + 1] = DIGITS.charCodeAt(byte & 15);
    }
    text += String.fromCharCode.apply(null, codes);
  }
  return text;
}

const DIGIT_VALUES = Int8Array.from({ length: 0x80 }, (_, code) =>
  DIGITS.indexOf(String.fromCharCode(code).toLowerCase()),
);

function digitAt(text: string, at: number): number {
  const value = DIGIT_VALUES[text.charCodeAt(at)] ?? -1;
  if (value < 0) throw new TypeError("expected pairs of hexadecimal digits");
  return value;
}

export function fromHex(text: string): Uint8Array {
  const writer = new Writer();
  writer.hex(text);
  return writer.finish();
}

function truncated(): DecodeError {
  return new DecodeError("the data ends in the middle of a value");
}

export function badInteger(): DecodeError {
  return new DecodeError("an integer is out of range or not in its shortest form");
}
