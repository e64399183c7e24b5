/** The first message of a connection. */

import type { State } from "./frames.js";
import * as wire from "./protocol.js";

export function helloFor(state: State, presence: boolean, mayBeHeld: boolean) {
  if (state.calls.mustLeaveNow) {
    state.calls.loseStream();
    state.resumable = false;
  }
  const { cache, calls, subscriptions, resumable, token, schema } = state;
  const offset = resumable ? cache.offset : null;
  const { queries, suspended, hasNewQueries } = subscriptions.forHello(resumable);
  return {
    version: wire.VERSION,
    // A WebSocket shows nothing of a message until all of it has come.
    features:
      wire.Feature.ShortParts |
      wire.Feature.Clock |
      wire.Feature.Packed |
      wire.Feature.WholeCounts |
      wire.Feature.Moves |
      wire.Feature.Fallbacks |
      wire.Feature.SignIns |
      wire.Feature.ResultVersions |
      wire.Feature.Refusals |
      wire.Feature.KeptTables |
      (calls.stream.signedInAt !== null ? wire.Feature.Continues | wire.Feature.SignInAge : 0n) |
      (mayBeHeld ? wire.Feature.HoldHello : 0n),
    token,
    presence,
    resume: calls.resume(offset, token),
    schemaHash: schema?.hash ?? 0n,
    queries,
    history: state.history.mark(cache.offset),
    settled: calls.stream.settled,
    suspended,
    hasNewQueries,
    build: state.nodeBuild,
    signInId: calls.stream.signInId,
    signedInAt: calls.stream.signedInAt ?? 0,
    signInAgeMs: state.clock.signInAgeMs,
  };
}
