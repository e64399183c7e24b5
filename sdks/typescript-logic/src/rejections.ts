// Ending a call with an error for its caller.

import { native } from "./native.js";
import type { Type } from "./types.js";

/** What `reject` throws. It is no `Error`, since a stack would cost more than the whole call. */
export class Rejection {
  readonly rejectedWith: unknown;

  constructor(error: unknown) {
    this.rejectedWith = error;
  }
}

/** Ends the call and undoes its changes. The caller gets the message. */
export function reject(message: string): never;
/** The same for a call that declares this type as its `error`. */
export function reject<E>(type: Type<E>, error: NoInfer<E>): never;
export function reject(first: unknown, error?: unknown): never {
  return native.throwWithoutStack(new Rejection(error === undefined ? first : error));
}

/** Rejects the call with the message unless the condition holds. */
export function ensure(condition: unknown, message: string): asserts condition {
  if (!condition) native.throwWithoutStack(new Rejection(message));
}

/** A value as a log line or a message shows it. */
export function show(value: unknown): string {
  if (typeof value !== "object" || value === null || value instanceof Error) return String(value);
  const plain = (_: string, part: unknown) => {
    if (part instanceof Map || part instanceof Set || part instanceof Uint8Array) return [...part];
    return typeof part === "bigint" ? String(part) : part;
  };
  try {
    return JSON.stringify(value, plain);
  } catch {
    return "(an object that cannot be shown)";
  }
}
