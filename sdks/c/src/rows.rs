//! Reading the cache, and single rows.

use std::cell::RefCell;
use std::ffi::{c_char, c_void};

use worldkeep_client::{Cache, DynamicRow, QueryId, RowConverter};

use crate::client::{ask, enter, enter_and_hold, wk_client};
use crate::ffi::{Fallible, guarded, return_bytes, return_text, text, wk_bytes};

/// One from the cache lasts until the client is next polled or flushed, or the handler returns.
pub struct wk_row {
    _opaque: (),
}

impl wk_row {
    pub(crate) fn of(row: Option<&DynamicRow>) -> *const wk_row {
        row.map_or(std::ptr::null(), std::ptr::from_ref).cast()
    }
}

unsafe fn get<'a>(row: *const wk_row) -> Fallible<&'a DynamicRow> {
    Ok(row.cast::<DynamicRow>().as_ref().ok_or("the row is NULL")?)
}

pub type wk_row_visitor = Option<unsafe extern "C" fn(context: *mut c_void, row: *const wk_row)>;

/// With the row type that it is for. A list's rows all take the same one.
#[derive(Default)]
pub struct LastConverter(RefCell<Option<(String, RowConverter)>>);

unsafe fn visit_each(
    client: *const wk_client,
    (visit, context): (wk_row_visitor, *mut c_void),
    choose: impl FnOnce(&Cache) -> Fallible<Vec<&DynamicRow>>,
) -> usize {
    enter_and_hold(client, |it| {
        let rows: Fallible<Vec<_>> = it.with(|client| {
            Ok(choose(client.cache())?
                .into_iter()
                .map(Some)
                .map(wk_row::of)
                .collect())
        });
        let rows = rows?;
        if let Some(visit) = visit {
            let wanted = rows.iter().take_while(|_| !it.is_freed.get());
            wanted.for_each(|row| visit(context, *row));
        }
        Ok(rows.len())
    })
}

/// Visits the cached rows of a table, or all if it is NULL, in no order. Returns their number.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_each_row(
    client: *const wk_client,
    table: *const c_char,
    visit: wk_row_visitor,
    context: *mut c_void,
) -> usize {
    visit_each(client, (visit, context), |cache| {
        Ok(match text(table)? {
            "" => cache.dynamic_rows().chain(cache.described_rows()).collect(),
            table => cache.dynamic(table).chain(cache.described(table)).collect(),
        })
    })
}

/// Visits the rows of the list with this id, in its order. Returns their number.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_each_listed(
    client: *const wk_client,
    query: u32,
    visit: wk_row_visitor,
    context: *mut c_void,
) -> usize {
    visit_each(client, (visit, context), |cache| {
        Ok(cache
            .list(QueryId(query))
            .map_or(Vec::new(), |it| it.dynamic_rows()))
    })
}

/// The value of a list that is a `COUNT(*)`. It is 0 until the list is served.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_count(client: Option<&wk_client>, query: u32) -> u64 {
    ask(client, |it| {
        Ok(it
            .cache()
            .list(QueryId(query))
            .and_then(|list| list.count())
            .ok_or("no such count is being served")?)
    })
}

/// The cached row of one of the bindings' tables with this encoded key, or NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_find_row(
    client: Option<&wk_client>,
    table: *const c_char,
    key: wk_bytes,
) -> *const wk_row {
    ask(client, |it| {
        Ok(wk_row::of(
            it.cache().described_row(text(table)?, key.get()),
        ))
    })
}

/// Its table's name, with no zero after it. That of a list is like `list 7`. It lasts as the row does.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_row_table(row: *const wk_row) -> wk_bytes {
    guarded(|| Ok(wk_bytes::of(get(row)?.table().as_bytes())))
}

/// A table's row or event, encoded in the bindings' type. It lasts as the row does.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_row_bytes(row: *const wk_row) -> wk_bytes {
    guarded(|| Ok(wk_bytes::of(get(row)?.bytes())))
}

/// Any row, encoded in a type like `account` or `account(id, gold)`. Columns are matched by name.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_row_as(
    client: Option<&wk_client>,
    row: *const wk_row,
    row_type: *const c_char,
) -> wk_bytes {
    enter(client, |it| {
        let (row, row_type, mut last) =
            (get(row)?, text(row_type)?, it.last_converter.0.borrow_mut());
        let fitting = match last.take() {
            Some(same) if same.0 == row_type && same.1.is_for(row) => same,
            _ => (
                row_type.into(),
                RowConverter::new(row, &it.bindings.shape(row_type)?)?,
            ),
        };
        Ok(return_bytes(last.insert(fitting).1.convert(row)?))
    })
}

/// An object with its columns.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_row_json(row: *const wk_row) -> *const c_char {
    guarded(|| {
        let (value, ty) = get(row)?.to_value();
        Ok(return_text(value.to_json(&ty).to_string()))
    })
}
