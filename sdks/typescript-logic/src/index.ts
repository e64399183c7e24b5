// What a game's logic imports. docs/guide/typescript-logic.md is the manual.

export { type Access, type Call, type CallOptions, call } from "./calls.js";
export { type Context, cx, type Repeat } from "./context.js";
export { type Conversion, conversion, type Game, type GameOptions, game } from "./game.js";
export type { Grid, GridOptions } from "./grids.js";
export {
  type HttpRequest,
  type HttpResponse,
  requestKey,
  type SecretText,
  secret,
  text,
} from "./http.js";
export { type JobOptions, job } from "./jobs.js";
export { ensure, Rejection, reject } from "./rejections.js";
export type { Bounds, Scan } from "./scans.js";
export { scratch } from "./scratch.js";
export {
  type Conflict,
  type Event,
  event,
  type Table,
  type TableOptions,
  table,
} from "./tables.js";
export {
  type Duration,
  days,
  hours,
  type Identity,
  type Infer,
  milliseconds,
  minutes,
  type SessionId,
  seconds,
  type TimerId,
  type Timestamp,
  type Type,
  t,
} from "./types.js";
