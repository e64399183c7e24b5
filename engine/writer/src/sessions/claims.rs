//! Lets calls read only claims that the connect hook has passed.
//!
//! A resume runs no hook, or a failover would run one for every player, but it may bring another
//! token. Claims that are not known to have passed are left unheard. A call that needs them asks
//! for them, and they are checked then.

use super::NotYet;
use super::hooks::When;
use crate::Writer;
use ring::digest::{SHA256, digest};
use worldkeep_schema::Codec;
use worldkeep_state::{Attachment, Session, SessionStatus};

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

impl Writer {
    pub(super) fn have_passed(&self, session: &Session, claims: &[(String, String)]) -> bool {
        let may_have_skipped_hook = session.presence && session.epoch > 1 && !session.admin;
        !may_have_skipped_hook
            || self.world().session_details(session.stream).passed_claims
                == digest_of(session, claims)
    }

    /// Takes the claims that a call has asked for.
    pub(super) fn hear_claims(
        &mut self,
        attachment: Attachment,
        claims: &Vec<(String, String)>,
        when: When,
    ) -> Result<(), NotYet> {
        if let Some(session) = self.session_attached_as(attachment)
            && (self.have_passed(&session, claims) || self.check_claims(session, claims, when)?)
        {
            self.keep_claims(&session, claims);
        }
        Ok(())
    }

    pub(super) fn session_attached_as(&self, attachment: Attachment) -> Option<Session> {
        let session = *self.world().stream_attached_as(attachment)?.session();
        (session.status == SessionStatus::Attached).then_some(session)
    }

    pub(super) fn keep_claims(&mut self, session: &Session, claims: &Vec<(String, String)>) {
        if session.presence && !session.admin {
            let digest = digest_of(session, claims);
            self.change_details(session.stream, |it| it.passed_claims = digest);
        }
        self.ledger.world.hear_claims(session.attachment, claims);
    }
}
