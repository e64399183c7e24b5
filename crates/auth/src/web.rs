//! What requests to other people's services share: OpenID providers, S3, and the hosts that a game calls.

use std::io::Read;

use flate2::bufread::{DeflateDecoder, MultiGzDecoder, ZlibDecoder};
use reqwest::header::{
    ACCEPT_ENCODING, CONTENT_ENCODING, HeaderMap, HeaderValue, TRANSFER_ENCODING,
};
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;

use crate::KeyError;

/// The library's map of headers panics past 32,768 slots, and colliding names can take eight each.
pub const RESPONSE_HEADERS_MAX: usize = 4096;
pub const USER_AGENT: &str = concat!("worldkeep/", env!("CARGO_PKG_VERSION"));

/// The registered codings that are not decoded.
const UNSUPPORTED_CODINGS: [&str; 9] = [
    "aes128gcm",
    "br",
    "compress",
    "dcb",
    "dcz",
    "exi",
    "pack200-gzip",
    "x-compress",
    "zstd",
];

/// Names that stand for no coding, and the starts of charsets' names, which some services give by mistake.
const PLAIN_CODINGS: [&str; 6] = ["", "identity", "chunked", "none", "binary", "8bit"];
const CHARSETS: [&str; 4] = ["utf", "iso", "latin", "windows-"];

/// Trusts these authorities, or else those that the machine trusts.
pub fn tls(authorities: Option<RootCertStore>) -> Result<ClientConfig, KeyError> {
    let builder = ClientConfig::builder_with_provider(crate::tls::client_provider())
        .with_safe_default_protocol_versions()?;
    let builder = match authorities {
        Some(roots) => builder.with_root_certificates(roots),
        None => (builder.with_platform_verifier()).map_err(KeyError::NoAuthorities)?,
    };
    Ok(builder.with_no_client_auth())
}

/// A client that skips malformed headers, which some firewalls add on purpose. Unless it
/// `needs_tls`, it also works on a machine that trusts no authority.
pub fn client(needs_tls: bool) -> Result<reqwest::ClientBuilder, KeyError> {
    let tls = match tls(None) {
        Err(_) if !needs_tls => tls(Some(RootCertStore::empty())),
        result => result,
    };
    let uncompressed = (ACCEPT_ENCODING, HeaderValue::from_static("identity"));
    Ok(reqwest::Client::builder()
        .tls_backend_preconfigured(tls?)
        .user_agent(USER_AGENT)
        .default_headers(HeaderMap::from_iter([uncompressed]))
        .http1_max_headers(RESPONSE_HEADERS_MAX)
        .http1_allow_obsolete_multiline_headers_in_responses(true)
        .http1_allow_spaces_after_header_name_in_responses(true)
        .http1_ignore_invalid_headers_in_responses(true))
}

/// Undoes the compression that the headers name, if they name any. The error completes "the answer ...".
pub fn decompress(
    headers: &HeaderMap,
    body: &[u8],
    bytes_max: usize,
) -> Result<Option<Vec<u8>>, String> {
    let lists = [CONTENT_ENCODING, TRANSFER_ENCODING].map(|name| headers.get_all(name));
    let codings = (lists.iter().flatten()).flat_map(|list| list.as_bytes().split(|&it| it == b','));
    let mut decoded: Option<Vec<u8>> = None;
    for coding in codings.rev() {
        let coding = String::from_utf8_lossy(coding.trim_ascii()).to_lowercase();
        let packed = decoded.as_deref().unwrap_or(body);
        let decoder: Box<dyn Read> = match coding.as_str() {
            // The answer to a HEAD names the coding of a body that it leaves out.
            _ if packed.is_empty() => break,
            "gzip" | "x-gzip" => Box::new(MultiGzDecoder::new(packed)),
            "deflate" => Box::new(DeflateStreams::new(packed)),
            name if leaves_plain(name, packed) => continue,
            name => return Err(format!("has the coding `{name}`, which was not asked for")),
        };
        if decoded.is_some() {
            return Err("is compressed more than once".into());
        }
        let mut plain = Vec::new();
        (decoder.take(bytes_max as u64 + 1).read_to_end(&mut plain))
            .map_err(|error| format!("is not valid {coding}: {error}"))?;
        if plain.len() > bytes_max {
            return Err(format!("is over the limit of {} KiB", bytes_max >> 10));
        }
        decoded = Some(plain);
    }
    Ok(decoded)
}

/// A name that is not registered may be a mistake, which browsers ignore, or may stand for a compression.
/// No compression gives valid UTF-8.
fn leaves_plain(coding: &str, body: &[u8]) -> bool {
    PLAIN_CODINGS.contains(&coding)
        || CHARSETS.iter().any(|it| coding.starts_with(it))
        || !UNSUPPORTED_CODINGS.contains(&coding) && str::from_utf8(body).is_ok()
}

/// Reads one stream after another, as the library does only for gzip.
enum DeflateStreams<'a> {
    Zlib(ZlibDecoder<&'a [u8]>),
    Bare(DeflateDecoder<&'a [u8]>),
}

impl<'a> DeflateStreams<'a> {
    fn new(packed: &'a [u8]) -> Self {
        match has_zlib_header(packed) {
            true => Self::Zlib(ZlibDecoder::new(packed)),
            false => Self::Bare(DeflateDecoder::new(packed)),
        }
    }
}

impl Read for DeflateStreams<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        loop {
            let (count, rest) = match self {
                Self::Zlib(it) => (it.read(buffer)?, *it.get_ref()),
                Self::Bare(it) => (it.read(buffer)?, *it.get_ref()),
            };
            let is_padding = |byte: &u8| *byte == 0 || byte.is_ascii_whitespace();
            if count > 0 || buffer.is_empty() || rest.iter().all(is_padding) {
                return Ok(count);
            }
            // Thousands of empty streams must not each cost a new decoder.
            match self {
                Self::Zlib(it) => _ = it.reset(rest),
                Self::Bare(it) => _ = it.reset(rest),
            }
        }
    }
}

/// HTTP's `deflate` should have one, but some servers leave it out.
fn has_zlib_header(packed: &[u8]) -> bool {
    matches!(*packed, [method, flags, ..] if method & 15 == 8 && u16::from_be_bytes([method, flags]).is_multiple_of(31))
}
