/** The datagram path against bad input. `trace.ts` compares it with the Rust one. */

import assert from "node:assert/strict";
import { createCipheriv } from "node:crypto";
import { test } from "node:test";
import { DecodeError, Reader, Writer } from "../dist/binary.js";
import { Cipher } from "../dist/datagram/cipher.js";
import { Incoming } from "../dist/datagram/incoming.js";
import { writePacket } from "../dist/datagram/packet.js";
import { Path } from "../dist/datagram/path.js";
import { Opener, Sealer } from "../dist/datagram/seal.js";

let seed = 1;

function below(limit: number): number {
  seed = (Math.imul(seed, 1103515245) + 12345) >>> 0;
  return Math.floor((seed / 2 ** 32) * limit);
}

const noise = (length: number) => Uint8Array.from({ length }, () => below(256));
const KEY = noise(32);
const nodeSealer = () => new Sealer(new Uint8Array(), KEY);

test("the cipher agrees with OpenSSL at every length, and refuses any changed bit", () => {
  for (let length = 0; length <= 1200; length++) {
    const [key, header, text] = [noise(32), noise(below(20)), noise(length)];
    const number = below(2 ** below(53));
    const nonce = Buffer.alloc(12);
    nonce.writeBigUInt64LE(BigInt(number), 4);
    const theirs = createCipheriv("chacha20-poly1305", key, nonce, { authTagLength: 16 });
    theirs.setAAD(header, { plaintextLength: length });
    const sealed = [...header, ...theirs.update(text), ...theirs.final(), ...theirs.getAuthTag()];

    const [cipher, packet] = [new Cipher(key), Uint8Array.of(...header, ...text, ...noise(16))];
    cipher.seal(number, packet, header.length);
    assert.deepEqual([...packet], sealed);
    const at = below(packet.length);
    const changed = packet.with(at, (packet[at] as number) ^ (1 << below(8)));
    assert.equal(cipher.open(number, changed, header.length), null);
    assert.deepEqual(cipher.open(number, packet, header.length), text);
  }
});

test("each packet opens once in any order, and across the wrap of its number", () => {
  const [sealer, opener] = [nodeSealer(), new Opener(KEY)];
  const opens = (packet: Uint8Array) => opener.open(packet.slice()) !== null;
  let first: Uint8Array | undefined;
  for (let round = 0; round < 35_000; round++) {
    const [older, newer] = [sealer.seal(noise(1), 0), sealer.seal(noise(1), 0)];
    assert.deepEqual([newer, older, newer, older].map(opens), [true, true, false, false]);
    first ??= older;
    assert.ok(!opens(first));
  }
});

test("pieces in any order, overlapping and repeated, give each message once and in order", () => {
  for (let round = 0; round < 200; round++) {
    const sent = Array.from({ length: 40 }, () => noise(below(below(10) ? 40 : 3000)));
    const writer = new Writer();
    for (const message of sent) {
      writer.number(message.length);
      writer.raw(message);
    }
    const [stream, incoming, got] = [writer.finish(), new Incoming(), [] as Uint8Array[]];
    while (incoming.position < stream.length) {
      const position = Math.max(incoming.position + below(3000) - 300, 0);
      const bytes = stream.slice(position, position + below(below(2) ? 20 : 1100));
      got.push(...incoming.take({ position, bytes }));
      assert.ok(incoming.islands.length <= 16);
    }
    assert.deepEqual(got, sent);
  }
});

test("whatever a node sends gives messages or a decode error, and little in answer", () => {
  let [refused, delivered] = [0, 0];
  for (let round = 0; round < 2000; round++) {
    const sealer = nodeSealer();
    let answers = 0;
    const path = new Path(0, new Reader(Uint8Array.of(...noise(36), ...KEY)), {
      sendDatagram: (datagram) => {
        assert.ok(datagram.length <= 1200 && ++answers < 200);
      },
      sendReliably: () => {},
    });
    path.receiveDatagram(0, sealer.seal(Uint8Array.of(2, ...noise(8)), 0));
    try {
      for (let now = 1; now < 5000; now += below(200)) {
        answers = 0;
        if (below(3) === 0) path.send(now, noise(below(below(5) ? 60 : 5000)));
        const gap = () => [below(300), below(below(9) ? 300 : 70_000)] as const;
        const text = writePacket({
          ack: { position: below(now / 100), packetsMissing: below(9), gaps: [gap(), gap()] },
          timing: gap(),
          piece: { position: below(2 ** below(20)), bytes: noise(below(200)) },
        });
        if (below(4) === 0) text[below(Math.min(text.length, 20))] = below(256);
        const cut = below(20) ? text : text.subarray(0, below(text.length));
        assert.deepEqual(path.receiveDatagram(now, noise(below(40))), []);
        delivered += path.receiveDatagram(now, sealer.seal(cut, 0)).length;
        if (below(30) === 0) path.receiveReliable(now, noise(below(20)));
        // A failure makes a probe due at once.
        path.poll(now);
        path.poll(now);
        assert.ok(path.nextWake > now, "it would spin");
      }
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
      refused++;
    }
  }
  assert.ok(refused > 100 && delivered > 100, `${refused} refused, ${delivered} delivered`);
});
