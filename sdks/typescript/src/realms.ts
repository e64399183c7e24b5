/**
 * Tells built-in objects apart without `instanceof`, which fails for one from another realm: a frame,
 * or Node itself as seen from a test runner's simulated browser.
 */

export function kindOf(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

export function isBytes(value: unknown): value is Uint8Array {
  return ArrayBuffer.isView(value) && (value as Uint8Array)[Symbol.toStringTag] === "Uint8Array";
}

export function isArrayBuffer(value: unknown): value is ArrayBuffer {
  return (value as ArrayBuffer | null)?.[Symbol.toStringTag] === "ArrayBuffer";
}

export function isDate(value: unknown): value is Date {
  return kindOf(value) === "Date";
}
