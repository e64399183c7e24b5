// Adds to the engine's globals those that most JavaScript expects. The build runs this first.

import { native, type Untyped } from "./native.js";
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

/** Its copy of a constant can be changed. */
function structuredClone(whole: unknown): unknown {
  const copies = new Map<unknown, unknown>();
  const copy = (value: Untyped): unknown => {
    if (typeof value === "function") throw new TypeError("a function cannot be cloned");
    if (typeof value !== "object" || value === null) return value;
    if (copies.has(value)) return copies.get(value);
    const made = (it: Untyped) => {
      copies.set(value, it);
      return it;
    };
    if (value instanceof Date) return made(new Date(value));
    if (value instanceof RegExp) return made(new RegExp(value));
    if (value instanceof ArrayBuffer || ArrayBuffer.isView(value))
      return made((value as Untyped).slice());
    if (value instanceof Map) {
      const map = made(new Map());
      for (const [key, each] of value) map.set(copy(key), copy(each));
      return map;
    }
    if (value instanceof Set) {
      const set = made(new Set());
      for (const each of value) set.add(copy(each));
      return set;
    }
    const object = made(Array.isArray(value) ? new Array(value.length) : {});
    const plain = { writable: true, enumerable: true, configurable: true };
    for (const [name, each] of Object.entries(value))
      Object.defineProperty(object, name, { value: copy(each), ...plain });
    return object;
  };
  return copy(whole);
}

const lacking = (name: string, instead: string) => () => {
  throw new TypeError(`logic has no \`${name}\`; use \`${instead}\``);
};

Object.assign(globalThis, {
  console: { debug: logAt(0), log: logAt(1), info: logAt(1), warn: logAt(2), error: logAt(3) },
  TextEncoder,
  TextDecoder,
  structuredClone,
  setTimeout: lacking("setTimeout", "cx.after"),
  setInterval: lacking("setInterval", "cx.every"),
  fetch: lacking("fetch", "cx.fetch"),
});
Math.random = native.randomFraction;
// This package's own frames count, and are not shown.
Error.stackTraceLimit = 32;
