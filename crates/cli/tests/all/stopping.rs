//! A node that stops answers its HTTP callers first.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use crate::world::{World, eventually, options};

#[test]
fn a_request_that_a_stopping_node_has_taken_is_answered() {
    let mut world = World::start(options());
    let standby = (world.cluster.primary().unwrap() + 1) % 3;
    let (address, token) = (
        world.cluster.address(standby),
        world.cluster.player_token("ann"),
    );
    // The node asks for the body once its handler has the request.
    let [mut finished, mut stalled] = [(); 2].map(|()| {
        let mut socket = BufReader::new(TcpStream::connect(address).unwrap());
        let head = format!(
            "POST /v1/call/buy HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\n\
             expect: 100-continue\r\ncontent-length: 2\r\n\r\n"
        );
        socket.get_mut().write_all(head.as_bytes()).unwrap();
        let line = socket.by_ref().lines().next().unwrap().unwrap();
        assert!(line.contains("100"), "{line}");
        socket
    });
    let stopping = std::thread::spawn(move || { world }.cluster.terminate(standby).unwrap());
    eventually("the port to close", || TcpStream::connect(address).err());

    finished.get_mut().write_all(b"{}").unwrap();
    for (socket, code) in [
        (&mut finished, "unavailable"),
        (&mut stalled, "outcome_unknown"),
    ] {
        let answer = std::io::read_to_string(socket).unwrap();
        assert!(answer.contains("503") && answer.contains(code), "{answer}");
    }
    assert!(stopping.join().unwrap().success());
}
