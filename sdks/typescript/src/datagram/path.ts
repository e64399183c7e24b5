/**
 * A client's end of the path: chooses the carrier for each message, and acts on what comes back.
 *
 * It does no I/O, and sends byte for byte what the Rust client does. Times are in milliseconds,
 * and `Infinity` means never. Input that no honest node sends throws a `DecodeError`.
 */

import { DecodeError, Reader, Writer } from "../binary.js";
import { Incoming } from "./incoming.js";
import { Outgoing } from "./outgoing.js";
import {
  type Ack,
  type Packet,
  type Piece,
  type Range,
  readPacket,
  readPiece,
  writePacket,
  writePiece,
} from "./packet.js";
import * as policy from "./policy.js";
import { LinkQuality } from "./quality.js";
import { Opener, Sealer } from "./seal.js";

const PATH_ID_BYTES = 4;
const KEY_BYTES = 32;

export interface Carriers {
  /** Sends it, or drops it. */
  sendDatagram(datagram: Uint8Array<ArrayBuffer>): void;
  /** One WebSocket message, which must arrive unless the connection ends. */
  sendReliably(message: Uint8Array<ArrayBuffer>): void;
}

/** After every input, and at `nextWake`, call `poll`. */
export class Path {
  /** Whether this end's small messages go by datagram now. */
  usesDatagrams = false;
  private readonly sealer: Sealer;
  private readonly opener: Opener;
  private readonly outgoing = new Outgoing();
  private readonly incoming = new Incoming();
  private readonly quality = new LinkQuality();
  /** Set when the route opens, until all that is kept has been sent by it. */
  private mustRelaunch = false;
  private lastMessageAt = 0;
  /** No copy leaves alone before this, since another message is likely to take it along. */
  private copiesAfter = 0;
  private lastReliableAt: number;
  /** After the window was full, the WebSocket carries everything until then. */
  private reliableUntil = 0;
  /** After a failure, what goes by the WebSocket is also kept until then, in case that is dead. */
  private keepsUntil = 0;
  /** When the node last said that it waits for the WebSocket, which no datagram can hasten. */
  private heldUpAt = 0;
  /** When it was last asked for an acknowledgement. */
  private askedAt = 0;
  /** The gaps that it has reported and that are still to be filled. */
  private gaps: Range[] = [];
  /** Gaps before this position were filled at that time. */
  private repaired = { until: 0, at: 0 };
  private readonly acks = { due: Infinity, sentAt: 0, position: 0, gapSince: Infinity };
  /** When an acknowledgement leaves if no further piece comes. */
  private pauseAt = Infinity;
  /** The timed packet to answer. */
  private timed: { number: number; at: number } | null = null;
  /** `onlyAt` is set if just one has left since the last answer, and so can be timed. */
  private probes = { due: 0, gap: policy.PROBE_GAP_FIRST, onlyAt: null as number | null };
  private heardAt = -Infinity;
  /** The challenge to echo. */
  private response: Uint8Array | undefined;
  /** `misses` counts the questions that were answered by datagram alone. */
  private readonly check = { askedAt: 0, isAsking: false, misses: 0 };

  /** Reads the path's ID and keys from the node's first message. */
  constructor(
    now: number,
    keys: Reader,
    private readonly carriers: Carriers,
  ) {
    this.sealer = new Sealer(keys.take(PATH_ID_BYTES), keys.take(KEY_BYTES));
    this.opener = new Opener(keys.take(KEY_BYTES));
    this.lastReliableAt = now;
  }

  /** If so, the connection must end. */
  get hasWebSocketDied(): boolean {
    return this.check.misses >= policy.MISSES_MAX;
  }

  /** When `poll` has more to do. It may be in the past. */
  get nextWake(): number {
    if (this.response || this.mustRelaunch || (this.usesDatagrams && this.gaps.length > 0))
      return 0;
    const copy = Math.max(this.outgoing.nextCopyDue, this.copiesAfter);
    const { probes, acks, questionDue, failureDue, checkDue } = this;
    return Math.min(probes.due, copy, acks.due, this.pauseAt, questionDue, failureDue, checkDue);
  }

  /** There is a new carrier for datagrams, so the probes start over. */
  probeAfresh(): void {
    this.probes = { due: 0, gap: policy.PROBE_GAP_FIRST, onlyAt: null };
  }

  send(now: number, message: Uint8Array): void {
    if (this.mustRelaunch) this.relaunch(now);
    const { outgoing } = this;
    const isBusy = now - this.lastMessageAt < policy.BUSY_GAP;
    this.lastMessageAt = now;
    const isSmall = message.length <= policy.TO_NODE.messageBytesMax;
    const room = policy.TO_NODE.windowBytes - (outgoing.end - outgoing.acknowledged);
    const fits = message.length + policy.PIECE_OVERHEAD_BYTES <= room;
    const writer = new Writer();
    writer.number(message.length);
    writer.raw(message);
    const bytes = writer.finish();
    if (this.usesDatagrams && isSmall && fits && now >= this.reliableUntil) {
      this.launch(now, outgoing.push(bytes));
      if (isBusy) this.copiesAfter = now + policy.BUSY_GAP;
      if (now - this.lastReliableAt > policy.RELIABLE_IDLE_MAX) this.resendReliably(now, this.kept);
      return;
    }
    if (isSmall && !fits && outgoing.oldestFlight < Infinity) {
      this.reliableUntil = now + policy.RELIABLE_AFTER_FULL_WINDOW;
    }
    this.finish(now);
    if (!this.awaitsWebSocket) this.check.askedAt = now;
    this.sendReliably(now, { position: outgoing.end, bytes });
    if (!this.usesDatagrams && isSmall && fits && now < this.keepsUntil) outgoing.push(bytes);
    else outgoing.skip(bytes.length);
  }

  /** Gives the WebSocket all that a datagram may have lost. Call it before that is closed. */
  finish(now: number): void {
    const range = this.mustRelaunch ? this.kept : this.outgoing.abandonFlights();
    this.mustRelaunch = false;
    if (range) this.resendReliably(now, range);
  }

  poll(now: number): void {
    this.tendRoute(now);
    if (this.mustRelaunch) this.relaunch(now);
    if (this.failureDue <= now) this.fail(now);
    if (this.usesDatagrams) this.repair(now);
    if (this.checkDue <= now) {
      this.check.askedAt = now;
      this.check.isAsking = true;
      this.sendPiece(now, [this.outgoing.end, this.outgoing.end], true);
    }
    while (now >= this.copiesAfter) {
      const copy = this.outgoing.takeDueCopy(now);
      if (!copy) break;
      this.sendPiece(now, copy);
    }
    if (this.questionDue <= now) {
      this.askedAt = now;
      const [start, end] = this.kept;
      this.sendPiece(now, [Math.max(start, end - policy.PIECE_BYTES_MAX), end], true);
    }
    if (Math.min(this.acks.due, this.pauseAt) > now) return;
    this.pauseAt = Infinity;
    if (now - this.heardAt < policy.ACKS_END_AFTER) this.sendPacket(now, {});
    else [this.acks.due, this.acks.position] = [Infinity, this.incoming.position];
  }

  /** One WebSocket message has come. Returns the node's messages that it completes. */
  receiveReliable(now: number, message: Uint8Array): Uint8Array[] {
    const piece = readPiece(new Reader(message));
    if (piece.position > this.incoming.position) {
      throw new DecodeError("a piece on the WebSocket leaves a gap");
    }
    this.check.misses = 0;
    return this.takePiece(now, piece);
  }

  /** Likewise. It is decrypted in place, and changes nothing unless it is genuine and new. */
  receiveDatagram(now: number, datagram: Uint8Array): Uint8Array[] {
    const opened = this.opener.open(datagram);
    if (!opened) return [];
    const packet = readPacket(opened.text);
    if (packet.ack) this.takeAck(now, packet.ack, opened.isNewest);
    if (packet.timing) this.quality.hearTiming(now, ...packet.timing);
    this.followRoute(now, packet.challenge);
    if (packet.isTimed) this.timed = { number: opened.number & 0xffff, at: now };
    if (packet.wantsAck) this.acks.due = now;
    return packet.piece ? this.takePiece(now, packet.piece) : [];
  }

  private get kept(): Range {
    return [this.outgoing.keptFrom, this.outgoing.end];
  }

  /** Whether some bytes that only the WebSocket has are not known to have arrived. */
  private get awaitsWebSocket(): boolean {
    return this.outgoing.acknowledged < this.outgoing.keptFrom;
  }

  /** Since when an acknowledgement has been owed. */
  private get unansweredSince(): number {
    return Math.max(this.outgoing.oldestFlight, this.heldUpAt) + policy.ACK_PERIOD;
  }

  /** When to send the stream's end again and ask what has come. */
  private get questionDue(): number {
    const since = this.unansweredSince;
    const inVain = Math.min(this.askedAt - since, policy.QUESTION_GAP_MAX);
    return Math.max(since, this.askedAt) + Math.max(wholeMicros(this.quality.answerTime), inVain);
  }

  private get failureDue(): number {
    return this.unansweredSince + policy.PATIENCE + wholeMicros(2 * this.quality.roundTripUnjammed);
  }

  /** When to ask by datagram for a sign of life by WebSocket, which may have died in silence. */
  private get checkDue(): number {
    if (!this.usesDatagrams || !this.awaitsWebSocket) return Infinity;
    return this.check.askedAt + policy.QUESTION_GAP + wholeMicros(this.quality.roundTrip);
  }

  private followRoute(now: number, challenge: Uint8Array | undefined): void {
    const { probes } = this;
    this.heardAt = now;
    // A challenge alone does not show that the node will send datagrams, so the probes go on
    // slowing down until it does.
    if (!challenge) {
      if (!this.usesDatagrams) return;
      [probes.due, probes.gap] = [now + policy.SILENCE_MAX, policy.PROBE_GAP_FIRST];
      return;
    }
    this.response = challenge;
    this.mustRelaunch ||= !this.usesDatagrams;
    this.usesDatagrams = true;
    if (probes.onlyAt !== null) this.quality.hearRoundTrip(now, now - probes.onlyAt);
    probes.onlyAt = null;
  }

  private takeAck(now: number, { position, packetsMissing, gaps }: Ack, isNewest: boolean): void {
    const { outgoing, check } = this;
    if (position > outgoing.end)
      throw new DecodeError("it acknowledged bytes that were never sent");
    outgoing.acknowledge(position);
    check.misses = this.awaitsWebSocket ? check.misses + Number(check.isAsking) : 0;
    check.isAsking = false;
    if (!isNewest) return;
    this.quality.hearMissing(packetsMissing, this.sealer.number);
    if (position < outgoing.keptFrom) this.heldUpAt = now;
    this.gaps = gaps.map(([start, end]) => [position + start, position + end]);
  }

  private takePiece(now: number, piece: Piece): Uint8Array[] {
    const { incoming, acks } = this;
    const [positionBefore, islandsBefore] = [incoming.position, incoming.islands.length];
    const messages = incoming.take(piece);
    const { position, islands } = incoming;
    acks.gapSince = islands.length > 0 ? Math.min(acks.gapSince, now) : Infinity;
    if (position > positionBefore) this.pauseAt = now + policy.PAUSE;
    const hasMuch = position - acks.position >= policy.TO_CLIENT.windowBytes / 4;
    if (islands.length > islandsBefore || hasMuch) {
      acks.due = Math.min(acks.due, now);
    } else if (position > positionBefore) {
      const due = Math.max(acks.sentAt + policy.CLIENT_ACK_PERIOD, now + policy.ACK_WAIT);
      acks.due = Math.min(acks.due, due);
    }
    return messages;
  }

  private tendRoute(now: number): void {
    const { probes, response } = this;
    this.response = undefined;
    if (response) {
      // Twice, since the node waits for it before it uses datagrams at all.
      for (let count = 0; count < 2; count++) this.sendPacket(now, { response });
    } else if (probes.due <= now) {
      probes.onlyAt = probes.gap === policy.PROBE_GAP_FIRST ? now : null;
      probes.due = now + probes.gap;
      probes.gap = Math.min(2 * probes.gap, policy.PROBE_GAP_MAX);
      // An empty piece tells the node of the silence before it misses an acknowledgement.
      if (probes.onlyAt !== null && this.heardAt > -Infinity) this.resendReliably(now, [0, 0]);
      this.sendPacket(now, { isProbe: true });
    }
  }

  private fail(now: number): void {
    this.finish(now);
    this.usesDatagrams = false;
    this.keepsUntil = now + policy.KEPT_AFTER_FAILURE;
    this.probes.due = Math.min(this.probes.due, now);
  }

  /** Sends all that is kept by the route that has just opened. */
  private relaunch(now: number): void {
    if (this.outgoing.mayRepeat(this.kept)) {
      this.launch(now, this.kept);
    } else {
      // To fail would be to probe at once, and to be here again after a round trip.
      // So these bytes are left to the WebSocket alone, as a large message is.
      this.finish(now);
      if (!this.awaitsWebSocket) this.check.askedAt = now;
      this.outgoing.skip(0);
    }
    this.mustRelaunch = false;
  }

  private launch(now: number, range: Range): void {
    for (const piece of pieces(range)) {
      this.sendPiece(now, this.outgoing.launch(now, piece, !this.quality.isCongested));
    }
  }

  /** Fills the gaps that the node has reported, but each at most once in a round trip. */
  private repair(now: number): void {
    const { outgoing, quality, repaired } = this;
    const isRecent = now - repaired.at < quality.roundTrip + policy.ACK_WAIT / 2;
    let floor = Math.max(outgoing.keptFrom, isRecent ? repaired.until : 0);
    for (const [start, end] of this.gaps.splice(0)) {
      for (const piece of pieces([Math.max(start, floor), Math.min(end, outgoing.end)])) {
        if (!outgoing.mayRepeat(piece)) {
          this.fail(now);
          return;
        }
        floor = piece[1];
        this.repaired = { until: floor, at: now };
        this.sendPiece(now, piece);
        // A second loss would cost another round trip.
        if (!quality.isCongested) this.sendPiece(now, piece);
      }
    }
  }

  private resendReliably(now: number, range: Range): void {
    this.sendReliably(now, this.outgoing.piece(range[0] === range[1] ? [0, 0] : range));
  }

  private sendReliably(now: number, piece: Piece): void {
    this.lastReliableAt = now;
    this.carriers.sendReliably(writePiece(piece).finish());
  }

  private sendPiece(now: number, range: Range, wantsAck = false): void {
    const isTimed = this.quality.times(now, this.sealer.number + 1);
    this.sendPacket(now, { piece: this.outgoing.piece(range), wantsAck, isTimed });
  }

  /** Each has an acknowledgement, which makes it large enough to be answered by a challenge. */
  private sendPacket(now: number, packet: Packet): void {
    const { acks, timed } = this;
    const { position, gaps } = this.incoming;
    packet.ack = { position, gaps, packetsMissing: this.opener.packetsMissing & 0xffff };
    if (timed && now - timed.at <= 0xffff)
      packet.timing = [timed.number, Math.floor(now - timed.at)];
    this.timed = null;
    [acks.sentAt, acks.position, this.pauseAt] = [now, position, Infinity];
    // The repair may be in a queue, which each report makes longer.
    const half = wholeMicros((now - acks.gapSince) / 2);
    const period = Math.min(Math.max(half, policy.ACK_WAIT), policy.ACK_PERIOD);
    acks.due = gaps.length > 0 ? now + period : Infinity;
    const bytesMin = packet.isProbe ? policy.DATAGRAM_BYTES_MAX : 0;
    this.carriers.sendDatagram(this.sealer.seal(writePacket(packet), bytesMin));
  }
}

/** Rounds as the Rust client's clock does. */
function wholeMicros(ms: number): number {
  return Math.floor(ms * 1000) / 1000;
}

function* pieces([start, end]: Range): Iterable<Range> {
  for (let from = start; from < end; from += policy.PIECE_BYTES_MAX) {
    yield [from, Math.min(from + policy.PIECE_BYTES_MAX, end)];
  }
}
