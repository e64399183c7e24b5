//! A module of release 0.1.2 asks for `find` as for `filter`, and panics if it gets several rows.

use crate::rig::{Rig, WASM, assert_mentions, native};
use worldkeep_logic::{Compiler, Entry, Failure, Logic};
use worldkeep_module::abi::{Hook, Op};
use worldkeep_schema::Codec;
use worldkeep_state::Undo;

mod game {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Hero {
        #[key]
        pub id: u32,
        #[unique]
        pub rank: Option<u8>,
        pub story: Vec<u8>,
    }

    #[call]
    pub fn enlist(cx: &Context, id: u32) {
        let (rank, story) = (None, vec![0; 50_000]);
        cx.insert(&Hero { id, rank, story });
    }

    #[call(admin, deadline_ms = 1000)]
    pub fn muster(_: &Context) {}

    module! { tables: [Hero], calls: [Enlist, Muster] }
}

/// Each of its entries finds `None` 300 times, and then expects so many rows of a filter, if any.
fn stored_module(listed: Option<u32>) -> Box<dyn Logic> {
    const MISTYPED: &str = "the host sent a value of another type";
    let reply = (0u8, game::MODULE.describe()).to_bytes();
    let data: String = reply.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let (length, text_length) = (reply.len(), MISTYPED.len());
    let (filter, panic) = (Op::Filter as u32, Op::Panic as u32);
    let list = listed.map_or_else(String::new, |count| {
        format!("(if (i32.ne (call $count) (i32.const {count})) (then unreachable))")
    });
    let text = format!(
        r#"(module
            (import "worldkeep_v1" "request" (func $request (param i32 i32 i32 i32 i32 i32 i32) (result i64)))
            (memory (export "memory") 1)
            (data (i32.const 0) "{data}")
            (data (i32.const 30000) "{MISTYPED}")
            (func $ask (param i32 i32 i32) (result i64)
                (call $request (local.get 0) (i32.const 0) (i32.const 0) (local.get 1) (local.get 2) (i32.const 0) (i32.const 0)))
            (func $count (result i32)
                (i32.wrap_i64 (i64.shr_u (call $ask (i32.const {filter}) (i32.const 0) (i32.const 1)) (i64.const 32))))
            (func (export "worldkeep_v1_reserve") (param i32) (result i32) (i32.const 32768))
            (func (export "worldkeep_v1_enter") (param i32) (result i64) (local $finds i32)
                (if (i32.eqz (i32.load8_u (i32.const 32768))) (then (return (i64.const {length}))))
                (loop $again
                    (if (i32.ne (call $count) (i32.const 1))
                        (then (drop (call $ask (i32.const {panic}) (i32.const 30000) (i32.const {text_length})))))
                    (local.set $finds (i32.add (local.get $finds) (i32.const 1)))
                    (br_if $again (i32.lt_u (local.get $finds) (i32.const 300))))
                {list}
                (i64.const 1)))"#
    );
    WASM.compile(&wat::parse_str(text).unwrap()).unwrap()
}

fn with_heroes(count: u32) -> Rig {
    let mut rig = Rig::new(native(&game::MODULE));
    (0..count).for_each(|id| rig.call(game::Enlist { id }).unwrap());
    rig
}

#[test]
fn it_finds_none_any_number_of_times_in_a_hook_and_in_a_call() {
    let mut rig = with_heroes(3);
    rig.publish(stored_module(Some(3))).unwrap();
    rig.call(game::Muster {}).unwrap();
}

#[test]
fn it_finds_none_among_more_rows_than_a_filter_may_list() {
    let mut rig = with_heroes(100);
    rig.publish(stored_module(None)).unwrap();
    rig.call(game::Muster {}).unwrap();
    rig.publish(stored_module(Some(100))).unwrap();
    let failure = rig.attempt(game::Muster {}).unwrap_err();
    assert_mentions(&failure, "a scan returns more than 4 MiB");
}

/// As in the check of a second session. What the hooks have shown is kept until that ends, and no longer.
#[test]
fn entries_that_run_apart_do_not_make_each_other_start_again() {
    let mut rig = with_heroes(3);
    rig.publish(stored_module(Some(3))).unwrap();
    let (mut undo, mut reply) = (Undo::default(), Vec::new());
    let hooks = [Hook::Disconnect, Hook::Connect].map(Entry::Hook);
    let mut check = || {
        rig.logic.set_apart(true);
        let mut transaction = rig.world.begin(&mut undo);
        let result = hooks.into_iter().try_for_each(|entry| {
            (rig.logic).invoke(entry, &rig.context, &[], &mut transaction, &mut reply)
        });
        rig.logic.set_apart(false);
        result
    };
    let results = [check(), check(), check()];
    assert_eq!(
        results,
        [Err(Failure::Restart), Ok(()), Err(Failure::Restart)]
    );
}
