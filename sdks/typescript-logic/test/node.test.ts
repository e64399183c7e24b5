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
