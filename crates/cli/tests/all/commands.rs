//! The commands, as a person at a terminal meets them.

use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;

use serde_json::json;
use worldkeep_admin::ReservedPort;
use worldkeep_config::NodeConfig;

use crate::backups::EndOnDrop;
use crate::world::{SHOP, World, eventually, fails, options, program, succeeds};

/// Returns the process and its nodes' addresses, once it serves.
fn start_cluster(mut command: std::process::Command) -> (EndOnDrop, Vec<String>) {
    let mut cluster = EndOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(cluster.0.stdout.as_mut().unwrap())
        .lines()
        .map(Result::unwrap);
    let lines = lines.take_while(|line| !line.starts_with("Serving"));
    let addresses = lines
        .filter_map(|line| Some(line.strip_prefix("ws://")?.split(' ').next()?.to_owned()))
        .collect();
    (cluster, addresses)
}

#[test]
fn one_command_runs_a_world_that_lasts_and_leaves_no_process() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("shop.wasm"), &*SHOP).unwrap();
    let here = |arguments: &[&str]| {
        let mut command = program(arguments);
        command.current_dir(&directory);
        command
    };
    let (cluster, addresses) =
        start_cluster(here(&["cluster", "--port", "0", "--module", "shop.wasm"]));
    assert_eq!(addresses.len(), 3);
    assert_eq!(
        succeeds(&mut here(&[
            "call",
            "buy",
            r#"{"till": "stall"}"#,
            "--as",
            "ann"
        ])),
        "1\n"
    );
    assert_eq!(
        succeeds(&mut here(&["status"])).matches("serving").count(),
        3
    );
    fails(&mut here(&["cluster", "--port", "0"]), "already running");

    drop(cluster);
    eventually("the nodes to end with their parent", || {
        addresses
            .iter()
            .all(|address| TcpStream::connect(address).is_err())
            .then_some(())
    });
    fails(&mut here(&["status"]), "0 of 3 nodes");
    let _cluster = start_cluster(here(&["cluster", "--port", "0"]));
    assert_eq!(
        succeeds(&mut here(&["query", "SELECT * FROM till"])),
        "name   sales\nstall  1\n"
    );

    // So the directory is while a cluster starts, before and after it has written its nodes' files.
    let world = directory.path().join(".worldkeep");
    std::fs::remove_file(world.join("nodes")).unwrap();
    assert_eq!(
        succeeds(&mut here(&["status"])).matches("serving").count(),
        3
    );
    for voter in ["voter1", "voter2", "voter3"] {
        std::fs::remove_file(world.join(voter).join("node.toml")).unwrap();
    }
    fails(&mut here(&["status"]), "has started no node yet");
}

#[test]
fn commands_name_what_is_wrong_and_keep_players_text_harmless() {
    let world = World::start(options());
    fails(
        &mut world.command(&["call", "buy", "{till}"]),
        "is not JSON",
    );
    fails(
        &mut world.command(&["call", "buy", "[\"\"]"]),
        "name a till",
    );
    fails(&mut world.command(&["call", "steal"]), "no call `steal`");
    fails(
        &mut world.command(&["query", "SELECT * FROM secret", "--as", "ann"]),
        "secret",
    );
    fails(
        &mut world.command(&["publish", "missing.wasm"]),
        "missing.wasm",
    );
    fails(
        &mut world.command(&["status", "--keys", "nowhere"]),
        "nowhere/admin.key",
    );
    let id = || world.cluster.admin(0).status().unwrap().world;
    let founded = id();
    assert!(world.run(&["found"]).contains("already hold a world"));
    assert_eq!(id(), founded);
    let plan = world.run(&[
        "explain",
        "SELECT * FROM till WHERE sales = 1",
        "--as",
        "ann",
    ]);
    assert!(plan.contains("an index on (sales)"), "{plan}");

    world.run(&["call", "buy", r#"["\u001b[2Jgotcha"]"#]);
    for output in [
        world.run(&["query", "SELECT * FROM till"]),
        world.run(&["logs"]),
    ] {
        assert!(
            output.contains("gotcha") && !output.contains('\x1b'),
            "{output}"
        );
    }
    let token = world.run(&["token", "ann"]);
    assert_eq!(
        world.run(&["call", "buy", "[\"stall\"]", "--token", token.trim()]),
        "1\n"
    );
}

#[test]
fn bindings_from_a_module_and_from_its_world_are_the_same() {
    let world = World::start(options());
    let module = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&module, &*SHOP).unwrap();
    for language in ["rust", "typescript"] {
        let bindings = world.run(&["generate", language]);
        assert!(bindings.contains("Wallet") && !bindings.contains("Secret"));
        assert_eq!(
            bindings,
            succeeds(&mut program(&[
                "generate",
                language,
                module.path().to_str().unwrap()
            ]))
        );
    }
}

#[test]
fn init_writes_files_that_encrypt_beyond_loopback() {
    let directory = tempfile::tempdir().unwrap();
    let init = |hosts: &[&str]| {
        let mut command = program(&[
            "init",
            directory.path().to_str().unwrap(),
            "--edge",
            "e.example",
        ]);
        command.args(hosts.iter().flat_map(|host| ["--voter", host]));
        command
    };
    fails(&mut init(&["a.example", "b.example"]), "three");
    fails(&mut init(&["a.example:7500", "b", "c"]), "without a port");
    fails(
        &mut init(&["db.1", "b", "c"]),
        "whose last part is a number",
    );
    succeeds(&mut init(&["a.example", "192.0.2.1", "2001:db8::1"]));
    for name in ["voter1", "voter2", "voter3", "edge1"] {
        let config = NodeConfig::load(&directory.path().join(name).with_extension("toml")).unwrap();
        assert!(config.clients.encrypted() && config.keys.join("admin.key").exists());
        assert_eq!(config.peers.voters[2].address, "[2001:db8::1]:7500");
    }
    fails(&mut init(&[]), "never overwritten");

    let file = directory.path().join("edge1.toml");
    let provider = "[[sign_in.oidc]]\nissuer = 'https://id.example.com'\naudience = 'game'";
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap() + provider).unwrap();
    let mut check = program(&["node", file.to_str().unwrap(), "--check"]);
    succeeds(&mut check);
    std::fs::remove_file(directory.path().join("keys/player.key")).unwrap();
    fails(&mut check, "player.key");
}

#[test]
fn a_node_that_would_not_come_back_is_not_restarted() {
    let world = World::without_module(options());
    let (good, directory) = (world.cluster.config(0), world.cluster.node_directory(0));
    let refuses = |change: &dyn Fn(&mut NodeConfig), expected: &str| {
        let mut config = good.clone();
        change(&mut config);
        config.save(&directory.join("node.toml")).unwrap();
        let answer =
            (world.cluster.admin(0)).post::<serde_json::Value>("/v1/admin/restart", &json!({}));
        let refusal = answer.unwrap_err().to_string();
        assert!(refusal.contains(expected), "{refusal}");
    };
    refuses(&|config| config.id = Some(2), "voter 1");
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    refuses(
        &|config| config.peers.listen = taken.local_addr().ok(),
        "`peers.listen`",
    );

    let other = directory.join("other-keys");
    worldkeep_auth::WorldKeys::create(&other).unwrap();
    std::fs::copy(world.cluster.keys().join("ca.pem"), other.join("ca.pem")).unwrap();
    refuses(
        &|config| config.keys = other.clone(),
        "does not belong to ca.key",
    );
    std::fs::write(other.join("ca.pem"), "").unwrap();
    refuses(&|config| config.keys = other.clone(), "ca.pem");
}

#[test]
fn a_drain_is_undone_whole_for_a_caller_who_hangs_up() {
    let world = World::start(options().threads(16));
    let (admin, signer) = (
        world.cluster.admin(0),
        worldkeep_auth::Signer::for_admins(&world.cluster.keys()).unwrap(),
    );
    let token = signer.sign("admin", std::time::Duration::from_secs(600));
    let undo = format!(
        "POST /v1/admin/drain HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\nContent-Length: 13\r\n\r\n{{\"undo\":true}}"
    );
    for _ in 0..5 {
        (admin.post::<serde_json::Value>("/v1/admin/drain", &json!({}))).unwrap();
        eventually("the undo", || {
            let mut socket = TcpStream::connect(world.cluster.config(0).clients.listen).unwrap();
            std::io::Write::write_all(&mut socket, undo.as_bytes()).unwrap();
            drop(socket);
            std::thread::sleep(std::time::Duration::from_millis(100));
            (!admin.status().unwrap().draining).then_some(())
        });
        for player in 0..32 {
            (world
                .player(0, &player.to_string())
                .post::<serde_json::Value>("/v1/streams", &json!({})))
            .unwrap();
        }
    }
}

#[test]
fn a_node_that_cannot_start_names_the_key() {
    let world = World::without_module(options());
    let file = world.cluster.node_directory(0).join("second.toml");
    let start = |config: &NodeConfig| {
        config.save(&file).unwrap();
        program(&["node", file.to_str().unwrap()])
    };
    let (taken, free) = (
        TcpListener::bind("127.0.0.1:0").unwrap(),
        [ReservedPort::any().unwrap(), ReservedPort::any().unwrap()],
    );
    let mut config = world.cluster.config(0).clone();
    config.clients.listen = taken.local_addr().unwrap();
    fails(&mut start(&config), "`clients.listen`");
    config.clients.listen = free[0].address;
    fails(&mut start(&config), "`peers.listen`");
    config.peers.listen = Some(free[1].address);
    fails(&mut start(&config), "`data`");
    config.keys = "nowhere".into();
    fails(&mut start(&config), "`keys`");
    config.clients.threads = Some(0);
    fails(&mut start(&config), "`clients.threads`");
}

#[test]
fn a_call_is_made_as_the_identity_that_the_history_prints() {
    let world = World::start(options());
    let ann = worldkeep_auth::player_identity("ann").to_string();
    for (option, player) in [("--as", "ann"), ("--as", &ann), ("--as-subject", &ann)] {
        world.run(&["call", "buy", r#"["stall"]"#, option, player]);
    }
    let config = world.cluster.node_directory(0).join("node.toml");
    let history = succeeds(program(&["changes", "--after", "1", "--config"]).arg(config));
    let callers = history.lines().map(|line| {
        let line: serde_json::Value = line.parse().unwrap();
        assert_eq!(line["admin"], false);
        line["caller"].as_str().unwrap().to_owned()
    });
    let other = worldkeep_auth::player_identity(&ann).to_string();
    assert_eq!(Vec::from_iter(callers), [&*ann, &ann, &other]);
    let secret = ["query", "SELECT * FROM secret", "--as", &ann];
    fails(&mut world.command(&secret), "secret");
}
