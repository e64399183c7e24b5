//! Guests, and players from an OpenID Connect provider that the test runs itself.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use ring::rand::SystemRandom;
use ring::signature::{ECDSA_P256_SHA256_FIXED_SIGNING as ES256, EcdsaKeyPair, KeyPair};
use serde_json::{Value, json};
use worldkeep_admin::LocalOptions;
use worldkeep_config::Oidc;

use crate::world::{PROGRAM, World, eventually, fails, options, refusal, succeeds};

struct Key {
    id: &'static str,
    pair: EcdsaKeyPair,
}

impl Key {
    fn new(id: &'static str) -> Self {
        let document = EcdsaKeyPair::generate_pkcs8(&ES256, &SystemRandom::new()).unwrap();
        Self {
            id,
            pair: EcdsaKeyPair::from_pkcs8(&ES256, document.as_ref(), &SystemRandom::new())
                .unwrap(),
        }
    }

    fn published(&self) -> Value {
        let (x, y) = self.pair.public_key().as_ref()[1..].split_at(32);
        json!({ "kty": "EC", "crv": "P-256", "kid": self.id, "x": BASE64.encode(x), "y": BASE64.encode(y) })
    }

    fn sign(&self, claims: &Value) -> String {
        token("ES256", self.id, claims, |message| {
            self.pair
                .sign(&SystemRandom::new(), message)
                .unwrap()
                .as_ref()
                .to_vec()
        })
    }
}

fn token(algorithm: &str, key: &str, claims: &Value, sign: impl Fn(&[u8]) -> Vec<u8>) -> String {
    let message = [&json!({ "alg": algorithm, "kid": key }), claims]
        .map(|part| BASE64.encode(part.to_string()))
        .join(".");
    format!("{message}.{}", BASE64.encode(sign(message.as_bytes())))
}

/// Some firewalls add such headers on purpose.
const ODD_HEADERS: &str = "Set-Cookie: a\u{1}b\r\nServed By: a\r\n";

/// Serves a discovery document and a set of keys, and returns the issuer.
fn start_provider(keys: Arc<Mutex<Value>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let issuer = format!("http://{}", listener.local_addr().unwrap());
    let discovery = json!({ "issuer": issuer, "jwks_uri": format!("{issuer}/keys") });
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let head: Vec<_> = BufReader::new(&stream)
                .lines()
                .map_while(Result::ok)
                .take_while(|line| !line.is_empty())
                .collect();
            let body = match head
                .first()
                .is_some_and(|line| line.contains("openid-configuration"))
            {
                true => discovery.to_string(),
                false => json!({ "keys": *keys.lock().unwrap() }).to_string(),
            };
            _ = write!(
                stream,
                "HTTP/1.1 200 OK\r\nConnection: close\r\n{ODD_HEADERS}Content-Length: {}\r\n\r\n{body}",
                body.len()
            );
        }
    });
    issuer
}

const LOGOUT: &str = "http://schemas.openid.net/event/backchannel-logout";

#[test]
fn a_providers_tokens_are_checked_and_its_keys_rotate() {
    let (old, new) = (Key::new("old"), Key::new("new"));
    let published = Arc::new(Mutex::new(
        json!([{ "kty": "from the future" }, old.published()]),
    ));
    let issuer = start_provider(Arc::clone(&published));
    let provider = Oidc {
        issuer: issuer.clone(),
        audience: "game".into(),
        other_audiences: vec!["shop".into()],
        jwks_url: None,
    };
    let world = World::start(
        options().configure(move |_, config| config.sign_in.oidc = vec![provider.clone()]),
    );
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let good = json!({ "iss": issuer, "aud": ["shop", "game"], "sub": "ann", "exp": now + 600 });
    let expected = Some(worldkeep_auth::identity_of(&issuer, "ann"));
    assert_eq!(
        world
            .connect(0, &old.sign(&good))
            .unwrap()
            .client()
            .identity(),
        expected
    );

    let with = |claim: &str, value: Value| {
        let mut claims = good.clone();
        claims[claim] = value;
        claims
            .as_object_mut()
            .unwrap()
            .retain(|_, value| !value.is_null());
        old.sign(&claims)
    };
    let public_key_as_secret =
        ring::hmac::Key::new(ring::hmac::HMAC_SHA256, old.pair.public_key().as_ref());
    let bad = [
        (with("aud", json!("shop")), "another audience"),
        (with("aud", json!(["game", "casino"])), "other_audiences"),
        (with("aud", Value::Null), "well-formed"),
        (with("events", json!({ LOGOUT: {} })), "logout"),
        (with("iss", json!("https://elsewhere.example")), "issuer"),
        (with("iss", json!("worldkeep:admin")), "algorithm"),
        (with("exp", json!(now - 600)), "expired"),
        (with("exp", Value::Null), "well-formed"),
        (with("exp", json!("never")), "well-formed"),
        (with("nbf", json!(now + 600)), "not valid yet"),
        (with("sub", json!("")), "well-formed"),
        (Key::new("old").sign(&good), "signature"),
        (token("none", "old", &good, |_| Vec::new()), "well-formed"),
        (
            token("HS256", "old", &good, |message| {
                ring::hmac::sign(&public_key_as_secret, message)
                    .as_ref()
                    .to_vec()
            }),
            "algorithm",
        ),
    ];
    let buy = |token: &str| {
        world
            .stranger(0)
            .with_token(token)
            .call("buy", json!(["stall"]))
    };
    for (token, reason) in bad {
        let error = buy(&token).unwrap_err().to_string();
        assert!(error.contains(reason), "expected `{reason}`, got: {error}");
    }

    let issued_to = |application: &str, audience: Value| {
        let claims = json!({ "iss": issuer, "aud": audience, "azp": application, "sub": "bo", "exp": now + 600 });
        (world.stranger(0).with_token(&old.sign(&claims))).get::<Value>("/v1/schema")
    };
    issued_to("game", json!(["game", "casino"])).unwrap();
    issued_to("game for phones", json!("game")).unwrap();
    assert_eq!(
        refusal(issued_to("casino", json!(["game", "casino"]))).0,
        401
    );

    // The client retries by itself while the node fetches the new key.
    *published.lock().unwrap() = json!([new.published()]);
    assert_eq!(
        world
            .connect(0, &new.sign(&good))
            .unwrap()
            .client()
            .identity(),
        expected
    );
    // A withdrawn key is forgotten. Only the holder of a recent token has a reason to wait for it.
    assert_eq!(refusal(buy(&old.sign(&good))).0, 503);
    let just_now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() - 60;
    assert_eq!(refusal(buy(&with("iat", json!(just_now)))).0, 503);
    assert_eq!(refusal(buy(&with("iat", json!(now - 300)))).0, 401);
    assert_eq!(refusal(buy(&with("exp", json!(now - 600)))).0, 401);

    // The provider breaks, and a token with an unknown key makes the node find that out.
    *published.lock().unwrap() = json!("out of order");
    crate::world::eventually("a fetch to fail", || {
        buy(&old.sign(&good)).unwrap_err();
        let log = world.cluster.log(0);
        log.contains("cannot fetch signing keys").then_some(())
    });
    assert_eq!(buy(&new.sign(&good)).unwrap()["outcome"], "committed");

    // It withdraws its only key. That may be a slip, so no token is refused for good.
    *published.lock().unwrap() = json!([]);
    eventually("the key to be refused", || {
        buy(&old.sign(&good)).unwrap_err();
        let schema = (world.stranger(0).with_token(&new.sign(&good))).get::<Value>("/v1/schema");
        schema.err()
    });
    assert_eq!(refusal(buy(&new.sign(&good))).0, 503);
    assert_eq!(refusal(buy(&with("iat", json!(now - 300)))).0, 503);
    *published.lock().unwrap() = json!([new.published()]);
    world.connect(0, &new.sign(&good)).unwrap();
}

#[test]
fn one_issuer_may_have_other_keys_for_each_audience() {
    let keys = [Key::new("web"), Key::new("phone")];
    let issuer = "https://id.example";
    let providers = keys.each_ref().map(|key| {
        let published = Arc::new(Mutex::new(json!([key.published()])));
        Oidc {
            issuer: issuer.into(),
            audience: key.id.into(),
            other_audiences: Vec::new(),
            jwks_url: Some(start_provider(published) + "/keys"),
        }
    });
    let world = World::without_module(
        options().configure(move |_, config| config.sign_in.oidc = providers.to_vec()),
    );
    let sign_in = |key: &Key, audience: Value| {
        let claims = json!({ "iss": issuer, "aud": audience, "sub": "ann", "exp": u32::MAX });
        let player = world.stranger(0).with_token(&key.sign(&claims));
        player.get::<Value>("/v1/schema")
    };
    for key in &keys {
        eventually(key.id, || sign_in(key, json!(key.id)).ok());
        sign_in(key, json!(["web", "phone"])).unwrap();
    }
    assert!(sign_in(&keys[0], json!("phone")).is_err());
}

#[test]
fn guests_come_in_only_where_allowed_and_keep_their_identity() {
    let world = World::start(options().configure(|node, config| config.sign_in.guests = node < 2));
    let guest = world.connect(0, "").unwrap();
    let (identity, token) = (guest.client().identity(), guest.client().token());
    let admitted = identity.unwrap().guest_since().unwrap();
    let admitted = std::time::UNIX_EPOCH + std::time::Duration::from_micros(admitted.0 as u64);
    assert!(admitted.elapsed().unwrap().as_secs() < 600);
    assert_eq!(
        world.connect(1, token).unwrap().client().identity(),
        identity
    );
    assert_ne!(world.connect(0, "").unwrap().client().identity(), identity);
    for token in ["", token] {
        assert!(
            world
                .connect(2, token)
                .err()
                .unwrap()
                .to_string()
                .contains("does not admit guests")
        );
    }
    let over_http: Value = eventually("a guest's token", || {
        world.stranger(0).post("/v1/guest", &json!({})).ok()
    });
    let guest = world
        .stranger(0)
        .with_token(over_http["token"].as_str().unwrap());
    assert_eq!(guest.call("buy", json!(["stall"])).unwrap()["value"], 1);
    assert_eq!(refusal(guest.get("/v1/admin/status")).0, 403);
}

#[test]
fn googles_two_names_give_one_identity() {
    const GOOGLE: &str = "https://accounts.google.com";
    let key = Key::new("only");
    let stand_in = start_provider(Arc::new(Mutex::new(json!([key.published()]))));
    let provider = Oidc {
        issuer: GOOGLE.into(),
        audience: "game".into(),
        other_audiences: Vec::new(),
        jwks_url: Some(format!("{stand_in}/keys")),
    };
    let world = World::start(
        options().configure(move |_, config| config.sign_in.oidc = vec![provider.clone()]),
    );
    for issuer in [GOOGLE, "accounts.google.com"] {
        let claims = json!({ "iss": issuer, "aud": "game", "sub": "ann", "exp": u32::MAX });
        let game = world.connect(0, &key.sign(&claims)).unwrap();
        assert_eq!(
            game.client().identity(),
            Some(worldkeep_auth::identity_of(GOOGLE, "ann"))
        );
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_provider_may_have_any_authority_that_the_machine_trusts() {
    let (key, listener) = (Key::new("only"), TcpListener::bind("127.0.0.1:0").unwrap());
    let issuer = format!("https://{}", listener.local_addr().unwrap());
    let own = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let tls = rustls::ServerConfig::builder_with_provider(worldkeep_auth::tls::client_provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(
            vec![own.cert.der().clone()],
            own.signing_key.serialize_der().try_into().unwrap(),
        );
    let (tls, body) = (
        Arc::new(tls.unwrap()),
        json!({ "keys": [key.published()] }).to_string(),
    );
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let session = rustls::ServerConnection::new(Arc::clone(&tls)).unwrap();
            let mut stream = rustls::StreamOwned::new(session, socket);
            _ = (BufReader::new(&mut stream).lines().map_while(Result::ok)).find(String::is_empty);
            _ = write!(
                stream,
                "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            );
        }
    });

    let directory = tempfile::tempdir().unwrap();
    let [trusted, wrapper] = ["trusted.pem", "wrapper"].map(|it| directory.path().join(it));
    std::fs::write(&trusted, own.cert.pem()).unwrap();
    // A shell writes it, since another thread's child could inherit this process's open file.
    let script =
        format!("#!/bin/sh\nunset SSL_CERT_DIR\nSSL_CERT_FILE={trusted:?} exec '{PROGRAM}' \"$@\"");
    let write = r#"echo "$1" >"$0" && chmod +x "$0""#;
    succeeds((Command::new("sh").args(["-c", write]).arg(&wrapper)).arg(script));
    let provider = Oidc {
        issuer: issuer.clone(),
        audience: "game".into(),
        other_audiences: Vec::new(),
        jwks_url: Some(format!("{issuer}/keys")),
    };
    let options = LocalOptions::new(&wrapper).threads(2).voters(1);
    let world = World::start(
        options.configure(move |_, config| config.sign_in.oidc = vec![provider.clone()]),
    );
    let claims = json!({ "iss": issuer, "aud": "game", "sub": "ann", "exp": u32::MAX });
    let game = world.connect(0, &key.sign(&claims)).unwrap();
    assert_eq!(
        game.client().identity(),
        Some(worldkeep_auth::identity_of(&issuer, "ann"))
    );

    std::fs::write(&trusted, "").unwrap();
    let file = world.cluster.node_directory(0).join("node.toml");
    fails(
        Command::new(&wrapper).args(["node", "--check"]).arg(file),
        "trusts no certificate authority",
    );
}
