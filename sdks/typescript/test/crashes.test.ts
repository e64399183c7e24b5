/** A game records a purchase once, wherever it dies between receiving, reading, saving and acknowledging. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { CallDef } from "worldkeep";
import { type FakeSocket, Frame, Scripted } from "./frames.js";

const STEPS = ["receive", "read", "save", "acknowledge"] as const;
type Step = (typeof STEPS)[number];

const buy = new CallDef("buy", [], { struct: [] }, "string");
const bought = () =>
  new Frame(10).outcome(1, { tag: "Committed", value: { offset: 5, value: new Uint8Array() } });

function acknowledgedBy({ sent: [hello] }: FakeSocket): number {
  assert(hello?.tag === "Hello" && hello.value.resume);
  return hello.value.resume.acknowledged;
}

/** Returns the last save, the outcomes that were stored with it, and the most that the world may have been told. */
async function dieAfter(steps: readonly Step[]) {
  const node = new Scripted({ manualAcknowledge: true });
  const [socket, { client }] = [await node.accept(), node];
  socket.receive(new Frame(0).welcome().snapshot(10, []));
  const call = client.send(buy, {}, 9);
  let saved = client.save();
  await new Promise(setImmediate);
  const recorded: string[] = [];
  const read: string[] = [];
  let [hasCome, wasRead] = [false, false];
  for (const step of steps) {
    if (step === "receive" && !hasCome) {
      hasCome = true;
      socket.receive(bought());
    } else if (step === "read" && hasCome && !wasRead) {
      wasRead = true;
      const { label, outcome } = await call.finished;
      read.push(`${label} ${outcome.kind}`);
    } else if (step === "save") {
      saved = client.save();
      recorded.push(...read.splice(0));
    } else if (step === "acknowledge" && read.length === 0) {
      // The manual has a game store what it has read before it acknowledges.
      client.acknowledge();
    }
  }
  client.reconnect();
  const acknowledged = acknowledgedBy(await node.accept());
  node.stop();
  return { saved, recorded, acknowledged };
}

async function reportedAfterRestart(saved: string, told: number): Promise<string[]> {
  const node = new Scripted({ saved, manualAcknowledge: true });
  const reported: string[] = [];
  node.client.on("finished", ({ label, outcome }) => reported.push(`${label} ${outcome.kind}`));
  const socket = await node.accept();
  const acknowledged = Math.max(told, acknowledgedBy(socket));
  const welcome = { nextSequence: 2, acknowledged, mark: 2n, marks: acknowledged ? [] : [1n] };
  socket.receive(new Frame(0).welcome(1n, welcome).snapshot(10, []));
  if (acknowledged === 0) socket.receive(bought());
  await new Promise(setImmediate);
  const left = [socket.sent.slice(1), node.client.pendingCalls];
  node.stop();
  assert.deepEqual(left, [[], 0]);
  return reported;
}

test("a purchase is recorded once after a crash at any step", async () => {
  // A step that does nothing stands for an earlier crash.
  for (let number = 0; number < 4 ** 5; number++) {
    const steps = [0, 2, 4, 6, 8].map((shift) => STEPS[(number >> shift) & 3] as Step);
    const { saved, recorded, acknowledged } = await dieAfter(steps);
    for (let told = 0; told <= acknowledged; told++) {
      const reported = await reportedAfterRestart(saved, told);
      assert.deepEqual([...recorded, ...reported], ["9 committed"], `${steps}`);
    }
  }
});
