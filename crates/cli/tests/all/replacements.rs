//! `worldkeep replace`.

use serde_json::json;

use crate::guild::{self, call, following, json_lines};
use crate::world::{World, fails, options, succeeds};

const MEMBERS: &str = "id,name,gold,steps,luck,active,rank,motto,friends\n";

#[test]
fn several_tables_become_their_files_in_one_transaction_or_not_at_all() {
    let (world, folder) = (guild::start(), tempfile::tempdir().unwrap());
    for name in ["Ann", "Bo", "Cy", "Di"] {
        call(&world, name, "join", json!([name]));
    }
    let before = call(&world, "Ann", "forge", json!([7])).to_string();
    // Two trade their unique names, one stays, and a new one takes the name of one that goes.
    let members = [(1, "Bo"), (2, "Ann"), (3, "Cy"), (9, "Di")]
        .map(|(id, name)| format!("{id},{name},10,0,0.5,true,Novice,,[]\n"));
    let write = |name, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    write("Member.csv", &(MEMBERS.to_owned() + &members.concat()));
    write("none.csv", "id,owner,worth\n");
    write("bad.csv", "id,owner,worth\n1,nobody,2\n");
    let replace = |arguments: &[&str]| {
        let mut command = world.command(&["replace", "--by", "dana", "Member.csv"]);
        command.args(arguments).current_dir(folder.path());
        command
    };

    fails(&mut replace(&["item=bad.csv"]), "row 2, column `owner`");
    fails(&mut replace(&["none.csv"]), "TABLE=FILE");
    fails(
        &mut replace(&["member=Member.csv"]),
        "`member` is given twice",
    );
    let report = "member: 1 added, 2 changed, 1 deleted\nitem: 0 added, 0 changed, 1 deleted\n";
    assert_eq!(
        succeeds(&mut replace(&["item=none.csv", "--dry-run"])),
        report
    );
    assert_eq!(succeeds(&mut replace(&["item=none.csv"])), report);

    let commits = json_lines(&mut following(&world, &["changes", "--after", &before]));
    assert_eq!(commits.len(), 1);
    assert_eq!(
        (&commits[0]["cause"], &commits[0]["by"]),
        (&json!("edit"), &json!("dana"))
    );
    assert_eq!(commits[0]["changes"].as_array().unwrap().len(), 5);
    assert_eq!(
        succeeds(&mut replace(&[])),
        "member: 0 added, 0 changed, 0 deleted\n"
    );
    assert_eq!(
        world.player(0, "ed").call("join", json!(["Ed"])).unwrap()["value"],
        10
    );
}

#[test]
fn the_keys_of_the_rows_that_go_do_not_count_against_a_files_size() {
    let (mut world, folder) = (World::start(options()), tempfile::tempdir().unwrap());
    let path = folder.path().join("till.csv");
    let write = |rows: std::ops::Range<u32>| {
        let rows = rows.map(|number| format!("{number:01000},1\n"));
        std::fs::write(&path, format!("name,sales\n{}", String::from_iter(rows))).unwrap();
        path.to_str().unwrap()
    };
    world.run(&["import", "till", write(0..30_000)]);
    let report = world.run(&["replace", write(30_000..38_000)]);
    assert_eq!(report, "till: 8000 added, 0 changed, 30000 deleted\n");

    world.cluster.restart(0).unwrap();
    world.cluster.wait_until_agreed().unwrap();
    let count = world.run(&["query", "SELECT COUNT(*) AS n FROM till"]);
    assert_eq!(count.split_whitespace().last(), Some("8000"));
}
