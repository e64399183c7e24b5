/** A WebTransport session that carries datagrams, and a new one whenever that may help. */

/** Whatever a client sends is answered sooner. QUIC itself would wait for half a minute. */
const SILENCE_MAX_MS = 3000;
/** Between attempts. Each that fails leaves a line in the browser's console. */
const DIAL_GAP_FIRST_MS = 1000;
const DIAL_GAP_MAX_MS = 60_000;
/** The gaps start over only after this, since a node forgets a jam with each new tunnel. */
const LASTED_MS = 30_000;
/** For a page that is busy. The default of 1 would drop all but the last. */
const DATAGRAMS_QUEUED_MAX = 512;
/** By then, an older one has been sent again. */
const DATAGRAM_AGE_MAX_MS = 200;

export interface TunnelListener {
  opened(): void;
  received(datagram: Uint8Array): void;
}

export class Tunnel {
  private readonly url: string;
  private transport: WebTransport | null = null;
  private writer: WritableStreamDefaultWriter | null = null;
  private unansweredSince = Infinity;
  private dialAt = 0;
  private dialGapMs = DIAL_GAP_FIRST_MS;

  /** It goes to the WebSocket's host and port, and takes certificates with those SHA-256 hashes. */
  constructor(
    socketUrl: string,
    private readonly hashes: readonly Uint8Array<ArrayBuffer>[],
    private readonly listener: TunnelListener,
  ) {
    const { protocol, hostname, port } = new URL(socketUrl);
    // Chromium tries only a name's first address. For this name that is IPv6, and a node's default is not.
    const host = hostname === "localhost" ? "127.0.0.1" : hostname;
    this.url = `https://${host}:${port || (protocol === "wss:" ? 443 : 80)}/`;
  }

  /** The datagram is dropped unless a session is open. Only sending makes one. */
  send(datagram: Uint8Array): void {
    const now = performance.now();
    if (now - this.unansweredSince > SILENCE_MAX_MS) this.close();
    if (this.writer) {
      this.unansweredSince = Math.min(this.unansweredSince, now);
      this.writer.write(datagram).catch(ignore);
    } else if (!this.transport && now >= this.dialAt) {
      this.dialAt = now + this.dialGapMs;
      this.dialGapMs = Math.min(2 * this.dialGapMs, DIAL_GAP_MAX_MS);
      // Whether a policy, a firewall or a proxy is the cause, the WebSocket carries on.
      this.run().catch(ignore);
    }
  }

  close(): void {
    const { transport } = this;
    this.transport = this.writer = null;
    this.unansweredSince = Infinity;
    transport?.close();
  }

  private async run(): Promise<void> {
    const transport = new WebTransport(this.url, {
      serverCertificateHashes: this.hashes.map((value) => ({ algorithm: "sha-256", value })),
    });
    this.transport = transport;
    transport.closed.catch(ignore);
    try {
      await transport.ready;
      if (this.transport !== transport) return;
      const { datagrams } = transport;
      Object.assign(datagrams, {
        // The older and the newer name of one limit.
        incomingHighWaterMark: DATAGRAMS_QUEUED_MAX,
        incomingMaxBufferedDatagrams: DATAGRAMS_QUEUED_MAX,
        outgoingMaxAge: DATAGRAM_AGE_MAX_MS,
      });
      const reader = datagrams.readable.getReader();
      this.writer = datagrams.writable.getWriter();
      const lastsAt = performance.now() + LASTED_MS;
      this.listener.opened();
      for (;;) {
        const { value } = await reader.read();
        if (!value || this.transport !== transport) return;
        this.unansweredSince = Infinity;
        if (performance.now() > lastsAt) this.dialGapMs = DIAL_GAP_FIRST_MS;
        // An error of the listener's must be reported, and is none of the tunnel's.
        queueMicrotask(() => this.listener.received(value));
      }
    } finally {
      if (this.transport === transport) this.close();
    }
  }
}

function ignore(): void {}
