// The bundler turns a plain function that a `case` declares into a `let`, which the other cases could not use.

import type * as acorn from "acorn";
import * as walk from "acorn-walk";
import type { Bundle } from "./bundle.js";
import type { Edit } from "./script.js";
import { isCallOf, namesIn } from "./top-level.js";

/** Declares those functions again, and names each function before any case runs. */
export function hoistInSwitches(program: acorn.Program, { code }: Bundle): Edit[] {
  const edits: Edit[] = [];
  const replace = (start: number, end: number, text: string) =>
    edits.push([start, end, code.slice(start, end).replace(/[^\n]/g, "") + text]);

  walk.simple(program, {
    SwitchStatement({ cases }) {
      const statements = cases.flatMap((it) => it.consequent);
      // Any other function is inside the call that names it.
      const namings = new Map(statements.flatMap(naming));
      const renamed: string[] = [];
      const moveNaming = (name: string) => {
        const call = namings.get(name);
        if (!call) return;
        const own = (call.arguments[1] as acorn.Literal).value;
        if (own !== name) renamed.push(code.slice(call.start, call.end));
        replace(call.start, call.end, "");
      };
      for (const statement of statements) {
        if (statement.type === "FunctionDeclaration") moveNaming(statement.id.name);
        if (statement.type !== "VariableDeclaration" || statement.kind !== "let") continue;
        let start = statement.start;
        for (const { id, init } of statement.declarations) {
          const [name = ""] = namesIn(id);
          if (init?.type !== "FunctionExpression" || !namings.has(name)) break;
          replace(start, code.indexOf("(", init.start), `function ${name}`);
          start = init.end;
          moveNaming(name);
        }
      }
      // A first case that never matches runs before all others.
      const first = cases[0]?.start ?? 0;
      if (renamed.length > 0) edits.push([first, first, `case (${renamed}, {}): `]);
    },
  });
  return edits;
}

/** The function that the statement names, and the call that does so. */
export function naming(statement: acorn.Statement): [string, acorn.CallExpression][] {
  const call = statement.type === "ExpressionStatement" ? statement.expression : undefined;
  return isCallOf("__name", call) && call.arguments[0]?.type === "Identifier"
    ? [[call.arguments[0].name, call]]
    : [];
}
