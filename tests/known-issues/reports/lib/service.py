"""A service on loopback for a game to call, which records what it is sent."""

import http.client
import http.server
import threading
import time

from world import SetUp, free_ports, until


class Service:
    def __init__(self, answer, address="127.0.0.1"):
        """`answer(request)` returns a status, headers and a body, or the raw bytes to send before closing."""
        self.seen = seen = []

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def serve(self):
                self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
                seen.append(
                    {
                        "at": time.time(),
                        "method": self.command,
                        "path": self.path,
                        "headers": self.headers,
                        "body": self.body,
                    }
                )
                reply = answer(self)
                if isinstance(reply, bytes):
                    self.close_connection = True
                    return self.wfile.write(reply)
                status, headers, body = reply
                lines = [
                    f"HTTP/1.1 {status} X",
                    f"Content-Length: {len(body)}",
                    *(f"{k}: {v}" for k, v in headers.items()),
                ]
                self.wfile.write("\r\n".join(lines).encode() + b"\r\n\r\n" + (b"" if self.command == "HEAD" else body))

            do_GET = do_POST = do_PUT = do_DELETE = do_PATCH = do_HEAD = serve

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                pass

        self.server = Server((address, free_ports(1)[0]), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        self.url = f"http://{address}:{self.server.server_port}"

    def section(self, **secret_files):
        return f'\n[[outgoing]]\nhost = "{self.url}"\n' + "".join(
            f'secrets.{k} = {{ file = "{v}" }}\n' for k, v in secret_files.items()
        )


SHOP = """
use std::time::Duration;
use worldkeep_module::http::{Request, secret};
#[table(public)] pub struct News { #[key] pub id: u64, pub status: u16, pub body: Vec<u8> }
#[call] pub fn ask(cx: &Context, id: u64, method: String, url: String) -> Result<()> {
    cx.fetch(Request::new(&method, url).header("x-key", secret("KEY")).retry_for(Duration::from_secs(10)), &Settle { id })?;
    Ok(())
}
#[call(timer)] fn settle(cx: &Context, id: u64) {
    match cx.response() {
        Ok(response) => cx.insert(&News { id, status: response.status, body: response.body.to_vec() }),
        Err(error) => cx.insert(&News { id, status: 0, body: format!("{error:?}").into() }),
    }
}
module! { tables: [News], calls: [Ask, Settle] }
"""
KEY = "made-up-store-key"


def ask(world, url, method="POST"):
    """Returns the status and the body that the game gets. For an error, the status is 0."""
    world.asked = getattr(world, "asked", 0) + 1
    status, answer = world.http(1, "/v1/call/ask", {"arguments": [world.asked, method, url]})
    if status != 200:
        raise SetUp(answer)
    row = until(lambda: world.rows(f"SELECT * FROM news WHERE id = {world.asked}"), 60, "the response")[0]
    return row["status"], bytes.fromhex(row["body"])
