// Calls, and the requests that make one run later.

import { FETCH_INPUTS } from "./http.js";
import { checkOptions, native, type Request, runnable, type Untyped } from "./native.js";
import { reject } from "./rejections.js";
import { type AnyType, checked, type Fields, type Struct, type Type, t } from "./types.js";

/** Who may make a call. A timer may make any. */
export type Access = "anyone" | "admin" | "timer";

export interface Call<Arguments = Untyped, Value = unknown, Error = unknown> {
  readonly name: string;
  readonly access: Access;
  readonly takes: Type<Arguments>;
  readonly returns: Type<Value>;
  readonly error: Type<Error>;
}

/** They may be left out if there are none. */
export type ArgumentsOf<A> = keyof A extends never ? [values?: A] : [values: A];

export interface SharedOptions<F extends Fields> {
  /** Its parameters. */
  readonly takes?: F;
  /** The name that it had. */
  readonly was?: string;
  /** In place of the usual 20 ms, up to 1,000. Not for a call that anyone may make. */
  readonly deadlineMs?: number;
  /** In place of the usual 256 KiB, up to 8. Not for a call that anyone may make. */
  readonly writesMib?: number;
}

export interface CallOptions<F extends Fields, Value, Error> extends SharedOptions<F> {
  readonly returns?: Type<Value>;
  /** The type of its rejections, if they are not messages. */
  readonly error?: Type<Error>;
  /** It is `"anyone"` unless it is set. */
  readonly access?: Access;
}

export interface DeclaredCall extends Call {
  position: number;
  readonly schedule: Request;
  readonly fetch: Request;
}

/** All that have been declared, so that none is forgotten in the game's list. */
export const declaredCalls: DeclaredCall[] = [];
export const SHARED_OPTIONS = ["takes", "was", "deadlineMs", "writesMib"];

const REPEAT = t.struct({
  period: t.duration,
  missed: t.enum("", { skip: t.unit, catchUp: t.unit }),
});
const SCHEDULE_INPUTS: [string, AnyType][] = [
  ["the call", t.u32],
  ["the time", t.timestamp],
  ["the repeat", t.option(REPEAT)],
];

/** Declares a function that runs as one transaction. If it throws or rejects, it changes nothing. */
export function call<F extends Fields = Record<never, never>, Value = void, Error = string>(
  name: string,
  options: CallOptions<F, Value, Error>,
  run: (values: Struct<F>) => NoInfer<Value>,
): Call<Struct<F>, Value, Error> {
  const owner = `the call \`${name}\``;
  checkOptions(owner, options, [...SHARED_OPTIONS, "returns", "error", "access"]);
  if ("access" in options && options.access === undefined) {
    throw new TypeError(`the \`access\` of ${owner} is undefined; write "anyone" if that is meant`);
  }
  const { access = "anyone", returns = t.unit, error = t.string } = options;
  const takes = t.struct(options.takes ?? {});
  const values = [name, takes] as const;
  const declared: DeclaredCall = {
    ...options,
    ...runnable(name, run),
    name,
    access,
    takes,
    returns: checked(`the result of ${owner}`, returns) as Untyped,
    error: checked(`the error of ${owner}`, error) as Untyped,
    position: -1,
    schedule: native.request({ op: "Schedule", inputs: [...SCHEDULE_INPUTS, values], one: t.u64 }),
    fetch: native.request({
      op: "Fetch",
      inputs: [...FETCH_INPUTS, values],
      one: t.u64,
      declined: t.string,
      otherwise: (problem: string) => reject(problem),
    }),
  };
  declaredCalls.push(declared);
  return declared as Untyped;
}
