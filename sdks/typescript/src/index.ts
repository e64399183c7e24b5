/** Worldkeep's client for browsers. Node gets `node.ts`, which adds a WebSocket. */

export type { Row } from "./binding.js";
export type { Cache, Change, Changes, GameEvent, Table } from "./cache.js";
export type { CallOptions, Finished, PendingCall } from "./calls/request.js";
export { Client, type ClientOptions, type Found, type QueryChange } from "./client.js";
export { CallDef, TableDef } from "./definitions.js";
export {
  CallError,
  ConnectionError,
  type Failure,
  isExpired,
  type Outcome,
  QueryError,
} from "./errors.js";
export type { Events, Update } from "./events.js";
export { Interpolator } from "./interpolator.js";
export type { Predicted, PredictedTable, Prediction } from "./predicted.js";
export type { CloseReason, Refusal, RequestId, Schema } from "./protocol.js";
export { list, type Parameter, type Query, sql, Typed } from "./query.js";
export type { Status } from "./session.js";
export type { Socket } from "./socket.js";
export type { Duration, Field, Identity, Timestamp, Type } from "./types.js";
export { array, field, isUnknown, type UnknownVariant } from "./types.js";
