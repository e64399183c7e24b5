//! Refuses a type that plainly contains itself, since a schema cannot describe one.

use syn::{Data, DeriveInput, Error, GenericArgument, Ident, PathArguments, Type};

pub fn check(input: &DeriveInput) -> syn::Result<()> {
    let fields: Vec<_> = match &input.data {
        Data::Struct(data) => data.fields.iter().collect(),
        Data::Enum(data) => data.variants.iter().flat_map(|it| &it.fields).collect(),
        Data::Union(_) => Vec::new(),
    };
    let name = &input.ident;
    match fields.iter().find(|field| holds(&field.ty, name)) {
        Some(field) => Err(Error::new_spanned(
            &field.ty,
            format!(
                "`{name}` may not contain itself: keep the inner values as rows, and hold their keys"
            ),
        )),
        None => Ok(()),
    }
}

/// Looks only into the standard containers: a game's own `Id<Hero>` need hold no `Hero`.
fn holds(ty: &Type, name: &Ident) -> bool {
    let path = match ty {
        Type::Group(inner) => return holds(&inner.elem, name),
        Type::Tuple(tuple) => return tuple.elems.iter().any(|element| holds(element, name)),
        Type::Path(path) if path.qself.is_none() && path.path.segments.len() == 1 => &path.path,
        _ => return false,
    };
    let (outer, arguments) = (&path.segments[0].ident, &path.segments[0].arguments);
    match arguments {
        PathArguments::AngleBracketed(list)
            if ["Vec", "Option", "Box"].iter().any(|it| outer == it) =>
        {
            (list.args.iter())
                .any(|it| matches!(it, GenericArgument::Type(inner) if holds(inner, name)))
        }
        _ => outer == name || outer == "Self",
    }
}

#[cfg(test)]
mod tests {
    use syn::{DeriveInput, parse_quote};

    fn refusal(input: DeriveInput) -> Option<String> {
        let expanded = crate::derive::typed::expand(&input, &parse_quote!(schema));
        expanded.err().map(|error| error.to_string())
    }

    #[test]
    fn a_type_that_contains_itself_is_refused_by_name() {
        for input in [
            parse_quote!(
                struct Pouch {
                    kind: u32,
                    inside: Vec<Pouch>,
                }
            ),
            parse_quote!(
                struct Pouch(Option<Vec<(u8, Self)>>);
            ),
            parse_quote!(
                enum Pouch {
                    Empty,
                    Full { inside: Box<Pouch> },
                }
            ),
        ] {
            assert!(
                refusal(input)
                    .unwrap()
                    .starts_with("`Pouch` may not contain itself")
            );
        }
    }

    #[test]
    fn a_type_may_mention_its_own_name() {
        let input = parse_quote!(
            struct Hero {
                id: Id<Hero>,
                before: Vec<old::Hero>,
            }
        );
        assert_eq!(refusal(input), None);
    }
}
