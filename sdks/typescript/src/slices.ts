/**
 * Joins the slices in which a node sends a long message.
 *
 * A WebSocket shows nothing of a message until all of it has come, so a long one on a narrow link
 * would look like silence.
 */

import { DecodeError, Reader } from "./binary.js";
import { BLOCK_BYTES_MAX } from "./protocol.js";

/** Starts a first slice. No other message starts so. */
const MARK = [0x81, 0];
/** A frame, and what a piece adds to it. */
const MESSAGE_BYTES_MAX = BLOCK_BYTES_MAX + 64;

/** A node that does not know of slices sends whole messages, which pass through as they are. */
export function askForSlices(url: string): string {
  return withQuery(url, "slices=1");
}

export function withQuery(url: string, query: string): string {
  return `${url}${url.includes("?") ? "&" : "?"}${query}`;
}

export class Slices {
  private message: Uint8Array | null = null;
  private filled = 0;

  /** Takes a WebSocket message, and returns the node's message once that is whole. */
  join(bytes: Uint8Array): Uint8Array | null {
    let slice = bytes;
    if (!this.message) {
      if (bytes[0] !== MARK[0] || bytes[1] !== MARK[1]) return bytes;
      const reader = new Reader(bytes.subarray(MARK.length));
      const length = reader.number();
      if (length > MESSAGE_BYTES_MAX) throw new DecodeError("a message in slices is too large");
      this.message = new Uint8Array(length);
      this.filled = 0;
      slice = reader.take(reader.left);
    }
    const { message } = this;
    if (this.filled + slice.length > message.length) {
      throw new DecodeError("a slice passes the end of its message");
    }
    message.set(slice, this.filled);
    this.filled += slice.length;
    if (this.filled < message.length) return null;
    this.message = null;
    return message;
  }
}
