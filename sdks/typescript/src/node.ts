/** The entry for Node, which has no `WebSocket` of its own in version 20. */

import { WebSocket } from "ws";
import { type ClientOptions, Client as PortableClient } from "./client.js";

export * from "./index.js";

export class Client extends PortableClient {
  constructor(options: ClientOptions) {
    const openSocket = (url: string) => new WebSocket(url, { perMessageDeflate: false });
    super({ openSocket, ...options });
  }
}
