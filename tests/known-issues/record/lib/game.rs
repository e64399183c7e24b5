//! A town crier, whose numbered news are events, and players who take steps.
use worldkeep_module::prelude::*;

#[event(public)]
pub struct News {
    pub number: u64,
}

#[table(public)]
pub struct Walker {
    #[key]
    pub who: Identity,
    pub steps: u64,
}

/// Has `count` news cried, each in a transaction of its own, `micros` apart.
#[call(admin, deadline_ms = 1000, writes_mib = 8)]
pub fn announce(cx: &Context, count: u32, micros: u32) {
    for at in 0..count {
        cx.after(
            Duration::from_micros(u64::from(at) * u64::from(micros)),
            &Cry {},
        );
    }
}

#[call(timer)]
fn cry(cx: &Context) {
    cx.emit(&News {
        number: cx.next_id::<Walker>(),
    });
}

/// Takes about `micros` of the writer's time, and returns the world's time.
#[call]
pub fn step(cx: &Context, micros: u32) -> Result<i64> {
    (0..micros * 500).fold(1u32, |h, i| std::hint::black_box(h.wrapping_mul(31) ^ i));
    cx.upsert(&Walker {
        who: cx.caller(),
        steps: cx.get::<Walker>(&cx.caller()).map_or(0, |it| it.steps) + 1,
    });
    Ok(cx.now().0)
}

module! { tables: [News, Walker], calls: [Announce, Cry, Step] }
