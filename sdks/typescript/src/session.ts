/** A client's connections: one at a time, and a new one whenever that may help. */

import { DecodeError, Writer } from "./binary.js";
import type { Dialer } from "./dialer.js";
import { broken, ConnectionError, closedBy, incompatible } from "./errors.js";
import { emptyCache, FrameReader, report, type State } from "./frames.js";
import { helloFor } from "./hello.js";
import { Mover } from "./moving.js";
import { Pacer } from "./pacer.js";
import { Parts } from "./parts.js";
import { LinkPatience, LivePatience } from "./patience.js";
import * as wire from "./protocol.js";
import { recover } from "./recovery.js";
import { bytesOf, hangUp, type Socket } from "./socket.js";
import { isSamePlayer } from "./token.js";
import { Unpacker } from "./unpacker.js";
import { Uploads } from "./uploads.js";

/** `offline`: between connections, with the cache still exact for its offset. */
export type Status = "offline" | "connecting" | "live" | "closing" | "stopped";

export interface SessionOptions {
  readonly presence: boolean;
  readonly freshToken: (() => string | Promise<string>) | undefined;
  readonly silenceMaxMs: number;
  readonly frameBudgetMs: number | undefined;
  readonly openSocket: (url: string) => Socket;
}

/** If this thread was busy, frames may be queued behind the timer. They get this long to show. */
const SECOND_LOOK_MS = 50;
/** Keeps a program that calls again on each refusal from spinning. */
const REFUSAL_DELAY_MS = 20;
/** A node drops a client that has sent nothing for this long. */
const CLIENT_SILENCE_MAX_MS = 90_000;

export class Session {
  stopReason: ConnectionError | null = null;
  bytesReceived = 0;
  private socket: Socket | null = null;
  private frames: FrameReader | null = null;
  private parts = new Parts();
  private unpacker = new Unpacker();
  private uploads = new Uploads();
  private linkPatience = new LinkPatience(0, 0);
  private readonly livePatience = new LivePatience();
  private readonly pacer: Pacer | null;
  private closing = false;
  private flushQueued = false;
  /** Whether the rows are the last player's, or those of a history that was erased. */
  private isCacheStale = false;
  /** The refusal for which the game has yet to give a fresh token. */
  private refusal: ConnectionError | null = null;
  /**
   * From asking for a fresh token until it has been tried, so that one which is refused at once is
   * not asked for again.
   */
  private hasAskedForToken = false;
  private hasRenewedForMove = false;
  private readonly mover: Mover;
  private heardAt = 0;
  private sentAt = 0;
  /** The same by the time of day, which goes on while the machine sleeps. */
  private sentOn = 0;
  /** When a request or an acknowledgement was last sent. */
  private acknowledgedAt = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private refusalTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly state: State,
    private readonly dialer: Dialer,
    private readonly options: SessionOptions,
  ) {
    const { frameBudgetMs } = options;
    if (frameBudgetMs !== undefined && !(frameBudgetMs >= 0)) {
      throw new RangeError("frameBudgetMs must be a number of milliseconds, 0 or more");
    }
    this.pacer = frameBudgetMs === undefined ? null : new Pacer(frameBudgetMs);
    this.mover = new Mover(state, dialer, {
      isLive: () => this.isLive,
      roundTripMs: () => this.roundTripMs,
      open: (url) => this.open(url),
      renewToken: () => void this.renewToken(),
      arrive: (socket, handshakeMs, lostNode) => this.arrive(socket, handshakeMs, lostNode),
    });
    this.after(0, () => this.connect());
  }

  get status(): Status {
    if (this.stopReason) return "stopped";
    if (!this.socket) return "offline";
    if (this.closing) return "closing";
    // The cache is still the last player's.
    if (this.state.calls.stream.isSwitching) return "connecting";
    return this.frames?.phase === "live" || this.frames?.hasMoved ? "live" : "connecting";
  }

  /** Unlike `status`, it is false in the middle of a move, and true until a switch of players drops the connection. */
  private get isLive(): boolean {
    return this.frames?.phase === "live" && !this.closing && !this.stopReason;
  }

  get usesDatagrams(): boolean {
    return this.socket?.usesDatagrams ?? false;
  }

  /** Whatever is asked in one run of the program's code goes out in one message. */
  flushSoon(): void {
    this.noteChange();
    if (this.flushQueued) return;
    this.flushQueued = true;
    queueMicrotask(() => {
      this.flushQueued = false;
      this.flush();
    });
  }

  /** Every token from the game comes through here. */
  setToken(token: string): void {
    const { state } = this;
    if (token === state.token) return;
    if (!isSamePlayer(token, state.token)) {
      state.calls.switchPlayer();
      this.isCacheStale = true;
      this.flushSoon();
    }
    state.token = token;
    this.noteChange();
    if (this.refusal) this.stopWaitingForToken();
  }

  /** A late answer must not replace the token after this. */
  private stopWaitingForToken(): void {
    this.refusal = null;
    this.after(0, () => this.connect());
  }

  reconnect(): void {
    // A logout that is under way ends first, and so settles all that waits for it.
    if (this.closing) this.lose(closed());
    this.stopReason = this.refusal = null;
    this.hasAskedForToken = false;
    this.dialer.forgetFailures();
    if (this.socket) this.lose(dropped());
    else this.after(0, () => this.connect());
  }

  close(): void {
    this.state.calls.pending.cancelAll();
    if (this.stopReason || this.closing) return;
    // A flush would drop the connection on which the last player has yet to log out.
    if (!this.state.calls.mustSwitchNow) this.flush();
    // A listener may have closed the client meanwhile.
    if (this.stopReason) return;
    if (!this.frames) {
      this.lose(closed());
      return;
    }
    // Before the rows, the node has yet to repeat the outcomes.
    const acknowledgement = {
      tag: "Acknowledge",
      value: this.state.calls.kept.acknowledged,
    } as const;
    this.send([...(this.frames.phase === "live" ? [acknowledgement] : []), { tag: "Goodbye" }]);
    this.closing = true;
    // The node may end the session right behind its Welcome, which would number calls without a schema.
    if (this.frames.phase === "greeting") this.frames.abandoned = true;
    this.after(this.options.silenceMaxMs, () => this.lose(closed()));
  }

  private noteChange(): void {
    this.state.events.emit("stateChanged", undefined);
  }

  private after(delayMs: number, act: () => void): void {
    // Each change of status that has no event of its own sets the timer.
    this.noteChange();
    clearTimeout(this.timer);
    const timer = setTimeout(() => {
      // A hidden tab runs a timer that another timer has set only once a minute. One that is set
      // from a message is not held back so.
      if (typeof document === "undefined" || !document.hidden) return act();
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = () => {
        port1.close();
        if (this.timer === timer && !this.stopReason) act();
      };
      port2.postMessage(null);
    }, delayMs);
    this.timer = timer;
  }

  /** The URL always gets a query, so that whoever opens the socket can add to it with `&`. */
  private open(url: string): Socket {
    const query = `${url.includes("?") ? "&" : "?"}protocol=${wire.VERSION}`;
    const socket = this.options.openSocket(url + query);
    // Node's sockets would copy each message to make an `ArrayBuffer` of it.
    if (socket.binaryType !== "nodebuffer") socket.binaryType = "arraybuffer";
    return socket;
  }

  private connect(): void {
    let socket: Socket;
    try {
      socket = this.open(this.dialer.url);
    } catch (error) {
      // Such as a browser's ban on ws:// from a secure page, which no retry will lift.
      this.stop(new ConnectionError("network", String(error)));
      return;
    }
    this.use(socket);
  }

  private get roundTripMs(): number {
    return Math.min(this.state.clock.roundTrip ?? Infinity, this.linkPatience.roundTripMs);
  }

  /** Takes up a connection to a node that has accepted the client. */
  private arrive(socket: Socket, handshakeMs: number, lostNode: number | null): void {
    this.forgetConnection();
    this.use(socket);
    if (lostNode !== null) this.tellOfLoss(lostNode, silent());
    if (this.socket === socket) this.hello(handshakeMs, lostNode === null);
  }

  /** For the next attempt at a move. The client plays on, whether or not the game has a token. */
  private async renewToken(): Promise<void> {
    const { freshToken } = this.options;
    const refused = this.state.token;
    if (!freshToken || this.hasRenewedForMove) return;
    this.hasRenewedForMove = true;
    const token = await new Promise<string>((resolve) => resolve(freshToken())).catch(() => "");
    if (token && this.state.token === refused && !this.stopReason) this.setToken(token);
  }

  private use(socket: Socket): void {
    const ifCurrent =
      <T>(listener: (event: T) => void) =>
      (event?: T) => {
        if (this.socket === socket) listener(event as T);
      };
    const failed = ifCurrent((event: object | undefined) => {
      const message = event && "message" in event ? String(event.message) : "";
      // The frames before it come first, since the last one may say why.
      this.inTurn(0, () => {
        this.lose(new ConnectionError("network", message || "the connection closed"));
        return true;
      });
    });
    this.socket = socket;
    this.parts = new Parts();
    this.unpacker = new Unpacker();
    this.uploads = new Uploads();
    socket.addEventListener(
      "open",
      ifCurrent(() => this.hello(performance.now() - this.heardAt, false)),
    );
    socket.addEventListener(
      "message",
      ifCurrent((event: { data: unknown }) => this.receive(event.data)),
    );
    socket.addEventListener("error", failed);
    socket.addEventListener("close", failed);
    this.heardAt = performance.now();
    this.linkPatience = new LinkPatience(0, 0);
    this.watch();
  }

  private hello(handshakeMs: number, hasMoved: boolean): void {
    this.hasRenewedForMove = false;
    this.dialer.opened();
    this.state.clock.greeted();
    const hello = helloFor(this.state, this.options.presence, this.dialer.mayHoldHello);
    const { cache, calls, questions, resumable } = this.state;
    questions.askAgain();
    this.linkPatience = new LinkPatience(handshakeMs, calls.pending.length);
    this.frames = new FrameReader(
      this.state,
      resumable ? cache.offset : 0,
      this.dialer.node,
      hasMoved,
    );
    this.heardAt = this.acknowledgedAt = performance.now();
    this.send([{ tag: "Hello", value: hello }]);
  }

  private receive(data: unknown): void {
    const { frames } = this;
    const bytes = bytesOf(data);
    if (!frames || !bytes) {
      this.lose(broken("it sent text"));
      return;
    }
    let frame: Uint8Array | null;
    try {
      frame = this.parts.join(bytes);
      frame &&= this.unpacker.unpack(frame);
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
      this.lose(broken(error.message));
      return;
    }
    this.bytesReceived += bytes.length;
    this.hear(performance.now());
    if (frame) this.inTurn(frame.length, (deadline) => this.apply(frames, frame, deadline));
  }

  private hear(at: number): void {
    this.mover.heard();
    if (at <= this.heardAt) return;
    const isLate = at - this.heardAt > this.options.silenceMaxMs + this.linkPatience.ms;
    this.livePatience.heard(at, isLate);
    this.heardAt = at;
  }

  private inTurn(bytes: number, work: (deadline: number) => boolean): void {
    if (this.pacer) this.pacer.add(bytes, work);
    else work(Number.POSITIVE_INFINITY);
  }

  /** Returns false if part of the frame is left. */
  private apply(frames: FrameReader, frame: Uint8Array, deadline: number): boolean {
    let isDone: boolean;
    try {
      isDone = frames.read(frame, deadline);
    } catch (error) {
      if (error instanceof DecodeError) this.lose(broken(error.message));
      else if (error instanceof ConnectionError) this.lose(error);
      else {
        // The program's own table definition would throw again on the next connection.
        this.state.resumable = false;
        this.lose(Object.assign(incompatible(String(error)), { cause: error }));
      }
      return true;
    }
    this.heardAt = performance.now();
    this.uploads.answered(this.heardAt, this.state.calls.stream.settled);
    if (this.isLive) {
      this.dialer.live();
      this.hasAskedForToken = false;
      this.linkPatience.heard(this.heardAt, this.state.calls);
      if (frames.move)
        this.mover.tryToMove(frames.move, this.options.silenceMaxMs / 2 + this.linkPatience.ms);
      frames.move = null;
      if (frames.fallback) {
        this.mover.noteFallback(frames.fallback);
        frames.fallback = null;
        this.watch();
      }
    }
    this.flushSoon();
    return isDone;
  }

  /** Notices a silent node, and keeps up the client's own heartbeat. */
  private watch(secondLook = false): void {
    const { silenceMaxMs } = this.options;
    const phase = this.frames?.phase;
    // A Welcome takes a commit, which may have to wait for an election.
    const patience =
      phase === "live"
        ? this.livePatience.factor
        : this.dialer.patience * (phase === "greeting" ? 2 : 1);
    const now = performance.now();
    // Their sum could outlast the grace period.
    const addedMs = Math.max(
      this.linkPatience.ms,
      this.uploads.patienceMs(this.heardAt),
      this.mover.suspicion.patienceMs(silenceMaxMs),
    );
    const holdMs = phase === "greeting" && this.dialer.mayHoldHello ? wire.HELLO_HOLD_MS : 0;
    const left = this.heardAt + patience * silenceMaxMs + addedMs + holdMs - now;
    if (left <= 0 && secondLook) {
      this.dialer.timedOut();
      if (phase === "live") this.livePatience.fellSilent(now);
      this.lose(silent());
      return;
    }
    const isHeartbeatDue = now - this.sentAt >= wire.CLIENT_HEARTBEAT_MS;
    if (phase === "syncing" && isHeartbeatDue && !this.hasPausedTooLong) {
      // The rows may take long on a narrow link. The node has yet to repeat the outcomes.
      this.send([{ tag: "Acknowledge", value: 0 }]);
    } else if (phase === "live" && isHeartbeatDue) {
      if (this.dropIfOfNoUse()) return;
      const { calls } = this.state;
      this.sendLive(calls.kept.nextAcknowledgement(calls.pending.awaitsOutcome));
      this.acknowledgedAt = now;
    }
    const delay =
      left <= 0
        ? SECOND_LOOK_MS
        : Math.min(
            left,
            this.mover.suspectNode(now, this.heardAt) - now,
            silenceMaxMs,
            wire.CLIENT_HEARTBEAT_MS,
          );
    this.after(delay, () => this.watch(left <= 0));
  }

  /** Changes of queries go first, so that a call's rows reach a query that was made before it. */
  private flush(): void {
    const { subscriptions, calls, questions } = this.state;
    this.emptyStaleCache();
    if (calls.pending.hasOneToRefuse && calls.pending.limit !== 0) this.refuseHeld();
    if (!this.isLive || this.dropIfOfNoUse()) return;
    if (calls.pending.hasOneToRefuse) {
      this.refusalTimer ??= setTimeout(() => this.refuseHeld(), REFUSAL_DELAY_MS);
    }
    const messages = [];
    for (const source of calls.stream.isSwitching ? [] : [subscriptions, calls, questions]) {
      const next = () => source.next(subscriptions, this.pacer);
      for (let message = next(); message; message = next()) messages.push(message);
    }
    const hasRequest = messages.some(({ tag }) => tag === "Request");
    const now = performance.now();
    if (hasRequest) this.acknowledgedAt = now;
    else if (
      now - this.acknowledgedAt >=
      calls.kept.acknowledgementDelayMs(calls.pending.awaitsOutcome)
    ) {
      messages.push(...calls.kept.nextAcknowledgement(calls.pending.awaitsOutcome));
      this.acknowledgedAt = now;
    }
    this.sendLive(messages);
    if (hasRequest) this.linkPatience.called(this.sentAt, calls);
  }

  /** It waits until no connection brings more rows. */
  private emptyStaleCache(): void {
    if (!this.isCacheStale || this.frames) return;
    this.isCacheStale = false;
    emptyCache(this.state);
  }

  private refuseHeld(): void {
    const { calls } = this.state;
    clearTimeout(this.refusalTimer);
    this.refusalTimer = undefined;
    // A listener may make more calls, or end the connection.
    for (let left = calls.pending.length; left > 0 && this.isLive; left--) {
      const call = calls.nextRefused();
      if (!call) break;
      report(this.state, call);
    }
    // The listeners' new calls were held only because they came behind those.
    if (!this.isLive) return;
    calls.pending.numberHeld();
    this.flushSoon();
  }

  /**
   * After a long pause the node has dropped the connection, whatever frames are still to be read.
   * A call that was written into it would be in doubt for nothing.
   */
  private get hasPausedTooLong(): boolean {
    const pauseMs = Math.max(performance.now() - this.sentAt, Date.now() - this.sentOn);
    return pauseMs > CLIENT_SILENCE_MAX_MS;
  }

  private dropIfOfNoUse(): boolean {
    if (this.hasPausedTooLong) this.lose(closedBy({ tag: "Silent" }));
    else if (this.state.calls.mustLeaveNow) this.lose(closedBy({ tag: "Superseded" }));
    else if (this.state.calls.mustSwitchNow) this.lose(dropped());
    else return false;
    return true;
  }

  /** A `Ping` goes along if one is due. */
  private sendLive(messages: wire.ClientMessage[]): void {
    if (this.state.clock.asks(messages.length > 0)) messages.push({ tag: "Ping" });
    if (messages.length > 0) this.send(messages);
  }

  private send(messages: readonly wire.ClientMessage[]): void {
    const writer = new Writer();
    for (const message of messages) {
      const start = writer.length;
      wire.clientMessage.write(writer, message);
      if (message.tag === "Request") {
        this.uploads.sent(performance.now(), message.value.sequence, writer.length - start);
      }
      if (start > 0 && writer.length > wire.MESSAGE_BYTES_MAX) {
        writer.length = start;
        this.socket?.send(writer.finish());
        writer.length = 0;
        wire.clientMessage.write(writer, message);
      }
    }
    this.socket?.send(writer.finish());
    this.sentAt = performance.now();
    this.sentOn = Date.now();
  }

  private forgetConnection(): void {
    const { socket, frames } = this;
    this.socket = this.frames = null;
    this.mover.forgetNode();
    this.closing = false;
    if (frames) frames.abandoned = true;
    this.pacer?.clear();
    clearTimeout(this.refusalTimer);
    this.refusalTimer = undefined;
    this.state.calls.pending.setLimit(null);
    const { calls, subscriptions, schema } = this.state;
    subscriptions.noteCallsInDoubt(calls.pending.changesBeforeNewest, schema?.schema ?? null);
    subscriptions.disconnected();
    if (socket) hangUp(socket);
  }

  /** Ends the connection, and decides whether and where to try again. */
  private lose(cause: ConnectionError): void {
    const reason = this.closing ? closed() : cause;
    const { frames } = this;
    this.mover.giveUp();
    this.forgetConnection();

    const { node } = this.dialer;
    const isRefused = reason.close?.tag === "Unauthenticated";
    // A fresh token may expire before any node can be reached.
    this.hasAskedForToken &&= isRefused;
    if (isRefused && this.tryAnotherToken(reason, frames?.tokenSent)) {
      this.tellOfLoss(node, reason);
      return;
    }
    this.isCacheStale ||= reason.close?.tag === "OtherWorld";
    const recovery = recover(this.state, reason);
    if (this.stopReason) return;
    if (recovery === "stop") {
      this.stop(reason);
      return;
    }
    const delayMs = this.dialer.lost(recovery === "elsewhere");
    const givesWay = reason.close?.tag === "Superseded" && this.state.calls.stream.givesWay;
    this.after(givesWay ? this.dialer.delayMaxMs : delayMs, () => this.connect());
    this.tellOfLoss(node, reason);
  }

  private tellOfLoss(node: number, reason: ConnectionError): void {
    this.emptyStaleCache();
    if (!this.stopReason) this.state.events.emit("disconnected", { node, reason });
  }

  /** At the same node, so that a bad token is refused twice in a row. False if there is none. */
  private tryAnotherToken(refusal: ConnectionError, refused: string | undefined): boolean {
    const { freshToken } = this.options;
    if (this.state.token !== refused) this.after(0, () => this.connect());
    else if (freshToken && !this.hasAskedForToken) void this.askForToken(freshToken, refusal);
    else return false;
    return true;
  }

  private async askForToken(ask: () => string | Promise<string>, refusal: ConnectionError) {
    this.refusal = refusal;
    this.hasAskedForToken = true;
    clearTimeout(this.timer);
    const token = await new Promise<string>((resolve) => resolve(ask())).catch((error: unknown) => {
      refusal.cause = error;
    });
    if (this.refusal !== refusal) return;
    // An empty token would make the player a new guest.
    if (!token) {
      refusal.cause ??= new Error("`freshToken` gave no token");
      return this.stop(refusal);
    }
    this.stopWaitingForToken();
    this.setToken(token);
  }

  private stop(reason: ConnectionError): void {
    const { calls, subscriptions, questions, events } = this.state;
    clearTimeout(this.timer);
    this.stopReason = reason;
    this.refusal = null;
    for (const part of [calls, subscriptions, questions]) part.stop(reason);
    events.emit("stopped", reason);
    this.emptyStaleCache();
  }
}

function dropped(): ConnectionError {
  return new ConnectionError("dropped", "the program dropped the connection");
}

function silent(): ConnectionError {
  return new ConnectionError("silent", "the node did not answer in time");
}

function closed(): ConnectionError {
  return new ConnectionError("closed", "the client was closed");
}
