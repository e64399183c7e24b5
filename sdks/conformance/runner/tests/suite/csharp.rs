//! C# programs against a real cluster. `./test csharp` builds them, and names them in the environment.

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;
use worldkeep_admin::{LocalCluster, LocalOptions, PublishOptions, Relay};
use worldkeep_config::Encryption;

struct Program {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Program {
    fn start(variable: &str, arguments: &[String]) -> Self {
        let setting = |name| std::env::var(name).expect("run this by `./test csharp`");
        let mut command = Command::new(setting("CSHARP_RUNTIME"));
        command.arg(setting(variable)).args(arguments);
        let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = piped.spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Program { child, lines }
    }

    fn type_in(&mut self, key: char) {
        write!(self.child.stdin.as_ref().unwrap(), "{key}").unwrap();
    }

    fn line(&mut self) -> String {
        self.lines.next().expect("the program has ended").unwrap()
    }

    fn end(mut self) {
        self.child.stdin = None;
        assert!(self.child.wait().unwrap().success());
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        // Either fails only if the process has gone already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn world_of(game: &str, options: LocalOptions) -> LocalCluster {
    let game = format!("{}/{game}", env!("CARGO_MANIFEST_DIR"));
    let module = worldkeep_devtools::test_game(game);
    let cluster = LocalCluster::start(options).unwrap();
    (cluster.admin(0).publish(&module, PublishOptions::default())).unwrap();
    cluster
}

#[test]
#[ignore = "needs the C# tools"]
fn the_sample_is_played_by_its_screen_through_a_failover() {
    let mut cluster = world_of("../../../examples/coins", LocalOptions::for_tests());
    let arguments = [vec![cluster.player_token("ann")], cluster.urls()].concat();
    let mut game = Program::start("CSHARP_SAMPLE", &arguments);
    let (mut has_killed, mut last) = (false, None);
    loop {
        let field = String::from_iter((0..12).map(|_| game.line()));
        let score = game.line();
        if score.starts_with("You have 4 of 4 coins.") {
            break;
        }
        if score.starts_with("You have 2") && !std::mem::replace(&mut has_killed, true) {
            let primary = cluster.primary().unwrap();
            cluster.kill(primary);
        }
        let me = field.find('@').unwrap();
        // The screen may be drawn again before a step has been made.
        if last.replace(me) == Some(me) {
            continue;
        }
        // A coin that has dropped under the player cannot be seen.
        let coin = field.find('$').unwrap_or(me ^ 1);
        game.type_in(match (coin / 12, me / 12) {
            (theirs, mine) if theirs < mine => 'w',
            (theirs, mine) if theirs > mine => 's',
            _ if coin < me => 'a',
            _ => 'd',
        });
    }
    assert!(has_killed);
    game.end();
}

#[test]
#[ignore = "needs the C# tools"]
fn calls_run_once_and_caches_stay_whole_over_tls_while_nodes_fail() {
    let options = LocalOptions::for_tests().configure(|_, it| it.clients.tls = Encryption::On);
    let mut cluster = world_of("../module", options);
    let tokens = Vec::from_iter((0..6).map(|at| cluster.player_token(&format!("player {at}"))));
    let arguments = ["load".into(), cluster.urls().join(","), tokens.join(",")];
    let mut load = Program::start("CSHARP_TESTS", &arguments);
    let mut wait_for_commits = || {
        load.type_in('\n');
        load.line();
    };
    wait_for_commits();
    for _ in 0..2 {
        let primary = cluster.primary().unwrap();
        cluster.kill(primary);
        wait_for_commits();
        cluster.restart(primary).unwrap();
        cluster.wait_until_serving().unwrap();

        let primary = cluster.primary().unwrap();
        cluster.pause(primary);
        wait_for_commits();
        cluster.resume(primary);
        cluster.wait_until_serving().unwrap();
    }
    load.end();
}

#[test]
#[ignore = "needs the C# tools"]
fn datagrams_go_past_a_proxy_to_the_address_that_the_node_gives() {
    let options = LocalOptions::for_tests()
        .configure(|_, it| it.clients.datagram_address = Some(it.clients.listen));
    let cluster = world_of("../module", options);
    let proxy = Relay::start(cluster.address(0)).unwrap();
    proxy.spoil_datagrams(100);
    let mut adapter = Program::start("CSHARP_TESTS", &["adapter".into()]);
    let mut input = adapter.child.stdin.take().unwrap();
    let (node, token) = (proxy.address(), cluster.player_token("ann"));
    let connect = format!(r#"{{"do": "connect", "nodes": ["ws://{node}"], "token": "{token}"}}"#);
    writeln!(input, "{connect}").unwrap();
    while !adapter.line().contains("snapshot") {}
    assert!((0..3000).any(|_| {
        std::thread::sleep(Duration::from_millis(20));
        writeln!(input, r#"{{"do": "report"}}"#).unwrap();
        adapter.line().parse::<serde_json::Value>().unwrap()["datagrams"] == true
    }));
}

fn run(command: &str) {
    let mut words = command.split(' ');
    let program = words.next().unwrap();
    let status = Command::new(program).args(words).status().unwrap();
    assert!(status.success(), "{command}");
}

/// Only a queue in the kernel fills a UDP socket, so this runs itself again in a network of its own.
#[test]
#[ignore = "needs the C# tools, root, ip and tc"]
fn poll_does_not_wait_for_a_stalled_uplink() {
    const INSIDE: &str = "WORLDKEEP_TEST_HAS_OWN_NETWORK";
    if std::env::var_os(INSIDE).is_none() {
        let name = "csharp::poll_does_not_wait_for_a_stalled_uplink";
        let inside = Command::new("unshare")
            .arg("--net")
            .arg(std::env::current_exe().unwrap())
            .args([name, "--exact", "--ignored"])
            .envs([(INSIDE, "1"), ("CARGO_NET_OFFLINE", "true")])
            .stderr(Stdio::inherit())
            .output();
        let report = String::from_utf8(inside.unwrap().stdout).unwrap();
        return assert!(report.contains("ok. 1 passed"), "{report}");
    }
    run("ip link set lo up");
    let cluster = world_of("../module", LocalOptions::for_tests());
    let set_uplink = |rate: &str| {
        run(&format!(
            "tc class replace dev lo parent 1: classid 1:1 htb rate {rate} quantum 1500"
        ));
    };
    run("tc qdisc add dev lo root handle 1: htb");
    set_uplink("10mbit");
    run("tc qdisc add dev lo parent 1:1 pfifo limit 1000");
    let urls = cluster.urls();
    for port in urls.iter().map(|url| url.rsplit(':').next().unwrap()) {
        run(&format!(
            "tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"
        ));
    }
    let arguments = ["uplink".into(), urls.join(","), cluster.player_token("ann")];
    let mut game = Program::start("CSHARP_TESTS", &arguments);
    game.line();
    set_uplink("8kbit");
    std::thread::sleep(Duration::from_secs(4));
    set_uplink("10mbit");
    std::thread::sleep(Duration::from_secs(1));
    game.end();
}
