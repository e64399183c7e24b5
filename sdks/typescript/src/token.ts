/** Whose a token is. */

import { fromUtf8 } from "./utf8.js";

/**
 * A node makes an identity of a token's issuer and subject alone, but says nothing of a token that
 * it refuses or has yet to see. So the client reads the two claims itself.
 */
export function isSamePlayer(left: string, right: string): boolean {
  const player = playerOf(left);
  return left === right || (player !== null && player === playerOf(right));
}

function playerOf(token: string): string | null {
  try {
    const base64 = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0));
    const { iss, sub } = JSON.parse(fromUtf8(bytes));
    return typeof iss === "string" && typeof sub === "string" ? JSON.stringify([iss, sub]) : null;
  } catch {
    return null;
  }
}
