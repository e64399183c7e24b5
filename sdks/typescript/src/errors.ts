/** What can go wrong, and whether a call may have run. */

import type { CloseReason, Refusal, RequestId, WireQueryError } from "./protocol.js";

/**
 * Why a connection ended. `protocol`: the node broke the protocol, and a fresh snapshot follows.
 * `incompatible`: the bindings do not fit the world's schema. `dropped`: by `reconnect()`.
 */
export class ConnectionError extends Error {
  override name = "ConnectionError";

  constructor(
    readonly kind:
      | "network"
      | "silent"
      | "node"
      | "protocol"
      | "incompatible"
      | "dropped"
      | "closed",
    message: string,
    /** What the node said, if `kind` is `node`. */
    readonly close?: CloseReason,
  ) {
    super(message);
  }
}

export function broken(problem: string): ConnectionError {
  return new ConnectionError("protocol", `the node broke the protocol: ${problem}`);
}

export function incompatible(problem: string): ConnectionError {
  const message = `this client does not fit the world's schema: ${problem}`;
  return new ConnectionError("incompatible", message);
}

export function closedBy(close: CloseReason): ConnectionError {
  const advice =
    close.tag === "UnsupportedVersion"
      ? "; upgrade the nodes to the release of this client's SDK"
      : "";
  const message = `the node closed the connection: ${describe(close)}${advice}`;
  return new ConnectionError("node", message, close);
}

export class QueryError extends Error {
  override name = "QueryError";
  readonly kind: WireQueryError["kind"]["tag"];
  /** The subscription at fault, if it is one of them. */
  readonly query: number | null;

  constructor(error: WireQueryError) {
    super(error.reason);
    this.kind = error.kind.tag;
    this.query = error.query;
  }
}

/** How a request ended. It changed something if it has an `offset`, and may have if `unknown`. */
export type Outcome<V = unknown, E = unknown> =
  { readonly kind: "committed"; readonly offset: number; readonly value: V } | Failure<E>;

export type Failure<E = unknown> =
  /** The game's logic said no. */
  | { readonly kind: "rejected"; readonly error: E }
  /** The logic panicked or passed a limit. */
  | { readonly kind: "failed"; readonly message: string }
  /** It never ran. If `temporary`, the same call may succeed later. */
  | { readonly kind: "refused"; readonly refusal: Refusal; readonly temporary: boolean }
  /** It may have run. That cannot be known any more, as when the client was away too long. */
  | { readonly kind: "unknown" }
  /**
   * Another client with the same save used its ID for another request, so it never ran. That
   * request may have had the same purpose: look at the world before calling again.
   */
  | { readonly kind: "id_taken" }
  /** It ended with a result that the bindings cannot hold. `offset` is set if it committed. */
  | { readonly kind: "undecodable"; readonly offset: number | null; readonly message: string };

/** Whether the world refused a call because its `expiresMs` had passed. */
export function isExpired(outcome: Outcome): boolean {
  const refusal = outcome.kind === "refused" ? outcome.refusal : null;
  return refusal?.tag === "Other" && refusal.value.name === "Expired";
}

export class CallError<E = unknown> extends Error {
  override name = "CallError";

  constructor(
    readonly request: RequestId,
    readonly outcome: Failure<E>,
  ) {
    super(`${outcome.kind}: ${explain(outcome)}`);
  }
}

function explain(failure: Failure): string {
  if (failure.kind === "rejected") return describe(failure.error);
  if (failure.kind === "refused") return describe(failure.refusal);
  if (failure.kind === "id_taken") return "its ID was another client's, so it did not run";
  return failure.kind === "unknown" ? "its outcome is gone; it may have run" : failure.message;
}

function describe(value: unknown): string {
  if (typeof value !== "object" || value === null) return String(value);
  if ("tag" in value)
    return "value" in value ? `${value.tag}: ${describe(value.value)}` : `${value.tag}`;
  return JSON.stringify(value, (_, part) => (typeof part === "bigint" ? String(part) : part));
}
