//! A stranger cannot join as a node, administer, or read what is not theirs.

use std::time::Duration;

use serde_json::json;
use worldkeep_admin::Api;
use worldkeep_auth::{Signer, WorldKeys};
use worldkeep_config::Encryption;

use crate::load::Load;
use crate::world::{World, eventually, options, refusal};

fn encrypted() -> worldkeep_admin::LocalOptions {
    options().configure(|_, config| {
        (config.clients.tls, config.peers.tls) = (Encryption::On, Encryption::On)
    })
}

#[test]
fn administration_needs_the_administrators_key() {
    let world = World::without_module(options());
    let directory = tempfile::tempdir().unwrap();
    let other_keys = directory.path().join("keys");
    WorldKeys::create(&other_keys).unwrap();
    // A login service holds the players' key. Signing with it as an administrator must not work.
    std::fs::copy(
        world.cluster.keys().join("player.key"),
        other_keys.join("admin.key"),
    )
    .unwrap();
    let forged = Signer::for_admins(&other_keys)
        .unwrap()
        .sign("admin", Duration::from_secs(600));
    let callers = [
        (world.stranger(0), 401),
        (world.stranger(0).with_token(&forged), 401),
        (world.player(0, "admin"), 403),
    ];
    for (caller, status) in callers {
        for path in [
            "publish",
            "found",
            "drain",
            "restart",
            "hand-over",
            "replace-voter",
            "remove-voter",
        ] {
            assert_eq!(
                refusal(caller.post_bytes(&format!("/v1/admin/{path}"), b"")).0,
                status,
                "{path}"
            );
        }
        for path in ["/v1/admin/status", "/v1/admin/logs", "/metrics"] {
            assert_eq!(refusal(caller.get(path)).0, status, "{path}");
        }
    }
    let error = world.connect(0, &forged).err().unwrap();
    assert!(error.to_string().contains("signature"), "{error}");
}

#[test]
fn everything_works_over_tls_and_nothing_without() {
    let mut world = World::start(encrypted().edges(1));
    let load = Load::start(&world);
    let primary = world.cluster.primary().unwrap();
    world.cluster.restart(primary).unwrap();
    world.cluster.wait_until_serving().unwrap();
    load.finish(&mut world, 3);

    // Enough for many TLS records, and to fill the socket's buffer.
    for first in (0..2000).step_by(100) {
        world
            .cluster
            .admin(3)
            .call("hide", json!([first, 100, "x".repeat(1000)]))
            .unwrap();
    }
    let mut reader = world.connect(3, &world.cluster.admin_token()).unwrap();
    reader.subscribe("SELECT * FROM secret").unwrap();
    assert_eq!(reader.cache().row_count(), 2000);
    let over_http = world
        .cluster
        .admin(3)
        .query("SELECT * FROM secret", json!({}))
        .unwrap();
    assert_eq!(over_http["rows"].as_array().unwrap().len(), 2000);

    let address = world.cluster.address(0);
    let plain = Api::new(&format!("http://{address}"), None).unwrap();
    for path in ["/health", "/v1/connect", "/v1/admin/status"] {
        let answer = plain.with_token(&world.cluster.admin_token()).get(path);
        assert_eq!(refusal(answer), (400, "tls_required".into()));
    }
    let distrust = Api::new(&format!("https://{address}"), None)
        .unwrap()
        .get_bytes("/health")
        .unwrap_err();
    assert!(distrust.to_string().contains("certificate"), "{distrust}");
}

#[test]
fn a_node_with_other_keys_is_not_let_in() {
    let directory = tempfile::tempdir().unwrap();
    let other_keys = directory.path().join("keys");
    WorldKeys::create(&other_keys).unwrap();
    let cases = [
        (Encryption::On, Encryption::On, "certificate"),
        (Encryption::Auto, Encryption::Auto, "another world's keys"),
        (Encryption::On, Encryption::Off, "does not use TLS"),
    ];
    for (voters, intruder, complaint) in cases {
        let other_keys = other_keys.clone();
        let mut world = World::without_module(options().configure(move |node, config| {
            config.peers.tls = if node < 3 { voters } else { intruder };
            if node == 3 {
                config.keys = other_keys.clone();
            }
        }));
        let edge = world.cluster.add_edge().unwrap();
        eventually(complaint, || {
            [0, edge]
                .iter()
                .any(|&node| world.cluster.log(node).contains(complaint))
                .then_some(())
        });
        let status = world
            .cluster
            .admin(edge)
            .as_admin(&world.cluster.config(edge).keys)
            .unwrap()
            .status()
            .unwrap();
        assert_eq!((status.serving, status.world), (false, None));
        assert!(!world.cluster.log(0).contains("peer=edge"));
    }
}

#[test]
fn a_node_that_dials_without_tls_is_let_in_only_with_it() {
    let mut world = World::without_module(options().configure(|node, config| {
        config.peers.tls = [Encryption::On, Encryption::Off][node / 3];
    }));
    let edge = world.cluster.add_edge().unwrap();
    world.cluster.wait_until_serving().unwrap();
    assert!(world.cluster.admin(edge).status().unwrap().serving);
    eventually("the refusal of its first dial", || {
        (0..3).find(|it| world.cluster.log(*it).contains("does not use TLS"))
    });
}
