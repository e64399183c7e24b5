//! The commands in a world with a spare.

use worldkeep_admin::{ReservedPort, Role};
use worldkeep_config::{NodeConfig, Peer};

use crate::world::{World, eventually, fails, options, program, succeeds};

#[test]
fn init_gives_the_spare_ports_of_its_own_where_it_can_reach_the_voters() {
    let directory = tempfile::tempdir().unwrap();
    let init = |spare| {
        let mut command = program(&["init", "--spare", spare, "--edge", "localhost"]);
        command.arg(directory.path());
        command
    };
    fails(&mut init("spare.invalid"), "give --voter three times");
    succeeds(&mut init("localhost"));
    let ports = ["voter1.toml", "voter4.toml", "edge1.toml"].map(|name| {
        let config = NodeConfig::load(&directory.path().join(name)).unwrap();
        config.clients.listen.port()
    });
    assert_eq!(ports, [7400, 7403, 7404]);
}

/// Also returns the spare's place among the nodes, which is the last.
fn with_spare(port: &ReservedPort) -> (World, usize) {
    let address = port.address;
    let mut world = World::without_module(options().configure(move |_, config| {
        config.peers.voters.truncate(3);
        config.peers.spare = Some(Peer {
            id: 4,
            address: address.to_string(),
        });
        if config.id == Some(4) {
            config.peers.listen = Some(address);
        }
    }));
    let spare = world.cluster.add_replacement(4, 4).unwrap();
    world.cluster.wait_until_serving().unwrap();
    (world, spare)
}

#[test]
fn an_operator_who_seats_the_spare_is_not_told_to_empty_it() {
    let port = ReservedPort::any().unwrap();
    let (world, spare) = with_spare(&port);
    // An attempt that fails may have changed the seats all the same.
    let said = eventually("a change of seats", || {
        let config_of = |role| {
            let has_role = |node: &usize| {
                (world.cluster.admin(*node).status()).is_ok_and(|it| it.role == role)
            };
            Some(world.cluster.config((0..=spare).find(has_role)?))
        };
        let (old, new) = (config_of(Role::Standby)?, config_of(Role::Spare)?);
        let mut command = world.command(&["replace-voter"]);
        command.args([old.id?, new.id?].map(|id| id.to_string()));
        let output = command.arg(new.peers.listen?.to_string()).output().unwrap();
        output.status.success().then_some(output.stdout)
    });
    let said = String::from_utf8(said).unwrap();
    assert!(
        said.contains("keep their data") && !said.contains("empty"),
        "{said}"
    );
}

#[test]
fn a_loss_is_accepted_though_the_spare_is_among_the_nodes() {
    let port = ReservedPort::any().unwrap();
    let (mut world, spare) = with_spare(&port);
    (0..3).for_each(|node| world.cluster.kill(node));
    for node in 0..2 {
        std::fs::remove_dir_all(world.cluster.node_directory(node).join("data")).unwrap();
    }
    (0..3).for_each(|node| world.cluster.restart(node).unwrap());
    for node in 0..3 {
        eventually("word of the loss", || {
            let words = world.cluster.admin(node).status().ok()?.waiting_for?;
            words.contains("accept-loss").then_some(())
        });
    }
    let urls = [spare, 0, 1, 2].map(|node| world.cluster.admin(node).url().to_owned());
    let mut accept = world.command(&["accept-loss", "--accept-risk"]);
    succeeds(accept.env("WORLDKEEP_NODES", urls.join(",")));
    eventually("a voter that serves", || {
        world.cluster.admin(0).status().ok()?.serving.then_some(())
    });
}
