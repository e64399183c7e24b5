/* What the engine needs of QuickJS beyond its public functions. src/quickjs.rs declares these. */

#include "hooks.h"
#include "quickjs.c"
#include "owners.c"
#include "lent.c"
#include "constants.c"

size_t malloc_usable_size(void *block);

_Static_assert(sizeof(JSProperty) == sizeof(JSValue), "a plain property is one value");

static size_t usable_size(const void *block)
{
    return malloc_usable_size((void *)block);
}

/* On this target QuickJS would count a large block as empty, and never collect a cycle for its sake. */
JSRuntime *worldkeep_new_runtime(void)
{
    JSMallocFunctions functions = def_malloc_funcs;
    functions.js_malloc_usable_size = usable_size;
    return JS_NewRuntime2(&functions, NULL);
}

/* An object with the properties of `model`, which takes these values. To define them one by one would
   look each up in the table of layouts. */
JSValue worldkeep_new_like(JSContext *ctx, JSValue model, JSValue *values)
{
    JSShape *shape = js_dup_shape(JS_VALUE_GET_OBJ(model)->shape);
    return JS_NewObjectFromShape(ctx, shape, JS_CLASS_OBJECT, (JSProperty *)values);
}

/* The values of an object that has just the properties of `model`, or else NULL. */
JSValue *worldkeep_values_if_like(JSValue object, JSValue model)
{
    JSObject *p = JS_VALUE_GET_OBJ(object);
    return p->shape == JS_VALUE_GET_OBJ(model)->shape ? (JSValue *)p->prop : NULL;
}

/* QuickJS builds a stack for any thrown value while it holds none. A rejection needs none. */
JSValue worldkeep_throw_without_stack(JSContext *ctx, JSValue value)
{
    set_value(ctx, &ctx->error_back_trace, JS_NULL);
    return JS_Throw(ctx, value);
}

/* The stack that was built for the last thrown value, which need not be an Error. */
JSValue worldkeep_thrown_stack(JSContext *ctx)
{
    return js_dup(ctx->error_back_trace);
}

/* Finds the running function that has `depth` others inside it. It allocates nothing, since the host may
   have stopped the engine anywhere. A function knows only where it last called another. */
bool worldkeep_frame(JSContext *ctx, int depth, char *name, int name_size, int *line, int *column)
{
    JSStackFrame *frame = ctx->rt->current_stack_frame;
    while (frame && depth-- > 0)
        frame = frame->prev_frame;
    if (!frame)
        return false;
    *name = *line = *column = 0;
    JSObject *function = JS_VALUE_GET_OBJ(frame->cur_func);
    if (!JS_IsObject(frame->cur_func) || !js_class_has_bytecode(function->class_id))
        return true;
    JSFunctionBytecode *code = function->u.func.function_bytecode;
    if (code->filename != top_level.bundle)
        return true;
    JSProperty *own_name;
    JSShapeProperty *kind = find_own_property(&own_name, function, JS_ATOM_name);
    if (kind && !(kind->flags & JS_PROP_TMASK) && JS_VALUE_GET_TAG(own_name->u.value) == JS_TAG_STRING) {
        JSString *text = JS_VALUE_GET_STRING(own_name->u.value);
        int length = text->is_wide_char ? 0 : min_int(text->len, name_size - 1);
        memcpy(name, strv(text), length);
        name[length] = 0;
    }
    *line = code->line_num;
    *column = code->col_num;
    if (frame->cur_pc)
        *line = find_line_num(ctx, code, frame->cur_pc - code->byte_code_buf - 1, column);
    return true;
}

/* Gives each size of block a new arena that is never freed, in place of the gaps in the old ones. So
   a call writes to few places, all of which the host must restore. */
static void renew_arenas(JSRuntime *rt)
{
    for (int size = 0; size < JS_ARENA_BLOCK_SIZE_COUNT; size++) {
        struct list_head *unfilled = &rt->arena_state.free_arena_list[size];
        while (!list_empty(unfilled)) {
            JSArena *arena = list_entry(unfilled->next, JSArena, free_link);
            list_del(&arena->free_link);
            arena->n_blocks = arena->n_used_blocks;
        }
        js_malloc_rt(rt, arena_block_sizes[size] - sizeof(JSMallocBlockHeader));
    }
}

/* Readies the heap to be the start of every call. Cycles are collected only once a call holds
   `uncollected_bytes` more than this, which no brief call does. */
void worldkeep_settle(JSContext *ctx, size_t uncollected_bytes)
{
    JS_RunGC(ctx->rt);
    JS_SetGCThreshold(ctx->rt, -1);
    set_value(ctx, &ctx->error_back_trace, JS_UNDEFINED);
    renew_arenas(ctx->rt);
    JS_SetGCThreshold(ctx->rt, ctx->rt->malloc_state.malloc_size + uncollected_bytes);
}
