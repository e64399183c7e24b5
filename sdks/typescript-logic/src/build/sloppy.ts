// Restores two rules of the old mode that the bundler breaks in a CommonJS file.

import type * as acorn from "acorn";
import * as walk from "acorn-walk";
import type { Bundle } from "./bundle.js";
import type { Edit } from "./script.js";

const NAME = /^[\p{ID_Continue}$]+/u;

export function keepSloppyRules(program: acorn.Program, { sourceAt }: Bundle): Edit[] {
  const edits = new Map<number, Edit>();
  const replace = ({ start, end }: acorn.Node, text: string) =>
    edits.set(start, [start, end, text]);

  walk.ancestor(program, {
    // With an escape in it, this is a text like any other. The bundler prints it without one.
    ExpressionStatement({ directive, expression }) {
      if (directive === "use strict" && /^.[a-z ]*\\/.test(sourceAt(expression.loc?.start))) {
        replace(expression, '""');
      }
    },
    // Inside `with`, a `var` sets the object's property of its name, so it must not be renamed.
    VariableDeclarator({ id }, _, ancestors) {
      const owner = ancestors.findLast((it) => it.type.includes("Function"));
      const inside = owner ? ancestors.slice(ancestors.indexOf(owner)) : [];
      if (!owner || id.type !== "Identifier") return;
      if (!inside.some((it) => it.type === "WithStatement")) return;
      const own = NAME.exec(sourceAt(id.loc?.start))?.[0];
      if (!own || own === id.name || !id.name.startsWith(own)) return;
      walk.full(owner, (it) => {
        if (it.type === "Identifier" && it.name === id.name) replace(it, own);
      });
    },
  });
  return [...edits.values()];
}
