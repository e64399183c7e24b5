//! `UPDATE_BINDINGS=1` rewrites the header. `../test` tries the library itself, from C and C++.

#[test]
fn the_header_is_that_of_the_library() {
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(root.join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_config(config);
    let (path, mut header) = (root.join("include/worldkeep.h"), Vec::new());
    (builder
        .with_src(root.join("src/lib.rs"))
        .generate()
        .unwrap())
    .write(&mut header);
    if std::env::var_os("UPDATE_BINDINGS").is_some() {
        std::fs::write(&path, &header).unwrap();
    }
    let committed = std::fs::read_to_string(path).unwrap().replace('\r', "");
    assert_eq!(committed, String::from_utf8(header).unwrap());
}
