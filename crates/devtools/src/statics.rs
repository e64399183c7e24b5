//! Marks a module in which the game has no statics that can change.
//!
//! A node must be able to undo what a call writes to statics, which slows the module's code. Only the
//! linker knows whose each piece of writable data is, so the build tells the node when it need not.

/// As `worldkeep_module::abi::names::NO_STATICS`.
const NO_STATICS: &str = "worldkeep_no_statics";
/// Theirs hold the allocator, the panic hook and buffers, and nothing of the game's.
const HARMLESS: [&str; 5] = [
    "std::",
    "core::",
    "alloc::",
    "dlmalloc::",
    "worldkeep_module::guest::",
];

pub(crate) fn mark_if_none(module: &mut Vec<u8>, link_map: &str) {
    if has_none(link_map) {
        // A custom section that holds only its name.
        let length = NO_STATICS.len() as u8;
        module.extend([0, length + 1, length]);
        module.extend(NO_STATICS.bytes());
    }
}

/// A map that is not understood gives `false`, which costs only speed.
fn has_none(link_map: &str) -> bool {
    let lines = link_map.lines().skip_while(|line| !line.ends_with(" DATA"));
    // Each piece is listed as `ADDRESS OFFSET SIZE FILE:(.SECTION.SYMBOL)`, until addresses end.
    let lines = (lines.skip(1)).take_while(|line| !line.trim_start().starts_with('-'));
    let pieces = lines.filter_map(|line| Some(line.strip_suffix(')')?.rsplit_once(":(")?.1));
    let mut writable = (pieces.filter(|piece| !piece.starts_with(".rodata"))).peekable();
    writable.peek().is_some()
        && writable.all(|piece| {
            let symbol = piece.splitn(3, '.').nth(2).unwrap_or_default();
            let path = format!("{:#}", rustc_demangle::demangle(symbol));
            // In `<std::Type as game::Trait>::method::STATIC`, the static is the game's.
            let path = path.trim_start_matches('<');
            HARMLESS.iter().any(|owner| path.starts_with(owner)) && !path.contains(" as ")
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_module_whose_writable_data_is_all_known_is_marked() {
        assert_eq!(NO_STATICS, worldkeep_module::abi::names::NO_STATICS);
        let with = |piece: &str| {
            has_none(&format!(
                "  - 429c 431 DATA\n\
                 100038 42de 1e3   <internal>:(.rodata)\n\
                 100454 0 1c4   a.o:(.bss._RNvNtNtNtCsebHcaeoSrxy_3std3sys5alloc4wasm8DLMALLOC)\n\
                 100618 0 4   a.o:({piece})\n\
                 - 46cd aff CUSTOM(name)"
            ))
        };
        assert!(with(".bss._RNvNtCsebHcaeoSrxy_3std9panicking4HOOK.0"));
        assert!(with(".rodata._ZN4game5TABLE17hd7f04c580284c167E"));
        assert!(!with(".bss._ZN4game5COUNT17hd7f04c580284c167E"));
        assert!(!with(".data._ZN4game3std5COUNT17hd7f04c580284c167E.0"));
        assert!(!with(".data.COUNT"));
        assert!(!with("own_section"));
        assert!(!has_none(""));
    }
}
