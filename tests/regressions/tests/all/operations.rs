//! Settings that a studio will use on its first day.

use std::path::Path;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use serde_json::{Value, json};
use worldkeep_admin::{Api, LocalOptions};
use worldkeep_client::{Config, Connection, SocketOptions, Trust};
use worldkeep_config::LogFormat;

use crate::world::{GOLD, PATIENCE, bank, commit, eventually};

/// Writes a bundle of roots, and a chain through an intermediate with its key, as on Windows.
fn certify(directory: &Path) {
    let authority = |name: &str| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params
    };
    let new_key = || KeyPair::generate().unwrap();
    let root = CertifiedIssuer::self_signed(authority("root"), new_key()).unwrap();
    let unrelated = CertifiedIssuer::self_signed(authority("unrelated"), new_key()).unwrap();
    let middle = CertifiedIssuer::signed_by(authority("middle"), new_key(), &root).unwrap();
    let (params, key) = (CertificateParams::new(["127.0.0.1".into()]), new_key());
    let leaf = params.unwrap().signed_by(&key, &middle).unwrap();
    for (file, text) in [
        ("root.pem", unrelated.pem() + &root.pem()),
        ("chain.pem", leaf.pem() + &middle.pem()),
        ("key.pem", key.serialize_pem()),
    ] {
        let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
        std::fs::write(directory.join(file), text).unwrap();
    }
}

#[test]
fn a_studios_own_certificate_is_served_and_renewed() {
    let mut cluster = bank(LocalOptions::for_tests().edges(1));
    let files = tempfile::tempdir().unwrap();
    let (edge, file) = (3, |name: &str| files.path().join(name));
    let clients = &mut cluster.config_mut(edge).clients;
    (clients.certificate, clients.private_key) = (Some(file("chain.pem")), Some(file("key.pem")));
    let url = format!("wss://{}", cluster.address(edge));
    let token = cluster.player_token("ann");
    let trusting = |root: &Path| Api::new(&url, Some(root)).unwrap().with_token(&token);

    let mut distrusted = trusting(&cluster.keys().join("ca.pem"));
    for renewal in 1..=2 {
        certify(files.path());
        cluster.restart(edge).unwrap();
        let api = trusting(&file("root.pem"));
        eventually("the edge", || api.get_bytes("/ready").is_ok());
        assert_eq!(
            commit(&api, "pay", json!([0, 1, 1]))["value"],
            GOLD + renewal
        );
        let error = distrusted.get_bytes("/ready").unwrap_err().to_string();
        assert!(error.contains("certificate"), "{error}");

        let trust = Some(Trust::from_pem(&std::fs::read(file("root.pem")).unwrap()).unwrap());
        let options = SocketOptions {
            trust,
            ..Default::default()
        };
        Connection::connect_with(Config::new([&url]).token(&token), options, PATIENCE).unwrap();
        distrusted = api;
    }

    let other_key = KeyPair::generate().unwrap().serialize_pem();
    std::fs::write(file("key.pem"), other_key).unwrap();
    cluster.restart(edge).unwrap();
    assert_eq!(cluster.wait_for_exit(edge).unwrap().code(), Some(1));
    let log = cluster.log(edge);
    assert!(log.lines().last().unwrap().contains("key.pem"), "{log}");
}

#[test]
fn every_line_of_a_json_log_is_one_object_whatever_players_say() {
    let in_json = LocalOptions::for_tests().configure(|_, config| {
        (config.log.format, config.log.level) = (LogFormat::Json, "debug".into());
    });
    let mut cluster = bank(in_json);
    let primary = cluster.primary().unwrap();
    let text = "\"}\n{\"level\": \"ERROR\", \u{1b}[2J\\ é";
    commit(&cluster.admin(primary), "shout", json!([text]));
    eventually("the line", || {
        (0..3).any(|node| cluster.log(node).contains("shout"))
    });
    assert!(cluster.terminate(primary).unwrap().success());
    // A node that cannot start says why in the same format.
    cluster.config_mut(primary).keys = cluster.node_directory(primary).join("no keys");
    cluster.restart(primary).unwrap();
    assert!(!cluster.wait_for_exit(primary).unwrap().success());
    (0..3).for_each(|node| cluster.kill(node));

    let log: String = (0..3).map(|node| cluster.log(node)).collect();
    let parse = |line| serde_json::from_str(line).unwrap_or_else(|_| panic!("not JSON: {line}"));
    let lines: Vec<Value> = log.lines().map(parse).collect();
    for line in &lines {
        let fields = ["timestamp", "level", "target", "message"];
        assert!(fields.iter().all(|field| line[field].is_string()), "{line}");
    }
    let count = |wanted: &dyn Fn(&Value) -> bool| lines.iter().filter(|line| wanted(line)).count();
    assert_eq!(count(&|line| line["text"] == text), 1);
    let is_fatal = |line: &Value| line["level"] == "ERROR" && line.to_string().contains("no keys");
    assert_eq!(count(&is_fatal), 1);
}
