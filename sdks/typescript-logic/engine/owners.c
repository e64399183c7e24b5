/* Tells the game's code and objects from a library's. This package's and the bundler's are nobody's. */

static struct {
    JSContext *ctx;
    JSAtom bundle;
    bool has_ended;
    /* Whether the innermost file that is loading is one of the game's own. */
    bool is_in_game;
} top_level;

/* The build puts the whole bundle in a function that begins on this line. */
#define LINE_OF_TOP_LEVEL 1

/* A further bit would enlarge every object. QuickJS uses this one only to serialize, which the engine never does. */
#define is_made_as_library_loads tmp_mark

/* Returns the value that held before. */
bool worldkeep_enter_file(JSContext *ctx, bool is_of_game)
{
    bool was_in_game = top_level.is_in_game;
    top_level.is_in_game = is_of_game;
    return was_in_game;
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
    return code && code->filename == top_level.bundle && worldkeep_is_game_line(code->line_num);
}

static bool is_library_function(JSValueConst value)
{
    JSFunctionBytecode *code = code_of(value);
    return code && code->filename == top_level.bundle && worldkeep_is_library_line(code->line_num);
}

/* Whether the innermost code that is running is the game's. Built-in functions work for their callers. */
static bool is_game_running(JSContext *ctx)
{
    for (JSStackFrame *frame = ctx->rt->current_stack_frame; frame; frame = frame->prev_frame) {
        JSFunctionBytecode *code = code_of(frame->cur_func);
        if (code && code->filename == top_level.bundle && code->line_num == LINE_OF_TOP_LEVEL)
            return top_level.is_in_game;
        if (code)
            return worldkeep_is_game_function(frame->cur_func);
    }
    return false;
}

/* A library may try a missing global as it loads, to choose between two ways. i18next also tries
   `Intl.getCanonicalLocales` at each use, and keeps the name as it is if that fails. */
static bool worldkeep_may_try_global(JSContext *ctx)
{
    if (!top_level.has_ended && !top_level.is_in_game)
        return true;
    JSStackFrame *frame = ctx->rt->current_stack_frame;
    uint8_t *next = frame && code_of(frame->cur_func) ? frame->cur_pc : NULL;
    char name[ATOM_GET_STR_BUF_SIZE];
    return next && *next == OP_get_field2
        && !strcmp(JS_AtomGetStr(ctx, name, sizeof(name), get_u32(next + 1)), "getCanonicalLocales");
}

/* Only a library's functions make things for it, and not its statements at the top level. */
static inline void worldkeep_note_new_object(JSContext *ctx, JSObject *p)
{
    p->is_constant = p->is_scratch = p->is_lent = p->is_built_in = false;
    p->is_of_top_level = p->is_made_by_library = p->is_made_for_game = false;
    if (likely(top_level.has_ended))
        return;
    JSStackFrame *frame = ctx->rt->current_stack_frame;
    while (frame && !code_of(frame->cur_func))
        frame = frame->prev_frame;
    p->is_of_top_level = true;
    p->is_made_as_library_loads = !top_level.is_in_game;
    p->is_made_by_library = frame && is_library_function(frame->cur_func);
    p->is_made_for_game = is_game_running(ctx);
}

static bool is_prototype_of_game_class(JSObject *p)
{
    JSProperty *constructor;
    JSShapeProperty *property = find_own_property(&constructor, p, JS_ATOM_constructor);
    return property && !(property->flags & JS_PROP_TMASK) && worldkeep_is_game_function(constructor->u.value);
}

static bool has_own_method(JSObject *p, bool (*is_wanted)(JSValueConst))
{
    for (int at = 0; at < p->shape->prop_count; at++) {
        JSShapeProperty *property = get_shape_prop(p->shape) + at;
        if (property->atom != JS_ATOM_NULL && !(property->flags & JS_PROP_TMASK) && is_wanted(p->prop[at].u.value))
            return true;
    }
    return false;
}

/* Whether the first method in a chain of prototypes is the game's or a built-in one, or there is none. */
static bool has_methods_of_game(JSObject *prototype)
{
    for (JSObject *p = prototype; p && !p->is_built_in; p = p->shape->proto) {
        /* The order of a plain object's methods tells nothing. A class has its constructor first. */
        if (!find_own_property1(p, JS_ATOM_constructor) && has_own_method(p, worldkeep_is_game_function))
            return true;
        for (int at = 0; at < p->shape->prop_count; at++) {
            JSShapeProperty *property = get_shape_prop(p->shape) + at;
            JSValue method = p->prop[at].u.value;
            if (property->atom != JS_ATOM_NULL && !(property->flags & JS_PROP_TMASK) && JS_IsFunction(top_level.ctx, method))
                return !code_of(method) || worldkeep_is_game_function(method);
        }
    }
    return true;
}

/* A function belongs to whoever wrote or bound it, and another object to whoever wrote its nearest method. */
static bool belongs_to_game(JSObject *p)
{
    JSValue value = JS_MKPTR(JS_TAG_OBJECT, p);
    if (code_of(value))
        return worldkeep_is_game_function(value);
    if (p->is_made_by_library && p->class_id == JS_CLASS_BOUND_FUNCTION)
        return false;
    if (p->class_id == JS_CLASS_GENERATOR && p->u.generator_data->state != JS_GENERATOR_STATE_COMPLETED)
        return worldkeep_is_game_function(p->u.generator_data->func_state.frame.cur_func);
    return has_methods_of_game(p->shape->proto) || is_prototype_of_game_class(p);
}

/* A library's own parts, such as its exports, are plain objects with methods. */
static bool is_part_of_library(JSObject *p)
{
    return !p->is_made_for_game && !js_class_has_bytecode(p->class_id) && has_own_method(p, is_library_function);
}
