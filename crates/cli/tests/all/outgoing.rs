//! Real voters send a game's HTTP requests to hosts that the test runs.

use std::net::TcpListener;
use std::path::Path;
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Redirect};
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use worldkeep_config::{OutgoingHost, SecretSource};

use crate::world::{World, eventually, options};

const SECRET: &str = "s3cret/of-the-store";

/// Each request's path, its key against repeats, and its authorization.
type Seen = Arc<Mutex<Vec<[String; 3]>>>;

struct Host {
    url: String,
    seen: Seen,
    /// Requests for `/slow` wait while this is held.
    gate: Arc<tokio::sync::Mutex<()>>,
}

impl Host {
    fn start(runtime: &Runtime) -> Host {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let host = Host {
            url: format!("http://{}", listener.local_addr().unwrap()),
            seen: Seen::default(),
            gate: Arc::default(),
        };
        let (seen, gate) = (host.seen.clone(), host.gate.clone());
        let answer = move |uri: Uri, headers: HeaderMap, _: String| async move {
            let header = |name| headers.get(name).map_or("", |it| it.to_str().unwrap());
            let noted = [
                uri.path(),
                header("idempotency-key"),
                header("authorization"),
            ];
            seen.lock().unwrap().push(noted.map(str::to_owned));
            match uri.path() {
                "/redirect" => return Redirect::temporary(uri.query().unwrap()).into_response(),
                "/large" => return "x".repeat(300_000).into_response(),
                "/first" => return seen.lock().unwrap()[0][2].clone().into_response(),
                "/slow" => drop(gate.lock().await),
                _ => {}
            }
            (StatusCode::UNAUTHORIZED, format!("bad key: {}", noted[2])).into_response()
        };
        runtime.spawn(async {
            let listener = tokio::net::TcpListener::from_std(listener).unwrap();
            axum::serve(listener, axum::Router::new().fallback(answer)).await
        });
        host
    }

    fn keys_for(&self, path: &str) -> Vec<String> {
        let seen = self.seen.lock().unwrap();
        (seen
            .iter()
            .filter(|it| it[0] == path)
            .map(|it| it[1].clone()))
        .collect()
    }
}

fn assert_no_secret_in(path: &Path) {
    for entry in std::fs::read_dir(path).into_iter().flatten().flatten() {
        assert_no_secret_in(&entry.path());
    }
    let bytes = std::fs::read(path).unwrap_or_default();
    assert!(
        memchr::memmem::find(&bytes, b"s3cret").is_none(),
        "{}",
        path.display()
    );
}

#[test]
fn requests_reach_only_allowed_hosts_outlive_the_primary_and_leave_no_secret_behind() {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(1).enable_all().build().unwrap();
    let [store, other, stranger] = [(); 3].map(|()| Host::start(&runtime));
    let directory = tempfile::tempdir().unwrap();
    let secret_file = directory.path().join("store.key");
    std::fs::write(&secret_file, format!("{SECRET}\n")).unwrap();
    let mut hosts = [&store, &other].map(|host| OutgoingHost {
        host: host.url.clone(),
        ..Default::default()
    });
    hosts[0].secrets = [("KEY".into(), SecretSource::File(secret_file))].into();
    let game = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/mailer");
    let module = worldkeep_devtools::test_game(game);
    let options = options().configure(move |_, config| config.outgoing = hosts.to_vec());
    let mut world = World::without_module(options);
    (world.cluster.admin(0).publish(&module, Default::default())).unwrap();
    world.cluster.wait_until_agreed().unwrap();

    let gate = store.gate.blocking_lock();
    let cases = [
        (
            format!("{}/redirect?/echo", store.url),
            401,
            "bad key: Bearer ~KEY~",
        ),
        (format!("{}/redirect?{}", store.url, other.url), 307, ""),
        (format!("{}/redirect?{}", store.url, stranger.url), 307, ""),
        (
            format!("{}/large", store.url),
            0,
            "over the limit of 256 KiB",
        ),
        (other.url.clone(), 0, "has no secret `KEY`"),
        (stranger.url.clone(), 0, "is not allowed"),
        (format!("{}/slow", store.url), 401, "bad key"),
    ];
    for (letter, (url, ..)) in cases.iter().enumerate() {
        // On a starved machine a call may miss its deadline.
        eventually("the call", || {
            let ended = world
                .player(0, "ada")
                .call("send", json!([url, letter, 1, 0]));
            (!ended.unwrap().to_string().contains("deadline")).then_some(())
        });
    }
    eventually("the slow request", || store.keys_for("/slow").pop());
    let primary = world.cluster.primary().unwrap();
    world.cluster.kill(primary);
    eventually("its repeat", || store.keys_for("/slow").get(1).cloned());
    drop(gate);

    let survivor = world.cluster.admin((primary + 1) % 3);
    let rows = |query: &str| -> Option<Vec<Value>> {
        survivor.query(query, json!({})).ok()?["rows"]
            .as_array()
            .cloned()
    };
    eventually("all answers", || {
        rows("SELECT * FROM $requests").filter(Vec::is_empty)
    });
    let answers = eventually("rows", || {
        rows("SELECT * FROM answer ORDER BY letter LIMIT 99")
    });
    assert_eq!(answers.len(), cases.len());
    for (answer, (_, status, text)) in answers.iter().zip(cases) {
        let is_right =
            answer["status"] == status && answer["text"].as_str().unwrap().contains(text);
        assert!(is_right, "{answer}");
    }
    let keys = store.keys_for("/slow");
    assert!(keys.iter().all(|key| *key == keys[0]) && keys[0] != store.keys_for("/echo")[0]);
    assert_eq!(store.seen.lock().unwrap()[0][2], format!("Bearer {SECRET}"));
    assert!(
        [other, stranger]
            .iter()
            .all(|it| it.seen.lock().unwrap().is_empty())
    );
    let failed = eventually("failures", || {
        rows("SELECT url, error FROM $failed_requests")
    });
    assert_eq!(failed.len(), 5);

    let backup = directory.path().join("backup");
    let config = world.cluster.node_directory(0).join("node.toml");
    world.run(&[
        "backup",
        backup.to_str().unwrap(),
        "--config",
        config.to_str().unwrap(),
    ]);
    assert_no_secret_in(&backup);
    (0..3).for_each(|node| assert_no_secret_in(world.cluster.node_directory(node)));
}

#[test]
fn a_secret_from_before_a_restart_of_all_voters_is_removed_from_an_answer() {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(1).enable_all().build().unwrap();
    let (store, directory) = (Host::start(&runtime), tempfile::tempdir().unwrap());
    let secret_file = directory.path().join("store.key");
    std::fs::write(&secret_file, SECRET).unwrap();
    let host = OutgoingHost {
        host: store.url.clone(),
        secrets: [("KEY".into(), SecretSource::File(secret_file.clone()))].into(),
        ..Default::default()
    };
    let game = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/mailer");
    let module = worldkeep_devtools::test_game(game);
    let options = options().configure(move |_, config| config.outgoing = vec![host.clone()]);
    let mut world = World::without_module(options);
    (world.cluster.admin(0).publish(&module, Default::default())).unwrap();
    let ask = |world: &mut World, letter: usize| {
        world.cluster.wait_until_agreed().unwrap();
        let arguments = json!([format!("{}/first", store.url), letter, 1, 0]);
        // On a starved machine a call may miss its deadline.
        eventually("the call", || {
            let ended = world.player(0, "ada").call("send", arguments.clone());
            (!ended.ok()?.to_string().contains("deadline")).then_some(())
        });
        let query = format!("SELECT text FROM answer WHERE letter = {letter}");
        let answer = eventually("the answer", || {
            let answer = world.cluster.admin(0).query(&query, json!({})).ok()?;
            answer["rows"].get(0).cloned()
        });
        assert_eq!(answer["text"], "Bearer ~KEY~");
    };
    ask(&mut world, 0);

    (0..3).for_each(|node| world.cluster.kill(node));
    std::fs::write(&secret_file, "the-next-key").unwrap();
    (0..3).for_each(|node| world.cluster.restart(node).unwrap());
    ask(&mut world, 1);
    let last = store.seen.lock().unwrap().pop().unwrap();
    assert_eq!(last[2], "Bearer the-next-key");
    (0..3).for_each(|node| assert_no_secret_in(world.cluster.node_directory(node)));
}
