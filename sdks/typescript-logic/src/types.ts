// The types of columns, arguments and results. They are values, from which TypeScript infers its own.

/** 32 lower-case hexadecimal digits. */
export type Identity = string;
/** Microseconds since 1970, UTC. */
export type Timestamp = bigint;
/** Microseconds. */
export type Duration = bigint;
/** Names a timer. Store it as `t.u64`. */
export type TimerId = bigint;
/** Names one of a player's clients. Store it as `t.u64`. */
export type SessionId = bigint;

declare const inferred: unique symbol;

export interface Typed<T> {
  readonly [inferred]?: [T];
}

/** The TypeScript type of a type's values, or of a table's rows. */
export type Infer<D> = D extends Typed<infer T> ? T : never;

export interface AnyType extends Typed<unknown> {
  readonly kind: string;
  readonly name?: string;
  readonly inner?: AnyType;
  readonly length?: number;
  readonly fields?: readonly (readonly [string, AnyType])[];
  readonly defaultValue?: unknown;
  readonly formerName?: string;
}

export interface Type<T> extends AnyType {
  readonly [inferred]?: [T];
  /** For a field that is added later: its value in rows, timers and clients that lack it. */
  default(value: T): Type<T>;
  /** For a field or a variant that has been renamed: the name that it had. */
  was(name: string): Type<T>;
}

export type Fields = Readonly<Record<string, AnyType>>;
export type Struct<F extends Fields> = { -readonly [Name in keyof F]: Infer<F[Name]> } & {};
export type Enum<F extends Fields> = {
  [Tag in keyof F]: [Infer<F[Tag]>] extends [undefined]
    ? { tag: Tag }
    : { tag: Tag; value: Infer<F[Tag]> };
}[keyof F];
export type Option<T> = (null extends T ? [T] : [T] extends [undefined] ? Marker : T) | null;
/** The value `{}`, of an option that is present and holds nothing. */
export type Marker = Record<string, never>;

function type<T>(parts: Omit<AnyType, typeof inferred>): Type<T> {
  return Object.assign(Object.create(methods), parts);
}

const methods = {
  default(this: AnyType, defaultValue: unknown) {
    if (defaultValue === undefined && this.fields?.length !== 0) {
      throw new TypeError("a default cannot be undefined");
    }
    return type({ ...this, defaultValue });
  },
  was(this: AnyType, formerName: string) {
    return type({ ...this, formerName });
  },
};

export function checked(what: string, declared: AnyType): AnyType {
  if (typeof declared?.kind === "string") return declared;
  throw new TypeError(`${what} needs a type, such as \`t.u32\` or a table's \`row\``);
}

function composite<T>(kind: string, name: string, all: Fields): Type<T> {
  const fields = Object.entries(all).map(([it, ty]) => [it, checked(`\`${it}\``, ty)] as const);
  return type({ kind, name, fields });
}

/** The name is for generated clients. A variant's own fields need none. */
function struct<F extends Fields>(name: string, fields: F): Type<Struct<F>>;
function struct<F extends Fields>(fields: F): Type<Struct<F>>;
function struct(first: string | Fields, second?: Fields): Type<unknown> {
  return typeof first === "string"
    ? composite("struct", first, second ?? {})
    : composite("struct", "", first);
}

export const t = {
  bool: type<boolean>({ kind: "bool" }),
  u8: type<number>({ kind: "u8" }),
  u16: type<number>({ kind: "u16" }),
  u32: type<number>({ kind: "u32" }),
  u64: type<bigint>({ kind: "u64" }),
  i8: type<number>({ kind: "i8" }),
  i16: type<number>({ kind: "i16" }),
  i32: type<number>({ kind: "i32" }),
  i64: type<bigint>({ kind: "i64" }),
  f32: type<number>({ kind: "f32" }),
  f64: type<number>({ kind: "f64" }),
  string: type<string>({ kind: "string" }),
  bytes: type<Uint8Array>({ kind: "bytes" }),
  timestamp: type<Timestamp>({ kind: "timestamp" }),
  duration: type<Duration>({ kind: "duration" }),
  identity: type<Identity>({ kind: "identity" }),
  /** For a variant that holds nothing. */
  unit: composite<undefined>("struct", "", {}),
  struct,

  /** A value or `null`. */
  option<T>(inner: Type<T>): Type<Option<T>> {
    return type({ kind: "option", inner: checked("an option", inner) });
  },

  /** An array of any length. */
  list<T>(inner: Type<T>): Type<T[]> {
    if (inner?.kind === "u8") throw new TypeError("a list of `t.u8` is written `t.bytes`");
    return type({ kind: "list", inner: checked("a list", inner) });
  },

  /** An array of just this length. */
  array<T>(inner: Type<T>, length: number): Type<T[]> {
    if (!(length >= 1 && length <= 1024)) {
      throw new TypeError("an array has 1 to 1,024 elements; use `t.list`");
    }
    return type({ kind: "array", inner: checked("an array", inner), length });
  },

  /** Its values are like `{ tag: "Calm" }` and `{ tag: "Hunting", value: { prey: 7 } }`. */
  enum<F extends Fields>(name: string, variants: F): Type<Enum<F>> {
    return composite("enum", name, variants);
  },
};

const inUnitsOf = (micros: number) => (count: number) => BigInt(Math.round(count * micros));

export const milliseconds: (count: number) => Duration = inUnitsOf(1e3);
export const seconds: (count: number) => Duration = inUnitsOf(1e6);
export const minutes: (count: number) => Duration = inUnitsOf(60e6);
export const hours: (count: number) => Duration = inUnitsOf(3600e6);
export const days: (count: number) => Duration = inUnitsOf(86_400e6);
