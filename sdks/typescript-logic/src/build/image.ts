// Runs a game's top level in the engine, and adds the resulting memory to the engine as its image.
// crates/module/src/image.rs describes that section.

import { readFileSync } from "node:fs";
import { runInNewContext } from "node:vm";
import { BuildError } from "./error.js";
import type { Script } from "./script.js";

const [SECTION, REVISION_SECTION] = ["worldkeep_image", "worldkeep_engine_revision"];
/** Raise it with each release that mends a wrong result, so that nodes can name the modules that need it. */
const REVISION = 1;
/** The codes of Rust's `Op::Log` and `Op::Panic`. The engine makes no other request at the top level. */
const [LOG, PANIC] = [16, 17];
/** The engine's stack comes first in its memory, and holds nothing between calls. */
const STACK_BYTES = 1 << 20;
const PAGE_BYTES = 1 << 16;
const BLOCK_BYTES = 64;
const TOP_LEVEL_SECONDS_MAX = 30;
/** The host's limits, which it would otherwise report with no word on the cause. */
const [MODULE_BYTES_MAX, MEMORY_BYTES_MAX] = [32 << 20, 60 << 20];

interface Engine {
  memory: WebAssembly.Memory;
  worldkeep_allocate(length: number): number;
  worldkeep_start(address: number, length: number): void;
  worldkeep_v1_trace(): bigint;
}

let compiled: { bytes: Buffer; module: WebAssembly.Module } | undefined;

export function withImage(script: Script): Uint8Array {
  if (!compiled) {
    const bytes = readFileSync(new URL("engine.wasm", import.meta.url));
    compiled = { bytes, module: new WebAssembly.Module(bytes) };
  }
  const { before, after } = runTopLevel(compiled.module, script);
  const module = Buffer.concat([
    compiled.bytes,
    section(REVISION_SECTION, [Buffer.from([REVISION])]),
    section(SECTION, changes(before, after)),
  ]);
  if (module.length > MODULE_BYTES_MAX || after.length > MEMORY_BYTES_MAX) {
    throw new BuildError(
      `the game's top level takes ${after.length >> 20} MiB, which is too much for a module; ` +
        "keep large data in tables or typed arrays, which take less room than objects",
    );
  }
  return module;
}

function runTopLevel(module: WebAssembly.Module, { code, places }: Script) {
  const text = (address: number, length: number) =>
    Buffer.from(engine.memory.buffer, address >>> 0, length).toString();
  const request = (op: number, _table: number, _index: number, input: number, length: number) => {
    if (op === PANIC) throw new BuildError(text(input, length));
    if (op === LOG) console.error(text(input + 1, length - 1));
    return 0n;
  };
  const imports = { worldkeep_v1: { request, take_output() {} } };
  const engine = new WebAssembly.Instance(module, imports).exports as unknown as Engine;
  const before = Buffer.from(engine.memory.buffer.slice(0));
  const input = Buffer.from(`${code}\0${places}`);
  const address = engine.worldkeep_allocate(input.length);
  input.copy(Buffer.from(engine.memory.buffer), address);
  const start = () => engine.worldkeep_start(address, input.length);
  try {
    runInNewContext("start()", { start }, { timeout: TOP_LEVEL_SECONDS_MAX * 1000 });
  } catch (error) {
    const { message, code } = error as NodeJS.ErrnoException;
    const isEndless = code === "ERR_SCRIPT_EXECUTION_TIMEOUT";
    const cause = isEndless ? `the top level ran for over ${TOP_LEVEL_SECONDS_MAX} s` : message;
    const trace = engine.worldkeep_v1_trace();
    const frames = text(Number(trace >> 32n), Number(BigInt.asUintN(32, trace)));
    const lines = new Set(frames.replace(/^(.*)\t(.*)\t(.*)$/gm, "  in $1 at $2:$3").split("\n"));
    throw new BuildError([cause, ...lines].join("\n").trimEnd());
  }
  return { before, after: Buffer.from(engine.memory.buffer) };
}

function* changes(before: Buffer, after: Buffer): Generator<Buffer> {
  const numbers = (...all: number[]) => Buffer.from(Uint32Array.from(all).buffer);
  const old = Buffer.concat([before], after.length);
  const differs = (at: number) =>
    at < after.length && old.compare(after, at, at + BLOCK_BYTES, at, at + BLOCK_BYTES) !== 0;
  yield numbers(after.length / PAGE_BYTES);
  for (let at = STACK_BYTES; at < after.length; at += BLOCK_BYTES) {
    const start = at;
    while (differs(at)) at += BLOCK_BYTES;
    if (at > start) yield* [numbers(start, at - start), after.subarray(start, at)];
  }
}

function section(name: string, contents: Iterable<Buffer>): Buffer {
  const body = Buffer.concat([Buffer.from([name.length]), Buffer.from(name), ...contents]);
  return Buffer.concat([Buffer.from([0, ...leb(body.length)]), body]);
}

function leb(value: number): number[] {
  return value < 128 ? [value] : [(value & 127) | 128, ...leb(value >>> 7)];
}
