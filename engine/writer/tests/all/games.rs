//! Three versions of a small game that writes down what happens to it.

pub mod first {
    use crate::rig::{HOOK_TIME, spend};
    use worldkeep_module::prelude::*;

    pub const HOARDER: u16 = 60_000;

    #[table(public)]
    pub struct Note {
        #[key]
        pub id: u64,
        pub text: String,
    }

    fn write_down(cx: &Context, text: String) {
        cx.insert(&Note {
            id: cx.next_id::<Note>(),
            text,
        });
    }

    /// Writes the text down, and then does as it says.
    #[call]
    pub fn say(cx: &Context, text: String) -> Result<String> {
        write_down(cx, text.clone());
        ensure!(text != "reject", "as asked");
        assert!(text != "panic", "as asked");
        Ok(text)
    }

    #[call]
    pub fn kick(cx: &Context, player: Identity, reason: String) -> Result<()> {
        cx.end_sessions(player, &reason);
        ensure!(reason != "reject", "as asked");
        Ok(())
    }

    #[call]
    pub fn work(_cx: &Context, micros: u64) {
        spend(Duration::from_micros(micros));
    }

    #[call]
    pub fn be_starved(_cx: &Context, micros: u64) {
        crate::rig::starve(Duration::from_micros(micros));
    }

    #[call]
    pub fn work_forever(cx: &Context, micros: u64) {
        spend(Duration::from_micros(micros));
        cx.at(cx.now(), &WorkForever { micros });
    }

    #[call(admin)]
    pub fn remind(
        cx: &Context,
        text: String,
        after: Duration,
        period: Option<Duration>,
        catch_up: bool,
    ) {
        let missed = if catch_up {
            Missed::CatchUp
        } else {
            Missed::Skip
        };
        cx.schedule(
            cx.now() + after,
            period.map(|period| Repeat { period, missed }),
            &Tick { text },
        );
    }

    #[call(timer)]
    pub fn tick(cx: &Context, text: String) -> Result<()> {
        let timer = cx.timer().unwrap();
        write_down(cx, format!("{text} {}", timer.due.0 / 1000));
        ensure!(text != "reject", "as asked");
        assert!(text != "panic", "as asked");
        if text == "slow" {
            spend(Duration::from_millis(5));
        }
        if text == "curfew" {
            cx.end_sessions(crate::rig::identity(3), &text);
        }
        if text == "cancel" {
            cx.cancel(timer.id);
        }
        Ok(())
    }

    /// More than half of what a transaction may write.
    fn write_much_for_hoarder(cx: &Context) {
        if cx.caller() == crate::rig::identity(HOARDER) {
            (0..3).for_each(|_| write_down(cx, "x".repeat(50_000)));
        }
    }

    fn connect(cx: &Context) -> Result<()> {
        spend(HOOK_TIME.get());
        write_down(
            cx,
            format!("hello {} {}", cx.caller().0[0], cx.is_online(cx.caller())),
        );
        ensure!(cx.caller().0[0] != 13, "banned");
        write_much_for_hoarder(cx);
        Ok(())
    }

    fn disconnect(cx: &Context) -> Result<()> {
        spend(HOOK_TIME.get());
        write_down(
            cx,
            format!("bye {} {}", cx.caller().0[0], cx.is_online(cx.caller())),
        );
        assert!(cx.caller().0[0] != 14, "as asked");
        write_much_for_hoarder(cx);
        Ok(())
    }

    fn migrate(_: &Context) -> Result<()> {
        spend(HOOK_TIME.get());
        Ok(())
    }

    module! {
        tables: [Note],
        calls: [Say, Work, WorkForever, Remind, Tick, BeStarved, Kick],
        migrate: migrate,
        connect: connect,
        disconnect: disconnect,
    }
}

/// Adds an indexed column, which rewrites the table.
pub mod second {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Note {
        #[key]
        pub id: u64,
        pub text: String,
        #[default(7)]
        #[index]
        pub stars: u8,
    }

    #[call]
    pub fn say(cx: &Context, text: String) -> Result<String> {
        cx.insert(&Note {
            id: cx.next_id::<Note>(),
            text,
            stars: 1,
        });
        Ok("second".into())
    }

    fn migrate(cx: &Context) -> Result<()> {
        ensure!(
            cx.get::<Note>(&1).is_none_or(|note| note.text != "veto"),
            "vetoed"
        );
        say(cx, "migrated".into()).map(drop)
    }

    module! { tables: [Note], calls: [Say], migrate: migrate }
}

/// Drops the table.
pub mod third {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Other {
        #[key]
        pub id: u64,
    }

    module! { tables: [Other], calls: [] }
}
