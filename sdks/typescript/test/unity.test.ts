/** The browser's half of the C# SDK's web transport, with stand-ins for what Unity gives it. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { runInNewContext } from "node:vm";
import { WebSocket, WebSocketServer } from "ws";

test("Unity's plugin passes messages both ways, and keeps those before a close", async (context) => {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  context.after(() => server.close());
  server.on("connection", (socket) =>
    socket.on("message", (data) => {
      for (const answer of [data, Buffer.of(9)]) socket.send(answer);
      socket.close();
    }),
  );
  await once(server, "listening");
  const HEAPU8 = Uint8Array.of(0, 0, 1, 2, 3, 0, 0, 0, 0);
  const source = readFileSync(new URL("../../csharp/unity/Worldkeep.jslib", import.meta.url));
  const plugin = runInNewContext(
    `${source}; var worldkeep = LibraryManager.library.$worldkeep; LibraryManager.library`,
    {
      HEAPU8,
      WebSocket,
      UTF8ToString: String,
      LibraryManager: { library: {} },
      mergeInto: Object.assign,
      autoAddDeps() {},
    },
  );
  assert.equal(plugin.WorldkeepState(plugin.WorldkeepOpen("no address")), 2);

  const id = plugin.WorldkeepOpen(`ws://127.0.0.1:${(server.address() as AddressInfo).port}`);
  while (plugin.WorldkeepState(id) === 0) await setTimeout(1);
  plugin.WorldkeepSend(id, 1, 1, 3);
  while (plugin.WorldkeepState(id) === 1) await setTimeout(1);
  const receive = (into: number, room: number) => plugin.WorldkeepReceive(id, into, room);
  assert.deepEqual([receive(0, 2), receive(5, 3), receive(8, 1), receive(0, 2)], [3, 3, 1, -1]);
  assert.deepEqual([...HEAPU8], [0, 0, 1, 2, 3, 1, 2, 3, 9]);
  plugin.WorldkeepClose(id);
});
