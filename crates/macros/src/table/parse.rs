//! Reads a table's attributes, removes them from the struct, and checks what can be checked.

use super::Kind;
use crate::derive::versions::spell;
use crate::take_attributes::{default_value, take, take_one};
use heck::ToSnakeCase;
use proc_macro2::TokenStream as Tokens;
use syn::ext::IdentExt;
use syn::parse::Parser;
use syn::punctuated::Punctuated;
use syn::{Attribute, Error, Expr, Fields, Ident, ItemStruct, LitStr, Meta, Token, Type};

pub struct Table {
    pub name: String,
    pub was: Option<LitStr>,
    pub audience: Audience,
    pub columns: Vec<Column>,
    pub indexes: Vec<Index>,
}

pub enum Audience {
    Private,
    Public,
    Rule(Expr),
}

pub struct Column {
    pub ident: Ident,
    pub ty: Type,
    pub is_key: bool,
    pub was: Option<LitStr>,
    pub default: Option<Expr>,
}

pub struct Index {
    pub name: Ident,
    pub columns: Vec<u16>,
    pub ordered: bool,
    pub unique: bool,
    /// For a grid, how many of its last columns are axes, and the size of a cell.
    pub grid: Option<(u8, Expr)>,
}

impl Table {
    pub fn take_from(item: &mut ItemStruct, kind: Kind, options: Tokens) -> syn::Result<Table> {
        if !matches!(item.fields, Fields::Named(_)) || !item.generics.params.is_empty() {
            let message = "a table is a struct with named fields and no type parameters";
            return Err(Error::new_spanned(&item.ident, message));
        }
        let mut table = Table {
            name: item.ident.unraw().to_string().to_snake_case(),
            was: None,
            audience: Audience::Private,
            columns: Vec::new(),
            indexes: Vec::new(),
        };
        table.read_options(options)?;
        for field in &mut item.fields {
            table.add_column(field)?;
        }
        for attribute in take(&mut item.attrs, &["index", "unique"]) {
            table.add_index(&attribute, None)?;
        }
        if let Some(attribute) = take_one(&mut item.attrs, "grid")? {
            table.add_grid(&attribute)?;
        }
        table.check_key(kind, &item.ident)?;
        Ok(table)
    }

    pub fn columns_of<'a>(&'a self, index: &'a Index) -> impl Iterator<Item = &'a Column> {
        (index.columns.iter()).map(|&column| &self.columns[usize::from(column)])
    }

    fn read_options(&mut self, options: Tokens) -> syn::Result<()> {
        let parser = syn::meta::parser(|meta| {
            let option = meta.path.require_ident()?.to_string();
            match (option.as_str(), &self.audience) {
                ("name", _) => self.name = meta.value()?.parse::<LitStr>()?.value(),
                ("was", _) if self.was.is_some() => return Err(meta.error("`was` is given twice")),
                ("was", _) => self.was = Some(meta.value()?.parse()?),
                ("public", Audience::Private) => self.audience = Audience::Public,
                ("rule", Audience::Private) => {
                    self.audience = Audience::Rule(meta.value()?.parse()?)
                }
                ("public" | "rule", _) => {
                    return Err(meta.error("choose one of `public` and `rule`"));
                }
                _ => return Err(meta.error("expected `public`, `rule`, `name` or `was`")),
            }
            Ok(())
        });
        parser.parse2(options)
    }

    fn add_column(&mut self, field: &mut syn::Field) -> syn::Result<()> {
        let ident = field.ident.clone().expect("the fields are named");
        if self.columns.iter().any(|column| column.ident == ident) {
            let message = "a column is declared once; put #[cfg] on an alias of its type instead";
            return Err(Error::new_spanned(ident, message));
        }
        let was = take_one(&mut field.attrs, "was")?;
        let default = take_one(&mut field.attrs, "default")?;
        let column = Column {
            ident: ident.clone(),
            ty: field.ty.clone(),
            // Left in place for the `Row` derive.
            is_key: field.attrs.iter().any(|a| a.path().is_ident("key")),
            was: was.map(|attribute| attribute.parse_args()).transpose()?,
            default: default.as_ref().map(default_value).transpose()?,
        };
        (field.attrs).extend(spell(column.default.as_ref(), column.was.as_ref()));
        self.columns.push(column);
        for attribute in take(&mut field.attrs, &["index", "unique"]) {
            self.add_index(&attribute, Some(&ident))?;
        }
        Ok(())
    }

    /// Reads `#[index(ordered)]` on a `column`, or `#[index(name = (a, b), ordered)]` on the struct.
    fn add_index(&mut self, attribute: &Attribute, column: Option<&Ident>) -> syn::Result<()> {
        let mut target = column.map(|column| (column.clone(), vec![column.clone()]));
        let mut ordered = false;
        if !matches!(attribute.meta, Meta::Path(_)) {
            attribute.parse_nested_meta(|meta| {
                if meta.path.is_ident("ordered") {
                    ordered = true;
                } else if target.is_none() && meta.input.peek(Token![=]) {
                    let (value, list);
                    value = meta.value()?;
                    syn::parenthesized!(list in value);
                    let columns = Punctuated::<Ident, Token![,]>::parse_terminated(&list)?;
                    target = Some((meta.path.require_ident()?.clone(), Vec::from_iter(columns)));
                } else {
                    return Err(
                        meta.error("expected `ordered`, or on the struct `name = (columns)`")
                    );
                }
                Ok(())
            })?;
        }
        let Some((name, columns)) = target.filter(|(_, columns)| !columns.is_empty()) else {
            let message = "name the index and its columns: `#[index(cell = (x, y))]`";
            return Err(Error::new_spanned(attribute, message));
        };
        if self.indexes.iter().any(|index| index.name == name) {
            return Err(Error::new_spanned(
                name,
                "this table has an index of that name already",
            ));
        }
        let positions = columns
            .iter()
            .map(|column| self.indexed_column(column, ordered));
        self.indexes.push(Index {
            name,
            columns: positions.collect::<syn::Result<_>>()?,
            ordered,
            unique: attribute.path().is_ident("unique"),
            grid: None,
        });
        Ok(())
    }

    /// Reads `#[grid(x, y, size = 64)]`, which may also have `per = zone` or `per = (zone, floor)`.
    fn add_grid(&mut self, attribute: &Attribute) -> syn::Result<()> {
        let (mut equal, mut axes, mut size) = (Vec::new(), Vec::new(), None);
        attribute.parse_nested_meta(|meta| {
            let ident = meta.path.require_ident()?;
            if !meta.input.peek(Token![=]) {
                axes.push(self.indexed_column(ident, true)?);
            } else if ident == "size" {
                size = Some(meta.value()?.parse()?);
            } else if ident != "per" {
                return Err(meta.error("expected a column, `size` or `per`"));
            } else if meta.value()?.peek(syn::token::Paren) {
                let list;
                syn::parenthesized!(list in meta.input);
                equal.extend(Punctuated::<Ident, Token![,]>::parse_terminated(&list)?);
            } else {
                equal.push(meta.input.parse()?);
            }
            Ok(())
        })?;
        let (Some(size), 2 | 3) = (size, axes.len()) else {
            let message = "a grid takes two or three columns and the size of a cell: `#[grid(x, y, size = 64)]`";
            return Err(Error::new_spanned(attribute, message));
        };
        let name = attribute.path().require_ident()?.clone();
        if self.indexes.iter().any(|index| index.name == name) {
            return Err(Error::new_spanned(name, "rename this table's index `grid`"));
        }
        let equal = equal.iter().map(|it| self.indexed_column(it, false));
        self.indexes.push(Index {
            name,
            columns: (equal.chain(axes.iter().copied().map(Ok))).collect::<syn::Result<_>>()?,
            ordered: false,
            unique: false,
            grid: Some((axes.len() as u8, size)),
        });
        Ok(())
    }

    fn indexed_column(&self, ident: &Ident, ordered: bool) -> syn::Result<u16> {
        let found = (0..)
            .zip(&self.columns)
            .find(|(_, column)| column.ident == *ident);
        let Some((position, column)) = found else {
            return Err(Error::new_spanned(
                ident,
                format!("there is no column `{ident}`"),
            ));
        };
        let is_float = matches!(&column.ty, Type::Path(ty) if ty.path.is_ident("f32") || ty.path.is_ident("f64"));
        if is_float && !ordered {
            return Err(Error::new_spanned(
                ident,
                "only an `ordered` index can hold a float",
            ));
        }
        Ok(position)
    }

    fn check_key(&self, kind: Kind, ident: &Ident) -> syn::Result<()> {
        let has_key = self.columns.iter().any(|column| column.is_key);
        let problem = match kind {
            Kind::Rows if !has_key => "a table needs a primary key: mark a column #[key]",
            Kind::Events if has_key || !self.indexes.is_empty() => {
                "an event is never stored, so it has no key and no index"
            }
            _ => return Ok(()),
        };
        Err(Error::new_spanned(ident, problem))
    }
}
