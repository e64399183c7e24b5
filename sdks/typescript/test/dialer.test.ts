import assert from "node:assert/strict";
import { test } from "node:test";
import { Dialer } from "../dist/dialer.js";

test("a scheme means the same in capitals", () => {
  const url = (address: string) => new Dialer([address], 0, 1000).url;
  for (const scheme of ["HTTPS", "Https", "WSS"])
    assert.equal(url(`${scheme}://a`), url("wss://a"));
  assert.equal(url("HTTP://a"), url("ws://a"));
});
