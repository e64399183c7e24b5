#!/usr/bin/env python3
"""Plays with the tokens on standard input. Prints the percentage of the calm players' later calls that were not confirmed."""

import base64
import collections
import json
import os
import random
import sys
import threading
import time
import urllib.error
import urllib.request

HEAVY_PLAYERS = 20
LONG_BYTES = 8_000 if os.environ.get("CONTROL") else 60_000
began = time.monotonic()
outcomes: list[str] = []
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(token: str, size: int) -> str:
    body = json.dumps({"arguments": [base64.b64encode(os.urandom(size * 3 // 4)).decode()]}).encode()
    url = os.environ["WORLDKEEP_NODES"] + "/v1/call/write"
    try:
        with opener.open(urllib.request.Request(url, body, {"Authorization": "Bearer " + token}), timeout=15):
            return "confirmed"
    except urllib.error.HTTPError as answer:
        return str(json.load(answer)["code"])
    except OSError:
        return "no answer"


def play(token: str, is_heavy: bool) -> None:
    period, size = (1, LONG_BYTES) if is_heavy else (0.5, 200)
    time.sleep(random.random())
    while (elapsed := time.monotonic() - began) < 30:
        outcome = call(token, size)
        if not is_heavy and elapsed > 10:
            outcomes.append(outcome)
        time.sleep(max(0, began + elapsed + period - time.monotonic()))


tokens = sys.stdin.read().split()
assert all(call(token, 200) == "confirmed" for token in tokens)
began = time.monotonic()
players = [threading.Thread(target=play, args=(token, n < HEAVY_PLAYERS)) for n, token in enumerate(tokens)]
for player in players:
    player.start()
for player in players:
    player.join()
counts = collections.Counter(outcomes)
print(100 - 100 * counts["confirmed"] // len(outcomes), "percent of the calm calls were not confirmed:", dict(counts))
