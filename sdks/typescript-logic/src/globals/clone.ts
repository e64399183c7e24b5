import type { Untyped } from "../native.js";

const ERRORS = [EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError];
const BOXES = [Number, String, Boolean, BigInt];
const UNCLONABLE = [WeakMap, WeakSet, WeakRef, Promise, Symbol];
const PLAIN = { writable: true, enumerable: true, configurable: true };
const TYPED_ARRAY = Object.getPrototypeOf(Uint8Array.prototype);

/** Its copy of a constant can be changed. */
export function structuredClone(whole: unknown, options?: { transfer?: unknown[] }): unknown {
  if (options?.transfer?.length)
    throw new TypeError("`structuredClone` in logic has no `transfer`");
  const copies = new Map<unknown, unknown>();
  const copy = (value: Untyped): Untyped => {
    if (typeof value === "function" || typeof value === "symbol") refuse(typeof value);
    if (typeof value !== "object" || value === null) return value;
    if (copies.has(value)) return copies.get(value);
    const isPlain = Array.isArray(value) || Object.getPrototypeOf(value) === Object.prototype;
    const special = isPlain ? undefined : emptyCopy(value, copy);
    const made = special ?? (Array.isArray(value) ? new Array(value.length) : {});
    copies.set(value, made);
    const define = (name: string, each: unknown, enumerable: boolean) =>
      Object.defineProperty(made, name, { ...PLAIN, value: copy(each), enumerable });
    if (!special) for (const name of Object.keys(value)) define(name, value[name], true);
    else if (made instanceof Map) for (const [key, each] of value) made.set(copy(key), copy(each));
    else if (made instanceof Set) for (const each of value) made.add(copy(each));
    else if (made instanceof Error && "cause" in value) define("cause", value.cause, false);
    return made;
  };
  const clone = copy(whole);
  // The engine knows a result for the caller's own by its having no other holder, as engine/lent.c says.
  copies.clear();
  return clone;
}

function refuse(kind: string): never {
  throw new DOMException(`a ${kind} cannot be cloned`, "DataCloneError");
}

/** For an object of a built-in class. It lacks only the other objects that it holds. */
function emptyCopy(value: Untyped, copy: (buffer: unknown) => ArrayBuffer): object | undefined {
  if (value instanceof Map) return new Map();
  if (value instanceof Set) return new Set();
  if (value instanceof Date) return new Date(value);
  if (value instanceof RegExp) return new RegExp(value);
  if (value instanceof ArrayBuffer) return value.slice(0);
  if (value instanceof DataView)
    return new DataView(copy(value.buffer), value.byteOffset, value.byteLength);
  if (ArrayBuffer.isView(value)) {
    const kind = (globalThis as Untyped)[Reflect.get(TYPED_ARRAY, Symbol.toStringTag, value)];
    return new kind(copy(value.buffer), value.byteOffset, (value as Uint8Array).length);
  }
  if (value instanceof Error) {
    const error = new (ERRORS.find((it) => it.name === value.name) ?? Error)(
      value.message || undefined,
    );
    return Object.defineProperty(error, "stack", {
      ...PLAIN,
      value: value.stack,
      enumerable: false,
    });
  }
  if (BOXES.some((it) => value instanceof it)) return Object(value.valueOf());
  const kind = UNCLONABLE.find((it) => value instanceof it);
  return kind && refuse(kind.name);
}
