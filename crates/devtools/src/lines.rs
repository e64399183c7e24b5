//! Replaces a module's debugging information with a map of the game's own lines, for backtraces.

use addr2line::gimli::{Dwarf, EndianSlice, LittleEndian, SectionId};
use std::borrow::Cow;
use std::collections::HashMap;
use std::error::Error;
use std::hash::Hash;
use std::path::{Path, PathBuf};
use wasm_encoder::{CustomSection, Module, RawSection};
use wasmparser::{FunctionBody, Operator, Parser, Payload, TypeRef};
use worldkeep_module::lines::{Frame, FrameId, LineMap, SECTION, Stretch};
use worldkeep_module::schema::Codec;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// Tells the game's files from those of libraries.
pub(crate) struct Sources {
    /// Files below this are named relative to it.
    pub root: PathBuf,
    /// Each package's directory, and whether it is the game's. One may lie inside another.
    pub packages: Vec<(PathBuf, bool)>,
}

impl Sources {
    fn own_name(&self, file: &str) -> Option<String> {
        let holders = self
            .packages
            .iter()
            .filter(|it| Path::new(file).starts_with(&it.0));
        let is_of_std = ["/rustc/", "/rust/deps/", "/rustlib/"]
            .iter()
            .any(|it| file.contains(it));
        let is_own = (holders.max_by_key(|it| &it.0)).map_or(!is_of_std, |it| it.1);
        let name = Path::new(file)
            .strip_prefix(&self.root)
            .unwrap_or(file.as_ref());
        is_own.then(|| name.display().to_string())
    }
}

pub(crate) fn with_line_map(module: &[u8], sources: &Sources) -> Result<Vec<u8>> {
    let (mut out, mut debug_sections) = (Module::new(), HashMap::new());
    let (mut code, mut imported, mut bodies) = (0..0, 0, Vec::new());
    for payload in Parser::new(0).parse_all(module) {
        let payload = payload?;
        let section = payload.as_section();
        match payload {
            Payload::CustomSection(it) if it.name().starts_with(".debug_") => {
                debug_sections.insert(it.name(), it.data());
                continue;
            }
            Payload::ImportSection(imports) => {
                let imports = imports.into_imports().flatten();
                imported = imports
                    .filter(|it| matches!(it.ty, TypeRef::Func(_)))
                    .count() as u32;
            }
            Payload::CodeSectionStart { range, .. } => code = range,
            Payload::CodeSectionEntry(body) => bodies.push(body),
            _ => {}
        }
        if let Some((id, range)) = section {
            out.section(&RawSection {
                id,
                data: &module[range],
            });
        }
    }
    let load = |id: SectionId| -> Result<_> {
        let data = debug_sections.get(id.name()).copied();
        Ok(EndianSlice::new(data.unwrap_or_default(), LittleEndian))
    };
    let mut mapper = Mapper {
        dwarf: addr2line::Context::from_dwarf(Dwarf::load(load)?)?,
        code_start: code.start,
        sources,
        files: HashMap::new(),
        names: HashMap::new(),
        frames: HashMap::new(),
    };
    let mut functions = Vec::new();
    for (number, body) in (imported..).zip(&bodies) {
        let stretches = mapper.stretches_of(body)?;
        functions.extend((!stretches.is_empty()).then_some((number, stretches)));
    }
    let map = LineMap {
        code_bytes: code.len() as u32,
        names: in_order(mapper.names),
        frames: in_order(mapper.frames),
        functions,
    };
    out.section(&CustomSection {
        name: SECTION.into(),
        data: map.to_bytes().into(),
    });
    Ok(out.finish())
}

struct Mapper<'a> {
    dwarf: addr2line::Context<EndianSlice<'a, LittleEndian>>,
    /// Its addresses count from here.
    code_start: usize,
    sources: &'a Sources,
    /// With the number of its name, if it is the game's.
    files: HashMap<String, Option<u32>>,
    names: HashMap<String, u32>,
    frames: HashMap<Frame, u32>,
}

impl Mapper<'_> {
    /// They are exact only where a backtrace can point: at calls, at aborts, and where the deadline is
    /// checked, which is as a function or a loop begins.
    fn stretches_of(&mut self, body: &FunctionBody<'_>) -> Result<Vec<Stretch>> {
        use Operator::{Block, Call, CallIndirect, End, Loop, Unreachable};
        let (mut stretches, body_start) = (Vec::<Stretch>::new(), body.range().start);
        let mut add = |offset: usize, frame| {
            if frame != stretches.last().map_or(0, |last| last.frame) {
                let start = (offset - body_start) as u32;
                stretches.push(Stretch { start, frame });
            }
        };
        // A beginning has no line of its own, and takes the first that follows.
        let mut beginning = Some(body_start);
        for operator in body.get_operators_reader()?.into_iter_with_offsets() {
            let (operator, offset) = operator?;
            let can_stop = matches!(operator, Call { .. } | CallIndirect { .. } | Unreachable);
            if let Loop { .. } = operator {
                beginning.get_or_insert(offset);
            } else if can_stop
                || (beginning.is_some() && !matches!(operator, Block { .. }))
                    && (matches!(operator, End) || self.has_line(offset)?)
            {
                add(beginning.take().unwrap_or(offset), self.frame_at(offset)?);
            }
        }
        Ok(stretches)
    }

    fn has_line(&self, offset: usize) -> Result<bool> {
        let location = self
            .dwarf
            .find_location((offset - self.code_start) as u64)?;
        Ok(location.is_some_and(|it| it.line.is_some()))
    }

    fn frame_at(&mut self, offset: usize) -> Result<FrameId> {
        let address = (offset - self.code_start) as u64;
        let (mut found, mut own) = (
            self.dwarf.find_frames(address).skip_all_loads()?,
            Vec::new(),
        );
        while let Some(frame) = found.next()? {
            let (file, line) = frame.location.map_or((None, None), |it| (it.file, it.line));
            let Some((function, file)) = frame.function.zip(file) else {
                continue;
            };
            let file = self
                .files
                .entry(file.into())
                .or_insert_with(|| Some(number_of(self.sources.own_name(file)?, &mut self.names)));
            if let Some(file) = *file
                && let Some(function) = own_function(function.raw_name()?)
            {
                own.push((
                    number_of(function, &mut self.names),
                    file,
                    line.unwrap_or(0),
                ));
            }
        }
        Ok(own.into_iter().rfold(0, |caller, (function, file, line)| {
            1 + number_of(
                Frame {
                    function,
                    file,
                    line,
                    caller,
                },
                &mut self.frames,
            )
        }))
    }
}

/// Leaves out what the SDK's macros write into the game's files, and the types of a generic function.
fn own_function(symbol: Cow<'_, str>) -> Option<String> {
    let mut name = format!("{:#}", rustc_demangle::demangle(&symbol));
    if name.ends_with("worldkeep_run") || name.starts_with("worldkeep_v1_") {
        return None;
    }
    name.truncate(name.find('<').filter(|&at| at > 0).unwrap_or(name.len()));
    Some(name)
}

fn number_of<T: Eq + Hash>(item: T, numbers: &mut HashMap<T, u32>) -> u32 {
    let next = numbers.len() as u32;
    *numbers.entry(item).or_insert(next)
}

fn in_order<T>(numbers: HashMap<T, u32>) -> Vec<T> {
    let mut items = Vec::from_iter(numbers);
    items.sort_unstable_by_key(|&(_, number)| number);
    items.into_iter().map(|(item, _)| item).collect()
}
