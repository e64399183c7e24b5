// Each scenario runs against the same game in Rust and in TypeScript.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { type Infer, seconds } from "worldkeep-logic";
import { type TestPlayer, TestWorld } from "worldkeep-logic/testing";
import { Item, keep, Note, play, refuse, Sample, Shout, type Step } from "./games/twin.js";
import * as released from "./games/twin-next.js";
import { item, RUST, TYPESCRIPT, take } from "./twins.js";

const START = 1_893_456_000_000_000n;
const insert = (...items: Item[]): Step[] => items.map((value) => ({ tag: "Insert", value }));
const ids = (items: { id: number }[]) => items.map(({ id }) => id);

async function notesOf(player: TestPlayer): Promise<string[]> {
  const notes = await player.query<Infer<typeof Note>>("SELECT * FROM note");
  return notes.sort((left, right) => Number(left.number - right.number)).map((it) => it.text);
}

for (const { name, game, next } of [RUST, TYPESCRIPT]) {
  async function begin(allowTimerFailures = false) {
    const world = await TestWorld.start({ game, allowTimerFailures });
    return { world, ada: await world.connect("ada") };
  }

  describe(`a game in ${name}`, () => {
    test("reads and writes rows by key and by index", async () => {
      const { world, ada } = await begin();
      await take(ada, ...insert(item(1, 5n, "axe"), item(2, 6n), item(3, 7n, null, 2)));
      await take(
        ada,
        { tag: "Update", value: item(2, 9n, "bow") },
        { tag: "Upsert", value: item(4) },
      );
      assert.deepEqual((await take(ada, { tag: "Get", value: 2 })).items, [item(2, 9n, "bow")]);
      assert.deepEqual(ids((await take(ada, { tag: "Filter", value: 1 })).items), [1, 2, 4]);
      assert.deepEqual(ids((await take(ada, { tag: "Find", value: "axe" })).items), [1]);
      const unlabelled = await take(ada, { tag: "Find", value: null });
      assert.deepEqual(unlabelled, { items: [], numbers: [2n], text: null });
      assert.deepEqual((await take(ada, { tag: "Delete", value: 1 })).numbers, [1n]);
      assert.deepEqual((await take(ada, { tag: "Delete", value: 1 })).numbers, [0n]);
      assert.deepEqual(ids(await world.rows(Item)), [2, 3, 4]);
    });

    test("is told of conflicts, or fails at them", async () => {
      const { ada } = await begin();
      await take(ada, ...insert(item(1, 5n, "axe")));
      assert.equal((await take(ada, { tag: "TryInsert", value: item(1) })).text, "KeyTaken");
      assert.equal((await take(ada, { tag: "TryUpdate", value: item(2) })).text, "Missing");
      const taken = await take(ada, { tag: "TryInsert", value: item(2, 0n, "axe") });
      assert.equal(taken.text, 'NotUnique("label")');
      const failure = /failed: .*cannot insert into `item`: a row with this key exists already/;
      await assert.rejects(take(ada, ...insert(item(1))), failure);
      await assert.rejects(take(ada, { tag: "Require", value: 8 }), /rejected: no item 8$/);
    });

    test("scans, counts and ranks", async () => {
      const { ada } = await begin();
      await take(ada, ...insert(...[1, 2, 3, 4, 5, 6].map((id) => item(id, BigInt(id - 3)))));
      const [lower, upper] = [
        { value: -2n, exclusive: true },
        { value: 3n, exclusive: false },
      ];
      const part = { shelf: 1, lower, upper, descending: true, skip: 1, limit: 3, id: 3 };
      const { items, numbers } = await take(ada, { tag: "Scan", value: part });
      assert.deepEqual(
        [ids(items), numbers],
        [
          [5, 4, 3, 4, 5, 1, 2],
          [3n, 2n],
        ],
      );
    });

    test("leaves no trace of a call that rejects, throws or runs on", async () => {
      const { world, ada } = await begin();
      await ada.subscribe("SELECT * FROM shout");
      const work: Step[] = [
        ...insert(item(1)),
        { tag: "Shout", value: "hi" },
        { tag: "After", value: 1n },
        { tag: "Fetch", value: "x" },
      ];
      const end = (last: Step) => take(ada, ...work, last);
      await assert.rejects(end({ tag: "Reject", value: "no" }), /rejected: no$/);
      await assert.rejects(end({ tag: "Throw" }), /failed: .*as asked; in .*take at /);
      await assert.rejects(end({ tag: "Loop" }), /failed: .*deadline of 20ms/);
      const traces = [world.rows(Item), ada.takeEvents(Shout), world.requests(), world.timers()];
      assert.deepEqual(await Promise.all(traces), [[], [], [], 0]);
      await take(ada, ...work);
      assert.deepEqual(await ada.takeEvents(Shout), [{ text: "hi" }]);
    });

    test("shows a player the place of a failure, but not its message", async () => {
      const { ada } = await begin();
      const outcome = await ada.attempt(play, { steps: [{ tag: "Throw" }] });
      assert.ok(outcome.kind === "failed");
      assert.match(outcome.text, /^\w+ at \S*(lib\.rs|twin\.ts):[\d:]+$/);
    });

    test("keeps the extremes of every type", async () => {
      const { world, ada } = await begin();
      const sample: Infer<typeof Sample> = {
        id: 255,
        flag: true,
        small: 65535,
        medium: 2 ** 32 - 1,
        large: 2n ** 64n - 1n,
        tiny_signed: -128,
        medium_signed: -(2 ** 31),
        large_signed: -(2n ** 63n),
        real: Number.NaN,
        text: "a\0é😀",
        bytes: Uint8Array.of(0, 255),
        time: -1n,
        span: 2n ** 64n - 1n,
        who: ada.identity,
        maybe: [null],
        places: [{ x: -Infinity, y: -32768 }],
        corners: [1, 2, 3],
        moods: [
          null,
          { tag: "Calm" },
          { tag: "Hunting", value: { prey: 7 } },
          { tag: "Named", value: "" },
        ],
      };
      assert.deepEqual(await ada.call(keep, { sample }), sample);
      assert.deepEqual(await world.rows(Sample), [sample]);
    });

    test("has typed errors, and calls for administrators", async () => {
      const { world, ada } = await begin();
      const mood = { tag: "Hunting", value: { prey: 3 } } as const;
      assert.deepEqual(await (await world.admin()).attempt(refuse, { mood }), {
        kind: "rejected",
        error: mood,
      });
      assert.equal((await ada.attempt(refuse, { mood })).kind, "refused");
    });

    test("shows each player only the rows of its rule", async () => {
      const { world, ada } = await begin();
      const bo = await world.connect("bo");
      await bo.subscribe("SELECT * FROM note WHERE number > :least", { least: 1n });
      await take(ada, { tag: "Write", value: "of ada" });
      await take(bo, { tag: "SkipIds", value: 99n }, { tag: "Write", value: "of bo" });
      assert.deepEqual((await bo.rows(Note)).at(-1), {
        owner: bo.identity,
        number: 100n,
        text: "of bo",
      });
      assert.ok((await bo.rows(Note)).every((it) => it.owner === bo.identity));
    });

    test("runs its hooks, with the claims of each session", async () => {
      const { world, ada } = await begin();
      await assert.rejects(world.connect("eve", { banned: "yes" }), /you are banned/);
      await assert.rejects(world.connect("eve", { device: "toaster" }), /not on a toaster/);
      const phone = await world.connect("ada", { device: "phone", email: "ada@example.com" });
      assert.equal((await take(phone, { tag: "Circumstances" })).text, "ada@example.com");
      await take(phone, { tag: "EndOthers" });
      assert.equal(await ada.denial(), "older");
      await phone.disconnect();
      const all = ["init", "connect", "session ", "session phone", "disconnect"];
      assert.deepEqual(await notesOf(await world.admin()), all);
    });

    test("sets, repeats and cancels timers", async () => {
      const { world, ada } = await begin();
      const set = async (tag: "After" | "Every", count: number) =>
        (await take(ada, { tag, value: seconds(count) })).numbers[0] ?? 0n;
      const [once, often] = [await set("After", 3), await set("Every", 2)];
      await world.advance(seconds(5));
      assert.deepEqual((await take(ada, { tag: "Cancel", value: often })).numbers, [1n]);
      await world.advance(seconds(5));
      const fired = (timer: bigint, at: number) =>
        `timer ${timer} was due at ${START + seconds(at)}`;
      assert.deepEqual((await notesOf(ada)).slice(2), [
        fired(often, 2),
        fired(once, 3),
        fired(often, 4),
      ]);
    });

    test("walks a table with a job, which can cancel itself", async () => {
      const { world, ada } = await begin();
      await ada.subscribe("SELECT * FROM shout");
      await take(ada, ...insert(item(1, 1n), item(2, 2n), item(3, 3n), item(4, 4n), item(5, 5n)));
      for (const prices of [
        [11n, 12n, 13n, 14n, 15n],
        [21n, 22n, 23n, 14n, 15n],
      ]) {
        await take(ada, { tag: "Reprice", value: 10n });
        await world.advance(seconds(1));
        assert.deepEqual(
          (await world.rows(Item)).map((it) => it.price),
          prices,
        );
      }
      assert.deepEqual(await ada.takeEvents(Shout), [{ text: "repriced by 10" }]);
    });

    test("tells a test of a job that has failed", async () => {
      const { world, ada } = await begin();
      await take(ada, ...insert(item(1, 2n ** 63n - 1n)));
      const pass = take(ada, { tag: "Reprice", value: 1n }).then(() => world.advance(seconds(1)));
      await assert.rejects(pass, /a timer or a job has failed.*\nreprice: /);
    });

    test("sends requests with secrets, and gets their answers", async () => {
      const { world, ada } = await begin();
      await take(ada, { tag: "Fetch", value: "a&é ~" });
      const [sent] = await world.requests();
      assert.ok(sent);
      assert.deepEqual(
        [sent.method, sent.url, sent.text, sent.headers.authorization],
        [
          "POST",
          "https://store.example/buy?a=1&word=a%26%C3%A9%20~",
          "the%20word=a%26%C3%A9%20~&key=~KEY~",
          "Bearer ~KEY~",
        ],
      );
      assert.equal(sent.headers["x-key"], sent.headers["idempotency-key"]);
      await sent.respond(201, "sold", { "x-price": "9" });
      await take(ada, { tag: "Fetch", value: "" });
      for (let second = 0; second < 60; second++) {
        await (await world.requests())[0]?.fail("the line is dead");
        await world.advance(seconds(1));
      }
      const [answer, failure] = (await notesOf(ada)).slice(2);
      assert.equal(answer, "true 201 9 sold");
      assert.match(failure ?? "", /the line is dead/);
    });

    for (const later of [RUST, TYPESCRIPT]) {
      test(`migrates to a release in ${later.name}`, async () => {
        const { world, ada } = await begin();
        await take(
          ada,
          ...insert(item(1, -1n), item(2, 1n)),
          { tag: "Write", value: "two words" },
          { tag: "After", value: seconds(1) },
        );
        await assert.rejects(world.publish(later.next), /allow-data-loss/);
        await world.publish(later.next, { allowDataLoss: true });
        await world.advance(seconds(1));
        assert.deepEqual(await world.rows(released.Ware), [
          { id: 1, aisle: 1, price: -1n, label: null, stock: 0 },
          { id: 2, aisle: 1, price: 1n, label: null, stock: 5 },
        ]);
        const notes = (await world.rows(released.Note)).slice(-2).map((it) => it.words);
        assert.deepEqual(notes, [["two", "words"], ["dong"]]);
      });
    }

    test("carries on if the next release's hook rejects", async () => {
      const { world, ada } = await begin();
      await take(ada, ...insert(item(666)));
      await assert.rejects(world.publish(next, { allowDataLoss: true }), /ware 666 is cursed/);
      assert.deepEqual((await take(ada, { tag: "All" })).items, [item(666)]);
    });
  });
}
