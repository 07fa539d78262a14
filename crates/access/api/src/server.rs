//! Serves HTTP/1.1, in the clear or over TLS, and lets go of clients that stall.

use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use axum::Router;
use gateway::limits::{GREETING_TIME_MAX, IDLE_TIME_MAX};
use gateway::{Gateway, Permit};
use host::{Listener, Stream};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

use crate::half_close::{Answers, HalfClosable};
use crate::relaying::Couriers;

/// The most that a request's line and headers may take.
const HEAD_BYTES_MAX: usize = 64 << 10;

/// A certificate and its key, ready to serve with.
#[derive(Clone)]
pub struct Tls(TlsAcceptor);

impl Tls {
    /// Reads PEM files: the certificate with its chain, and the private key.
    pub fn read(chain: &Path, key: &Path) -> io::Result<Self> {
        let unusable = |path: &Path, why: &dyn std::fmt::Display| {
            io::Error::other(format!("{}: {why}", path.display()))
        };
        // The parser's own errors quote the file, which may be the key.
        let unreadable = |path: &Path, what: &str, error| match error {
            pem::Error::Io(error) => unusable(path, &error),
            _ => unusable(path, &format_args!("it holds no {what} in PEM, or a damaged one")),
        };
        let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
        let certificates = certificates.map_err(|why| unreadable(chain, "certificate", why))?;
        let secret =
            PrivateKeyDer::from_pem_file(key).map_err(|why| unreadable(key, "private key", why))?;
        let config = ServerConfig::builder_with_provider(Arc::new(cryptography()))
            .with_safe_default_protocol_versions()
            .and_then(|config| config.with_no_client_auth().with_single_cert(certificates, secret));
        Ok(Self(Arc::new(config.map_err(|why| unusable(chain, &why))?).into()))
    }
}

pub(crate) fn cryptography() -> crypto::CryptoProvider {
    crypto::aws_lc_rs::default_provider()
}

/// Serves `router` on `listener` until `gateway` drains. Connections count toward its limit.
pub async fn serve(
    gateway: Gateway,
    router: Router,
    listener: Box<dyn Listener>,
    tls: Option<Tls>,
) {
    gateway
        .accept(listener, |stream, permit| converse(router.clone(), stream, tls.clone(), permit))
        .await
}

async fn converse(
    router: Router,
    stream: Stream,
    tls: Option<Tls>,
    permit: Permit,
) -> io::Result<()> {
    let mut stream = Box::pin(TimeoutWriter::new(stream));
    stream.as_mut().set_timeout_pinned(Some(IDLE_TIME_MAX));
    let stream: Stream = match tls {
        Some(Tls(tls)) => tokio::select! {
            secured = Box::pin(timeout(GREETING_TIME_MAX, tls.accept(stream))) => Box::new(secured??),
            () = permit.draining() => return Ok(()),
        },
        None => Box::new(stream),
    };
    let router = TowerToHyperService::new(router);
    let (couriers, answers) = (Couriers::default(), Answers::default());
    let stream = HalfClosable::new(stream, answers.clone());
    let draining = permit.draining();
    let service = service_fn(move |mut request| {
        // A WebSocket outlives this task, and takes the permit with it.
        request.extensions_mut().insert(permit.clone());
        request.extensions_mut().insert(couriers.clone());
        answers.track(router.call(request))
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME_MAX).max_buf_size(HEAD_BYTES_MAX);
    let mut serving = pin!(http.serve_connection(TokioIo::new(stream), service).with_upgrades());
    tokio::select! {
        served = &mut serving => return served.map_err(io::Error::other),
        () = draining => serving.as_mut().graceful_shutdown(),
    }
    serving.await.map_err(io::Error::other)
}
