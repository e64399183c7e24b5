/** Joins the parts in which a node sends a long frame. */

import { DecodeError, Writer } from "./binary.js";
import { FRAME_BYTES_MAX } from "./protocol.js";

/** A part starts with one of these and a 0, as no frame does. */
const MORE = 0x81;
const LAST = 0x82;

export class Parts {
  private frame: Writer | null = null;

  /** Takes any message from the node, and returns the frame that it is or completes. */
  join(message: Uint8Array): Uint8Array | null {
    if (message[1] !== 0 || (message[0] !== MORE && message[0] !== LAST)) return message;
    const frame = this.frame ?? new Writer();
    frame.raw(message.subarray(2));
    if (frame.length > FRAME_BYTES_MAX) throw new DecodeError("a frame in parts is too large");
    this.frame = message[0] === MORE ? frame : null;
    return this.frame ? null : frame.bytes.subarray(0, frame.length);
  }
}
