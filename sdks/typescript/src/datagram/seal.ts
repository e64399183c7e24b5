/** Numbers and encrypts a client's datagrams, and drops the node's that are forged or replayed. */

import { Cipher, TAG_BYTES } from "./cipher.js";

/** A packet shows only the low bits of its number. */
const NUMBER_BYTES = 2;
const REPLAY_WINDOW = 128;

export class Sealer {
  /** Of the last packet. The first has number 1. */
  number = 0;
  private readonly cipher: Cipher;

  constructor(
    private readonly pathId: Uint8Array,
    key: Uint8Array,
  ) {
    this.cipher = new Cipher(key);
  }

  /** The text is padded if the datagram would be smaller than `bytesMin`. */
  seal(text: Uint8Array, bytesMin: number): Uint8Array<ArrayBuffer> {
    const number = ++this.number;
    const headerBytes = this.pathId.length + NUMBER_BYTES;
    const datagram = new Uint8Array(Math.max(headerBytes + text.length + TAG_BYTES, bytesMin));
    datagram.set([...this.pathId, number & 0xff, (number >> 8) & 0xff]);
    datagram.set(text, headerBytes);
    this.cipher.seal(number, datagram, headerBytes);
    return datagram;
  }
}

export class Opener {
  private readonly cipher: Cipher;
  private highest = 0;
  private count = 0;
  /** Each number that has come, at its remainder. */
  private readonly seen = new Float64Array(REPLAY_WINDOW);

  constructor(key: Uint8Array) {
    this.cipher = new Cipher(key);
  }

  /** How many packets have not come, of those up to the newest. */
  get packetsMissing(): number {
    return this.highest - this.count;
  }

  /** Changes nothing unless the datagram is genuine and new. */
  open(datagram: Uint8Array): { text: Uint8Array; number: number; isNewest: boolean } | null {
    const lowBits = (datagram[0] ?? 0) | ((datagram[1] ?? 0) << 8);
    const ahead = signed16(lowBits - this.highest);
    const number = this.highest + ahead;
    const slot = number % REPLAY_WINDOW;
    if (number < 1 || ahead <= -REPLAY_WINDOW || this.seen[slot] === number) return null;
    const text = this.cipher.open(number, datagram, NUMBER_BYTES);
    if (!text) return null;
    this.seen[slot] = number;
    this.highest = Math.max(this.highest, number);
    this.count++;
    return { text, number, isNewest: ahead > 0 };
  }
}

/** The difference of two counts of which only the low 16 bits are known. */
export function signed16(difference: number): number {
  return (difference << 16) >> 16;
}
