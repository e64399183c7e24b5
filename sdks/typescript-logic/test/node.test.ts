// A program that builds gives the result that Node gives, or fails with its file and line.

import { test } from "node:test";
import { expectAsInNode, expectBodiesAsInNode } from "./programs/compare.js";
import { Dice, seeds } from "./programs/dice.js";
import { files } from "./programs/files.js";
import { scopes } from "./programs/scopes.js";
import {
  classes,
  collections,
  dates,
  globals,
  numbers,
  orders,
  texts,
  typedArrays,
} from "./programs/values.js";

const CASES_OF_A_SEED = 400;
const PROGRAMS_OF_A_SEED = 20;

for (const seed of seeds(1)) {
  for (const generate of [
    orders,
    scopes,
    texts,
    numbers,
    dates,
    typedArrays,
    classes,
    collections,
    globals,
  ]) {
    test(`${generate.name} are as in Node, with seed ${seed}`, () => {
      const dice = new Dice(seed);
      return expectBodiesAsInNode(dice.many(CASES_OF_A_SEED, () => generate(dice)));
    });
  }

  test(`files and libraries load as in Node, with seed ${seed}`, async () => {
    const dice = new Dice(seed);
    for (const program of dice.many(PROGRAMS_OF_A_SEED, () => files(dice))) {
      await expectAsInNode(program);
    }
  });
}

test("a CommonJS file has `require`, and a module has not", () => {
  const library = `exports.price = typeof require === "function" ? require("./list.js").sword : 0;
    exports.load = function (name) { var load = require; return load(name) };`;
  return expectBodiesAsInNode(
    ["return prices.price", 'return prices.load("absent")', "return typeof require"],
    {
      "node_modules/prices/index.js": library,
      "node_modules/prices/list.js": "exports.sword = 900;",
    },
    'import prices from "prices";',
  );
});

test("a text that looks like the comment of a source map is kept", () =>
  expectBodiesAsInNode([
    'return "hud();//# sourceMappingURL=hud.js.map"',
    "return `hud()\n//# sourceMappingURL=hud.js.map`",
  ]));

test("a library may have `import.meta` in code that the game does not use", () =>
  expectBodiesAsInNode(
    ["return price"],
    {
      "node_modules/prices/package.json": '{"type": "module", "main": "index.js"}',
      "node_modules/prices/index.js": "export const price = 9, place = () => import.meta.url;",
    },
    'import { price } from "prices";',
  ));

const todo = "the bundler renames a module's top-level variables, which `eval` cannot know";
test("a direct `eval` in a library that is a module finds its variables", { todo }, () =>
  expectBodiesAsInNode(
    ["return cost()"],
    {
      "node_modules/formula/package.json": '{"type": "module", "main": "index.js"}',
      "node_modules/formula/index.js": 'const call = 2; export const cost = () => eval("call");',
    },
    'import { cost } from "formula";',
  ),
);
