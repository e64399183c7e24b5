// In the old mode, a function that a block declares is also assigned to the variable of its name outside. The
// bundler writes that as `let f2 = function () {}; var f = f2`, which goes wrong if `f` is a parameter.

import type * as acorn from "acorn";
import * as walk from "acorn-walk";
import type { Bundle } from "./bundle.js";
import type { Edit } from "./script.js";
import { naming } from "./switches.js";
import { namesIn } from "./top-level.js";

const NAME = /^[\p{ID_Continue}$]+/u;

export function keepBlockFunctions(program: acorn.Program, { sourceAt }: Bundle): Edit[] {
  const edits: Edit[] = [];
  const insert = (at: number, text: string) => edits.push([at, at, text]);

  walk.ancestor(program, {
    VariableDeclarator({ id, init }, _, path) {
      if (id.type !== "Identifier" || init?.type !== "Identifier") return;
      const ancestors = path as acorn.AnyNode[];
      const start = ancestors.findLastIndex((it) => it.type.includes("Function"));
      if (start < 0) return;
      const [owner, ...inside] = ancestors.slice(start) as [acorn.Function, ...acorn.AnyNode[]];
      const isParameter = owner.params.flatMap(namesIn).includes(id.name);
      const caughtAt = inside.findIndex(
        (it) => it.type === "CatchClause" && namesIn(it.param ?? null).includes(id.name),
      );
      if (!isParameter && caughtAt < 0) return;
      const call = new Map(statementsAround(inside).flatMap(naming)).get(init.name);
      const ownName = (call?.arguments[1] as acorn.Literal | undefined)?.value;
      if (!call || ownName !== NAME.exec(sourceAt(id.loc?.start))?.[0]) return;

      // A function's parameter keeps its value. A caught one does too, and the variable behind it is set.
      const setter = `__worldkeep_set_${id.start}`;
      const setting = isParameter ? "" : `${setter}(${init.name}), `;
      edits.push([init.start, init.end, `(${setting}${id.name})`]);
      const attempt = inside[caughtAt - 1];
      if (isParameter || !attempt) return;
      insert(attempt.start, `{ let ${setter} = (__it) => ${id.name} = __it; `);
      insert(attempt.end, "}");
    },
  });
  return edits;
}

/** Those of the block or the `switch` that has the declaration with which `path` ends. */
function statementsAround(path: acorn.AnyNode[]): acorn.Statement[] {
  const [outer, block] = [path.at(-4), path.at(-3)];
  if (outer?.type === "SwitchStatement") return outer.cases.flatMap((it) => it.consequent);
  // A function's own body declares its functions in the ordinary way.
  return block?.type === "BlockStatement" && path.length > 3 ? block.body : [];
}
