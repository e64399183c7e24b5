//! A world's keys, and the tokens and certificates made from them.
//!
//! Players and administrators hold JWTs signed with two separate keys, so a login service that
//! mints players' tokens cannot administer the world. An identity depends only on a token's issuer
//! and subject, so it survives a restore and a change of keys.
//!
//! ```
//! # let directory = tempfile::tempdir().unwrap();
//! # let keys = directory.path().join("keys");
//! use worldkeep_auth::{Signer, WorldKeys, player_identity};
//!
//! WorldKeys::create(&keys)?;
//! let token = Signer::for_players(&keys)?.sign("alice", std::time::Duration::from_secs(3600));
//! let verifier = worldkeep_auth::Verifier::new(&WorldKeys::load(&keys)?, &Default::default());
//! assert_eq!(verifier.verify(&token).unwrap().identity, player_identity("alice"));
//! # Ok::<(), worldkeep_auth::KeyError>(())
//! ```

mod authority;
mod certificates;
mod clock;
mod crypto;
mod key_files;
mod key_set;
mod keys;
mod oidc;
mod player_keys;
mod sealing;
pub mod tls;
mod token;
mod token_check;
mod verifier;
pub mod web;

pub use authority::AuthorityStep;
pub use clock::TokenClock;
pub use key_files::{AUTHORITY_CERTIFICATE_FILE, KeyError};
pub use keys::{WorldKeys, random_bytes};
pub use oidc::check_providers;
pub use token::{
    Scope, Service, Signer, admin_identity, claims_of, guest_identity, guest_subject, identity_of,
    player_identity,
};
pub use token_check::TokenError;
pub use verifier::{Holder, Verifier};
