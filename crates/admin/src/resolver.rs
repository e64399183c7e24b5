//! Finds a node's address without a thread, where its URL already says it.
//!
//! ureq resolves the host for every request, even one that then reuses a connection, and starts a
//! thread each time so that it can give up. That costs several times the request itself.

use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::NextTimeout;

use crate::error::NotSent;

#[derive(Debug, Default)]
pub(crate) struct NumbersFirst(DefaultResolver);

impl Resolver for NumbersFirst {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let Some(address) = uri.authority().and_then(|host| host.as_str().parse().ok()) else {
            return self.0.resolve(uri, config, timeout).map_err(NotSent::wrap);
        };
        let mut addresses = self.empty();
        addresses.push(address);
        Ok(addresses)
    }
}
