//! Each test is expected to fail, as docs/known-issues.md says.

use crate::backtraces::with_section;
use crate::rig::PROBE;
use worldkeep_logic::WasmCompiler;
use worldkeep_module::abi::names::NO_STATICS;

/// On one thread, a publish's time goes by the code that it must compile.
#[test]
#[should_panic(expected = "statics multiply the code")]
fn statics_add_little_to_the_code_that_a_publish_compiles() {
    let compiler = WasmCompiler::new().unwrap();
    let [with, without] = [&PROBE, &with_section(&PROBE, NO_STATICS, &[])]
        .map(|module| compiler.machine_code(module).unwrap().len());
    assert!(
        with < without + without / 4,
        "statics multiply the code: {with} bytes against {without}"
    );
}
