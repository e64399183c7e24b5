/** The bytes that may have to be sent again, and the copies that each piece is still owed. */

import { concat } from "./incoming.js";
import type { Piece, Range } from "./packet.js";
import { COPY_DELAYS, PIECE_BYTES_MAX } from "./policy.js";

/** How often a byte may be asked for again, on average. What is not used is saved up to a limit. */
const REPEATS_PER_BYTE = 4;
const REPEAT_BYTES_MAX = 128 << 10;

interface Flight {
  readonly start: number;
  readonly end: number;
  readonly sentAt: number;
  /** When each copy that it is still owed leaves alone. */
  readonly copiesDue: number[];
}

export class Outgoing {
  /** All before this was acknowledged, or given to the WebSocket. */
  keptFrom = 0;
  acknowledged = 0;
  private kept: Uint8Array = new Uint8Array();
  /** The pieces that left in datagrams and are not acknowledged, in order and without a gap. */
  private flights: Flight[] = [];
  /** How much the node may still have sent again. */
  private repeatBytes = 0;

  get end(): number {
    return this.keptFrom + this.kept.length;
  }

  /** When the oldest piece that may be lost was sent. */
  get oldestFlight(): number {
    return this.flights[0]?.sentAt ?? Infinity;
  }

  get nextCopyDue(): number {
    return this.flights.reduce((due, flight) => Math.min(due, copyDue(flight)), Infinity);
  }

  piece([start, end]: Range): Piece {
    return {
      position: start,
      bytes: this.kept.subarray(start - this.keptFrom, end - this.keptFrom),
    };
  }

  push(bytes: Uint8Array): Range {
    this.kept = concat(this.kept, bytes);
    this.repeatBytes = Math.min(
      this.repeatBytes + REPEATS_PER_BYTE * bytes.length,
      REPEAT_BYTES_MAX,
    );
    return [this.end - bytes.length, this.end];
  }

  /** Counts a repeat that the node has caused. */
  mayRepeat([start, end]: Range): boolean {
    const left = this.repeatBytes - (end - start);
    this.repeatBytes = Math.max(left, 0);
    return left >= 0;
  }

  /** Forgets all that is kept, and passes over `count` further bytes. No flight may be left. */
  skip(count: number): void {
    this.keptFrom = this.end + count;
    this.kept = new Uint8Array();
  }

  acknowledge(position: number): void {
    this.acknowledged = Math.max(this.acknowledged, position);
    this.flights = this.flights.filter((flight) => flight.end > position);
    // A flight that has come in part is kept whole, so that it can be copied as it is.
    const from = Math.min(this.flights[0]?.start ?? position, position);
    if (from <= this.keptFrom) return;
    this.kept = this.kept.subarray(from - this.keptFrom);
    this.keptFrom = from;
  }

  /** Gives up on the datagrams under way, and returns what they hold. */
  abandonFlights(): Range | undefined {
    const [first, last] = [this.flights[0], this.flights.at(-1)];
    this.flights = [];
    return first && last && [first.start, last.end];
  }

  /** Notes that the piece leaves now. Returns it with the copies that fit before it. */
  launch(now: number, [start, end]: Range, hasCopies: boolean): Range {
    let from = start;
    for (let at = this.flights.length - 1; at >= 0; at--) {
      const flight = this.flights[at] as Flight;
      if (!takesCopy(flight, end - flight.start)) break;
      from = flight.start;
    }
    const copiesDue = hasCopies ? COPY_DELAYS.map((delay) => now + delay) : [];
    this.flights.push({ start, end, sentAt: now, copiesDue });
    return [from, end];
  }

  /** A copy that is due to leave alone, with the later ones that fit behind it. */
  takeDueCopy(now: number): Range | undefined {
    const first = this.flights.findIndex((flight) => copyDue(flight) <= now);
    const start = this.flights[first]?.start;
    if (start === undefined) return;
    let end = start;
    for (const flight of this.flights.slice(first)) {
      if (!takesCopy(flight, flight.end - start)) break;
      end = flight.end;
    }
    return [start, end];
  }
}

function copyDue(flight: Flight): number {
  return flight.copiesDue[0] ?? Infinity;
}

/** Counts a copy as sent, if one is owed and a piece of that many bytes fits a datagram. */
function takesCopy(flight: Flight, pieceBytes: number): boolean {
  return pieceBytes <= PIECE_BYTES_MAX && flight.copiesDue.shift() !== undefined;
}
