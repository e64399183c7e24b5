//! Backups in a stand-in for S3 that has faults.

use std::process::Command;
use std::sync::Mutex;

use crate::meddler::{self, Message};
use crate::world::{World, fails, options, succeeds};

const OBJECT: &str = "s3://saves/monday";

/// Holds one object of one part. `fault` is given each request, and a way to serve it.
fn start_bucket(
    world: &World,
    fault: impl FnMut(&Message, &mut dyn FnMut() -> Message) -> Option<Message> + Send + 'static,
) -> impl Fn(&[&str]) -> Command {
    let state = Mutex::new((fault, Vec::new(), false));
    let address = meddler::start(&world.cluster.admin(0), move |request, _| {
        let (fault, object, is_stored) = &mut *state.lock().unwrap();
        fault(&request, &mut || serve(&request, object, is_stored))
    });
    move |arguments| {
        let mut command = world.command(arguments);
        if arguments[0] == "backup" {
            (command.arg("--config")).arg(world.cluster.node_directory(0).join("node.toml"));
        }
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

fn serve(request: &Message, object: &mut Vec<u8>, is_stored: &mut bool) -> Message {
    let mut answer = Message::answer(200, "");
    match request.head[0].split_once(' ').unwrap() {
        ("POST", url) if url.contains("?uploads") => {
            answer = Message::answer(200, "<Result><UploadId>1</UploadId></Result>");
        }
        ("POST", _) => {
            *is_stored = true;
            answer = Message::answer(200, "<Result><ETag>1</ETag></Result>");
        }
        ("PUT", _) => object.clone_from(&request.body),
        ("DELETE", _) => {}
        _ if !*is_stored => answer = Message::answer(404, ""),
        (method, _) => {
            let length = object.len();
            answer.head[1] = format!("content-length: {length}");
            if method == "GET" {
                answer.head[0] = "HTTP/1.1 206 Partial".into();
                (answer.head).push(format!("content-range: bytes 0-{}/{length}", length - 1));
                answer.body.clone_from(object);
            }
        }
    }
    let headers = [
        "etag: \"1\"",
        "last-modified: Fri, 01 Jan 2027 00:00:00 GMT",
        "set-cookie: a\u{1}b",
        "served by: a",
    ];
    answer.head.extend(headers.map(String::from));
    answer
}

fn error(status: u16, code: &str) -> Option<Message> {
    Some(Message::answer(
        status,
        &format!("<Error><Code>{code}</Code></Error>"),
    ))
}

#[test]
fn every_request_outlasts_each_passing_fault() {
    let world = World::without_module(options().voters(1));
    type Fault = fn(&Message, &mut dyn FnMut() -> Message) -> Option<Message>;
    let faults: [Fault; 5] = [
        |_, _| error(503, "SlowDown"),
        |_, _| error(400, "RequestTimeout"),
        |request, _| {
            error(
                if request.is_post_to("/") { 200 } else { 500 },
                "InternalError",
            )
        },
        |_, _| None,
        // The request takes effect, but its answer is cut short or lost.
        |_, serve| {
            let mut answer = serve();
            answer.body.pop().map(|_| answer)
        },
    ];
    for fault in faults {
        let mut is_due = false;
        let command = start_bucket(&world, move |request, serve| {
            is_due = !is_due;
            if is_due {
                fault(request, serve)
            } else {
                Some(serve())
            }
        });
        succeeds(&mut command(&["backup", OBJECT]));
        assert!(succeeds(&mut command(&["restore", "--check", OBJECT])).contains("is intact"));
    }
}

#[test]
fn a_failed_download_is_not_blamed_on_the_backup() {
    let world = World::without_module(options().voters(1));
    let command = start_bucket(&world, |request, serve| {
        match request.head[0].starts_with("GET") {
            true => error(400, "InvalidObjectState"),
            false => Some(serve()),
        }
    });
    succeeds(&mut command(&["backup", OBJECT]));
    for reader in [
        &["restore", "--check"][..],
        &["changes", "--backup"],
        &["export", "till", "--backup"],
    ] {
        let output = command(reader).arg(OBJECT).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert!(
            said.lines().last().unwrap().contains("InvalidObjectState"),
            "{said}"
        );
    }
}

#[test]
fn a_refusal_names_the_rights_that_a_backup_needs() {
    let world = World::without_module(options().voters(1));
    for method in ["HEAD", "POST", "PUT"] {
        let command = start_bucket(&world, move |request, serve| {
            match request.head[0].starts_with(method) {
                true => Some(Message::answer(403, "")),
                false => Some(serve()),
            }
        });
        fails(&mut command(&["backup", OBJECT]), "s3:ListBucket");
    }
}
