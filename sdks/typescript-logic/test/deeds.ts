// A game whose one call does any of a list of deeds.

import assert from "node:assert/strict";
import { call, t } from "worldkeep-logic";
import { TestWorld } from "worldkeep-logic/testing";
import { writeGame } from "./inline.js";

export const run = call("run", { takes: { deed: t.u32 }, returns: t.string }, () => "");
const FIRST_LINE = 4;

/** Each deed is a line of a call that returns text. The top level takes one line. */
export async function gameOf(
  topLevel: string,
  deeds: string[],
  others: Record<string, string> = {},
) {
  const game = writeGame(
    `const Row = table("row", { columns: { id: t.u8, big: t.option(t.u64), real: t.option(t.f32), text: t.option(t.string), who: t.option(t.identity), list: t.option(t.list(t.struct({ n: t.i8 }))), pair: t.option(t.array(t.bool, 2)), bytes: t.option(t.bytes), mood: t.option(t.enum("Mood", { Calm: t.unit })) }, key: "id" }); ${topLevel}
    const run = call("run", { takes: { deed: t.u32 }, returns: t.string }, ({ deed }) => { switch (deed) {
    ${deeds.map((deed, at) => `case ${at}: { ${deed}; return ""; }`).join("\n")}
    }});
    export default game({ tables: [Row], calls: [run] });`,
    others,
  );
  const world = await TestWorld.start({ game });
  return { world, ada: await world.connect("ada") };
}

/** Each deed must fail with that text, at its own line. */
export async function expectFailures(topLevel: string, cases: [deed: string, text: string][]) {
  const { world, ada } = await gameOf(
    topLevel,
    cases.map(([deed]) => `Row.insert({ id: 99 }); ${deed}`),
  );
  for (const [deed, [source, text]] of cases.entries()) {
    const outcome = await ada.attempt(run, { deed });
    assert.ok(outcome.kind === "failed" && outcome.cause, `${source} gave ${outcome.kind}`);
    const all = outcome.cause.text + outcome.cause.backtrace;
    assert.ok(all.includes(text), `${source} gave ${all}`);
    assert.match(all, new RegExp(`in run at src/game.ts:${FIRST_LINE + deed}(;|$)`), source);
  }
  assert.deepEqual(await (await world.admin()).query("SELECT * FROM row"), []);
}
