//! Multiplies a predicate out into an `OR` of `AND`s.

use crate::error::{Result, too_large};
use crate::tree::{Atom, Predicate};

/// Over all the branches of a query and its subqueries. Each `OR` can double them.
pub(crate) const ATOMS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Conjunction<'a> {
    pub atoms: Vec<&'a Atom>,
    /// The sources that must have a row, one bit each.
    pub joined: u32,
}

/// An empty conjunction counts as one atom.
pub(crate) fn size(conjunctions: &[Conjunction]) -> usize {
    conjunctions.iter().map(|c| c.atoms.len().max(1)).sum()
}

/// Adds to `work` the conjunctions that it builds, also those that come to nothing.
pub(crate) fn multiply_out<'p>(
    predicate: &'p Predicate,
    atoms_max: usize,
    work: &mut usize,
) -> Result<Vec<Conjunction<'p>>> {
    let check = |atoms| match atoms <= atoms_max {
        true => Ok(()),
        false => Err(too_large(format!(
            "with its ORs multiplied out, the query has over {ATOMS_MAX} conditions"
        ))),
    };
    let mut result = vec![Conjunction::default()];
    match predicate {
        Predicate::Atom(atom) => result[0].atoms.push(atom),
        Predicate::Joined(source) => result[0].joined = 1 << source,
        Predicate::Any(parts) => {
            result.clear();
            for part in parts {
                result.extend(multiply_out(part, atoms_max, work)?);
                check(size(&result))?;
            }
        }
        Predicate::All(parts) => {
            for part in parts {
                let others = multiply_out(part, atoms_max, work)?;
                check(result.len() * others.len())?;
                let pairs = result
                    .iter()
                    .flat_map(|left| others.iter().map(|right| left.and(right)));
                result = pairs.collect();
                *work += result.len();
                check(size(&result))?;
            }
        }
    }
    check(size(&result))?;
    Ok(result)
}

impl<'a> Conjunction<'a> {
    fn and(&self, other: &Conjunction<'a>) -> Conjunction<'a> {
        Conjunction {
            atoms: [&self.atoms[..], &other.atoms].concat(),
            joined: self.joined | other.joined,
        }
    }
}
