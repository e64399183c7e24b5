//! Three releases of a game with one call, whose name and types a seed decides.

use fastrand::Rng;
use serde_json::{Value as Json, json};
use std::cell::RefCell;
use worldkeep_module::Module;
use worldkeep_schema::{Codec, DecodeError, Field, Reader, Type, Typed, Value};

pub const RELEASES: usize = 3;
const ORDER: usize = 0;
const VALUE: usize = 1;
const ERROR: usize = 2;
const RENAMED: &str = "_renamed_in_";

thread_local! {
    /// The modules are compiled, so this is how they learn their types and what to return.
    static GAME: RefCell<Option<Game>> = const { RefCell::new(None) };
    pub static RUNS: RefCell<Vec<Run>> = const { RefCell::new(Vec::new()) };
}

/// What the logic was given.
#[derive(Debug)]
pub struct Run {
    pub release: usize,
    pub order: Vec<u8>,
}

#[derive(Clone, Debug)]
pub struct Game {
    pub releases: Vec<Release>,
    pub rejects: bool,
    /// The last module lacks the call, so its schema no longer tells in which versions that may have run.
    pub drops_call: bool,
}

#[derive(Clone, Debug)]
pub struct Release {
    is_renamed: bool,
    /// Of the call's only parameter, its value and its error.
    types: [Type; 3],
    /// What a client of this release gives, and what its module returns.
    pub order: Vec<u8>,
    pub result: Vec<u8>,
}

impl Game {
    /// Also makes it the game of the modules.
    pub fn install(seed: u64) -> Game {
        let random = &mut Rng::with_seed(seed);
        let (rejects, renamed_from) = (seed % 4 == 3, random.usize(1..2 * RELEASES));
        let renames_twice = seed % 3 == 2;
        let mut types = [(); 3].map(|()| any_struct(random, 1));
        if seed % 8 == 7 {
            let variants = ["a", "b"].map(|name| Field::new(name, any_struct(random, 0)));
            types[ERROR] = Type::enumeration("Refusal", variants.into());
        }
        let drops_fields = seed % 24 >= 16;
        if drops_fields {
            (types.iter_mut()).for_each(|ty| make_droppable(random, ty));
        }
        let releases = (0..RELEASES).map(|release| {
            if release > 0 && drops_fields {
                (types.iter_mut()).for_each(|ty| drop_fields(random, ty));
            }
            if release > 0 {
                (types.iter_mut()).for_each(|ty| change(random, ty, release, renames_twice));
            }
            Release {
                is_renamed: release >= renamed_from,
                order: any_value(random, &types[ORDER], true),
                result: any_value(random, &types[VALUE + usize::from(rejects)], false),
                types: types.clone(),
            }
        });
        let releases = releases.collect();
        let game = Game {
            releases,
            rejects,
            drops_call: seed % 5 == 1,
        };
        GAME.set(Some(game.clone()));
        game
    }

    pub fn module(&self, release: usize) -> &'static Module {
        match (release, self.releases[release].is_renamed) {
            (0, _) => &first::MODULE,
            (1, false) => &second::MODULE,
            (1, true) => &second_renamed::MODULE,
            _ if self.drops_call => &without_call::MODULE,
            (_, false) => &third::MODULE,
            (_, true) => &third_renamed::MODULE,
        }
    }

    pub fn order_type(&self, release: usize) -> Type {
        self.with_first_names(release, ORDER)
    }

    pub fn result_type(&self, release: usize) -> Type {
        self.with_first_names(release, VALUE + usize::from(self.rejects))
    }

    /// The value's type and the error's.
    pub fn both_result_types(&self, release: usize) -> [Type; 2] {
        [VALUE, ERROR].map(|which| self.with_first_names(release, which))
    }

    /// So what is expected does not depend on how an SDK follows a rename.
    fn with_first_names(&self, release: usize, which: usize) -> Type {
        let mut ty = self.releases[release].types[which].clone();
        ty.change_fields(|field| {
            (field.name, field.was) = (first_name(&field.name).into(), None);
        });
        ty
    }

    /// Whether the client cannot tell which of its call's fields is which of the world's.
    pub fn call_cannot_meet(&self, clients: usize, worlds: usize) -> bool {
        [ORDER, VALUE, ERROR]
            .iter()
            .any(|&it| self.cannot_meet(it, clients, worlds))
    }

    /// Whether the world has stopped listing an earlier release's version of the call.
    pub fn has_forgotten(&self, earlier: usize, worlds: usize) -> bool {
        self.drops_call && worlds == RELEASES - 1 || self.call_cannot_meet(earlier, worlds)
    }

    pub fn result_cannot_meet(&self, clients: usize, worlds: usize) -> bool {
        self.cannot_meet(VALUE + usize::from(self.rejects), clients, worlds)
    }

    fn cannot_meet(&self, which: usize, clients: usize, worlds: usize) -> bool {
        let [own, other] = [clients, worlds].map(|it| &self.releases[it].types[which]);
        has_untied_names(own, other, clients > worlds)
    }

    pub fn name(&self, release: usize) -> &'static str {
        ["deal", "trade"][usize::from(self.releases[release].is_renamed)]
    }

    /// An adapter's option `described`.
    pub fn bindings(&self, release: usize) -> Json {
        let Release {
            is_renamed, types, ..
        } = &self.releases[release];
        let arguments = Type::structure("", vec![Field::new("order", types[ORDER].clone())]);
        let [arguments, value, error] =
            [&arguments, &types[VALUE], &types[ERROR]].map(|ty| hex::encode(ty.to_bytes()));
        json!({
            "name": self.name(release),
            "was": is_renamed.then_some("deal"),
            "arguments": arguments, "value": value, "error": error,
        })
    }
}

fn any_type(random: &mut Rng, depth: u32) -> Type {
    use Type::*;
    match random.u32(..if depth == 0 { 5 } else { 8 }) {
        5 => any_struct(random, depth - 1),
        6 => List(any_struct(random, depth - 1).into()),
        7 => Option(any_struct(random, depth - 1).into()),
        number => [U8, U16, U32, F32, F32][number as usize].clone(),
    }
}

fn any_struct(random: &mut Rng, depth: u32) -> Type {
    let name = format!("Part{}", random.u32(..));
    let fields = ["a", "b"].map(|name| {
        let ty = any_type(random, depth);
        Field {
            default: (ty.is_integer() && random.bool()).then(|| vec![0]),
            ..Field::new(name, ty)
        }
    });
    Type::structure(name, fields.into())
}

fn first_name(name: &str) -> &str {
    name.split_once(RENAMED).map_or(name, |(first, _)| first)
}

/// Whether a field has two names that no `was` ties together, or looks so to a client that is ahead.
fn has_untied_names(clients: &Type, worlds: &Type, is_ahead: bool) -> bool {
    let (own, others) = match (clients, worlds) {
        (Type::Option(own), Type::Option(other)) | (Type::List(own), Type::List(other)) => {
            return has_untied_names(own, other, is_ahead);
        }
        (Type::Struct(own), Type::Struct(other)) | (Type::Enum(own), Type::Enum(other)) => {
            (&own.fields, &other.fields)
        }
        _ => return false,
    };
    let is_same = |one: &Field, other: &Field| first_name(&one.name) == first_name(&other.name);
    let lacks_one = (others.iter()).any(|other| !own.iter().any(|it| is_same(it, other)));
    own.iter()
        .any(|field| match others.iter().find(|it| is_same(it, field)) {
            Some(other) => {
                !field.answers_to(&other.name) && !other.answers_to(&field.name)
                    || has_untied_names(&field.ty, &other.ty, is_ahead)
            }
            None => is_ahead && field.was.is_some() && lacks_one,
        })
}

fn for_each_struct(ty: &mut Type, change: &mut impl FnMut(&mut Vec<Field>)) {
    match ty {
        Type::Option(inner) | Type::List(inner) => for_each_struct(inner, change),
        Type::Enum(inner) => {
            (inner.fields.iter_mut()).for_each(|it| for_each_struct(&mut it.ty, change))
        }
        Type::Struct(inner) => {
            (inner.fields.iter_mut()).for_each(|it| for_each_struct(&mut it.ty, change));
            change(&mut inner.fields);
        }
        _ => {}
    }
}

/// Gives each struct a field with a default, which may have been renamed before the world was founded.
fn make_droppable(random: &mut Rng, ty: &mut Type) {
    for_each_struct(ty, &mut |fields| {
        fields.push(Field {
            default: Some(vec![0]),
            was: random.bool().then(|| "unpublished".into()),
            ..Field::new("c", Type::U32)
        });
    });
}

/// Only those whose loss needs no consent: they have defaults, and no publish has renamed them.
fn drop_fields(random: &mut Rng, ty: &mut Type) {
    for_each_struct(ty, &mut |fields| {
        let may_go = |it: &Field| it.default.is_some() && !it.name.contains(RENAMED);
        if let Some(at) = fields.iter().rposition(may_go)
            && random.bool()
        {
            fields.remove(at);
        }
    });
}

/// Adds, renames, reorders, widens and changes defaults, none of which needs consent.
fn change(random: &mut Rng, ty: &mut Type, release: usize, renames_twice: bool) {
    match ty {
        Type::Option(inner) | Type::List(inner) => change(random, inner, release, renames_twice),
        Type::Enum(inner) => change(random, &mut inner.fields[0].ty, release, renames_twice),
        Type::Struct(inner) => {
            let fields = &mut inner.fields;
            for field in &mut *fields {
                change(random, &mut field.ty, release, renames_twice);
                if field.default.is_some() && random.bool() {
                    field.default = Some(vec![release as u8]);
                }
            }
            let is_renamed_again = renames_twice && fields[0].was.is_some();
            match random.u8(..4) {
                choice if is_renamed_again || choice == 0 && fields[0].was.is_none() => {
                    let name = format!("{}{RENAMED}{release}", first_name(&fields[0].name));
                    fields[0].was = Some(std::mem::replace(&mut fields[0].name, name));
                }
                1 => fields.push(Field {
                    default: Some(vec![0]),
                    ..Field::new(format!("added_in_{release}"), Type::U32)
                }),
                2 => fields.reverse(),
                _ => {}
            }
        }
        _ if random.u8(..3) > 0 => {}
        Type::U8 | Type::U16 => *ty = Type::U32,
        Type::U32 => *ty = Type::U64,
        Type::F32 => *ty = Type::F64,
        _ => {}
    }
}

/// Its numbers often fit no narrower type. Those of an order do so more often, or few calls would run.
fn any_value(random: &mut Rng, ty: &Type, is_order: bool) -> Vec<u8> {
    let is_wide = random.u8(..if is_order { 6 } else { 2 }) == 0;
    let number = match ty {
        Type::Option(inner) | Type::List(inner) => {
            return [vec![1], any_value(random, inner, is_order)].concat();
        }
        Type::Enum(inner) => {
            let at = random.usize(..inner.fields.len());
            let payload = any_value(random, &inner.fields[at].ty, is_order);
            return [vec![at as u8], payload].concat();
        }
        Type::Struct(inner) => {
            let part = |field: &Field| match &field.default {
                Some(default) if is_order && !is_wide => default.clone(),
                _ => any_value(random, &field.ty, is_order),
            };
            return inner.fields.iter().flat_map(part).collect();
        }
        Type::F32 | Type::F64 => Value::Float(16_777_217.5 + f64::from(random.u8(..))),
        Type::U32 if is_wide => Value::Unsigned(random.u64(1 << 16..1 << 32)),
        Type::U64 if is_wide => Value::Unsigned(random.u64(1 << 32..)),
        _ => Value::Unsigned(random.u64(1..256)),
    };
    let mut bytes = Vec::new();
    number.write(ty, &mut bytes).expect("it was made to fit");
    bytes
}

/// An encoded value of one of a release's three types.
#[derive(Clone, Debug, PartialEq)]
pub struct Part<const RELEASE: usize, const WHICH: usize>(Vec<u8>);

impl<const RELEASE: usize, const WHICH: usize> Typed for Part<RELEASE, WHICH> {
    fn ty() -> Type {
        with_game(|game| game.releases[RELEASE].types[WHICH].clone())
    }
}

impl<const RELEASE: usize, const WHICH: usize> Codec for Part<RELEASE, WHICH> {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(&self.0);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Part(reader.span(|it| Self::ty().skip(it))?.into()))
    }
}

fn with_game<T>(read: impl FnOnce(&Game) -> T) -> T {
    GAME.with_borrow(|game| read(game.as_ref().expect("a game is installed")))
}

fn run<const R: usize>(Part(order): Part<R, ORDER>) -> Result<Part<R, VALUE>, Part<R, ERROR>> {
    RUNS.with_borrow_mut(|runs| runs.push(Run { release: R, order }));
    match with_game(|game| (game.releases[R].result.clone(), game.rejects)) {
        (error, true) => Err(Part(error)),
        (value, false) => Ok(Part(value)),
    }
}

macro_rules! release {
    ($module:ident, $number:literal, #[$($mark:tt)*] $function:ident, $call:ident) => {
        mod $module {
            use super::{ERROR, ORDER, Part, VALUE, run};
            use worldkeep_module::prelude::*;

            #[$($mark)*]
            fn $function(
                _cx: &Context,
                order: Part<$number, ORDER>,
            ) -> Result<Part<$number, VALUE>, Part<$number, ERROR>> {
                run(order)
            }

            module! { tables: [], calls: [$call] }
        }
    };
}

release! { first, 0, #[call] deal, Deal }
release! { second, 1, #[call] deal, Deal }
release! { second_renamed, 1, #[call(was = "deal")] trade, Trade }
release! { third, 2, #[call] deal, Deal }
release! { third_renamed, 2, #[call(was = "deal")] trade, Trade }

mod without_call {
    worldkeep_module::module! { tables: [], calls: [] }
}
