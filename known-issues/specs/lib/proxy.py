"""A reverse proxy for HTTP that behaves as nginx does, or with WITH_NGINX=<its program> nginx itself."""

import http.client
import http.server
import os
import subprocess
import threading
import time


def start_proxy(world, port, node, drops_query=False):
    if os.environ.get("WITH_NGINX"):
        folders = " ".join(
            f"{kind}_temp_path {world.dir}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        with open(f"{world.dir}/nginx{port}.conf", "w") as file:
            file.write(
                f"daemon off; master_process off; pid {world.dir}/nginx{port}.pid; error_log stderr crit; events {{}} "
                f"http {{ access_log off; {folders} server {{ listen 127.0.0.1:{port}; client_max_body_size 32m; "
                f"location / {{ proxy_pass http://127.0.0.1:{node}{'$uri' if drops_query else ''}; }} }} }}"
            )
        world.processes[f"nginx{port}"] = subprocess.Popen(
            [os.environ["WITH_NGINX"], "-e", "stderr", "-c", f"{world.dir}/nginx{port}.conf"]
        )
        return time.sleep(0.5)

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            onward = http.client.HTTPConnection("127.0.0.1", node)
            try:
                onward.request(
                    self.command, self.path.split("?")[0] if drops_query else self.path, body, dict(self.headers)
                )
                answer = onward.getresponse()
                status, body = answer.status, answer.read()
            except (OSError, http.client.HTTPException):
                status, body = 502, b"<html>502 Bad Gateway</html>"
            onward.close()
            self.send_response(status)
            self.send_header("content-length", len(body))
            self.send_header("connection", "close")
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET
        log_message = lambda *_: None

    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Proxy).serve_forever, daemon=True
    ).start()
