import { isArrayBuffer, isBytes } from "./realms.js";

/** The part of a browser's `WebSocket` that is used. */
export interface Socket {
  binaryType: string;
  addEventListener(name: "open" | "close", listener: () => void): void;
  addEventListener(name: "error", listener: (event: object) => void): void;
  addEventListener(name: "message", listener: (event: { data: unknown }) => void): void;
  send(data: Uint8Array<ArrayBuffer>): void;
  close(): void;
  /** Closes without the handshake, where that is possible. */
  terminate?(): void;
  readonly usesDatagrams?: boolean;
}

/** Never a `Buffer`, whose methods differ, and whose views would reach the program. */
export function bytesOf(data: unknown): Uint8Array | null {
  if (isBytes(data)) return new Uint8Array(data.buffer, data.byteOffset, data.length);
  return isArrayBuffer(data) ? new Uint8Array(data) : null;
}

export function hangUp(socket: Socket): void {
  if (socket.terminate) socket.terminate();
  else socket.close();
}
