/**
 * ChaCha20-Poly1305 (RFC 8439), in place. Web Crypto lacks it, and answers only in a later task.
 *
 * `bigint` arithmetic does not take constant time. It only ever sees a key that serves one packet.
 */

export const TAG_BYTES = 16;

const PRIME = (1n << 130n) - 5n;
const CLAMP = 0x0ffffffc0ffffffc0ffffffc0fffffffn;
const words = new Int32Array(16);
const keystream = new Uint8Array(64);
const keystreamView = new DataView(keystream.buffer);
const chunk = new Uint8Array(16);
const chunkView = new DataView(chunk.buffer);

export class Cipher {
  /** Constants, the key, the block's number, and the nonce. */
  private readonly state = Int32Array.of(
    ...[0x61707865, 0x3320646e, 0x79622d32, 0x6b206574],
    ...new Int32Array(12),
  );

  constructor(key: Uint8Array) {
    const view = new DataView(key.buffer, key.byteOffset, key.length);
    for (let word = 0; word < 8; word++) this.state[4 + word] = view.getInt32(4 * word, true);
  }

  /** `packet` is a header, the plain text, and room for the tag. `number` is the nonce. */
  seal(number: number, packet: Uint8Array, headerBytes: number): void {
    const text = packet.subarray(headerBytes, -TAG_BYTES);
    this.encrypt(number, text);
    packet.set(this.tag(number, packet.subarray(0, headerBytes), text), packet.length - TAG_BYTES);
  }

  /** Returns the plain text, or null and changes nothing. */
  open(number: number, packet: Uint8Array, headerBytes: number): Uint8Array | null {
    const end = packet.length - TAG_BYTES;
    if (end < headerBytes) return null;
    const text = packet.subarray(headerBytes, end);
    const tag = this.tag(number, packet.subarray(0, headerBytes), text);
    if (tag.reduce((wrong, byte, at) => wrong | (byte ^ (packet[end + at] as number)), 0))
      return null;
    this.encrypt(number, text);
    return text;
  }

  private encrypt(number: number, text: Uint8Array): void {
    for (let at = 0; at < text.length; at++) {
      if (at % 64 === 0) this.fillKeystream(number, 1 + at / 64);
      text[at] = (text[at] as number) ^ (keystream[at % 64] as number);
    }
  }

  /** The result lasts until the next call. */
  private tag(number: number, header: Uint8Array, text: Uint8Array): Uint8Array {
    this.fillKeystream(number, 0);
    const factor = wide(keystreamView, 0) & CLAMP;
    let sum = 0n;
    const add = (value: bigint) => {
      sum = ((sum + value + (1n << 128n)) * factor) % PRIME;
    };
    for (const part of [header, text]) {
      for (let at = 0; at < part.length; at += 16) {
        chunk.fill(0).set(part.subarray(at, at + 16));
        add(wide(chunkView, 0));
      }
    }
    add(BigInt(header.length) | (BigInt(text.length) << 64n));
    sum += wide(keystreamView, 16);
    chunkView.setBigUint64(0, sum, true);
    chunkView.setBigUint64(8, sum >> 64n, true);
    return chunk;
  }

  private fillKeystream(number: number, block: number): void {
    const { state } = this;
    state[12] = block;
    state[14] = number;
    state[15] = number / 2 ** 32;
    words.set(state);
    for (let round = 0; round < 20; round++) {
      // Columns and diagonals in turn.
      const slant = round & 1;
      for (let a = 0; a < 4; a++) {
        const b = 4 + ((a + slant) & 3);
        const c = 8 + ((a + 2 * slant) & 3);
        const d = 12 + ((a + 3 * slant) & 3);
        mix(a, b, d, 16);
        mix(c, d, b, 12);
        mix(a, b, d, 8);
        mix(c, d, b, 7);
      }
    }
    for (let at = 0; at < 16; at++) {
      keystreamView.setInt32(4 * at, (words[at] as number) + (state[at] as number), true);
    }
  }
}

function mix(sum: number, added: number, rotated: number, bits: number): void {
  words[sum] = (words[sum] as number) + (words[added] as number);
  const word = (words[rotated] as number) ^ (words[sum] as number);
  words[rotated] = (word << bits) | (word >>> (32 - bits));
}

function wide(view: DataView, at: number): bigint {
  return view.getBigUint64(at, true) | (view.getBigUint64(at + 8, true) << 64n);
}
