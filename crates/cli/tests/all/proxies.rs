//! What a proxy or a supervisor in front of a node relies on.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use serde_json::{Value, json};

use crate::meddler;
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
    std::fs::remove_dir(data.join("synced")).unwrap();
    std::os::unix::fs::symlink("moved", data.join("log-000000000001")).unwrap();
    fails(&mut check(), "log-000000000001");
}

#[test]
fn a_check_finds_a_certificate_that_is_out_of_date_but_a_voter_still_starts_with_it() {
    let mut world = World::without_module(options());
    let (directory, key) = (
        world.cluster.node_directory(0),
        rcgen::KeyPair::generate().unwrap(),
    );
    let certificate = |(from, until)| {
        let mut params = rcgen::CertificateParams::default();
        params.not_before = rcgen::date_time_ymd(from, 1, 1);
        params.not_after = rcgen::date_time_ymd(until, 1, 1);
        params.self_signed(&key).unwrap().pem()
    };
    let [file, chain, private] = ["next.toml", "chain.pem", "key.pem"].map(|it| directory.join(it));
    std::fs::write(&private, key.serialize_pem()).unwrap();
    let config = world.cluster.config_mut(0);
    (config.clients.certificate, config.clients.private_key) = (Some(chain.clone()), Some(private));
    config.save(&file).unwrap();
    let check = |years: [(i32, i32); 2]| {
        std::fs::write(&chain, years.map(certificate).concat()).unwrap();
        program(&["node", "--check", file.to_str().unwrap()])
    };
    let (past, present, future) = ((2000, 2001), (2000, 3000), (2999, 3000));
    succeeds(&mut check([present, present]));
    fails(
        &mut check([future, present]),
        "certificate 1 is not valid yet",
    );
    fails(&mut check([present, past]), "certificate 2 has expired");
    fails(&mut check([past, present]), "certificate 1 has expired");

    world.cluster.restart(0).unwrap();
    crate::world::eventually("the voter to serve", || {
        let log = world.cluster.log(0);
        log.split_once("has expired")?
            .1
            .contains("serving=true")
            .then_some(())
    });
}

/// Sends each request to the next of these nodes.
fn round_robin(world: &World, nodes: &[usize]) -> String {
    let nodes = Vec::from_iter(nodes.iter().map(|&node| world.cluster.admin(node)));
    let turn = AtomicUsize::new(0);
    meddler::start(&nodes[0].clone(), move |request, _| {
        request.send_to(&nodes[turn.fetch_add(1, Relaxed) % nodes.len()])
    })
}

#[test]
fn a_command_for_one_node_is_not_misled_by_a_url_of_several() {
    let world = World::without_module(options());
    let all = round_robin(&world, &[0, 1, 2]);
    let is_drained = |node| world.cluster.admin(node).status().unwrap().draining;
    fails(&mut world.command(&["drain", &all]), "several nodes");
    fails(
        &mut world.command(&["rolling-restart", "--node", &all]),
        "several nodes",
    );
    for node in 0..3 {
        let own = world.cluster.admin(node).url().to_owned();
        world.run(&["drain", &own]);
        let another = round_robin(&world, &[(node + 1) % 3]);
        fails(&mut world.command(&["drain", &another, "--undo"]), &own);
        world.run(&["drain", &all, "--undo"]);
        assert!(!(0..3).any(is_drained));
        world.run(&["drain", &own, "--undo"]);
    }
}

#[test]
fn a_url_of_several_nodes_is_noticed_though_one_is_down() {
    let mut world = World::without_module(options().edges(1));
    world.cluster.kill(3);
    let is_drained = |node| world.cluster.admin(node).status().unwrap().draining;
    for order in [[0, 1, 3], [0, 3, 1], [3, 0, 1]] {
        let mut drain = world.command(&["drain", &round_robin(&world, &order)]);
        fails(&mut drain, "several nodes");
        assert!(!(0..3).any(is_drained));
        world.run(&["drain", world.cluster.admin(1).url()]);
        world.run(&["drain", &round_robin(&world, &order), "--undo"]);
        assert!(!(0..3).any(is_drained));
    }
}

#[test]
#[ignore = "needs root and `ip`"]
fn a_check_finds_a_device_that_is_not_there() {
    let directory = tempfile::tempdir().unwrap();
    succeeds(program(&["init"]).arg(directory.path()));
    let file = directory.path().join("voter1.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    let mac = "'02:02:02:02:02:02'";
    let xdp = format!("[clients.xdp]\ndevice = 'nowhere'\ndevice_mac = {mac}\ngateway_mac = {mac}");
    std::fs::write(
        &file,
        text.replace("127.0.0.1:7400", "192.0.2.1:7400") + &xdp,
    )
    .unwrap();
    let script = r#"ip link set lo up; ip address add 192.0.2.1 dev lo; "$0" node "$1" --check"#;
    let mut check = std::process::Command::new("unshare");
    check.args(["--net", "sh", "-ec", script, crate::world::PROGRAM]);
    fails(check.arg(file), "no such device");
}

#[test]
fn a_page_may_send_every_header_of_the_manual() {
    let world = World::start(options());
    let url = world.cluster.admin(0).url().to_owned();
    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    write!(socket, "OPTIONS /v1/requests/1-1 HTTP/1.0\r\n\r\n").unwrap();
    let mut lines = BufReader::new(socket).lines().map(Result::unwrap);
    let allowed = (lines.find(|it| it.starts_with("access-control-allow-headers"))).unwrap();
    for header in ["authorization", "content-type", "worldkeep-query"] {
        assert!(allowed.contains(header), "{allowed}");
    }
}
