// Makes a game's top-level values read-only.
//
// Every call starts from the memory that the top level left, so a change to one of these would vanish.
// It fails instead, at its own line.

import { native, type Untyped } from "./native.js";

const ADVICE = "what a file's top level holds is constant, so keep state in a table";
const CHANGING_METHODS = new Map<unknown, string[]>([
  [Map.prototype, ["set", "delete", "clear", "getOrInsert", "getOrInsertComputed"]],
  [WeakMap.prototype, ["set", "delete", "getOrInsert", "getOrInsertComputed"]],
  [Set.prototype, ["add", "delete", "clear"]],
  [WeakSet.prototype, ["add", "delete"]],
  [Date.prototype, Object.getOwnPropertyNames(Date.prototype).filter((it) => it.startsWith("set"))],
]);

let exempt = new Set<unknown>();
let isTopLevel = true;

/** Lets calls change a top-level value, such as a buffer. Each call finds it as it is now. */
export function scratch<T>(value: T): T {
  if (isTopLevel) exempt.add(value);
  return value;
}

/** The build puts this before each assignment to a top-level variable. */
export function beforeAssignment(variable: string): void {
  if (!isTopLevel) throw new TypeError(`\`${variable}\` cannot be changed: ${ADVICE}`);
}

function refuseChange(): never {
  throw new TypeError(`this cannot be changed: ${ADVICE}`);
}

/**
 * `values` are those of the game's own top-level variables, and `own` the functions and classes among
 * them that it wrote. Objects of a library's classes are left alone, since many keep caches.
 */
export function freezeTopLevel(values: unknown[], own: { prototype?: unknown }[]): void {
  const [ownFunctions, seen] = [new Set<unknown>(own), exempt];
  const plain = new Set([
    null,
    Object.prototype,
    Array.prototype,
    ...own.map((it) => it.prototype),
  ]);
  for (const shared of [globalThis, Object.prototype, Math, JSON, console]) seen.add(shared);
  const pending: Untyped[] = [...values];
  while (pending.length > 0) {
    const value = pending.pop();
    if (Object(value) !== value || seen.has(value)) continue;
    // To list every value would take as much memory again. One that is met twice is frozen by then.
    if (Object.isFrozen(value)) seen.add(value);
    const prototype = Object.getPrototypeOf(value);
    const changers = CHANGING_METHODS.get(prototype);
    if (ArrayBuffer.isView(value)) pending.push(value.buffer);
    else if (value instanceof ArrayBuffer) native.makeImmutable(value);
    else if (changers || plain.has(prototype) || ownFunctions.has(value)) {
      if (value instanceof Map || value instanceof Set || Array.isArray(value)) {
        value.forEach((element: unknown, key: unknown) => void pending.push(element, key));
      }
      for (const name of Array.isArray(value) ? [] : Reflect.ownKeys(value)) {
        // To freeze a class's methods would stop its objects from having fields of the same names.
        if (name === "prototype" && ownFunctions.has(value)) continue;
        pending.push(Object.getOwnPropertyDescriptor(value, name)?.value);
      }
      for (const name of changers ?? [])
        Reflect.defineProperty(value, name, { value: refuseChange });
      Object.freeze(value);
    }
  }
  Object.preventExtensions(globalThis);
  [exempt, isTopLevel] = [new Set(), false];
}
