//! Decides which earlier signatures of a call still run. A request outlives its signature while it has
//! no outcome, or is in a save. Every client is sent them all, so they cannot stay for ever.

use std::cmp::Reverse;
use std::time::Duration;
use worldkeep_schema::{Access, CallDef, Codec};
use worldkeep_state::World;

/// So many of a call's newest ones stay, whatever their age and size.
const ALWAYS_KEPT: usize = 4;
/// An older one stays this much longer. A save's stream ends an hour after its last use.
const GRACE: Duration = Duration::from_hours(2);
/// For the older ones of all calls together.
const OLDER_BYTES_MAX: usize = 64 << 10;
/// A mark in an older one's `gone`, with the world's time in microseconds.
const EXPIRES: &str = "expires:";

/// Those of `new`, which replaces `old`.
pub(super) fn of(old: &CallDef, new: &CallDef, world: &World) -> Vec<CallDef> {
    let retired = (old.versions()).filter(|it| it.id != new.id && new.access != Access::Timer);
    let grown = retired.map(|it| {
        let (mut value, mut error) = (it.value.clone(), it.error.clone());
        value.grow_towards(&new.value);
        error.grow_towards(&new.error);
        let former = CallDef {
            access: new.access,
            ..CallDef::new(it.id, &it.name, it.parameters.clone(), value, error)
        };
        // It lets a client tell a result that ran in this version from one that was cut down to it.
        let until = it
            .current_until()
            .or((it.id == old.id).then(|| world.offset()));
        (former.with_current_until(until), expiry_of(it))
    });
    let usable = grown.filter(|(it, _)| new.recodes_for(&it.signature()).is_ok());
    let now = world.time().0;
    let kept = usable.enumerate().map_while(|(at, (mut former, expiry))| {
        if at >= ALWAYS_KEPT {
            let expiry = expiry.unwrap_or(now.saturating_add(GRACE.as_micros() as i64));
            former.gone.push(format!("{EXPIRES}{expiry}"));
            return (now < expiry).then_some(former);
        }
        Some(former)
    });
    kept.collect()
}

fn expiry_of(former: &CallDef) -> Option<i64> {
    (former.gone.iter()).find_map(|it| it.strip_prefix(EXPIRES)?.parse().ok())
}

/// Drops the older ones that would expire first, until the rest fit.
pub(super) fn limit_size(calls: &mut [CallDef]) {
    let mut older = Vec::new();
    for (call, def) in calls.iter().enumerate() {
        let own = def.former.iter().enumerate().skip(ALWAYS_KEPT);
        older.extend(own.map(|(at, it)| (Reverse(expiry_of(it)), at, call, it.to_bytes().len())));
    }
    older.sort();
    let mut total = 0;
    for (_, at, call, bytes) in older {
        total += bytes;
        if total > OLDER_BYTES_MAX {
            calls[call].former.truncate(at);
        }
    }
}
