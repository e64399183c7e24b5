/** Something is wrong with the game. The message says what and where. */
export class BuildError extends Error {
  override readonly name = "BuildError";
}
