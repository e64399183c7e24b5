/** Version 2 of the wire protocol. Fields and variants are in their order on the wire. */

import { Reader } from "./binary.js";
import * as c from "./codec.js";
import { fieldsCodec, nameCodec, typeCodec, withAttributes } from "./types.js";

export const VERSION = 2;
export const PATH = "/v1/connect";
export const NODE_HEARTBEAT_MS = 500;
export const CLIENT_HEARTBEAT_MS = 15_000;
export const MESSAGE_BYTES_MAX = 256 << 10;
export const FRAME_BYTES_MAX = 32 << 20;
export const MODULE_BYTES_MAX = 32 << 20;
export const ARGUMENT_BYTES_MAX = 64 << 10;
/** For how long a node that does not serve may keep a Hello that has `HoldHello`. */
export const HELLO_HOLD_MS = 1500;
export const REQUESTS_IN_FLIGHT_MAX = 256;

/** Bits of a Hello's and a Welcome's `features`. */
export const Feature = {
  ShortParts: 1n,
  Clock: 2n,
  Moves: 16n,
  Packed: 32n,
  HoldHello: 64n,
  SignIns: 128n,
  Continues: 256n,
  WholeCounts: 512n,
  ResultVersions: 1024n,
  Refusals: 2048n,
  Fallbacks: 4096n,
  KeptTables: 8192n,
  SignInAge: 16384n,
} as const;

/** The low three bits of an item's header. */
export const Item = {
  Transaction: 0,
  Insert: 1,
  Update: 2,
  Delete: 3,
  Event: 4,
  Committed: 5,
  Outcome: 6,
  Message: 7,
} as const;

export type WireValue =
  | { readonly tag: "Bool"; readonly value: boolean }
  | { readonly tag: "Unsigned" | "Signed" | "Timestamp" | "Duration"; readonly value: bigint }
  | { readonly tag: "Float"; readonly value: number }
  | { readonly tag: "String" | "Identity"; readonly value: string }
  | { readonly tag: "Bytes"; readonly value: Uint8Array }
  | { readonly tag: "Option"; readonly value: WireValue | null }
  | { readonly tag: "List" | "Struct"; readonly value: readonly WireValue[] }
  | { readonly tag: "Enum"; readonly value: readonly [number, WireValue] }
  | { readonly tag: "Named"; readonly value: readonly (readonly [string, WireValue])[] };

const value: c.Codec<WireValue> = c.lazy(() => anyValue);
const anyValue: c.Codec<WireValue> = c.variants({
  Bool: c.bool,
  Unsigned: c.u64,
  Signed: c.i64,
  Float: c.f64,
  String: c.string,
  Bytes: c.bytes,
  Timestamp: c.i64,
  Duration: c.u64,
  Identity: c.opaqueId,
  Option: c.option(value),
  List: c.list(value),
  Struct: c.list(value),
  Enum: c.tuple(c.u32, value),
  Named: c.list(c.tuple(c.string, value)),
});

export const query = c.struct({
  text: c.string,
  parameters: c.list(c.tuple(c.string, value)),
  list: c.option(c.u16),
});
export const queries = c.list(c.tuple(c.u32, query));
export const queryChange = c.struct({ drop: c.list(c.u32), set: queries });
const queryError = c.struct({
  query: c.option(c.u32),
  kind: c.variants({ Invalid: c.unit, Unsupported: c.unit, TooLarge: c.unit }),
  reason: c.string,
});

/** A stream and a sequence number, as `12-3`. */
export type RequestId = string;
export const requestId = c.mapped(
  c.tuple(c.u64, c.counter),
  ([stream, sequence]): RequestId => `${stream}-${sequence}`,
  (id) => {
    const [, stream, sequence] = /^(\d+)-(\d+)$/.exec(id) ?? [];
    if (!stream) throw new TypeError(`"${id}" is not a request ID, which looks like 12-3`);
    return [BigInt(stream), Number(sequence)] as const;
  },
);

/** Stands for each refusal and reason to close that a later version adds. */
const otherReason = c.struct({ name: c.string, isTemporary: c.bool, message: c.string });

const refusal = c.variants({
  Overloaded: c.unit,
  OverBudget: c.unit,
  DiskFull: c.unit,
  Cancelled: c.unit,
  UnknownCall: c.unit,
  BadArguments: c.string,
  TooLarge: c.struct({ bytes: c.counter, limit: c.counter }),
  Forbidden: c.unit,
  BadModule: c.string,
  DryRun: c.string,
  MemoryFull: c.string,
  PublishUnderWay: c.unit,
  Other: otherReason,
});

const outcome = c.variants({
  Committed: c.struct({ offset: c.counter, value: c.bytes }),
  Rejected: c.bytes,
  Failed: c.string,
  Refused: refusal,
});

const publish = c.struct({
  module: c.bytes,
  dryRun: c.bool,
  consent: c.list(c.string),
  onlyAfter: c.option(c.u64),
});
const action = c.variants({
  Call: c.struct({ call: c.u32, arguments: c.bytes }),
  Refuse: refusal,
  Publish: publish,
  // Only the command line sends these.
  Timer: c.unit,
  Edit: c.unit,
  Statement: c.unit,
  Purge: c.unit,
  ExpiringCall: c.struct({ call: c.u32, arguments: c.bytes, expires: c.i64 }),
});
const resume = c.struct({
  world: c.opaqueId,
  stream: c.u64,
  acknowledged: c.counter,
  offset: c.option(c.counter),
});

export const historyMark = c.struct({ term: c.u64, offset: c.counter });
const helloStart = c.struct({
  version: c.u32,
  features: c.u64,
  token: c.string,
  presence: c.bool,
  resume: c.option(resume),
  schemaHash: c.u64,
  queries,
  history: c.option(historyMark),
  settled: c.counter,
  suspended: c.list(c.u32),
  hasNewQueries: c.bool,
  build: c.u64,
});
const hello: c.Codec<
  c.ValueOf<typeof helloStart> & {
    readonly signInId: number;
    readonly signedInAt: number;
    readonly signInAgeMs: number;
  }
> = {
  read(reader) {
    const start = helloStart.read(reader);
    const signInId = start.features & Feature.SignIns ? c.u32.read(reader) : 0;
    const signedInAt = start.features & Feature.Continues ? c.counter.read(reader) : 0;
    const signInAgeMs = start.features & Feature.SignInAge ? c.counter.read(reader) : 0;
    return { ...start, signInId, signedInAt, signInAgeMs };
  },
  write(writer, { signInId, signedInAt, signInAgeMs, ...start }) {
    helloStart.write(writer, start);
    if (start.features & Feature.SignIns) c.u32.write(writer, signInId);
    if (start.features & Feature.Continues) c.counter.write(writer, signedInAt);
    if (start.features & Feature.SignInAge) c.counter.write(writer, signInAgeMs);
  },
};

const requestStart = c.struct({
  sequence: c.counter,
  acknowledged: c.counter,
  mark: c.option(c.u64),
  action,
});
type RequestEnd = {
  readonly countedMs: number;
  readonly floats: boolean;
  readonly fingerprint: number;
};
/** Its last fields are left out while they are 0 and false. */
const request: c.Codec<c.ValueOf<typeof requestStart> & RequestEnd> = {
  read(reader) {
    const start = requestStart.read(reader);
    const countedMs = reader.left > 0 ? c.counter.read(reader) : 0;
    const floats = reader.left > 0 && c.bool.read(reader);
    return { ...start, countedMs, floats, fingerprint: reader.left > 0 ? c.u32.read(reader) : 0 };
  },
  write(writer, request) {
    const { countedMs, floats, fingerprint } = request;
    requestStart.write(writer, request);
    if (fingerprint || floats || countedMs > 0) c.counter.write(writer, countedMs);
    if (fingerprint || floats) c.bool.write(writer, floats);
    if (fingerprint) c.u32.write(writer, fingerprint);
  },
};

const clientVariants = c.variants({
  Hello: hello,
  Request: request,
  Acknowledge: c.counter,
  Change: queryChange,
  Query: c.struct({ ticket: c.u32, query }),
  Lookup: requestId,
  Goodbye: c.unit,
  Ping: c.unit,
  MoveRequest: c.struct({
    token: c.string,
    world: c.opaqueId,
    offset: c.counter,
    isUrgent: c.bool,
  }),
  Discard: c.struct({ through: c.counter, except: c.list(c.counter) }),
  Refused: c.u32,
  FallbackRequest: c.u64,
});
const sizedClientMessage = sized(clientVariants);

/** A Hello has no length, and takes all of its WebSocket message. */
export const clientMessage: typeof clientVariants = {
  read: (reader) =>
    (reader.bytes[reader.position] === 0 ? clientVariants : sizedClientMessage).read(reader),
  write: (writer, message) =>
    (message.tag === "Hello" ? clientVariants : sizedClientMessage).write(writer, message),
};

/** A value after its length, so that the fields of a later version can be passed over. */
function sized<T>(codec: c.Codec<T>): c.Codec<T> {
  return {
    read: (reader) => codec.read(new Reader(reader.take(reader.length()))),
    write: (writer, value) => writer.sized(() => codec.write(writer, value)),
  };
}

export const sizedOutcome = sized(outcome);

/** Tables and calls have their ids before their attributes. */
function numbered<T>(id: c.Codec<number>, rest: c.Codec<T>) {
  return c.mapped<readonly [number, T], T & { readonly id: number }>(
    c.tuple(id, rest),
    ([id, rest]) => ({ id, ...rest }),
    (whole) => [whole.id, whole],
  );
}

const gone = [1, c.list(c.string)] as const;
const table = {
  name: c.string,
  kind: c.variants({ Rows: c.unit, Events: c.unit }),
  columns: fieldsCodec,
  key: c.list(c.u16),
};
const shape = numbered(
  c.u16,
  withAttributes(c.struct(table), {
    gone,
    order: [2, c.list(c.tuple(c.u16, c.bool))],
    source: [3, c.string],
    unselected: [4, c.u16],
  }),
);
const index = c.struct({
  name: nameCodec,
  columns: c.list(c.u16),
  kind: c.variants({ Hash: c.unit, Ordered: c.unit }),
  unique: c.bool,
});
const tableDefinition = c.struct({
  ...table,
  indexes: c.list(index),
  visibility: c.variants({ Private: c.unit, Public: c.unit, Rule: c.string }),
});
const signature = c.struct({
  name: c.string,
  parameters: fieldsCodec,
  value: typeCodec,
  error: typeCodec,
  access: c.variants({ Anyone: c.unit, Admin: c.unit, Timer: c.unit }),
});
const callDefinition = withAttributes(signature, {
  gone,
  former: [2, c.list(numbered(c.u32, withAttributes(signature, { gone })))],
  was: [3, c.option(c.string)],
});
const schema = c.struct({
  tables: c.list(numbered(c.u16, withAttributes(tableDefinition, { gone }))),
  calls: c.list(numbered(c.u32, callDefinition)),
});

const closeReason = c.variants({
  UnsupportedVersion: c.struct({ supported: c.u32 }),
  Malformed: c.string,
  TooLarge: c.struct({ limit: c.counter }),
  Unauthenticated: c.string,
  Denied: c.string,
  BadQuery: queryError,
  OtherWorld: c.unit,
  StreamGone: c.unit,
  Superseded: c.unit,
  Lagging: c.unit,
  Silent: c.unit,
  OverLimit: c.string,
  Unavailable: c.string,
  Other: otherReason,
});

const welcomeStart = c.struct({
  features: c.u64,
  world: c.opaqueId,
  identity: c.opaqueId,
  stream: c.u64,
  nextSequence: c.counter,
  acknowledged: c.counter,
  token: c.option(c.string),
  mark: c.u64,
  marks: c.list(c.u64),
  term: c.u64,
  time: c.i64,
  build: c.u64,
  gaps: c.list(c.struct({ first: c.counter, last: c.counter })),
});
const welcome: c.Codec<c.ValueOf<typeof welcomeStart> & { readonly signedInAt: number }> = {
  read(reader) {
    const start = welcomeStart.read(reader);
    return { ...start, signedInAt: start.features & Feature.SignIns ? c.counter.read(reader) : 0 };
  },
  write(writer, { signedInAt, ...start }) {
    welcomeStart.write(writer, start);
    if (start.features & Feature.SignIns) c.counter.write(writer, signedInAt);
  },
};
const block = c.struct({
  offset: c.counter,
  timeMs: c.counter,
  reset: c.bool,
  hasAllEvents: c.bool,
  shapes: c.list(shape),
  operations: c.bytes,
});
const rows = c.struct({ offset: c.counter, shape, count: c.counter, rows: c.bytes });
const found = {
  request: requestId,
  found: c.variants({ Outcome: outcome, Pending: c.unit, Gone: c.unit }),
  call: c.option(c.u32),
  mark: c.u64,
};

const move = c.struct({ nodes: c.list(c.string), isUrgent: c.bool });
const fallback = c.struct({ own: c.u64, silenceMs: c.u32, nodes: c.list(c.string) });

const serverMessages = {
  Welcome: welcome,
  Close: closeReason,
  Schema: c.struct({ hash: c.u64, schema }),
  Resumed: c.list(shape),
  Block: block,
  ChangeRefused: queryError,
  Rows: c.struct({ ticket: c.u32, rows: c.variants({ Ok: rows, Err: queryError }) }),
  Found: c.struct(found),
  Progress: c.counter,
  Term: c.u64,
  QueriesSuspended: c.list(queryError),
  QueryRestored: c.u32,
  CallLimit: c.option(c.u32),
  Pong: c.i64,
  Move: move,
  MoveAccepted: c.unit,
  ResultVersion: c.struct({ sequence: c.counter, call: c.u32 }),
  Fallback: fallback,
  TablesKept: c.list(c.u16),
};
export const serverMessage = c.variants(serverMessages);
const SERVER_MESSAGES = Object.keys(serverMessages).length;

/** Reads an item of the kind `Message`. It is `null` if only a later version knows it. */
export function readMessage(reader: Reader, length: number): ServerMessage | null {
  const fields = new Reader(reader.take(length || reader.left));
  if (fields.number() >= SERVER_MESSAGES) return null;
  fields.position = 0;
  return serverMessage.read(fields);
}

export type Action = c.ValueOf<typeof action>;
export type Block = c.ValueOf<typeof block>;
export type ClientMessage = c.ValueOf<typeof clientMessage>;
export type CloseReason = c.ValueOf<typeof closeReason>;
export type Fallback = c.ValueOf<typeof fallback>;
export type HistoryMark = c.ValueOf<typeof historyMark>;
export type Move = c.ValueOf<typeof move>;
export type Publish = c.ValueOf<typeof publish>;
export type Refusal = c.ValueOf<typeof refusal>;
export type Resume = c.ValueOf<typeof resume>;
export type Schema = c.ValueOf<typeof schema>;
export type ServerMessage = c.ValueOf<typeof serverMessage>;
export type Shape = c.ValueOf<typeof shape>;
export type Welcome = c.ValueOf<typeof welcome>;
export type WireChange = c.ValueOf<typeof queryChange>;
export type WireOutcome = c.ValueOf<typeof outcome>;
export type WireQuery = c.ValueOf<typeof query>;
export type WireQueryError = c.ValueOf<typeof queryError>;
