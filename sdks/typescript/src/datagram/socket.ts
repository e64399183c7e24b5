/** A browser's WebSocket with datagrams beside it, which a session sees as one socket. */

import { DecodeError, Reader } from "../binary.js";
import type { Socket } from "../socket.js";
import { Path } from "./path.js";
import { Tunnel } from "./tunnel.js";

/** Not a subprotocol, since a browser fails to connect if a proxy drops that. */
const QUERY = "webtransport=1";
/** Starts the node's first message if it agrees. No frame starts so. */
const KEYS_MARK = [0x80, 0];
const HASH_BYTES = 32;

export function openBrowserSocket(url: string, wantsDatagrams: boolean): Socket {
  // A page that is not a secure context has none either.
  const hasDatagrams = wantsDatagrams && typeof WebTransport !== "undefined";
  return hasDatagrams ? new DatagramSocket(url) : new WebSocket(url);
}

class DatagramSocket implements Socket {
  binaryType = "arraybuffer";
  private readonly webSocket: WebSocket;
  private readonly listeners = new Map<string, (event: never) => void>();
  private readonly ending = new AbortController();
  private path: Path | null = null;
  private tunnel: Tunnel | null = null;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private timerDue = Infinity;

  constructor(url: string) {
    const webSocket = new WebSocket(`${url}&${QUERY}`);
    const { signal } = this.ending;
    this.webSocket = webSocket;
    webSocket.binaryType = "arraybuffer";
    let isPlain: boolean | undefined;
    webSocket.onopen = () => this.emit("open", {});
    webSocket.onmessage = ({ data }) => {
      if (typeof data === "string") return this.emit("message", { data });
      const bytes = new Uint8Array(data as ArrayBuffer);
      isPlain ??= KEYS_MARK.some((byte, at) => bytes[at] !== byte);
      if (isPlain) return this.emit("message", { data });
      this.take((now) =>
        this.path ? this.path.receiveReliable(now, bytes) : this.start(now, url, bytes),
      );
    };
    webSocket.onerror = (event) => this.emit("error", event);
    webSocket.onclose = (event) => this.emit("close", event);
    globalThis.document?.addEventListener("visibilitychange", () => this.finishIfHidden(), {
      signal,
    });
  }

  get usesDatagrams(): boolean {
    return this.path?.usesDatagrams ?? false;
  }

  /** Each event has one listener. */
  addEventListener(name: string, listener: (event: never) => void): void {
    this.listeners.set(name, listener);
  }

  /** A session sends only its Hello before it hears the node, and the node takes that as it is. */
  send(data: Uint8Array<ArrayBuffer>): void {
    if (this.path) this.path.send(performance.now(), data);
    else this.webSocket.send(data);
    this.poll();
    this.finishIfHidden();
  }

  close(): void {
    this.path?.finish(performance.now());
    this.ending.abort();
    clearTimeout(this.timer);
    this.tunnel?.close();
    this.webSocket.close();
  }

  /** The node's first message has the keys, the hashes of two certificates, and perhaps an address. */
  private start(now: number, url: string, message: Uint8Array): [] {
    const reader = new Reader(message.subarray(KEYS_MARK.length));
    const path = new Path(now, reader, {
      sendDatagram: (datagram) => this.tunnel?.send(datagram),
      sendReliably: (piece) => this.webSocket.send(piece),
    });
    const hashes = [reader.take(HASH_BYTES).slice(), reader.take(HASH_BYTES).slice()];
    this.path = path;
    this.tunnel = new Tunnel(reader.left ? `wss://${readAddress(reader)}` : url, hashes, {
      opened: () => {
        path.probeAfresh();
        this.poll();
      },
      received: (datagram) => this.take((now) => path.receiveDatagram(now, datagram)),
    });
    return [];
  }

  private take(receive: (now: number) => Uint8Array[]): void {
    if (this.ending.signal.aborted) return;
    let messages: Uint8Array[];
    try {
      messages = receive(performance.now());
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
      this.emit("error", { message: `the node broke the datagram format: ${error.message}` });
      return;
    }
    this.poll();
    for (const data of messages) this.emit("message", { data });
    if (this.path?.hasWebSocketDied) {
      this.emit("error", { message: "the WebSocket has died, though datagrams still pass" });
    }
  }

  private poll(): void {
    const { path } = this;
    const now = performance.now();
    if (!path || this.ending.signal.aborted) return;
    if (path.nextWake <= now) path.poll(now);
    // A timer that comes early costs less than setting one for each datagram.
    const due = path.nextWake;
    if (due >= this.timerDue) return;
    clearTimeout(this.timer);
    this.timerDue = due;
    this.timer = setTimeout(
      () => {
        this.timerDue = Infinity;
        this.poll();
      },
      Math.ceil(due - now),
    );
  }

  /** A hidden page's timers are late, and it may be closing. TCP repeats without them. */
  private finishIfHidden(): void {
    if (globalThis.document?.hidden) this.path?.finish(performance.now());
  }

  private emit(name: string, event: object): void {
    this.listeners.get(name)?.(event as never);
  }
}

/** An IPv6 address, to which one of IPv4 is mapped, and a port. */
function readAddress(reader: Reader): string {
  const words = Array.from({ length: 9 }, () => reader.byte() * 256 + reader.byte());
  const port = words.pop();
  const ipv6 = words.map((word) => word.toString(16)).join(":");
  const ipv4 = words.slice(6).map((word) => `${word >> 8}.${word & 255}`);
  return `${ipv6.startsWith("0:0:0:0:0:ffff:") ? ipv4.join(".") : `[${ipv6}]`}:${port}`;
}
