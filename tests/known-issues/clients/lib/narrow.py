"""narrow.py KBIT PORT...: relays PORT + 1000 to each PORT. After SIGUSR1, what the nodes send passes at KBIT a second."""

import signal
import socket
import sys
import threading
import time

rate, is_narrow = int(sys.argv[1]) * 125, threading.Event()
signal.signal(signal.SIGUSR1, lambda *_: is_narrow.set())


def copy(source, sink, is_down):
    due = 0
    try:
        while data := source.recv(1400):
            if is_down and is_narrow.is_set():
                due = max(due, time.monotonic() - 0.2) + len(data) / rate
                time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
    except OSError:
        pass
    for end in source, sink:
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def serve(port):
    server = socket.create_server(("127.0.0.1", port + 1000))
    while True:
        near, far = server.accept()[0], socket.socket()
        # As on a real narrow link, little is on its way.
        far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        far.connect(("127.0.0.1", port))
        for end in near, far:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for way in (near, far, False), (far, near, True):
            threading.Thread(target=copy, args=way, daemon=True).start()


for port in sys.argv[2:]:
    threading.Thread(target=serve, args=(int(port),), daemon=True).start()
time.sleep(600)
