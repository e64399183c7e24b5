/**
 * Asks another node whether it will take the client, which plays on meanwhile. Any failure only ends
 * the attempt. The session never reads from both nodes. A client whose node falls silent makes the same
 * attempt, and is accepted if the cluster has lost that node.
 */

import { DecodeError, Reader } from "./binary.js";
import { encode } from "./codec.js";
import type { Dialer } from "./dialer.js";
import { peekAtMessage, type State } from "./frames.js";
import * as wire from "./protocol.js";
import { bytesOf, hangUp, type Socket } from "./socket.js";
import { Suspicion } from "./suspicion.js";

/**
 * TCP, TLS and the WebSocket take three round trips. A node that needs more than so many of the
 * present node's, and this much more, is too far away.
 */
const OPENING_ROUND_TRIPS = 4;
const OPENING_SLACK_MS = 100;
/** For asking about a silent node. That one is given up sooner, which ends the attempt. */
const QUESTION_PATIENCE_MS = 60_000;

/** What a mover needs of its session. */
export interface MovingSession {
  isLive(): boolean;
  roundTripMs(): number;
  open(url: string): Socket;
  renewToken(): void;
  /** The socket takes the place of the present one. `lostNode` is set if the game must hear of that. */
  arrive(socket: Socket, handshakeMs: number, lostNode: number | null): void;
}

export class Mover {
  readonly suspicion = new Suspicion();
  private attempt: MoveAttempt | null = null;
  /** Whether that attempt asks about a silence, and so ends with it. */
  private isSuspecting = false;

  constructor(
    private readonly state: State,
    private readonly dialer: Dialer,
    private readonly session: MovingSession,
  ) {}

  giveUp(): void {
    this.attempt?.end(null);
  }

  heard(): void {
    if (this.isSuspecting) this.giveUp();
  }

  noteFallback(fallback: wire.Fallback): void {
    this.dialer.noteFallbacks(fallback.nodes);
    this.suspicion.node = fallback;
  }

  forgetNode(): void {
    this.suspicion.node = null;
  }

  tryToMove({ nodes, isUrgent }: wire.Move, urgentPatienceMs: number): void {
    if (this.attempt) return;
    const node = this.dialer.chooseForMove(nodes);
    const nearPatienceMs = OPENING_ROUND_TRIPS * this.session.roundTripMs() + OPENING_SLACK_MS;
    const request = () => {
      const { token, calls, cache } = this.state;
      const world = calls.stream.id?.world;
      if (world === undefined) return null;
      return {
        tag: "MoveRequest",
        value: { token, world, offset: cache.offset, isUrgent },
      } as const;
    };
    this.ask(node, request, isUrgent ? urgentPatienceMs : nearPatienceMs);
  }

  /** Asks another node whether the cluster has lost this one, if it is time to. Returns when to look again. */
  suspectNode(now: number, heardAt: number): number {
    const { suspicion, session } = this;
    if (!session.isLive() || !suspicion.node) return Infinity;
    if (!this.attempt && suspicion.rings(now, heardAt, session.roundTripMs())) {
      const request = { tag: "FallbackRequest", value: suspicion.node.own } as const;
      this.ask(this.dialer.chooseFallback(), () => request, QUESTION_PATIENCE_MS);
      this.isSuspecting = this.attempt !== null;
    }
    // If the node is heard again, its next silence may be due as soon as this.
    const latest = now + suspicion.node.silenceMs;
    return this.attempt ? latest : Math.min(latest, suspicion.due(heardAt, session.roundTripMs()));
  }

  private ask(node: number, request: () => wire.ClientMessage | null, patienceMs: number): void {
    const { dialer, session } = this;
    let socket: Socket;
    try {
      socket = session.open(dialer.urlOf(node));
    } catch {
      return;
    }
    const attempt = new MoveAttempt(socket, request, patienceMs, (answer) => {
      const lostNode = this.isSuspecting ? dialer.node : null;
      this.attempt = null;
      this.isSuspecting = false;
      if (answer?.tag === "Close" && answer.value.tag === "Unauthenticated") session.renewToken();
      if (answer?.tag !== "MoveAccepted" || !session.isLive()) return false;
      if (lostNode !== null) {
        this.suspicion.wasTrue();
        dialer.leftLostNode(node);
      } else if (this.mayLeave) dialer.node = node;
      else return false;
      session.arrive(socket, attempt.handshakeMs, lostNode);
      return true;
    });
    this.attempt = attempt;
  }

  /** A query on events that has no answer yet would miss those of the calls that follow it. */
  private get mayLeave(): boolean {
    const { calls, subscriptions, schema } = this.state;
    return calls.stream.mayNumber && !subscriptions.awaitsEvents(schema?.schema ?? null);
  }
}

class MoveAttempt {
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
