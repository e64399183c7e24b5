/* Makes what a game's top level holds constant.

   Every call starts from the memory that the top level left, so a change to it would vanish. It throws
   instead, also in sloppy code and from `Reflect.set`. Constants are marked and not frozen, so that a
   program which only reads them cannot tell. patches/constants.patch has the checks of the marks.

   The marks reach all that the game's variables and closures hold. They stop at `scratch` values, and
   at a library's functions and instances, since many of those keep caches. The game's objects behind
   those get the weaker mark of lent.c. Built-in objects are shared with the libraries, so only the
   properties that the game has set on them are constant. */

typedef struct {
    JSObject *object;
    JSAtom name;
} SharedProperty;

static struct {
    /* The mark that the walk is giving. */
    enum { MARK_CONSTANT, MARK_SCRATCH, MARK_LENT } mark;
    /* Whether the walk has come to what only closures hold. */
    bool is_behind_closure;
    /* Whether all that `scratch` values hold has its mark. */
    bool knows_all_scratch;
    /* Lists of pointers: the objects that the walk has yet to look into, the closures that it has yet to
       look behind, and the `scratch` values. */
    DynBuf pending, closures, scratch;
    /* Each `SharedProperty` that the game's own code has set on a built-in object. */
    DynBuf shared;
    /* The error with which a change was last refused. */
    JSValue refusal;
} guard;

static int worldkeep_refuse_change(JSContext *ctx, JSAtom name)
{
    static const char advice[] = "what a file's top level holds is constant, so keep state in a table";
    char text[ATOM_GET_STR_BUF_SIZE];
    if (name == JS_ATOM_NULL)
        JS_ThrowTypeError(ctx, "this cannot be changed: %s", advice);
    else
        JS_ThrowTypeError(ctx, "`%s` cannot be changed: %s", JS_AtomGetStr(ctx, text, sizeof(text), name), advice);
    set_value(ctx, &guard.refusal, js_dup(ctx->rt->current_exception));
    return -1;
}

static inline int worldkeep_guard_value(JSContext *ctx, JSValueConst value)
{
    JSObject *p = JS_VALUE_GET_OBJ(value);
    if (likely(!JS_IsObject(value) || !p->is_constant) || is_change_by_borrower(ctx, p))
        return 0;
    return worldkeep_refuse_change(ctx, JS_ATOM_NULL);
}

static bool overlaps_constant_view(JSTypedArray *view)
{
    struct list_head *link;
    list_for_each(link, &view->buffer->u.array_buffer->array_list) {
        JSTypedArray *other = list_entry(link, JSTypedArray, link);
        /* The views that the top level has left come first. */
        if (!other->obj->is_of_top_level)
            break;
        if (other->obj->is_constant && other->offset < view->offset + view->length && view->offset < other->offset + other->length)
            return true;
    }
    return false;
}

/* `view` is NULL for a change to the whole buffer. */
static inline bool worldkeep_are_bytes_constant(JSObject *buffer, JSObject *view)
{
    JSContext *ctx = top_level.ctx;
    if (likely(!buffer->is_constant))
        return false;
    if (!view || !buffer->u.array_buffer->is_pool)
        return !is_change_by_borrower(ctx, buffer);
    if (view->is_constant)
        return !is_change_by_borrower(ctx, view);
    return is_game_running(ctx) && overlaps_constant_view(view->u.typed_array);
}

static inline bool is_refusal_thrown(JSContext *ctx)
{
    JSValue thrown = ctx->rt->current_exception;
    return JS_IsObject(thrown) && JS_IsObject(guard.refusal) && JS_VALUE_GET_OBJ(thrown) == JS_VALUE_GET_OBJ(guard.refusal);
}

/* No exception could do this, since the language drops or wraps one in several places. */
static void end_entry_with_refusal(JSContext *ctx)
{
    /* The error's own stack has these frames already. */
    ctx->rt->current_stack_frame = NULL;
    worldkeep_fail_with_thrown();
}

/* A library may catch a refusal, as lodash does to learn an object's kind. The game would go on wrongly. */
static inline void worldkeep_note_unwinding(JSContext *ctx, JSValueConst function)
{
    if (is_refusal_thrown(ctx) && worldkeep_is_game_function(function))
        end_entry_with_refusal(ctx);
}

static inline void worldkeep_note_dropped_exception(JSContext *ctx)
{
    if (is_refusal_thrown(ctx))
        end_entry_with_refusal(ctx);
}

/* Libraries such as immer freeze a map or a set by replacing its methods, which keeps no state. */
static bool replaces_method(JSContext *ctx, JSObject *p, JSAtom name)
{
    return (p->class_id == JS_CLASS_MAP || p->class_id == JS_CLASS_SET)
        && (find_own_property1(JS_VALUE_GET_OBJ(ctx->class_proto[JS_CLASS_MAP]), name)
            || find_own_property1(JS_VALUE_GET_OBJ(ctx->class_proto[JS_CLASS_SET]), name));
}

/* Libraries such as zod and mobx complete a class as its first object is made, in each call alike. */
static bool may_library_complete(JSObject *p)
{
    JSObject *base = p;
    while (base && worldkeep_is_game_function(JS_MKPTR(JS_TAG_OBJECT, base)))
        base = base->shape->proto;
    return is_prototype_of_game_class(p) || (base && is_library_function(JS_MKPTR(JS_TAG_OBJECT, base)));
}

/* XRegExp adds a property to each pattern that it is given, and msgpackr to each typed array. */
static bool may_hold_caches(JSObject *p)
{
    return p->class_id == JS_CLASS_REGEXP || is_typed_array(p->class_id);
}

static int guard_built_in(JSContext *ctx, JSObject *p, JSAtom name)
{
    /* Libraries add to built-in objects, and old ones keep their locals in the global one. */
    if (!is_game_running(ctx))
        return 0;
    SharedProperty *all = (SharedProperty *)guard.shared.buf, property = { p, name };
    bool is_known = false;
    for (size_t at = 0; at < guard.shared.size / sizeof(property); at++)
        is_known |= all[at].object == p && all[at].name == name;
    if (top_level.has_ended)
        return is_known || p == JS_VALUE_GET_OBJ(ctx->global_obj) ? worldkeep_refuse_change(ctx, name) : 0;
    if (is_known)
        return 0;
    JS_DupAtom(ctx, name);
    return dbuf_put(&guard.shared, (uint8_t *)&property, sizeof(property));
}

static int worldkeep_guard(JSContext *ctx, JSObject *constant, JSAtom name)
{
    if (constant->is_built_in)
        return guard_built_in(ctx, constant, name);
    if (is_change_by_borrower(ctx, constant))
        return 0;
    /* A proxy's target has a mark of its own, but private fields are the proxy's. */
    if (constant->class_id == JS_CLASS_PROXY && JS_AtomGetKind(ctx, name) != JS_ATOM_KIND_PRIVATE)
        return 0;
    /* To match with a pattern sets its `lastIndex`. */
    if (constant->class_id == JS_CLASS_REGEXP && name == JS_ATOM_lastIndex)
        return 0;
    if ((may_hold_caches(constant) || may_library_complete(constant)) && !is_game_running(ctx))
        return 0;
    return replaces_method(ctx, constant, name) ? 0 : worldkeep_refuse_change(ctx, name);
}

/* To freeze a constant changes none of its values. */
static int worldkeep_guard_definition(JSContext *ctx, JSObject *constant, JSAtom name, int flags)
{
    JSShapeProperty *old = find_own_property1(constant, name);
    bool is_change = !old || (flags & (JS_PROP_HAS_VALUE | JS_PROP_HAS_GET | JS_PROP_HAS_SET))
        || ((flags & JS_PROP_HAS_ENUMERABLE) && ((flags ^ old->flags) & JS_PROP_ENUMERABLE));
    return is_change ? worldkeep_guard(ctx, constant, name) : 0;
}

/* A weak collection's entry for an object that may change is undone with that object. The bundler keeps
   some private fields in such entries. */
static inline int worldkeep_guard_entry(JSContext *ctx, JSValueConst collection, JSValueConst key)
{
    JSObject *p = JS_VALUE_GET_OBJ(collection), *owner = JS_VALUE_GET_OBJ(key);
    if (likely(!p->is_constant) || is_change_by_borrower(ctx, p))
        return 0;
    if (p->u.map_state->is_weak && JS_IsObject(key) && (!owner->is_of_top_level || owner->is_scratch))
        return 0;
    return worldkeep_refuse_change(ctx, JS_ATOM_NULL);
}

/* Whether to advance it changes nothing in it. */
static bool stands_still(JSObject *iterator)
{
    switch (iterator->class_id) {
    case JS_CLASS_ARRAY_ITERATOR:
    case JS_CLASS_STRING_ITERATOR:
        return JS_IsUndefined(iterator->u.array_iterator_data->obj);
    case JS_CLASS_MAP_ITERATOR:
    case JS_CLASS_SET_ITERATOR:
        return JS_IsUndefined(iterator->u.map_iterator_data->obj);
    case JS_CLASS_REGEXP_STRING_ITERATOR:
        return iterator->u.regexp_string_iterator_data->done;
    case JS_CLASS_ITERATOR_CONCAT:
        return iterator->u.iterator_concat_data->done;
    case JS_CLASS_ITERATOR_HELPER:
        return iterator->u.iterator_helper_data->done;
    case JS_CLASS_GENERATOR:
        return iterator->u.generator_data->state == JS_GENERATOR_STATE_COMPLETED;
    default:
        return iterator->class_id == JS_CLASS_ITERATOR_WRAP;
    }
}

static inline int worldkeep_guard_iterator(JSContext *ctx, JSValueConst iterator)
{
    JSObject *p = JS_VALUE_GET_OBJ(iterator);
    if (likely(!JS_IsObject(iterator) || !p->is_constant) || p->is_built_in || stands_still(p))
        return 0;
    return worldkeep_guard_value(ctx, iterator);
}

static void mark(JSObject *p)
{
    if (p->is_constant || p->is_scratch)
        return;
    p->is_constant = guard.mark != MARK_SCRATCH;
    p->is_scratch = guard.mark == MARK_SCRATCH;
    p->is_lent = guard.mark == MARK_LENT;
    lent.has_any |= p->is_lent;
    dbuf_put(&guard.pending, (uint8_t *)&p, sizeof(p));
}

static void reach(JSRuntime *rt, JSGCObjectHeader *header)
{
    if (JS_GC_TYPE(header) == JS_GC_OBJ_TYPE_VAR_REF) {
        JSVarRef *variable = (JSVarRef *)header;
        if (variable->is_constant || variable->is_scratch)
            return;
        variable->is_constant = guard.mark != MARK_SCRATCH;
        variable->is_scratch = guard.mark == MARK_SCRATCH;
        JS_MarkValue(rt, *variable->pvalue, reach);
    } else if (JS_GC_TYPE(header) == JS_GC_OBJ_TYPE_JS_OBJECT) {
        JSObject *p = (JSObject *)header;
        if (p->is_constant || p->is_scratch || !belongs_to_game(p))
            return;
        /* A variable may be only a short name for a library's part. What a library has made on request is the game's. */
        bool may_be_part = guard.is_behind_closure || p->is_made_as_library_loads;
        if (!may_be_part || !is_part_of_library(p))
            mark(p);
    }
}

static bool is_cache_on_pattern(JSObject *p, JSValueConst value)
{
    return p->class_id == JS_CLASS_REGEXP && JS_IsObject(value) && JS_VALUE_GET_OBJ(value)->is_made_by_library;
}

static void look_into_property(JSRuntime *rt, JSObject *p, JSShapeProperty *property, JSProperty *slot)
{
    /* A function gets its `prototype` at the first use, which would be in each call. */
    if ((property->flags & JS_PROP_TMASK) == JS_PROP_AUTOINIT) {
        JSValue value = JS_GetProperty(top_level.ctx, JS_MKPTR(JS_TAG_OBJECT, p), property->atom);
        JS_MarkValue(rt, value, reach);
        JS_FreeValue(top_level.ctx, value);
    } else if ((property->flags & JS_PROP_TMASK) == JS_PROP_VARREF) {
        reach(rt, &slot->u.var_ref->header);
    } else if ((property->flags & JS_PROP_TMASK) == JS_PROP_GETSET) {
        if (slot->u.getset.getter)
            reach(rt, &slot->u.getset.getter->header);
        if (slot->u.getset.setter)
            reach(rt, &slot->u.getset.setter->header);
    } else if (!is_cache_on_pattern(p, slot->u.value)) {
        JS_MarkValue(rt, slot->u.value, reach);
    }
}

/* An entry of a weak map is like a private field of its key, as which the bundler uses it. So its value
   waits for the key's mark, which may be `scratch`. */
static void look_into_entries(JSRuntime *rt, JSObject *p)
{
    for (JSWeakRefRecord *it = p->first_weak_ref; it; it = it->next_weak_ref) {
        if (it->kind == JS_WEAK_REF_KIND_MAP && (p->is_scratch || it->u.map_record->map->is_constant))
            JS_MarkValue(rt, it->u.map_record->value, reach);
    }
    if (p->class_id != JS_CLASS_WEAKMAP)
        return;
    p->u.map_state->is_constant = p->is_constant;
    struct list_head *link;
    list_for_each(link, &p->u.map_state->records) {
        JSMapRecord *entry = list_entry(link, JSMapRecord, link);
        bool waits = p->is_constant && JS_IsObject(entry->key) && !JS_VALUE_GET_OBJ(entry->key)->is_constant;
        if (!waits || guard.knows_all_scratch)
            JS_MarkValue(rt, entry->value, reach);
    }
}

/* A function leads to the variables of scopes that have ended. Those of the top level, which has not,
   may be a library's. */
static void look_into(JSRuntime *rt, JSObject *p)
{
    for (int at = 0; at < p->shape->prop_count; at++) {
        if (get_shape_prop(p->shape)[at].atom != JS_ATOM_NULL)
            look_into_property(rt, p, get_shape_prop(p->shape) + at, p->prop + at);
    }
    JSObject *above = p->shape->proto;
    if (above && (js_class_has_bytecode(above->class_id) ? belongs_to_game(above) : has_methods_of_game(above)))
        mark(above);
    /* The collector's own marks leave out what is held weakly. */
    look_into_entries(rt, p);
    if (p->class_id == JS_CLASS_WEAK_REF) {
        JS_MarkValue(rt, ((JSWeakRefData *)p->u.opaque)->target, reach);
    } else if (!guard.is_behind_closure && (js_class_has_bytecode(p->class_id) || p->class_id == JS_CLASS_BOUND_FUNCTION)) {
        dbuf_put(&guard.closures, (uint8_t *)&p, sizeof(p));
    } else if (rt->class_array[p->class_id].gc_mark) {
        rt->class_array[p->class_id].gc_mark(rt, JS_MKPTR(JS_TAG_OBJECT, p), reach);
    }
    if (p->is_constant && p->fast_array && !is_typed_array(p->class_id))
        convert_fast_array_to_array(top_level.ctx, p);
}

static void walk(JSRuntime *rt)
{
    while (guard.pending.size > 0)
        look_into(rt, take_last(&guard.pending));
}

/* QuickJS makes most built-in functions at their first use, which would be in every call. */
static void make_built_ins(JSContext *ctx)
{
    FOR_EACH_OBJECT(ctx->rt, p) {
        for (int at = 0; at < p->shape->prop_count; at++) {
            JSShapeProperty *property = get_shape_prop(p->shape) + at;
            if (property->atom != JS_ATOM_NULL && (property->flags & JS_PROP_TMASK) == JS_PROP_AUTOINIT
                && js_autoinit_get_id(&p->prop[at]) == JS_AUTOINIT_ID_PROP)
                JS_FreeValue(ctx, JS_GetProperty(ctx, JS_MKPTR(JS_TAG_OBJECT, p), property->atom));
        }
    }
}

void worldkeep_begin_top_level(JSContext *ctx, const char *bundle)
{
    top_level.ctx = ctx;
    guard.refusal = JS_UNDEFINED;
    top_level.bundle = JS_NewAtom(ctx, bundle);
    js_dbuf_init(ctx, &guard.pending);
    js_dbuf_init(ctx, &guard.closures);
    js_dbuf_init(ctx, &guard.scratch);
    js_dbuf_init(ctx, &guard.shared);
    js_dbuf_init(ctx, &lent.pending);
    make_built_ins(ctx);
    FOR_EACH_OBJECT(ctx->rt, p)
        p->is_constant = p->is_built_in = p != JS_VALUE_GET_OBJ(ctx->global_var_obj);
}

void worldkeep_add_scratch(JSContext *ctx, JSValue value)
{
    JSObject *p = JS_VALUE_GET_OBJ(value);
    if (top_level.has_ended || !JS_IsObject(value) || p->is_constant)
        return;
    js_dup(value);
    p->is_scratch = true;
    dbuf_put(&guard.scratch, (uint8_t *)&p, sizeof(p));
    /* A constant may be another view of the same bytes. */
    if (is_typed_array(p->class_id) || p->class_id == JS_CLASS_DATAVIEW)
        worldkeep_add_scratch(ctx, JS_MKPTR(JS_TAG_OBJECT, p->u.typed_array->buffer));
}

/* `variables` is a function that captures each top-level variable of the game's own files. */
void worldkeep_end_top_level(JSContext *ctx, JSValue variables)
{
    JSRuntime *rt = ctx->rt;
    JS_RunGC(rt);
    JS_SetGCThreshold(rt, -1);
    top_level.has_ended = true;
    guard.mark = MARK_CONSTANT;
    for (int at = 0; at < code_of(variables)->closure_var_count; at++) {
        JSVarRef *variable = JS_VALUE_GET_OBJ(variables)->u.func.var_refs[at];
        variable->is_constant = true;
        JS_MarkValue(rt, *variable->pvalue, reach);
    }
    for (size_t at = 0; at < guard.shared.size / sizeof(SharedProperty); at++) {
        SharedProperty shared = ((SharedProperty *)guard.shared.buf)[at];
        JSProperty *slot;
        JSShapeProperty *property = find_own_property(&slot, shared.object, shared.name);
        if (property)
            look_into_property(rt, shared.object, property, slot);
    }
    walk(rt);

    guard.is_behind_closure = true;
    dbuf_free(&guard.pending);
    guard.pending = guard.closures;
    walk(rt);

    guard.mark = MARK_SCRATCH;
    for (size_t at = 0; at < guard.scratch.size / sizeof(JSObject *); at++)
        look_into(rt, ((JSObject **)guard.scratch.buf)[at]);
    walk(rt);

    /* The rest of the game's functions are held by libraries, or by this package. */
    guard.mark = MARK_CONSTANT;
    FOR_EACH_OBJECT(rt, p) {
        if (code_of(JS_MKPTR(JS_TAG_OBJECT, p)))
            reach(rt, &p->header);
    }
    walk(rt);

    spread_scratch_through_libraries(rt);
    guard.knows_all_scratch = true;
    FOR_EACH_OBJECT(rt, p) {
        if (p->class_id == JS_CLASS_WEAKMAP && p->is_constant)
            look_into_entries(rt, p);
    }
    walk(rt);

    /* A library may also have made an instance of one of the game's classes. */
    guard.mark = MARK_LENT;
    FOR_EACH_OBJECT(rt, p) {
        JSObject *above = p->shape->proto;
        if (p->is_made_for_game || (above && above->is_constant && !above->is_built_in))
            reach(rt, &p->header);
    }
    walk(rt);
    find_pools(rt);
    dbuf_free(&guard.pending);
}
