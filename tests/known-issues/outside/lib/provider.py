"""An OpenID provider's keys on loopback, and the tokens that it signs."""

import base64
import http.client
import http.server
import json
import subprocess
import threading
import time

from world import free_ports

GAME = "#[table(public)] pub struct News { #[key] pub id: u32 }\nmodule! { tables: [News] }\n"


def encode(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Provider:
    def __init__(self, world, write_modulus=encode):
        self.world, self.key = world, world.path("provider.pem")
        self.openssl("genrsa", "-out", self.key, "2048")
        modulus = bytes.fromhex(self.openssl("rsa", "-in", self.key, "-noout", "-modulus").decode().split("=")[1])
        body = json.dumps(
            {
                "keys": [
                    {"kty": "RSA", "alg": "RS256", "use": "sig", "kid": "a", "e": "AQAB", "n": write_modulus(modulus)}
                ]
            }
        ).encode()

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(200)
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", free_ports(1)[0]), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}"

    def openssl(self, *arguments, **options):
        return subprocess.run(["openssl", *arguments], check=True, capture_output=True, **options).stdout

    def section(self, issuer):
        """With `jwks_url`, a node never dials the issuer itself."""
        return f'\n[[sign_in.oidc]]\nissuer = "{issuer}"\naudience = "game"\njwks_url = "{self.url}/keys"\n'

    def sign_in(self, issuer):
        """Returns the status and the answer of a query, once that is final or 15 s have passed."""
        claims = {"iss": issuer, "aud": "game", "sub": "1234", "iat": int(time.time()), "exp": int(time.time()) + 600}
        message = ".".join(encode(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "a"}, claims))
        token = f"{message}.{encode(self.openssl('dgst', '-sha256', '-sign', self.key, input=message.encode()))}"
        for _ in range(15):
            status, answer = self.world.http(1, "/v1/query", {"query": "SELECT * FROM news"}, token)
            if status != 503:
                break
            time.sleep(1)
        return status, answer
