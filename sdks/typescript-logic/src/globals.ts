// Adds to the engine's globals those that most JavaScript expects. The build runs this first.

import { native } from "./native.js";
import { show } from "./rejections.js";

const logAt =
  (level: number) =>
  (...values: unknown[]) =>
    native.log(level, values.map(show).join(" "));

class TextEncoder {
  readonly encoding = "utf-8";

  encode(text = ""): Uint8Array {
    return native.encodeText(`${text}`.replace(/\p{Surrogate}/gu, "\uFFFD"));
  }
}

class TextDecoder {
  readonly encoding = "utf-8";

  constructor(encoding = "utf-8") {
    if (!/^utf-?8$/i.test(encoding)) throw new RangeError("logic can decode only UTF-8");
  }

  decode(bytes: ArrayBuffer | ArrayBufferView = new Uint8Array()): string {
    const view = ArrayBuffer.isView(bytes)
      ? new Uint8Array(bytes.buffer, bytes.byteOffset, bytes.byteLength)
      : new Uint8Array(bytes);
    return native.decodeText(view).replace(/^\uFEFF/, "");
  }
}

const lacking = (name: string, instead: string) => () => {
  throw new TypeError(`logic has no \`${name}\`; use \`${instead}\``);
};

Object.assign(globalThis, {
  console: { debug: logAt(0), log: logAt(1), info: logAt(1), warn: logAt(2), error: logAt(3) },
  TextEncoder,
  TextDecoder,
  setTimeout: lacking("setTimeout", "cx.after"),
  setInterval: lacking("setInterval", "cx.every"),
  fetch: lacking("fetch", "cx.fetch"),
});
Math.random = native.randomFraction;
// This package's own frames count, and are not shown.
Error.stackTraceLimit = 32;
