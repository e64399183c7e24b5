// Programs whose files import each other, in cycles too, and use a CommonJS library.

import type { Program } from "./compare.js";
import type { Dice } from "./dice.js";

const FILES = 3;
const SLOPPY_OR_NOT = [
  "function (a, b) { a = b; return arguments[0]; }",
  "function () { return typeof (function () { return this; })(); }",
  "function (a) { leaked = a; return leaked; }",
  "function (a) { var it = Object.freeze({ n: 1 }); it.n = a; return [it.n, delete it.n]; }",
  "function () { { function inner() {} } return typeof inner; }",
  'function (a) { "use strict"; a = 5; return [arguments[0], (function () { return this; })()]; }',
  "function () { return typeof function () { return this; }.call(5); }",
];

export function files(dice: Dice): Program {
  const program: Program = {};
  for (let own = 0; own < FILES; own++) {
    // Most imports lead onwards, so that many programs load.
    const other = own + 1 < FILES && dice.below(4) > 0 ? own + 1 : dice.below(FILES);
    const imported = dice.either(
      () => `import { item as theirs } from "./file${other}.js";`,
      () => `import theirs from "./file${other}.js";`,
      () => `import * as all from "./file${other}.js";`,
    );
    const theirs = imported.includes("*") ? "all.item" : "theirs";
    const item = dice.pick(
      `const item = { price: ${own} };`,
      `let item = ${own};`,
      `var item = "${own}";`,
      "class item { static make() { return new item(); } }",
      "function item() {}",
      "const item = () => {};",
      `const [item, { more = 1 }] = [${own}, {}];`,
      "let item;",
      "var first = item, item = item || 2, /* more */ last = last;",
      "const first = 1, item = first;",
    );
    const early = dice.pick(
      "0",
      "0",
      "0",
      "0",
      "0",
      theirs,
      `typeof ${theirs}`,
      "read()",
      "mine()",
    );
    const statements = [
      `export ${item}`,
      `export const early = [${early}].concat();`,
      `export default ${dice.pick("class {}", "function () {}", "() => {}", "{ price: 9 }", "class Game {}")};`,
    ];
    statements.push(...statements.splice(0, dice.below(3)));
    program[`src/file${own}.js`] = [
      imported,
      ...statements,
      `export function read() { return ${theirs}; }`,
      "function mine() { return item; }",
    ].join("\n");
  }
  const functions = dice.many(4, () => dice.pick(...SLOPPY_OR_NOT));
  const library = `${dice.pick("", "", '"use strict";\n')}module.exports = [${functions}];`;
  const each = (make: (at: number) => string) => dice.many(FILES, make).join("\n");
  const first = dice.below(FILES);
  return {
    ...program,
    "node_modules/old/package.json": "{}",
    "node_modules/old/index.js": library,
    "src/main.js": `${each((at) => `import * as file${(at + first) % FILES} from "./file${(at + first) % FILES}.js";`)}
      import old from "old";
      export const cases = [
        ${each((at) => `() => [file${at}, file${at}.read(), ["constructor", "toString", "item"].map((it) => it in file${at})],`)}
        ...old.map((it) => () => it(1, 2)),
        () => { Object.freeze([1])[0] = 2; },
      ];`,
  };
}
