import { isInEngine, native } from "./native.js";

/**
 * Lets calls change a top-level value, such as a buffer, or the variables of a closure. Each call finds
 * it as it is now. All else that the top level holds is constant, as engine/constants.c explains.
 */
export function scratch<T>(value: T): T {
  return isInEngine ? native.scratch(value) : value;
}
