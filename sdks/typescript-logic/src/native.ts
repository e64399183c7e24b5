// What the engine offers, and the forms in which it reads declarations.

import type { AnyType } from "./types.js";

// biome-ignore lint/suspicious/noExplicitAny: the engine checks each value against its declared type.
export type Untyped = any;
export type Request = (...inputs: Untyped[]) => Untyped;

export interface Subject {
  readonly table: { readonly position: number };
  readonly index: number;
}

/** Without `one` or `many`, its function says whether the host's count is above 0. */
export interface RequestDeclaration {
  /** The name of a variant of Rust's `Op`. Without one, the function only encodes its inputs. */
  readonly op?: string;
  readonly subject?: Subject;
  /** Each with what an error calls it. */
  readonly inputs: readonly (readonly [string, AnyType])[];
  readonly many?: AnyType;
  readonly one?: AnyType;
  /** Stands in for `one` if the count is 0. It gets any output of the type `declined`, then the inputs. */
  readonly otherwise?: Request;
  readonly declined?: AnyType;
}

/** A function of the game's. Its place is an error that was made where it was declared. */
export interface Runnable {
  readonly run: Request;
  readonly place: Error;
}

interface Native {
  request(declaration: RequestDeclaration): Request;
  finish(game: object): void;
  throwWithoutStack(value: unknown): never;
  caller(): string;
  isAdmin(): boolean;
  now(): bigint;
  timer(): { id: bigint; due: bigint } | undefined;
  random(): bigint;
  randomFraction(): number;
  randomBelow(bound: number): number;
  setTag(tag: Uint8Array | number): void;
  claim(name: string): string | undefined;
  log(level: number, text: string): void;
  scratch<T>(value: T): T;
  encodeText(text: string): Uint8Array;
  decodeText(bytes: Uint8Array): string;
}

function absent(): never {
  throw new TypeError("this works only inside a call; a test makes calls through a TestWorld");
}

/** A test imports the game into Node, for its declarations alone. */
const standIn = new Proxy({}, { get: (_, name) => (name === "request" ? () => absent : absent) });

export const native = ((globalThis as Untyped).__worldkeep ?? standIn) as Native;
export const isInEngine = native !== standIn;

export function runnable(name: string, run: Request): Runnable {
  if (typeof run !== "function") throw new TypeError(`\`${name}\` needs a function`);
  if (run.name === "") Object.defineProperty(run, "name", { value: name });
  return { run, place: new Error() };
}

/** Types do not catch a misspelt option everywhere, and `acess: "admin"` must not pass. */
export function checkOptions(owner: string, options: object, known: readonly string[]): void {
  const unknown = Object.keys(options).find((name) => !known.includes(name));
  if (unknown !== undefined) {
    throw new TypeError(`${owner} has no option \`${unknown}\`; it has ${known.join(", ")}`);
  }
}
