//! rustls with AWS-LC, raw public keys, and no resumption: every connection proves its key anew.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Arc, LazyLock};

use futures::future::BoxFuture;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{Acceptor, AlwaysResolvesServerRawPublicKeys};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, rustls};

use crate::Stream;
use crate::tls::{Identity, PublicKey, Tls, decode_public_key};

pub(crate) static CRYPTO: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| Arc::new(rustls::crypto::aws_lc_rs::default_provider()));

pub(crate) struct Rustls;

impl Tls for Rustls {
    fn connect<'a>(
        &'a self,
        stream: Stream,
        own: Option<&'a Identity>,
        server: PublicKey,
    ) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let connector = TlsConnector::from(Arc::new(client_config(own, server)));
            let unnamed = ServerName::from(IpAddr::from(Ipv4Addr::UNSPECIFIED));
            Ok(Box::new(connector.connect(unnamed, stream).await?) as Stream)
        })
    }

    fn accept<'a>(
        &'a self,
        stream: Stream,
        own: &'a Identity,
    ) -> BoxFuture<'a, io::Result<(Stream, Option<PublicKey>)>> {
        Box::pin(async move {
            let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
            let client_has_key = start.client_hello().client_cert_types().is_some();
            let stream = start.into_stream(Arc::new(server_config(own, client_has_key))).await?;
            let proved = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            let client = proved.and_then(|key| decode_public_key(key));
            Ok((Box::new(stream) as Stream, client))
        })
    }
}

fn client_config(own: Option<&Identity>, server: PublicKey) -> ClientConfig {
    let builder = ClientConfig::builder_with_provider(CRYPTO.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("it supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedServer(server)));
    let mut config = match own {
        Some(own) => builder.with_client_cert_resolver(Arc::new(
            AlwaysResolvesClientRawPublicKeys::new(own.key.clone()),
        )),
        None => builder.with_no_client_auth(),
    };
    config.resumption = Resumption::disabled();
    config
}

fn server_config(own: &Identity, client_has_key: bool) -> ServerConfig {
    let builder = ServerConfig::builder_with_provider(CRYPTO.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("it supports TLS 1.3");
    let builder = match client_has_key {
        true => builder.with_client_cert_verifier(Arc::new(AnyClientKey)),
        false => builder.with_no_client_auth(),
    };
    let mut config = builder
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own.key.clone())));
    config.send_tls13_tickets = 0;
    config
}

/// The methods that both verifiers share: the peer signs the handshake with a raw Ed25519 key.
macro_rules! peer_signs_with_its_raw_key {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &CRYPTO.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(
                message,
                &key.as_ref().into(),
                signature,
                algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct PinnedServer(PublicKey);

impl ServerCertVerifier for PinnedServer {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if decode_public_key(key) != Some(self.0) {
            return Err(Error::General(format!("the server's key is not {}", hex::encode(self.0))));
        }
        Ok(ServerCertVerified::assertion())
    }

    peer_signs_with_its_raw_key!();
}

/// Lets a client prove any key. Whether that key is welcome is the caller's decision.
#[derive(Debug)]
struct AnyClientKey;

impl ClientCertVerifier for AnyClientKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        decode_public_key(key).ok_or(CertificateError::BadEncoding)?;
        Ok(ClientCertVerified::assertion())
    }

    peer_signs_with_its_raw_key!();
}
