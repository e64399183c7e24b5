/**
 * The sizes and periods of a client's end of the path, with times in milliseconds. Each has the
 * value of its namesake in `crates/transport`, and `docs/internals/datagrams.md` is the specification.
 */

export const DATAGRAM_BYTES_MAX = 1200;
export const PIECE_BYTES_MAX = 1115;
export const PIECE_OVERHEAD_BYTES = 20;

/** Datagrams carry no more than a window beyond what was acknowledged, and no larger message. */
export const TO_CLIENT = { windowBytes: 32 << 10, messageBytesMax: 8 << 10 };
export const TO_NODE = { windowBytes: 16 << 10, messageBytesMax: 4 << 10 };
/** When each copy of a piece leaves alone, unless a later packet has taken it along. */
export const COPY_DELAYS = [0, 12, 60];
/** Messages that are closer together take each other's copies along. */
export const BUSY_GAP = 5;

/** A node acknowledges within this time. */
export const ACK_PERIOD = 200;
/** A client does so when no piece has come for this long. */
export const PAUSE = 150;
/** Until then, its acknowledgements that have no packet to ride in are this far apart. */
export const CLIENT_ACK_PERIOD = 1000;
/** How long the first after a quiet spell waits for such a packet. */
export const ACK_WAIT = 25;
/** Unanswered questions are twice as far apart each time, up to this. */
export const QUESTION_GAP_MAX = 250;
/** A client that has heard no datagram for this long acknowledges only in its probes. */
export const ACKS_END_AFTER = 2000;

/** Beyond two round trips and the wait for an acknowledgement, before datagrams are given up. */
export const PATIENCE = 350;
export const RELIABLE_AFTER_FULL_WINDOW = 1000;
export const KEPT_AFTER_FAILURE = 3000;
/** Routers and proxies forget a connection that is idle. */
export const RELIABLE_IDLE_MAX = 20_000;

/** A node sends something more often than this, so the silence means trouble. */
export const SILENCE_MAX = 600;
export const PROBE_GAP_FIRST = 100;
export const PROBE_GAP_MAX = 10_000;

/** Between questions for a sign of life by WebSocket, and how many may go without one. */
export const QUESTION_GAP = 500;
export const MISSES_MAX = 8;
