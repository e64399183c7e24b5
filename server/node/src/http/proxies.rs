//! Learns from a trusted proxy whom it speaks for, so that the limit for one address still holds.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use axum::http::HeaderMap;
use proxy_header::{Error, ParseConfig, ProxyHeader};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use worldkeep_config::Proxy;

const PREAMBLE_BYTES_MAX: usize = 4 << 10;
/// A socket that has only been peeked at stays readable, so no event tells of further bytes.
const PREAMBLE_RECHECK: Duration = Duration::from_millis(10);

/// Takes the PROXY protocol's preamble off the socket, and no byte more. `None` if the connection is
/// the proxy's own, as a health check is.
pub(super) async fn client_in_preamble(socket: &mut TcpStream) -> io::Result<Option<IpAddr>> {
    let mut bytes = vec![0; PREAMBLE_BYTES_MAX];
    loop {
        let seen = socket.peek(&mut bytes).await?;
        match read_preamble(&bytes[..seen]) {
            Ok((client, length)) => {
                socket.read_exact(&mut bytes[..length]).await?;
                return Ok(client);
            }
            Err(Error::BufferTooShort) if (1..bytes.len()).contains(&seen) => {
                tokio::time::sleep(PREAMBLE_RECHECK).await;
            }
            Err(_) => return Ok(None),
        }
    }
}

fn read_preamble(bytes: &[u8]) -> Result<(Option<IpAddr>, usize), Error> {
    let (header, length) = ProxyHeader::parse(bytes, ParseConfig::default())?;
    Ok((header.proxied_address().map(|it| it.source.ip()), length))
}

/// Each proxy adds its caller at the end, and a client can write anything before that.
pub(super) fn client_in_header(proxy: &Proxy, headers: &HeaderMap) -> Option<IpAddr> {
    let lines = headers.get_all(proxy.header.as_ref()?).into_iter();
    let entries = lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b','));
    let mut addresses = entries.rev().map_while(|entry| {
        let text = str::from_utf8(entry).ok()?.trim();
        (text.parse().or(text.parse().map(|it: SocketAddr| it.ip()))).ok()
    });
    addresses.find(|&address| !proxy.has(address))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_client_is_the_last_address_that_is_no_proxys() {
        let proxy = Proxy {
            addresses: vec!["10.0.0.0/8".parse().unwrap()],
            header: Some("X-Forwarded-For".into()),
        };
        let client = |lines: &[&str]| {
            let line = |it: &&str| ("x-forwarded-for".parse().unwrap(), it.parse().unwrap());
            client_in_header(&proxy, &lines.iter().map(line).collect()).map(|it| it.to_string())
        };
        let forged = ["127.0.0.1", "junk, 192.0.2.1:5, ::ffff:10.0.0.2"];
        assert_eq!(client(&forged).unwrap(), "192.0.2.1");
        assert_eq!(client(&["[2001:db8::1]:5"]).unwrap(), "2001:db8::1");
        assert_eq!([client(&["192.0.2.1, unknown"]), client(&[])], [None, None]);
    }

    #[test]
    fn a_preamble_that_is_cut_awaits_its_rest_and_none_that_is_spoilt_panics() {
        let wholes: [&[u8]; 4] = [
            b"PROXY TCP4 192.0.2.1 10.0.0.1 5 7400\r\n",
            b"PROXY TCP6 2001:db8::1 ::1 5 7400\r\n",
            b"PROXY UNKNOWN ignored\r\n",
            b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x10\xc0\0\x02\x01\x0a\0\0\x01\0\x05\0\x06\x04\0\x01\0",
        ];
        for whole in wholes {
            assert_eq!(read_preamble(whole).unwrap().1, whole.len());
            for end in 0..whole.len() {
                assert_eq!(read_preamble(&whole[..end]), Err(Error::BufferTooShort));
                for (at, byte) in (0..=end).flat_map(|at| (0..=255).map(move |it| (at, it))) {
                    let mut spoilt = whole[..=end].to_vec();
                    spoilt[at] = byte;
                    assert!(!read_preamble(&spoilt).is_ok_and(|it| it.1 > spoilt.len()));
                }
            }
        }
    }
}
