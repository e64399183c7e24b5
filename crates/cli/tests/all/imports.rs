//! `worldkeep import` and `export`.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

use serde_json::json;
use tempfile::NamedTempFile;

use crate::backups::EndOnDrop;
use crate::guild::{self, call, following, json_lines};
use crate::load::Load;
use crate::world::{World, eventually, fails, options, succeeds};

const HEADER: &str = "id,name,gold,steps,luck,active,rank,motto,friends\n";

fn file(content: impl AsRef<[u8]>) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, content).unwrap();
    file
}

fn import(world: &World, table: &str, file: &NamedTempFile) -> Command {
    world.command(&["import", table, file.path().to_str().unwrap()])
}

fn export(world: &World, arguments: &[&str]) -> String {
    succeeds(following(world, &["export"]).args(arguments))
}

/// The export of a sheet whose second column has texts with digits.
fn guarded(sheet: &str) -> String {
    let (header, rows) = sheet
        .trim_start_matches('\u{feff}')
        .split_once('\n')
        .unwrap();
    let rows = String::from_iter(rows.lines().map(|row| row.replacen(',', ",'", 1) + ",\n"));
    format!("\u{feff}{header},(an apostrophe guards text)\n{rows}")
}

#[test]
fn a_spreadsheets_file_reads_like_a_clean_one_and_exports_come_back_the_same() {
    let mut world = guild::start();
    let primary = world.cluster.primary().unwrap();
    let saved = "\u{feff};;\r\nName; ID ;GOLD;Steps;Luck;Active;Rank;Friends;Motto;\r\n\r\n\
        \"=1+1\";2;5;'18446744073709551615;0,25;TRUE;novice;[1, 3];\"a;\"\"b\"\"\r\nc\";\r\n\
        ;;;;;;;;;\r\nZoë;1; 7 ;0;-1;0;\"{\"\"Master\"\": 2}\";[];;\r\n";
    succeeds(&mut import(&world, "Member", &file(saved)));
    let primary = world.cluster.admin(primary).status().unwrap();
    let refused = primary
        .call_errors
        .iter()
        .filter(|it| it.outcome == "refused");
    assert_eq!(
        primary.calls_refused,
        refused.map(|it| it.count).sum::<u64>(),
        "dry runs"
    );
    let clean = format!(
        "\u{feff}{},(an apostrophe guards text)\n1,Zoë,7,0,-1.0,false,\"{{\"\"Master\"\":2}}\",,[],\n\
        2,'=1+1,5,'18446744073709551615,0.25,true,Novice,{},\"[1,3]\",\n",
        HEADER.trim_end(),
        r#""'json:""a\u003b\""b\""\r\nc""""#
    );
    assert_eq!(export(&world, &["member"]), clean);
    let lines = export(&world, &["member", "--format", "jsonl"]);
    assert!(lines.contains(r#""name":"=1+1""#), "{lines}");
    for content in [&clean, &lines] {
        world.run(&["edit", "DELETE FROM member WHERE TRUE"]);
        succeeds(&mut import(&world, "member", &file(content)));
        assert_eq!(export(&world, &["member"]), clean);
    }
    assert_eq!(
        export(&world, &["member", "--offset", "3"]),
        format!("\u{feff}{HEADER}")
    );
    fails(
        &mut following(&world, &["export", "member", "--offset", "99"]),
        "the latest offset is 6",
    );

    call(&world, "ann", "earn", json!([1, 1]));
    fails(
        &mut import(&world, "member", &file(&clean)),
        "row 2: table `member` already has",
    );
    succeeds(import(&world, "member", &file(&clean)).args(["--from-row", "3"]));
    assert_ne!(export(&world, &["member"]), clean);
    succeeds(import(&world, "member", &file(&clean)).arg("--replace"));
    assert_eq!(export(&world, &["member"]), clean);
    assert_eq!(
        world.player(0, "bo").call("join", json!(["Bo"])).unwrap()["value"],
        3
    );
}

#[test]
fn a_file_from_another_database_keeps_its_text() {
    let world = guild::start();
    let foreign = file(format!(
        "{HEADER}1,'80s kid,0,0,0,true,Novice,\"\",[]\n2,a; b,0,0,0,true,Novice,,[]\n"
    ));
    fails(
        &mut import(&world, "member", &foreign),
        "row 2, column `name`: its apostrophe",
    );
    succeeds(import(&world, "member", &foreign).args(["--origin", "elsewhere"]));
    let rows = json_lines(&mut following(
        &world,
        &["export", "member", "--format", "jsonl"],
    ));
    assert_eq!(
        [&rows[0]["name"], &rows[0]["motto"], &rows[1]["motto"]],
        [&json!("'80s kid"), &json!(""), &json!(null)]
    );
    assert!(export(&world, &["member"]).contains(",\"a; b\","));
}

#[test]
fn a_row_is_the_same_whichever_nan_it_has() {
    let world = guild::start();
    let rows = format!("{HEADER}1,Ann,0,0,-NaN,true,Novice,,[]\n");
    succeeds(&mut import(&world, "member", &file(rows)));
    succeeds(&mut import(
        &world,
        "member",
        &file(export(&world, &["member"])),
    ));
}

#[test]
fn a_bad_file_is_refused_by_row_and_column_before_anything_changes() {
    let world = guild::start();
    call(&world, "ann", "join", json!(["Ann"]));
    let row = |id: u32| format!("{id},m{id},0,0,0,true,Novice,,[]\r\n");
    // The fault lies beyond the first batch, and after an empty line.
    let good = HEADER.to_owned() + &String::from_iter((2..=999).map(row)) + "\r\n";
    for (last, expected) in [
        (
            &b"1000,x,-1,0,0,true,Novice,,[]"[..],
            "row 1001, column `gold`: expected u32",
        ),
        (b"1000,x,,0,0,true,Novice,,[]", "row 1001, column `gold`"),
        (
            b"1000,x,0,1.2E+17,0,true,Novice,,[]",
            "row 1001, column `steps`",
        ),
        (b"1000,x,0,0,0,true,King,,[]", "row 1001, column `rank`"),
        (b"1000,x,0", "row 1001, column `steps`: the row ends"),
        (b"1000,x,0,0,0,true,Novice,,[],7", "row 1001, column 10"),
        (
            b"1000,\xe9,0,0,0,true,Novice,,[]",
            "row 1001, column 2: this is not UTF-8",
        ),
        (b"1000,x,0,0,0,true,Novice,,\"[]", "row 1001: a quote"),
        // The next row's quote would close this one, and that row be lost inside the motto.
        (
            b"1000,x,0,0,0,true,Novice,\"a,[]\n1001,y,0,0,0,true,Novice,\"b\",[]",
            "row 1001: a quote",
        ),
        (b"2,x,0,0,0,true,Novice,,[]", "row 1001, within the file"),
        (
            b"1000,m2,0,0,0,true,Novice,,[]",
            "row 1001, within the file",
        ),
        (
            b"1,x,0,0,0,true,Novice,,[]",
            "row 1001: table `member` already has",
        ),
        (b"1000,Ann,0,0,0,true,Novice,,[]", "row 1001: another row"),
    ] {
        fails(
            &mut import(&world, "member", &file([good.as_bytes(), last].concat())),
            expected,
        );
    }
    for (content, expected) in [
        ("", "the file is empty"),
        ("id,nom\n", "no column `nom`"),
        ("id,ID\n", "comes twice"),
        ("id\n", "column `name` is missing"),
        ("\n{\"id\": \"x\"}\n", "row 2: in `id`"),
    ] {
        fails(&mut import(&world, "member", &file(content)), expected);
    }
    succeeds(import(&world, "member", &file(good)).arg("--dry-run"));
    assert!(json_lines(&mut following(&world, &["changes", "--after", "2"])).is_empty());
}

#[test]
fn a_replacement_clears_no_column_that_the_file_lacks() {
    let world = guild::start();
    let file = file("id,name,gold,steps,luck,active,rank,friends\n1,Ann,0,0,0,true,Novice,[]\n");
    succeeds(&mut import(&world, "member", &file));
    world.run(&["edit", "UPDATE member SET motto = 'mine' WHERE TRUE"]);
    fails(
        import(&world, "member", &file).arg("--replace"),
        "column `motto` is missing",
    );
    let line = r#"{"id":1,"name":"Ann","gold":0,"steps":0,"luck":0,"active":true,"rank":"Novice","friends":[]}"#;
    fails(
        import(&world, "member", &self::file(line)).arg("--replace"),
        "row 1: `motto` is missing",
    );
    assert!(export(&world, &["member"]).contains("mine"));
}

#[test]
fn only_the_new_rows_of_a_file_raise_the_counter() {
    let world = guild::start();
    call(&world, "ann", "forge_with_id", json!([5000]));
    let exported = export(&world, &["item"]);
    let newest = || {
        call(&world, "ann", "forge", json!([1]));
        let text = "SELECT id FROM item WHERE worth = 1 ORDER BY id DESC";
        world.cluster.admin(0).query(text, json!({})).unwrap()["rows"][0]["id"].clone()
    };
    succeeds(&mut import(&world, "item", &file(&exported)));
    assert_eq!(newest(), 1);
    let longer = format!("{exported}7,{},0\n", "a".repeat(32));
    succeeds(import(&world, "item", &file(longer)).arg("--replace"));
    assert_eq!(newest(), 8);
}

#[test]
fn a_replacement_may_empty_long_texts_and_swap_unique_names() {
    let world = guild::start();
    let sheet = |name: fn(u32) -> u32, motto: &str| {
        let row = |id| format!("{id},m{},0,0,0.0,true,Novice,{motto},[]\n", name(id));
        format!("\u{feff}{HEADER}{}", String::from_iter((0..600).map(row)))
    };
    succeeds(&mut import(
        &world,
        "member",
        &file(sheet(|id| id, &"x".repeat(1000))),
    ));
    let emptied = file(sheet(|id| id, ""));
    let output = import(&world, "member", &emptied)
        .arg("--replace")
        .output()
        .unwrap();
    let progress = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{progress}");

    // Going on from its first line finds that all its smaller batches were made, and repeats none.
    let id = progress
        .split("as request ")
        .nth(1)
        .unwrap()
        .lines()
        .next()
        .unwrap();
    let offset = call(&world, "ann", "earn", json!([599, 1]));
    succeeds(import(&world, "member", &emptied).args([
        "--replace",
        "--from-row",
        "2",
        "--request-id",
        id,
    ]));
    assert_eq!(call(&world, "ann", "earn", json!([599, 1])), offset + 1);

    let swapped = sheet(|id| id ^ 1, "");
    succeeds(import(&world, "member", &file(&swapped)).arg("--replace"));
    assert!(export(&world, &["member"]) == guarded(&swapped));
}

/// One HTTP message whose length is in its head, unless the connection has ended.
fn read_message(from: &mut impl BufRead) -> io::Result<Vec<u8>> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if from.read_line(&mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let length = head
        .lines()
        .find_map(|line| line.strip_prefix("content-length: "));
    let length = length.map_or(0, |it| it.parse().unwrap());
    let mut message = head.into_bytes();
    from.take(length).read_to_end(&mut message)?;
    Ok(message)
}

#[test]
fn a_batch_whose_answer_is_lost_is_not_made_twice() {
    let world = guild::start();
    let admin = world.cluster.admin(0);
    let node = admin.url().trim_start_matches("http://").to_owned();
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = relay.local_addr().unwrap().to_string();
    // It drops the answer to the first batch that commits, once the row is deleted again.
    std::thread::spawn(move || {
        let mut is_first = true;
        for client in relay.incoming() {
            let mut client = BufReader::new(client.unwrap());
            let mut node = BufReader::new(TcpStream::connect(&node).unwrap());
            while let Ok(request) = read_message(&mut client) {
                node.get_mut().write_all(&request).unwrap();
                let answer = read_message(&mut node).unwrap();
                let is_commit =
                    request.starts_with(b"POST /v1/admin/import") && !answer.ends_with(b"null}\n");
                if is_commit && std::mem::take(&mut is_first) {
                    let deletion = json!({ "statement": "DELETE FROM member WHERE id = 1" });
                    admin
                        .post::<serde_json::Value>("/v1/admin/edit", &deletion)
                        .unwrap();
                    break;
                }
                let (status, rest) =
                    answer.split_at(answer.iter().position(|&it| it == b'\r').unwrap());
                let answer = [status, b"\r\nconnection: close", rest].concat();
                client.get_mut().write_all(&answer).unwrap();
            }
        }
    });
    let rows =
        String::from_iter((1..=600).map(|id| format!("{id},m{id},0,0,0.0,true,Novice,,[]\n")));
    let file = file(format!("{HEADER}{rows}"));
    succeeds(import(&world, "member", &file).env("WORLDKEEP_NODES", address));
    let kept = rows.split_once('\n').unwrap().1;
    assert!(export(&world, &["member"]) == guarded(&format!("{HEADER}{kept}")));
}

#[test]
fn an_import_goes_on_through_a_failover_while_players_play() {
    const ROWS: u64 = 200_000;
    let mut world = World::start(options());
    let load = Load::start(&world);
    let content =
        "id,text\n".to_owned() + &String::from_iter((0..ROWS).map(|id| format!("{id},t{id}\n")));
    let file = file(&content);
    let mut importer = EndOnDrop(
        import(&world, "secret", &file)
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    eventually("the first batch", || {
        let first = world
            .cluster
            .admin(0)
            .query("SELECT * FROM secret WHERE id = 0", json!({}));
        first.ok()?["rows"].get(0).map(drop)
    });
    let primary = world.cluster.primary().unwrap();
    world.cluster.kill(primary);
    assert!(importer.0.wait().unwrap().success());
    world.cluster.restart(primary).unwrap();
    load.finish(&mut world, primary);
    assert!(export(&world, &["secret"]) == guarded(&content));
}
