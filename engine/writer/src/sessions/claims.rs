//! Lets calls read only claims that the connect hook has passed.
//!
//! A resume runs no hook, or a failover would run one for every player, but it may bring another
//! token. Claims that are not known to have passed are left unheard. A call that needs them asks
//! for them, and they are checked then.

use super::NotYet;
use super::hooks::When;
use crate::Writer;
use std::collections::HashMap;
use std::hash::BuildHasher;
use worldkeep_schema::StreamId;
use worldkeep_state::{Attachment, Session, SessionStatus};

/// These change when a token is merely renewed.
const OF_THE_TOKEN: [&str; 4] = ["exp", "iat", "jti", "nbf"];

/// A hash for each session that can be resumed. Its key is random, since a player may choose a claim.
#[derive(Default)]
pub(super) struct PassedClaims(HashMap<StreamId, u64>);

impl PassedClaims {
    pub(super) fn forget(&mut self, stream: StreamId) {
        self.0.remove(&stream);
    }

    fn hash(&self, claims: &[(String, String)]) -> u64 {
        let of_player = claims
            .iter()
            .filter(|(name, _)| !OF_THE_TOKEN.contains(&&**name));
        self.0.hasher().hash_one(Vec::from_iter(of_player))
    }

    pub(super) fn include(&self, session: &Session, claims: &[(String, String)]) -> bool {
        let may_have_skipped_hook = session.presence && session.epoch > 1 && !session.admin;
        !may_have_skipped_hook || self.0.get(&session.stream) == Some(&self.hash(claims))
    }
}

impl Writer {
    pub(super) fn open_session(
        &mut self,
        session: Session,
        claims: &Vec<(String, String)>,
        when: When,
    ) -> Result<(), NotYet> {
        let before = self.world().stream(session.stream);
        let is_resume = before.is_some_and(|it| it.session().keeps_online());
        self.change_session(session, claims, when)?;
        if self.session_attached_as(session.attachment).is_some()
            && (!is_resume || self.lead.sessions.passed_claims.include(&session, claims))
        {
            self.keep_claims(&session, claims);
        }
        Ok(())
    }

    /// Takes the claims that a call has asked for.
    pub(super) fn hear_claims(
        &mut self,
        attachment: Attachment,
        claims: &Vec<(String, String)>,
        when: When,
    ) -> Result<(), NotYet> {
        if let Some(session) = self.session_attached_as(attachment)
            && (self.lead.sessions.passed_claims.include(&session, claims)
                || self.check_claims(session, claims, when)?)
        {
            self.keep_claims(&session, claims);
        }
        Ok(())
    }

    pub(super) fn session_attached_as(&self, attachment: Attachment) -> Option<Session> {
        let session = *self.world().stream_attached_as(attachment)?.session();
        (session.status == SessionStatus::Attached).then_some(session)
    }

    fn keep_claims(&mut self, session: &Session, claims: &Vec<(String, String)>) {
        if session.presence {
            let passed = &mut self.lead.sessions.passed_claims;
            passed.0.insert(session.stream, passed.hash(claims));
        }
        self.ledger.world.hear_claims(session.attachment, claims);
    }
}
