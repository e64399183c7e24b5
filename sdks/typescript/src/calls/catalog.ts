/** Finds the version of a call that a request asks the world for. */

import { DecodeError, toHex } from "../binary.js";
import type { Codec } from "../codec.js";
import type { CallDef } from "../definitions.js";
import type { Schema } from "../protocol.js";
import type { Field, Type } from "../types.js";
import {
  Crossing,
  converted,
  formerOrders,
  ifMatching,
  isSameType,
  type Recode,
  readerAcross,
} from "../versions.js";
import { fingerprinter, fingerprintOfChecked } from "./fingerprint.js";
import { narrows } from "./narrowing.js";

type WorldsCall = Schema["calls"][number];

export type ResultReaders<V = unknown, E = unknown> = {
  readonly value: Pick<Codec<V>, "read">;
  readonly error: Pick<Codec<E>, "read">;
};

/** One of the world's signatures for a call. A save keeps all of it but the parameters. */
export interface Version {
  readonly id: number;
  readonly parameters?: readonly Field[];
  readonly value: Type;
  readonly error: Type;
  readonly gone?: readonly string[];
}

/** In place of types that a result was not written in, which might read it as another value. */
const OTHER_TYPES = {
  read(): never {
    throw new DecodeError("it is the result of another call, or the call's types have changed");
  },
};

export const UNREADABLE: ResultReaders = { value: OTHER_TYPES, error: OTHER_TYPES };

export function readerFor(worlds: Type, ours: Type, gone: readonly string[] = []) {
  return ifMatching(() => readerAcross(worlds, ours, gone)) ?? OTHER_TYPES;
}

/** The current one first. */
export function versionsIn(call: WorldsCall): readonly Version[] {
  return [call, ...(call.former ?? [])];
}

/** The program's call under one of the world's versions. */
export class Target {
  readonly readers: ResultReaders;
  /** Whether there is a way for its arguments and for its results. */
  readonly fits: boolean;
  /** Whether it cannot hold all of the program's arguments, values and errors as they are. */
  readonly isNarrow: boolean;
  private readonly send: Recode | null = null;
  private readonly takesOwnBytes: boolean = false;
  private fingerprintOf: ((bytes: Uint8Array) => number) | undefined;

  constructor(
    private readonly call: CallDef,
    readonly version: Version,
    private readonly gone: readonly string[] = [],
  ) {
    const [takes, value, error] = call.signature;
    this.readers = {
      value: readerFor(version.value, value, gone),
      error: readerFor(version.error, error, gone),
    };
    if (version.parameters) {
      const worlds = { struct: version.parameters };
      this.send = ifMatching(() => new Crossing("sending", gone).recode(takes, worlds));
      this.takesOwnBytes = this.send !== null && isSameType(takes, worlds);
    }
    this.fits = this.send !== null && !Object.values(this.readers).includes(OTHER_TYPES);
    this.isNarrow = this.isLossy || narrows(version.value, value) || narrows(version.error, error);
  }

  /** The arguments in the world's types, or `null` if those have no such value. */
  convert(bytes: Uint8Array): Uint8Array | null {
    return this.takesOwnBytes ? bytes : converted(this.send, bytes);
  }

  /** Whether it may round or cut the arguments. */
  get isLossy(): boolean {
    return this.send?.isLossy === true;
  }

  /** The world may have no version with the program's own types, so a former one goes by the current one's. */
  fingerprint(bytes: Uint8Array, current: Target): number {
    const checked = current === this ? null : this.onward(bytes, current);
    if (checked) return fingerprintOfChecked(current.takes, checked);
    this.fingerprintOf ??= fingerprinter(this.call.signature[0]);
    return this.fingerprintOf(bytes);
  }

  /** Whether the module would get other arguments by way of this version than it would get directly. */
  alters(bytes: Uint8Array, current: Target): boolean {
    if (!this.isLossy) return false;
    const [through, direct] = [this.onward(bytes, current), current.convert(bytes)];
    const to = current.takes;
    // What the program did not give may have the default of either version.
    const back = ifMatching(() => new Crossing("reading", []).recode(to, this.call.signature[0]));
    const given = converted(back, through);
    return !areEqual(through, direct) && !(given && areEqual(given, converted(back, direct)));
  }

  /** What the current version gets of the arguments by way of this one. */
  private onward(bytes: Uint8Array, current: Target): Uint8Array | null {
    const recode = ifMatching(() =>
      new Crossing("sending", this.gone).recode(this.takes, current.takes),
    );
    return converted(recode, this.convert(bytes));
  }

  private get takes(): Type {
    return { struct: this.version.parameters ?? [] };
  }
}

function areEqual(left: Uint8Array | null, right: Uint8Array | null): boolean {
  return (left && toHex(left)) === (right && toHex(right));
}

/** The versions of the world's calls that a program's call may mean, each with its current one first. */
interface Readings {
  readonly all: readonly Target[];
  /** Only an id tells which of two calls is meant, or that its tuples are in the present order. */
  readonly isAmbiguous: boolean;
}

export class Catalog {
  private readonly targets = new WeakMap<CallDef, Readings>();

  constructor(readonly schema: Schema | null) {}

  current(call: CallDef): Target | null {
    const target = this.versionsOf(call)[0];
    return target?.fits ? target : null;
  }

  withId(call: CallDef, id: number | null | undefined): Target | null {
    const hasId = ({ version }: Target) => version.id === id;
    return this.readingsOf(call).all.find(hasId) ?? null;
  }

  /** The world's call that this one means. Only the `id` tells which of two. */
  callMeant(call: CallDef, id: number | undefined): WorldsCall | undefined {
    const found = this.callsMeant(call);
    return found.find((it) => found.length === 1 || hasVersion(it, id));
  }

  isReused(call: WorldsCall): boolean {
    const isFormerBearer = (it: WorldsCall) => it !== call && it.was === call.name;
    return call.gone?.includes(`reused:${call.name}`) || !!this.schema?.calls.some(isFormerBearer);
  }

  /** The version to send a call to, whose results must have the bytes that they would have had under `asked`. */
  answeringAlike(call: CallDef, asked: Version | undefined, bytes: Uint8Array): Target | null {
    const [, value, error] = call.signature;
    const isAlike = ({ version }: Target) =>
      encodeAlike(version.value, asked?.value ?? value) &&
      encodeAlike(version.error, asked?.error ?? error);
    const versions = this.versionsOf(call);
    const found = this.withId(call, asked?.id) ?? versions.find(isAlike) ?? null;
    const position = found ? versions.indexOf(found) : -1;
    if (!found || position <= 0) return found;
    // A save of release 0.4.0 may name a version that loses what the module would now take as it is.
    const current = versions[0] as Target;
    const takes = (it: Target) =>
      it.convert(bytes) && (it === current || !it.alters(bytes, current));
    if (takes(found)) return found;
    // A later version may take the arguments, and give the bytes that a save expects.
    return versions.slice(0, position).find((it) => isAlike(it) && takes(it)) ?? null;
  }

  /**
   * For a call that floats: the current version, if that fits it. One whose version is gone stays as it is,
   * since the name may have another meaning by now.
   */
  currentIfFitting(call: CallDef, asked: Target | null, bytes: Uint8Array): Target | null {
    if (asked && !this.withId(call, asked.version.id)) return asked;
    const current = this.current(call);
    return current?.convert(bytes) ? current : asked;
  }

  /** It is 0 unless the target may round or cut the call's arguments. */
  fingerprint(call: CallDef, target: Target, bytes: Uint8Array): number {
    const current = target.isLossy && this.versionsOf(call)[0];
    return current ? target.fingerprint(bytes, current) : 0;
  }

  /** The current one first. */
  private versionsOf(call: CallDef): readonly Target[] {
    const { all, isAmbiguous } = this.readingsOf(call);
    return isAmbiguous ? [] : all;
  }

  private readingsOf(call: CallDef): Readings {
    let readings = this.targets.get(call);
    if (!readings) {
      const found = this.callsMeant(call);
      const all = found.flatMap((it) =>
        versionsIn(it).map((version) => new Target(call, version, it.gone)),
      );
      const isAmbiguous = found.length > 1 || found.some((it) => mayBeReordered(call, it.gone));
      readings = { all, isAmbiguous };
      this.targets.set(call, readings);
    }
    return readings;
  }

  private callsMeant({ name, history }: CallDef): readonly WorldsCall[] {
    const calls = this.schema?.calls ?? [];
    if (history.reusesName) return calls.filter((it) => it.name === name && this.isReused(it));
    const known = calls.filter((it) => it.name === name || it.was === name);
    if (known.length > 0) return known;
    // A save does not keep the former name by which its call was found, but no id is reused.
    return calls.filter(
      (it) => hasVersion(it, history.savedId) || (it.name === history.was && !this.isReused(it)),
    );
  }
}

function mayBeReordered({ history: { orders } }: CallDef, gone?: readonly string[]): boolean {
  return formerOrders(gone).some((it) => orders === "unknown" || orders?.includes(it));
}

function hasVersion(call: WorldsCall, id: number | undefined): boolean {
  return versionsIn(call).some((it) => it.id === id);
}

function encodeAlike(left: Type, right: Type): boolean {
  return isCopied(left, right) || isCopied(right, left);
}

function isCopied(from: Type, to: Type): boolean {
  return ifMatching(() => new Crossing("reading", []).recode(from, to))?.isCopy === true;
}
