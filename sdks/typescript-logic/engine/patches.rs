//! Applies the files of `patches/`, whose README has their form.

use std::fs;

pub fn apply(file: &str, mut source: String) -> String {
    let files = fs::read_dir("patches").expect("Cargo runs this beside them");
    let mut paths = Vec::from_iter(files.map(|it| it.unwrap().path()));
    paths.retain(|it| it.extension().is_some_and(|it| it == "patch"));
    paths.sort();
    for path in paths {
        let patch = fs::read_to_string(&path).unwrap().replace("\r\n", "\n");
        let named = patch.split("\n=== in\n").nth(1);
        if named
            .and_then(|it| it.lines().next())
            .unwrap_or("quickjs.c")
            == file
            && let Err(text) = apply_one(&mut source, patch.trim_end())
        {
            panic!("{} no longer applies, at:\n{text}", path.display());
        }
    }
    source
}

fn apply_one<'a>(source: &mut String, patch: &'a str) -> Result<(), &'a str> {
    let (mut start, mut found) = (None, None);
    for section in patch.split("\n=== ").skip(1) {
        let (kind, text) = section.split_once('\n').ok_or(section)?;
        match kind {
            "after" => start = Some(only_place(source, text)?),
            "find" => {
                let at = match start.take() {
                    Some(start) => start + source[start..].find(text).ok_or(text)?,
                    None => only_place(source, text)?,
                };
                found = Some(at..at + text.len());
            }
            "put" => {
                let range = found.take().ok_or(text)?;
                let text = text.replace("$0", &source[range.clone()]);
                source.replace_range(range, &text);
            }
            "in" | "expect" | "tested in" => {}
            _ => return Err(section),
        }
    }
    Ok(())
}

fn only_place<'a>(source: &str, text: &'a str) -> Result<usize, &'a str> {
    match Vec::from_iter(source.match_indices(text))[..] {
        [(at, _)] => Ok(at),
        _ => Err(text),
    }
}
