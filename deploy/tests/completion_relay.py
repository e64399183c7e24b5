"""A relay to an S3 server, which meddles with the first request that completes an upload."""

import contextlib
import re
import selectors
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator


@contextlib.contextmanager
def relay(server: str, before: Callable[[], object], loses_answer: bool) -> Iterator[str]:
    """Yields its URL."""
    host, port = server.split(":")
    has_meddled = threading.Event()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection((host, int(port))) as far, selectors.DefaultSelector() as ends:
                ends.register(self.request, selectors.EVENT_READ, (self.request, far))
                ends.register(far, selectors.EVENT_READ, (far, self.request))
                is_cut = False
                while True:
                    source, sink = ends.select()[0][0].data
                    data = source.recv(1 << 16)
                    if not data or is_cut and source is far:
                        return
                    if re.match(rb"POST \S*uploadId=", data) and not has_meddled.is_set():
                        has_meddled.set()
                        before()
                        is_cut = loses_answer
                    sink.sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as listener:
        threading.Thread(target=listener.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{listener.server_address[1]}"
        listener.shutdown()
    assert has_meddled.is_set()
