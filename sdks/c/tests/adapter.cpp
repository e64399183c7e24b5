// The C++ client, driven by JSON lines. sdks/conformance/README.md describes them.

#include <cctype>
#include <deque>
#include <iostream>
#include <mutex>
#include <thread>

#include "generated/conformance.h"
#include "json.hpp"

namespace {

// The row type of a program that knows only some of a table's columns.
struct AccountGold {
    int64_t gold;
    uint32_t id;

    static constexpr const char *wk_row_type = "account(gold, id)";
    template <class Self, class Visit> static void wk_fields(Self &self, Visit &visit) {
        visit("gold", self.gold);
        visit("id", self.id);
    }
};

// What a handler throws on purpose.
struct Slip {};

template <class... T, class Visit> void each_of(Visit visit) { (visit(T{}), ...); }

template <class Visit> void with_call_named(const std::string &name, Visit visit) {
    using namespace game;
    each_of<Appraise, Crash, Keep, March, Open, Post, Relocate, Remove, Reset, Ring, Train, Transfer, WriteNote>(
        [&](auto call) {
            if (name == call.wk_name) visit(call);
        });
}

void print(const Json &line) { std::cout << line << std::endl; }

template <class T> T must(T result) {
    if (!result) throw std::runtime_error(wk_last_error());
    return result;
}

Json untyped(const wk_row *row) {
    if (!row) return nullptr;
    Json columns = Json::parse(must(wk_row_json(row)));
    if (wk::detail::table_of(row).substr(0, 5) == "list ")
        for (auto it = columns.begin(); it != columns.end();) it = it->is_number() ? std::next(it) : columns.erase(it);
    return columns;
}

void collect(void *rows, const wk_row *row) { static_cast<std::vector<const wk_row *> *>(rows)->push_back(row); }

wk::Query query_of(Json json) {
    if (json.is_string()) return json.get<std::string>();
    const std::string text = json["text"];
    wk::Query query = json["list"] == true ? wk::Query::list(text) : wk::Query(text);
    for (auto &[name, value] : json["parameters"].items()) {
        std::vector<int64_t> numbers;
        if (value.is_number()) query.bind(name, parse<int64_t>(value));
        else if (value.is_string()) query.bind(name, parse<std::string>(value));
        else if (value.contains("identity")) query.bind(name, parse<wk::Identity>(value["identity"]));
        else if (value.contains("u64")) query.bind(name, parse<uint64_t>(value["u64"]));
        else {
            for (int64_t at = 0, count = value.at("numbers"); at < count; at++) numbers.push_back(1000 + at);
            query.bind(name, numbers);
        }
    }
    return query;
}

wk::Options configure(Json given) {
    wk::Options options;
    given["nodes"].get_to(options.nodes);
    options.token = given["token"];
    if (given["node"].is_number()) options.preferred_node = options.nodes.at(given["node"]);
    if (given["saved"].is_string()) options.saved = from_hexadecimal(given["saved"]);
    if (given["bindings"] != "none") options.bindings = game::bindings;
    if (given["bindings"] == "gold_only") options.row_types = {AccountGold::wk_row_type};
    options.without_presence = given["presence"] == false;
    options.manual_acknowledge = given["manual_acknowledge"] == true;
    options.renews_tokens = given["fresh_token"] == true;
    return options;
}

struct Adapter {
    Json options;
    wk::Client client{configure(options)};
    const std::string bindings = options["bindings"].is_string() ? options["bindings"] : "";

    template <class Visit> void each_row_type(Visit visit) {
        using namespace game;
        if (bindings == "gold_only") each_of<AccountGold>(visit);
        else if (bindings != "none") each_of<Account, Bell, Note, Pet, Receipt, Sample, Troop>(visit);
    }

    bool has_type(const wk_row *row) {
        bool found = false;
        each_row_type([&](auto type) { found |= wk::detail::table_of<decltype(type)>() == wk::detail::table_of(row); });
        return found;
    }

    void obey(Json command) {
        const std::string verb = command["do"];
        if (verb == "change") change(command);
        else if (verb == "query") must(client.query_once(query_of(command["query"])));
        else if (verb == "list") list(command["query"], command["as"].is_string());
        else if (verb == "call") call(command);
        else if (verb == "lookup") lookup(command["request"]);
        else if (verb == "publish") publish(from_hexadecimal(command["module"]), command["consent"]);
        else if (verb == "save") save();
        else if (verb == "report") report();
        else if (verb == "token") must(wk_set_token(client, command["token"].get<std::string>().c_str()));
        else if (verb == "answer") must(wk_answer_token(client, command["token"].get<std::string>().c_str()));
        else if (verb == "acknowledge") wk_acknowledge(client);
        else if (verb == "reconnect") wk_reconnect(client);
        else if (verb == "close") wk_close(client);
        else throw std::runtime_error("unknown command " + verb);
    }

    void change(Json &command) {
        std::deque<wk::Query> queries;
        std::vector<wk_query> set;
        for (auto &[id, query] : command["set"].items())
            set.push_back(queries.emplace_back(query_of(query)).with_id(parse<uint32_t>(id)));
        const auto drop = parse<std::vector<uint32_t>>(command["drop"]);
        must(wk_change_queries(client, set.data(), set.size(), drop.data(), drop.size()));
    }

    void call(Json &command) {
        const std::string name = command["name"];
        wk_call_options how = {command.value("label", uint64_t{0}), 0};
        if (command.contains("expires_ms")) how.expires_micros = 1 + 1000 * command["expires_ms"].get<uint64_t>();
        wk::Ticket ticket = 0;
        if (bindings == "none")
            ticket = wk_call_json(client, name.c_str(), command["arguments"].dump().c_str(), &how);
        else
            with_call_named(name,
                            [&](auto type) { ticket = client.call(parse<decltype(type)>(command["arguments"]), how); });
        must(ticket);
        if (command["cancel"] == true) wk_cancel(client, ticket);
        if (command["save"] == true) save();
        if (command["close"] == true) wk_close(client);
    }

    void lookup(const std::string &request) {
        const wk_request id = {std::stoull(request), std::stoull(request.substr(request.find('-') + 1))};
        must(wk_lookup(client, id));
    }

    void publish(const wk::Bytes &module, const std::string &consent) {
        const char *names[] = {consent.c_str()};
        must(wk_publish(client, wk::view(module), names, 1));
    }

    void save() {
        const wk::Bytes saved = client.save();
        print({{"event", "saved"}, {"saved", show(saved)}, {"token", wk_token(client)}});
    }

    void list(uint32_t id, bool is_typed) {
        std::vector<const wk_row *> listed;
        wk_each_listed(client, id, collect, &listed);
        Json rows = Json::array();
        for (const wk_row *row : listed) rows.push_back(untyped(row));
        const bool is_count = !rows.empty() && rows[0].contains("count(*)");
        if (is_typed) rows = show(must(client.list<AccountGold>(id)));
        print({{"event", "list"}, {"rows", rows}, {"count", is_count ? Json(wk_count(client, id)) : Json()}});
    }

    void report() {
        Json tables = Json::object();
        std::vector<const wk_row *> all;
        wk_each_row(client, nullptr, collect, &all);
        for (const wk_row *row : all)
            if (!has_type(row)) tables[std::string(wk::detail::table_of(row))].push_back(untyped(row));
        each_row_type([&](auto type) {
            using Row = decltype(type);
            for (const Row &row : client.rows<Row>())
                tables[wk::detail::table_of<Row>()].push_back(show(found_again(row)));
        });
        print({{"event", "state"},
               {"node", wk_node(client)},
               {"identity", show(client.identity())},
               {"tables", tables},
               {"datagrams", wk_uses_datagrams(client)}});
    }

    // So that the scenarios try keys too.
    template <class Row> Row found_again(const Row &row) { return row; }
    game::Pet found_again(const game::Pet &row) { return client.find<game::Pet>(row.id).value(); }
    game::Sample found_again(const game::Sample &row) {
        return client.find<game::Sample>({row.name, row.number}).value();
    }

    void step(const char *name, const wk_event &event) {
        // As text, since under the sanitizer a tree of 100,000 changes takes many seconds to build, copy and free.
        std::string changes;
        const auto add_change = [&](std::string_view table, const Json &before, const Json &after) {
            changes.append(changes.empty() ? "" : ",").append(R"({"table":")").append(table);
            changes.append(R"(","old":)").append(before.dump()).append(R"(,"new":)").append(after.dump()).append("}");
        };
        Json events = Json::array();
        for (size_t at = 0; at < event.change_count; at++) {
            const auto [before, after] = event.changes[at];
            if (const wk_row *row = after ? after : before; !has_type(row))
                add_change(wk::detail::table_of(row), untyped(before), untyped(after));
        }
        for (size_t at = 0; at < event.row_count; at++)
            if (const wk_row *row = event.rows[at]; !has_type(row))
                events.push_back({{"table", wk::detail::table_of(row)}, {"row", untyped(row)}});
        each_row_type([&](auto type) {
            using Row = decltype(type);
            const std::string &table = wk::detail::table_of<Row>();
            for (const auto &it : client.changes<Row>(event)) add_change(table, show(it.before), show(it.after));
            for (const auto &it : client.emitted<Row>(event)) events.push_back({{"table", table}, {"row", show(it)}});
        });
        const Json rest = {{"event", name},
                           {"offset", event.offset},
                           {"time_ms", event.time / 1000},
                           {"own", event.outcome != nullptr},
                           {"tag", show(wk::Bytes(event.tag.data, event.tag.data + event.tag.size))},
                           {"lacks_events", event.lacks_events},
                           {"events", events}};
        std::cout << R"({"changes":[)" << changes << "]," << rest.dump().substr(1) << std::endl;
    }

    void outcome(const char *name, const wk_outcome *it) {
        static const char *kinds[] = {"unknown",  "committed",   "rejected", "failed", "refused",
                                      "id_taken", "undecodable", "pending",  "gone"};
        Json line = {{"event", name},
                     {"outcome", kinds[it->kind]},
                     {"label", it->label},
                     {"cache_offset", wk_offset(client)},
                     {"request", std::to_string(it->request.stream) + "-" + std::to_string(it->request.sequence)}};
        if (it->offset) line["offset"] = it->offset;
        if (it->kind == WK_REFUSED) line["refusal"] = it->refusal;
        if (const char *json = wk_result_json(it)) line[it->offset ? "value" : "error"] = Json::parse(json);
        with_call_named(bindings == "none" ? "" : it->call, [&](auto type) {
            if (it->kind == WK_COMMITTED) line["value"] = show(wk::value_of<decltype(type)>(it).value());
            if (it->kind == WK_REJECTED) line["error"] = show(wk::error_of<decltype(type)>(it).value());
        });
        print(line);
    }

    static void ending(const char *name, const wk_event &event) {
        std::string reason = event.reason;
        for (const char *own : {"Network", "Protocol", "Incompatible", "Dropped", "Closed"})
            if (reason == own) reason[0] = static_cast<char>(std::tolower(reason[0]));
        print({{"event", name},
               {"reason", reason == "NodeSilent" ? "silent" : reason},
               {"message", event.message},
               {"denial", reason == "Denied" ? Json(event.message) : Json()}});
    }

    void handle(const wk_event &event) {
        const Json query = event.has_query ? Json(event.query) : Json();
        Json rows = Json::array();
        switch (event.kind) {
        case WK_TRANSACTION: step("transaction", event); break;
        case WK_SNAPSHOT: step("snapshot", event); break;
        case WK_QUERIES:
            step("queries", event);
            print({{"event", "changed"}, {"error", nullptr}});
            break;
        case WK_RESTORED:
            step("queries", event);
            print({{"event", "restored"}, {"query", query}});
            break;
        case WK_FINISHED: outcome("finished", event.outcome); break;
        case WK_FOUND: outcome("found", event.outcome); break;
        case WK_QUERIES_REFUSED: print({{"event", "changed"}, {"error", event.reason}, {"query", query}}); break;
        case WK_SUSPENDED: print({{"event", "suspended"}, {"error", event.reason}, {"query", query}}); break;
        case WK_ROWS:
            for (size_t at = 0; at < event.row_count; at++) rows.push_back(untyped(event.rows[at]));
            print({{"event", "rows"}, event.reason ? Json{"error", event.reason} : Json{"rows", rows}});
            break;
        case WK_CONNECTED: print({{"event", "connected"}, {"node", event.node}}); break;
        case WK_RESUMED: print({{"event", "resumed"}}); break;
        case WK_DISCONNECTED: ending("disconnected", event); break;
        case WK_STOPPED: ending("stopped", event); break;
        case WK_TOKEN_NEEDED: print({{"event", "asked"}}); break;
        }
        if (options["save_on"] == (event.kind == WK_FINISHED    ? "finished"
                                   : event.kind == WK_CONNECTED ? "connected"
                                                                : ""))
            save();
        if (event.kind == WK_TRANSACTION && event.outcome && options["save_in_updates"] == true) {
            save();
            wk_acknowledge(client);
        }
        if (event.kind <= WK_FINISHED && options["throwing_handler"] == true) throw Slip{};
    }
};

} // namespace

int main() {
    std::ios::sync_with_stdio(false);
    std::cin.tie(nullptr);
    std::string first;
    std::getline(std::cin, first);
    Adapter adapter{Json::parse(first)};
    must<const wk_client *>(adapter.client);

    std::mutex lock;
    // An empty one ends the program.
    std::vector<std::string> lines;
    std::thread reader([&] {
        for (bool is_open = true; is_open; wk_wake(adapter.client)) {
            std::string line;
            is_open = static_cast<bool>(std::getline(std::cin, line));
            const std::lock_guard guard(lock);
            lines.push_back(line);
        }
    });
    const auto take_lines = [&] {
        const std::lock_guard guard(lock);
        return std::exchange(lines, {});
    };
    for (;;) {
        for (const std::string &line : take_lines()) {
            if (line.empty()) {
                reader.join();
                return 0;
            }
            adapter.obey(Json::parse(line));
        }
        try {
            must(adapter.client.poll(std::chrono::seconds(1), [&](const wk_event &event) { adapter.handle(event); }));
        } catch (const Slip &) {
            print({{"event", "thrown"}});
        }
    }
}
