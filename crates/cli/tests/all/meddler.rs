//! An HTTP proxy that may change requests, and lose or rewrite answers.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use worldkeep_admin::Api;

/// An HTTP request or answer.
#[derive(Clone)]
pub struct Message {
    /// The first line and the headers.
    pub head: Vec<String>,
    pub body: Vec<u8>,
}

impl Message {
    pub fn answer(status: u16, body: &str) -> Self {
        let length = format!("content-length: {}", body.len());
        Self {
            head: vec![format!("HTTP/1.1 {status} Meddled"), length],
            body: body.into(),
        }
    }

    pub fn is_post_to(&self, path: &str) -> bool {
        self.head[0].starts_with(&format!("POST {path}"))
    }

    pub fn send_to(&self, node: &Api) -> Option<Self> {
        let socket = TcpStream::connect(node.url().trim_start_matches("http://")).ok()?;
        self.write(&socket).ok()?;
        Self::read(&socket).ok()
    }

    fn read(socket: &TcpStream) -> io::Result<Self> {
        let (mut from, mut body) = (BufReader::new(socket), Vec::new());
        let lines = from.by_ref().lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        head.first().ok_or(io::ErrorKind::UnexpectedEof)?;
        let length = (head.iter()).find_map(|line| line.strip_prefix("content-length: "));
        (from.take(length.map_or(0, |it| it.parse().unwrap()))).read_to_end(&mut body)?;
        Ok(Self { head, body })
    }

    fn write(&self, mut socket: &TcpStream) -> io::Result<()> {
        let head = self.head.join("\r\n") + "\r\nconnection: close\r\n\r\n";
        socket.write_all(&[head.as_bytes(), &self.body].concat())
    }
}

/// Sends a request to the node, and gives its answer, if there is one.
pub type Forward<'a> = &'a dyn Fn(&Message) -> Option<Message>;

/// Returns the proxy's address. If `meddle` gives no answer, the connection is closed.
pub fn start(
    node: &Api,
    meddle: impl Fn(Message, Forward<'_>) -> Option<Message> + Send + Sync + 'static,
) -> String {
    let node = node.clone();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let serve = Arc::new(move |client: TcpStream| {
        let forward = |request: &Message| request.send_to(&node);
        let answer = meddle(Message::read(&client).ok()?, &forward)?;
        answer.write(&client).ok()
    });
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let serve = Arc::clone(&serve);
            std::thread::spawn(move || serve(client));
        }
    });
    address
}
