//! Edits a game at random, with no care for shipped clients, but never lies about what it has done.

use super::game::{Part, Shape, name};
use fastrand::Rng;
use std::collections::BTreeMap;
use worldkeep_schema::statements;

#[derive(Default)]
pub struct Author {
    /// By its parent's identity, each version of a part that was published.
    published: BTreeMap<u32, Vec<Part>>,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Edit {
    Add,
    Rename,
    Drop,
    Reorder,
    RemoveWas,
    NameFields,
    /// An array becomes a tuple, or that becomes the array again.
    Reshape,
    RollBack,
    /// This one and those below may be refused.
    BringBack,
    AddUnderUsedName,
    RenameToUsedName,
    ChangeTuple,
    ChangeText,
}

impl Author {
    pub fn remember(&mut self, parent: &Part) {
        for part in &parent.parts {
            let versions = self.published.entry(parent.identity).or_default();
            if !versions.contains(part) {
                versions.push(part.clone());
            }
            self.remember(part);
        }
    }

    pub fn versions(&self, parent: &Part) -> &[Part] {
        (self.published.get(&parent.identity)).map_or(&[], Vec::as_slice)
    }

    /// Every `same:` and `renamed:` that is true.
    pub fn statements(&self, parent: &Part, prefix: &str, all: &mut Vec<String>) {
        for part in &parent.parts {
            let mut earlier = self.versions(parent).iter();
            if earlier.all(|it| it.name != part.name || it.identity == part.identity) {
                all.push(format!("{prefix}{}", part.name));
            }
            let own = self
                .versions(parent)
                .iter()
                .filter(|it| it.identity == part.identity);
            let path = format!("{prefix}{}", part.name).replace("same:", "");
            all.extend(own.map(|it| statements::renamed(&path, &it.name)));
            let elements: &[&str] = match part.shape {
                Shape::Array => &["0."],
                Shape::Pair => &["0.", "1."],
                _ => &[""],
            };
            for element in elements {
                let path = format!("{prefix}{}.{element}", part.name);
                all.extend(
                    path.strip_suffix('.')
                        .filter(|_| !element.is_empty())
                        .map(String::from),
                );
                self.statements(part, &path, all);
            }
        }
    }

    /// The first ones that have never been used in this parent.
    fn new_names(&self, parent: &Part) -> impl Iterator<Item = String> + use<> {
        let used = Vec::from_iter(self.versions(parent).iter().map(|it| it.name.clone()));
        (0..).map(name).filter(move |it| !used.contains(it))
    }

    pub fn edit(&self, parent: &mut Part, is_root: bool, rng: &mut Rng) -> Edit {
        let at = rng.usize(..parent.parts.len());
        if !parent.parts[at].parts.is_empty() && rng.u8(..4) > u8::from(!is_root) {
            return self.edit(&mut parent.parts[at], false, rng);
        }
        let mut new_names = self.new_names(parent);
        match parent.shape {
            Shape::Tuple | Shape::Slots => return edit_tuple(parent, at, new_names, rng),
            Shape::Array | Shape::Pair if rng.u8(..3) == 0 => {
                let is_array = parent.shape == Shape::Array;
                parent.shape = if is_array { Shape::Pair } else { Shape::Array };
                return Edit::Reshape;
            }
            _ => {}
        }
        let new_name = new_names.next().unwrap();
        let mut added = match is_root {
            true => Part::with_shape(Shape::Struct, rng, 2),
            false => Part::random(rng, 1),
        };
        added.name.clone_from(&new_name);
        let earlier = rng.choice(self.versions(parent)).unwrap();
        let is_free = parent.parts.iter().all(|it| it.name != earlier.name);
        let is_dropped = parent.part(earlier.identity).is_none();
        let is_needed =
            parent.parts.len() == 1 || parent.shape == Shape::Enum(parent.parts[at].identity);
        let is_free = is_free && earlier.name.starts_with('n');
        let part = &mut parent.parts[at];
        match rng.u8(..14) {
            0..3 if is_free && is_dropped => {
                parent.parts.insert(at, earlier.clone());
                Edit::BringBack
            }
            0..5 if is_free => {
                if rng.bool() {
                    added = earlier.clone();
                    change_meaning(&mut added, rng);
                }
                (added.name, added.was) = (earlier.name.clone(), None);
                parent.parts.push(added);
                Edit::AddUnderUsedName
            }
            5 if is_free => {
                part.was = Some(std::mem::replace(&mut part.name, earlier.name.clone()));
                Edit::RenameToUsedName
            }
            0 => {
                part.was = Some(std::mem::replace(&mut part.name, new_name));
                added.name = part.was.clone().unwrap();
                parent.parts.push(added);
                Edit::AddUnderUsedName
            }
            1 | 6 | 7 if !is_needed => {
                parent.parts.remove(at);
                Edit::Drop
            }
            2 | 8 | 9 if part.was.take().is_some() => Edit::RemoveWas,
            2 | 3 | 8 | 10 => {
                part.was = Some(std::mem::replace(&mut part.name, new_name));
                Edit::Rename
            }
            11 if part.shape == Shape::Text => {
                part.shape = Shape::Bytes;
                Edit::ChangeText
            }
            12 => {
                rng.shuffle(&mut parent.parts);
                Edit::Reorder
            }
            _ => {
                parent.parts.push(added);
                Edit::Add
            }
        }
    }
}

fn change_meaning(part: &mut Part, rng: &mut Rng) {
    part.identity = rng.u32(..u32::MAX / 2);
    (part.parts.iter_mut()).for_each(|it| change_meaning(it, rng));
    if let Shape::Enum(stored) = &mut part.shape {
        *stored = part.parts[0].identity;
    }
}

fn edit_tuple(
    tuple: &mut Part,
    at: usize,
    new_names: impl Iterator<Item = String>,
    rng: &mut Rng,
) -> Edit {
    // No world could see the elements of an array change places.
    let are_elements = tuple.parts.iter().all(|it| it.shape == Shape::Slot);
    match rng.u8(..5) {
        0 | 1 if are_elements => {
            let is_array = tuple.shape == Shape::Slots;
            tuple.shape = if is_array { Shape::Tuple } else { Shape::Slots };
            return Edit::Reshape;
        }
        0 => tuple.parts.insert(at, Part::random(rng, 0)),
        1 => drop(tuple.parts.remove(at)),
        2 if !are_elements => tuple.parts.rotate_left(1),
        3 if !are_elements => {
            (tuple.parts.iter_mut()).for_each(|it| it.wrapper = rng.u32(..));
            rng.shuffle(&mut tuple.parts);
        }
        _ => {
            tuple.shape = Shape::Struct;
            for (part, name) in tuple.parts.iter_mut().zip(new_names) {
                part.was = Some(std::mem::replace(&mut part.name, name));
            }
            rng.shuffle(&mut tuple.parts);
            return Edit::NameFields;
        }
    }
    tuple.number_a_tuple();
    Edit::ChangeTuple
}
