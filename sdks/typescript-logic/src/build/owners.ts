// Tells the engine which of the top level's work is the game's own, so that it can make the results constant.

import type * as acorn from "acorn";
import type { Bundle } from "./bundle.js";
import type { Edit } from "./script.js";
import { isCallOf, isImportOfCommonJs, isInGame } from "./top-level.js";

/** A variable of the script. It has the exports of each CommonJS or JSON file of the game's that was loaded. */
export const OWN_EXPORTS = "__worldkeep_exports";

const LOADER = "__worldkeep_loader";
/** Comes before the bundle, and has no line's end. */
export const OWNERS_OPENING = `const ${OWN_EXPORTS} = { __proto__: null };
const ${LOADER} = (load, isOfGame, key) => () => {
  const outer = __worldkeep.enterFile(isOfGame);
  try { return isOfGame ? ${OWN_EXPORTS}[key] = load() : load(); } finally { __worldkeep.enterFile(outer); }
};`.replaceAll("\n", " ");

export function* tellOwners(program: acorn.Program, bundle: Bundle): Generator<Edit> {
  let wasOfGame = false;
  for (const statement of program.body) {
    const [first] = statement.type === "VariableDeclaration" ? statement.declarations : [];
    const isOfGame = isInGame(statement, bundle) && !isImportOfCommonJs(first?.init);
    if (isOfGame !== wasOfGame) {
      yield [statement.start, statement.start, `__worldkeep.enterFile(${Number(isOfGame)});`];
    }
    wasOfGame = isOfGame;
    if (first?.id.type === "Identifier" && isCallOf("__commonJS", first.init)) {
      const { name } = first.id;
      const loader = `${LOADER}(${name}, ${Number(isOfGame)}, ${statement.start})`;
      yield [statement.end, statement.end, `${name} = ${loader};`];
    }
  }
}
