/** A process that plays a node to `bench.ts`, so that its work is not counted as the client's. */

import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { WebSocketServer } from "ws";
import { framesOf, WORKLOADS } from "./bench-frames.js";

const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
await once(server, "listening");
for (const workload of WORKLOADS) {
  const [greeting, frames] = framesOf(workload);
  process.send?.((server.address() as AddressInfo).port);
  const [socket] = await once(server, "connection");
  await once(socket, "message");
  socket.send(greeting);
  await once(process, "message");
  for (const frame of frames) socket.send(frame);
  await once(socket, "close");
}
server.close();
process.disconnect();
