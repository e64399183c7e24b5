/**
 * Asks another node whether it will take the client, which plays on meanwhile. Any failure only ends
 * the attempt. The session never reads from both nodes.
 */

import { DecodeError, Reader } from "./binary.js";
import { encode } from "./codec.js";
import { peekAtMessage } from "./frames.js";
import * as wire from "./protocol.js";
import { bytesOf, hangUp, type Socket } from "./socket.js";

/**
 * TCP, TLS and the WebSocket take three round trips. A node that needs more than so many of the
 * present node's, and this much more, is too far away.
 */
const OPENING_ROUND_TRIPS = 4;
const OPENING_SLACK_MS = 100;

/** How long a node that is about as near may take to open the connection, and again to answer. */
export function nearPatienceMs(roundTripMs: number): number {
  return OPENING_ROUND_TRIPS * roundTripMs + OPENING_SLACK_MS;
}

export class MoveAttempt {
  handshakeMs = 0;
  private isOver = false;
  private timer: ReturnType<typeof setTimeout>;

  /**
   * `request` is made once the socket is open. `ended` gets the node's answer, if there is one, and
   * returns whether it takes the socket over.
   */
  constructor(
    private readonly socket: Socket,
    request: () => wire.ClientMessage | null,
    patienceMs: number,
    private readonly ended: (answer: wire.ServerMessage | null) => boolean,
  ) {
    const started = performance.now();
    const giveUp = () => this.end(null);
    this.timer = setTimeout(giveUp, patienceMs);
    socket.addEventListener("open", () => {
      const message = request();
      this.handshakeMs = performance.now() - started;
      if (this.isOver || this.handshakeMs > patienceMs || !message) return giveUp();
      clearTimeout(this.timer);
      this.timer = setTimeout(giveUp, patienceMs);
      socket.send(encode(wire.clientMessage, message));
    });
    socket.addEventListener("message", ({ data }) => this.isOver || this.end(answerIn(data)));
    socket.addEventListener("error", giveUp);
    socket.addEventListener("close", giveUp);
  }

  end(answer: wire.ServerMessage | null): void {
    if (this.isOver) return;
    this.isOver = true;
    clearTimeout(this.timer);
    if (!this.ended(answer)) hangUp(this.socket);
  }
}

function answerIn(data: unknown): wire.ServerMessage | null {
  try {
    const reader = new Reader(bytesOf(data) ?? new Uint8Array(0));
    reader.number();
    return peekAtMessage(reader);
  } catch (error) {
    if (error instanceof DecodeError) return null;
    throw error;
  }
}
