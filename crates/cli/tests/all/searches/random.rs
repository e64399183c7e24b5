//! Random searches and feeds against a plain filter of the full feed, through publishes, a purge and a restore.

use std::process::Command;

use fastrand::Rng;
use jiff::Timestamp;
use serde_json::{Value, json};
use worldkeep_auth::player_identity;

use super::{publish, store};
use crate::archives::archive_place;
use crate::guild::{self, call, following, json_lines};
use crate::world::{World, fails, program, succeeds};

const PLAYERS: [&str; 3] = ["ann", "bob", "cy"];

type Test = Box<dyn Fn(&Value) -> bool>;

fn offset(line: &Value) -> u64 {
    line["offset"].as_u64().unwrap()
}

fn time(line: &Value) -> Timestamp {
    line["time"].as_str().unwrap().parse().unwrap()
}

/// The full feed, in which each commit has a line.
#[derive(Clone, Default)]
struct History {
    lines: Vec<Value>,
    /// The offsets at which the second and the third release came.
    upgrades: Vec<u64>,
}

impl History {
    fn end(&self) -> u64 {
        self.lines.last().map_or(1, offset)
    }

    fn line(&self, offset: u64) -> &Value {
        &self.lines[offset as usize - 1]
    }

    fn release_at(&self, offset: u64) -> usize {
        self.upgrades.iter().filter(|&&it| it <= offset).count()
    }

    /// Makes some commits, among which a publish of the next release if `upgrades`.
    fn play(&mut self, world: &World, rng: &mut Rng, upgrades: bool) {
        let (count, start) = (rng.u64(5..10), self.end());
        let upgrade = upgrades.then(|| start + rng.u64(1..=count));
        for offset in start + 1..=start + count {
            self.upgrades.extend(upgrade.filter(|&it| it == offset));
            let (release, player) = (self.upgrades.len(), PLAYERS[rng.usize(..3)]);
            let (worth, id, owner) = (rng.i64(0..5), 100 + offset, player_identity(player));
            match (release, rng.u8(..8)) {
                _ if upgrade == Some(offset) => publish(world, release),
                (0, 0..3) => _ = call(world, player, "join", json!([format!("member {offset}")])),
                (0, _) => _ = call(world, player, "forge", json!([worth])),
                (1, _) => _ = call(world, player, "smith", json!([worth, rng.u8(..2)])),
                (_, 0..4) if first_relic(world).is_some() => {
                    call(world, player, "melt", json!([first_relic(world)]));
                }
                _ => {
                    let row = format!("({id}, '{owner}', {worth}, 1)");
                    world.run(&[
                        "edit",
                        &format!("INSERT INTO relic (id, owner, worth, level) VALUES {row}"),
                    ]);
                }
            }
        }
        let mut feed = following(
            world,
            &["changes", "--after", &self.lines.len().to_string()],
        );
        self.lines.extend(json_lines(&mut feed));
        assert_eq!(
            (self.end(), self.lines.len() as u64),
            (start + count, start + count)
        );
    }
}

fn first_relic(world: &World) -> Option<u64> {
    let answer = world
        .cluster
        .admin(0)
        .query("SELECT * FROM relic", json!({}));
    answer.unwrap()["rows"][0]["id"].as_u64()
}

/// Where a history is read, and which of its commits are there.
struct Source {
    /// `None` for the running world.
    path: Option<String>,
    is_archive: bool,
    start: u64,
    end: u64,
    /// The offsets after the first and up to the second are missing.
    gap: Option<[u64; 2]>,
}

/// A search, as the command's arguments and as a plain filter of the full feed.
#[derive(Default)]
struct Search {
    arguments: Vec<String>,
    after: Option<u64>,
    /// These are the times of the commits at two offsets.
    since: Option<u64>,
    until: Option<u64>,
    has_commit: Vec<Test>,
    has_row: Vec<Test>,
    is_of_items: bool,
    /// The releases in which each name that it uses means what the filter takes it for.
    names: Vec<&'static [usize]>,
    /// The only release that has the column of its condition.
    condition_needs: Option<usize>,
    is_of_melt: bool,
}

impl Search {
    fn random(rng: &mut Rng, history: &History) -> Search {
        let mut search = Search::default();
        let start = rng.u64(2..history.end() - 1);
        search.choose_range(rng, history, start);
        // The names are more often those of its start than any others.
        let mut release = || match rng.u8(..3) {
            0 => rng.usize(..3),
            _ => history.release_at(start),
        };
        let releases = [release(), release(), release()];
        if rng.u8(..3) > 0 {
            search.choose_rows(rng, [releases[0], releases[1]]);
        }
        if rng.u8(..4) == 0 {
            let caller = player_identity(PLAYERS[rng.usize(..3)]).to_string();
            search.add(["--caller", &caller]);
            search
                .has_commit
                .push(Box::new(move |line| line["caller"] == caller));
        }
        if rng.u8(..3) == 0 {
            let (name, all_names, releases): (_, &[&str], &[usize]) =
                match (releases[2], rng.u8(..4)) {
                    (2, _) | (_, 0) => ("melt", &["melt"], &[0, 1, 2]),
                    (0, 1) => ("join", &["join"], &[0]),
                    (0, _) => ("forge", &["forge", "smith"], &[0, 1]),
                    _ => ("smith", &["forge", "smith"], &[1]),
                };
            search.add(["--call", name]);
            search.names.push(releases);
            search.is_of_melt = name == "melt";
            (search.has_commit).push(Box::new(move |line| {
                all_names.iter().any(|it| line["call"] == *it)
            }));
        }
        search
    }

    fn add<const N: usize>(&mut self, arguments: [&str; N]) {
        self.arguments.extend(arguments.map(String::from));
    }

    fn choose_range(&mut self, rng: &mut Rng, history: &History, start: u64) {
        let line = history.line(start);
        match rng.u8(..5) {
            0 => {}
            1 | 2 => {
                self.since = Some(start);
                self.add(["--since", &time(line).to_string()]);
            }
            kind => {
                self.after = Some(start);
                self.add(["--after", &start.to_string()]);
                if kind == 3 {
                    self.add(["--term", line["term"].as_str().unwrap()]);
                }
            }
        }
        if rng.u8(..4) > 0 {
            // A later commit ends a feed that follows.
            let until = rng.u64(start + 1..history.end().min(start + 15));
            self.until = Some(until);
            self.add(["--until", &time(history.line(until)).to_string()]);
        }
    }

    fn choose_rows(&mut self, rng: &mut Rng, [table_of, column_of]: [usize; 2]) {
        self.is_of_items = true;
        self.add([if table_of < 2 { "item" } else { "relic" }]);
        self.names.push(if table_of < 2 { &[0, 1] } else { &[2] });
        let (id, worth) = (rng.u64(1..12), rng.i64(0..5));
        let owner = player_identity(PLAYERS[rng.usize(..3)]).to_string();
        if rng.u8(..4) == 0 {
            self.add([&id.to_string()]);
            self.has_row.push(Box::new(move |row| row["id"] == id));
        }
        let (text, holds): (String, Test) = match rng.u8(..6) {
            0 => (
                format!("worth > {worth}"),
                Box::new(move |row| row["worth"].as_i64() > Some(worth)),
            ),
            1 => (
                format!("id IN (2, {id}) OR worth = {worth}"),
                Box::new(move |row| row["id"] == 2 || row["id"] == id || row["worth"] == worth),
            ),
            2 => (
                format!("owner = '{owner}'"),
                Box::new(move |row| row["owner"] == owner),
            ),
            3 | 4 => {
                let column = if column_of < 2 { "shine" } else { "level" };
                self.condition_needs = Some(column_of.max(1));
                (
                    format!("{column} = 1"),
                    Box::new(move |row| row[column] == 1),
                )
            }
            _ => return,
        };
        self.add(["--where", &text]);
        self.has_row.push(holds);
    }

    /// The offsets of the first and the last commit that it asks of this source.
    fn range(&self, source: &Source) -> [u64; 2] {
        let first = (self.since.or(self.after.map(|it| it + 1))).unwrap_or(source.start + 1);
        [first, self.until.unwrap_or(source.end)]
    }

    fn expected(&self, history: &History, [first, last]: [u64; 2]) -> Vec<Value> {
        let has_row = |row: &Value| !row.is_null() && self.has_row.iter().all(|it| it(row));
        let has_change = |change: &Value| {
            !self.is_of_items
                || change["table"] != "member"
                    && (has_row(&change["before"]) || has_row(&change["after"]))
        };
        let lines = history.lines.iter().filter(|line| {
            (first..=last).contains(&offset(line)) && self.has_commit.iter().all(|it| it(line))
        });
        let lines = lines.cloned().filter_map(|mut line| {
            let is_publish = line["cause"] == "publish";
            let changes = line["changes"].as_array_mut().unwrap();
            changes.retain(has_change);
            (is_publish || !changes.is_empty()).then_some(line)
        });
        lines.collect()
    }

    /// The last offset up to which an answer is possible.
    fn last_answerable(&self, history: &History, source: &Source) -> u64 {
        let [first, last] = self.range(source);
        let is_lacking = |offset: u64| {
            offset <= source.start
                || offset > source.end
                || source
                    .gap
                    .is_some_and(|[after, resumes]| after < offset && offset <= resumes)
                || self
                    .condition_needs
                    .is_some_and(|it| it != history.release_at(offset))
        };
        (first..=last)
            .find(|&it| is_lacking(it))
            .map_or(last, |it| it - 1)
    }

    /// Whether a failure would be a needless one. A time may lie anywhere after the commit before it.
    fn must_succeed(&self, history: &History, source: &Source) -> bool {
        let [first, last] = self.range(source);
        let start = first - 1 - u64::from(self.since.is_some());
        let is_clear = |[after, resumes]: [u64; 2]| resumes <= start || last < after;
        let release = history.release_at(first - 1);
        let melt = history.upgrades.get(1).copied().unwrap_or(u64::MAX);
        let reaches_melt = melt
            <= source
                .gap
                .filter(|it| it[0] > start)
                .map_or(source.end, |it| it[0]);
        first <= last
            && source.start <= start
            && self.last_answerable(history, source) == last
            && source.gap.is_none_or(is_clear)
            && self.names.iter().all(|it| it.contains(&release))
            && self.condition_needs.is_none_or(|it| it == release)
            && (reaches_melt || !self.is_of_melt)
    }

    /// Returns the number of lines, if it succeeded.
    fn check(
        &self,
        world: &World,
        history: &History,
        source: &Source,
        follows: bool,
    ) -> Option<usize> {
        let mut command: Command = match &source.path {
            Some(path) => program(&["changes", "--backup", path]),
            None => following(world, &["changes"]),
        };
        command
            .args(&self.arguments)
            .args(follows.then_some("--follow"));
        let output = command.output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        let lines: Vec<Value> = lines.map(Result::unwrap).collect();
        let [first, last] = self.range(source);
        let answerable = self.last_answerable(history, source);
        let context = format!(
            "{command:?} of {first} to {last}, with upgrades at {:?}: {said}",
            history.upgrades
        );
        let expected = self.expected(history, [first, answerable]);
        if output.status.success() {
            assert_eq!(answerable, last, "it passed a gap: {context}");
            assert_eq!(lines, expected, "{context}");
            return Some(lines.len());
        }
        assert_eq!(output.status.code(), Some(1), "{context}");
        assert!(
            !self.must_succeed(history, source),
            "it failed needlessly: {context}"
        );
        assert!(
            expected.starts_with(&lines),
            "{lines:?} does not begin {expected:?}: {context}"
        );
        None
    }
}

/// Returns how many lines the searches found, and how many of them failed.
fn compare(
    world: &World,
    rng: &mut Rng,
    history: &History,
    sources: &[Source],
    count: usize,
) -> [usize; 2] {
    let [mut lines, mut failures] = [0; 2];
    for _ in 0..count {
        let search = Search::random(rng, history);
        for source in sources {
            let will_end = match &source.path {
                Some(_) if !source.is_archive => true,
                _ => search.until.is_some_and(|it| it < source.end),
            };
            match search.check(world, history, source, will_end && rng.u8(..3) == 0) {
                Some(found) => lines += found,
                None => failures += 1,
            }
        }
    }
    [lines, failures]
}

fn play_and_compare(seed: u64) {
    let (mut world, (directory, place)) = (guild::start(), archive_place());
    let (rng, mut history) = (&mut Rng::with_seed(seed), History::default());
    let source = |path: Option<&str>, start, end| Source {
        path: path.map(String::from),
        is_archive: path == Some(&place),
        start,
        end,
        gap: None,
    };
    let back_up = |world: &World, name: &str, start, history: &History| {
        let file = directory.path().join(name).display().to_string();
        succeeds(&mut following(world, &["backup", &file, "--keep-history"]));
        (source(Some(&file), start, history.end()), history.clone())
    };
    store(&world, &place);
    let mut upgrades = [true, true, false, false];
    rng.shuffle(&mut upgrades);
    let (purged_round, mut gap, mut backups) = (1 + seed as usize % 3, [0; 2], Vec::new());
    history.play(&world, rng, false);
    for (round, upgrades) in upgrades.into_iter().enumerate() {
        store(&world, &place);
        gap = if round == purged_round {
            [history.end(); 2]
        } else {
            gap
        };
        history.play(&world, rng, upgrades);
        if round <= purged_round {
            backups.push(back_up(&world, &format!("backup{round}"), 0, &history));
        }
        if round == purged_round {
            world.run(&["purge"]);
            gap[1] = history.end();
            fails(
                &mut following(&world, &["archive", &place, "--once"]),
                "lacks",
            );
        }
    }
    history.play(&world, rng, false);
    store(&world, &place);
    let sources = [
        backups.pop().unwrap().0,
        Source {
            gap: Some(gap),
            ..source(Some(&place), 1, history.end())
        },
        source(None, gap[1], history.end()),
    ];
    let [lines, failures] = compare(&world, rng, &history, &sources, 70);
    assert!(
        lines > 60 && failures > 20,
        "{lines} lines, {failures} failures"
    );

    let (backup, mut restored) = backups.swap_remove(rng.usize(..backups.len()));
    crate::rollbacks::empty_all(&mut world);
    world.run_once_accepted(&["restore", backup.path.as_ref().unwrap()]);
    world.cluster.wait_until_serving().unwrap();
    for _ in 0..2 {
        let upgrades = restored.upgrades.len() < 2 && rng.bool();
        restored.play(&world, rng, upgrades);
    }
    let live = [source(None, backup.end, restored.end())];
    compare(&world, rng, &restored, &live, 20);
    // The restored world has used the first of these offsets again, and has not come to the last.
    for erased in [backup.end + 1, history.end()] {
        let term = history.line(erased)["term"].as_str().unwrap();
        let arguments = [
            "changes",
            "--after",
            &erased.to_string(),
            "--term",
            term,
            "--follow",
        ];
        let mut feed = following(&world, &arguments);
        let output = feed
            .args(["--caller", PLAYERS[rng.usize(..3)]])
            .output()
            .unwrap();
        assert!(
            output.status.code() == Some(1) && output.stdout.is_empty(),
            "{output:?}"
        );
    }
}

#[test]
fn a_filtered_read_equals_the_filtered_feed_or_fails_before_it_passes_a_gap() {
    let seeds = std::env::var("SEARCH_SEEDS").unwrap_or("0..3".into());
    let (first, end) = seeds.split_once("..").expect("a range such as 3..9");
    std::thread::scope(|scope| {
        for seed in first.parse().unwrap()..end.parse().unwrap() {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread
                .spawn_scoped(scope, move || play_and_compare(seed))
                .unwrap();
        }
    });
}
