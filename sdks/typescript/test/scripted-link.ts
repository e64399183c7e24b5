/** For `compare-sdk`: a clock that stands still, and a link that the commands work. */

import type { Socket } from "worldkeep";

type Print = (event: string, fields: object) => void;

export class ScriptedLink {
  private socket = new EventTarget();

  constructor(private readonly print: Print) {}

  readonly options = {
    retryDelayMaxMs: 0,
    openSocket: () => {
      this.print("dialled", {});
      this.socket = Object.assign(new EventTarget(), {
        send: (bytes: Uint8Array) =>
          this.print("sent", { bytes: Buffer.from(bytes).toString("hex") }),
        close() {},
      });
      return this.socket as unknown as Socket;
    },
  };

  /** Returns whether the command was for the link. */
  obey({ do: verb, bytes = "" }: { do: string; bytes?: string }): boolean {
    const name = { open: "open", frame: "message", cut: "close" }[verb];
    if (name)
      this.socket.dispatchEvent(new MessageEvent(name, { data: Buffer.from(bytes, "hex") }));
    return name !== undefined;
  }
}

/** Returns a function that waits until nothing more happens without time passing. */
export function stopTheClock(): () => Promise<void> {
  const [due, wall] = [new Set<{ run: () => void }>(), Date.now()];
  performance.now = () => 1000;
  Date.now = () => wall;
  Object.assign(globalThis, {
    setTimeout(run: () => void, delay: number) {
      const timer = { run };
      if (delay <= 0) due.add(timer);
      return timer;
    },
    clearTimeout: (timer: { run: () => void }) => due.delete(timer),
  });
  return async () => {
    await new Promise(setImmediate);
    for (const timer of due) {
      due.delete(timer);
      timer.run();
      await new Promise(setImmediate);
    }
  };
}
