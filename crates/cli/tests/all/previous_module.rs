//! `worldkeep rollback`.

use serde_json::json;

use crate::guild::{self, call, following};
use crate::meddler;
use crate::world::{SHOP, fails, program, stopping_clients, succeeds};

#[test]
fn a_rollback_is_a_publish_of_the_module_before_with_its_plan_and_consent() {
    let world = guild::start();
    let rollback = |arguments: &[&str]| {
        let mut command = following(&world, &["rollback"]);
        command.args(arguments);
        command
    };
    fails(&mut rollback(&[]), "no publish that replaced a module");
    world
        .cluster
        .admin(0)
        .publish(&SHOP, stopping_clients())
        .unwrap();
    call(&world, "ann", "buy", json!(["stall"]));
    // The same module again replaces nothing.
    world
        .cluster
        .admin(0)
        .publish(&SHOP, stopping_clients())
        .unwrap();
    let plan = succeeds(&mut rollback(&["--dry-run"]));
    assert!(
        plan.contains("member") && plan.contains("--allow-data-loss="),
        "{plan}"
    );
    fails(&mut rollback(&[]), "--allow-data-loss=");
    call(&world, "ann", "buy", json!(["stall"]));

    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("backup").display().to_string();
    succeeds(&mut following(&world, &["backup", &file, "--keep-history"]));
    world.run(&["purge"]);
    fails(&mut rollback(&[]), "give --backup");
    let clients = stopping_clients().consent.join(",");
    let losing = |table| format!("--allow-data-loss={table},{clients}");
    succeeds(&mut rollback(&["--backup", &file, &losing("till")]));
    call(&world, "ann", "join", json!(["Ann"]));
    succeeds(&mut rollback(&[&losing("member")]));
    call(&world, "ann", "buy", json!(["stall"]));
}

#[test]
fn a_backup_of_an_earlier_publish_of_the_running_module_is_refused() {
    let world = guild::start();
    let publish_shop = || {
        let admin = world.cluster.admin(0);
        admin.publish(&SHOP, stopping_clients()).unwrap();
    };
    publish_shop();
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("backup").display().to_string();
    succeeds(&mut following(&world, &["backup", &file, "--keep-history"]));
    // An empty custom section makes it another module, and the one to go back to.
    let patched = [&SHOP[..], &[0, 2, 1, b'x']].concat();
    let admin = world.cluster.admin(0);
    admin.publish(&patched, Default::default()).unwrap();
    publish_shop();
    world.run(&["purge"]);
    let mut rollback = following(&world, &["rollback", "--dry-run", "--backup", &file]);
    fails(&mut rollback, "the world's last publish");
}

#[test]
fn a_rollback_is_refused_if_another_publish_overtakes_it() {
    let world = guild::start();
    let admin = world.cluster.admin(0);
    admin.publish(&SHOP, stopping_clients()).unwrap();
    let proxy = meddler::start(&world.cluster.admin(0), move |request, forward| {
        if request.is_post_to("/v1/admin/publish") {
            let mended = [&SHOP[..], &[0, 2, 1, b'x']].concat();
            admin.publish(&mended, Default::default()).unwrap();
        }
        forward(&request)
    });
    let mut rollback = program(&["rollback", "--node", &proxy]);
    let clients = stopping_clients().consent.join(",");
    rollback.arg(format!("--allow-data-loss={clients}"));
    let config = world.cluster.node_directory(0).join("node.toml");
    rollback.arg("--keys").arg(world.cluster.keys());
    fails(rollback.arg("--config").arg(config), "another publish came");
    call(&world, "ann", "buy", json!(["stall"]));
}
