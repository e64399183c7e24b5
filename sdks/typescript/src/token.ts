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

/** Stands for a token's player in a save, which must not hold the token. It is FNV-1a, over UTF-16. */
export function playerHash(token: string): number {
  const player = playerOf(token) ?? token;
  let hash = 0x811c_9dc5;
  for (let at = 0; at < player.length; at++) {
    hash = Math.imul(hash ^ player.charCodeAt(at), 0x0100_0193);
  }
  return hash >>> 0;
}

function playerOf(token: string): string | null {
  try {
    const base64 = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const { iss, sub } = JSON.parse(atob(base64).replace(/[\x80-\xff]+/g, decodedIfValid));
    if (typeof iss !== "string" || typeof sub !== "string") return null;
    // Google names itself in two ways, and a node takes them for one.
    return `${iss === "accounts.google.com" ? "https://" : ""}${iss}\0${sub}`;
  } catch {
    return null;
  }
}

/** Another claim may hold bytes that are no UTF-8. */
function decodedIfValid(bytes: string): string {
  try {
    return fromUtf8(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0)));
  } catch {
    return "\ufffd";
  }
}
