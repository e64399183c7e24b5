/* Makes what a game's top level holds constant.

   Every call starts from the memory that the top level left, so a change to it would vanish. It throws
   instead, also in sloppy code and from `Reflect.set`. Constants are marked and not frozen, so that a
   program which only reads them cannot tell. patches/constants.patch has the checks of the marks.

   The marks reach all that the game's variables and closures hold. They stop at `scratch` values, and
   at a library's functions and instances, since many of those keep caches. */

static struct {
    JSContext *ctx;
    JSAtom bundle;
    bool has_top_level_ended;
    /* Whether the walk marks constants, or else what `scratch` values hold. */
    bool marks_constants;
    /* Whether the walk has come to what only closures hold. */
    bool is_behind_closure;
    /* Lists of pointers: the objects that the walk has yet to look into, the closures that it has yet to
       look behind, and the `scratch` values. */
    DynBuf pending, closures, scratch;
    /* The atoms of the globals that the game's own code has set. */
    DynBuf globals;
} guard;

static int worldkeep_refuse_change(JSContext *ctx, JSAtom name)
{
    static const char advice[] = "what a file's top level holds is constant, so keep state in a table";
    char text[ATOM_GET_STR_BUF_SIZE];
    if (name == JS_ATOM_NULL)
        JS_ThrowTypeError(ctx, "this cannot be changed: %s", advice);
    else
        JS_ThrowTypeError(ctx, "`%s` cannot be changed: %s", JS_AtomGetStr(ctx, text, sizeof(text), name), advice);
    return -1;
}

static inline bool worldkeep_is_constant(JSValueConst value)
{
    return JS_IsObject(value) && JS_VALUE_GET_OBJ(value)->is_constant;
}

/* NULL for a built-in function, and for all that is no function. */
static JSFunctionBytecode *code_of(JSValueConst value)
{
    JSObject *p = JS_VALUE_GET_OBJ(value);
    return JS_IsObject(value) && js_class_has_bytecode(p->class_id) ? p->u.func.function_bytecode : NULL;
}

static bool worldkeep_is_game_function(JSValueConst value)
{
    JSFunctionBytecode *code = code_of(value);
    return code && code->filename == guard.bundle && worldkeep_is_game_line(code->line_num);
}

static bool is_library_function(JSValueConst value)
{
    JSFunctionBytecode *code = code_of(value);
    return code && code->filename == guard.bundle && worldkeep_is_library_line(code->line_num);
}

/* Whether the innermost function is a library's. The top level itself is nobody's. */
static inline bool worldkeep_is_library_making(JSContext *ctx)
{
    if (likely(guard.has_top_level_ended))
        return false;
    JSStackFrame *frame = ctx->rt->current_stack_frame;
    while (frame && !code_of(frame->cur_func))
        frame = frame->prev_frame;
    return frame && is_library_function(frame->cur_func);
}

/* Whether the innermost line that is running is one of the game's. */
static bool is_game_running(JSContext *ctx)
{
    for (JSStackFrame *frame = ctx->rt->current_stack_frame; frame; frame = frame->prev_frame) {
        JSFunctionBytecode *code = code_of(frame->cur_func);
        int column;
        if (code)
            return code->filename == guard.bundle && frame->cur_pc
                && worldkeep_is_game_line(find_line_num(ctx, code, frame->cur_pc - code->byte_code_buf - 1, &column));
    }
    return false;
}

/* Libraries such as immer freeze a map or a set by replacing its methods, which keeps no state. */
static bool replaces_method(JSContext *ctx, JSObject *p, JSAtom name)
{
    return (p->class_id == JS_CLASS_MAP || p->class_id == JS_CLASS_SET)
        && (find_own_property1(JS_VALUE_GET_OBJ(ctx->class_proto[JS_CLASS_MAP]), name)
            || find_own_property1(JS_VALUE_GET_OBJ(ctx->class_proto[JS_CLASS_SET]), name));
}

static int worldkeep_guard(JSContext *ctx, JSObject *constant, JSAtom name)
{
    /* A proxy's target has a mark of its own. */
    if (constant->class_id == JS_CLASS_PROXY)
        return 0;
    /* The game shares the global object with its libraries, and old ones keep their locals in it. */
    if (constant == JS_VALUE_GET_OBJ(ctx->global_obj) && !is_game_running(ctx))
        return 0;
    if (replaces_method(ctx, constant, name))
        return 0;
    if (guard.has_top_level_ended)
        return worldkeep_refuse_change(ctx, name);
    return dbuf_put_u32(&guard.globals, JS_DupAtom(ctx, name));
}

/* A weak collection's entry for an object of this call ends with the call anyway. The bundler keeps some
   private fields in such entries. */
static inline int worldkeep_guard_entry(JSContext *ctx, JSValueConst collection, JSValueConst key)
{
    JSObject *p = JS_VALUE_GET_OBJ(collection);
    if (likely(!p->is_constant) || (p->u.map_state->is_weak && JS_IsObject(key) && !worldkeep_is_constant(key)))
        return 0;
    return worldkeep_refuse_change(ctx, JS_ATOM_NULL);
}

static bool has_own_library_method(JSObject *p)
{
    for (int at = 0; at < p->shape->prop_count; at++) {
        JSShapeProperty *property = get_shape_prop(p->shape) + at;
        if (property->atom != JS_ATOM_NULL && !(property->flags & JS_PROP_TMASK) && is_library_function(p->prop[at].u.value))
            return true;
    }
    return false;
}

/* A function belongs to whoever wrote or bound it, and another object to whoever wrote its nearest method. */
static bool belongs_to_game(JSObject *p)
{
    JSValue value = JS_MKPTR(JS_TAG_OBJECT, p);
    if (code_of(value))
        return worldkeep_is_game_function(value);
    if (p->is_made_by_library && p->class_id == JS_CLASS_BOUND_FUNCTION)
        return false;
    /* A closure may hold a library itself, whose parts are plain objects with methods. */
    if (p->is_made_by_library && guard.is_behind_closure && has_own_library_method(p))
        return false;
    /* To match with a pattern sets its `lastIndex`. */
    if (p->class_id == JS_CLASS_REGEXP || p->class_id == JS_CLASS_C_FUNCTION
        || p == JS_VALUE_GET_OBJ(guard.ctx->class_proto[p->class_id]))
        return false;
    if (p->class_id == JS_CLASS_GENERATOR) {
        JSGeneratorData *generator = p->u.generator_data;
        return generator->state != JS_GENERATOR_STATE_COMPLETED
            && worldkeep_is_game_function(generator->func_state.frame.cur_func);
    }
    for (JSObject *above = p->shape->proto; above; above = above->shape->proto) {
        for (int at = 0; at < above->shape->prop_count; at++) {
            JSShapeProperty *property = get_shape_prop(above->shape) + at;
            JSValue method = above->prop[at].u.value;
            if (property->atom != JS_ATOM_NULL && !(property->flags & JS_PROP_TMASK) && JS_IsFunction(guard.ctx, method))
                return !code_of(method) || worldkeep_is_game_function(method);
        }
    }
    return true;
}

static void reach(JSRuntime *rt, JSGCObjectHeader *header)
{
    if (JS_GC_TYPE(header) == JS_GC_OBJ_TYPE_VAR_REF) {
        JSVarRef *variable = (JSVarRef *)header;
        if (variable->is_constant || variable->is_scratch)
            return;
        variable->is_constant = guard.marks_constants;
        variable->is_scratch = !guard.marks_constants;
        JS_MarkValue(rt, *variable->pvalue, reach);
    } else if (JS_GC_TYPE(header) == JS_GC_OBJ_TYPE_JS_OBJECT) {
        JSObject *p = (JSObject *)header;
        if (p->is_constant || p->is_scratch || !belongs_to_game(p))
            return;
        p->is_constant = guard.marks_constants;
        p->is_scratch = !guard.marks_constants;
        dbuf_put(&guard.pending, (uint8_t *)&p, sizeof(p));
    }
}

/* A function leads to the variables of scopes that have ended. Those of the top level, which has not,
   may be a library's. */
static void look_into(JSRuntime *rt, JSObject *p)
{
    for (int at = 0; at < p->shape->prop_count; at++) {
        JSShapeProperty *property = get_shape_prop(p->shape) + at;
        if (property->atom != JS_ATOM_NULL && !(property->flags & JS_PROP_TMASK))
            JS_MarkValue(rt, p->prop[at].u.value, reach);
        if (property->atom != JS_ATOM_NULL && (property->flags & JS_PROP_TMASK) == JS_PROP_GETSET) {
            if (p->prop[at].u.getset.getter)
                reach(rt, &p->prop[at].u.getset.getter->header);
            if (p->prop[at].u.getset.setter)
                reach(rt, &p->prop[at].u.getset.setter->header);
        }
    }
    if (p->class_id == JS_CLASS_WEAKMAP) {
        struct list_head *link;
        list_for_each(link, &p->u.map_state->records)
            JS_MarkValue(rt, list_entry(link, JSMapRecord, link)->value, reach);
    } else if (!guard.is_behind_closure && (js_class_has_bytecode(p->class_id) || p->class_id == JS_CLASS_BOUND_FUNCTION)) {
        dbuf_put(&guard.closures, (uint8_t *)&p, sizeof(p));
    } else if (rt->class_array[p->class_id].gc_mark) {
        rt->class_array[p->class_id].gc_mark(rt, JS_MKPTR(JS_TAG_OBJECT, p), reach);
    }
    if (p->is_constant && p->class_id == JS_CLASS_ARRAY && p->fast_array)
        convert_fast_array_to_array(guard.ctx, p);
    if (p->is_constant && (p->class_id == JS_CLASS_ARRAY_BUFFER || p->class_id == JS_CLASS_SHARED_ARRAY_BUFFER))
        p->u.array_buffer->immutable = true;
}

static void walk(JSRuntime *rt)
{
    while (guard.pending.size > 0) {
        guard.pending.size -= sizeof(JSObject *);
        JSObject **last = (JSObject **)(guard.pending.buf + guard.pending.size), *p = *last;
        /* Zeros take no room in the image. */
        *last = NULL;
        look_into(rt, p);
    }
}

void worldkeep_begin_top_level(JSContext *ctx, const char *bundle)
{
    guard.ctx = ctx;
    guard.bundle = JS_NewAtom(ctx, bundle);
    js_dbuf_init(ctx, &guard.pending);
    js_dbuf_init(ctx, &guard.closures);
    js_dbuf_init(ctx, &guard.scratch);
    js_dbuf_init(ctx, &guard.globals);
    JS_VALUE_GET_OBJ(ctx->global_obj)->is_constant = true;
}

void worldkeep_add_scratch(JSContext *ctx, JSValue value)
{
    JSObject *p = JS_VALUE_GET_OBJ(value);
    if (guard.has_top_level_ended || !JS_IsObject(value) || p->is_constant)
        return;
    js_dup(value);
    p->is_scratch = true;
    dbuf_put(&guard.scratch, (uint8_t *)&p, sizeof(p));
}

/* `variables` is a function that captures each top-level variable of the game's own files. */
void worldkeep_end_top_level(JSContext *ctx, JSValue variables)
{
    JSRuntime *rt = ctx->rt;
    JS_RunGC(rt);
    JS_SetGCThreshold(rt, -1);
    guard.has_top_level_ended = guard.marks_constants = true;
    for (int at = 0; at < code_of(variables)->closure_var_count; at++) {
        JSVarRef *variable = JS_VALUE_GET_OBJ(variables)->u.func.var_refs[at];
        variable->is_constant = true;
        JS_MarkValue(rt, *variable->pvalue, reach);
    }
    for (size_t at = 0; at < guard.globals.size; at += sizeof(JSAtom)) {
        JSProperty *value;
        JSShapeProperty *property = find_own_property(&value, JS_VALUE_GET_OBJ(ctx->global_obj), get_u32(guard.globals.buf + at));
        if (property && !(property->flags & JS_PROP_TMASK))
            JS_MarkValue(rt, value->u.value, reach);
    }
    walk(rt);

    guard.is_behind_closure = true;
    dbuf_free(&guard.pending);
    guard.pending = guard.closures;
    walk(rt);

    guard.marks_constants = false;
    for (size_t at = 0; at < guard.scratch.size / sizeof(JSObject *); at++)
        look_into(rt, ((JSObject **)guard.scratch.buf)[at]);
    walk(rt);

    /* The rest of the game's functions are held by libraries, or by this package. */
    guard.marks_constants = true;
    struct list_head *link;
    list_for_each(link, &rt->gc_obj_list) {
        JSGCObjectHeader *header = list_entry(link, JSGCObjectHeader, link);
        if (JS_GC_TYPE(header) == JS_GC_OBJ_TYPE_JS_OBJECT && code_of(JS_MKPTR(JS_TAG_OBJECT, header)))
            reach(rt, header);
    }
    walk(rt);
    dbuf_free(&guard.pending);
}
