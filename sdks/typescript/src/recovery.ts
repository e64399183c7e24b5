/** What the end of a connection means for a client's state, and where it tries again. */

import type { ConnectionError } from "./errors.js";
import type { State } from "./frames.js";

function giveUpStream(state: State, isGone: boolean): void {
  state.resumable = false;
  state.calls.streamRefused(isGone);
}

/** `here` means that the node was not at fault. */
export function recover(
  state: State,
  { kind, close }: ConnectionError,
): "here" | "elsewhere" | "stop" {
  // It concerns the last player, and the next one's token has yet to be tried.
  const isOfPlayer = close?.tag === "Denied" || close?.tag === "BadQuery";
  if (isOfPlayer && state.calls.stream.isSwitching) return "here";
  switch (close?.tag ?? kind) {
    case "protocol":
      state.resumable = false;
      return "elsewhere";
    case "Superseded":
      if (state.calls.evicted()) giveUpStream(state, false);
      return "elsewhere";
    case "network":
    case "silent":
    case "OverLimit":
    case "Unavailable":
      return "elsewhere";
    case "dropped":
    case "Lagging":
    case "Silent":
      return "here";
    case "OtherWorld":
    case "StreamGone":
      if (close?.tag === "OtherWorld") {
        if (state.cache.offset > 0) state.calls.pending.historyLost();
        state.history.forget();
      }
      giveUpStream(state, close?.tag === "StreamGone");
      return "here";
    default:
      if (close?.tag === "Other" && close.value.isTemporary) return "elsewhere";
      return close?.tag === "BadQuery" && state.subscriptions.blameHello() ? "here" : "stop";
  }
}
