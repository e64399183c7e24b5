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

#[test]
fn an_operator_who_seats_the_spare_is_not_told_to_empty_it() {
    let port = ReservedPort::any().unwrap();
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
