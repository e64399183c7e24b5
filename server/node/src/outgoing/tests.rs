//! The real sender, against services that the tests script.

mod odd_answers;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use worldkeep_config::OutgoingHost;
use worldkeep_logic::outgoing::{Request, Response};
use worldkeep_writer::{Attempt, AttemptError, AttemptId, AttemptResult, HOST_ATTEMPTS_MAX};

use super::secrets::Secrets;
use super::{ATTEMPT_SOCKETS_MAX, Host, Resolver};

const ESCAPES: &str = r"%252541 &amp;amp;amp; \\\\\\\\ ";

fn host(url: &str, addresses: Vec<SocketAddr>) -> Host {
    let settings = OutgoingHost {
        host: url.into(),
        ..OutgoingHost::default()
    };
    Host::new(&settings, Resolver::new(move |_| Ok(addresses.clone()))).unwrap()
}

async fn ask(host: &Host, method: &str, path: &str, failures: u32) -> AttemptResult {
    let attempt = Attempt {
        id: AttemptId::default(),
        key: "key".into(),
        request: Request::new(method, format!("{}{path}", host.url))
            .timeout(Duration::from_secs(20)),
        failures,
        asked: Default::default(),
    };
    host.attempt(&attempt).await
}

fn listen() -> (TcpListener, SocketAddr) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap();
    (socket.listen(0).unwrap(), address)
}

/// It accepts only so many connections, and then leaves further ones unanswered.
fn service(connections: usize) -> SocketAddr {
    let (listener, address) = listen();
    tokio::spawn(async move {
        for _ in 0..connections {
            tokio::spawn(answer(listener.accept().await.unwrap().0));
        }
        std::future::pending::<()>().await;
    });
    address
}

async fn answer(mut stream: TcpStream) -> Option<()> {
    let (reader, mut writer) = stream.split();
    let mut lines = BufReader::new(reader).lines();
    loop {
        let first = lines.next_line().await.ok()??;
        while !lines.next_line().await.ok()??.is_empty() {}
        let (method, rest) = first.split_once(" /")?;
        let (status, headers, body) = match rest.split_once(' ')?.0 {
            "" => ("200", String::new(), method.into()),
            "headers" => (
                "200",
                "a: b\r\n".repeat(1000) + " folded\r\n",
                String::new(),
            ),
            "escapes" => ("503", String::new(), ESCAPES.repeat(5_000)),
            "large" => ("503", String::new(), "x".repeat(300_000)),
            status => (status, "location: /\r\n".into(), String::new()),
        };
        let length = body.len();
        let text =
            format!("HTTP/1.1 {status} X\r\n{headers}content-length: {length}\r\n\r\n{body}");
        writer.write_all(text.as_bytes()).await.ok()?;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_service_that_accepts_no_more_connections_costs_few_sockets() {
    let address = service(1);
    let host = Arc::new(host("http://store.test", vec![address]));
    ask(&host, "POST", "", 0).await.unwrap();
    let _filler = TcpStream::connect(address).await.unwrap();
    let files = || std::fs::read_dir("/proc/self/fd").unwrap().count();
    let (before, mut places) = (files(), JoinSet::new());
    for _ in 0..HOST_ATTEMPTS_MAX {
        let host = host.clone();
        places.spawn(async move {
            for _ in 0..12 {
                ask(&host, "POST", "", 0).await.unwrap();
            }
        });
    }
    places.join_all().await;
    assert!(files() <= before + HOST_ATTEMPTS_MAX * ATTEMPT_SOCKETS_MAX);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_service_that_answers_before_it_reads_costs_few_sockets() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    // The buffers that go with loopback's segments would swallow the body.
    socket2::SockRef::from(&socket).set_tcp_mss(536).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let host = host("http://store.test", vec![socket.local_addr().unwrap()]);
    let listener = socket.listen(16).unwrap();
    let (mut unread, sockets_max) = (Vec::new(), HOST_ATTEMPTS_MAX * ATTEMPT_SOCKETS_MAX);
    let serving = async {
        while unread.len() <= sockets_max {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream.readable().await.unwrap();
            stream
                .write_all(b"HTTP/1.1 202 X\r\ncontent-length: 0\r\n\r\n")
                .await
                .unwrap();
            unread.push(stream);
        }
    };
    let attempt = Attempt {
        id: AttemptId::default(),
        key: "key".into(),
        request: Request::post("http://store.test")
            .body(vec![0; 250_000])
            .timeout(Duration::from_secs(3)),
        failures: 0,
        asked: Default::default(),
    };
    tokio::select! {
        () = serving => panic!("over {sockets_max} connections are open"),
        () = async { while host.attempt(&attempt).await.is_ok() {} } => {}
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_first_attempt_gets_past_silent_addresses() {
    let (_listener, silent) = listen();
    let _filler = TcpStream::connect(silent).await.unwrap();
    for count in [1, 2] {
        let host = host(
            "http://store.test",
            [vec![silent; count], vec![service(1)]].concat(),
        );
        assert_eq!(ask(&host, "POST", "", 0).await.unwrap().status, 200);
    }
}

#[tokio::test]
async fn a_retry_gets_past_an_address_that_accepts_and_never_answers() {
    let (_listener, stuck) = listen();
    let host = host("http://store.test", vec![stuck, service(1), service(1)]);
    assert_eq!(ask(&host, "POST", "", 1).await.unwrap().status, 200);
}

#[tokio::test]
async fn a_redirect_is_followed_only_if_it_keeps_the_method() {
    let host = host("http://store.test", vec![service(100)]);
    for (method, followed) in [
        ("GET", &[301, 302, 303, 307, 308][..]),
        ("PUT", &[301, 302, 307, 308]),
        ("POST", &[307, 308]),
    ] {
        for status in [301, 302, 303, 307, 308] {
            let response = ask(&host, method, &status.to_string(), 0).await.unwrap();
            let expected = if followed.contains(&status) {
                (200, method.into())
            } else {
                (status, Vec::new())
            };
            assert_eq!((response.status, response.body), expected);
        }
    }
}

#[tokio::test]
async fn many_headers_are_read_and_a_page_over_the_limit_keeps_its_status() {
    let host = host("http://store.test", vec![service(100)]);
    let response = ask(&host, "POST", "headers", 0).await.unwrap();
    assert_eq!((response.status, response.headers.len()), (200, 1001));
    let result = ask(&host, "POST", "large", 0).await;
    assert!(matches!(result, Err(AttemptError::TooLarge(head)) if head.status == 503));
}

#[tokio::test]
async fn the_handshake_offers_p384() {
    use tokio_rustls::rustls::{NamedGroup, server::Acceptor};
    let (listener, address) = listen();
    // With this scheme it needs none of the machine's authorities.
    let mut host = host("http://store.test", vec![address]);
    host.url.set_scheme("https").unwrap();
    tokio::spawn(async move { ask(&host, "GET", "", 0).await });
    let stream = listener.accept().await.unwrap().0;
    let start = tokio_rustls::LazyConfigAcceptor::new(Acceptor::default(), stream)
        .await
        .unwrap();
    assert!(
        start
            .client_hello()
            .named_groups()
            .unwrap()
            .contains(&NamedGroup::secp384r1)
    );
}

#[tokio::test]
async fn the_search_for_secrets_does_not_hold_the_thread_that_sends() {
    let secret = worldkeep_config::SecretSource::Env("PATH".into());
    let secrets = Secrets::read(&[("KEY".into(), secret)].into()).unwrap();
    let page = Response {
        status: 503,
        headers: Vec::new(),
        body: ESCAPES.repeat(5_000).into(),
    };
    let search = tokio::spawn(async move { secrets.remove_from(Ok(page)).await });
    let mut turns = 0;
    while !search.is_finished() {
        tokio::task::yield_now().await;
        turns += 1;
    }
    // Three kinds of escapes in three layers make 40 readings.
    assert!(turns >= 39, "{turns}");
}

#[tokio::test]
async fn an_attempt_gives_way_while_its_answer_is_searched() {
    let secret = worldkeep_config::SecretSource::Env("PATH".into());
    let address = service(usize::MAX);
    let settings = OutgoingHost {
        host: format!("http://{address}"),
        secrets: [("KEY".into(), secret)].into(),
        ..OutgoingHost::default()
    };
    let host = Host::new(&settings, Resolver::new(move |_| Ok(vec![address]))).unwrap();
    let (mut attempt, mut turns) = (std::pin::pin!(ask(&host, "GET", "escapes", 0)), 0);
    let counted = std::future::poll_fn(|context| {
        turns += 1;
        attempt.as_mut().poll(context)
    });
    assert_eq!(counted.await.unwrap().status, 503);
    assert!(turns >= 39, "{turns}");
}

#[tokio::test]
async fn a_retry_leaves_an_address_that_answers_503_on_a_kept_connection() {
    let (listener, broken) = listen();
    tokio::spawn(async move {
        let (reader, mut writer) = listener.accept().await.unwrap().0.into_split();
        let mut lines = BufReader::new(reader).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            if line.is_empty() {
                let refusal = b"HTTP/1.1 503 X\r\ncontent-length: 0\r\n\r\n";
                writer.write_all(refusal).await.unwrap();
            }
        }
    });
    // The healthy one stays out of the first race, which a busy machine could let it win.
    let addresses = vec![broken, ([127, 0, 0, 1], 0).into(), service(usize::MAX)];
    let host = host("http://store.test", addresses);
    assert_eq!(ask(&host, "GET", "", 0).await.unwrap().status, 503);
    assert_eq!(ask(&host, "GET", "", 1).await.unwrap().status, 200);
}
