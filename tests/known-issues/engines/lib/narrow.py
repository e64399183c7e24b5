"""A proxy for one node's client port, whose TCP is narrow in each direction, but never silent for long. UDP passes freely.

Usage: narrow.py NODE_PORT KBIT_PER_SECOND [tcp-only]. It prints its own port. Like a carrier's throttle, it lets 4 KiB pass at once.
"""

import socket
import sys
import threading
import time

node, rate = ("127.0.0.1", int(sys.argv[1])), int(sys.argv[2]) * 125
BURST, PACKET = 4096, 1400


def start(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def carry(source, sink):
    credit, since = BURST, time.monotonic()
    try:
        while data := source.recv(PACKET):
            now = time.monotonic()
            credit, since = min(BURST, credit + (now - since) * rate) - len(data), now
            if credit < 0:
                time.sleep(-credit / rate)
            sink.sendall(data)
    except OSError:
        pass
    for end in (source, sink):
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def carry_datagrams(near):
    def back(far, client):
        while True:
            near.sendto(far.recv(2048), client)

    routes = {}
    while True:
        data, client = near.recvfrom(2048)
        if client not in routes:
            routes[client] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            routes[client].connect(node)
            start(back, routes[client], client)
        routes[client].send(data)


listener = socket.create_server(("127.0.0.1", 0))
if "tcp-only" not in sys.argv:
    datagrams = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    datagrams.bind(listener.getsockname())
    start(carry_datagrams, datagrams)
print(listener.getsockname()[1], flush=True)
while True:
    near = listener.accept()[0]
    far = socket.create_connection(node)
    for end in (near, far):
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start(carry, near, far)
    start(carry, far, near)
