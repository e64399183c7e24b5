//! An answer that arrives is read, or reported as unreadable. It never counts as a failed connection.

use std::io::Read;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use flate2::Compression;
use flate2::read::{DeflateEncoder, GzEncoder, ZlibEncoder};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use worldkeep_config::SecretSource;
use worldkeep_logic::outgoing::RESPONSE_BYTES_MAX;

use super::*;

const KEY: &str = "correcthorsebattery";
const QUOTING: &[u8] = b"paid with correcthorsebattery";
/// Ends an answer after which an [`OddHost`] closes without a TLS closure alert.
const NO_ALERT: &[u8] = b"<no alert>";

fn with_body(headers: &str, body: &[u8]) -> Vec<u8> {
    let head = format!(
        "HTTP/1.1 200 X\r\n{headers}\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    [head.as_bytes(), body].concat()
}

async fn read_head(stream: &mut BufReader<impl AsyncRead + Unpin>) -> String {
    let mut head = String::new();
    while stream.read_line(&mut head).await.unwrap() > 2 {}
    head
}

/// Returns the request's head.
async fn answer_once(stream: impl AsyncRead + AsyncWrite + Unpin, answer: &[u8]) -> String {
    let mut stream = BufReader::new(stream);
    let head = read_head(&mut stream).await;
    _ = stream.write_all(answer).await;
    _ = stream.shutdown().await;
    head
}

async fn result_of(answer: &[u8]) -> AttemptResult {
    result_after_change_to(KEY, answer).await
}

/// The secret's file gets this value once the host has started.
async fn result_after_change_to(value: &str, answer: &[u8]) -> AttemptResult {
    let ((listener, address), key) = (listen(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&key, KEY).unwrap();
    let settings = OutgoingHost {
        host: format!("http://{address}"),
        secrets: [("KEY".into(), SecretSource::File(key.path().into()))].into(),
        ..OutgoingHost::default()
    };
    let host = Host::new(&settings, Resolver::new(move |_| Ok(vec![address]))).unwrap();
    std::fs::write(&key, value).unwrap();
    let serving = async { answer_once(listener.accept().await.unwrap().0, answer).await };
    let (request, result) = tokio::join!(serving, ask(&host, "POST", "", 0));
    assert!(request.contains("accept-encoding: identity\r\n"));
    result
}

fn all_of(mut encoder: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    encoder.read_to_end(&mut bytes).unwrap();
    bytes
}

fn gzip(plain: &[u8]) -> Vec<u8> {
    all_of(GzEncoder::new(plain, Compression::fast()))
}

fn zlib(plain: &[u8]) -> Vec<u8> {
    all_of(ZlibEncoder::new(plain, Compression::fast()))
}

#[tokio::test]
async fn no_byte_in_a_header_makes_an_answer_count_as_none() {
    for byte in '\0'..='\u{80}' {
        for header in [format!("a{byte}b: c"), format!("set-cookie: a{byte}b")] {
            match result_of(&with_body(&header, b"paid")).await {
                Ok(response) => assert_eq!(response.body, b"paid"),
                Err(AttemptError::Final(_)) if matches!(byte, '\0' | '\r') => {}
                Err(error) => panic!("{header:?}: {error:?}"),
            }
        }
    }
}

#[tokio::test]
async fn a_malformed_answer_is_not_repeated_but_one_that_breaks_off_is() {
    for answer in [
        &b"HTTP/1.1 2OO X\r\n\r\n"[..],
        b"paid\r\n",
        &with_body("content-length: 9", b"paid"),
    ] {
        let result = result_of(answer).await;
        assert!(matches!(result, Err(AttemptError::Final(_))), "{result:?}");
    }
    let chunked = "HTTP/1.1 200 X\r\ntransfer-encoding: chunked\r\n\r\n4\r\npaid\r\n0\r\n\r\n";
    for size in ["x", "3", "fffffffffffffffff"] {
        let result = result_of(chunked.replace('4', size).as_bytes()).await;
        assert!(
            matches!(result, Err(AttemptError::Unreadable(..))),
            "{result:?}"
        );
    }
    for whole in [chunked.as_bytes(), &with_body("a: b", b"paid")] {
        for length in 0..whole.len() {
            let result = result_of(&whole[..length]).await;
            assert!(
                matches!(result, Err(AttemptError::Passing(_))),
                "{result:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_compressed_answer_is_decoded_and_loses_its_secret() {
    let packed = gzip(QUOTING);
    let bare = |plain| all_of(DeflateEncoder::new(plain, Compression::fast()));
    let mut answers = Vec::from(
        [
            ("gzip", packed.clone()),
            ("identity, X-Gzip", packed.clone()),
            (
                "gzip",
                [gzip(&QUOTING[..15]), gzip(&QUOTING[15..])].concat(),
            ),
            ("deflate", zlib(QUOTING)),
            ("deflate", bare(QUOTING)),
            (
                "deflate",
                [zlib(&QUOTING[..15]), zlib(b""), zlib(&QUOTING[15..])].concat(),
            ),
            (
                "deflate",
                [bare(&QUOTING[..15]), bare(&QUOTING[15..])].concat(),
            ),
            ("deflate", [zlib(QUOTING), b"\r\n".into()].concat()),
            ("UTF-8", QUOTING.into()),
            ("text/plain", QUOTING.into()),
        ]
        .map(|(coding, body)| with_body(&format!("content-encoding: {coding}"), &body)),
    );
    answers.push(
        [
            &b"HTTP/1.1 200 X\r\ntransfer-encoding: gzip\r\n\r\n"[..],
            &packed,
        ]
        .concat(),
    );
    for answer in answers {
        let response = result_of(&answer).await.unwrap();
        assert_eq!(response.body, b"paid with ~KEY~");
        assert!(matches!(
            response.header("content-encoding"),
            None | Some("UTF-8" | "text/plain")
        ));
    }
    result_of(&with_body("content-encoding: br", b""))
        .await
        .unwrap();
}

#[tokio::test]
async fn an_answer_that_cannot_be_decoded_gives_only_its_head() {
    let packed = gzip(QUOTING);
    let mut answers = vec![
        ("br", packed.clone()),
        ("zstd", packed.clone()),
        ("x-deflate", zlib(QUOTING)),
        ("lz4", packed.clone()),
        ("deflate", [zlib(QUOTING), QUOTING.into()].concat()),
        (
            "deflate",
            [zlib(QUOTING), zlib(QUOTING)[..9].into()].concat(),
        ),
        ("gzip, gzip", gzip(&packed)),
        ("gzip", QUOTING.into()),
        ("gzip", gzip(&vec![0; RESPONSE_BYTES_MAX + 1])),
    ];
    let zlib = zlib(QUOTING);
    for (coding, whole) in [
        ("gzip", &packed[..]),
        ("deflate", &zlib),
        ("deflate", &zlib[2..zlib.len() - 4]),
    ] {
        answers.extend((1..whole.len()).map(|length| (coding, whole[..length].into())));
    }
    for (coding, body) in answers {
        let result = result_of(&with_body(&format!("content-encoding: {coding}"), &body)).await;
        let Err(AttemptError::Unreadable(head, _)) = result else {
            panic!("{coding} {body:?}: {result:?}");
        };
        assert_eq!((head.status, head.body), (200, Vec::new()));
    }
}

#[tokio::test]
async fn an_answer_loses_the_secret_from_before_a_change() {
    let result = result_after_change_to("the-next-key", &with_body("a: b", QUOTING)).await;
    assert_eq!(result.unwrap().body, b"paid with ~KEY~");
}

#[tokio::test]
async fn an_answer_says_so_exactly_if_a_secret_was_removed_from_it() {
    let token = format!("eyJh.{}.c2ln", hex::encode(KEY));
    for (header, body, is_altered) in [
        ("a: b", "paid", false),
        ("a: b", &token, true),
        (&format!("location: /?key={KEY}"), "", true),
    ] {
        let response = result_of(&with_body(header, body.as_bytes()))
            .await
            .unwrap();
        let names = response.header("worldkeep-removed-secrets");
        assert_eq!(names, is_altered.then_some("KEY"));
        let length = response.header("content-length");
        assert!(length.is_none_or(|it| it == response.body.len().to_string()));
    }
}

/// Answers the first request with status 200 and this header. No library would send it.
async fn answer_over_http2(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    (name, value): (&str, &str),
) {
    const HEADERS: u8 = 1;
    const EMPTY_SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];
    let (mut preface, mut frame) = ([0; 24], [0; 9]);
    stream.read_exact(&mut preface).await.unwrap();
    stream.write_all(&EMPTY_SETTINGS).await.unwrap();
    while frame[3] != HEADERS {
        stream.read_exact(&mut frame).await.unwrap();
        let length = u16::from_be_bytes([frame[1], frame[2]]);
        stream
            .read_exact(&mut vec![0; length.into()])
            .await
            .unwrap();
    }
    let block = [
        &[0x88, 0, name.len() as u8],
        name.as_bytes(),
        &[value.len() as u8],
        value.as_bytes(),
    ]
    .concat();
    frame[..5].copy_from_slice(&[0, 0, block.len() as u8, HEADERS, 5]);
    stream
        .write_all(&[&frame[..], &block].concat())
        .await
        .unwrap();
    _ = stream.read_to_end(&mut Vec::new()).await;
}

/// A host that gives each request over HTTP/2 an answer with `header`.
struct OddHost {
    host: Host,
    /// How many requests have come over HTTP/2, and how many over HTTP/1.1.
    asked: Arc<[AtomicUsize; 2]>,
    _ca: tempfile::NamedTempFile,
}

impl OddHost {
    /// `over_http1` is given the number of the request, and returns its answer.
    fn new(
        header: (&'static str, &'static str),
        versions: &[&str],
        over_http1: impl Fn(usize) -> Vec<u8> + Send + 'static,
    ) -> Self {
        let certified = rcgen::generate_simple_self_signed(["store.test".to_owned()]).unwrap();
        let ca = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&ca, certified.cert.pem()).unwrap();
        let mut tls = ServerConfig::builder_with_provider(worldkeep_auth::tls::client_provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(
                vec![certified.cert.der().clone()],
                certified.signing_key.serialize_der().try_into().unwrap(),
            )
            .unwrap();
        tls.alpn_protocols = versions.iter().map(|&it| it.into()).collect();
        let ((listener, address), acceptor) = (listen(), TlsAcceptor::from(Arc::new(tls)));
        let asked = Arc::<[AtomicUsize; 2]>::default();
        let counts = Arc::clone(&asked);
        tokio::spawn(async move {
            loop {
                let Ok(stream) = acceptor.accept(listener.accept().await.unwrap().0).await else {
                    continue;
                };
                if stream.get_ref().1.alpn_protocol() == Some(b"h2") {
                    counts[0].fetch_add(1, Relaxed);
                    tokio::spawn(answer_over_http2(stream, header));
                } else {
                    let answer = over_http1(counts[1].fetch_add(1, Relaxed));
                    match answer.strip_suffix(NO_ALERT) {
                        Some(answer) => {
                            let mut stream = BufReader::new(stream);
                            read_head(&mut stream).await;
                            _ = stream.write_all(answer).await;
                            _ = stream.flush().await;
                        }
                        None => drop(answer_once(stream, &answer).await),
                    }
                }
            }
        });
        let settings = OutgoingHost {
            host: "https://store.test".into(),
            ca: Some(ca.path().into()),
            ..OutgoingHost::default()
        };
        let host = Host::new(&settings, Resolver::new(move |_| Ok(vec![address]))).unwrap();
        OddHost {
            host,
            asked,
            _ca: ca,
        }
    }

    /// Returns the body, or `None` if another attempt may do better, and the counts of requests.
    async fn attempt(&self) -> (Option<Vec<u8>>, [usize; 2]) {
        let body = match ask(&self.host, "POST", "", 0).await {
            Ok(response) => Some(response.body),
            Err(AttemptError::Passing(_)) => None,
            Err(error) => panic!("{error:?}"),
        };
        (body, self.asked.each_ref().map(|it| it.load(Relaxed)))
    }
}

#[tokio::test]
async fn an_attempt_is_sent_once_and_those_after_unreadable_http2_use_http1() {
    for header in [
        ("set-cookie", "a\u{1}b"),
        ("served by", "a"),
        ("Upper", "a"),
        ("connection", "close"),
    ] {
        let headers = format!("connection: close\r\n{}: {}", header.0, header.1);
        let host = OddHost::new(header, &["h2", "http/1.1"], move |number| match number {
            1 => Vec::new(),
            _ => with_body(&headers, b"paid"),
        });
        let paid = Some(b"paid".to_vec());
        assert_eq!(host.attempt().await, (None, [1, 0]), "{header:?}");
        assert_eq!(host.attempt().await, (paid.clone(), [1, 1]));
        assert_eq!(host.attempt().await, (None, [1, 2]));
        assert_eq!(host.attempt().await, (paid, [1, 3]));
    }
}

#[tokio::test]
async fn a_host_that_speaks_only_http2_is_asked_over_it_again() {
    const SETTINGS: &[u8] = &[0, 0, 0, 4, 0, 0, 0, 0, 0];
    // One refuses the handshake, and one ignores what was offered in it.
    for versions in [&["h2"][..], &["h2", "http/1.1"]] {
        let host = OddHost::new(("Upper", "a"), versions, |_| SETTINGS.into());
        for _ in 0..2 {
            assert_eq!(host.attempt().await.0, None);
        }
        assert_eq!(host.attempt().await.1[0], 2, "{versions:?}");
    }
}

#[tokio::test]
async fn an_answer_without_a_closure_alert_is_repeated_only_if_its_framing_shows_a_cut() {
    for (rest, is_cut) in [
        ("connection: close\r\n\r\npaid", false),
        ("content-length: 9\r\n\r\npaid", true),
        ("transfer-encoding: Chunked\r\n\r\n4\r\npaid\r\n", true),
    ] {
        let answer = [b"HTTP/1.1 200 X\r\n", rest.as_bytes(), NO_ALERT].concat();
        let odd = OddHost::new(("a", "b"), &["http/1.1"], move |_| answer.clone());
        match ask(&odd.host, "POST", "", 0).await {
            Err(AttemptError::Passing(_)) if is_cut => {}
            Err(AttemptError::Unreadable(head, _)) if !is_cut => assert!(head.body.is_empty()),
            other => panic!("{rest:?}: {other:?}"),
        }
    }
}
