// The headers are plain C, and bad input gets an error that names its cause.

#include <assert.h>
#include <string.h>

#include "generated/conformance.h"

#define FAILS(call, words) assert(!(call) && strstr(wk_last_error(), words))

static int events;

static void free_in_handler(void *client, const wk_event *event) {
    FAILS(wk_poll(client, 0, NULL, NULL), "inside its own callback");
    wk_reconnect(client);
    assert(wk_call_json(client, "open", "{\"id\": 4, \"gold\": 5, \"zone\": 6}", NULL));
    uint8_t before[1024];
    const wk_bytes save = wk_save(client);
    assert(save.size <= sizeof before);
    memcpy(before, save.data, save.size);
    wk_free(client);
    // The client lasts until its handler returns, and its save shows that the call is cancelled by then.
    assert(memcmp(before, wk_save(client).data, save.size) != 0);
    assert(event->kind == WK_FINISHED || event->kind == WK_STOPPED);
    events++;
}

int main(void) {
    // The client is closed before it is polled, so it dials nothing.
    const char *node = "ftp://node.invalid", *row_type = "account(id, silver)";
    const wk_bytes junk = {(const uint8_t *)"\xff\xff", 2}, bindings = {game_bindings, sizeof game_bindings};
    FAILS(wk_open(NULL), "NULL");
    FAILS(wk_open(&(wk_options){.nodes = &node, .node_count = 1}), "bad node address");
    FAILS(wk_open(&(wk_options){.bindings = junk}), "the bindings cannot be read");
    FAILS(wk_open(&(wk_options){.saved = junk}), "the save cannot be read");
    FAILS(wk_open(&(wk_options){.bindings = bindings, .row_types = &row_type, .row_type_count = 1}), "silver");
    FAILS(wk_poll(NULL, 0, NULL, NULL), "NULL");
    FAILS(wk_row_json(NULL), "NULL");

    node = "ws://node.invalid";
    FAILS(wk_open(&(wk_options){.nodes = &node, .node_count = 1, .preferred_node = "node"}), "not one of `nodes`");
    const wk_client *client = wk_open(&(wk_options){.nodes = &node, .node_count = 1, .bindings = bindings});
    FAILS(wk_call(client, "open", junk, NULL), "bad arguments for `open`");
    FAILS(wk_call(client, "\xff", junk, NULL), "utf-8");
    FAILS(wk_call_json(client, "open", "{\"id\": 1}", NULL), "`gold` is missing");
    FAILS(wk_call_json(client, "fly", NULL, NULL), "until the client is live");
    FAILS(wk_subscribe(client, (wk_query){.sql = "SELECT * FROM account", .parameters = "[]"}), "no JSON object");
    assert(wk_cancel(client, wk_call_json(client, "open", "{\"id\": 1, \"gold\": 2, \"zone\": 3}", NULL)));
    wk_close(client);
    assert(wk_poll(client, 0, free_in_handler, (void *)client) && events == 1);
    wk_free(NULL);
}
