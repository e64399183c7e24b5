/** Stands between a browser and a node, for TCP and UDP on one port, and spoils what passes. */

import { createSocket, type Socket as UdpSocket } from "node:dgram";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { eventually } from "./world.js";

const HOST = "127.0.0.1";

export async function startRelay(nodeUrl: string) {
  const nodePort = Number(new URL(nodeUrl).port);
  const { tcp, udp, port } = await eventually(listenOnBoth);
  const streams = new Set<Socket>();
  /** The socket that stands for each of the browser's ports. */
  const mappings = new Map<number, UdpSocket>();
  const forgetMappings = () => {
    for (const mapping of mappings.values()) mapping.close();
    mappings.clear();
  };
  const relay = {
    url: `ws://${HOST}:${port}`,
    /** The share of datagrams that is lost, each way. */
    loss: 0,
    webSocketBytes: 0,
    /** What it takes out of each WebSocket's request, as a proxy may. */
    dropped: null as RegExp | null,
    /** As when a router starts over: datagrams come from new ports, and old connections hang. */
    move() {
      forgetMappings();
      for (const stream of streams) stream.unpipe().pause();
    },
    stop() {
      forgetMappings();
      for (const stream of streams) stream.destroy();
      tcp.close();
      udp.close();
    },
  };

  tcp.on("connection", (near) => {
    const far = connect(nodePort, HOST);
    for (const [from, to] of [
      [near, far],
      [far, near],
    ] as const) {
      streams.add(from.setNoDelay());
      from.on("error", () => to.destroy());
      from.on("data", (bytes) => {
        relay.webSocketBytes += bytes.length;
      });
    }
    far.pipe(near);
    near.once("data", (request) => {
      far.write(request.toString("latin1").replace(relay.dropped ?? "", ""), "latin1");
      near.pipe(far);
    });
  });
  const passes = () => Math.random() >= relay.loss;
  udp.on("message", (datagram, from) => {
    const mapping =
      mappings.get(from.port) ??
      createSocket("udp4", (answer) => passes() && udp.send(answer, from.port, HOST));
    mappings.set(from.port, mapping);
    if (passes()) mapping.send(datagram, nodePort, HOST);
  });
  return relay;
}

async function listenOnBoth() {
  const [tcp, udp] = [createServer().listen(0, HOST), createSocket("udp4")];
  await once(tcp, "listening");
  const { port } = tcp.address() as AddressInfo;
  await once(udp.bind(port, HOST), "listening").catch((error) => {
    tcp.close();
    udp.close();
    throw error;
  });
  return { tcp, udp, port };
}
