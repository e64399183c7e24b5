// Plays the same random steps on one world in Rust and on one in TypeScript, and requires that all which
// comes back is equal. SEEDS=100..2000 plays others.

import assert from "node:assert/strict";
import { test } from "node:test";
import { milliseconds, type Type } from "worldkeep-logic";
import { type Outcome, type TestPlayer, TestWorld } from "worldkeep-logic/testing";
import { Item, keep, Note, play, Sample, Shout, type Step } from "./games/twin.js";
import * as released from "./games/twin-next.js";
import { item, RUST, TYPESCRIPT } from "./twins.js";

const [FIRST_SEED = 0, END_SEED = 0] = (process.env.SEEDS ?? "0..8").split("..").map(Number);
const ACTIONS = 250;

class Random {
  #state: bigint;

  constructor(seed: number) {
    this.#state = BigInt(seed);
  }

  below(bound: number): number {
    this.#state = BigInt.asUintN(64, this.#state * 6364136223846793005n + 1442695040888963407n);
    return Number(this.#state >> 32n) % bound;
  }

  of<T>(...choices: T[]): T {
    return choices[this.below(choices.length)] as T;
  }

  several<T>(most: number, make: () => T): T[] {
    return Array.from({ length: this.below(most + 1) }, make);
  }

  /** Near a power of two, where encodings change. */
  bits(): bigint {
    return (1n << BigInt(this.below(65))) * this.of(1n, -1n) + BigInt(this.below(3) - 1);
  }

  text(): string {
    return this.several(4, () => this.of("a", " ", "é", "😀", "&=#%", "\0", "x".repeat(200))).join(
      "",
    );
  }
}

function randomValue(
  random: Random,
  type: Pick<Type<unknown>, "kind" | "inner" | "fields" | "length">,
): unknown {
  const { kind, inner = type, fields = [], length = 0 } = type;
  const [, sign, bits] =
    /^([ui])(\d+)$/.exec({ timestamp: "i64", duration: "u64" }[kind] ?? kind) ?? [];
  if (sign) {
    const value = (sign === "u" ? BigInt.asUintN : BigInt.asIntN)(Number(bits), random.bits());
    return bits === "64" ? value : Number(value);
  }
  const float = () => random.of(Number(random.bits()) / 3 + 0, 0.1, Number.NaN, Infinity, 5e-324);
  const some = () => randomValue(random, inner);
  const makers: Record<string, () => unknown> = {
    bool: () => random.of(true, false),
    f32: () => Math.fround(float()),
    f64: float,
    string: () => random.text(),
    bytes: () => Uint8Array.from(random.several(300, () => random.below(256))),
    identity: () => Array.from({ length: 32 }, () => random.below(16).toString(16)).join(""),
    option: () => random.of(null, inner.kind === "option" ? [some()] : some()),
    list: () => random.several(3, some),
    array: () => Array.from({ length }, some),
    struct: () => Object.fromEntries(fields.map(([name, it]) => [name, randomValue(random, it)])),
    enum: () => {
      const [tag, payload] = random.of(...fields);
      return payload.fields?.length === 0 ? { tag } : { tag, value: randomValue(random, payload) };
    },
  };
  return makers[kind]?.();
}

function randomStep(random: Random): Step {
  const [id, shelf, price] = [random.below(16), random.below(2), BigInt(random.below(20) - 5)];
  const label = random.of(null, null, `label ${random.below(8)}`);
  const row = item(
    id,
    random.below(40) === 0 ? BigInt.asIntN(64, random.bits()) : price,
    label,
    shelf,
  );
  const edge = () =>
    random.of(null, { value: BigInt(random.below(20) - 5), exclusive: random.of(true, false) });
  const part = {
    shelf,
    lower: edge(),
    upper: edge(),
    descending: random.of(true, false),
    skip: random.below(3),
    limit: random.of(0, 1, 3, 99),
    id,
  };
  const delay = milliseconds(500 + random.below(5000));
  const rare = random.of<Step>(
    { tag: "Reject", value: random.text() },
    { tag: "Throw" },
    { tag: "EndOthers" },
    { tag: "EndAll" },
    { tag: "Require", value: id },
    { tag: random.of("Insert", "Update"), value: row },
    { tag: random.of("Every", "CatchUp"), value: delay * 4n },
    { tag: "SkipIds", value: BigInt(random.below(500)) },
  );
  return random.of<Step>(
    rare,
    { tag: random.of("Get", "Delete"), value: id },
    { tag: random.of("Upsert", "TryUpdate"), value: row },
    { tag: "TryInsert", value: row },
    { tag: random.of("All", "Circumstances") },
    { tag: "Filter", value: shelf },
    { tag: "Find", value: label },
    {
      tag: random.of("Within", "InBox"),
      value: { shelf, x: id - 0.5, y: Number(price), reach: random.of(0.5, 3, 7, Infinity) },
    },
    { tag: "Scan", value: part },
    { tag: "Scan", value: part },
    { tag: random.of("Write", "Shout", "Log", "Fetch"), value: random.text() },
    { tag: "Draw", value: 1 + random.below(2 ** 32 - 1) },
    { tag: random.of("Erase", "Cancel"), value: BigInt(random.below(40)) },
    random.of<Step>({ tag: "After", value: delay }, { tag: "Reprice", value: price }),
  );
}

/** The languages word a failure differently. */
function comparable(outcome: Outcome<unknown, unknown>) {
  return outcome.kind === "failed" ? { kind: outcome.kind } : outcome;
}

/** Yields all that it sees. Its publishes take turns between the two languages. */
async function* history(seed: number, first: typeof RUST, second: typeof RUST) {
  const random = new Random(seed);
  const world = await TestWorld.start({ game: first.game, seed, allowTimerFailures: true });
  const admin = await world.admin();
  let [players, language] = [[admin] as TestPlayer[], first];
  for (let action = 0; action < ACTIONS; action++) {
    const [kind, player] = [random.below(100), random.of(...players)];
    if (kind < 62) {
      const endsSessions = ({ tag }: Step) => tag === "EndAll" || tag === "EndOthers";
      const steps = random
        .several(6, () => randomStep(random))
        .filter((it) => player !== admin || !endsSessions(it));
      yield comparable(await player.attempt(play, { steps }));
    } else if (kind < 70) {
      const sample = randomValue(random, Sample.row) as never;
      assert.deepEqual(await player.call(keep, { sample }), sample);
    } else if (kind < 78) {
      const claims = random.of(
        {},
        { email: random.text().replaceAll("\0", "") },
        { device: random.of("phone", "toaster") },
        { banned: "" },
      );
      const joined = await world.connect(random.of("ada", "bo"), claims).catch(String);
      if (typeof joined === "string") yield joined;
      else if ((await joined.denial()) === null) {
        for (const table of ["item", "note", "shout"])
          await joined.subscribe(`SELECT * FROM ${table}`);
        players.push(joined);
      }
    } else if (kind < 81 && player !== admin) {
      await (random.below(2) ? player.disconnect() : player.dropConnection());
      players = players.filter((it) => it !== player);
    } else if (kind < 90) {
      await world[random.of("advance" as const, "skip")](milliseconds(random.below(4000)));
    } else if (kind < 98) {
      const requests = await world.requests();
      yield requests.map(({ method, url, text, headers }) => ({
        method,
        url,
        text,
        names: Object.keys(headers),
      }));
      const status = random.of(200, 404, 503, 0);
      await (status ? requests[0]?.respond(status, random.text()) : requests[0]?.fail("lost"));
    } else {
      language = language === first ? second : first;
      await world.publish(language.game);
    }
    const denials = await Promise.all(players.map((it) => it.denial()));
    players = players.filter((_, at) => denials[at] === null);
    yield denials;
    yield await Promise.all([player.rows(Item), player.takeEvents(Shout), world.timers()]);
    yield (await world.takeLog()).map((it) => (it.level === "error" ? it.source : it));
  }
  yield await Promise.all([world.rows(Item), world.rows(Note), world.rows(Sample)]);
  yield await Promise.all(players.map((it) => it.rows(Note)));
  yield await admin.query("SELECT * FROM $timers ORDER BY due");
  await world.publish(language.next, { allowDataLoss: true });
  await world.advance(milliseconds(10_000));
  yield await Promise.all([world.rows(released.Ware), world.rows(released.Note)]);
  await world.close();
}

for (let seed = FIRST_SEED; seed < END_SEED; seed++) {
  test(`both languages give the same history for seed ${seed}`, async () => {
    const expected = history(seed, RUST, RUST);
    // In every other world, each publish changes the language.
    const actual = history(seed, TYPESCRIPT, seed % 2 ? RUST : TYPESCRIPT);
    let committed = 0;
    for await (const seen of expected) {
      assert.deepEqual((await actual.next()).value, seen);
      if (Object(seen).kind === "committed") committed++;
    }
    assert.ok((await actual.next()).done);
    assert.ok(committed > ACTIONS / 4, `only ${committed} calls committed`);
  });
}
