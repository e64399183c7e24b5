/** Finds the version of a call that a request asks the world for. */

import { DecodeError } from "../binary.js";
import type { Codec } from "../codec.js";
import type { CallDef } from "../definitions.js";
import type { Schema } from "../protocol.js";
import type { Field, Type } from "../types.js";
import {
  Crossing,
  convert,
  formerOrders,
  ifMatching,
  isSameType,
  lacksField,
  readerAcross,
} from "../versions.js";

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
}

/** In place of types that a result was not written in, which might read it as another value. */
const OTHER_TYPES = {
  read(): never {
    throw new DecodeError("it is the result of another call, or the call's types have changed");
  },
};

export const UNREADABLE: ResultReaders = { value: OTHER_TYPES, error: OTHER_TYPES };

/** The program's call under one of the world's versions. */
export class Target {
  readonly readers: ResultReaders;
  /** Whether there is a way for its arguments and for its results. */
  readonly fits: boolean;
  /** Whether its results lack a field that the program reads. */
  readonly lacksField: boolean;
  private readonly send: ((bytes: Uint8Array) => Uint8Array) | null;

  constructor(
    { signature: [takes, value, error] }: CallDef,
    readonly version: Version,
    gone: readonly string[] = [],
  ) {
    const read = (worlds: Type, ours: Type) =>
      ifMatching(() => readerAcross(worlds, ours, gone)) ?? OTHER_TYPES;
    this.readers = { value: read(version.value, value), error: read(version.error, error) };
    this.send = ifMatching(() => {
      if (!version.parameters) return null;
      const worlds = { struct: version.parameters };
      const recode = new Crossing("sending", gone).recode(takes, worlds);
      const isSame = isSameType(takes, worlds);
      return (bytes: Uint8Array) => (isSame ? bytes : convert(recode, bytes));
    });
    this.fits = this.send !== null && !Object.values(this.readers).includes(OTHER_TYPES);
    this.lacksField = lacksField(version.value, value) || lacksField(version.error, error);
  }

  /** The arguments in the world's types, or `null` if those have no such value. */
  convert(bytes: Uint8Array): Uint8Array | null {
    try {
      return this.send?.(bytes) ?? null;
    } catch (error) {
      if (error instanceof DecodeError) return null;
      throw error;
    }
  }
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

  /** The version to send a call to, whose results must have the bytes that they would have had under `asked`. */
  answeringAlike(call: CallDef, asked: Version | undefined, bytes: Uint8Array): Target | null {
    const [, value, error] = call.signature;
    const isAlike = ({ version }: Target) =>
      encodeAlike(version.value, asked?.value ?? value) &&
      encodeAlike(version.error, asked?.error ?? error);
    const versions = this.versionsOf(call);
    const found = this.withId(call, asked?.id) ?? versions.find(isAlike) ?? null;
    const position = found ? versions.indexOf(found) : -1;
    if (position <= 0 || found?.convert(bytes)) return found;
    // A later version may take the arguments, and give the bytes that a save expects.
    return versions.slice(0, position).find((it) => isAlike(it) && it.convert(bytes)) ?? found;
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

  /** The current one first. */
  private versionsOf(call: CallDef): readonly Target[] {
    const { all, isAmbiguous } = this.readingsOf(call);
    return isAmbiguous ? [] : all;
  }

  private readingsOf(call: CallDef): Readings {
    let readings = this.targets.get(call);
    if (!readings) {
      const found = callsMeant(call, this.schema?.calls ?? []);
      const all = found.flatMap((it) =>
        [it, ...(it.former ?? [])].map((version) => new Target(call, version, it.gone)),
      );
      const isAmbiguous = found.length > 1 || found.some((it) => mayBeReordered(call, it.gone));
      readings = { all, isAmbiguous };
      this.targets.set(call, readings);
    }
    return readings;
  }
}

function mayBeReordered({ history: { orders } }: CallDef, gone?: readonly string[]): boolean {
  return formerOrders(gone).some((it) => orders === "unknown" || orders?.includes(it));
}

function callsMeant({ name, history }: CallDef, calls: Schema["calls"]): Schema["calls"] {
  const isReused = (call: Schema["calls"][number]) =>
    call.gone?.includes(`reused:${call.name}`) ||
    calls.some((it) => it !== call && it.was === call.name);
  if (history.reusesName) return calls.filter((it) => it.name === name && isReused(it));
  const known = calls.filter((it) => it.name === name || it.was === name);
  return known.length > 0 ? known : calls.filter((it) => it.name === history.was && !isReused(it));
}

function encodeAlike(left: Type, right: Type): boolean {
  return isCopied(left, right) || isCopied(right, left);
}

function isCopied(from: Type, to: Type): boolean {
  return ifMatching(() => new Crossing("reading", []).recode(from, to))?.isCopy === true;
}
