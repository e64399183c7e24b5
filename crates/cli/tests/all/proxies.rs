//! What a proxy or a supervisor in front of a node relies on.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::world::{World, fails, options, program, succeeds};

/// Sends the whole request before it reads, as many clients do.
fn status_of(world: &World, head: &str, body_bytes: usize) -> String {
    let url = world.cluster.admin(0).url().to_owned();
    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    write!(
        socket,
        "{head}\r\nhost: x\r\ncontent-length: {body_bytes}\r\n\r\n"
    )
    .unwrap();
    socket.write_all(&vec![b' '; body_bytes]).unwrap();
    let mut line = String::new();
    BufReader::new(socket).read_line(&mut line).unwrap();
    line[9..12].to_owned()
}

#[test]
fn a_body_that_is_refused_unread_still_gets_its_answer() {
    let world = World::start(options());
    let token = world.cluster.player_token("ann");
    for (path, token, status) in [
        ("call/buy", &*token, "413"),
        ("call/buy", "wrong", "401"),
        ("nowhere", &*token, "404"),
    ] {
        let head = format!("POST /v1/{path} HTTP/1.1\r\nauthorization: Bearer {token}");
        assert_eq!(status_of(&world, &head, 40 << 20), status);
    }
}

#[test]
fn a_check_by_options_tells_of_a_drained_node() {
    let world = World::start(options());
    let check = "OPTIONS /ready HTTP/1.0";
    assert_eq!(status_of(&world, check, 0), "200");
    (world.cluster.admin(0))
        .post::<Value>("/v1/admin/drain", &json!({}))
        .unwrap();
    assert_eq!(status_of(&world, check, 0), "503");
    let preflight = format!("{check}\r\naccess-control-request-method: GET");
    assert_eq!(status_of(&world, &preflight, 0), "204");
}

#[test]
fn a_check_finds_a_data_directory_that_cannot_be_made() {
    let directory = tempfile::tempdir().unwrap();
    succeeds(program(&["init"]).arg(directory.path()));
    let file = directory.path().join("voter1.toml");
    let check = || {
        let mut command = program(&["node", "--check"]);
        command.arg(&file);
        command
    };
    succeeds(&mut check());
    assert!(!directory.path().join("data1").exists());
    let text = std::fs::read_to_string(&file).unwrap();
    for data in ["nodes", "nodes/data"] {
        std::fs::write(&file, text.replace("data1", data)).unwrap();
        fails(&mut check(), "key `data`");
    }
}

#[test]
fn a_check_finds_one_port_for_two_uses_and_a_file_that_cannot_be_opened() {
    let directory = tempfile::tempdir().unwrap();
    succeeds(program(&["init"]).arg(directory.path()));
    let file = directory.path().join("voter1.toml");
    let check = || program(&["node", "--check", file.to_str().unwrap()]);
    let text = std::fs::read_to_string(&file).unwrap();
    let with_clients_at = |address| std::fs::write(&file, text.replace("127.0.0.1:7400", address));
    for address in ["127.0.0.1:7500", "0.0.0.0:7500"] {
        with_clients_at(address).unwrap();
        fails(&mut check(), "`clients.listen` has that port");
    }
    with_clients_at("127.0.0.2:7500").unwrap();
    let data = directory.path().join("data1");
    std::fs::create_dir_all(data.join("log-copies")).unwrap();
    succeeds(&mut check());
    // Unlike a file of another user's, this cannot be opened by root either.
    std::fs::create_dir(data.join("synced")).unwrap();
    fails(&mut check(), "synced");
}
