/** What a client tells its program. */

import type { Reader } from "./binary.js";
import type { Changes } from "./cache.js";
import type { Finished } from "./calls/request.js";
import type { ConnectionError, QueryError } from "./errors.js";
import type { Schema } from "./protocol.js";

/** One whole step of the cache, which already shows all of it. */
export class Update {
  /** Set if this is the client's own call, unless it is replayed after a reconnect. */
  call: Finished | null = null;
  /**
   * Set on a snapshot that may not have all the events since the last update, as after a long time
   * away. Also set when a query on events takes effect after a lost connection, and a call that was
   * made after it may have run already.
   */
  lacksEvents = false;
  readonly #frame: Uint8Array;
  readonly #tagStart: number;
  readonly #tagEnd: number;

  constructor(
    /** A snapshot's changes are its difference from what the cache held. */
    readonly cause: "transaction" | "snapshot" | "queries",
    readonly offset: number,
    /** When the transaction ran, or the world's time at the offset. It counts as `Date.now()` does. */
    readonly timeMs: number,
    readonly changes: Changes,
    reader: Reader,
    tagLength: number,
  ) {
    this.#frame = reader.bytes;
    this.#tagStart = reader.skip(tagLength);
    this.#tagEnd = reader.position;
  }

  /** What the game's logic attached to the transaction. Made on demand, as few programs read it. */
  get tag(): Uint8Array {
    return this.#frame.subarray(this.#tagStart, this.#tagEnd);
  }
}

export interface Events {
  update: Update;
  /** Comes once for every call, in the order of the calls, and never before the call's changes. */
  finished: Finished;
  /** A node has welcomed the client. `resumed` or a snapshot follows. */
  connected: { readonly node: number };
  /** The cache stands, and the transactions that it missed follow. */
  resumed: undefined;
  /** The cache's offset moved on, with no change to its rows. */
  progress: number;
  schema: Schema;
  /** A standing query cannot be served for now, and the cache has dropped its rows. */
  queryDropped: QueryError;
  /** The id of a query that can be served again. The cache has its rows. */
  queryRestored: number;
  /** A connection, or an attempt at one, has ended. The client tries again by itself. */
  disconnected: { readonly node: number; readonly reason: ConnectionError };
  /** The client has stopped for good, unless it is told to reconnect. */
  stopped: ConnectionError;
  /**
   * Something that can be read from the client may have changed. It can come in the middle of the
   * change, so read in a microtask. Unlike `finished`, it takes no outcome.
   */
  stateChanged: undefined;
}

export type Listener<K extends keyof Events> = (event: Events[K]) => void;

export class Emitter {
  private readonly listeners: { [K in keyof Events]?: readonly Listener<never>[] } = {};

  on<K extends keyof Events>(name: K, listener: Listener<K>): () => void {
    // A function of its own, since the same listener may be added twice and removed once.
    const added: Listener<K> = (event) => listener(event);
    this.listeners[name] = [...(this.listeners[name] ?? []), added];
    return () => {
      const all = this.listeners;
      all[name] = (all[name] ?? []).filter((other) => other !== added);
    };
  }

  has(name: keyof Events): boolean {
    return Boolean(this.listeners[name]?.length);
  }

  /** A listener's exception is thrown again later, so that it cannot leave a frame half read. */
  emit<K extends keyof Events>(name: K, event: Events[K]): void {
    if (name !== "stateChanged" && this.has("stateChanged")) this.emit("stateChanged", undefined);
    for (const listener of this.listeners[name] ?? []) {
      try {
        (listener as Listener<K>)(event);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }
}
