//! A safe handle on the one QuickJS context. All of the engine's calls into C are here.

use rquickjs_sys::*;
use std::cell::Cell;
use std::ffi::{CStr, CString, c_char, c_void};
use std::mem::{ManuallyDrop, MaybeUninit};
use std::{ptr, slice};

/// Leaves the engine's own frames room on the stack that build.rs sets.
const STACK_BYTES_MAX: usize = 768 << 10;
/// An object with more fields is made the slow way.
const QUICK_FIELDS_MAX: usize = 32;

// From internals.c, and the files that it includes.
unsafe extern "C" {
    fn worldkeep_new_runtime() -> *mut JSRuntime;
    fn worldkeep_new_like(cx: *mut JSContext, model: JSValue, values: *const JSValue) -> JSValue;
    fn worldkeep_values_if_like(object: JSValue, model: JSValue) -> *const JSValue;
    fn worldkeep_throw_without_stack(cx: *mut JSContext, value: JSValue) -> JSValue;
    fn worldkeep_thrown_stack(cx: *mut JSContext) -> JSValue;
    fn worldkeep_settle(cx: *mut JSContext, uncollected_bytes: usize);
    fn worldkeep_begin_top_level(cx: *mut JSContext, bundle: *const c_char);
    fn worldkeep_enter_file(cx: *mut JSContext, is_of_game: bool) -> bool;
    fn worldkeep_add_scratch(cx: *mut JSContext, value: JSValue);
    fn worldkeep_end_top_level(cx: *mut JSContext, variables: JSValue);
    fn worldkeep_frame(
        cx: *mut JSContext,
        depth: i32,
        name: *mut u8,
        name_size: usize,
        line: &mut u32,
        column: &mut u32,
    ) -> bool;
}

thread_local! {
    static CONTEXT: Cell<*mut JSContext> = const { Cell::new(ptr::null_mut()) };
}

/// Calls a function of QuickJS that takes the context first.
macro_rules! js {
    ($function:ident($($argument:expr),*)) => {
        // SAFETY: only `start` comes before the context is made. Each `Value` and `Name` keeps what it
        // names alive, and each use of this passes a value's ownership as that function expects.
        unsafe { $function(CONTEXT.get(), $($argument),*) }
    };
}

/// JavaScript has thrown something, which [`take_thrown`] returns.
pub struct Thrown;

/// One counted reference.
#[repr(transparent)]
pub struct Value(JSValue);

/// A property's name. It is never freed.
#[derive(Clone, Copy, PartialEq)]
pub struct Name(JSAtom);

/// The objects that have the same properties in the same order.
pub struct Layout {
    names: Vec<Name>,
    /// One with each number of the properties. QuickJS forgets a layout with its last object, and
    /// these let an object literal arrive at this one.
    models: Vec<Value>,
}

pub type Native = fn(tag: usize, arguments: &[Value]) -> Result<Value, Thrown>;

pub fn start() {
    unsafe extern "C" fn note_rejection(
        _: *mut JSContext,
        _: JSValue,
        _: JSValue,
        is_handled_late: bool,
        _: *mut c_void,
    ) {
        crate::promises::note_rejection(is_handled_late);
    }
    // SAFETY: none needs anything set up.
    unsafe {
        let runtime = worldkeep_new_runtime();
        JS_SetMaxStackSize(runtime, STACK_BYTES_MAX as _);
        JS_SetHostPromiseRejectionTracker(runtime, Some(note_rejection), ptr::null_mut());
        CONTEXT.set(JS_NewContext(runtime));
    }
}

pub fn run_top_level(source: &CStr, file: &CStr) -> Result<Value, Thrown> {
    js!(worldkeep_begin_top_level(file.as_ptr()));
    let (text, length, flags) = (source.as_ptr(), source.count_bytes(), JS_EVAL_FLAG_STRICT);
    Value::checked(js!(JS_Eval(text, length as _, file.as_ptr(), flags as i32)))
}

/// The heap must not be used again before the image is taken.
pub fn settle(uncollected_bytes: usize) {
    js!(worldkeep_settle(uncollected_bytes));
}

/// Says whose file is loading from now on, and returns what was said before.
pub fn enter_file(is_of_game: bool) -> bool {
    js!(worldkeep_enter_file(is_of_game))
}

pub fn add_scratch(value: &Value) {
    js!(worldkeep_add_scratch(value.0));
}

/// `variables` is a function that captures each top-level variable of the game's own files.
pub fn make_constants(variables: &Value) {
    js!(worldkeep_end_top_level(variables.0));
}

/// Runs all the work that promises have queued.
pub fn run_jobs() -> Result<(), Thrown> {
    let runtime = js!(JS_GetRuntime());
    loop {
        // SAFETY: it is the context's.
        match unsafe { JS_ExecutePendingJob(runtime, &mut CONTEXT.get()) } {
            0 => return Ok(()),
            1.. => {}
            _ => return Err(Thrown),
        }
    }
}

pub fn take_thrown() -> Value {
    Value(js!(JS_GetException()))
}

pub fn thrown_stack() -> Value {
    Value(js!(worldkeep_thrown_stack()))
}

#[cold]
pub fn throw_type_error(message: &str) -> Thrown {
    let message = CString::new(message.replace('\0', "\\0")).unwrap_or_default();
    js!(JS_ThrowTypeError(c"%s".as_ptr(), message.as_ptr()));
    Thrown
}

pub fn throw_without_stack(value: Value) -> Thrown {
    js!(worldkeep_throw_without_stack(value.into_raw()));
    Thrown
}

/// Visits the running functions, the innermost first, with each one's line and column. It allocates nothing.
pub fn visit_frames(most: usize, mut visit: impl FnMut(&str, u32, u32)) {
    let (mut name, mut line, mut column) = ([0; 64], 0, 0);
    for depth in 0..most as i32 {
        let (start, size) = (name.as_mut_ptr(), name.len());
        if !js!(worldkeep_frame(depth, start, size, &mut line, &mut column)) {
            break;
        }
        let name = CStr::from_bytes_until_nul(&name).ok();
        visit(
            name.and_then(|it| it.to_str().ok()).unwrap_or(""),
            line,
            column,
        );
    }
}

impl Name {
    pub fn new(name: &str) -> Name {
        Name(js!(JS_NewAtomLen(name.as_ptr().cast(), name.len() as _)))
    }

    pub fn to_value(self) -> Value {
        Value(js!(JS_AtomToString(self.0)))
    }
}

impl Drop for Value {
    #[inline(always)]
    fn drop(&mut self) {
        if self.is_counted() {
            js!(JS_FreeValue(self.0));
        }
    }
}

impl Clone for Value {
    #[inline(always)]
    fn clone(&self) -> Value {
        Value(if self.is_counted() {
            js!(JS_DupValue(self.0))
        } else {
            self.0
        })
    }
}

impl Value {
    pub const UNDEFINED: Value = Value(JS_UNDEFINED);
    pub const NULL: Value = Value(JS_NULL);

    #[inline]
    fn checked(value: JSValue) -> Result<Value, Thrown> {
        let value = Value(value);
        match value.tag() {
            JS_TAG_EXCEPTION => Err(Thrown),
            _ => Ok(value),
        }
    }

    /// For a function that fails only for want of memory, before which the host stops the engine.
    #[inline]
    fn made(value: JSValue) -> Value {
        Value::checked(value).unwrap_or_else(|_| panic!("QuickJS cannot make a value"))
    }

    #[inline]
    fn into_raw(self) -> JSValue {
        ManuallyDrop::new(self).0
    }

    /// A float has none of the named tags.
    #[inline(always)]
    fn tag(&self) -> i32 {
        (self.0 >> 32) as i32
    }

    #[inline(always)]
    fn is_counted(&self) -> bool {
        self.tag() as u32 >= JS_TAG_FIRST as u32
    }

    #[inline]
    pub fn boolean(value: bool) -> Value {
        Value(JS_MKVAL(JS_TAG_BOOL, value.into()))
    }

    #[inline]
    pub fn integer(value: i64) -> Value {
        match i32::try_from(value) {
            Ok(small) => Value(JS_MKVAL(JS_TAG_INT, small)),
            Err(_) => Value::float(value as f64),
        }
    }

    #[inline]
    pub fn float(value: f64) -> Value {
        // Other values are kept in the bits of NaNs, so a stored one must not bring its own.
        Value(__JS_NewFloat64(if value.is_nan() {
            f64::NAN
        } else {
            value
        }))
    }

    pub fn signed_bigint(value: i64) -> Value {
        Value::made(js!(JS_NewBigInt64(value)))
    }

    pub fn unsigned_bigint(value: u64) -> Value {
        Value::made(js!(JS_NewBigUint64(value)))
    }

    pub fn string(utf8: &[u8]) -> Value {
        Value::made(js!(JS_NewStringLen(utf8.as_ptr().cast(), utf8.len() as _)))
    }

    pub fn bytes(bytes: &[u8]) -> Value {
        Value::made(js!(JS_NewUint8ArrayCopy(bytes.as_ptr(), bytes.len() as _)))
    }

    pub fn array(elements: impl Iterator<Item = Value>) -> Value {
        let elements = Vec::from_iter(elements.map(Value::into_raw));
        Value::made(js!(JS_NewArrayFrom(
            elements.len() as i32,
            elements.as_ptr()
        )))
    }

    pub fn object() -> Value {
        Value::made(js!(JS_NewObject()))
    }

    pub fn global_object() -> Value {
        Value(js!(JS_GetGlobalObject()))
    }

    /// A function that passes `tag` to `N`, and is at most 32,767.
    pub fn function<N: HasNative>(tag: usize) -> Value {
        unsafe extern "C" fn call<N: HasNative>(
            _: *mut JSContext,
            _: JSValue,
            count: i32,
            values: *mut JSValue,
            tag: i32,
        ) -> JSValue {
            let arguments = match count {
                0 => &[],
                // SAFETY: QuickJS lends that many values, and a `Value` is laid out as one.
                _ => unsafe { slice::from_raw_parts(values.cast(), count as usize) },
            };
            N::NATIVE(tag as usize, arguments).map_or(JS_EXCEPTION, Value::into_raw)
        }
        let tag = i16::try_from(tag).expect("the game has too many tables and indexes");
        let call = JSCFunctionType {
            generic_magic: Some(call::<N>),
        };
        let kind = JSCFunctionEnum_JS_CFUNC_generic_magic;
        Value::made(js!(JS_NewCFunction2(
            call.generic,
            c"".as_ptr(),
            0,
            kind,
            tag.into()
        )))
    }

    pub fn is_undefined(&self) -> bool {
        self.tag() == JS_TAG_UNDEFINED
    }

    pub fn is_null(&self) -> bool {
        self.tag() == JS_TAG_NULL
    }

    pub fn is_null_or_undefined(&self) -> bool {
        matches!(self.tag(), JS_TAG_NULL | JS_TAG_UNDEFINED)
    }

    pub fn is_object(&self) -> bool {
        self.tag() == JS_TAG_OBJECT
    }

    pub fn is_string(&self) -> bool {
        matches!(self.tag(), JS_TAG_STRING | JS_TAG_STRING_ROPE)
    }

    pub fn is_bigint(&self) -> bool {
        matches!(self.tag(), JS_TAG_BIG_INT | JS_TAG_SHORT_BIG_INT)
    }

    pub fn is_array(&self) -> bool {
        // SAFETY: it only reads the value.
        unsafe { JS_IsArray(self.0) }
    }

    pub fn is_promise(&self) -> bool {
        // SAFETY: as above.
        self.is_object() && unsafe { JS_IsPromise(self.0) }
    }

    pub fn is_same(&self, other: &Value) -> bool {
        self.0 == other.0 || js!(JS_IsStrictEqual(self.0, other.0))
    }

    #[inline]
    pub fn as_boolean(&self) -> Option<bool> {
        (self.tag() == JS_TAG_BOOL).then_some(self.0 as i32 != 0)
    }

    #[inline]
    pub fn as_float(&self) -> Option<f64> {
        match self.tag() {
            JS_TAG_INT => Some((self.0 as i32).into()),
            // SAFETY: both only compute with the bits.
            tag => unsafe { JS_TAG_IS_FLOAT64(tag).then(|| JS_VALUE_GET_FLOAT64(self.0)) },
        }
    }

    /// `None` unless it is a whole `number` that fits.
    #[inline(always)]
    pub fn as_integer<T: TryFrom<i64>>(&self) -> Option<T> {
        let value = match self.tag() {
            JS_TAG_INT => (self.0 as i32).into(),
            _ => self.as_float().filter(|it| it.fract() == 0.0)? as i64,
        };
        value.try_into().ok()
    }

    /// The 64 bits of a `bigint` that fits them.
    #[inline]
    pub fn as_bigint(&self, is_signed: bool) -> Option<i64> {
        if self.tag() == JS_TAG_SHORT_BIG_INT {
            return Some((self.0 as i32).into()).filter(|&it| is_signed || it >= 0);
        }
        let mut bits = 0;
        self.is_bigint()
            .then(|| js!(JS_ToBigInt64(&mut bits, self.0)))?;
        // QuickJS wraps one that does not fit.
        let back = match is_signed {
            true => Value::signed_bigint(bits),
            false => Value::unsigned_bigint(bits as u64),
        };
        back.is_same(self).then_some(bits)
    }

    /// As `String(value)` does. Half of a surrogate pair makes the bytes invalid UTF-8.
    pub fn with_text<T>(&self, read: impl FnOnce(&[u8]) -> T) -> Result<T, Thrown> {
        let mut length = 0;
        let text = js!(JS_ToCStringLen2(&mut length, self.0, false));
        if text.is_null() {
            return Err(Thrown);
        }
        // SAFETY: QuickJS has made that many bytes, which last until they are freed.
        let result = read(unsafe { slice::from_raw_parts(text.cast(), length as usize) });
        js!(JS_FreeCString(text));
        Ok(result)
    }

    pub fn to_text(&self) -> Result<String, Thrown> {
        self.with_text(|text| String::from_utf8_lossy(text).into())
    }

    /// Adds the contents of a `Uint8Array`. `None` for anything else.
    pub fn copy_bytes(&self, write: fn(&mut Vec<u8>, &[u8]), out: &mut Vec<u8>) -> Option<()> {
        // SAFETY: it only reads the value.
        if unsafe { JS_GetTypedArrayType(self.0) } != JSTypedArrayEnum_JS_TYPED_ARRAY_UINT8 as i32 {
            return None;
        }
        let mut length = 0;
        let bytes = js!(JS_GetUint8Array(&mut length, self.0));
        // SAFETY: the array has that many bytes, and `write` runs no JavaScript.
        (!bytes.is_null()).then(|| write(out, unsafe { slice::from_raw_parts(bytes, length as _) }))
    }

    pub fn get(&self, name: Name) -> Result<Value, Thrown> {
        Value::checked(js!(JS_GetProperty(self.0, name.0)))
    }

    pub fn field(&self, name: &str) -> Result<Value, Thrown> {
        self.get(Name::new(name))
    }

    pub fn define(&self, name: Name, value: Value) {
        js!(JS_DefinePropertyValue(
            self.0,
            name.0,
            value.into_raw(),
            JS_PROP_C_W_E as i32
        ));
    }

    pub fn length(&self) -> Result<u32, Thrown> {
        let mut length = 0;
        match js!(JS_GetLength(self.0, &mut length)) {
            0 => Ok(length as u32),
            _ => Err(Thrown),
        }
    }

    pub fn at(&self, position: u32) -> Result<Value, Thrown> {
        Value::checked(js!(JS_GetPropertyUint32(self.0, position)))
    }

    pub fn elements(&self) -> Result<Vec<Value>, Thrown> {
        (0..self.length()?).map(|it| self.at(it)).collect()
    }

    #[inline]
    pub fn call(&self, arguments: &[Value]) -> Result<Value, Thrown> {
        let (count, values) = (arguments.len() as i32, arguments.as_ptr().cast_mut().cast());
        Value::checked(js!(JS_Call(self.0, JS_UNDEFINED, count, values)))
    }
}

/// Names the Rust function behind a JavaScript one.
pub trait HasNative {
    const NATIVE: Native;
}

impl Layout {
    pub fn new<'a>(names: impl IntoIterator<Item = &'a str>) -> Layout {
        let names = Vec::from_iter(names.into_iter().map(Name::new));
        let models = (0..=names.len()).map(|count| {
            let model = Value::object();
            (names[..count].iter()).for_each(|&name| model.define(name, Value::NULL));
            model
        });
        Layout {
            models: models.collect(),
            names,
        }
    }

    fn model(&self) -> JSValue {
        self.models[self.names.len()].0
    }

    #[inline(always)]
    pub fn object(&self, mut value_at: impl FnMut(usize) -> Value) -> Value {
        if self.names.len() > QUICK_FIELDS_MAX {
            let object = Value::object();
            (0..self.names.len()).for_each(|at| object.define(self.names[at], value_at(at)));
            return object;
        }
        let mut values = [MaybeUninit::uninit(); QUICK_FIELDS_MAX];
        (0..self.names.len()).for_each(|at| _ = values[at].write(value_at(at).into_raw()));
        Value::made(js!(worldkeep_new_like(
            self.model(),
            values.as_ptr().cast()
        )))
    }

    /// Visits the object's value for each of the names.
    #[inline(always)]
    pub fn visit<E>(
        &self,
        object: &Value,
        mut visit: impl FnMut(usize, Result<Value, Thrown>) -> Result<(), E>,
    ) -> Result<(), E> {
        assert!(object.is_object());
        // SAFETY: both are objects.
        let find_values = || unsafe { worldkeep_values_if_like(object.0, self.model()) };
        let mut values = find_values();
        for (at, &name) in self.names.iter().enumerate() {
            let value = match values.is_null() {
                true => object.get(name),
                // SAFETY: the object has a plain property for each name, and has not changed.
                false => Ok(unsafe { &*values.add(at).cast::<Value>() }.clone()),
            };
            // Only an object can have a getter, which might change this one.
            let may_run_code = value.as_ref().is_ok_and(Value::is_object);
            visit(at, value)?;
            if may_run_code {
                values = find_values();
            }
        }
        Ok(())
    }
}
