/** Emberfall in a browser: gets a pass, connects, and starts the map and the panels. */

import { showCluster } from "./cluster.js";
import { Controls } from "./controls.js";
import { byId, onSubmit, setText } from "./dom.js";
import { Game } from "./game.js";
import { join, listNodes, type Pass } from "./host.js";
import { showMarket } from "./market.js";
import { showPanels, tell } from "./panels.js";
import { Scene } from "./scene.js";

function askForPass(): Promise<Pass> {
  const gate = byId<HTMLDialogElement>("gate");
  const enter = byId<HTMLButtonElement>("enter");
  gate.addEventListener("cancel", (event) => event.preventDefault());
  gate.showModal();
  return new Promise((resolve) => {
    onSubmit(byId<HTMLFormElement>("join"), async (fields) => {
      // Each request makes a hero. A disabled button also stops the Enter key.
      enter.disabled = true;
      try {
        resolve(await join(String(fields.get("name"))));
        gate.close();
      } catch (error) {
        setText(byId("refusal"), error instanceof Error ? error.message : String(error));
        enter.disabled = false;
      }
    });
  });
}

async function play(): Promise<void> {
  // A reload comes back as the same hero, and another tab is another hero.
  const kept = sessionStorage.getItem("pass");
  const pass: Pass = kept ? JSON.parse(kept) : await askForPass();
  sessionStorage.setItem("pass", JSON.stringify(pass));

  const game = new Game(pass, await listNodes(), tell);
  game.client.on("stopped", () => sessionStorage.removeItem("pass"));
  showCluster(game);
  await game.subscribe();
  new Controls(game, new Scene(game, byId<HTMLCanvasElement>("map")));
  showPanels(game);
  showMarket(game);
  tell("Click a monster to attack, a resource to gather, or a hero to trade with.");
}

play().catch((error) => tell(`Cannot play: ${error}`));
