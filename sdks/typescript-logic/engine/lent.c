/* The game's objects that only a library holds when the top level ends, such as the values in its `Map`.

   They are *lent*: constant for the game's code, but not for the library's, which may keep its own state in
   an array or in options that it was given. Once a call hands one to other code, it is constant for all.

   No walk from the game's variables could tell them from the library's own. So they are known by their
   origin: the game's code has made them, or another function has returned them to it as fresh, plain data. */

static struct {
    bool has_any;
    /* The objects whose contents have yet to be visited. In a call, these are the ones that it has handed over. */
    DynBuf pending;
} lent;

static JSObject *next_object(JSRuntime *rt, struct list_head *link)
{
    for (link = link->next; link != &rt->gc_obj_list; link = link->next) {
        JSGCObjectHeader *header = list_entry(link, JSGCObjectHeader, link);
        if (JS_GC_TYPE(header) == JS_GC_OBJ_TYPE_JS_OBJECT)
            return (JSObject *)header;
    }
    return NULL;
}

#define FOR_EACH_OBJECT(rt, p) for (JSObject *p = next_object(rt, &rt->gc_obj_list); p; p = next_object(rt, &p->header.link))

static JSObject *take_last(DynBuf *list)
{
    list->size -= sizeof(JSObject *);
    JSObject **last = (JSObject **)(list->buf + list->size), *p = *last;
    /* Zeros take no room in the image. */
    *last = NULL;
    return p;
}

/* The list counts as a reference, since a call may drop the object before its turn. */
static void visit_later(JSObject *p)
{
    js_dup(JS_MKPTR(JS_TAG_OBJECT, p));
    dbuf_put(&lent.pending, (uint8_t *)&p, sizeof(p));
}

static void visit_pending(JSRuntime *rt, JS_MarkFunc *visit)
{
    while (lent.pending.size > 0) {
        JSObject *p = take_last(&lent.pending);
        mark_children(rt, &p->header, visit);
        JS_FreeValueRT(rt, JS_MKPTR(JS_TAG_OBJECT, p));
    }
}

static JSObject *object_of(JSGCObjectHeader *header)
{
    return JS_GC_TYPE(header) == JS_GC_OBJ_TYPE_JS_OBJECT ? (JSObject *)header : NULL;
}

static void give_to_game(JSRuntime *rt, JSGCObjectHeader *header)
{
    JSObject *p = object_of(header);
    /* Any further reference may be the library's, which is then only showing a part of itself. */
    if (!p || p->is_made_for_game || JS_REF_COUNT(p) > 1)
        return;
    if (JS_IsFunction(top_level.ctx, JS_MKPTR(JS_TAG_OBJECT, p)) || !belongs_to_game(p) || is_part_of_library(p))
        return;
    p->is_made_for_game = true;
    visit_later(p);
}

/* The function's own frame has ended. */
static inline void worldkeep_note_result(JSContext *ctx, JSValueConst function, JSValueConst result)
{
    if (likely(top_level.has_ended) || !JS_IsObject(result) || worldkeep_is_game_function(function) || !is_game_running(ctx))
        return;
    JS_MarkValue(ctx->rt, result, give_to_game);
    visit_pending(ctx->rt, give_to_game);
}

static void make_scratch(JSRuntime *rt, JSGCObjectHeader *header)
{
    JSObject *p = object_of(header);
    JSVarRef *variable = JS_GC_TYPE(header) == JS_GC_OBJ_TYPE_VAR_REF ? (JSVarRef *)header : NULL;
    if (variable && !variable->is_constant) {
        JS_MarkValue(rt, *variable->pvalue, make_scratch);
    } else if (p && !p->is_constant && !p->is_scratch) {
        p->is_scratch = true;
        visit_later(p);
    }
}

/* Nothing is lent that a `scratch` value holds, in whatever way. */
static void spread_scratch_through_libraries(JSRuntime *rt)
{
    FOR_EACH_OBJECT(rt, p) {
        if (p->is_scratch)
            visit_later(p);
    }
    visit_pending(rt, make_scratch);
}

static bool is_buffer(JSObject *p)
{
    return p->class_id == JS_CLASS_ARRAY_BUFFER || p->class_id == JS_CLASS_SHARED_ARRAY_BUFFER;
}

/* Codecs return views of one large buffer, in whose rest they go on writing. Such a pool is always lent. */
static void find_pools(JSRuntime *rt)
{
    FOR_EACH_OBJECT(rt, p) {
        if (!is_buffer(p) || !p->is_constant || p->is_made_for_game)
            continue;
        bool has_constant_view = false, has_other_view = false;
        struct list_head *link;
        list_for_each(link, &p->u.array_buffer->array_list) {
            JSObject *view = list_entry(link, JSTypedArray, link)->obj;
            has_constant_view |= view->is_constant;
            has_other_view |= !view->is_constant;
        }
        if (has_constant_view && has_other_view)
            p->is_lent = p->u.array_buffer->is_pool = true;
    }
}

static void take_back(JSRuntime *rt, JSGCObjectHeader *header)
{
    JSObject *p = object_of(header);
    if (p && p->is_lent && !(is_buffer(p) && p->u.array_buffer->is_pool)) {
        p->is_lent = false;
        visit_later(p);
    }
}

static void hand_over(JSContext *ctx, JSValueConst function, JSValueConst value)
{
    if (JS_IsObject(value) && JS_VALUE_GET_OBJ(value)->is_lent && is_game_running(ctx) && !worldkeep_is_game_function(function))
        JS_MarkValue(ctx->rt, value, take_back);
}

/* The function's own frame has not begun. What the arguments hold is visited only if a library changes
   something, so that it costs a reader nothing. `this` stays lent, since a library's methods keep their state
   in the game's subclasses too. */
static inline void worldkeep_note_arguments(JSContext *ctx, JSValueConst function, int count, JSValueConst *arguments)
{
    if (likely(!lent.has_any))
        return;
    for (int at = 0; at < count; at++)
        hand_over(ctx, function, arguments[at]);
}

static bool is_change_by_borrower(JSContext *ctx, JSObject *constant)
{
    if (!constant->is_lent || is_game_running(ctx))
        return false;
    visit_pending(ctx->rt, take_back);
    return constant->is_lent;
}
