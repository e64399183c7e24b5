/** Bytes and varints. A reader refuses every form but the shortest, as the server's does. */

export class DecodeError extends Error {
  override name = "DecodeError";
}

const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const encoder = new TextEncoder();
/** Floats pass through here, since a `DataView` for each frame costs more than the copy. */
const floatBytes = new Uint8Array(8);
const floatView = new DataView(floatBytes.buffer);
/** Below this, a loop beats the call into `TextDecoder`. */
const SHORT_STRING_BYTES = 16;
/** Seven groups of seven bits are exact in a double. */
const EXACT_VARINT_BYTES = 7;

/** With a leading 1 that keeps the length, this many bytes are exact in a double. */
const PACKED_KEY_BYTES = 6;

export class Reader {
  position = 0;

  constructor(private readonly bytes: Uint8Array) {}

  get left(): number {
    return this.bytes.length - this.position;
  }

  byte(): number {
    const byte = this.bytes[this.position++];
    if (byte === undefined) throw truncated();
    return byte;
  }

  /** A view, which keeps the whole frame alive. */
  take(count: number): Uint8Array {
    if (count > this.left) throw truncated();
    this.position += count;
    return this.bytes.subarray(this.position - count, this.position);
  }

  /** A varint that must be exact as a number. */
  number(): number {
    const value = this.varint();
    if (typeof value === "number") return value;
    if (value > Number.MAX_SAFE_INTEGER) throw badInteger();
    return Number(value);
  }

  bigint(): bigint {
    return BigInt(this.varint());
  }

  private varint(): number | bigint {
    let byte = this.byte();
    if (byte < 0x80) return byte;
    let value = byte & 0x7f;
    let scale = 0x80;
    for (let count = 1; count < EXACT_VARINT_BYTES; count++, scale *= 0x80) {
      byte = this.byte();
      if (byte === 0) throw badInteger();
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) return value;
    }
    let high = 0;
    for (let shift = 0; ; shift += 7) {
      byte = this.byte();
      if (byte === 0 || (shift === 14 && byte > 1)) throw badInteger();
      high |= (byte & 0x7f) << shift;
      if (byte < 0x80) return (BigInt(high) << 49n) | BigInt(value);
    }
  }

  /** A list's length. Every element takes a byte or more. */
  length(): number {
    const length = this.number();
    if (length > this.left) throw truncated();
    return length;
  }

  float(size: 4 | 8): number {
    for (let at = 0; at < size; at++) floatBytes[at] = this.byte();
    return size === 4 ? floatView.getFloat32(0, true) : floatView.getFloat64(0, true);
  }

  string(): string {
    const length = this.length();
    const start = this.position;
    if (length < SHORT_STRING_BYTES) {
      let text = "";
      let bits = 0;
      for (let count = 0; count < length; count++) {
        const byte = this.byte();
        bits |= byte;
        text += String.fromCharCode(byte);
      }
      if (bits < 0x80) return text;
      this.position = start;
    }
    try {
      return decoder.decode(this.take(length));
    } catch {
      throw new DecodeError("a string is not UTF-8");
    }
  }

  /** The bytes that were read from `start` on. */
  keySince(start: number): BytesKey {
    return keyOf(this.bytes, start, this.position);
  }

  finish(): void {
    if (this.left > 0) throw new DecodeError("bytes are left over after the last value");
  }
}

export class Writer {
  length = 0;
  private bytes = new Uint8Array(64);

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
    let rest = value;
    for (; rest >= 0x80; rest = Math.floor(rest / 0x80)) this.byte((rest % 0x80) | 0x80);
    this.byte(rest);
  }

  bigint(value: bigint): void {
    let rest = value;
    for (; rest > Number.MAX_SAFE_INTEGER; rest >>= 7n) this.byte(Number(rest & 0x7fn) | 0x80);
    this.number(Number(rest));
  }

  float(size: 4 | 8, value: number): void {
    if (size === 4) floatView.setFloat32(0, value, true);
    else floatView.setFloat64(0, value, true);
    this.raw(floatBytes.subarray(0, size));
  }

  string(text: string): void {
    const bytes = encoder.encode(text);
    this.number(bytes.length);
    this.raw(bytes);
  }

  finish(): Uint8Array<ArrayBuffer> {
    return this.bytes.slice(0, this.length);
  }

  toKey(): BytesKey {
    return keyOf(this.bytes, 0, this.length);
  }

  private reserve(count: number): void {
    if (this.length + count <= this.bytes.length) return;
    const larger = new Uint8Array(2 * this.length + count);
    larger.set(this.bytes.subarray(0, this.length));
    this.bytes = larger;
  }
}

/** Equal exactly when the bytes are, for use in a `Map`. */
export type BytesKey = number | string;

/** A short key is packed into a number, which needs no string to be built, hashed or compared. */
function keyOf(bytes: Uint8Array, start: number, end: number): BytesKey {
  if (end - start > PACKED_KEY_BYTES) {
    let text = "";
    for (let at = start; at < end; at++) text += String.fromCharCode(bytes[at] as number);
    return text;
  }
  let key = 1;
  for (let at = start; at < end; at++) key = key * 256 + (bytes[at] as number);
  return key;
}

const HEX = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

export function toHex(bytes: Uint8Array): string {
  let text = "";
  for (const byte of bytes) text += HEX[byte];
  return text;
}

export function fromHex(text: string): Uint8Array {
  if (text.length % 2 === 1 || /[^0-9a-f]/i.test(text)) {
    throw new TypeError("expected pairs of hexadecimal digits");
  }
  const byte = (_: unknown, at: number) => Number.parseInt(text.slice(2 * at, 2 * at + 2), 16);
  return Uint8Array.from({ length: text.length / 2 }, byte);
}

function truncated(): DecodeError {
  return new DecodeError("the data ends in the middle of a value");
}

export function badInteger(): DecodeError {
  return new DecodeError("an integer is out of range or not in its shortest form");
}
