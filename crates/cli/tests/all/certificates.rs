//! Certificates and the authority change while the world runs.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};
use worldkeep_admin::{Api, LocalCluster};
use worldkeep_config::Encryption;

use crate::backups::EndOnDrop;
use crate::guild::following;
use crate::world::{World, eventually, fails, options, program, succeeds};

#[test]
fn a_renewed_certificate_is_taken_up_once_it_is_whole_and_in_date() {
    let mut world = World::without_module(options());
    let directory = world.cluster.node_directory(0).to_owned();
    let [chain, private] = ["chain.pem", "key.pem"].map(|it| directory.join(it));
    let url = format!("https://{}", world.cluster.address(0));
    let issue = |until| {
        let key = rcgen::KeyPair::generate().unwrap();
        let mut params = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        params.not_after = rcgen::date_time_ymd(until, 1, 1);
        let file = directory.join(format!("{until}.pem"));
        fs::write(&file, params.self_signed(&key).unwrap().pem()).unwrap();
        let trusting = Api::new(&url, Some(&file)).unwrap();
        let trusting = trusting.as_admin(&world.cluster.keys()).unwrap();
        (file, key.serialize_pem(), trusting)
    };
    let [first, expired, second] = [3000, 2001, 4000].map(issue);
    let years_left = |api: &Api| {
        let text = eventually("TLS", || api.reconnected().get_bytes("/metrics").ok());
        let text = String::from_utf8(text).unwrap();
        let (_, rest) = (text.split_once("\nworldkeep_certificate_expiry_seconds ")).unwrap();
        rest.lines().next().unwrap().parse::<f64>().unwrap() / (365.25 * 86400.0)
    };
    fs::copy(&first.0, &chain).unwrap();
    fs::write(&private, &first.1).unwrap();
    let clients = &mut world.cluster.config_mut(0).clients;
    (clients.certificate, clients.private_key) = (Some(chain.clone()), Some(private.clone()));
    world.cluster.restart(0).unwrap();
    assert!((100.0..1000.0).contains(&years_left(&first.2)));
    let boot = first.2.status().unwrap().boot;
    if cfg!(target_os = "linux") {
        let mut logs = world.command(&["logs", "--node", &url, "--ca", "public"]);
        succeeds(logs.env("SSL_CERT_FILE", &first.0));
        fails(logs.env("SSL_CERT_FILE", &second.0), "certificate");
    }

    let is_logged = |text| eventually(text, || world.cluster.log(0).find(text));
    fs::copy(&expired.0, &chain).unwrap();
    is_logged("is no key for the first certificate");
    fs::write(&private, &expired.1).unwrap();
    is_logged("certificate 1 has expired");
    years_left(&first.2);
    fs::copy(&second.0, &chain).unwrap();
    fs::write(&private, &second.1).unwrap();
    // Tools that renew certificates send this.
    // SAFETY: it only signals a child.
    unsafe { libc::kill(world.cluster.pid(0).unwrap() as i32, libc::SIGHUP) };
    assert!((1000.0..2000.0).contains(&years_left(&second.2)));
    assert_eq!(second.2.status().unwrap().boot, boot);
}

#[test]
fn a_node_with_a_public_certificate_is_still_reached_by_its_address_and_as_localhost() {
    let mut world = World::without_module(options().voters(1));
    let [chain, private] =
        ["chain.pem", "key.pem"].map(|it| world.cluster.node_directory(0).join(it));
    let public = rcgen::generate_simple_self_signed(["game.example".to_owned()]).unwrap();
    fs::write(&chain, public.cert.pem()).unwrap();
    fs::write(&private, public.signing_key.serialize_pem()).unwrap();
    let clients = &mut world.cluster.config_mut(0).clients;
    (clients.certificate, clients.private_key) = (Some(chain), Some(private));
    world.cluster.restart(0).unwrap();
    for host in ["127.0.0.1", "localhost"] {
        let url = format!("https://{host}:{}", world.cluster.address(0).port());
        let api = Api::admin(&url, &world.cluster.keys()).unwrap();
        eventually(host, || api.status().ok());
    }
}

#[test]
fn a_node_that_is_still_starting_ignores_sighup() {
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("node.toml");
    succeeds(std::process::Command::new("mkfifo").arg(&file));
    let mut node = program(&["node"]).arg(&file).spawn().unwrap();
    // This opens once the node reads it.
    let writer = fs::File::create(&file).unwrap();
    // SAFETY: it only signals a child.
    unsafe { libc::kill(node.id() as i32, libc::SIGHUP) };
    drop(writer);
    assert_eq!(node.wait().unwrap().code(), Some(1), "the file is empty");
}

#[test]
fn the_authority_changes_in_rolling_restarts() {
    let world = World::start(options().configure(|_, config| {
        (config.peers.tls, config.clients.tls) = (Encryption::On, Encryption::On);
    }));
    let trusting_the_old = world.stranger(0);
    let mut feed = following(&world, &["changes", "--follow"]);
    let mut feed = EndOnDrop(feed.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(feed.0.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().contains("publish"));
    for step in ["add", "switch", "finish"] {
        world.run(&["authority", step]);
        // It goes on only while every node serves, and so knows the others.
        world.run(&["rolling-restart"]);
        LocalCluster::check_directory(&world.cluster.keys().with_file_name(".")).unwrap();
    }
    let player = (world.stranger(0)).with_token(&world.cluster.player_token("ann"));
    assert_eq!(player.call("buy", json!(["stall"])).unwrap()["value"], 1);
    assert!(trusting_the_old.get::<Value>("/health").is_err());
    let reader = std::thread::spawn(move || lines.any(|it| it.unwrap().contains("stall")));
    eventually("the feed to go on", || reader.is_finished().then_some(()));
    assert!(reader.join().unwrap());
}

#[test]
fn a_new_authoritys_certificate_without_its_key_fails_the_check() {
    let directory = tempfile::tempdir().unwrap();
    let command = |arguments: &[&str]| {
        let mut command = program(arguments);
        command.current_dir(&directory);
        command
    };
    let (add, check) = (["authority", "add"], ["node", "voter1.toml", "--check"]);
    succeeds(&mut command(&["init", ".", "--voter", "localhost"]));
    let key = directory.path().join("keys/ca.key");
    let old = fs::read(&key).unwrap();
    succeeds(command(&add).args(["--keys", "keys"]));
    succeeds(&mut command(&check));

    fs::write(&key, old).unwrap();
    fails(
        &mut command(&check),
        "lacks the key of the newest authority",
    );
    // An `add` that broke off leaves the same files.
    succeeds(command(&add).args(["--keys", "keys"]));
    succeeds(&mut command(&check));
}
