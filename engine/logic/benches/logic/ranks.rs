//! What a leaderboard costs in WebAssembly, with few scores and with many.

use crate::calls::{Host, probe_modules};
use crate::report;
use probe::{Score, SetScores, Standing};
use worldkeep_logic::{Compiler, WasmCompiler};
use worldkeep_schema::{CallId, Codec, Row};
use worldkeep_state::{Cause, Undo};

const CALLS: usize = 200_000;

pub fn run() {
    let (module, compiler) = (probe_modules().1, WasmCompiler::new().unwrap());
    for players in [10_000, 10_000_000] {
        let mut host = Host::new("wasm", compiler.compile(&module).unwrap());
        let table = host.world.schema().table_named(Score::TABLE).unwrap().id;
        let score = |player| Score {
            board: 0,
            points: fastrand::i32(0..1_000_000),
            player,
        };
        for row in (0..players).map(score) {
            let mut undo = Undo::default();
            let mut transaction = host.world.begin(&mut undo);
            transaction.insert(table, &row.to_bytes()).unwrap();
            transaction.commit(&Cause::Timer(CallId(0)), &mut Vec::new());
        }
        let anyone = || (0..CALLS).map(|_| fastrand::u32(..players));
        let asks = Vec::from_iter(anyone().map(|player| Standing { board: 0, player }));
        let changes = anyone().map(|player| vec![score(player)]);
        let changes = Vec::from_iter(changes.map(|scores| SetScores { scores }));
        for (name, took) in [
            ("count_rank_and_row", host.time(&asks)),
            ("new_score", host.time(&changes)),
        ] {
            let nanoseconds = took.as_secs_f64() * 1e9 / CALLS as f64;
            report(&format!("ranks/{name}/{players}"), nanoseconds, "ns");
        }
    }
}
