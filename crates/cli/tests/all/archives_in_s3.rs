//! An archive in a stand-in for S3 whose requests fail at random, before or after they take effect.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::archives::{assert_all_sales, start, stop};
use crate::backups::EndOnDrop;
use crate::guild::{following, json_lines};
use crate::load::Load;
use crate::meddler::{self, Message};
use crate::world::{World, eventually, fails, options, succeeds};

const PLACE: &str = "s3://saves/past/";
/// S3 lists 1,000 names at a time.
const PAGE: usize = 3;

#[derive(Default)]
struct Bucket {
    /// Each with its entity tag.
    objects: BTreeMap<String, (Vec<u8>, String)>,
    writes: u64,
    /// Each request to write the manifest's copy.
    copies: Vec<Message>,
}

impl Bucket {
    fn serve(&mut self, request: &Message) -> Message {
        let header = |name: &str| request.head.iter().find_map(|it| it.strip_prefix(name));
        let words = Vec::from_iter(request.head[0].split(' '));
        let (path, query) = words[1].split_once('?').unwrap_or((words[1], ""));
        let key = path.trim_start_matches("/saves").trim_start_matches('/');
        if words[0] == "PUT" && key.ends_with("manifest.copy") {
            self.copies.push(request.clone());
        }
        let found = self.objects.get(key);
        let (mut answer, tag) = match (words[0], found) {
            ("GET", _) if key.is_empty() => return self.list(query),
            ("PUT", Some(_)) if header("if-none-match: ").is_some() => {
                return error(412, "PreconditionFailed");
            }
            ("PUT", _)
                if header("if-match: ").is_some_and(|tag| found.is_none_or(|it| it.1 != tag)) =>
            {
                return error(412, "PreconditionFailed");
            }
            ("PUT", _) => {
                self.writes += 1;
                let tag = format!("\"{}\"", self.writes);
                self.objects
                    .insert(key.into(), (request.body.clone(), tag.clone()));
                (Message::answer(200, ""), tag)
            }
            ("DELETE", _) => {
                self.objects.remove(key);
                return Message::answer(204, "");
            }
            ("GET", Some((bytes, tag))) => {
                let range = header("range: bytes=").and_then(|it| it.split_once('-'));
                let range =
                    range.map(|(first, last)| [first, last].map(|it| it.parse::<usize>().unwrap()));
                if range.is_some_and(|[first, _]| first >= bytes.len()) {
                    return error(416, "InvalidRange");
                }
                let [first, last] = range
                    .unwrap_or([0, usize::MAX])
                    .map(|it| it.min(bytes.len() - 1));
                let mut answer = Message::answer(if range.is_some() { 206 } else { 200 }, "");
                answer.body = bytes[first..=last].into();
                answer.head[1] = format!("content-length: {}", answer.body.len());
                (answer.head).push(format!(
                    "content-range: bytes {first}-{last}/{}",
                    bytes.len()
                ));
                (answer, tag.clone())
            }
            _ => return error(404, "NoSuchKey"),
        };
        answer.head.push(format!("etag: {tag}"));
        (answer.head).push("last-modified: Fri, 01 Jan 2027 00:00:00 GMT".into());
        answer
    }

    fn list(&self, query: &str) -> Message {
        let token = query
            .split('&')
            .find_map(|it| it.strip_prefix("continuation-token="));
        let names = self
            .objects
            .keys()
            .map(|it| it.strip_prefix("past/").unwrap());
        let page = Vec::from_iter(names.filter(|it| Some(*it) > token).take(PAGE));
        let entries = page.iter().map(|name| {
            format!("<Contents><Key>past/{name}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>")
        });
        let next = (page.get(PAGE - 1))
            .map(|it| format!("<NextContinuationToken>{it}</NextContinuationToken>"));
        let content = String::from_iter(entries.chain(next));
        Message::answer(
            200,
            &format!("<ListBucketResult>{content}</ListBucketResult>"),
        )
    }
}

fn error(status: u16, code: &str) -> Message {
    Message::answer(status, &format!("<Error><Code>{code}</Code></Error>"))
}

/// Returns a way to make commands that use it.
fn start_bucket(world: &World, bucket: Arc<Mutex<Bucket>>) -> impl Fn(Command) -> Command + use<> {
    let rng = Mutex::new(fastrand::Rng::with_seed(1));
    let address = meddler::start(&world.cluster.admin(0), move |request, _| {
        let serve = || bucket.lock().unwrap().serve(&request);
        let draw = rng.lock().unwrap().u8(..30);
        match draw {
            0 => Some(error(503, "SlowDown")),
            1 => None,
            2 => Some(serve()).filter(|_| false),
            3 => Some(serve()).map(|_| error(500, "InternalError")),
            4 => Some(serve()).and_then(|mut it| it.body.pop().map(|_| it)),
            _ => Some(serve()),
        }
    });
    pointing_at(address)
}

fn pointing_at(address: String) -> impl Fn(Command) -> Command {
    move |mut command| {
        command
            .env("AWS_ENDPOINT", format!("http://{address}"))
            .envs([
                ("AWS_ALLOW_HTTP", "true"),
                ("AWS_ACCESS_KEY_ID", "made-up"),
                ("AWS_SECRET_ACCESS_KEY", "made-up"),
            ]);
        command
    }
}

#[test]
fn an_archive_outlasts_faulty_requests_kills_and_a_second_writer() {
    let (mut world, bucket) = (World::start(options().voters(1)), Arc::default());
    let in_s3 = start_bucket(&world, Arc::clone(&bucket));
    let archive = |world: &World| in_s3(following(world, &["archive", PLACE]));
    drop(start(&mut archive(&world)));
    let load = Load::start(&world);
    for writes in 1..6 {
        let goal = bucket.lock().unwrap().writes + writes;
        let _killed = EndOnDrop(archive(&world).spawn().unwrap());
        eventually("more writes", || {
            (bucket.lock().unwrap().writes >= goal).then_some(())
        });
    }
    let mut first = start(&mut archive(&world));
    // It may itself lose the race for the manifest.
    eventually("a second writer", || {
        archive(&world)
            .arg("--once")
            .status()
            .unwrap()
            .success()
            .then_some(())
    });
    assert!(!first.0.wait().unwrap().success());
    let last = start(&mut archive(&world));
    load.finish(&mut world, 0);
    stop(last);

    // A writer that was paused and replaced may still deliver its request.
    let copy = || bucket.lock().unwrap().objects["past/manifest.copy"].clone();
    let (newest, late) = (copy(), std::mem::take(&mut bucket.lock().unwrap().copies));
    assert!(late.len() > 1);
    for request in &late {
        bucket.lock().unwrap().serve(request);
        assert!(copy() == newest, "an older copy has replaced the newest");
    }

    let read = |arguments: &[&str]| in_s3(world.command(arguments));
    for filter in [&["busy"][..], &["--after", "1"]] {
        let lines = json_lines(read(&["changes", "--backup", PLACE, "till"]).args(filter));
        assert_all_sales(&lines, world.sales(0, "busy"));
    }
    assert!(succeeds(&mut read(&["restore", "--check", PLACE])).contains("is intact"));
    succeeds(archive(&world).args(["--erase-past", "--allow-data-loss"]));
    let names = Vec::from_iter(bucket.lock().unwrap().objects.keys().cloned());
    assert!(
        matches!(&names[..], [image, _, _] if image.ends_with(".image")),
        "{names:?}"
    );
    bucket.lock().unwrap().objects.remove(&names[0]);
    fails(
        &mut read(&["restore", "--check", PLACE]),
        ".image` is missing",
    );
}

#[test]
fn an_archive_believes_only_those_answers_of_s3_that_prove_something() {
    let (world, bucket) = (
        World::start(options().voters(1)),
        Arc::<Mutex<Bucket>>::default(),
    );
    let (served, requests) = (
        Arc::clone(&bucket),
        Mutex::new(BTreeMap::<String, u32>::new()),
    );
    let calm = Arc::new(AtomicBool::new(false));
    let is_calm = Arc::clone(&calm);
    // Of each kind of request, the first and every sixteenth get an error that is no answer.
    let address = meddler::start(&world.cluster.admin(0), move |request, _| {
        let method = &request.head[0][..3];
        let kind = format!("{method} {}", request.head[0].contains("manifest"));
        let count = *(requests.lock().unwrap().entry(kind))
            .and_modify(|it| *it += 1)
            .or_default();
        let is_faulty = !is_calm.load(Relaxed);
        Some(match (method, count % 16) {
            (_, 0) if is_faulty => Message::answer(404, "no route"),
            ("PUT", 1) if is_faulty => error(409, "ConditionalRequestConflict"),
            _ => served.lock().unwrap().serve(&request),
        })
    });
    let in_s3 = pointing_at(address);
    let once = || in_s3(following(&world, &["archive", PLACE, "--once"]));
    for till in ["a", "b", "c"] {
        world
            .cluster
            .admin(0)
            .call("buy", serde_json::json!([till]))
            .unwrap();
        succeeds(&mut once());
    }
    for (name, (bytes, _)) in &mut bucket.lock().unwrap().objects {
        bytes.truncate(if name.ends_with(".log") {
            5
        } else {
            usize::MAX
        });
    }
    fails(&mut once(), "has met a damaged file");
    calm.store(true, Relaxed);
    succeeds(once().args(["--erase-past", "--allow-data-loss"]));
    assert!(
        succeeds(&mut in_s3(world.command(&["restore", "--check", PLACE]))).contains("is intact")
    );
}

#[test]
fn an_archive_speaks_of_a_write_that_gets_no_answer_and_repeats_it() {
    let (world, bucket) = (
        World::start(options().voters(1)),
        Mutex::<Bucket>::default(),
    );
    let has_hung = AtomicBool::new(false);
    let address = meddler::start(&world.cluster.admin(0), move |request, _| {
        if request.head[0].contains(".image") && !has_hung.swap(true, Relaxed) {
            std::thread::sleep(Duration::from_secs(3600));
        }
        Some(bucket.lock().unwrap().serve(&request))
    });
    let once = following(&world, &["archive", PLACE, "--once"]);
    let output = pointing_at(address)(once).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && said.contains("it has waited"),
        "{said}"
    );
}

#[test]
fn an_archive_goes_on_beside_deletions_that_get_no_answer() {
    let (world, bucket) = (
        World::start(options().voters(1)),
        Mutex::<Bucket>::default(),
    );
    let address = meddler::start(&world.cluster.admin(0), move |request, _| {
        if request.head[0].starts_with("DELETE") {
            std::thread::sleep(Duration::from_secs(3600));
        }
        Some(bucket.lock().unwrap().serve(&request))
    });
    let in_s3 = pointing_at(address);
    let once = || in_s3(following(&world, &["archive", PLACE, "--once"]));
    succeeds(&mut once());
    world.run(&["call", "buy", r#"["stall"]"#]);
    // The first run has left the object with which it tested the store.
    fails(&mut once(), "it reaches offset 2, but it cannot delete");
}
