//! The tutorial's code is this crate's, file for file.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

#[test]
fn the_tutorial_shows_every_file_as_it_is_and_no_other_code() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let read = |path: &Path| fs::read_to_string(path).unwrap().replace("\r\n", "\n");
    let sources = fs::read_dir(root.join("src")).unwrap();
    let paths = sources.map(|entry| entry.unwrap().path());
    let files: BTreeSet<String> = paths
        .chain([root.join("bot.ts")])
        .map(|path| read(&path))
        .collect();

    let tutorial = read(&root.join("../../docs/guide/tutorial.md"));
    let blocks: BTreeSet<String> = (tutorial.split("```"))
        .filter_map(|block| block.strip_prefix("rust\n").or(block.strip_prefix("ts\n")))
        .map(String::from)
        .collect();
    let differing: Vec<_> = files.symmetric_difference(&blocks).collect();
    assert!(
        differing.is_empty(),
        "in only one of the two: {differing:#?}"
    );
}
