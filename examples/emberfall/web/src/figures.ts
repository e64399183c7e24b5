/** How things look. Each figure is drawn in steps, with the pen's origin at its feet. */

import type { Avatar, Monster, Node } from "./bindings.js";
import { noise } from "./geometry.js";
import { goodOf } from "./goods.js";

type Pen = CanvasRenderingContext2D;

const HIT_POINTS_FULL = 100;
const LABEL = { width: 80, above: 8, below: 3 };

export function oval(
  pen: Pen,
  colour: string,
  x: number,
  y: number,
  across: number,
  down = across,
): void {
  pen.fillStyle = colour;
  pen.beginPath();
  pen.ellipse(x, y, across, down, 0, 0, 2 * Math.PI);
  pen.fill();
}

/** A triangle that stands on a level base. */
function spike(
  pen: Pen,
  colour: string,
  x: number,
  base: number,
  half: number,
  height: number,
  lean = 0,
): void {
  pen.fillStyle = colour;
  pen.beginPath();
  pen.moveTo(x - half, base);
  pen.lineTo(x + lean, base - height);
  pen.lineTo(x + half, base);
  pen.fill();
}

const shadow = (pen: Pen, across: number) => oval(pen, "#0006", 0, 0, across, across * 0.4);

function health(pen: Pen, { hit_points }: Avatar, y: number, colour: string): void {
  if (hit_points === HIT_POINTS_FULL) return;
  pen.fillStyle = "#0007";
  pen.fillRect(-4, y, 8, 1);
  pen.fillStyle = colour;
  pen.fillRect(-4, y, (8 * hit_points) / HIT_POINTS_FULL, 1);
}

export function label(pen: Pen, text: string, colour: string, x: number, y: number): void {
  Object.assign(pen, {
    font: "600 6.5px system-ui, sans-serif",
    textAlign: "center",
    lineJoin: "round",
  });
  Object.assign(pen, { fillStyle: colour, strokeStyle: "#000b", lineWidth: 1.6 });
  // A name can be very wide, or stack its accents high, and must not cover the labels around it.
  pen.save();
  pen.beginPath();
  pen.rect(x - LABEL.width / 2 - 1, y - LABEL.above, LABEL.width + 2, LABEL.above + LABEL.below);
  pen.clip();
  pen.strokeText(text, x, y, LABEL.width);
  pen.fillText(text, x, y, LABEL.width);
  pen.restore();
}

export function ring(pen: Pen, colour: string): void {
  Object.assign(pen, { strokeStyle: colour, lineWidth: 0.9 });
  pen.beginPath();
  pen.ellipse(0, 0, 8, 3.8, 0, 0, 2 * Math.PI);
  pen.stroke();
}

export function hero(pen: Pen, avatar: Avatar, isMe: boolean): void {
  const cloak = isMe ? "#ff9a4d" : `hsl(${170 + noise(avatar.id, 2) * 110} 42% 62%)`;
  if (isMe) pen.scale(1.3, 1.3);
  shadow(pen, 4.5);
  spike(pen, cloak, 0, 0, 4, 11);
  oval(pen, cloak, 0, -8.6, 2.9);
  oval(pen, "#f3d5b0", 0, -8.1, 1.8);
  health(pen, avatar, -14, "#86d3a0b0");
}

export function monster(pen: Pen, row: Monster, time: number): void {
  const breath = Math.sin(time / 260 + row.id) * 0.5;
  shadow(pen, 6.5);
  for (const side of [-1, 1]) spike(pen, "#f0d9b5", side * 3, -7 - breath, 1.2, 4.5, side * 1.6);
  oval(pen, "#c2413a", 0, -4.2, 5.8 - breath, 4.6 + breath);
  for (const side of [-1, 1]) oval(pen, "#ffe27a", side * 2, -5, 1);
  health(pen, row, -14, "#ff7b72");
}

export function resource(pen: Pen, node: Node): void {
  const size = 0.85 + noise(node.id, 3) * 0.45;
  pen.scale(size, size);
  shadow(pen, 6);
  RESOURCES[goodOf(node.kind).name](pen);
}

const RESOURCES = {
  Timber(pen: Pen) {
    spike(pen, "#5b3d27", 0, 0, 1.6, 14);
    ["#1f5540", "#286a4b", "#368059"].forEach((green, tier) => {
      spike(pen, green, 0, -3.5 - tier * 5.5, 9 - tier * 2, 12);
    });
  },
  Ore(pen: Pen) {
    oval(pen, "#59626f", -1, -2, 4.6, 3.3);
    oval(pen, "#76818f", -1.7, -3, 3, 1.9);
    oval(pen, "#4b535f", 3.4, -0.9, 2.6, 1.9);
  },
  Herbs(pen: Pen) {
    for (const lean of [-4, -1.5, 1.5, 4]) spike(pen, "#4f9a58", lean / 2, 0, 1.2, 6, lean / 2);
    for (const x of [-3.8, 1.5]) oval(pen, "#e9e6a8", x, -6, 0.9);
  },
  Crystal(pen: Pen) {
    oval(pen, "#b68cff18", 0, -3, 8);
    spike(pen, "#6f52b0", -2.4, 0, 1.8, 6, -1.8);
    spike(pen, "#8566c9", 2.4, 0, 1.8, 5, 1.8);
    spike(pen, "#b596ee", 0, 0.4, 2, 9);
  },
};
