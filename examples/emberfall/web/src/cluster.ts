/** The cluster's panel: each node's role, this page's link, and the button that kills the primary. */

import { byId, ignoreRepeats, make, setText } from "./dom.js";
import type { Game } from "./game.js";
import { type ClusterNode, killPrimary, listNodes } from "./host.js";

const REFRESH_MS = 400;

export async function showCluster(game: Game): Promise<never> {
  tellOfReconnects(game);
  ignoreRepeats(byId("kill"));
  byId("kill").addEventListener("click", () => {
    killPrimary().then(showNodes, (error) => game.tell(`Cannot kill it: ${error.message}.`));
  });
  for (;;) {
    showLink(game);
    showNodes(await listNodes().catch(() => []));
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  }
}

function showNodes(nodes: readonly ClusterNode[]): void {
  const describe = ({ state }: ClusterNode, at: number) =>
    Object.assign(make("li", make("small", `node ${at + 1}`), state), { className: state });
  byId("nodes").replaceChildren(...nodes.map(describe));
  byId<HTMLButtonElement>("kill").disabled =
    nodes.length === 0 || nodes.some(({ serves }) => !serves);
}

function showLink({ client, callMs }: Game): void {
  const timing = callMs === null ? "" : ` · last call ${Math.round(callMs)} ms`;
  const live = `Live on node ${client.node + 1}${timing}`;
  const away = client.status === "stopped" ? "Disconnected" : "Reconnecting…";
  setText(byId("link"), client.status === "live" ? live : away);
}

function tellOfReconnects({ client, tell }: Game): void {
  let lostAt: number | null = null;
  client.on("disconnected", ({ node }) => {
    if (lostAt === null) tell(`Lost node ${node + 1}.`);
    lostAt ??= performance.now();
  });
  client.on("connected", ({ node }) => {
    if (lostAt !== null)
      tell(`Back on node ${node + 1} after ${Math.round(performance.now() - lostAt)} ms.`);
    lostAt = null;
  });
  client.on("stopped", (reason) => tell(`Disconnected: ${reason.message}.`));
}
