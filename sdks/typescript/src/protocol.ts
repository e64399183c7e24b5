/** Version 1 of the wire protocol. Fields and variants are in their order on the wire. */

import * as c from "./codec.js";
import { fieldsCodec, typeCodec } from "./types.js";

export const VERSION = 1;
export const PATH = "/v1/connect";
export const NODE_HEARTBEAT_MS = 500;
export const CLIENT_HEARTBEAT_MS = 15_000;
export const MESSAGE_BYTES_MAX = 256 << 10;
export const BLOCK_BYTES_MAX = 32 << 20;
export const MODULE_BYTES_MAX = 32 << 20;
export const ARGUMENT_BYTES_MAX = 64 << 10;
export const REQUESTS_IN_FLIGHT_MAX = 256;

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

export const query = c.struct({ text: c.string, parameters: c.list(c.tuple(c.string, value)) });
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
});

export const outcome = c.variants({
  Committed: c.struct({ offset: c.counter, value: c.bytes }),
  Rejected: c.bytes,
  Failed: c.string,
  Refused: refusal,
});

const unconsented = { module: c.bytes, allowDataLoss: c.bool, dryRun: c.bool };
const publish = c.struct({ ...unconsented, consent: c.list(c.string) });
const action = c.variants({
  Call: c.struct({ call: c.u32, arguments: c.bytes }),
  Refuse: refusal,
  Publish: c.struct(unconsented),
  Timer: c.variants({ Retry: c.u64, Cancel: c.u64 }),
  PublishWithConsent: publish,
});
const resume = c.struct({
  world: c.opaqueId,
  stream: c.u64,
  acknowledged: c.counter,
  offset: c.option(c.counter),
});

const hello = {
  version: c.u32,
  token: c.string,
  presence: c.bool,
  resume: c.option(resume),
  schemaHash: c.u64,
  queries,
};
export const historyMark = c.struct({ term: c.u64, offset: c.counter });
const helloExtension = {
  history: c.option(historyMark),
  settled: c.counter,
  suspended: c.list(c.u32),
  hasNewQueries: c.bool,
};

const request = { sequence: c.counter, acknowledged: c.counter, action };

export const clientMessage = c.variants({
  Hello: c.struct(hello),
  Request: c.struct(request),
  Acknowledge: c.counter,
  Change: queryChange,
  Query: c.struct({ ticket: c.u32, query }),
  Lookup: requestId,
  Goodbye: c.unit,
  ExtendedHello: c.struct({ ...hello, ...helloExtension }),
  MarkedRequest: c.struct({ ...request, mark: c.u64 }),
  ExtendedLookup: requestId,
});

const table = {
  id: c.u16,
  name: c.string,
  kind: c.variants({ Rows: c.unit, Events: c.unit }),
  columns: fieldsCodec,
  key: c.list(c.u16),
};
const shape = c.struct(table);
const index = c.struct({
  name: c.string,
  columns: c.list(c.u16),
  kind: c.variants({ Hash: c.unit, Ordered: c.unit }),
  unique: c.bool,
});
const schema = c.struct({
  tables: c.list(
    c.struct({
      ...table,
      indexes: c.list(index),
      visibility: c.variants({ Private: c.unit, Public: c.unit, Rule: c.string }),
    }),
  ),
  calls: c.list(
    c.struct({
      id: c.u32,
      name: c.string,
      parameters: fieldsCodec,
      value: typeCodec,
      error: typeCodec,
      access: c.variants({ Anyone: c.unit, Admin: c.unit, Timer: c.unit }),
    }),
  ),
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
});

const plainWelcome = {
  world: c.opaqueId,
  identity: c.opaqueId,
  stream: c.u64,
  nextSequence: c.counter,
  acknowledged: c.counter,
  token: c.option(c.string),
};
const welcomeExtension = { epoch: c.u64, marks: c.list(c.u64), term: c.u64 };
const welcome = c.struct({ ...plainWelcome, ...welcomeExtension });
const block = c.struct({ offset: c.counter, reset: c.bool, shapes: c.list(shape) });
const rows = c.struct({ offset: c.counter, shape, count: c.counter, rows: c.bytes });
const found = {
  request: requestId,
  found: c.variants({ Outcome: outcome, Pending: c.unit, Gone: c.unit }),
};

export const serverMessage = c.variants({
  Welcome: c.struct(plainWelcome),
  Close: closeReason,
  Schema: c.struct({ hash: c.u64, schema }),
  Resumed: c.list(shape),
  BlockStart: block,
  Piece: c.bytes,
  BlockEnd: c.unit,
  ChangeRefused: queryError,
  Rows: c.struct({ ticket: c.u32, rows: c.variants({ Ok: rows, Err: queryError }) }),
  Found: c.struct(found),
  Progress: c.counter,
  ExtendedWelcome: welcome,
  ExtendedFound: c.struct({ ...found, call: c.option(c.u32), mark: c.u64 }),
  Term: c.u64,
  QueriesSuspended: c.list(queryError),
  QueryRestored: c.u32,
  Part: c.struct({ bytes: c.bytes, isLast: c.bool }),
  CallLimit: c.option(c.u32),
});

export type Action = c.ValueOf<typeof action>;
export type Block = c.ValueOf<typeof block>;
export type ClientMessage = c.ValueOf<typeof clientMessage>;
export type CloseReason = c.ValueOf<typeof closeReason>;
export type HistoryMark = c.ValueOf<typeof historyMark>;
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
