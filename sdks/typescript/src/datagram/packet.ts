/** The plain text of a datagram: a byte of flags, and then the parts that they announce. */

import { badInteger, Reader, Writer } from "../binary.js";

const ACK = 1;
const CHALLENGE = 2;
const RESPONSE = 4;
const PIECE = 8;
const WANTS_ACK = 16;
const TIMED = 32;
const PROBE = 64;
const TIMING = 128;

export const GAPS_MAX = 4;
const CHALLENGE_BYTES = 8;

export type Range = readonly [start: number, end: number];

/** A position in the stream, and the bytes from there on. */
export interface Piece {
  readonly position: number;
  readonly bytes: Uint8Array;
}

export interface Ack {
  /** Every byte of the stream before this has come. */
  readonly position: number;
  /** The low bits of the count of packets that have not come. */
  readonly packetsMissing: number;
  /** What is missing before bytes that have come, counted from `position`. */
  readonly gaps: readonly Range[];
}

export interface Packet {
  ack?: Ack;
  /** Answers the latest timed packet: the low bits of its number, and how long ago it came. */
  timing?: readonly [number: number, heldMs: number];
  challenge?: Uint8Array;
  response?: Uint8Array;
  piece?: Piece;
  wantsAck?: boolean;
  isTimed?: boolean;
  /** Asks for a challenge. It is padded to full size, which proves that such packets pass. */
  isProbe?: boolean;
}

/** A client never challenges. */
export function writePacket(packet: Omit<Packet, "challenge">): Uint8Array {
  const { ack, timing, response, piece } = packet;
  const writer = new Writer();
  writer.byte(
    (ack ? ACK : 0) |
      (timing ? TIMING : 0) |
      (response ? RESPONSE : 0) |
      (piece ? PIECE : 0) |
      (packet.wantsAck ? WANTS_ACK : 0) |
      (packet.isTimed ? TIMED : 0) |
      (packet.isProbe ? PROBE : 0),
  );
  const numbers = ack
    ? [ack.position, ack.packetsMissing, ack.gaps.length, ...ack.gaps.flat()]
    : [];
  for (const number of [...numbers, ...(timing ?? [])]) writer.number(number);
  if (response) writer.raw(response);
  if (piece) writePiece(piece, writer);
  return writer.finish();
}

/** Whatever follows the parts of a packet without a piece is padding. */
export function readPacket(text: Uint8Array): Packet {
  const reader = new Reader(text);
  const flags = reader.byte();
  const packet: Packet = { wantsAck: !!(flags & WANTS_ACK), isTimed: !!(flags & TIMED) };
  if (flags & ACK) packet.ack = readAck(reader);
  if (flags & TIMING) packet.timing = readPair(reader);
  if (flags & CHALLENGE) packet.challenge = reader.take(CHALLENGE_BYTES);
  if (flags & RESPONSE) packet.response = reader.take(CHALLENGE_BYTES);
  if (flags & PIECE) packet.piece = readPiece(reader);
  return packet;
}

function readAck(reader: Reader): Ack {
  const [position, packetsMissing, length] = [reader.number(), read16(reader), reader.byte()];
  if (length > GAPS_MAX) throw badInteger();
  return { position, packetsMissing, gaps: Array.from({ length }, () => readPair(reader)) };
}

function readPair(reader: Reader): [number, number] {
  return [read16(reader), read16(reader)];
}

function read16(reader: Reader): number {
  const value = reader.number();
  if (value > 0xffff) throw badInteger();
  return value;
}

/** A piece takes the rest of its packet, or a whole WebSocket message. */
export function readPiece(reader: Reader): Piece {
  return { position: reader.number(), bytes: reader.take(reader.left) };
}

export function writePiece({ position, bytes }: Piece, writer = new Writer()): Writer {
  writer.number(position);
  writer.raw(bytes);
  return writer;
}
