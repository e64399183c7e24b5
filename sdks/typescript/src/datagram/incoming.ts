/** Puts pieces together, and hands over each message once all before it have come. */

import { DecodeError, Reader } from "../binary.js";
import { GAPS_MAX, type Piece, type Range } from "./packet.js";
import { TO_CLIENT } from "./policy.js";

/** Further pieces that touch no other are dropped, and so sent again. */
const ISLANDS_MAX = 16;
/** Of a message's length. */
const LENGTH_BYTES_MAX = 10;
const NOTHING: Uint8Array = new Uint8Array();

export class Incoming {
  /** Every byte before this has come. */
  position = 0;
  /** What has come early, in order and apart. */
  islands: Piece[] = [];
  /** The start of a message, up to `position`. */
  private unfinished = NOTHING;

  /** Counted from `position`. */
  get gaps(): Range[] {
    return this.islands.slice(0, GAPS_MAX).map((island, at) => {
      const before = this.islands[at - 1];
      return [before ? endOf(before) - this.position : 0, island.position - this.position];
    });
  }

  /** Returns the messages that the piece completes. Nothing writes to their bytes again. */
  take(piece: Piece): Uint8Array[] {
    if (piece.bytes.length === 0 || endOf(piece) <= this.position) return [];
    const isEarly = piece.position > this.position;
    if (isEarly && endOf(piece) - this.position > TO_CLIENT.windowBytes) return [];
    const { islands } = this;
    const before = islands.filter((island) => endOf(island) < piece.position);
    const after = islands.filter((island) => island.position > endOf(piece));
    if (isEarly && before.length + after.length === ISLANDS_MAX) return [];
    const whole = islands.slice(before.length, islands.length - after.length).reduce(join, piece);
    this.islands = isEarly ? [...before, whole, ...after] : after;
    if (isEarly) return [];
    const bytes = concat(this.unfinished, whole.bytes.subarray(this.position - whole.position));
    this.position = endOf(whole);
    return this.split(bytes);
  }

  private split(bytes: Uint8Array): Uint8Array[] {
    const messages = [];
    const reader = new Reader(bytes);
    let start = 0;
    // A length ends with the first byte below 128.
    while (bytes.subarray(start, start + LENGTH_BYTES_MAX).some((byte) => byte < 0x80)) {
      const length = reader.number();
      if (length > reader.left) break;
      messages.push(reader.take(length));
      start = reader.position;
    }
    // Only datagrams part a message, and they carry no large ones.
    if (bytes.length - start >= TO_CLIENT.messageBytesMax + LENGTH_BYTES_MAX) {
      throw new DecodeError("a message that came in parts is too large");
    }
    this.unfinished = start === bytes.length ? NOTHING : bytes.slice(start);
    return messages;
  }
}

function endOf({ position, bytes }: Piece): number {
  return position + bytes.length;
}

/** The two must touch or overlap. */
function join(a: Piece, b: Piece): Piece {
  const [first, second] = a.position <= b.position ? [a, b] : [b, a];
  const rest = second.bytes.subarray(endOf(first) - second.position);
  return { position: first.position, bytes: concat(first.bytes, rest) };
}

export function concat(first: Uint8Array, second: Uint8Array): Uint8Array {
  if (first.length === 0) return second;
  const both = new Uint8Array(first.length + second.length);
  both.set(first);
  both.set(second, first.length);
  return both;
}
