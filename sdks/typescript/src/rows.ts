/**
 * One table's rows, found by the bytes of their keys, in no particular order.
 *
 * A `Map` would need each key decoded into a string or a `bigint` first, and hashes those slowly.
 * Every value has one encoding, so equal keys have equal bytes.
 */

import { latin1, type Span } from "./binary.js";

const FREE = -1;
const SLOTS_MIN = 8;
/** Enough for most keys, which then need no object of their own. */
const HEAD_BYTES = 24;
/** Players choose some keys, and must not be able to choose ones that collide. */
const SEED = (Math.random() * 2 ** 32) | 0;

export class RowMap<R> {
  /** A row's place here holds until the next removal, which moves the last row into the gap. */
  readonly rows: R[] = [];
  /** The start of each key. No key is the start of another, so none needs its length. */
  private heads = new Uint8Array(headsLength(SLOTS_MIN));
  /** The rest of each key, with a character for each byte. */
  private readonly tails: string[] = [];
  private readonly hashes: number[] = [];
  /** Places, by linear probing. At most half are in use. */
  private slots = new Int32Array(SLOTS_MIN).fill(FREE);

  copy(): RowMap<R> {
    const parts = Object.entries(this).map(([name, array]) => [name, array.slice()]);
    return Object.assign(new RowMap<R>(), Object.fromEntries(parts));
  }

  /** The row's place, or -1. */
  find(key: Span): number {
    return this.slots[this.slotFor(key, hashOf(key))] as number;
  }

  /** Returns false, and changes nothing, if the key is there already. */
  add(key: Span, row: R): boolean {
    const hash = hashOf(key);
    const slot = this.slotFor(key, hash);
    if (this.slots[slot] !== FREE) return false;
    const { bytes, start, end } = key;
    const split = Math.min(end, start + HEAD_BYTES);
    const head = HEAD_BYTES * this.rows.length - start;
    for (let at = start; at < split; at++) this.heads[head + at] = bytes[at] as number;
    this.slots[slot] = this.rows.length;
    this.rows.push(row);
    this.tails.push(latin1(bytes, split, end));
    this.hashes.push(hash);
    if (2 * this.rows.length > this.slots.length) this.resize(2 * this.slots.length);
    return true;
  }

  remove(place: number): void {
    const { rows, tails, hashes } = this;
    const last = rows.length - 1;
    this.vacate(this.slotHolding(place, hashes[place] as number));
    if (place !== last) {
      this.slots[this.slotHolding(last, hashes[last] as number)] = place;
      rows[place] = rows[last] as R;
      this.heads.copyWithin(HEAD_BYTES * place, HEAD_BYTES * last, HEAD_BYTES * (last + 1));
      tails[place] = tails[last] as string;
      hashes[place] = hashes[last] as number;
    }
    rows.pop();
    tails.pop();
    hashes.pop();
    if (16 * last < this.slots.length - SLOTS_MIN) this.resize(this.slots.length / 2);
  }

  /** The key's slot, or the free one that it would get. */
  private slotFor(key: Span, hash: number): number {
    const { slots, hashes } = this;
    const mask = slots.length - 1;
    for (let slot = hash & mask; ; slot = (slot + 1) & mask) {
      const place = slots[slot] as number;
      if (place === FREE) return slot;
      if (hashes[place] === hash && this.isAt(key, place)) return slot;
    }
  }

  private isAt({ bytes, start, end }: Span, place: number): boolean {
    const split = Math.min(end, start + HEAD_BYTES);
    const head = HEAD_BYTES * place - start;
    for (let at = start; at < split; at++) if (this.heads[head + at] !== bytes[at]) return false;
    for (let at = split; at < end; at++) {
      if (this.tails[place]?.charCodeAt(at - split) !== bytes[at]) return false;
    }
    return true;
  }

  private slotHolding(place: number, hash: number): number {
    const mask = this.slots.length - 1;
    let slot = hash & mask;
    while (this.slots[slot] !== place) slot = (slot + 1) & mask;
    return slot;
  }

  /** Moves up the later slots whose searches would stop at the gap. */
  private vacate(slot: number): void {
    const { slots, hashes } = this;
    const mask = slots.length - 1;
    let gap = slot;
    for (let next = (gap + 1) & mask; slots[next] !== FREE; next = (next + 1) & mask) {
      const place = slots[next] as number;
      if (((next - (hashes[place] as number)) & mask) >= ((next - gap) & mask)) {
        slots[gap] = place;
        gap = next;
      }
    }
    slots[gap] = FREE;
  }

  private resize(length: number): void {
    const heads = this.heads.subarray(0, HEAD_BYTES * this.rows.length);
    this.heads = new Uint8Array(headsLength(length));
    this.heads.set(heads);
    this.slots = new Int32Array(length).fill(FREE);
    this.hashes.forEach((hash, place) => {
      this.slots[this.slotHolding(FREE, hash)] = place;
    });
  }
}

/** With room for the row that makes the map grow. */
function headsLength(slots: number): number {
  return HEAD_BYTES * (slots / 2 + 1);
}

/** 30 bits, which every engine keeps unboxed. */
function hashOf({ bytes, start, end }: Span): number {
  let hash = SEED;
  for (let at = start; at < end; at++) {
    hash = Math.imul(hash ^ (bytes[at] as number), 0x9e3779b1);
    hash ^= hash >>> 15;
  }
  return Math.imul(hash, 0x85ebca6b) >>> 2;
}
