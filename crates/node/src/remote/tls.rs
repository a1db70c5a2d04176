//! TLS 1.3 between raw Ed25519 keys (RFC 7250), and frames of Borsh with a length in front.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::ops::DerefMut;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, ClientConfig, ClientConnection, DigitallySignedStruct, DistinguishedName};
use rustls::{ConnectionCommon, SideData};
use rustls::{Error, ServerConfig, ServerConnection, SignatureScheme, StreamOwned, version::TLS13};
use tessel_protocol::{Hash, encode};

/// A release that changes a call or a reply adds one in front. A signer and its nodes upgrade one at a time, so the
/// handshake picks the first that both have. The second is release 0.4.0's, which has no reports.
const PROTOCOLS: [&[u8]; 2] = [b"tessel-signer/2", b"tessel-signer/1"];
/// The longest call is a handover that seats 1,200, or that has a long run of trailing headers.
const MAX_FRAME_BYTES: u32 = 16 << 20;
/// For a connection, and for each read and write. A signer that takes longer has lost its node the session.
const PATIENCE: Duration = Duration::from_secs(2);
/// RFC 8410: what comes before the 32 bytes of an Ed25519 secret key.
const PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/// One end's key. The other end knows it by its fingerprint.
pub(super) struct LinkKey(Arc<CertifiedKey>);

impl LinkKey {
    pub fn from_seed(seed: &[u8; 32]) -> Result<Self> {
        let key = ring::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from([&PKCS8_PREFIX[..], seed].concat()))?;
        let public = key.public_key().context("the link's key has no public part")?.to_vec();
        Ok(Self(CertifiedKey::new(vec![public.into()], key).into()))
    }

    pub fn fingerprint(&self) -> Hash {
        fingerprint(&self.0.cert[0])
    }
}

#[expect(deprecated, reason = "the other provider takes five minutes of CPU to build")]
fn provider() -> CryptoProvider {
    ring::default_provider()
}

fn fingerprint(public: &[u8]) -> Hash {
    Hash::of("tessel/link-key", &public)
}

trait Stream: Read + Write + Send {
    /// Ends the handshake, if that is under way.
    fn protocol(&mut self) -> io::Result<Option<&[u8]>>;
}

impl<C, S> Stream for StreamOwned<C, TcpStream>
where
    C: DerefMut<Target = ConnectionCommon<S>> + Send,
    S: SideData + 'static,
{
    fn protocol(&mut self) -> io::Result<Option<&[u8]>> {
        while self.conn.is_handshaking() {
            self.conn.complete_io(&mut self.sock)?;
        }
        Ok(self.conn.alpn_protocol())
    }
}

pub struct Connection(Box<dyn Stream>);

impl Connection {
    pub(super) fn dial(address: &str, own: &LinkKey, signer: Hash) -> Result<Self> {
        Self::dial_for(&PROTOCOLS, address, own, signer)
    }

    pub(super) fn dial_for(protocols: &[&[u8]], address: &str, own: &LinkKey, signer: Hash) -> Result<Self> {
        let mut config = ClientConfig::builder_with_provider(provider().into())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Pinned(vec![signer])))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(Arc::clone(&own.0))));
        (config.alpn_protocols, config.resumption) =
            (protocols.iter().map(|it| it.to_vec()).collect(), Resumption::disabled());
        let mut socket = Err(io::Error::other("the name has no address"));
        for address in address.to_socket_addrs()? {
            socket = socket.or_else(|_| TcpStream::connect_timeout(&address, PATIENCE));
        }
        let tls = ClientConnection::new(config.into(), ServerName::try_from("signer")?)?;
        Ok(Self(Box::new(StreamOwned::new(tls, tuned(socket?)?))))
    }

    /// Returns once the other end has proved that it has one of these keys, and says which.
    pub(super) fn accept(socket: TcpStream, own: &LinkKey, nodes: Vec<Hash>) -> Result<(Self, Hash)> {
        Self::accept_for(&PROTOCOLS, socket, own, nodes)
    }

    pub(super) fn accept_for(
        protocols: &[&[u8]],
        socket: TcpStream,
        own: &LinkKey,
        nodes: Vec<Hash>,
    ) -> Result<(Self, Hash)> {
        let mut config = ServerConfig::builder_with_provider(provider().into())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Arc::new(Pinned(nodes)))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(Arc::clone(&own.0))));
        (config.alpn_protocols, config.send_tls13_tickets) =
            (protocols.iter().map(|it| it.to_vec()).collect(), 0);
        config.session_storage = Arc::new(NoServerSessionStorage {});
        let (mut tls, mut socket) = (ServerConnection::new(config.into())?, tuned(socket)?);
        while tls.is_handshaking() {
            tls.complete_io(&mut socket)?;
        }
        let node =
            fingerprint(tls.peer_certificates().and_then(<[_]>::first).context("it has shown no key")?);
        Ok((Self(Box::new(StreamOwned::new(tls, socket))), node))
    }

    pub(super) fn takes_reports(&mut self) -> Result<bool> {
        Ok(self.0.protocol()? == Some(PROTOCOLS[0]))
    }

    pub fn send(&mut self, message: &impl BorshSerialize) -> Result<()> {
        // Borsh puts the length before a list of bytes.
        self.0.write_all(&encode(&encode(message)))?;
        Ok(self.0.flush()?)
    }

    pub fn receive<T: BorshDeserialize>(&mut self) -> Result<T> {
        decode(&mut self.0)
    }
}

/// Reads one frame. It takes memory only for the bytes that come.
pub fn decode<T: BorshDeserialize>(from: &mut impl Read) -> Result<T> {
    let (mut length, mut frame) = ([0; 4], Vec::new());
    from.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length);
    ensure!(length <= MAX_FRAME_BYTES, "a frame of {length} bytes is too long");
    ensure!(from.take(length.into()).read_to_end(&mut frame)? == length as usize, "a frame was cut short");
    Ok(borsh::from_slice(&frame)?)
}

fn tuned(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.set_write_timeout(Some(PATIENCE)).map(|()| socket)
}

/// Accepts the keys with these fingerprints, and no certificate.
#[derive(Debug)]
struct Pinned(Vec<Hash>);

type Signed = Result<HandshakeSignatureValid, Error>;

impl Pinned {
    fn check(&self, key: &CertificateDer) -> Result<(), Error> {
        self.0.contains(&fingerprint(key)).then_some(()).ok_or(CertificateError::UnknownIssuer.into())
    }
}

/// rustls has a trait for each end, and these methods are in both.
macro_rules! raw_ed25519_keys {
    () => {
        fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Signed {
            Err(Error::General("only TLS 1.3 is spoken".into()))
        }

        fn verify_tls13_signature(
            &self,
            text: &[u8],
            key: &CertificateDer,
            by: &DigitallySignedStruct,
        ) -> Signed {
            let algorithms = provider().signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(text, &key.as_ref().into(), by, &algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Pinned {
    raw_ed25519_keys!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Pinned {
    raw_ed25519_keys!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(key).map(|()| ClientCertVerified::assertion())
    }
}
