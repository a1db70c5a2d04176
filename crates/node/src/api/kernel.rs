//! What the kernel holds unsent for a socket. Only Linux tells that, so elsewhere it keeps its own limits.

pub use system::{limit_unsent, unsent_bytes};

#[cfg(target_os = "linux")]
mod system {
    use std::ffi::c_int;

    use rustix::ioctl::{Getter, Opcode, ioctl};
    use socket2::SockRef;
    use tokio::net::TcpStream;

    /// From `linux/sockios.h`, and the same on every architecture.
    const SIOCOUTQNSD: Opcode = 0x894B;

    pub fn unsent_bytes(stream: &TcpStream) -> usize {
        #[expect(unsafe_code, reason = "no library wraps this call, which only writes one `int`")]
        let bytes = unsafe { ioctl(stream, Getter::<SIOCOUTQNSD, c_int>::new()) };
        bytes.map_or(0, |bytes| bytes.try_into().unwrap_or(0))
    }

    pub fn limit_unsent(stream: &TcpStream, bytes: usize) {
        let _ = SockRef::from(stream).set_tcp_notsent_lowat(bytes.try_into().unwrap_or(u32::MAX));
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use tokio::net::TcpStream;

    pub fn unsent_bytes(_: &TcpStream) -> usize {
        0
    }

    pub fn limit_unsent(_: &TcpStream, _: usize) {}
}
