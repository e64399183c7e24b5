//! Lets calls read only claims that the connect hook has passed.
//!
//! A resume runs no hook, or a failover would run one for every player, but it may bring another
//! token. Claims that are not known to have passed are left unheard. A call that needs them asks
//! for them, and they are checked then.

use crate::ledger::Ledger;
use ring::digest::{SHA256, digest};
use worldkeep_schema::Codec;
use worldkeep_state::{Attachment, Session, SessionStatus, World};

/// These change when a token is merely renewed.
const OF_THE_TOKEN: [&str; 4] = ["exp", "iat", "jti", "nbf"];

/// It is a cryptographic one, since a player may choose a claim. With the stream in it, the log does
/// not show which sessions have equal claims.
fn digest_of(session: &Session, claims: &[(String, String)]) -> Option<[u8; 16]> {
    let mut of_player = (claims.iter())
        .filter(|(name, _)| !OF_THE_TOKEN.contains(&&**name))
        .peekable();
    of_player.peek()?;
    let mut bytes = session.stream.to_bytes();
    of_player.for_each(|claim| claim.encode(&mut bytes));
    digest(&SHA256, &bytes).as_ref().first_chunk().copied()
}

pub(super) fn have_passed(world: &World, session: &Session, claims: &[(String, String)]) -> bool {
    let may_have_skipped_hook = session.presence && session.epoch > 1 && !session.admin;
    !may_have_skipped_hook
        || world.session_details(session.stream).passed_claims == digest_of(session, claims)
}

pub(super) fn session_attached_as(world: &World, attachment: Attachment) -> Option<Session> {
    let session = *world.stream_attached_as(attachment)?.session();
    (session.status == SessionStatus::Attached).then_some(session)
}

pub(super) fn keep_claims(ledger: &mut Ledger, session: &Session, claims: &Vec<(String, String)>) {
    if session.presence && !session.admin {
        let digest = digest_of(session, claims);
        ledger.change_details(session.stream, |it| it.passed_claims = digest);
    }
    ledger.world.hear_claims(session.attachment, claims);
}
