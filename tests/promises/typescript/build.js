// Builds both versions of the game into the directory that the argument names.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { build } from "worldkeep-logic/build";

const here = fileURLToPath(new URL(".", import.meta.url));
for (const name of ["first", "next"]) {
  writeFileSync(join(process.argv[2], `${name}.wasm`), await build(here, { main: `${name}.ts` }));
}
