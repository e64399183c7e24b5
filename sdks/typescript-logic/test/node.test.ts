// A program that builds gives the result that Node gives, or fails with its file and line.

import assert from "node:assert/strict";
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

test("a function of one `case` can be called in another, also in a library and at the top level", () => {
  const inner = `switch (kind) { case 1: function pay() { return 5 } return -pay(); case 2: return [pay(), pay.name] }`;
  return expectBodiesAsInNode(
    ["return [1, 2].map(old.trade)", "return [1, 2].map(old.after)", "return early"],
    {
      "node_modules/old/index.js": `exports.trade = function (kind) { ${inner} };
        exports.after = function (kind) { switch (kind) { case 1: function pay() {} } return typeof pay };`,
    },
    'import old from "old"; let early; switch (2) { case 1: function game() {} case 2: early = game.name }',
  );
});

test("a CommonJS file keeps its mode after an escaped directive, and its names inside `with`", () =>
  expectBodiesAsInNode(
    ["return old.modes()", "return old.within({ gold: 0 })", "return typeof gold"],
    {
      "node_modules/old/index.js": `function plain() { "use strict"; return typeof this }
        function escaped() { "use\\x20strict"; return typeof this }
        exports.modes = function () { return [plain(), escaped()] };
        exports.within = function (it) { with (it) var gold = 1; var gold; return [it, { gold }] };`,
    },
    'import old from "old";',
  ));

test("a function in a block of the old mode spares a parameter of its name, and passes a caught value", () =>
  expectBodiesAsInNode(
    ["return old.parameter(1)", "return old.caught()", "return old.plain(1)"],
    {
      "node_modules/old/index.js": `exports.parameter = function (pay) { { function pay() {} } if (pay) function pay() {} return pay };
        exports.caught = function () {
          var seen = [];
          if (seen) try { throw 1 } catch (pay) { switch (pay) { case 1: function pay() {} } seen.push(pay) }
          return [seen, pay];
        };
        exports.plain = function (pay2) { { var pay2 = pay; function pay() {} } return [pay, pay2] };`,
    },
    'import old from "old";',
  ));

test("a library builds if browsers go without the module of Node's that it asks for", async () => {
  const library = (browser: object) => ({
    "node_modules/dice/package.json": JSON.stringify({ main: "lib/index.js", browser }),
    "node_modules/dice/lib/index.js":
      'exports.roll = () => 4; exports.seed = () => require("node:crypto") ?? require("crypto");',
  });
  const roll = (browser: object) =>
    expectBodiesAsInNode(["return dice.roll()"], library(browser), 'import dice from "dice";');
  await roll({ crypto: false });
  await assert.rejects(roll({ fs: false }), /Logic has none of Node's modules/);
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

test("a direct `eval` in a library that is a module fails the call that runs it, even inside a `try`", async () => {
  const library = {
    "node_modules/formula/package.json": '{"type": "module", "main": "index.js"}',
    "node_modules/formula/index.js":
      'export const call = 2, indirect = () => (0, eval)("typeof call") + eval?.("typeof call");\nexport const cost = () => eval("call");',
  };
  await assert.rejects(
    expectBodiesAsInNode(["return cost()"], library, 'import { cost } from "formula";'),
    { message: /EvalError at src\/main.ts:2: .* direct eval/ },
  );
  await expectBodiesAsInNode(["return indirect()"], library, 'import { indirect } from "formula";');
});

test("a direct `eval` in a CommonJS library finds its own variables and the globals, and no others", () => {
  const library = `var call = 2, list = require("./list.js");
    exports.run = function (code, hours) { var local = 5; return eval(code) };`;
  const codes = [
    "call",
    "++local",
    "local",
    "hours",
    "list.sword",
    "cases",
    "secret",
    "escape(' ')",
    "table",
    "typeof module",
  ];
  return expectBodiesAsInNode(
    codes.map((code) => `return [formula.run(${JSON.stringify(code)}, 7), secret, escape]`),
    {
      "node_modules/formula/index.js": library,
      "node_modules/formula/list.js": "exports.sword = 900;",
    },
    'import formula from "formula"; const secret = [1], escape = [2];',
  );
});
