import http.client
import json
import os
import subprocess
import sys
import threading
import time

CONTROL = os.environ["CONTROL"] == "1"
NODES = [node.split("://")[-1] for node in os.environ["WORLDKEEP_NODES"].split(",")]


def cli(*words):
    return subprocess.run([os.environ["WORLDKEEP"], *words], capture_output=True, text=True, check=True).stdout.strip()


def post(node, token, path, body, timeout=30):
    """The status and the answer. The status is 0 if there is none."""
    try:
        link = http.client.HTTPConnection(node, timeout=timeout)
        link.request("POST", path, json.dumps(body), {"Authorization": "Bearer " + token})
        answer = link.getresponse()
        return answer.status, json.loads(answer.read())
    except Exception as error:
        return 0, {"code": "no answer", "message": repr(error)}


def query(node, token, text, parameters=None, timeout=30):
    return post(node, token, "/v1/query", {"query": text, "parameters": parameters}, timeout)


def call(node, token, name, timeout=30, **arguments):
    return post(node, token, "/v1/call/" + name, {"arguments": arguments}, timeout)


def end(verdict):
    print(verdict, flush=True)
    os._exit(0)
