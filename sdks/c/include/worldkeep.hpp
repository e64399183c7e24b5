// Worldkeep's client for C++17, over worldkeep.h, whose rules hold here too. docs/reference/c.md is the manual.
// It needs neither exceptions nor RTTI.

#pragma once

#include <exception>
#include <memory>

#include "worldkeep_query.hpp"

namespace wk {

// Matches an event to what was asked. 0 means that nothing was, and wk_last_error says why.
using Ticket = uint64_t;

// As wk_options.
struct Options {
    std::vector<std::string> nodes;
    std::string token, preferred_node;
    wk_bytes bindings{};
    std::vector<const char *> row_types;
    Bytes saved, authority;
    bool without_presence = false, manual_acknowledge = false, renews_tokens = false, websocket_only = false;
};

template <class Row> struct Change { std::optional<Row> before, after; };

namespace detail {

// A row type is like `account`, or like `account(id, gold)`.
template <class Row> const std::string &table_of() {
    static const std::string name(Row::wk_row_type, std::strcspn(Row::wk_row_type, "( "));
    return name;
}

inline std::string_view table_of(const wk_row *row) {
    const wk_bytes name = wk_row_table(row);
    return {reinterpret_cast<const char *>(name.data), name.size};
}

} // namespace detail

// Empty unless the outcome is that of a `Call` which committed.
template <class Call> std::optional<typename Call::wk_value> value_of(const wk_outcome *outcome) {
    if (!outcome || outcome->kind != WK_COMMITTED || std::strcmp(outcome->call, Call::wk_name) != 0)
        return std::nullopt;
    return decode<typename Call::wk_value>(outcome->result);
}

// Empty unless the outcome is that of a `Call` which the game rejected.
template <class Call> std::optional<typename Call::wk_error> error_of(const wk_outcome *outcome) {
    if (!outcome || outcome->kind != WK_REJECTED || std::strcmp(outcome->call, Call::wk_name) != 0) return std::nullopt;
    return decode<typename Call::wk_error>(outcome->result);
}

// It converts to its handle, so the functions of worldkeep.h take it too. That is null if the options were bad.
class Client {
public:
    explicit Client(const Options &given) : narrow_types_(given.row_types.begin(), given.row_types.end()) {
        std::vector<const char *> nodes;
        for (const std::string &node : given.nodes) nodes.push_back(node.c_str());
        wk_options options{};
        options.nodes = nodes.data();
        options.node_count = nodes.size();
        options.preferred_node = given.preferred_node.c_str();
        options.token = given.token.c_str();
        options.bindings = given.bindings;
        options.row_types = given.row_types.data();
        options.row_type_count = given.row_types.size();
        options.saved = view(given.saved);
        options.authority = view(given.authority);
        options.without_presence = given.without_presence;
        options.manual_acknowledge = given.manual_acknowledge;
        options.renews_tokens = given.renews_tokens;
        options.websocket_only = given.websocket_only;
        has_bindings_ = given.bindings.size > 0;
        handle_.reset(wk_open(&options));
    }

    operator const wk_client *() const { return handle_.get(); }

    // A handler takes a `const wk_event &`. If it throws, it still gets the poll's other events, and the
    // first exception then comes out of the poll.
    template <class Handler> bool poll(Duration wait, Handler &&handler) {
        return with_callback<wk_event>(
            handler, [&](auto callback, void *it) { return wk_poll(*this, wait.count(), callback, it); });
    }

    template <class Handler> bool poll_within(Duration budget, Handler &&handler) {
        return with_callback<wk_event>(
            handler, [&](auto callback, void *it) { return wk_poll_within(*this, budget.count(), callback, it); });
    }

    template <class Handler> bool flush(Handler &&handler) {
        return with_callback<wk_event>(handler, [&](auto callback, void *it) { return wk_flush(*this, callback, it); });
    }

    template <class Call> Ticket call(const Call &arguments, wk_call_options options = {}) {
        return wk_call(*this, Call::wk_name, view(encode(arguments)), &options);
    }

    // Adds a subscription, or replaces the one with this id.
    Ticket subscribe(uint32_t id, const Query &query) { return wk_subscribe(*this, query.with_id(id)); }
    Ticket unsubscribe(uint32_t id) { return wk_change_queries(*this, nullptr, 0, &id, 1); }
    Ticket query_once(const Query &query) { return wk_query_once(*this, query.with_id(0)); }

    std::optional<Identity> identity() const { return decode<Identity>(wk_identity(*this)); }

    Bytes save() const {
        const wk_bytes saved = wk_save(*this);
        return Bytes(saved.data, saved.data + saved.size);
    }

    // Any row as a `Row`, matching columns by name. Empty if it is null or does not fit.
    template <class Row> std::optional<Row> read(const wk_row *row) const {
        const wk_bytes bytes = row ? wk_row_as(*this, row, Row::wk_row_type) : wk_bytes{};
        return bytes.data ? decode<Row>(bytes) : std::nullopt;
    }

    template <class Row> std::optional<Row> find(const typename Row::wk_key &key) const {
        return read_own<Row>(wk_find_row(*this, detail::table_of<Row>().c_str(), view(encode(key))));
    }

    // The table's cached rows, in no order. Like `changes` and `emitted`, it leaves out those that do not fit `Row`.
    template <class Row> std::vector<Row> rows() const {
        std::vector<Row> found;
        const auto add = [&](const wk_row &row) { keep(found, read_own<Row>(&row)); };
        with_callback<wk_row>(add, [&](auto callback, void *it) {
            return wk_each_row(*this, detail::table_of<Row>().c_str(), callback, it);
        });
        return found;
    }

    // The rows of a Query::list, in its order. Empty if they do not fit `Row`.
    template <class Row> std::optional<std::vector<Row>> list(uint32_t id) const {
        std::vector<const wk_row *> listed;
        const auto add = [&](const wk_row &row) { listed.push_back(&row); };
        with_callback<wk_row>(add, [&](auto callback, void *it) { return wk_each_listed(*this, id, callback, it); });
        return read_all<Row>(listed.data(), listed.size());
    }

    // The rows of a WK_ROWS. Empty if the query failed, or they do not fit `Row`.
    template <class Row> std::optional<std::vector<Row>> answer(const wk_event &event) const {
        return event.kind == WK_ROWS && !event.reason ? read_all<Row>(event.rows, event.row_count) : std::nullopt;
    }

    // What a step of the cache did to the table.
    template <class Row> std::vector<Change<Row>> changes(const wk_event &event) const {
        std::vector<Change<Row>> found;
        for (size_t at = 0; at < event.change_count; at++) {
            const auto [before, after] = event.changes[at];
            if (detail::table_of(after ? after : before) != detail::table_of<Row>()) continue;
            Change<Row> change{read_own<Row>(before), read_own<Row>(after)};
            if (change.before || change.after) found.push_back(std::move(change));
        }
        return found;
    }

    // The events of this table that came with a step, in their order.
    template <class Row> std::vector<Row> emitted(const wk_event &event) const {
        std::vector<Row> found;
        for (size_t at = 0; event.kind != WK_ROWS && at < event.row_count; at++)
            if (detail::table_of(event.rows[at]) == detail::table_of<Row>()) keep(found, read_own<Row>(event.rows[at]));
        return found;
    }

private:
    // A table's row needs no conversion if `Row` is the type that the cache keeps it in.
    template <class Row> std::optional<Row> read_own(const wk_row *row) const {
        const std::string &table = detail::table_of<Row>();
        std::string_view cached_as = table;
        for (const std::string &type : narrow_types_)
            if (type.compare(0, type.find_first_of("( "), table) == 0) cached_as = type;
        return row && has_bindings_ && cached_as == Row::wk_row_type ? decode<Row>(wk_row_bytes(row)) : read<Row>(row);
    }

    template <class Row> std::optional<std::vector<Row>> read_all(const wk_row *const *given, size_t count) const {
        std::vector<Row> found;
        for (size_t at = 0; at < count; at++)
            if (!keep(found, read<Row>(given[at]))) return std::nullopt;
        return found;
    }

    template <class Row> static bool keep(std::vector<Row> &found, std::optional<Row> row) {
        if (row) found.push_back(std::move(*row));
        return row.has_value();
    }

    // Gives `run` a C callback for `visit`, and its context. No exception may pass through the library.
    template <class Item, class Visit, class Run> static bool with_callback(Visit &visit, Run run) {
#ifdef __cpp_exceptions
        std::exception_ptr thrown;
        auto guarded = [&](const Item &item) {
            try {
                visit(item);
            } catch (...) {
                if (!thrown) thrown = std::current_exception();
            }
        };
#else
        auto guarded = [&](const Item &item) { visit(item); };
#endif
        using Guarded = decltype(guarded);
        void (*callback)(void *, const Item *) = [](void *context, const Item *item) {
            (*static_cast<Guarded *>(context))(*item);
        };
        const bool result = run(callback, &guarded) != 0;
#ifdef __cpp_exceptions
        if (thrown) std::rethrow_exception(thrown);
#endif
        return result;
    }

    std::unique_ptr<const wk_client, void (*)(const wk_client *)> handle_{nullptr, wk_free};
    std::vector<std::string> narrow_types_;
    bool has_bindings_ = false;
};

} // namespace wk
