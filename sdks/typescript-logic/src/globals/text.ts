// The web's codecs, for UTF-8.

import { native } from "../native.js";

const REPLACEMENT = "\uFFFD";
const isContinuation = (byte = 0) => byte >> 6 === 2;

export class TextEncoder {
  readonly encoding = "utf-8";

  encode(text = ""): Uint8Array {
    return native.encodeText(`${text}`.replace(/\p{Surrogate}/gu, REPLACEMENT));
  }

  encodeInto(text: string, room: Uint8Array): { read: number; written: number } {
    const bytes = this.encode(text);
    let written = Math.min(bytes.length, room.length);
    while (isContinuation(bytes[written])) written--;
    const part = bytes.subarray(0, written);
    room.set(part);
    const read = written === bytes.length ? `${text}`.length : native.decodeText(part).length;
    return { read, written };
  }
}

export class TextDecoder {
  readonly encoding = "utf-8";
  readonly fatal: boolean;
  readonly ignoreBOM: boolean;
  /** The start of a character that the last piece of a stream ended with. */
  #held: number[] = [];
  #hasBegun = false;

  constructor(encoding = "utf-8", options?: { fatal?: boolean; ignoreBOM?: boolean }) {
    if (!/^\s*utf-?8\s*$/i.test(encoding)) throw new RangeError("logic can decode only UTF-8");
    this.fatal = Boolean(options?.fatal);
    this.ignoreBOM = Boolean(options?.ignoreBOM);
  }

  decode(
    input: ArrayBuffer | ArrayBufferView = new Uint8Array(),
    options?: { stream?: boolean },
  ): string {
    let bytes = bytesOf(input);
    if (this.#held.length > 0) bytes = Uint8Array.from([...this.#held, ...bytes]);
    const whole = bytes.subarray(0, options?.stream ? endOfWholeCharacters(bytes) : bytes.length);
    const [text, hadBegun] = [native.decodeText(whole), this.#hasBegun];
    const isRefused =
      this.fatal && text.includes(REPLACEMENT) && `${native.encodeText(text)}` !== `${whole}`;
    this.#held = isRefused ? [] : [...bytes.subarray(whole.length)];
    this.#hasBegun = !isRefused && Boolean(options?.stream) && (hadBegun || text !== "");
    if (isRefused) throw new TypeError("the bytes are not valid UTF-8");
    return hadBegun || this.ignoreBOM ? text : text.replace(/^\uFEFF/, "");
  }
}

function bytesOf(input: ArrayBuffer | ArrayBufferView): Uint8Array {
  if (ArrayBuffer.isView(input))
    return new Uint8Array(input.buffer, input.byteOffset, input.byteLength);
  if (input instanceof ArrayBuffer) return new Uint8Array(input);
  throw new TypeError("a decoder takes an ArrayBuffer or a view of one");
}

/** Leaves out a last character that more bytes could complete. */
function endOfWholeCharacters(bytes: Uint8Array): number {
  let start = bytes.length - 1;
  while (start > bytes.length - 3 && isContinuation(bytes[start])) start--;
  const first = bytes[start] ?? 0;
  const isCut =
    first >= 0xc2 && first <= 0xf4 && native.decodeText(bytes.subarray(start)) === REPLACEMENT;
  return isCut && bytes.length - start < Math.clz32(~first << 24) ? start : bytes.length;
}
