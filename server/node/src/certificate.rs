//! The certificate that clients are shown. A renewed one is taken up as soon as its files are whole.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use tokio_rustls::TlsAcceptor;
use worldkeep_auth::tls::ClientTls;
use worldkeep_auth::{KeyError, WorldKeys};
use worldkeep_config::Clients;

const CHECK_PERIOD: Duration = Duration::from_secs(1);
const WARNING_AHEAD: Duration = Duration::from_hours(14 * 24);
const WARNING_PERIOD: Duration = Duration::from_hours(1);

#[derive(Clone)]
pub(crate) struct Certificate(Arc<Mutex<ClientTls>>);

impl Certificate {
    /// `None` if clients do not speak TLS.
    pub fn watch(keys: &WorldKeys, clients: &Clients) -> Result<Option<Self>, crate::NodeError> {
        let Some(tls) = clients.encrypted().then(|| ClientTls::new(keys, clients)) else {
            return Ok(None);
        };
        let tls = tls.map_err(crate::NodeError::Certificate)?;
        // A voter that crashed must come back all the same, or it could stop the world.
        if let Err(error) = tls.check_dates() {
            tracing::error!("clients will refuse this node: {error}");
        }
        let certificate = Self(Arc::new(Mutex::new(tls)));
        if clients.certificate.is_some() {
            let (watched, keys, clients) = (certificate.clone(), keys.clone(), clients.clone());
            let thread = std::thread::Builder::new().name("certificate".to_owned());
            thread.spawn(move || watched.keep_fresh(&keys, &clients))?;
        }
        Ok(Some(certificate))
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        Arc::clone(&self.current().config).into()
    }

    /// Negative once it has expired. `None` for one from the world's authority, which never does.
    pub fn seconds_left(&self) -> Option<f64> {
        let left = self.current().expires_at?.duration_since(SystemTime::now());
        Some(left.map_or_else(|past| -past.duration().as_secs_f64(), |it| it.as_secs_f64()))
    }

    /// Compares the files' contents, since a mounted secret is swapped without a change of their times.
    fn keep_fresh(&self, keys: &WorldKeys, clients: &Clients) {
        let paths = clients.certificate.iter().chain(&clients.private_key);
        let (mut loaded, mut problem, mut warned) = (Vec::new(), None, None);
        loop {
            let files = Vec::from_iter(paths.clone().map(|path| std::fs::read(path).ok()));
            if files != loaded || problem.is_some() {
                let found = self.reload(keys, clients).err().map(|it| it.to_string());
                if let Some(found) = found.as_ref().filter(|it| Some(*it) != problem.as_ref()) {
                    tracing::warn!("keeping the certificate that is in use: {found}");
                }
                (loaded, problem) = (files, found);
            }
            self.warn_of_expiry(&mut warned);
            std::thread::sleep(CHECK_PERIOD);
        }
    }

    fn reload(&self, keys: &WorldKeys, clients: &Clients) -> Result<(), KeyError> {
        let renewed = ClientTls::new(keys, clients)?;
        renewed.check_dates()?;
        let mut current = self.current();
        if !renewed.has_chain_of(&current) {
            tracing::info!("took up a new certificate");
        }
        *current = renewed;
        Ok(())
    }

    /// `warned` is when it last did, and whether the certificate had expired by then.
    fn warn_of_expiry(&self, warned: &mut Option<(Instant, bool)>) {
        let left = self.seconds_left().unwrap_or(f64::INFINITY);
        let has_expired = left <= 0.0;
        let is_known =
            |(at, had): (Instant, _)| had == has_expired && at.elapsed() < WARNING_PERIOD;
        if left > WARNING_AHEAD.as_secs_f64() || warned.is_some_and(is_known) {
            return;
        }
        *warned = Some((Instant::now(), has_expired));
        match has_expired {
            true => tracing::error!("clients refuse this node: its certificate has expired"),
            false => tracing::warn!("the certificate expires in {:.1} hours", left / 3600.0),
        }
    }

    fn current(&self) -> MutexGuard<'_, ClientTls> {
        self.0.lock().expect("a panic ends the process")
    }
}
