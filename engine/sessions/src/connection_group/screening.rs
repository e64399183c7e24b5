//! Turns a request that cannot be passed on into a refusal.

use worldkeep_protocol::{Action, CloseReason, Edit, Replacement, Request, are_arguments_whole};
use worldkeep_schema::limits::{ARGUMENT_BYTES_MAX, MODULE_BYTES_MAX};
use worldkeep_schema::{Codec, Refusal, Schema};
use worldkeep_state::MemoryLimit;

/// What to pass on for a client's action: itself, or its refusal. `has_room` is false once the
/// group holds all the arguments that it may.
pub(super) fn screen(
    action: Action,
    admin: bool,
    has_room: bool,
    memory: Option<MemoryLimit>,
) -> Result<Action, CloseReason> {
    let (bytes, limit) = match &action {
        Action::Refuse(Refusal::Cancelled) => return Ok(action),
        Action::Refuse(_) => {
            let problem = "the only refusal that a client may ask for is Cancelled";
            return Err(CloseReason::Malformed(problem.into()));
        }
        Action::Publish(_)
        | Action::Timer(_)
        | Action::Purge
        | Action::Edit(_)
        | Action::Replace(_)
        | Action::Statement { .. }
            if !admin =>
        {
            return Ok(Action::Refuse(Refusal::Forbidden));
        }
        Action::Timer(_) | Action::Purge => return Ok(action),
        Action::Edit(_) | Action::Statement { .. } => (action.to_bytes().len(), Edit::BYTES_MAX),
        Action::Replace(_) => (action.to_bytes().len(), Replacement::BYTES_MAX),
        Action::Publish(publish) => {
            // The writer knows what the world leaves, but its way there takes memory too.
            let bytes = publish.module.len();
            match memory
                .filter(|_| bytes <= MODULE_BYTES_MAX)
                .map(|it| it.check_module(bytes, 0))
            {
                Some(Err(problem)) => return Ok(Action::Refuse(Refusal::BadModule(problem))),
                _ => (bytes, MODULE_BYTES_MAX),
            }
        }
        Action::Call { arguments, .. } | Action::ExpiringCall { arguments, .. } => {
            (arguments.len(), ARGUMENT_BYTES_MAX)
        }
    };
    Ok(if bytes > limit {
        Action::Refuse(Refusal::TooLarge {
            bytes: bytes as u64,
            limit: limit as u64,
        })
    } else if has_room {
        action
    } else {
        Action::Refuse(Refusal::Overloaded)
    })
}

/// Takes the fingerprint out, for a primary that may be unable to read it. The node checks it instead, though
/// it cannot see a publish that it has yet to replay.
pub(super) fn screen_by_fingerprint(request: &mut Request, schema: &Schema) {
    let fingerprint = std::mem::take(&mut request.fingerprint);
    if fingerprint != 0
        && let Action::Call { call, arguments }
        | Action::ExpiringCall {
            call, arguments, ..
        } = &request.action
        && !are_arguments_whole(schema, *call, arguments, fingerprint)
    {
        request.action = Action::Refuse(Refusal::call_changed());
    }
}
