/** Draws the map from the cache on every frame. The player's hero is predicted, and others are interpolated. */

import { Interpolator, type Update } from "worldkeep";
import { type Avatar, tables } from "./bindings.js";
import { penFor } from "./dom.js";
import * as figures from "./figures.js";
import type { Game } from "./game.js";
import { noise, type Point, pointOf, STEPS_PER_CELL } from "./geometry.js";
import { Lag } from "./lag.js";

/** Smooths the player's own steps, and the way back from one that did not happen. */
const EASE_MS = 60;
const OTHERS_DELAY_MS = 250;
const WOUND_MS = 900;
const TUFT_SPACING = 24;
const EMBERS = 40;

interface Figure extends Point {
  draw(): void;
}

export class Scene {
  private readonly pen: CanvasRenderingContext2D;
  /** Where each body was last drawn. */
  private drawn = new Map<string, Point>();
  private readonly heroes: Interpolator<Avatar>;
  private readonly monsters: Interpolator<Avatar>;
  private wounds: { body: string; damage: number; at: number }[] = [];
  private centre: Point = { x: 0, y: 0 };
  private time = 0;
  private readonly lag = new Lag();
  /** Half of the canvas's longer side, in steps: as far as the view is sure to reach. */
  private readonly reach: number;

  constructor(
    private readonly game: Game,
    private readonly canvas: HTMLCanvasElement,
  ) {
    this.pen = penFor(canvas);
    this.reach = Math.max(game.pass.view_radius, 1) * STEPS_PER_CELL;
    this.heroes = new Interpolator(game.client, tables.avatar, OTHERS_DELAY_MS);
    this.monsters = new Interpolator(game.client, tables.monster, OTHERS_DELAY_MS);
    game.client.on("update", (update) => {
      this.noteWounds(update);
      this.lag.noteUpdate((game.client.serverTimeMs ?? 0) - update.timeMs);
    });
    const frame = (time: number) => {
      this.draw(time);
      requestAnimationFrame(frame);
    };
    requestAnimationFrame(frame);
  }

  /** Where the feet would be of a figure whose body is under the pointer. */
  pointAt({ offsetX, offsetY }: MouseEvent): Point {
    const { clientWidth, clientHeight } = this.canvas;
    const steps = (2 * this.reach) / Math.max(clientWidth, clientHeight);
    return {
      x: this.centre.x + (offsetX - clientWidth / 2) * steps,
      y: this.centre.y + (offsetY - clientHeight / 2) * steps + 5,
    };
  }

  /** Others are drawn a little in the past, and a click aims at that. */
  drawnAt(table: { name: string }, row: Avatar): Point {
    return this.drawn.get(table.name + row.id) ?? pointOf(row);
  }

  private noteWounds({ changes }: Update): void {
    const at = performance.now();
    for (const table of [tables.avatar, tables.monster]) {
      for (const { old, new: row } of changes.of(table)) {
        if (!old || !row || row.hit_points >= old.hit_points) continue;
        this.wounds = this.wounds.filter((wound) => at - wound.at < WOUND_MS);
        this.wounds.push({
          body: table.name + row.id,
          damage: old.hit_points - row.hit_points,
          at,
        });
      }
    }
  }

  private draw(time: number): void {
    const { pen, canvas } = this;
    this.lag.pass(time - this.time);
    const all = this.gatherFigures(1 - Math.exp((this.time - time) / EASE_MS));
    this.time = time;
    this.centre = this.drawn.get(`avatar${this.game.me}`) ?? this.centre;

    // Setting the size also clears the canvas and resets the pen.
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    const scale = Math.max(canvas.width, canvas.height) / (2 * this.reach);
    pen.setTransform(scale, 0, 0, scale, canvas.width / 2, canvas.height / 2);
    pen.translate(-this.centre.x, -this.centre.y);
    this.drawGround();
    for (const figure of all.sort((a, b) => a.y - b.y)) {
      pen.save();
      pen.translate(figure.x, figure.y);
      figure.draw();
      pen.restore();
    }
    this.drawLabels();
    this.drawDusk();
  }

  private gatherFigures(progress: number): Figure[] {
    const { pen, game, drawn: before } = this;
    this.drawn = new Map();
    const [me, { serverTimeMs }] = [`avatar${game.me}`, game.client];
    const time = serverTimeMs && serverTimeMs - this.lag.ms;
    const ease = (to: Point): Point => {
      const { x, y } = before.get(me) ?? to;
      return { x: x + (to.x - x) * progress, y: y + (to.y - y) * progress };
    };
    const glide = (body: string, row: Avatar, others: Interpolator<Avatar>): Point => {
      const along = (axis: keyof Point) => others.at(row, (it) => pointOf(it)[axis], time);
      const now =
        body === me
          ? ease(game.predictedPosition ?? pointOf(row))
          : { x: along("x"), y: along("y") };
      this.drawn.set(body, now);
      return now;
    };
    const { partner } = game;
    const drawHero = (row: Avatar) => {
      if (row.id === game.me) figures.ring(pen, "#f2c75c");
      if (row.id === partner) figures.ring(pen, "#ffffff90");
      figures.hero(pen, row, row.id === game.me);
    };
    return [
      ...[...game.rows(tables.node)].map((row) => ({
        ...pointOf(row),
        draw: () => figures.resource(pen, row),
      })),
      ...[...game.rows(tables.monster)].map((row) => ({
        ...glide(`monster${row.id}`, row, this.monsters),
        draw: () => figures.monster(pen, row, this.time),
      })),
      ...[...game.rows(tables.avatar)].map((row) => ({
        ...glide(`avatar${row.id}`, row, this.heroes),
        draw: () => drawHero(row),
      })),
    ];
  }

  private drawGround(): void {
    const { pen, centre, reach } = this;
    const side = this.game.pass.map_cells * STEPS_PER_CELL;
    pen.fillStyle = "#12293a";
    pen.fillRect(centre.x - reach, centre.y - reach, 2 * reach, 2 * reach);
    pen.fillStyle = "#6b6448";
    pen.fillRect(-14, -14, side + 28, side + 28);
    pen.fillStyle = "#2b4232";
    pen.fillRect(-6, -6, side + 12, side + 12);

    const squares = Math.floor(side / TUFT_SPACING);
    const first = (at: number) => Math.max(0, Math.floor((at - reach) / TUFT_SPACING) - 2);
    const end = (at: number) => Math.min(squares, (at + reach) / TUFT_SPACING + 2);
    for (let row = first(centre.y); row < end(centre.y); row++) {
      for (let column = first(centre.x); column < end(centre.x); column++) {
        const roll = (salt: number) => noise(row * squares + column, salt);
        const [x, y] = [(column + roll(4)) * TUFT_SPACING, (row + roll(5)) * TUFT_SPACING];
        if (roll(6) < 0.3)
          figures.oval(pen, roll(7) < 0.5 ? "#7d8a3c14" : "#0c241c1c", x, y, 34, 20);
        pen.fillStyle = roll(7) < 0.12 ? "#c9853f" : "#47664a";
        pen.fillRect(x, y, 0.7, -2.2);
        pen.fillRect(x + 1.5, y, 0.7, -1.4);
      }
    }
  }

  private drawLabels(): void {
    const { pen, game } = this;
    const known = [...game.rows(tables.character)].map(({ id }) => id);
    for (const id of new Set([game.partner ?? game.me, ...known])) {
      const at = this.drawn.get(`avatar${id}`);
      const colour = id === game.me ? "#f2c75c" : "#efe6d6";
      if (at) figures.label(pen, game.nameOf(id), colour, at.x, at.y - (id === game.me ? 21 : 17));
    }
    for (const { body, damage, at } of this.wounds) {
      const [place, age] = [this.drawn.get(body), (this.time - at) / WOUND_MS];
      if (!place || age > 1) continue;
      pen.globalAlpha = 1 - age ** 2;
      figures.label(pen, `−${damage}`, "#ff9d94", place.x + 6, place.y - 12 - age * 10);
    }
    pen.globalAlpha = 1;
  }

  private drawDusk(): void {
    const { pen, reach, time } = this;
    pen.translate(this.centre.x, this.centre.y);
    const light = pen.createRadialGradient(0, 0, 0, 0, 0, reach * 1.35);
    light.addColorStop(0, "#ffb45a30");
    light.addColorStop(0.35, "#30201008");
    light.addColorStop(1, "#0a0912e0");
    pen.fillStyle = light;
    pen.fillRect(-reach, -reach, 2 * reach, 2 * reach);
    for (let ember = 0; ember < EMBERS; ember++) {
      const fallen = (noise(ember, 8) + time / (14_000 + noise(ember, 9) * 14_000)) % 1;
      const x = (noise(ember, 10) * 2 - 1) * reach + Math.sin(time / 900 + ember) * 5;
      figures.oval(pen, "#ffa04db0", x, (fallen * 2 - 1) * reach, 0.5 + noise(ember, 11) * 0.5);
    }
  }
}
