"""Opens a WebSocket, and frames its messages, with no client behind it."""

import socket
import struct


def upgraded(port, query=""):
    """Returns a WebSocket, and what has come after the handshake."""
    sock, head = socket.create_connection(("127.0.0.1", port), 10), b""
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.sendall(
        f"GET /v1/connect{query} HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n".encode()
    )
    while b"\r\n\r\n" not in head:
        if not (more := sock.recv(4096)):
            raise OSError("closed")
        head += more
    if b" 101 " not in head:
        raise OSError(head)
    return sock, head.split(b"\r\n\r\n", 1)[1]


def framed(b):
    n = len(b)
    return (
        b"\x82"
        + (
            bytes([128 | n])
            if n < 126
            else b"\xfe" + struct.pack(">H", n)
            if n < 65536
            else b"\xff" + struct.pack(">Q", n)
        )
        + b"\0\0\0\0"
        + b
    )
