// Functions that make closures in loops and blocks, and leave those in every way.

import type { Dice } from "./dice.js";

interface Scope {
  readonly variables: readonly string[];
  /** The statements that leave it, such as `continue l3`. */
  readonly exits: readonly string[];
  readonly depth: number;
}

export function scopes(dice: Dice): string {
  let names = 0;
  const sometimes = () => `++turn % ${2 + dice.below(3)} === ${dice.below(2)}`;

  const block = (outer: Scope, declared: string[] = [], exits: string[] = []): string => {
    const own = `v${names++}`;
    const scope = {
      variables: [...outer.variables.slice(-2), ...declared, own],
      exits: [...outer.exits, ...exits],
      depth: outer.depth + 1,
    };
    const statements = dice.many(1 + dice.below(3), () => statement(scope));
    return `{ let ${own} = ++turn; ${capture(scope)} ${statements.join(" ")} }`;
  };

  const capture = ({ variables }: Scope) => {
    const [it, name] = [dice.pick(...variables), `f${names++}`];
    return dice.pick(
      `kept.push(() => [${variables}]);`,
      `kept.push(() => ${it} += 100);`,
      `function ${name}() { return ${it}; } kept.push(${name});`,
      `class ${name} { static get() { return [${it}, ${name}.own]; } static own = ${it}; } kept.push(${name}.get);`,
      `kept.push(((first = ${it}, read = () => [first, ${it}]) => read)());`,
    );
  };

  const loop = (scope: Scope) => {
    const [label, it] = [`l${names++}`, `i${names++}`];
    const body = () =>
      block(scope, [it], ["continue", "break", `continue ${label}`, `break ${label}`]);
    const head = dice.pick(
      `for (let ${it} = 0; ${it} < 3; ${it}++)`,
      `for (let ${it} = 0; ${it}++ < 3; )`,
      `for (let ${it} = 0, first = kept.push(() => ${it}); ${it} < 3; kept.push(() => ${it}), ${it}++)`,
      `for (let ${it} of [1, 2, 3])`,
      `for (let [${it}] of rounds())`,
      `for (let ${it} in [1, 2])`,
    );
    return `${label}: ${head} ${body()}`;
  };

  /** Its cases share one scope, whose functions exist before any case runs. They may hide others. */
  const sharedCases = (scope: Scope) => {
    const [it, own] = [
      dice.pick(...scope.variables),
      dice.pick(`f${names++}`, "rounds", "outcome"),
    ];
    const declared = dice.pick(
      `function ${own}() { return ${it}; }`,
      `function* ${own}(n = (${it})) { yield n; } function other() {}`,
      `async function other() {} function ${own}() { return other.name; }`,
      `let ${own} = function () { return ${it}; };`,
    );
    const use = `try { kept.push(${own}, () => ${own}.name); } catch { turn += 7; }`;
    const cases = [`case 0: ${use} break;`, `case 1: ${use}`, "default: turn++;"];
    cases[dice.below(3)] += ` ${declared}`;
    return `switch (turn % 3) { ${cases.join(" ")} }`;
  };

  const statement = (scope: Scope): string => {
    const simple = [
      () => capture(scope),
      () => `if (${sometimes()}) ${dice.pick(...scope.exits)};`,
    ];
    if (scope.depth > 2) return dice.either(...simple);
    const error = `e${names++}`;
    const handler = () => `catch (${error}) ${block(scope, [error])}`;
    return dice.either(
      ...simple,
      () => loop(scope),
      () => `try ${block(scope, [], ["throw turn"])} ${handler()}`,
      () => `try ${block(scope, [], ["return turn"])} finally ${block(scope)}`,
      () => `try ${block(scope, [], ["throw turn"])} ${handler()} finally ${block(scope)}`,
      () => `switch (turn % 3) { case 0: ${block(scope, [], ["break"])} default: ${block(scope)} }`,
      () => sharedCases(scope),
    );
  };

  const body = loop({ variables: [], exits: ["throw turn", "return turn"], depth: 0 });
  const rounds =
    "function* rounds() { for (let n = 0; n < 2; n++) { kept.push(() => n); yield [n]; } }";
  return `let turn = 0, end; const kept = []; ${rounds}
    try { end = (() => { ${body} })(); } catch (thrown) { end = [thrown]; }
    return [end, kept.map((it) => it()).join(" ").split("").reduce((sum, it) => (sum * 31 + it.charCodeAt(0)) | 0, 0)];`;
}
