//! Finds the end of a value that is known to be valid, and reads as little of it as its encoding allows.
//!
//! A rule's column may lie behind a long one, and the time to reach it should not show a hidden row's length.

use crate::{Codec, DecodeError, Reader, Type};

pub(super) fn step_over(ty: &Type, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
    match ty {
        Type::String => reader.bytes().map(drop),
        Type::Option(inner) => match bool::decode(reader)? {
            true => step_over(inner, reader),
            false => Ok(()),
        },
        Type::List(element) => step_over_many(element, reader.length()?, reader),
        Type::Array(element, length) => step_over_many(element, *length, reader),
        Type::Struct(inner) => inner
            .fields
            .iter()
            .try_for_each(|it| step_over(&it.ty, reader)),
        Type::Enum(inner) => step_over(inner.read_variant(reader)?.1, reader),
        _ => ty.skip(reader),
    }
}

fn step_over_many(ty: &Type, count: usize, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
    match (fixed_width(ty), ty) {
        (Some(width), _) => reader.take(count * width).map(drop),
        (None, Type::U16 | Type::I16 | Type::U32 | Type::I32 | Type::U64 | Type::I64) => {
            step_over_numbers(count, reader)
        }
        (None, _) => (0..count).try_for_each(|_| step_over(ty, reader)),
    }
}

/// Each ends with its only byte below 128, so at least as many bytes follow as numbers are left. Counting those
/// bytes in bulk still shows a length, but far less than decoding would.
fn step_over_numbers(mut count: usize, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
    while count > 0 {
        let ends = |run: &[u8]| run.iter().map(|it| !it >> 7).sum::<u8>();
        let runs = reader.take(count)?.chunks(128);
        count -= runs.map(|it| usize::from(ends(it))).sum::<usize>();
    }
    Ok(())
}

fn fixed_width(ty: &Type) -> Option<usize> {
    match ty {
        Type::Bool | Type::U8 | Type::I8 => Some(1),
        Type::F32 => Some(4),
        Type::F64 => Some(8),
        Type::Identity => Some(16),
        Type::Array(element, length) => Some(fixed_width(element)? * *length),
        Type::Struct(inner) => inner.fields.iter().map(|it| fixed_width(&it.ty)).sum(),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use crate::{Codec, Field, RowLayout, Type};

    /// The value has bytes after its `head` that no check would let pass.
    fn assert_only_the_head_is_read(ty: Type, head: &[u8], unread: usize) {
        let layout = RowLayout::new(
            &[Field::new("long", ty), Field::new("owner", Type::U8)],
            &[],
        );
        let row = [head, &vec![0xff; unread], &[7]].concat();
        assert_eq!(layout.column(&row, 1), [7]);
    }

    #[test]
    fn texts_and_lists_of_even_width_are_not_read_on_the_way_to_a_later_column() {
        let fields = [
            Type::Bool,
            Type::I8,
            Type::F64,
            Type::Identity,
            Type::Array(Box::new(Type::F32), 2),
        ];
        let even = Type::structure("Even", fields.map(|ty| Field::new("part", ty)).into());
        let text = Type::structure("Text", vec![Field::new("words", Type::String)]);
        assert_only_the_head_is_read(Type::String, &[100], 100);
        assert_only_the_head_is_read(Type::Option(Box::new(text.clone())), &[1, 100], 100);
        assert_only_the_head_is_read(
            Type::enumeration("Note", vec![Field::new("Said", text)]),
            &[0, 100],
            100,
        );
        assert_only_the_head_is_read(Type::List(Box::new(even)), &[3], 3 * 34);
    }

    #[test]
    fn a_list_of_whole_numbers_ends_where_its_last_one_does() {
        let list = Field::new("long", Type::List(Box::new(Type::U64)));
        let layout = RowLayout::new(&[list, Field::new("owner", Type::U8)], &[]);
        for count in 0..300 {
            let numbers = Vec::from_iter((0..count).map(|n| u64::MAX >> (n * count % 64)));
            assert_eq!(layout.column(&(numbers, 7u8).to_bytes(), 1), [7]);
        }
    }

    /// An open bug: see journal/bugs/right-guess-at-a-cloaked-players-zone-is-slower.md.
    #[test]
    #[should_panic(expected = "a valid row")]
    fn a_list_of_whole_numbers_is_not_read_on_the_way_to_a_later_column() {
        assert_only_the_head_is_read(Type::List(Box::new(Type::U32)), &[100], 100);
    }
}
