// A query and its parameters, for worldkeep.hpp.

#pragma once

#include <iomanip>
#include <locale>
#include <sstream>
#include <string_view>

#include "worldkeep_values.hpp"

namespace wk {
namespace detail {

template <class Sequence> std::string hexadecimal(const Sequence &bytes) {
    std::string text;
    for (uint8_t byte : bytes) text += {"0123456789abcdef"[byte >> 4], "0123456789abcdef"[byte & 15]};
    return text;
}

inline std::string json_string(std::string_view text) {
    std::string out = "\"";
    for (char letter : text) {
        const uint8_t code[] = {static_cast<uint8_t>(letter)};
        if (code[0] < ' ' || letter == '"' || letter == '\\') out += "\\u00" + hexadecimal(code);
        else out += letter;
    }
    return out + '"';
}

inline void append_item(std::string &items, const std::string &item) { items += (items.empty() ? "" : ",") + item; }

inline std::string json_member(std::string_view name, const std::string &json) {
    return json_string(name) + ':' + json;
}

// In the JSON of the HTTP API, where `{"identity": ...}` and the like give a value its type.
template <class T> std::string parameter(const T &value) {
    [[maybe_unused]] const auto named = [](const char *name, const std::string &json) {
        return '{' + json_member(name, json) + '}';
    };
    std::string items;
    if constexpr (std::is_same_v<T, bool>) {
        return value ? "true" : "false";
    } else if constexpr (std::is_integral_v<T>) {
        return std::to_string(value);
    } else if constexpr (std::is_floating_point_v<T>) {
        std::ostringstream digits;
        digits.imbue(std::locale::classic());
        digits << std::scientific << std::setprecision(17) << value;
        return digits.str();
    } else if constexpr (std::is_convertible_v<const T &, std::string_view>) {
        return json_string(value);
    } else if constexpr (std::is_enum_v<T>) {
        const auto variants = wk_variants(value);
        const uint32_t position = position_of(value);
        return named(position < variants.size() ? variants[position].name : "", "{}");
    } else if constexpr (std::is_same_v<T, Duration>) {
        return named("duration", parameter(value.count()));
    } else if constexpr (std::is_same_v<T, Timestamp>) {
        return named("timestamp", parameter(value.time_since_epoch().count()));
    } else if constexpr (std::is_same_v<T, Identity> || std::is_same_v<T, Bytes>) {
        return named(std::is_same_v<T, Bytes> ? "bytes" : "identity", json_string(hexadecimal(value)));
    } else if constexpr (is<std::optional, T>) {
        return value ? parameter(*value) : "null";
    } else if constexpr (is<std::vector, T>) {
        for (const typename T::value_type &element : value) append_item(items, parameter(element));
        return '[' + items + ']';
    } else if constexpr (is_array<T>) {
        for (size_t at = 0; at < value.size(); at++)
            append_item(items, json_member(std::to_string(at), parameter(value[at])));
        return '{' + items + '}';
    } else if constexpr (is_union<T>) {
        return std::visit([&](const auto &payload) { return named(payload.wk_name, parameter(payload)); }, value.value);
    } else {
        // A variant that only wraps one value gives it no name.
        bool wraps = false;
        each_field(value, [&](const char *name, const auto &field) {
            wraps = name == nullptr;
            append_item(items, wraps ? parameter(field) : json_member(name, parameter(field)));
        });
        return wraps ? items : '{' + items + '}';
    }
}

} // namespace detail

class Query {
public:
    Query(std::string sql) : sql_(std::move(sql)) {}
    Query(const char *sql) : sql_(sql) {}

    // A subscription that keeps its own rows, in its order, apart from the tables.
    static Query list(std::string sql) {
        Query query(std::move(sql));
        query.is_list_ = true;
        return query;
    }

    // Gives a value to `:name`.
    template <class T> Query &bind(std::string_view name, const T &value) {
        const char *comma = parameters_ == "{}" ? "" : ",";
        parameters_.insert(parameters_.size() - 1, comma + detail::json_member(name, detail::parameter(value)));
        return *this;
    }

    wk_query with_id(uint32_t id) const { return {id, sql_.c_str(), parameters_.c_str(), is_list_}; }

private:
    std::string sql_, parameters_ = "{}";
    bool is_list_ = false;
};

} // namespace wk
