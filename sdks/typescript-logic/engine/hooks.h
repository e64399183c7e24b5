/* What the patches of QuickJS call. */

#include "quickjs.h"

struct JSObject;

/* From constants.c. Those that return a number return -1 once they have thrown. */
static int worldkeep_refuse_change(JSContext *ctx, JSAtom name);
static int worldkeep_guard(JSContext *ctx, struct JSObject *constant, JSAtom name);
static inline int worldkeep_guard_entry(JSContext *ctx, JSValueConst collection, JSValueConst key);
static int worldkeep_guard_definition(JSContext *ctx, struct JSObject *constant, JSAtom name, int flags);
static inline int worldkeep_guard_iterator(JSContext *ctx, JSValueConst iterator);
static inline int worldkeep_guard_value(JSContext *ctx, JSValueConst value);
static inline bool worldkeep_are_bytes_constant(struct JSObject *buffer, struct JSObject *view);
static inline void worldkeep_note_unwinding(JSContext *ctx, JSValueConst function);
static inline void worldkeep_note_dropped_exception(JSContext *ctx);

/* From owners.c. */
static bool worldkeep_is_game_function(JSValueConst value);
static bool worldkeep_may_try_global(JSContext *ctx);
static inline void worldkeep_note_new_object(JSContext *ctx, struct JSObject *p);

/* From lent.c. */
static inline void worldkeep_note_arguments(JSContext *ctx, JSValueConst function, int count, JSValueConst *arguments);
static inline void worldkeep_note_result(JSContext *ctx, JSValueConst function, JSValueConst result);

/* From Rust. */
double worldkeep_parse_date(const char *text, size_t length);
int8_t worldkeep_collate(const uint32_t *left, size_t left_length, const uint32_t *right, size_t right_length);
size_t worldkeep_write_in_base(char *room, double number, uint32_t base);
void worldkeep_note_work_left(void);
void worldkeep_note_missing_global(const char *name);
_Noreturn void worldkeep_fail_with_thrown(void);
bool worldkeep_is_game_line(int line);
bool worldkeep_is_library_line(int line);
