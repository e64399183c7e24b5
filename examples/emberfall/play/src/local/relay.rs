//! Loopback relays between nodes, which can cut one node off without telling anyone.
//!
//! A cut holds bytes and closes back, as a dead switch does for TCP: they arrive after it heals,
//! unless an end has given up by then.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex};

/// Knows which node is cut off, if any.
#[derive(Clone, Default)]
pub struct Switchboard(Arc<(Mutex<Option<usize>>, Condvar)>);

impl Switchboard {
    pub fn cut_off(&self, node: Option<usize>) {
        *self.0.0.lock().expect("no holder panics") = node;
        self.0.1.notify_all();
    }

    /// An address at which the first of `nodes` reaches the second, which listens at `target`.
    /// The relay lasts as long as this process.
    pub fn relay(&self, nodes: [usize; 2], target: String) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let (address, board) = (listener.local_addr()?, self.clone());
        std::thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let (board, target) = (board.clone(), target.clone());
                // If the target is down, the caller's socket closes, which is news enough.
                std::thread::spawn(move || board.connect(nodes, &caller, &target));
            }
        });
        Ok(address)
    }

    fn connect(&self, nodes: [usize; 2], caller: &TcpStream, target: &str) -> io::Result<()> {
        self.wait_until_open(nodes);
        let callee = TcpStream::connect(target)?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        std::thread::scope(|scope| {
            scope.spawn(|| self.forward(nodes, caller, &callee));
            self.forward(nodes, &callee, caller);
        });
        Ok(())
    }

    fn forward(&self, nodes: [usize; 2], mut from: &TcpStream, mut to: &TcpStream) {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            self.wait_until_open(nodes);
            if length == 0 || to.write_all(&buffer[..length]).is_err() {
                _ = to.shutdown(Shutdown::Both);
                return;
            }
        }
    }

    fn wait_until_open(&self, nodes: [usize; 2]) {
        let cut = self.0.0.lock().expect("no holder panics");
        drop(
            self.0
                .1
                .wait_while(cut, |cut| cut.is_some_and(|node| nodes.contains(&node))),
        );
    }
}

#[test]
fn a_cut_holds_only_that_nodes_bytes_and_healing_delivers_them() {
    let board = Switchboard::default();
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let link = |nodes| {
        let relay = board
            .relay(nodes, listener.local_addr().unwrap().to_string())
            .unwrap();
        (
            TcpStream::connect(relay).unwrap(),
            listener.accept().unwrap().0,
        )
    };
    let (mut cut, mut whole, mut byte) = (link([0, 1]), link([0, 2]), [0]);
    board.cut_off(Some(1));
    cut.0.write_all(b"a").unwrap();
    whole.0.write_all(b"b").unwrap();
    whole.1.read_exact(&mut byte).unwrap();
    cut.1
        .set_read_timeout(Some(std::time::Duration::from_millis(50)))
        .unwrap();
    assert!(cut.1.read(&mut byte).is_err());
    board.cut_off(None);
    cut.1.set_read_timeout(None).unwrap();
    cut.1.read_exact(&mut byte).unwrap();
    assert_eq!(&byte, b"a");
}
