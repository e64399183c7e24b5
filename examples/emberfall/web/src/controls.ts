/** Turns keys and clicks into calls. */

import { type Avatar, type Node, tables } from "./bindings.js";
import { byId } from "./dom.js";
import type { Game } from "./game.js";
import { distance, nearest, type Point, pointOf } from "./geometry.js";
import type { Scene } from "./scene.js";

const PACE_MS = 100;
const PACE_STEPS = 9;
/** In an outage the hero stops this far ahead of what the world has confirmed. */
const STEPS_OUT_MAX = 4;
/** How near a click must be to a figure, in steps. */
const REACH = 9;
const DIRECTIONS: Record<string, readonly [east: number, south: number]> = {
  KeyW: [0, -1],
  KeyA: [-1, 0],
  KeyS: [0, 1],
  KeyD: [1, 0],
  ArrowUp: [0, -1],
  ArrowLeft: [-1, 0],
  ArrowDown: [0, 1],
  ArrowRight: [1, 0],
};

export class Controls {
  private readonly held = new Set<string>();
  private destination: Point | null = null;
  private stepsOut = 0;

  constructor(
    private readonly game: Game,
    private readonly scene: Scene,
  ) {
    addEventListener("keydown", (event) => this.press(event));
    addEventListener("keyup", ({ code }) => this.held.delete(code));
    addEventListener("blur", () => this.held.clear());
    byId("attack").addEventListener("click", () => this.attack());
    byId("gather").addEventListener("click", () => this.gather());
    byId("map").addEventListener("click", (event) => this.click(scene.pointAt(event)));
    setInterval(() => this.step(), PACE_MS);
  }

  private press(event: KeyboardEvent): void {
    const isTyping = event.target instanceof Element && event.target.closest("input, select");
    if (isTyping || event.ctrlKey || event.metaKey || event.altKey) return;
    if (event.code in DIRECTIONS) event.preventDefault();
    if (event.repeat) return;
    if (event.code === "KeyF") this.attack();
    if (event.code === "KeyE") this.gather();
    if (event.code in DIRECTIONS) {
      this.held.add(event.code);
      this.destination = null;
      this.step();
    }
  }

  private attack(): void {
    const { game } = this;
    const monster = game.position && nearest(game.rows(tables.monster), game.position);
    if (monster) game.attack(monster.id);
    else game.tell("No monster is in view.");
  }

  private gather(): void {
    const { game } = this;
    const node = game.position && nearest(game.rows(tables.node), game.position);
    if (node) game.gather(node);
    else game.tell("There is nothing here to gather.");
  }

  private click(point: Point): void {
    const { game, scene } = this;
    const clicked = <R extends Avatar | Node>(rows: Iterable<R>, placeOf: (row: R) => Point) => {
      const row = nearest(rows, point, placeOf);
      return row && distance(placeOf(row), point) < REACH ? row : undefined;
    };
    const monster = clicked(game.rows(tables.monster), (it) => scene.drawnAt(tables.monster, it));
    const hero = clicked(game.rows(tables.avatar), (it) => scene.drawnAt(tables.avatar, it));
    const node = clicked(game.rows(tables.node), pointOf);
    if (monster) game.attack(monster.id);
    else if (hero) game.pick(hero.id);
    else if (node) game.gather(node);
    else this.destination = point;
  }

  private heading(from: Point): Point {
    if (this.destination) return { x: this.destination.x - from.x, y: this.destination.y - from.y };
    const sum = (axis: 0 | 1) =>
      [...this.held].reduce((total, key) => total + (DIRECTIONS[key]?.[axis] ?? 0), 0);
    return { x: sum(0) * PACE_STEPS, y: sum(1) * PACE_STEPS };
  }

  private async step(): Promise<void> {
    const from = this.game.predictedPosition;
    if (!from || this.stepsOut === STEPS_OUT_MAX) return;
    const { x, y } = this.heading(from);
    const length = Math.hypot(x, y);
    if (length < 1) {
      this.destination = null;
      return;
    }
    const share = Math.min(1, PACE_STEPS / length);
    this.stepsOut++;
    const ending = await this.game.walk(Math.round(x * share), Math.round(y * share));
    this.stepsOut--;
    if (ending === "failed") {
      this.destination = null;
      this.held.clear();
    }
  }
}
