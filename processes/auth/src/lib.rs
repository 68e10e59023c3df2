//! Who is at the other end of a connection.
//!
//! A cluster's authority issues a [`Credential`] to each process. Every connection opens with a
//! TLS 1.3 handshake in which both ends show theirs, and a [`Channel`] passes on no byte, in either
//! direction, before the other end has proved its [`Pass`]. Encryption stops after the handshake
//! only if both ends allow that. What a holder may do is for servers and coordinators to enforce.

#[cfg(feature = "authority")]
mod authority;
mod channel;
mod credential;
mod error;
mod pass;
mod proof;
mod provider;
#[cfg(feature = "authority")]
mod register;
mod revocations;
mod root;
mod stream;
#[cfg(feature = "authority")]
mod succession;
mod tls;
mod token;

#[cfg(feature = "authority")]
pub use authority::Authority;
pub use channel::{Channel, MAX_RECORD};
pub use credential::{Credential, Encryption};
pub use error::{AuthError, CredentialError};
pub use pass::{Access, Holder, Pass, Right};
pub use stream::Stream;
#[cfg(feature = "authority")]
pub use succession::{Files, Succession};
pub use token::TokenDigest;
